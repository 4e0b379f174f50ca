package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// relay is a plane that takes no part in a handover.
const relay = planeB + 1

func withRelay() layout {
	l := usual()
	l.cores = append(l.cores, coreOf(federation.Plane, 1, 3))
	return l
}

// The longest silence under one fault: a frame's interval, a gap of 15 ms, and the rise in the shortest path.
const (
	silenceToOutside = 20*ms + 15*ms + crosslinkDelay
	silenceOnBoard   = 120 * ms // the two ends of a call do not move in the same instant
)

// nodeFaults each strike one node, and return what heals it.
var nodeFaults = map[string]func(s scene, n *node) (heal func()){
	"killed":       func(_ scene, n *node) func() { n.kill(diskPowerCut); return n.start },
	"emptied":      func(_ scene, n *node) func() { n.kill(diskEmpty); return n.start },
	"paused":       func(_ scene, n *node) func() { return n.life.stall(1, 1) },
	"log paused":   func(_ scene, n *node) func() { return n.life.stall(0, 1) },
	"mute":         func(_ scene, n *node) func() { return n.losePhones(0) },
	"no phones":    func(_ scene, n *node) func() { return n.losePhones(1) },
	"deaf":         func(s scene, n *node) func() { return s.afflict([]*link{&n.fromPhones}, trouble{cuts: 1}) },
	"no gateway":   func(s scene, n *node) func() { return s.afflict(n.gatewayLinks(), trouble{cuts: 1}) },
	"no way out":   func(s scene, n *node) func() { return s.afflict(n.gatewayLinks()[:1], trouble{cuts: 1}) },
	"no own shard": func(s scene, n *node) func() { return s.sever([]*node{n}, s.nodesOfCore(n.id.Core())) },
	"no other core": func(s scene, n *node) func() {
		return s.afflict(s.linksBeyond([]*node{n}, n.id.Core()), trouble{cuts: 1})
	},
	"lossy": func(s scene, n *node) func() {
		return s.afflict(s.linksBeyond([]*node{n}, n.id.Core()), trouble{lossPct: 30})
	},
	"stalled": func(s scene, n *node) func() {
		links := append(s.linksBetween([]*node{n}, s.nodes), append(n.radioLinks(), n.gatewayLinks()...)...)
		s.hold(links, s.between(100*ms, 1500*ms))
		return func() {}
	},
}

func TestNoFaultOfOneNodeIsHeard(t *testing.T) {
	for name, strike := range nodeFaults {
		for _, place := range []string{"source", "target", "anchor", "relay"} {
			for _, onBoard := range []bool{false, true} {
				if onBoard && (place == "anchor" || place == "relay") {
					continue
				}
				stage(t, fmt.Sprintf("%s/%s/on-board-%v", name, place, onBoard), 6, withRelay(), func(s scene) {
					s.moveThroughAFault(onBoard, func(a *subscriber) func() {
						core := map[string]session.CoreID{"source": planeA, "target": planeB, "anchor": s.topology.AnchorOf(a.handset.address).Core(), "relay": relay}[place]
						return strike(s, oneOf(s.world, s.nodesOfCore(core)...))
					})
				})
			}
		}
	}
}

func TestNoFaultOfOneLinkIsHeard(t *testing.T) {
	for name, strike := range map[string]func(s scene, plane, far []*node) func(){
		"cut":      func(s scene, plane, far []*node) func() { return s.sever(plane, far) },
		"cut down": func(s scene, plane, far []*node) func() { return s.cut(plane, far) },
		"cut up":   func(s scene, plane, far []*node) func() { return s.cut(far, plane) },
		"lossy": func(s scene, plane, far []*node) func() {
			return s.afflict(s.linksBetween(plane, far), trouble{lossPct: 30})
		},
		"slow": func(s scene, plane, far []*node) func() {
			return s.afflict(s.linksBetween(plane, far), trouble{delay: 300 * ms})
		},
		"flapping": func(s scene, plane, far []*node) func() {
			healed := false
			s.every(120*ms, func() bool {
				s.after(60*ms, s.sever(plane, far))
				return !healed
			})
			return func() { healed = true }
		},
	} {
		for place, ends := range map[string][]session.CoreID{
			"source's feeders": {planeA, ground, otherGround}, "target's feeders": {planeB, ground, otherGround}, "crosslink": {planeA, planeB},
		} {
			stage(t, name+"/"+place, 6, withRelay(), func(s scene) {
				s.moveThroughAFault(false, func(*subscriber) func() {
					var far []*node
					for _, core := range ends[1:] {
						far = append(far, s.nodesOfCore(core)...)
					}
					return strike(s, s.nodesOfCore(ends[0]), far)
				})
			})
		}
	}
}

