package phone

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// This file tells the flight recorder of a Beam's decisions. It keeps no state, and changes none.

// recordBeacon comes before a beacon is taken. It records a gap that the beacon ends, and the verdicts on its shard's replicas.
func (mon *monitor) recordBeacon(now mono.Time, from session.NodeID, a *shardView, m *radio.Beacon) {
	r, s := mon.flight, &a.replicas[from.Replica()]
	if r == nil {
		return
	}
	if gap := now.Sub(s.heardAt); gap >= beaconPatience && s.SentAt != 0 && s.heardAt >= a.listeningSince {
		e := flight.GapEvent(now, gap, m.SentAt.Sub(s.SentAt))
		e.Peer = from
		r.Note(e)
	}
	for replica := range a.replicas {
		e := flight.Event{At: now, Kind: flight.Beacons, Peer: from.Shard().Node(replica), Reason: "heard"}
		switch {
		case !a.down.Has(replica):
		case a.replicas[replica].deaf:
			e.Value, e.Reason = 2, "it does not hear the phones"
		default:
			e.Value, e.Reason = 1, "silent beside its siblings"
		}
		r.Set(e)
	}
}

// recordLegs comes before a phone that is served changes its replicas.
func (p *phone) recordLegs(r session.Replicas) {
	if p.cfg.Flight == nil || r == p.replicas {
		return
	}
	shard, first, second := p.node.Shard(), p.replicas.Of(0), p.replicas.Of(1)
	a := p.monitor.shard(shard)
	e := flight.Event{At: p.now, Kind: flight.Legs, Peer: shard.Node(r.Of(0)), Other: shard.Node(r.Of(1))}
	switch {
	case a.down.Has(first):
		e.Reason = "the replica of leg 0 is down"
	case p.shunned.Has(first) && p.sentOnAt == p.now:
		e.Reason = "leg 0 has no way to the anchor"
	case p.shunned.Has(first):
		e.Reason = "leg 0 has failed them"
	case a.down.Has(second):
		e.Reason = "the replica of leg 1 is down"
	case p.keepsToOneReplica(a) && p.pressedAt > a.thinAt:
		e.Reason = "their edge has no time for two"
	case p.keepsToOneReplica(a):
		e.Reason = "the radio is thin"
	default:
		e.Reason = "the best pair for their addresses"
	}
	p.cfg.Flight.Tally(e)
}

// recordInvitation follows word of a receiver in place of another.
func (p *phone) recordInvitation(m *frame.Use) {
	if m.To.Phone() || m.Instead == 0 {
		return
	}
	e := flight.Event{At: p.now, Kind: flight.Gateway, Peer: m.To.Gateway(), Other: m.Instead.Gateway(), Reason: "the last has ended, or is stopping"}
	switch m.Why {
	case frame.Silent:
		e.Reason = "the last is silent"
	case frame.Uneven:
		e.Reason = "their addresses belong there"
	default:
	}
	p.cfg.Flight.Tally(e)
}

func (e *env) recordRefusal() {
	e.cfg.Flight.Tally(flight.Event{At: e.now, Kind: flight.Refusal, Reason: flight.NoRoom})
}
