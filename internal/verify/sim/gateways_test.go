package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/pathtest"
	"baton/internal/gateway"
	"baton/internal/model/session"
	"baton/internal/phone"
)

func withSpareGateway() layout {
	l := usual()
	l.spareGateway, l.sites = true, 3
	return l
}

// gatewayTo returns both directions between a gateway node and some nodes, and between it and the other gateway node.
func (s scene) gatewayTo(g *gatewayNode, nodes []*node) []*link {
	a, b := s.gateways[0].place, s.gateways[1].place
	links := []*link{&s.links[a][b], &s.links[b][a]}
	for _, n := range nodes {
		links = append(links, &s.links[n.place][g.place], &s.links[g.place][n.place])
	}
	return links
}

// anchorsAt returns the ground nodes at the site of one replica, and the others.
func (s scene) anchorsAt(replica int) (there, elsewhere []*node) {
	site := s.topology.Site(ground.Shard(0).Node(replica))
	for _, n := range append(s.nodesOfCore(ground), s.nodesOfCore(otherGround)...) {
		if s.topology.Site(n.id) == site {
			there = append(there, n)
		} else {
			elsewhere = append(elsewhere, n)
		}
	}
	return there, elsewhere
}

// attachedTo returns a new phone whose address belongs to a gateway node.
func (s scene) attachedTo(g *gatewayNode, under session.CoreID) *subscriber {
	links := leg.Links{Topology: s.topology}
	for {
		a := s.attached(under)
		if links.OwnGateway(a.handset.address, farEnd) == g.id {
			return a
		}
	}
}

// speakers start three phones of the first gateway node. They only send, so that no downlink shows it the state of its links.
func (s scene) speakers(under session.CoreID) (phones []*subscriber, call *talk) {
	call = &talk{}
	for range 3 {
		phones = append(phones, s.attachedTo(s.gateways[0], under))
	}
	for _, a := range phones {
		s.stream(call, a, nil, voiceFlow)
	}
	s.run(s.between(second, 2*second))
	return phones, call
}

// requireEpochsInOrder judges the far end, which sees what all the gateway nodes send out.
func (s scene) requireEpochsInOrder() {
	fences := map[origin]session.Epoch{}
	for _, g := range s.gateways {
		g.counter.fences = fences
	}
}

func TestGatewayThatWasAwayDeliversNothingOldAndNothingTwice(t *testing.T) {
	for name, strike := range map[string]func(s scene, d time.Duration){
		"stalled": func(s scene, d time.Duration) { s.hold(s.gatewayTo(s.gateways[0], s.nodes), d) },
		"cut": func(s scene, d time.Duration) {
			s.after(d, s.afflict(s.gatewayTo(s.gateways[0], s.nodes), trouble{cuts: 1}))
		},
		"stalled from one site": func(s scene, d time.Duration) {
			there, _ := s.anchorsAt(0)
			s.hold(s.gatewayTo(s.gateways[0], there), d)
		},
	} {
		for _, away := range []time.Duration{60 * ms, 120 * ms, 300 * ms, 900 * ms} {
			stage(t, fmt.Sprint(name, "/", away), 3, withSpareGateway(), func(s scene) {
				// Each node fences for itself. One that has been replaced sends out what has waited for less than its limit.
				if name != "stalled" || away < 100*ms || away > gateway.StaleAfter {
					s.requireEpochsInOrder()
				}
				phones, call := s.speakers(planeA)
				s.stageGrant(phones[0], planeB)
				s.onChange = func(*life) {
					s.onChange = nil
					strike(s, away)
				}
				s.handOver(planeB, phones[0])
				s.run(second)
				s.hush(call)
				for _, a := range phones {
					s.requireNoSilence(a, nil, 200*ms)
				}
				s.requireExactBills()
			})
		}
	}
}

func TestSiteThatIsCutOffWithItsGatewaySendsNothingOut(t *testing.T) {
	for i := range 2 {
		stage(t, fmt.Sprint("gateway ", i), 3, withSpareGateway(), func(s scene) {
			phones, call := s.speakers(ground)
			there, elsewhere := s.anchorsAt(i)
			links := append(s.gatewayTo(s.gateways[i], elsewhere), s.gatewayTo(s.gateways[1-i], there)...)
			s.after(5*second, s.afflict(append(links, s.linksBetween(there, elsewhere)...), trouble{cuts: 1}))
			s.run(8 * second)
			s.hush(call)
			for _, a := range phones {
				s.require(a.lastUplink > s.now-2*second, "the call is not restored")
			}
			s.requireExactBills()
		})
	}
}

func TestNoFrameIsLostWithASiteWhileTheSendingGatewayLives(t *testing.T) {
	for replica := range 3 {
		stage(t, fmt.Sprint("the site of replica ", replica), 3, withSpareGateway(), func(s scene) {
			_, call := s.speakers(planeA)
			there, _ := s.anchorsAt(replica)
			s.gateways[1].kill()
			for _, n := range there {
				n.kill(diskPowerCut)
			}
			s.run(3 * second)
			s.hush(call)
			s.requireEachPacketOnce()
		})
	}
}

