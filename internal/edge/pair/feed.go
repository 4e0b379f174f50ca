package pair

import "baton/internal/edge/records"

// copyPerTurn bounds what the first copy adds to a turn: about a third of a millisecond.
const copyPerTurn = 256 << 10

// Demand is what a Member wants of the loop. It may be out of date when the loop sees it.
type Demand struct {
	Stream uint64 // zero if no mirror is being sent anything
	Room   bool   // for more of the first copy
}

// Frame is a turn, as the loop hands it to its Member. It may be used again after Post.
type Frame struct {
	// Deliveries lists the turn's billed packets. The loop fills it, and a successor finds it among its records if they may not have gone.
	Deliveries []byte
	// TakenBack is how many packets that had expired the turn has taken off the bill. The loop fills that too.
	TakenBack int

	turn    uint64
	stream  uint64
	clock   records.Clock
	changes records.Changes
	whole   bool // with this frame, the stream has had every record
}

// IsEmpty reports whether the mirror has nothing to learn of it.
func (f *Frame) IsEmpty() bool { return len(f.changes)+len(f.Deliveries)+f.TakenBack == 0 }

// Feed is the loop's end of the stream.
type Feed struct {
	stream  uint64
	walk    records.Walk
	copying bool
}

// Fill describes the turn that is about to be committed.
func (f *Feed) Fill(frame *Frame, s *records.Store, d Demand) {
	if d.Stream != f.stream {
		*f = Feed{stream: d.Stream, copying: d.Stream != 0}
	}
	*frame = Frame{Deliveries: frame.Deliveries, TakenBack: frame.TakenBack, turn: s.Turn(), stream: f.stream, clock: s.Clock(), changes: frame.changes[:0]}
	if f.stream == 0 {
		return
	}
	frame.changes = s.AppendTurn(frame.changes)
	if f.copying && d.Room {
		frame.changes, f.copying = f.walk.Append(frame.changes, s, copyPerTurn)
	}
	frame.whole = !f.copying
}

// Owes reports whether the loop should take a turn soon, even with nothing else to do.
func (f *Feed) Owes(d Demand) bool { return d.Stream != 0 && (d.Stream != f.stream || f.copying) }
