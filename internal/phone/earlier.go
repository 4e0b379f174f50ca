package phone

import (
	"slices"
)

// closeLastEpoch precedes each rise or report of a count. The first time under a new epoch, it adds the readings that say how much
// the last core carried: see session.Count.AsOf. A count that is saved needs one too, since that core may be cut off from the home.
func (p *phone) closeLastEpoch() {
	f := p.flows
	if f == nil || f.countedUnder == p.epoch {
		return
	}
	left := f.countedUnder
	f.countedUnder = p.epoch
	if left == 0 {
		return
	}
	counts := slices.Clone(p.usage.counts)
	for _, n := range [...]*count{f.received, f.sentToPhones, f.takenByPhones} {
		if n != nil && !n.unsaved {
			counts = append(counts, n)
		}
	}
	for _, n := range counts {
		carried, borrowed := p.proven(n), p.borrowedIn(n)
		for _, r := range borrowed {
			carried.Bytes += r.bytes
		}
		if reading, possible := carried.AsOf(left); possible && n.Session == p.id {
			p.borrowAgain(borrowed, p.usage.addEarlier(reading))
		}
	}
}