func TestStandInCarriesPacketsThatAreFewAndFarBetween(t *testing.T) {
	stage(t, "one replica has them all", 3, withSpareGateway(), func(s scene) {
		a, pings := s.attachedTo(s.gateways[0], planeA), &talk{}
		s.gateways[0].kill()
		s.run(2 * second)
		s.stream(pings, a, nil, flow{bytes: 100, every: 2 * second})
		s.run(7 * second)
		s.hush(pings)
		s.requireEachPacketOnce()
	})
}

func TestGatewayThatDiesLeavesLittlePrepaidUplinkUnbilled(t *testing.T) {
	stage(t, "under a tenth of a second", 8, withSpareGateway(), func(s scene) {
		a, call := s.attachedTo(s.gateways[0], planeA), &talk{}
		s.prepay(a, 1_000_000)
		s.stream(call, a, nil, voiceFlow)
		s.run(s.between(second, 2*second))
		s.gateways[0].kill()
		s.run(second)
		s.hush(call)
		s.gateways[0].start()
		s.settle()
		allowed := uint64(voiceFlow.bytes) * uint64(100*ms/voiceFlow.every)
		s.require(a.up.taken-a.up.billed <= allowed, "%d bytes are billed of %d", a.up.billed, a.up.taken)
	})
}

func TestDeathOfTheSendingGatewayIsBrief(t *testing.T) {
	stage(t, "uplink alone", 10, withSpareGateway(), func(s scene) {
		phones, call := s.speakers(planeA)
		s.gateways[0].kill()
		s.run(second)
		s.hush(call)
		for _, a := range phones {
			s.requireNoSilence(a, nil, 150*ms)
		}
	})
}

// dataTakenBy returns how many of a phone's data packets each gateway life has sent out since a time.
func (s scene) dataTakenBy(a *subscriber, since time.Duration) map[*counter]int {
	taken := map[*counter]int{}
	for _, d := range a.up.deliveries {
		if d.at >= since && d.bytes == uint64(dataFlow.bytes) {
			taken[d.receiver]++
		}
	}
	return taken
}

// Address translation is usually at the gateway node, so data that leaves by another has its connections reset.
func TestDataStaysWithAGatewayNodeThatStalls(t *testing.T) {
	for name, strike := range map[string]func(s scene){
		"for 60 ms":    func(s scene) { s.hold(s.gatewayTo(s.gateways[0], s.nodes), 60*ms) },
		"for a second": func(s scene) { s.hold(s.gatewayTo(s.gateways[0], s.nodes), second) },
		"the anchor's nodes restart in turn": func(s scene) {
			for _, n := range s.nodesOfCore(ground) {
				n.kill(diskPowerCut)
				n.start()
				s.run(3 * second)
			}
		},
	} {
		stage(t, name, 3, withSpareGateway(), func(s scene) {
			phones, call := s.speakers(planeA)
			s.stream(call, phones[0], nil, dataFlow)
			s.run(second)
			strike(s)
			s.run(3 * second)
			s.hush(call)
			s.require(len(s.dataTakenBy(phones[0], 0)) == 1, "data left by both nodes")
			s.requireNoSilence(phones[1], nil, 200*ms)
			s.requireExactBills()
		})
	}
}

func TestDataLeavesADeadGatewayNodeAndReturnsOnlyWhenItHasBeenIdle(t *testing.T) {
	stage(t, "after 2 s, and after 30 s", 2, withSpareGateway(), func(s scene) {
		a := s.attachedTo(s.gateways[0], planeA)
		requireBy := func(g *gatewayNode, within, span time.Duration) {
			start, stream := s.now, &talk{}
			s.stream(stream, a, nil, dataFlow)
			s.run(span)
			s.hush(stream)
			taken := s.dataTakenBy(a, start)
			s.require(len(taken) == 1 && taken[g.counter] >= int((span-within)/dataFlow.every)-1, "%v took %d packets, of %v", g.id, taken[g.counter], taken)
		}
		requireBy(s.gateways[0], 0, second)
		s.gateways[0].kill()
		requireBy(s.gateways[1], 2200*ms, 3*second)
		s.gateways[0].start()
		requireBy(s.gateways[1], 0, 6*second)
		s.run(30 * second)
		requireBy(s.gateways[0], 0, second)
	})
}

func TestAScanOfThePoolsCostsAPhoneNothingOfItsWayOut(t *testing.T) {
	l := usual()
	l.pool = 4096
	stage(t, "100 addresses a second", 2, l, func(s scene) {
		a, stream := s.attached(planeA), &talk{}
		s.stream(stream, a, nil, flow{bytes: 100, every: second})
		unused := a.handset.address
		s.every(10*ms, func() bool {
			unused++
			a.handset.do(func(b *phone.Beam, now mono.Time) {
				b.SendPacket(now, 0, pathtest.UDP(a.handset.address, unused, 9, 9, 60, false))
			})
			return !stream.over
		})
		s.run(10 * second)
		s.hush(stream)
		s.requireEachPacketOnce()
	})
}
