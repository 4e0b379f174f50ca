package smsc

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A standard UE that gets no RP-ACK sends its SMS again, with the same TP-MR and with TP-RD set (TS 23.040 9.2.3.25).
// Its edge may give the repeat an ID of its own, so the home knows the pair by their digest, which covers the TP-MR.

// maxSubmissions is far below the 256 SMS after which a TP-MR comes round.
const maxSubmissions = 16

// A repeat is prompt if the home's log has counted no more than promptMinutes since its original. No wall clock has a say in that.
const promptMinutes = 5

// submission is an SMS that a home has taken from a standard UE.
type submission struct {
	digest uint32
	// epoch and unixMs order a UE's SMS. One epoch is one serving shard's, and so has one clock.
	epoch  session.Epoch
	unixMs int64
	run    uint64
	// awaitsOriginal marks an SMS that came with TP-RD, until its original has come by another run.
	awaitsOriginal bool
	// reference is its TP-MR. Below level 5, an edge was sure to state it only for a text's last SMS.
	reference    uint8
	hasReference bool
	// promptUntil is the first of the home's minutes in which a repeat is no longer prompt, or zero.
	promptUntil uint64
}

func (m *submission) code(c *wire.Codec) {
	wire.Int(c, &m.digest)
	wire.Int(c, &m.epoch)
	wire.Int(c, &m.unixMs)
	wire.Int(c, &m.run)
	c.Bool(&m.awaitsOriginal)
	wire.Int(c, &m.reference)
	c.Bool(&m.hasReference)
	if c.Since(6) {
		wire.Int(c, &m.promptUntil)
	}
}

func (m *submission) follows(other *submission) bool {
	return cmp.Or(cmp.Compare(m.epoch, other.epoch), cmp.Compare(m.unixMs, other.unixMs)) > 0
}

// noteSubmission reports whether a part is the second to come of an SMS and its repeat, which came promptly or within LongestWait of each other.
// The original comes second if it lay in a cut-off core while the UE registered anew. One without TP-RD that was sent later is a new SMS.
func (s *State) noteSubmission(a *account, part *arrival) (resent bool) {
	p, minute := &part.Part, s.home.Minutes()
	if p.Digest == 0 {
		return false
	}
	this := submission{digest: p.Digest, epoch: part.Proof.Epoch, unixMs: part.UnixMs, run: p.ID.Run, awaitsOriginal: p.Again}
	if s.atLevel(level.V6) {
		this.promptUntil = minute + promptMinutes + 1
	}
	a.takeOverDigests(this.unixMs)
	for i := range a.recent {
		had := &a.recent[i]
		switch apartMs := max(this.unixMs-had.unixMs, had.unixMs-this.unixMs); {
		case had.digest != this.digest || apartMs > LongestWait.Milliseconds() && minute >= had.promptUntil:
		case p.Again:
			return true
		case had.awaitsOriginal && had.run != this.run && !this.follows(had):
			had.awaitsOriginal = false
			return true
		}
	}
	if len(p.Label) == 1 {
		this.reference, this.hasReference = p.Label[0], true
	}
	a.recent = append(a.recent, this)
	a.forgetSubmissions()
	return false
}

// recountSubmissions turns the minutes of one home into those of another.
func (a *account) recountSubmissions(from, to uint64) {
	for i := range a.recent {
		if until := &a.recent[i].promptUntil; *until > from {
			*until += to - from
		} else {
			*until = 0
		}
	}
}

// forgetSubmissions keeps the last maxSubmissions, and the last of each run that is remembered: the end of a run may have cost that one its RP-ACK.
func (a *account) forgetSubmissions() {
	old := len(a.recent) - maxSubmissions
	if old <= 0 {
		return
	}
	lacksLast := make(map[uint64]bool, len(a.runs))
	for i := range a.runs {
		lacksLast[a.runs[i].Run] = true
	}
	for i := len(a.recent) - 1; i >= 0; i-- {
		run := a.recent[i].run
		if i < old && !lacksLast[run] {
			a.recent = slices.Delete(a.recent, i, i+1)
		}
		lacksLast[run] = false
	}
}

// takeOverDigests gives a date to the digests that level 4 has left, in the log or in a backup.
func (a *account) takeOverDigests(unixMs int64) {
	for i := range a.runs {
		r := &a.runs[i]
		if r.last != 0 {
			a.recent = append(a.recent, submission{digest: r.last, unixMs: unixMs, run: r.Run})
		}
		r.last, r.doubtful = 0, 0
	}
}

// wasResentAtLevel4 is noteSubmission for the log entries of that level, which knows only each run's first and last SMS, and no times.
func (a *account) wasResentAtLevel4(own *run, p *text.Part) (resent bool) {
	for i := 0; i < len(a.runs) && p.Digest != 0 && !resent; i++ {
		switch r := &a.runs[i]; {
		case p.Again && r.last == p.Digest:
			resent = true
		case r != own && r.doubtful == p.Digest:
			r.doubtful, resent = 0, true
		}
	}
	own.last = p.Digest
	if !resent && p.Again && p.ID.Number == 1 {
		own.doubtful = p.Digest
	}
	return resent
}
