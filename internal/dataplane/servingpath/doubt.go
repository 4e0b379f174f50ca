package servingpath

import (
	"baton/internal/base/wire"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A replay window dies with its process. So a replica doubts each bearer that it opens
// before it first forwards: the first forwarding lease waits for all that was committed
// when this incarnation began, so no earlier one held any later bearer.
//
// A doubted bearer takes only Activate, which does nothing new the second time. It answers every
// record with Restarted. The phone's Live names this incarnation, so no higher counter can have
// reached an earlier one. The phone then sends its last packets and requests again.
//
// The phone may also have renounced the epoch while the replica was down. So it is sent no packet until it has answered.

// awaitsPhone reports whether the phone has yet to show this incarnation that it is here, and if so asks it to.
func (p *Path) awaitsPhone(b *bearer) bool {
	if !b.doubted || b.heardAt != 0 {
		return false
	}
	b.active()
	p.nag(b, &radio.Restarted{})
	return true
}

// takeDoubted takes an authentic record that may be a replay. signal is nil for a packet.
func (p *Path) takeDoubted(b *bearer, from session.Endpoint, replicas session.Replicas, signal wire.Coder) {
	switch m := signal.(type) {
	case *radio.Live:
		if m.Stream == p.writer.Stream() {
			b.doubted = false
			b.records.Close()
			p.hear(b, from, replicas)
			if b.Phase == session.Serving {
				p.deliverKept(b)
			}
			return
		}
	case *radio.Activate:
		p.activate(b, m)
	}
	p.counts.Add(stats.Doubted)
	p.signalTo(from, b, &radio.Restarted{})
}
