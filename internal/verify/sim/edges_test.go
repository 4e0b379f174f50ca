package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	usualEdgeSeeds      = 500 // the rarest of edgeBranches comes in about one seed of 60
	usualWholeEdgeSeeds = 300 // a rescue comes in about one seed of 40
)

var edgeBranches = []string{
	"handed over between edges", "a handover between edges fails", "a handover within a core", "a UE comes back from a handover", "a UE is paged",
	"a UE resynchronises", "an edge dies", "proxy_ues_restored", "a UE is rescued", "edge_last_states_missed", "edge_cancels_overtaken", "edge_packets_forwarded",
}

func TestEdgeSeeds(t *testing.T) { playSeeds(t, RunEdges, usualEdgeSeeds, edgeBranches, nil) }

var wholeEdgeBranches = []string{
	"handed over between edges", "idle moves", "fetches", "a UE is paged", "an edge dies", "proxy_ues_restored", "proxy_ues_rescued", "edge_packets_forwarded",
}

func TestWholeEdgeSeeds(t *testing.T) {
	playSeeds(t, RunWholeEdges, usualWholeEdgeSeeds, wholeEdgeBranches, nil)
}

const usualConditionalSeeds = 60

func TestConditionalSeeds(t *testing.T) {
	playSeeds(t, RunConditional, usualConditionalSeeds, []string{"handed over between edges", "an edge dies", "proxy_ues_restored"}, nil)
}

func withEdges() layout {
	l := usual()
	l.edges = []session.CoreID{ground, planeA, planeB, planeA}
	return l
}

// registered returns a subscriber whose standard UE is served.
func (s scene) registered(under session.CoreID) *subscriber {
	sub := s.provisioned(under)
	sub.standard = true
	s.switchOn(sub).attach()
	s.servedBy(sub, under, 5*second)
	s.run(second)
	return sub
}

// handOverUE moves a UE, and demands that it goes with its session.
func (s scene) handOverUE(sub *subscriber, to session.CoreID) {
	was := sub.handset.session
	s.move(sub, 2*second, to)
	s.servedBy(sub, to, 2*second)
	s.require(sub.handset.session == was, "the UE has a new session")
	s.run(2 * second)
}

// requireDownlinkOnce allows the loss of uplink, which a UE does not send between gNBs.
func (s scene) requireDownlinkOnce() {
	s.require(len(s.packets) > 0, "nothing was sent")
	for i, p := range s.packets {
		s.require(p.copies == 1 || p.from != nil && p.copies == 0, "packet %d, sent at %v, was heard %d times", i, p.sentAt, p.copies)
	}
}

func TestAHandoverBetweenEdgesLosesNoDownlinkAndBillsExactly(t *testing.T) {
	for _, route := range [][2]session.CoreID{{planeA, planeB}, {planeA, ground}, {ground, planeB}} {
		for _, kind := range []string{"voice", "data", "phone"} {
			stage(t, fmt.Sprintf("%s/%d-to-%d", kind, route[0], route[1]), 2, withEdges(), func(s scene) {
				a, f := s.registered(route[0]), voiceFlow
				var b *subscriber
				switch kind {
				case "data":
					f = dataFlow
				case "phone":
					b = s.attached(route[0])
				}
				if s.chance(0.5) {
					s.stageGrant(a, route[1])
				}
				call := s.converse(a, b, f)
				s.run(500 * ms)
				s.handOverUE(a, route[1])
				s.handOverUE(a, route[0])
				s.hush(call)
				s.requireDownlinkOnce()
				s.requireNoSilence(a, b, 120*time.Millisecond)
				s.requireExactBills()
			})
		}
	}
}

// cutOff takes an edge off the mesh, and returns what heals that.
func (s scene) cutOff(e *edgeNode) (heal func()) { return s.afflict(e.meshLinks(), trouble{cuts: 1}) }

// onPrepared calls do once, when a source has been told that its target is ready, and before it sends its last state.
func (s scene) onPrepared(a *subscriber, do func(source *edgeNode)) {
	s.ran.onStep = func(e *edgeNode) {
		if a.handset.ue.inAir {
			s.ran.onStep = nil
			do(e)
		}
	}
}

func TestACallSurvivesTheLossOfItsSourcesLastState(t *testing.T) {
	l := withEdges()
	l.spareGateway, l.anyIngress = true, true
	for _, fate := range []string{"cut off", "killed"} {
		stage(t, fate, 4, l, func(s scene) {
			a := s.registered(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.run(time.Second)
			s.onPrepared(a, func(source *edgeNode) {
				s.after(5*second, s.cutOff(source))
				if fate == "killed" {
					s.after(50*ms, source.kill)
					s.after(second, source.start)
				}
			})
			s.handOverUE(a, planeB)
			s.run(4 * second)
			s.hush(call)
			s.edges[2].markCounters()
			s.require(s.marks["edge_last_states_missed"] == 1, "the last state has come")
			s.requireNoSilence(a, nil, dropLimit)
			s.requireExactBills()
		})
	}
}

func TestACancelThatComesTooLateLeavesTheUEAtItsTarget(t *testing.T) {
	stage(t, "prepaid", 6, withEdges(), func(s scene) {
		a := s.registered(planeA)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 300_000})
		call := s.converse(a, nil, dataFlow)
		s.run(time.Second)
		s.onPrepared(a, func(source *edgeNode) {
			at := a.handset.ue.at
			s.after(ms/10, func() { s.after(5*second, s.cutOff(source)) }) // behind the last state
			s.after(ms/2, at.cancel)
		})
		s.handOverUE(a, planeB)
		s.run(6 * second)
		s.hush(call)
		s.edges[1].markCounters()
		s.require(s.marks["edge_cancels_overtaken"] == 1 && a.handset.noCredit, "the cancel was in time, or the credit has not run out")
		s.requireExactBills()
	})
}

