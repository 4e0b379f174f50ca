package stream

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

const (
	batchEntries  = 1024
	windowEntries = 16 * batchEntries
	// A batch ends once it has batchBytes, so that one of long entries fits a log entry.
	batchBytes = 256 << 10
	// Lazy batches of all streams leave together, about as often as a home logs them.
	// A home has streams with every plane, so these are most of its datagrams.
	lazyEvery = 250 * time.Millisecond
	// A sender that hears nothing for this long asks with an empty batch. It
	// repeats entries only when told of a gap: on a slow link, repeating them
	// on a timer would make it slower. A lazy batch may wait 250 ms to be logged.
	askAfterLazy   = 700 * time.Millisecond
	askAfterUrgent = 250 * time.Millisecond
)

// Ack reports a receiver's progress.
type Ack struct {
	Lane    Lane
	Next    Position // logged and applied by the leader
	Sum     Sum      // before Next
	Settled Position // applied by every replica that can still forward
	Gap     bool     // a batch came that starts after Taken
	Taken   Position // logged, or about to be
}

// Code implements wire.Coder.
func (a *Ack) Code(c *wire.Codec) {
	wire.Int(c, &a.Lane)
	if a.Lane >= Waiting {
		c.Fail()
	}
	wire.Int(c, &a.Next)
	wire.Int(c, &a.Sum)
	wire.Int(c, &a.Settled)
	c.Bool(&a.Gap)
	wire.Int(c, &a.Taken)
}

// Sender paces one outbox for one term of leadership. The zero Sender is ready.
type Sender struct {
	Settled Position // what the outbox may be trimmed to

	sent, acked  Position
	waitingSince mono.Time
	lazyAt       mono.Time
	rewindAt     mono.Time // batches in flight behind a gap all report it; only the first counts
}

// Acknowledge notes an Ack, unless that is for entries which the sender has lost.
func (s *Sender) Acknowledge(now mono.Time, o *Outbox, a *Ack) {
	if o.lacks(Point{a.Next, a.Sum}) || a.Settled > a.Next {
		return
	}
	if a.Gap && a.Taken < s.sent && now >= s.rewindAt {
		s.sent, s.rewindAt = a.Taken, now.Add(askAfterUrgent)
		s.acked = min(s.acked, a.Taken) // a receiver that goes on from an old log lacks what it has acknowledged
	}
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
	patience := askAfterLazy
	if o.urgent > s.acked {
		patience = askAfterUrgent
	}
	overdue := now.Sub(s.waitingSince) >= patience
	b := o.batch(s.sent, settled, s.due(now, o))
	if b.Count == 0 && (!overdue || s.sent <= max(s.Settled, o.first)) {
		return Batch{}, false
	}
	if s.sent == s.acked || overdue {
		s.waitingSince = now
	}
	s.sent, s.lazyAt = b.End(), (now/mono.Time(lazyEvery)+1)*mono.Time(lazyEvery)
	return b, true
}

// due returns how many entries may be sent now.
func (s *Sender) due(now mono.Time, o *Outbox) Position {
	waiting, inFlight := o.End()-s.sent, s.sent-s.acked
	if inFlight >= windowEntries || o.urgent <= s.sent && waiting < batchEntries && now < s.lazyAt {
		return 0
	}
	return min(waiting, batchEntries)
}

func (o *Outbox) batch(from Position, settled uint64, most Position) Batch {
	b := Batch{Lane: o.Key.Lane, From: from, Sum: o.sumAt(from)}
	for _, m := range o.marks[from-o.first:][:most] {
		if m.barrier > settled || o.start(b.End())-o.start(from) >= batchBytes {
			break
		}
		b.Count++
	}
	if from < o.summedFrom {
		b.Unsummed = uint32(min(o.summedFrom, b.End()) - from)
	}
	b.Urgent = o.urgent > from
	b.Data = slices.Clone(o.data[o.start(from):o.start(b.End())])
	return b
}

// Receiver follows one inbox for one term of leadership. The zero Receiver is ready.
type Receiver struct {
	proposed Position
	gap      bool
	settled  Position
	// The inbox stood at markNext when the log stood at markIndex.
	markNext  Position
	markIndex uint64
}

// Wants reports whether b should be logged, given that the inbox stands at next.
func (r *Receiver) Wants(next Position, b *Batch) bool {
	r.proposed = max(r.proposed, next)
	r.gap = b.From > r.proposed
	if r.gap || b.End() <= r.proposed {
		return false
	}
	r.proposed = b.End()
	return true
}

// Refused notes that a logged batch was not taken, so that it is wanted again.
func (r *Receiver) Refused() { r.proposed = 0 }

// Ack returns the progress of an inbox that has come to that point.
func (r *Receiver) Ack(lane Lane, taken Point, applied, settled uint64) *Ack {
	next := taken.At
	if settled >= r.markIndex {
		r.settled, r.markNext, r.markIndex = r.markNext, next, applied
	}
	if settled >= applied {
		r.settled = next
	}
	return &Ack{lane, next, taken.Sum, r.settled, r.gap, max(r.proposed, next)}
}
