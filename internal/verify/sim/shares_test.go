package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// These scripts have legs, sites and radios whose delays differ for good, while the gateway nodes change over.

func (s scene) cutOffFirstGateway(d time.Duration) {
	s.after(d, s.afflict(s.gatewayTo(s.gateways[0], s.nodes), trouble{cuts: 1}))
}

// callThroughAReturn has the first gateway node cut off once in a call. The checker sees any packet that goes out twice.
func (s scene) callThroughAReturn(a *subscriber) {
	call := s.converse(a, nil, voiceFlow)
	s.run(s.between(second, 2*second))
	s.cutOffFirstGateway(400 * ms)
	s.run(4 * second)
	s.hush(call)
	s.require(a.lastUplink > s.now-2*second, "the call is not restored")
	s.requireExactBills()
}

func TestGatewayThatReturnsDoublesNothingHoweverTheLegsDiffer(t *testing.T) {
	for _, skew := range []time.Duration{70 * ms, 130 * ms} {
		for leg := range 2 {
			stage(t, fmt.Sprint("the radio of leg ", leg, " +", skew), 3, withSpareGateway(), func(s scene) {
				a := s.attachedTo(s.gateways[0], planeA)
				shard := s.topology.ServingShard(planeA, a.handset.session)
				slow := s.nodeByID[shard.Node((s.onPath(shard, a).id.Replica()+leg)%3)]
				s.afflict([]*link{&slow.fromPhones}, trouble{delay: skew})
				s.callThroughAReturn(a)
			})
		}
	}
	for _, far := range []time.Duration{35 * ms, 60 * ms} {
		stage(t, fmt.Sprint("a site +", far), 3, withSpareGateway(), func(s scene) {
			there, elsewhere := s.anchorsAt(1)
			links := s.linksBetween(there, append(append(elsewhere, s.nodesOfCore(planeA)...), s.nodesOfCore(planeB)...))
			for _, n := range there {
				links = append(links, n.gatewayLinks()...)
			}
			s.afflict(links, trouble{delay: far})
			s.run(5 * second)
			s.callThroughAReturn(s.attachedTo(s.gateways[0], planeA))
		})
	}
	l := withRelay()
	l.spareGateway, l.stretch = true, 4
	stage(t, "a long relay", 3, l, func(s scene) { s.callThroughAReturn(s.attachedTo(s.gateways[0], planeA)) })
}

func TestRepeatAcrossAChangeOfGatewayGoesOutOnce(t *testing.T) {
	for _, held := range []time.Duration{1, 100 * ms} {
		stage(t, fmt.Sprint("held ", held), 8, withSpareGateway(), func(s scene) {
			a := s.attachedTo(s.gateways[0], planeA)
			data := s.converse(a, nil, flow{bytes: 500, every: 10 * ms})
			s.run(second)
			s.cutOffFirstGateway(200 * ms)
			s.run(s.between(0, 750*ms))
			s.after(3*second, s.onPath(s.topology.ServingShard(planeA, a.handset.session), a).losePhones(0))
			s.run(60 * ms)
			s.hold([]*link{&a.handset.up}, held)
			s.run(4 * second)
			s.hush(data)
			s.requireExactBills()
		})
	}
}

func TestPathToAGatewayThatSlowsForGoodCostsOnlyTheDifference(t *testing.T) {
	for _, slower := range []time.Duration{100 * ms, 150 * ms, 250 * ms} {
		stage(t, fmt.Sprint("+", slower), 2, withSpareGateway(), func(s scene) {
			phones, call := s.speakers(planeA)
			s.afflict(s.gateways[0].linksIn(), trouble{delay: slower})
			s.run(8 * second)
			s.hush(call)
			for _, a := range phones {
				s.requireNoSilence(a, nil, slower+30*ms)
			}
		})
	}
}

func TestCleanStopOfAGatewayLosesAndDoublesNothing(t *testing.T) {
	for name, f := range map[string]flow{"voice": voiceFlow, "an upload": {bytes: 1200, every: ms / 2}, "a trickle": {bytes: 100, every: 700 * ms}} {
		stage(t, name, 4, withSpareGateway(), func(s scene) {
			a, talking := s.attachedTo(s.gateways[0], planeA), &talk{}
			s.stream(talking, a, nil, f)
			s.run(s.between(second, 2*second))
			stopped := false
			s.gateways[0].stop(func() { stopped = true })
			s.within(3*second, "it stops", func() bool { return stopped })
			s.run(second)
			s.gateways[0].start()
			s.run(second)
			s.hush(talking)
			s.requireEachPacketOnce()
			s.requireExactBills()
		})
	}
}

func TestPhonesReturnToAGatewayNodeThatIsBack(t *testing.T) {
	stage(t, "after a death", 3, withSpareGateway(), func(s scene) {
		_, call := s.speakers(planeA)
		s.gateways[0].kill()
		s.run(second)
		s.gateways[0].start()
		s.run(3 * second)
		from := len(s.packets)
		s.run(second)
		s.hush(call)
		for _, p := range s.packets[from:] {
			s.require(p.takenBy == s.gateways[0].counter, "%v does not go out by its own node", &p)
		}
	})
}

