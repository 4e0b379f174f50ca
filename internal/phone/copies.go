package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// Half of a call's downlink is second copies, which cost an edge nearly as much as the first. A record of voice shows its frame's
// serial in the clear. So a phone in an interval drops one unread, if it comes by leg 1 and leg 0 has just brought that frame.
//
// A mistake can lose only leg 1's copy of a frame, while leg 0 works. The record's counter is noted, since its replica waits for a report
// of it. Nothing has shown that to be authentic, so it must be the very next, and few in a row are taken on trust.
// An authentic record under such a counter is still taken.

const (
	mostUnread = 15
	// A replica's records are opened until one has shown that it hears the Beam, and again after heardLasts.
	heardLasts = 5 * time.Millisecond
)

// dueCopies is the frames that leg 0 has brought in this interval, and leg 1 has yet to.
type dueCopies struct {
	serials [2]radio.Serial // the latest first; zero for none
	unread  uint8           // records since an authentic one of leg 1's last caught up with them
}

// hasHeard reports whether a replica's next records could tell the monitor nothing new.
func (mon *monitor) hasHeard(now mono.Time, from session.NodeID) bool {
	a := mon.shards.Get(from.Shard())
	return a != nil && from.Replica() < len(a.replicas) && now.Sub(a.replicas[from.Replica()].hearsAt) < heardLasts
}

// noteCopy follows a record that was opened in an interval, and fitted it.
func (p *phone) noteCopy(r *radio.Reader) {
	c := &p.dueCopies
	switch {
	case r.Node != p.node && r.Counter >= p.streams.slot(r.Node).lastUnread:
		c.unread = 0
	case r.Node == p.node && r.Hears:
		c.serials = [2]radio.Serial{r.Serial(), c.serials[0]}
	}
}

// expectsCopy reports whether a record from that node would be dropped unread, as far as its serial can tell.
func (p *phone) expectsCopy(from session.NodeID, s radio.Serial) bool {
	c := &p.dueCopies
	return p.inInterval && s != 0 && (s == c.serials[0] || s == c.serials[1]) && from != p.node && c.unread < mostUnread
}

// dropsCopy reports whether a record needs no opening, and has then been noted as seen.
func (p *phone) dropsCopy(r *radio.Reader) bool {
	if !p.expectsCopy(r.Node, r.Serial()) || r.Epoch != p.epoch || r.Version != p.version || r.Node != p.second() {
		return false
	}
	guard := p.streams.slot(r.Node)
	if guard.stream != r.Stream || r.Counter != guard.records.High()+1 || !p.isFresh(r) {
		return false
	}
	guard.noteUnread(r.Counter)
	p.dueCopies.unread++
	return true
}
