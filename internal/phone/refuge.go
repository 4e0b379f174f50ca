package phone

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A standard UE stays with its gNB when that gNB's core dies. So its edge gives its phone a second core: the one that the UE is due at,
// or has just left.
// The phone leaves a silent core for that as any other does, by leave.go, and the edge then carries the UE's packets to and from it.
// It is never moved there by a ticket.

// SetRefuge gives a relayed phone a core to turn to if its own fails, in place of any other. Zero is none.
// It keeps its edge's own core, which is its first beacon, and any that it is using.
func (b *Beam) SetRefuge(i Index, refuge session.CoreID) {
	p := b.phone(i)
	p.beacons = p.beacons[:1]
	p.addCover(refuge)
	p.addCover(p.node.Core())
	if p.fence == p.epoch {
		p.addCover(p.servedBy.Core())
	}
}

func (p *phone) addCover(core session.CoreID) {
	if core != 0 && !p.covered(core) {
		p.beacons = append(p.beacons, Beacon{core, mono.Never})
	}
}

// mayTurnTo reports whether a phone may ask a core that covers it. One whose UE may be at another edge seeks no new epoch.
func (p *phone) mayTurnTo(core session.CoreID) bool {
	return p.relayed == nil || p.relayed.doubtUntil == 0 && !p.relayed.lent || core == p.servedBy.Core()
}

// IsFleeing reports whether a call has lately set out for a refuge. A handover would add its gap to that silence.
// It is also true while a phone that reselects awaits its secret, since the home could take that request after the target's.
func (b *Beam) IsFleeing(now mono.Time, i Index) bool {
	p := b.phone(i)
	return p.node.Core() != p.beacons[0].Core && p.inCall(now) && now.Sub(p.leftAt) < dropsAfter || p.reselects() && p.relayed.request != 0
}
