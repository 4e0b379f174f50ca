package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

func withSiblings() layout {
	l := withSpareGateway()
	l.gatewaySite = true
	return l
}

// linksToAnchors returns the links out of some gateway nodes, but for those to each other.
func (s scene) linksToAnchors(gateways ...*gatewayNode) (links []*link) {
	for _, g := range gateways {
		for _, n := range s.nodes {
			links = append(links, &s.links[g.place][n.place])
		}
	}
	return links
}

// loadFirstGateway starts a call and a sparse upload there. The call's frames keep the anchor's confirmations advancing, though the upload's Acks are lost.
func (s scene) loadFirstGateway() (caller *subscriber, talks []*talk) {
	caller, sender, upload := s.attachedTo(s.gateways[0], planeA), s.attachedTo(s.gateways[0], planeA), &talk{}
	s.stream(upload, sender, nil, flow{bytes: 1000, every: 100 * ms})
	talks = []*talk{upload, s.converse(caller, nil, voiceFlow)}
	s.run(2 * second)
	return caller, talks
}

// dieBehind ends the first gateway node with its machine, a while after some links have gone bad. The checker excuses 100 ms.
func (s scene) dieBehind(links []*link, t trouble, after time.Duration, talks []*talk) {
	heal := s.afflict(links, t)
	s.run(after)
	s.gateways[0].kill()
	s.hush(talks...)
	heal()
	s.gateways[0].start()
	s.settle()
}

// Bug 218.
func TestAGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		stage(t, fmt.Sprint("its sibling has restarted: ", restarts), 6, withSiblings(), func(s scene) {
			_, talks := s.loadFirstGateway()
			s.afflict(s.linksToAnchors(s.gateways...), trouble{delay: 200 * ms})
			s.run(3 * second)
			if restarts {
				s.gateways[1].kill()
				s.gateways[1].start()
			}
			s.run(2 * second)
			s.dieBehind(s.gateways[0].linksOut(), trouble{cuts: 1}, s.between(300*ms, second), talks)
		})
	}
}

// Bug 823.
func TestAGatewayThatIsKilledBehindALossyLinkLeavesLittleUnbilled(t *testing.T) {
	for _, loss := range []int{50, 90} {
		stage(t, fmt.Sprint(loss, "% to the anchors"), 10, withSiblings(), func(s scene) {
			_, talks := s.loadFirstGateway()
			s.dieBehind(s.linksToAnchors(s.gateways[0]), trouble{lossPct: loss}, 700*ms, talks)
		})
		stage(t, fmt.Sprint(loss, "% to its sibling too"), 10, withSiblings(), func(s scene) {
			_, talks := s.loadFirstGateway()
			s.dieBehind(s.gateways[0].linksOut(), trouble{lossPct: loss}, 700*ms, talks)
		})
	}
}

// dieUnheard has the first gateway node send out packets of which no anchor hears, and die after meanwhile. No unbilled byte is excused.
func (s scene) dieUnheard(phones []*subscriber, meanwhile func()) {
	g, call := s.gateways[0], &talk{}
	for _, a := range phones {
		s.stream(call, a, nil, voiceFlow)
	}
	speedUp := s.afflict(s.linksToAnchors(s.gateways...), trouble{delay: 200 * ms})
	s.run(5 * second)
	heal := s.afflict(s.linksToAnchors(g), trouble{cuts: 1})
	s.run(150 * ms)
	s.hush(call)
	meanwhile()
	s.run(3 * second)
	g.kill()
	g.counter.lostAt = 0
	heal()
	speedUp()
	s.run(3 * second)
	g.start()
}

func TestASiblingHandsInEveryCountThatNoHomeHasLogged(t *testing.T) {
	stage(t, "it has restarted since the last packet", 3, withSiblings(), func(s scene) {
		s.dieUnheard([]*subscriber{s.attachedTo(s.gateways[0], planeA)}, func() {
			s.gateways[1].kill()
			s.gateways[1].start()
		})
		s.settle()
	})
	stage(t, "the subscribers have changed homes", 2, withSiblings(), func(s scene) {
		var phones []*subscriber
		for range 4 {
			phones = append(phones, s.attachedTo(s.gateways[0], planeA))
		}
		s.playHandIn(phones)
		s.settle()
	})
}

