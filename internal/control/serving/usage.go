package serving

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

const (
	// MaxOutbox bounds the records that wait for one home shard: a footprint's for about ten minutes.
	MaxOutbox = 2_000_000
	// maxMeterSources is how many lives of its replicas a shard remembers.
	maxMeterSources = 256
)

// Submit saves a record from the access side. The ledger, not the outbox, drops repeats.
type Submit struct {
	Bill    peer.Bill
	Carrier uint8 // the replica that is to acknowledge it
}

// Meters saves a batch of one replica's byte counts. The replica repeats it
// until it sees it applied; Boot and Number make it count once.
type Meters struct {
	Boot   uint64
	Number uint64 // from zero in each life of a replica
	Bills  []peer.Bill
}

type meterSource struct{ boot, next uint64 }

func (s *State) outbox(b *peer.Bill) *stream.Outbox {
	return s.streams.To(stream.Key{Peer: b.Session.Home(), Lane: stream.Usage})
}

func (s *State) save(b *peer.Bill, unixMs int64) {
	b.SavedUnixMs = unixMs
	s.scratch = wire.Append(s.scratch[:0], b)
	s.outbox(b).Append(s.scratch, stream.Options{})
}

func (s *State) submit(c *Submit, unixMs int64) {
	full := s.outbox(&c.Bill).Len() >= MaxOutbox
	if !full {
		s.save(&c.Bill, unixMs)
	}
	switch {
	case int(c.Carrier) != s.self.Replica():
	case full:
		s.edge.Tell(c.Bill.Session, &radio.Denied{Cause: session.CauseOutboxFull})
	default:
		s.edge.Tell(c.Bill.Session, &radio.Saved{ID: c.Bill.ID})
	}
}

func (s *State) meterSource(boot uint64) int {
	return slices.IndexFunc(s.meters, func(m meterSource) bool { return m.boot == boot })
}

// MetersSaved returns how many batches of a replica's life have been saved.
func (s *State) MetersSaved(boot uint64) uint64 {
	if i := s.meterSource(boot); i >= 0 {
		return s.meters[i].next
	}
	return 0
}

func (s *State) saveMeters(c *Meters, unixMs int64) {
	full := func(b peer.Bill) bool { return s.outbox(&b).Len() >= MaxOutbox }
	if c.Number < s.MetersSaved(c.Boot) || slices.ContainsFunc(c.Bills, full) {
		return
	}
	if i := s.meterSource(c.Boot); i >= 0 {
		s.meters = slices.Delete(s.meters, i, i+1)
	} else if len(s.meters) == maxMeterSources {
		s.meters = slices.Delete(s.meters, 0, 1)
	}
	s.meters = append(s.meters, meterSource{c.Boot, c.Number + 1})
	for _, b := range fetched(s, c.Bills, billed) {
		s.save(b, unixMs)
		if e := s.find(session.Ref{ID: b.Session, Epoch: b.Epoch}); e != nil && e.Profile.Prepaid {
			more := session.Spend{CreditVersion: b.CreditVersion, Bytes: b.UplinkBytes + b.DownlinkBytes}
			e.Spent, e.metered = e.Spent.Plus(more), e.metered.Plus(more)
			s.edge.Hold(e.Held)
		}
	}
}

// Code implements wire.Coder.
func (m *Submit) Code(c *wire.Codec) {
	m.Bill.Code(c)
	wire.Int(c, &m.Carrier)
}

// Code implements wire.Coder.
func (m *Meters) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.Number)
	wire.List(c, &m.Bills, (*peer.Bill).Code)
}
