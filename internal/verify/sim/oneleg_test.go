package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// These tests shed leg 1 throughout. A fault is then heard, but must not drop the call.

func TestNoFaultOfOneNodeDropsAOneLeggedCallThatMoves(t *testing.T) {
	for name, strike := range nodeFaults {
		for _, place := range []string{"source", "target", "anchor"} {
			for _, onBoard := range []bool{false, true} {
				if onBoard && place == "anchor" {
					continue
				}
				stage(t, fmt.Sprintf("%s/%s/on-board-%v", name, place, onBoard), 4, withRelay(), func(s scene) {
					s.oneLeg = true
					a, b := s.callThroughAMove(onBoard, func(a *subscriber) func() {
						core := map[string]session.CoreID{"source": planeA, "target": planeB, "anchor": s.topology.AnchorOf(a.handset.address).Core()}[place]
						return strike(s, oneOf(s.world, s.nodesOfCore(core)...))
					})
					s.requireNoSilence(a, b, dropLimit)
					s.requireExactBills()
				})
			}
		}
	}
}

// The survivors of a shard are the likeliest to shed, and every call that arrives is new to the fault.
func TestOneLeggedCallDoesNotHearAReplicaThatWasDownBeforeItMoved(t *testing.T) {
	for _, fault := range []string{"killed", "paused"} {
		for replica := range 3 {
			stage(t, fmt.Sprint(fault, "/replica ", replica), 4, withRelay(), func(s scene) {
				s.oneLeg = true
				a := s.attached(planeA)
				s.stageGrant(a, planeB)
				call := s.converse(a, nil, voiceFlow)
				heal := nodeFaults[fault](s, s.nodesOfCore(planeB)[replica])
				s.run(2 * second)
				s.handOver(planeB, a)
				s.run(second)
				heal()
				s.hush(call)
				s.requireNoSilence(a, nil, silenceToOutside)
				s.requireEachPacketOnce()
				s.requireExactBills()
			})
		}
	}
}

func TestNoFaultOfOneNodeDropsAOneLeggedCall(t *testing.T) {
	for name, strike := range nodeFaults {
		for place, sites := range map[string]int{"plane": 0, "anchor": 0, "own core": 0, "own core on three sites": 3, "other ground core on three sites": 3} {
			l := usual()
			l.sites = sites
			for replica := range 3 {
				stage(t, fmt.Sprintf("%s/%s/%d", name, place, replica), 2, l, func(s scene) {
					a := s.attached(planeA)
					anchor := s.topology.AnchorOf(a.handset.address).Core()
					serving, struck := anchor, anchor
					switch place {
					case "plane":
						serving, struck = planeA, planeA
					case "anchor":
						serving = planeA
					case "other ground core on three sites":
						serving = ground + otherGround - anchor
						struck = serving
					}
					s.callWithOneLeg(a, serving, func() func() { return strike(s, s.nodesOfCore(struck)[replica]) })
				})
			}
		}
	}
}

// The site's replicas still hear the phones, and fall silent when their leases end.
func TestSiteThatIsCutOffDropsNoOneLeggedCall(t *testing.T) {
	l := usual()
	l.sites = federation.MinSites
	for site := range federation.SiteID(l.sites) {
		for _, serving := range []session.CoreID{ground, otherGround, planeA} {
			stage(t, fmt.Sprintf("site %d/core %d", site, serving), 4, l, func(s scene) {
				s.callWithOneLeg(s.attached(planeA), serving, func() func() {
					return s.sever(s.nodesAt(site+1), s.nodesWhere(func(n *node) bool { return s.topology.Site(n.id) != site+1 }))
				})
			})
		}
	}
}

// callWithOneLeg has a fault strike a settled call, and last for longer than a forwarding lease.
func (s scene) callWithOneLeg(a *subscriber, serving session.CoreID, strike func() (heal func())) {
	s.oneLeg = true
	call := s.converse(a, nil, voiceFlow)
	s.run(second)
	if serving != planeA {
		s.handOver(serving, a)
	}
	s.run(s.between(second, 3*second))
	s.log("the fault begins")
	heal := strike()
	s.run(5 * second)
	heal()
	s.run(second)
	s.hush(call)
	s.requireNoSilence(a, nil, dropLimit)
	s.requireExactBills()
}

// The links fall silent for a moment, and then answer again, too late to be of use to a call.
func TestOneLeggedCallKeepsOffLinksThatCrawl(t *testing.T) {
	for _, delay := range []time.Duration{350 * ms, 800 * ms} {
		for replica := range 3 {
			stage(t, fmt.Sprint(delay, "/replica ", replica), 2, usual(), func(s scene) {
				a := s.attached(planeA)
				anchor := s.topology.AnchorOf(a.handset.address).Core()
				s.callWithOneLeg(a, oneOf(s.world, planeA, ground+otherGround-anchor), func() func() {
					return s.afflict(s.linksFrom(s.nodes, s.nodesOfCore(anchor)[replica:replica+1]), trouble{delay: delay})
				})
			})
		}
	}
}
