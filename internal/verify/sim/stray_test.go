package sim

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
)

const followed = "packets_passed_after_phone"

// requireAtMostOnce demands that no packet arrived twice, and that the bills cover what arrived and no more than was sent.
func (s scene) requireAtMostOnce(a *subscriber) {
	s.demandRest()
	for _, p := range s.packets {
		s.require(p.copies <= 1, "%v was heard twice", &p)
	}
	s.require(a.billedDown >= s.heardBytes(nil, a, 0), "billed %d down for %d", a.billedDown, s.heardBytes(nil, a, 0))
	s.settle()
}

func TestCallSurvivesANodeThatLosesThePhones(t *testing.T) {
	for _, deaf := range []int{0, 1} {
		stage(t, fmt.Sprint("deaf too: ", deaf == 1), 20, usual(), func(s scene) {
			a, nodes := s.attached(planeA), s.nodesOfCore(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.run(s.between(second, 2*second))
			heal := s.onPath(planeA.Shard(0), a).losePhones(deaf)
			s.run(6 * second)
			heal()
			s.run(200 * ms)
			passed := countOn(nodes, followed)
			s.run(second)
			s.hush(call)
			s.requireNoSilence(a, nil, dropLimit)
			s.require(passed > 0 && countOn(nodes, followed) == passed, "%d frames followed the phone in the fault, and %d in all", passed, countOn(nodes, followed))
			s.requireAtMostOnce(a)
		})
	}
}

func TestCallMovesFromAndToANodeThatHasLostThePhones(t *testing.T) {
	for name, core := range map[string]session.CoreID{"source": planeA, "target": planeB} {
		stage(t, name, 20, usual(), func(s scene) {
			a := s.attached(planeA)
			s.stageGrant(a, planeB)
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			heal := s.onPath(core.Shard(0), a).losePhones(1)
			s.run(s.between(0, 300*ms))
			s.handOver(planeB, a)
			s.run(second)
			s.hush(call)
			heal()
			s.requireNoSilence(a, nil, dropLimit)
			s.requireAtMostOnce(a)
		})
	}
}

func TestDownlinkReturnsWhenTheSiblingDies(t *testing.T) {
	stage(t, "after the first has healed unheard", 10, usual(), func(s scene) {
		a := s.attached(planeA)
		call := s.converse(a, nil, voiceFlow)
		heal := s.onPath(planeA.Shard(0), a).losePhones(1)
		s.run(second)
		call.over = true
		down := &talk{}
		s.stream(down, nil, a, dataFlow)
		s.run(100 * ms)
		heal()
		for _, n := range s.nodesOfCore(planeA) {
			if countOn([]*node{n}, "packets_downlink") > 20 && n != s.onPath(planeA.Shard(0), a) {
				n.kill(diskKept)
			}
		}
		since := s.now + dropLimit
		s.run(second)
		s.hush(down)
		s.require(countOn(s.nodesWhere(func(n *node) bool { return n.life != nil }), followed) > 0, "no frame followed the phone")
		for _, p := range s.packets {
			s.require(p.sentAt < since || p.copies == 1, "%v was heard %d times", &p, p.copies)
		}
	})
}

// A phone that has heard nothing for a second probes every replica. Only its carrier knows which packets were taken.
func TestProbeThatMeetsAReleaseCostsNoPacketItsBill(t *testing.T) {
	stage(t, "an upload", 100, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		s.stageGrant(a, planeB)
		s.stream(upload, a, nil, flow{bytes: 100, every: 2 * ms})
		s.run(s.between(900*ms, second))
		s.move(a, second, planeB) // with no time to spare, it asks at once
		s.servedBy(a, planeB, second)
		s.hush(upload)
		s.requireEachPacketOnce()
		s.requireExactBills()
	})
}
