package phone

import (
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// This file tells the flight recorder of a Beam's decisions. It keeps no state, and changes none.

// recordBeacon comes before a beacon is taken. It records a gap that the beacon ends, and the verdicts on its shard's replicas.
func (b *Beam) recordBeacon(from session.NodeID, a *air, m *radio.Beacon) {
	r, s := b.cfg.Flight, &a.stations[from.Replica()]
	if r == nil {
		return
	}
	if gap := b.now.Sub(s.heardAt); gap >= beaconPatience && s.SentAt != 0 && s.heardAt >= a.listeningSince {
		e := flight.GapEvent(b.now, gap, m.SentAt.Sub(s.SentAt))
		e.Peer = from
		r.Note(e)
	}
	for replica := range a.stations {
		e := flight.Event{At: b.now, Kind: flight.Beacons, Peer: from.Shard().Node(replica), Reason: "heard"}
		switch {
		case !a.down.Has(replica):
		case a.stations[replica].deaf:
			e.Value, e.Reason = 2, "it does not hear the phones"
		default:
			e.Value, e.Reason = 1, "silent beside its siblings"
		}
		r.Set(e)
	}
}

// recordLegs comes before a phone that is served changes its replicas.
func (b *Beam) recordLegs(p *phone, r session.Replicas) {
	if b.cfg.Flight == nil || r == p.replicas {
		return
	}
	shard, first, second := p.node.Shard(), p.replicas.Of(0), p.replicas.Of(1)
	a := b.airOf(shard)
	e := flight.Event{At: b.now, Kind: flight.Legs, Peer: shard.Node(r.Of(0)), Other: shard.Node(r.Of(1))}
	switch {
	case a.down.Has(first):
		e.Reason = "the replica of leg 0 is down"
	case p.shunned.Has(first) && p.sentOnAt == b.now:
		e.Reason = "leg 0 has no way to the anchor"
	case p.shunned.Has(first):
		e.Reason = "leg 0 has failed them"
	case a.down.Has(second):
		e.Reason = "the replica of leg 1 is down"
	case b.keepsToOneReplica(p, a) && b.pressedAt > a.thinAt:
		e.Reason = "their edge has no time for two"
	case b.keepsToOneReplica(p, a):
		e.Reason = "the radio is thin"
	default:
		e.Reason = "the best pair for their addresses"
	}
	b.cfg.Flight.Tally(e)
}

// recordInvitation follows word of a receiver in place of another.
func (b *Beam) recordInvitation(m *frame.Use) {
	if m.To.Phone() || m.Instead == 0 {
		return
	}
	e := flight.Event{At: b.now, Kind: flight.Gateway, Peer: m.To.Gateway(), Other: m.Instead.Gateway(), Reason: "the last has ended, or is stopping"}
	switch m.Why {
	case frame.Silent:
		e.Reason = "the last is silent"
	case frame.Uneven:
		e.Reason = "their addresses belong there"
	default:
	}
	b.cfg.Flight.Tally(e)
}

func (b *Beam) recordRefusal() {
	b.cfg.Flight.Tally(flight.Event{At: b.now, Kind: flight.Refusal, Reason: flight.NoRoom})
}
