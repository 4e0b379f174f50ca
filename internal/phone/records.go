package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	maxUnsaved  = 256
	submitRetry = 350 * time.Millisecond
	// submitBurst is how many unsaved records are repeated at a time.
	submitBurst = 16
)

// recordQueue is the usage records that a phone's user has handed in, and that no core has saved. It outlives the phone's sessions.
//
// Invariant: the first sent of unsaved have been sent, all in sessions of one home. No record goes to two homes, since both would bill it.
type recordQueue struct {
	last     session.RecordID // zero before the first attach
	unsaved  []radio.Submit   // oldest first
	sent     int
	home     session.ShardID
	submitAt mono.Time
	submits  uint8 // since one was last saved
}

// recordHost is all that a recordQueue needs of its phone.
type recordHost interface {
	waker
	signalLegs(both bool, m wire.Coder)
	signalOthers(m wire.Coder)
	expectAnswer(within time.Duration)
}

// beginSession follows an attach at a home, under its first epoch. It drops the records that have been sent to a home which the subscriber has left.
func (q *recordQueue) beginSession(first session.Epoch, home session.ShardID, hasLeft func(session.ShardID) bool) {
	if q.last == 0 {
		q.last = session.RecordID(first) << 32
	}
	if hasLeft(q.home) {
		q.unsaved, q.sent = q.unsaved[q.sent:], 0
	}
	q.home = home
}

// add numbers a record. It refuses before the first attach, and with too many unsaved.
func (q *recordQueue) add(now mono.Time, kind session.UsageKind, units uint32) (session.RecordID, bool) {
	if q.last == 0 || len(q.unsaved) == maxUnsaved {
		return 0, false
	}
	q.last++
	q.unsaved = append(q.unsaved, radio.Submit{ID: q.last, Kind: kind, Units: units})
	q.hurry(now)
	return q.last, true
}

// hurry has the next step send the records, whenever they were last sent.
func (q *recordQueue) hurry(now mono.Time) { q.submitAt = now }

// saved drops a record, and reports whether it had been sent and was unsaved.
func (q *recordQueue) saved(id session.RecordID) bool {
	i := slices.IndexFunc(q.unsaved[:q.sent], func(s radio.Submit) bool { return s.ID == id })
	if i < 0 {
		return false
	}
	q.unsaved, q.sent, q.submits = slices.Delete(q.unsaved, i, i+1), q.sent-1, 0
	return true
}

// Submit hands in a usage record, and repeats it, to whichever core serves the
// phone, until it is saved. It refuses before the first attach, and with too many unsaved.
func (b *Beam) Submit(now mono.Time, i Index, kind session.UsageKind, units uint32) (session.RecordID, bool) {
	p := b.at(now, i)
	if p.state == off {
		return 0, false
	}
	id, added := p.records.add(now, kind, units)
	if added && p.state == served && p.away == 0 {
		p.stepRecords()
	}
	return id, added
}

// step sends the oldest records when they are due. The phone must be served.
func (q *recordQueue) step(host recordHost) {
	if len(q.unsaved) == 0 {
		return
	}
	if now := host.clock(); now >= q.submitAt {
		for i := range min(len(q.unsaved), submitBurst) {
			host.signalLegs(false, &q.unsaved[i])
			q.sent = max(q.sent, i+1)
		}
		// The second try goes by every replica, which gets past a lossy link or a
		// dead replica. After that the core is probably busy, and tries slow down.
		q.submits = min(q.submits+1, 4)
		if q.submits == 2 {
			host.signalOthers(&q.unsaved[0])
		}
		q.submitAt = now.Add(submitRetry << (q.submits / 2))
		host.expectAnswer(submitRetry * 3 / 4)
	}
	host.wake(q.submitAt)
}

func (p *phone) saved(from Stamp, id session.RecordID) {
	if p.records.saved(id) {
		p.emit(Event{Kind: Saved, Stamp: from, Record: id})
	}
}
