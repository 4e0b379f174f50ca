package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A replica serves a grant before it is logged: see unlogged.go. If it dies and the phone goes on to another core, no log ever has that move.
// So a phone reports, for its history, each short stay that ended with no release. Only that surely comes from the log.

// loggedWithin is several forwarding leases. No replica serves for that long unless its shard's log works.
const loggedWithin = 10 * time.Second

// stay is the phone's last epoch, while that may be in no log. It outlives the session, and goes with a UE to its next edge.
type stay struct {
	epoch       session.Epoch
	core        session.CoreID
	from, until mono.Time // until is zero while it lasts
}

func (s *stay) isRecent(now mono.Time) bool { return s.epoch != 0 && now.Sub(s.from) < loggedWithin }

// recallStay follows a restore. An epoch's checkpoint is taken before any core has answered, so only the books say that one has.
func (p *phone) recallStay(served session.Epoch) {
	if served == p.epoch {
		p.noteStay(&Event{Kind: Arrived, Stamp: Stamp{Node: p.servedBy.Node(0), Epoch: served}})
		p.noteStay(&Event{Kind: Left})
	}
}

func (p *phone) noteStay(e *Event) {
	s := &p.stay
	switch {
	case s.epoch == 0:
	case e.Kind == Left && e.Stamp.Epoch == s.epoch && e.NextEpoch != 0:
		*s = stay{}
	case e.Kind == Left || e.Kind == Ended:
		s.until = cmp.Or(s.until, p.now)
	case e.Kind == Arrived && e.Stamp.Epoch == s.epoch:
		s.until = 0
		return
	case e.Kind == Arrived || e.Kind == Attached:
		if length := cmp.Or(s.until, p.now).Sub(s.from); length < loggedWithin {
			p.noteTrouble(trouble{radio.Trouble{Epoch: s.epoch, Core: s.core, Cell: p.cell, Length: length}, s.from})
		}
		*s = stay{}
	}
	if e.Kind == Arrived {
		*s = stay{e.Stamp.Epoch, e.Stamp.Node.Core(), p.now, 0}
		p.noteBooks()
	}
}
