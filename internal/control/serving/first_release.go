package serving

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// This file applies what only the first release logged, exactly as that release did. It counted bytes by adding them.

// maxMeterSources is how many lives of its replicas a shard remembers.
const maxMeterSources = 256

// AddBytes is a batch of one replica's byte counts. Boot and Number make it count once.
type AddBytes struct {
	Boot   uint64
	Number uint64 // from zero in each life of a replica
	Bills  []peer.Bill
}

// Code implements wire.Coder.
func (m *AddBytes) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.Number)
	wire.List(c, &m.Bills, (*peer.Bill).Code)
}

// ActivateAdding is an Activate whose spend leaves out what AddBytes has counted under its epoch.
type ActivateAdding struct{ Activate }

type meterSource struct{ boot, next uint64 }

func (s *State) addBytes(c *AddBytes, unixMs int64) {
	i := slices.IndexFunc(s.meters, func(m meterSource) bool { return m.boot == c.Boot })
	full := func(b peer.Bill) bool { return s.outbox(&b).Len() >= MaxOutbox }
	switch {
	case i >= 0 && c.Number < s.meters[i].next || slices.ContainsFunc(c.Bills, full):
		return
	case i >= 0:
		s.meters = slices.Delete(s.meters, i, i+1)
	case len(s.meters) == maxMeterSources:
		s.meters = slices.Delete(s.meters, 0, 1)
	}
	s.meters = append(s.meters, meterSource{c.Boot, c.Number + 1})
	for _, b := range c.Bills {
		s.save(&b, unixMs)
		e := s.find(session.Ref{ID: b.Session, Epoch: b.Epoch})
		if e != nil && e.Profile.Prepaid {
			more := session.Spend{CreditVersion: b.CreditVersion, Bytes: b.UplinkBytes + b.DownlinkBytes}
			e.change().Spent = e.Spent.Plus(more)
			e.metered = new(e.meteredSpend().Plus(more))
			s.edge.Hold(e.Held)
		}
	}
}

func (e *entry) meteredSpend() session.Spend {
	if e.metered == nil {
		return session.Spend{}
	}
	return *e.metered
}

func (s *State) activateAdding(c *ActivateAdding) {
	e := s.find(c.Ref)
	if e != nil {
		c.Spent = c.Spent.Plus(e.meteredSpend())
		s.confirm(&c.Activate)
	}
}