func TestAUEThatRegistersElsewhereIsServedThoughItsOldEdgeKeepsIt(t *testing.T) {
	stage(t, "prepaid", 4, withEdges(), func(s scene) {
		a := s.registered(planeA)
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
		call := s.converse(a, nil, voiceFlow)
		s.run(time.Second)
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 5*second)
		s.hush(call)
		s.requireExactBills()
	})
}

func TestAnEdgeThatIsKilledAndRestartedDropsNoCallAndBillsExactly(t *testing.T) {
	for _, kind := range []string{"to the network", "to a phone", "prepaid"} {
		stage(t, kind, 3, withEdges(), func(s scene) {
			a, idle := s.registered(planeA), s.registered(planeA)
			idle.handset.radio.goIdle()
			var b *subscriber
			switch kind {
			case "to a phone":
				b = s.attached(planeB)
			case "prepaid":
				s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
			}
			call, e := s.converse(a, b, voiceFlow), a.handset.ue.at.edge
			s.run(second)
			began := s.now // the first packets to a phone under another core wait to be told who that is
			for range 2 {
				s.run(s.between(second, 7*second))
				e.killProcess()
				s.run(20 * ms)
				e.start()
			}
			s.run(second)
			s.send(nil, idle, dataFlow)
			s.hush(call)
			s.require(s.marks["attached"] == len(s.subscribers) && idle.down.taken > 0, "a UE has registered again, or the idle one is not paged")
			s.requireExactBills()
			s.packets = slices.DeleteFunc(s.packets, func(p packet) bool { return p.sentAt < began })
			s.requireNoSilence(a, b, 100*ms)
		})
	}
}

func TestAUEWhoseSatelliteHasDiedIsServedOnItsAddressWithNoWaitForALease(t *testing.T) {
	stage(t, "call", 4, withEdges(), func(s scene) {
		s.ran.standsBy = true
		a := s.registered(planeA)
		call, was := s.converse(a, nil, voiceFlow), a.handset.session
		s.run(s.between(second, 10*second))
		for _, n := range s.nodesOfCore(planeA) {
			n.kill(diskPowerCut)
		}
		a.handset.ue.at.edge.kill()
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, dropLimit)
		s.run(second)
		s.hush(call)
		s.require(a.handset.session == was, "the UE has a new session")
		s.requireNoSilence(a, nil, dropLimit)
	})
}

func TestAUEIsNotHandedOnBeforeItsRescueHasAnEpoch(t *testing.T) {
	stage(t, "the home is slow to hear the rescuer", 2, withEdges(), func(s scene) {
		s.ran.standsBy = true
		a := s.registered(planeA)
		was, rescuer := a.handset.session, s.edges[2]
		s.intercept = func(from, to session.NodeID, msg []byte) bool {
			if from == rescuer.id {
				s.after(300*ms, func() { s.nodeByID[to].inject(from, msg) })
			}
			return from == rescuer.id
		}
		a.handset.ue.at.edge.kill()
		s.setCover(a, cover{planeB, never})
		s.within(second, "the UE is at its standby edge", func() bool { return a.handset.ue.at != nil })
		s.move(a, 3*second, ground)
		s.servedBy(a, ground, 3*second)
		s.run(5 * second)
		rescuer.markCounters()
		s.require(a.handset.served && a.handset.session == was, "the UE has lost its session")
		s.require(s.marks["proxy_handovers_failed"] > 0, "it was handed on at once")
	})
}

func TestASourceHandsInItsCountsThoughItsCoreAndItsTargetDie(t *testing.T) {
	stage(t, "data", 2, withEdges(), func(s scene) {
		a := s.registered(planeA)
		call, source := s.converse(a, nil, dataFlow), a.handset.ue.at
		s.run(300 * ms)
		s.onPrepared(a, func(*edgeNode) {
			call.over = true
			for _, n := range s.nodesOfCore(planeA) {
				n.kill(diskPowerCut)
				s.after(second, n.start)
			}
			s.afflict([]*link{&s.edges[2].up}, trouble{cuts: 1})
		})
		s.move(a, 2*second, planeB)
		s.within(2*second, "the UE has left", func() bool { return source.gone })
		s.edges[2].kill()
		a.handset.detach()
		s.run(5 * second)
		s.checkBills()
		s.require(a.down.billed == a.down.taken && a.down.taken > 0, "%d of %d bytes are billed", a.down.billed, a.down.taken)
	})
}

const usualGNBSeeds = 60

var gnbBranches = []string{"path switches", "an Xn handover to another edge", "N2 is cut one way", "an association ends", "N3 is cut one way", "a gNB restarts", "an edge dies"}

func TestGNBSeeds(t *testing.T) { playSeeds(t, RunTroubledGNBs, usualGNBSeeds, gnbBranches, nil) }