// moveThroughAFault demands that the fault of callThroughAMove is not heard.
func (s scene) moveThroughAFault(onBoard bool, strike func(*subscriber) (heal func())) {
	limit := silenceToOutside
	if onBoard {
		limit = silenceOnBoard
	}
	a, b := s.callThroughAMove(onBoard, strike)
	s.requireEachPacketOnce()
	s.requireNoSilence(a, b, limit)
	s.requireExactBills()
}

// callThroughAMove hands a call over, with one fault that begins before, in or just after the move. It returns the call's ends.
func (s scene) callThroughAMove(onBoard bool, strike func(*subscriber) (heal func())) (a, b *subscriber) {
	a = s.attached(planeA)
	movers := []*subscriber{a}
	if onBoard {
		b = s.attached(planeA)
		movers = append(movers, b)
	}
	s.stageGrant(a, planeB)
	call := s.converse(a, b, voiceFlow)
	s.run(second)
	s.after(s.between(0, second), func() {
		s.log("the fault begins")
		s.after(s.between(second, 3*second), strike(a))
	})
	s.run(300 * ms)
	for _, sub := range movers {
		s.move(sub, 5*second, planeB)
	}
	s.run(6 * second)
	s.hush(call)
	s.require(s.marks["handed over"] == len(movers), "%d phones were handed over", s.marks["handed over"])
	return a, b
}

func TestDataLosesLittleToTheDeathOfAnyNodeAndIsBilledExactly(t *testing.T) {
	const mostLost = 100 * ms
	for _, place := range []string{"serving", "anchor"} {
		for _, fault := range []string{"killed", "paused", "no other core", "no phones", "deaf"} {
			stage(t, place+"/"+fault, 6, withRelay(), func(s scene) {
				a := s.attached(planeA)
				shard := map[string]session.ShardID{"serving": planeA.Shard(0), "anchor": s.topology.AnchorOf(a.handset.address)}[place]
				download := s.converse(a, nil, dataFlow)
				s.run(s.between(second, 2*second))
				s.after(3*second, nodeFaults[fault](s, s.onPath(shard, a)))
				s.run(6 * second)
				s.hush(download)
				lost := map[*subscriber]time.Duration{}
				for _, p := range s.packets {
					lost[p.from] += time.Duration(1-p.copies) * dataFlow.every
				}
				s.require(max(lost[a], lost[nil]) <= mostLost, "%v of the uplink was lost, and %v of the downlink", lost[a], lost[nil])
				s.requireExactBills()
			})
		}
	}
}

func TestSlowAnchorReplicaLetsNoOldEpochThrough(t *testing.T) {
	for replica := range 3 {
		stage(t, fmt.Sprint("replica ", replica), 4, usual(), func(s scene) {
			a := s.attached(planeA)
			slow := s.nodeByID[s.topology.AnchorOf(a.handset.address).Node(replica)]
			calls := []*talk{s.converse(a, nil, voiceFlow), s.converse(a, nil, dataFlow)}
			s.run(second)
			// It holds back what it sends out, so no check of its own can help.
			heal := s.afflict(slow.gatewayLinks()[:1], trouble{delay: 900 * ms})
			s.run(100 * ms)
			s.move(a, second, planeB)
			s.run(2 * second)
			heal()
			s.hush(calls...)
			s.require(s.marks["handed over"] == 1, "it was not handed over")
			s.requireExactBills()
		})
	}
}