func TestIdlePhonesFirstPacketOutlivesItsGateway(t *testing.T) {
	for name, f := range map[string]flow{"data": dataFlow, "voice": voiceFlow} {
		for _, restarts := range []bool{false, true} {
			stage(t, fmt.Sprint(name, ", and it restarts: ", restarts), 3, withSpareGateway(), func(s scene) {
				a := s.attachedTo(s.gateways[0], planeA)
				s.send(a, nil, f)
				s.run(second)
				s.gateways[0].kill()
				if restarts {
					s.gateways[0].start()
				}
				s.run(3 * second)
				s.send(a, nil, f)
				s.run(200 * ms)
				s.requireEachPacketOnce()
			})
		}
	}
}

func TestFirstPacketWaitsLittle(t *testing.T) {
	const hop = radioDelay + feederDelay + 4*ms // with the links' jitter
	first := func(s scene, from, to *subscriber, most time.Duration) {
		s.send(from, to, dataFlow)
		s.run(second)
		s.requireEachPacketOnce()
		p := s.packets[len(s.packets)-1]
		s.require(p.heardAt-p.sentAt <= most, "it took %v, want at most %v", p.heardAt-p.sentAt, most)
	}
	stage(t, "to the data network", 3, usual(), func(s scene) { first(s, s.attached(planeA), nil, hop) })
	stage(t, "from it", 3, usual(), func(s scene) { first(s, nil, s.attached(planeA), hop+5*ms) })
	stage(t, "on board", 3, usual(), func(s scene) { first(s, s.attached(planeA), s.attached(planeA), 6*radioDelay+20*ms) })
	stage(t, "to another core, and back", 3, usual(), func(s scene) {
		a, b := s.attached(planeA), s.attached(planeB)
		first(s, a, b, 4*hop+30*ms)
		first(s, b, a, 2*hop+10*ms)
	})
}

func TestPhoneThatNeverMovesTakesFromAnyNumberOfSenders(t *testing.T) {
	stage(t, "a gateway that keeps restarting", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		for range 100 {
			s.gateways[0].kill()
			s.gateways[0].start()
			s.run(300 * ms)
			s.send(nil, a, dataFlow)
			s.run(700 * ms)
		}
		s.requireEachPacketOnce()
	})
}

func TestGatewayThatNobodyHearsStopsSendingOut(t *testing.T) {
	stage(t, "and then dies", 4, usual(), func(s scene) {
		a, call, g := s.attached(planeA), &talk{}, s.gateways[0]
		s.stream(call, a, nil, voiceFlow)
		s.run(s.between(second, 2*second))
		heal := s.afflict(g.linksOut(), trouble{cuts: 1})
		s.run(2 * second)
		g.kill()
		heal()
		s.hush(call)
		g.start()
		s.settle()
		allowed := uint64(voiceFlow.bytes) * uint64(100*ms/voiceFlow.every)
		s.require(a.up.taken-a.up.billed <= allowed, "%d bytes are billed of %d", a.up.billed, a.up.taken)
	})
}

// Each session numbers its packets from one.
func TestARefusalOfAnEarlierSessionsPacketDoublesNothing(t *testing.T) {
	stage(t, "it is held up on its way to the phone", 3, withSpareGateway(), func(s scene) {
		a, before, after := s.attachedTo(s.gateways[0], planeA), &talk{}, &talk{}
		address, arrives := a.handset.address, s.now+4*second
		s.stream(before, a, nil, voiceFlow)
		s.run(500 * ms)
		s.cutOffFirstGateway(200 * ms)
		s.hold(s.gateways[1].linksOut(), arrives-s.now)
		s.run(200 * ms)
		before.over, a.mayLoseSession = true, true
		s.run(second)
		a.handset.attach()
		s.run(arrives - s.now - 600*ms)
		s.require(a.handset.served && a.handset.address == address, "the next session does not have the address")
		s.stream(after, a, nil, voiceFlow)
		s.run(second)
		s.hush(after)
		s.requireExactBills()
	})
}

// They are classed as they are let go, all at once. The checker sees a frame that has lost its mark.
func TestFramesThatHaveWaitedForTheirGatewayStayVoice(t *testing.T) {
	stage(t, "for as long as a phone holds any", 3, usual(), func(s scene) {
		s.gateways[0].kill()
		a, call := s.attached(planeA), &talk{}
		s.stream(call, a, nil, voiceFlow)
		s.run(s.between(4*second, 5*second))
		s.gateways[0].start()
		s.run(3 * second)
		s.hush(call)
		s.require(slices.ContainsFunc(s.packets, func(p packet) bool { return p.copies > 0 && p.heardAt-p.sentAt > 500*ms }), "no frame has waited")
		s.requireExactBills()
	})
}
