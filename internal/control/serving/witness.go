package serving

import (
	"baton/internal/base/wire"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// Witness saves a report for a subscriber's history, which then outlasts restarts until its home has it.
type Witness struct {
	peer.Witnessed
	Carrier uint8 // the replica that is to acknowledge it
}

// Code implements wire.Coder.
func (m *Witness) Code(c *wire.Codec) {
	m.Witnessed.Code(c)
	wire.Int(c, &m.Carrier)
}

// witness leaves half of the stream to the counts. A phone keeps a report that finds no room, and repeats it.
func (s *State) witness(c *Witness) {
	outbox := s.streams.To(countsKey(s.HomeOf(c.Session)))
	if outbox.Len() >= MaxOutbox/2 {
		return
	}
	s.scratch = peer.CountEntries.Append(s.scratch[:0], &c.Witnessed)
	outbox.Append(s.scratch, stream.Options{})
	if int(c.Carrier) == s.self.Replica() && !c.Symptom.OfLostEdge() {
		s.edge.Tell(c.Session, &radio.Noted{Number: c.Number})
	}
}