func TestSecondGatewayTakesOver(t *testing.T) {
	l := usual()
	l.spareGateway = true
	for dying := range 2 {
		stage(t, fmt.Sprint("gateway ", dying, " dies and returns"), 6, l, func(s scene) {
			a := s.attached(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.run(s.between(second, 2*second))
			s.gateways[dying].kill()
			s.run(2 * second)
			s.gateways[dying].start()
			s.run(2 * second)
			s.hush(call)
			s.requireNoSilence(a, nil, 150*ms)
			s.settle()
		})
	}
}

func TestTargetWithADeadRadioIsNotMovedTo(t *testing.T) {
	for _, fault := range []string{"mute", "deaf"} {
		stage(t, fault, 4, usual(), func(s scene) {
			a := s.attached(planeA)
			s.stageGrant(a, planeB)
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			for _, n := range s.nodesOfCore(planeB) {
				s.after(5*second, nodeFaults[fault](s, n))
			}
			s.move(a, 10*second, planeB)
			s.run(5 * second)
			s.require(a.handset.served && a.handset.stamp.Node.Core() == planeA, "it has left the source")
			s.servedBy(a, planeB, 4*second)
			s.hush(call)
			s.requireEachPacketOnce()
			s.requireExactBills()
		})
	}
}

// The phone judges its legs by the downlink, which such a call may lack.
func TestCallInWhichOneEndSpeaksSurvivesAHalfConnectedNode(t *testing.T) {
	for _, fault := range []string{"no gateway", "no way out", "no other core", "deaf", "killed"} {
		for _, place := range []string{"anchor", "serving"} {
			for _, uplink := range []bool{true, false} {
				stage(t, fmt.Sprint(fault, "/", place, "/uplink-", uplink), 3, usual(), func(s scene) {
					a, call := s.attached(planeA), &talk{}
					if uplink {
						s.stream(call, a, nil, voiceFlow)
					} else {
						s.stream(call, nil, a, voiceFlow)
					}
					s.run(s.between(second, 2*second))
					shard := map[string]session.ShardID{"serving": planeA.Shard(0), "anchor": s.topology.AnchorOf(a.handset.address)}[place]
					s.after(6*second, nodeFaults[fault](s, s.onPath(shard, a)))
					s.run(8 * second)
					s.hush(call)
					s.requireEachPacketOnce()
					s.requireNoSilence(a, nil, dropLimit)
					s.requireExactBills()
				})
			}
		}
	}
}

func TestGatewayThatRestartsInAHandoverSendsNothingOutTwice(t *testing.T) {
	stage(t, "the phone repeats what its last life took", 10, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		s.onChange = func(*life) {
			s.onChange = nil
			s.after(0, func() {
				s.gateways[0].kill()
				s.gateways[0].start()
			})
		}
		s.handOver(planeB, a)
		s.hush(call)
		s.settle()
	})
}

func TestCopyThatIsHeldUpAcrossAChangeOfGatewayDoesNotGoOutAgain(t *testing.T) {
	for hop, links := range map[string]func(s scene, serving, anchor *node) []*link{
		"radio":   func(_ scene, serving, _ *node) []*link { return serving.radioLinks() },
		"feeder":  func(s scene, serving, _ *node) []*link { return s.linksBeyond([]*node{serving}, planeA) },
		"gateway": func(_ scene, _, anchor *node) []*link { return anchor.gatewayLinks() },
	} {
		for _, spare := range []bool{false, true} {
			l := usual()
			l.spareGateway = spare
			stage(t, fmt.Sprintf("%s/spare-%v", hop, spare), 4, l, func(s scene) {
				a := s.attached(planeA)
				call := s.converse(a, nil, voiceFlow)
				s.run(second)
				serving, anchor := s.topology.ServingShard(planeA, a.handset.session), s.topology.AnchorOf(a.handset.address)
				s.hold(links(s, s.onPath(serving, a), s.onPath(anchor, a)), s.between(500*ms, 900*ms))
				s.run(150 * ms)
				s.gateways[0].kill()
				s.after(s.between(0, 200*ms), s.gateways[0].start)
				s.run(2 * second)
				s.hush(call)
				s.require(a.lastUplink > s.now-2*second, "the call is not restored")
				s.settle()
			})
		}
	}
}

func TestGatewayThatReturnsDoesNotSendOutAFrameWhoseSecondLegWasQuicker(t *testing.T) {
	l := usual()
	l.spareGateway = true
	stage(t, "the other has stood in", 6, l, func(s scene) {
		for i, n := range s.nodesOfCore(ground) {
			s.afflict(n.radioLinks(), trouble{delay: time.Duration(i) * 8 * ms})
		}
		phones := []*subscriber{s.attached(ground), s.attached(ground), s.attached(ground)}
		s.gateways[0].kill()
		s.run(second)
		var calls []*talk
		for _, a := range phones {
			calls = append(calls, s.converse(a, nil, voiceFlow))
		}
		s.run(s.between(second, 2*second))
		returnedAt := s.now
		s.gateways[0].start()
		s.run(2 * second)
		s.hush(calls...)
		for _, p := range s.packets {
			s.require(p.copies == 1 || p.sentAt < returnedAt, "%v is lost", &p)
		}
		s.requireExactBills()
	})
}
