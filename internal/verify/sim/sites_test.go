package sim

import (
	"fmt"
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// callsEverywhere puts phones under some cores. Each calls the outside, and a phone under the next of those cores.
func (s scene) callsEverywhere(cores []session.CoreID, phones int) (calls []*talk) {
	var subs []*subscriber
	for i := range phones {
		sub := s.provisioned(cores[i%len(cores)])
		sub.handset.attach()
		subs = append(subs, sub)
	}
	for i, sub := range subs {
		s.servedBy(sub, cores[i%len(cores)], 5*second)
	}
	s.run(second)
	for i, sub := range subs {
		calls = append(calls, s.converse(sub, nil, voiceFlow))
		if i%2 == 1 {
			calls = append(calls, s.converse(sub, subs[i-1], voiceFlow))
		}
	}
	s.run(1500 * ms)
	return calls
}

// requireNoLossAfter has a fault strike settled calls.
func (s scene) requireNoLossAfter(calls []*talk, strike func()) {
	settled := len(s.packets) - 50*len(calls) // half a second ago
	strike()
	s.run(600 * ms)
	s.hush(calls...)
	for _, p := range s.packets[settled:] {
		s.require(p.copies == 1, "%v (from a phone: %v, to a phone: %v) was heard %d times", &p, p.from != nil, p.to != nil, p.copies)
	}
}

// The site returns about when its replicas' forwarding leases end.
func TestSiteThatReturnsLosesNoFrame(t *testing.T) {
	l := usual()
	l.sites, l.cores = 5, slices.Repeat([]federationtest.Core{coreOf(federation.Ground, 1, 3)}, 5)
	stage(t, "5 sites", 4, l, func(s scene) {
		site := federation.SiteID(1 + s.random.IntN(l.sites))
		s.requireNoLossAfter(s.callsEverywhere(s.topology.Grounds, 10), func() {
			heal := s.sever(s.nodesAt(site), s.nodesWhere(func(n *node) bool { return s.topology.Site(n.id) != site }))
			s.run(s.between(2700*ms, 3200*ms))
			heal()
		})
	})
}

func TestNoSiteIsOnBothLegsOfACall(t *testing.T) {
	for _, sites := range []int{3, 5} {
		l := usual()
		l.sites, l.cores = sites, slices.Repeat([]federationtest.Core{coreOf(federation.Ground, 1, 3)}, sites)
		stage(t, fmt.Sprint(sites, " sites"), 2*uint64(sites), l, func(s scene) {
			site := federation.SiteID(1 + s.random.IntN(sites))
			s.requireNoLossAfter(s.callsEverywhere(s.topology.Grounds, 10), func() {
				if s.chance(0.5) {
					s.sever(s.nodesAt(site), s.nodesWhere(func(n *node) bool { return s.topology.Site(n.id) != site }))
					return
				}
				for _, n := range s.nodesAt(site) {
					n.kill(diskPowerCut)
				}
			})
		})
	}
}

// With two planes, each is the other's relay.
func TestNoNodeIsOnBothLegsOfACallBetweenPlanes(t *testing.T) {
	for _, core := range []session.CoreID{ground, planeA} {
		stage(t, fmt.Sprint("core ", core), 4, usual(), func(s scene) {
			s.requireNoLossAfter(s.callsEverywhere([]session.CoreID{planeA, planeB}, 10), func() {
				oneOf(s.world, s.nodesOfCore(core)...).kill(diskPowerCut)
			})
		})
	}
}
