package stream

import (
	"time"

	"baton/internal/mono"
	"baton/internal/wire"
)

const (
	batchEntries  = 1024
	windowEntries = 16 * batchEntries
	lazyEvery     = 100 * time.Millisecond
	// A receiver may hold a lazy batch for a quarter of a second before it logs it.
	resendLazy   = 700 * time.Millisecond
	resendUrgent = 350 * time.Millisecond
)

// Ack reports a receiver's progress.
type Ack struct {
	Lane    Lane
	Next    Position // logged and applied by the leader
	Settled Position // applied by every replica that can still forward
}

// Code implements wire.Coder.
func (a *Ack) Code(c *wire.Codec) {
	wire.Int(c, &a.Lane)
	wire.Int(c, &a.Next)
	wire.Int(c, &a.Settled)
}

// Sender paces one outbox for one term of leadership. The zero Sender is ready.
type Sender struct {
	Settled Position // what the outbox may be trimmed to

	sent, acked  Position
	waitingSince mono.Time
	lazyAt       mono.Time
	doubtful     bool // a batch went unanswered; send one at a time until an answer comes
}

// Acknowledge notes an Ack.
func (s *Sender) Acknowledge(now mono.Time, o *Outbox, a *Ack) {
	if a.Next > o.End() || a.Settled > a.Next {
		return
	}
	s.doubtful = false
	if a.Next > s.acked {
		s.acked, s.waitingSince = a.Next, now
	}
	s.Settled = max(s.Settled, a.Settled)
}

// Next returns a batch to send, if one is due. settled is the log index that barriers are compared with.
func (s *Sender) Next(now mono.Time, o *Outbox, settled uint64) (Batch, bool) {
	s.acked = max(s.acked, o.first)
	s.sent = max(s.sent, s.acked)
	if max(s.Settled, o.first) == o.End() {
		return Batch{}, false
	}
	patience := resendLazy
	if o.urgent > s.acked {
		patience = resendUrgent
	}
	overdue := now.Sub(s.waitingSince) >= patience
	if overdue && s.sent > s.acked {
		s.sent, s.doubtful = s.acked, true
	}
	b := o.batch(s.sent, settled, s.due(now, o))
	if b.Count == 0 && (!overdue || s.acked <= max(s.Settled, o.first)) {
		return Batch{}, false
	}
	if s.sent == s.acked {
		s.waitingSince = now
	}
	s.sent, s.lazyAt = b.End(), now.Add(lazyEvery)
	return b, true
}

// due returns how many entries may be sent now.
func (s *Sender) due(now mono.Time, o *Outbox) Position {
	waiting, inFlight := o.End()-s.sent, s.sent-s.acked
	if inFlight >= windowEntries || s.doubtful && inFlight > 0 ||
		o.urgent <= s.sent && waiting < batchEntries && now < s.lazyAt {
		return 0
	}
	return min(waiting, batchEntries)
}

func (o *Outbox) batch(from Position, settled uint64, most Position) Batch {
	b := Batch{Lane: o.Key.Lane, From: from}
	for _, m := range o.marks[from-o.first:][:most] {
		if m.Barrier > settled {
			break
		}
		b.Count++
	}
	b.Urgent = o.urgent > from
	b.Data = o.data[o.start(from):o.start(b.End())]
	return b
}

// Receiver follows one inbox for one term of leadership. The zero Receiver is ready.
type Receiver struct {
	proposed Position
	settled  Position
	// The inbox stood at markNext when the log stood at markIndex.
	markNext  Position
	markIndex uint64
}

// Wants reports whether b should be logged, given that the inbox stands at next.
func (r *Receiver) Wants(next Position, b *Batch) bool {
	r.proposed = max(r.proposed, next)
	if b.From > r.proposed || b.End() <= r.proposed {
		return false
	}
	r.proposed = b.End()
	return true
}

// Refused notes that a logged batch was not taken, so that it is wanted again.
func (r *Receiver) Refused() { r.proposed = 0 }

// Ack returns the progress of an inbox that stands at next.
func (r *Receiver) Ack(lane Lane, next Position, applied, settled uint64) *Ack {
	if settled >= r.markIndex {
		r.settled, r.markNext, r.markIndex = r.markNext, next, applied
	}
	if settled >= applied {
		r.settled = next
	}
	return &Ack{lane, next, r.settled}
}
