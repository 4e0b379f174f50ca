package sim

import (
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 822.
func TestACallDoesNotLeaveADrainingCoreForOneThatIsSetting(t *testing.T) {
	stage(t, "setting", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		talk := s.converse(a, nil, voiceFlow)
		s.setCover(a, cover{planeA, never}, cover{planeB, s.now + 4*second})
		s.tellCore(planeA, admin.Drain{On: true})
		s.run(4 * second)
		s.setCover(a, cover{planeA, never})
		s.run(2 * second)
		s.coverByBoth(a)
		s.servedBy(a, planeB, 5*second)
		s.hush(talk)
		s.requireNoSilence(a, nil, 100*ms)
	})
}

// Bug 822.
func TestADrainingCoreTakesACallThatHasNoOtherCover(t *testing.T) {
	for name, l := range map[string]layout{"at once": usual(), "retuning": retuning()} {
		stage(t, name, 2, l, func(s scene) {
			a := s.attached(planeA)
			talk := s.converse(a, nil, voiceFlow)
			s.tellCore(planeB, admin.Drain{On: true})
			s.run(second)
			s.move(a, 2*second, planeB)
			s.run(5 * second)
			s.servedBy(a, planeB, 0)
			s.coverByBoth(a)
			s.servedBy(a, planeA, 5*second)
			s.hush(talk)
			s.requireNoSilence(a, nil, dropLimit)
			s.settle()
		})
	}
}

func TestADrainingCoreTakesNoPhoneThatHasOtherCover(t *testing.T) {
	stage(t, "in a call or idle", 2, usual(), func(s scene) {
		caller, idle := s.attached(planeA), s.attached(planeA)
		talk := s.converse(caller, nil, voiceFlow)
		s.tellCore(planeB, admin.Drain{On: true})
		s.run(second)
		s.moveAll([]*subscriber{caller, idle}, 30*second, planeB, otherGround)
		s.run(30 * second)
		s.allServedBy([]*subscriber{caller, idle}, otherGround)
		s.hush(talk)
		s.require(s.leaderOf(planeB.Shard(0)).status().Counters["activations"] == 0, "the draining core has taken a session")
	})
}

func TestARetiringCoreTakesNoPhoneOnceItIsEmpty(t *testing.T) {
	stage(t, "but does until then", 2, usual(), func(s scene) {
		stayer, early, late := s.attached(planeB), s.attached(planeA), s.attached(planeA)
		wish := s.topology.Clone()
		wish.Cores[planeB-1].Retire = true
		s.publish(wish)
		s.tellCore(planeB, admin.Drain{On: true, Last: true})
		s.tellCore(planeB, admin.Drain{On: true}) // which does not take that back
		s.run(5 * second)
		s.setCover(early, cover{planeB, never})
		s.servedBy(early, planeB, 5*second)
		s.coverByBoth(stayer)
		s.coverByBoth(early)
		s.allServedBy([]*subscriber{stayer, early}, planeA)
		s.setCover(late, cover{planeB, never})
		s.run(5 * second)
		s.require(!late.handset.served, "a core that may be removed at any time has taken a session")
	})
}

// Bug 822.
func TestADrainingCoreTakesAStandardUEThatHasNoOtherCover(t *testing.T) {
	for name, l := range map[string]layout{"proxies": withEdges(), "whole edges": withWholeEdges()} {
		stage(t, name, 4, l, func(s scene) {
			a := s.registered(planeA)
			talk, was := s.converse(a, nil, voiceFlow), a.handset.session
			s.tellCore(planeB, admin.Drain{On: true})
			s.run(second)
			s.move(a, 2*second, planeB)
			s.run(3 * second)
			s.servedBy(a, planeB, 0)
			s.hush(talk)
			s.edges[1].markCounters()
			s.require(s.marks["proxy_handovers_failed"] > 0, "its gNB was given no cause to try another core")
			s.require(a.handset.session == was, "it has a new session")
			s.requireNoSilence(a, nil, dropLimit)
		})
	}
}

// Bug 822.
func TestARetiringCoreThatIsEmptyTakesAPhoneThatHasNoOtherCover(t *testing.T) {
	stage(t, "until its last drain", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		wish := s.topology.Clone()
		wish.Cores[planeB-1].Retire = true
		s.publish(wish)
		s.tellCore(planeB, admin.Drain{On: true})
		s.run(5 * second)
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 5*second)
	})
}
