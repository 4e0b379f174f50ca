package serving

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// MaxOutbox bounds the records that wait for one home shard, and likewise its counts: a footprint's for about ten minutes.
const MaxOutbox = 2_000_000

// Submit saves a record from the access side. The ledger, not the outbox, drops repeats.
type Submit struct {
	Bill    peer.Bill
	Carrier uint8 // the replica that is to acknowledge it
}

func (s *State) outbox(b *peer.Bill) *stream.Outbox {
	return s.streams.To(stream.Key{Peer: s.HomeOf(b.Session), Lane: stream.Usage})
}

func (s *State) save(b *peer.Bill, unixMs int64) {
	b.SavedUnixMs = s.DateFor(s.HomeOf(b.Session), unixMs)
	if b.Kind == session.UsageEmergency && s.AtLevel(level.V5) {
		s.scratch = peer.CountEntries.Append(s.scratch[:0], &peer.EmergencyUse{Bill: *b})
		s.streams.To(countsKey(s.HomeOf(b.Session))).Append(s.scratch, stream.Options{})
		return
	}
	s.scratch = wire.Append(s.scratch[:0], b)
	s.outbox(b).Append(s.scratch, stream.Options{})
}

func (s *State) submit(c *Submit, unixMs int64) {
	emergency := c.Bill.Kind == session.UsageEmergency
	full := s.outbox(&c.Bill).Len() >= MaxOutbox && !emergency
	if !full {
		s.save(&c.Bill, unixMs)
	}
	switch {
	case int(c.Carrier) != s.self.Replica():
	case emergency: // the replica itself has submitted it
		s.edge.Tell(c.Bill.Session, new(c.Bill))
	case full:
		s.edge.Tell(c.Bill.Session, &radio.Denied{Cause: session.CauseOutboxFull})
	default:
		s.edge.Tell(c.Bill.Session, &radio.Saved{ID: c.Bill.ID})
	}
}

// Code implements wire.Coder.
func (m *Submit) Code(c *wire.Codec) {
	m.Bill.Code(c)
	wire.Int(c, &m.Carrier)
}
