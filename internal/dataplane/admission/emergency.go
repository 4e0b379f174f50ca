package admission

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// One place in reservedOneIn, and at least one at each replica, is kept beyond the budget for emergency calls.
// Every limit leaves more than that to spare: see usable.
const reservedOneIn = 50

// Emergency reports whether the place is held by an emergency call.
func (p *Place) Emergency() bool { return p.emergency }

// AdmitEmergency gives an emergency call a place, which nothing takes from it. If there is no room, the call takes a
// reserved place, or else that of the newest ordinary call. One that is Settled, or has a place already, adds no load and so takes neither.
func (b *Book) AdmitEmergency(now mono.Time, p *Place, why Request, via session.NodeID) {
	p.emergency = true
	if p.held {
		b.setThinned(now, p, false)
		return
	}
	linkFull := b.linkTo(via.Shard()).full()
	switch {
	case why == Settled || !b.full && !linkFull:
	case b.reserved <= b.load.Calls/reservedOneIn:
		p.reserved = true
		b.reserved++
	default:
		b.displace(now, 1, func(other *Place) bool { return !linkFull || other.via.Shard() == via.Shard() })
	}
	b.Admit(now, p, Settled, via)
}

// endEmergency follows the freeing of a place.
func (b *Book) endEmergency(p *Place) {
	if p.reserved {
		b.reserved--
	}
	p.emergency, p.reserved = false, false
}