// playHandIn has a sibling hand in counts, some of which their issuer must pass on.
func (s scene) playHandIn(phones []*subscriber) {
	s.reshape(func(f *federation.File) {
		homeAt(1, 1)(f)
		c := &f.Cores[ground-1]
		c.SubscribersAt = append(c.SubscribersAt, c.Name+".0")
	})
	s.dieUnheard(phones[:min(len(phones), 16)], func() {})
}

func TestNoTroubleOfASiblingCostsACallAFrame(t *testing.T) {
	troubles := map[string]func(s scene, sibling *gatewayNode){
		"it dies": func(s scene, sibling *gatewayNode) {
			sibling.kill()
			s.run(3 * second)
			sibling.start()
		},
		"it keeps stalling": func(s scene, sibling *gatewayNode) {
			for range 8 {
				resume := sibling.stall()
				s.run(s.between(100*ms, 300*ms))
				resume()
				s.run(s.between(ms, 100*ms))
			}
		},
		"it stops": func(s scene, sibling *gatewayNode) { sibling.stop(sibling.start); s.run(2 * second) },
		"it hears nothing": func(s scene, sibling *gatewayNode) {
			s.afflict([]*link{&s.links[s.gateways[0].place][sibling.place]}, trouble{cuts: 1})
		},
		"it hears nothing, and an anchor restarts": func(s scene, sibling *gatewayNode) {
			s.afflict([]*link{&s.links[s.gateways[0].place][sibling.place]}, trouble{cuts: 1})
			s.run(second)
			for _, core := range []session.CoreID{ground, otherGround} {
				n := s.nodesOfCore(core)[0]
				n.kill(diskPowerCut)
				n.start()
			}
		},
		"the link loses half": func(s scene, _ *gatewayNode) { s.afflict(s.gatewayTo(nil, nil), trouble{lossPct: 50}) },
	}
	for name, begin := range troubles {
		for delay, longest := range map[time.Duration]time.Duration{0: 100 * ms, 200 * ms: dropLimit} {
			stage(t, fmt.Sprintf("%s, with anchors %v away", name, delay), 2, withSiblings(), func(s scene) {
				caller, talks := s.loadFirstGateway()
				s.afflict(s.linksToAnchors(s.gateways...), trouble{delay: delay})
				s.run(5 * second)
				from := s.now
				begin(s, s.gateways[1])
				s.run(3 * second)
				s.hush(talks...)
				s.run(second)
				silence := s.longestUplinkSilence(caller, from)
				s.require(silence < longest, "the call is silent for %v", silence)
				for _, p := range s.packets {
					s.require(p.from != caller || p.sentAt < from || p.copies > 0, "the frame of %v is lost", p.sentAt)
				}
				s.settle()
			})
		}
	}
}

// A fixed window would throttle the node to 100 ms of packets in each round trip of its own queue.
func TestAQueueBeforeItsSiblingDropsNoneOfAGatewaysCalls(t *testing.T) {
	l := loadedGateway()
	l.spareGateway, l.gatewaySite, l.pool = true, true, 256
	stage(t, "twice its work", 2, l, func(s scene) {
		var callers []*subscriber
		for range 12 {
			s.probes += eventsPerCall
			callers = append(callers, s.attachedTo(s.gateways[0], planeA))
		}
		for _, a := range callers {
			s.converse(a, nil, voiceFlow)
		}
		s.run(2 * second)
		from := s.now
		relieve := s.overload(&s.gateways[0].host.card, 2)
		s.run(2 * second)
		relieve()
		s.run(second)
		for _, a := range callers {
			silence := s.longestUplinkSilence(a, from)
			s.require(silence < dropLimit, "a call is silent for %v", silence)
		}
	})
}

// Its sibling takes it for dead, and hands in counts that it goes on to raise.
func TestAGatewayThatHasOnlyStalledIsBilledExactly(t *testing.T) {
	stage(t, "for 2 s", 3, withSiblings(), func(s scene) {
		_, talks := s.loadFirstGateway()
		resume := s.gateways[0].stall()
		s.run(2 * second)
		resume()
		s.run(3 * second)
		s.hush(talks...)
		s.settle()
	})
}

func TestMirroredSeeds(t *testing.T) {
	const usual = 60
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		rehoming := seed%3 == 0
		return (&chaos{world: newWorld(seed, trace), siblings: true, growing: rehoming, rehoming: rehoming}).result()
	}, usual, []string{"a gateway dies"}, byLiar)
}
