package sim

import "testing"

// The replica whose turn comes first lacks the leader's last entry, so the election takes a second turn. It still ends within the window.
func TestACallSurvivesAnElectionAtItsTargetLateInAShortWindow(t *testing.T) {
	stage(t, "late calls", 5, usual(), func(s scene) {
		phones, calls := s.crowd(0, 16, ms)
		leader := s.leaderOf(planeB.Shard(0))
		toNext := []*link{&s.links[leader.place][s.nodesOfCore(planeB)[(leader.id.Replica()+1)%3].place]}
		s.afflict(toNext, trouble{delay: 10 * ms})
		s.run(second)
		s.moveAll(phones, 2*second, planeB)
		s.run(100 * ms)
		for _, a := range phones { // a call that begins in the window keeps an idle phone's late turn
			calls = append(calls, s.converse(a, nil, voiceFlow))
		}
		s.run(650 * ms)
		heal := s.afflict(toNext, trouble{cuts: 1})
		s.run(50 * ms)
		leader.kill(diskPowerCut)
		heal()
		s.run(4 * second)
		s.hush(calls...)
		for _, a := range phones {
			s.requireNoSilence(a, nil, 300*ms)
		}
	})
}
