package sim

import (
	"testing"

	"baton/internal/model/session"
)

// Two pauses can take both legs of a call at once. It must soon have them back, and send again what it can.
func TestCallsLoseLittleWhileThreeCoresEachPauseANode(t *testing.T) {
	stage(t, "again and again", 3, withRelay(), func(s scene) {
		phones, talks := s.crowd(6, 0, radioDelay)
		anchor := s.topology.AnchorOf(phones[0].handset.address).Core()
		s.moveAll(phones, 10*second, planeB)
		for range 15 {
			for _, core := range []session.CoreID{planeA, planeB, anchor} {
				s.after(400*ms, nodeFaults["paused"](s, oneOf(s.world, s.nodesOfCore(core)...)))
			}
			s.run(600 * ms)
		}
		s.hush(talks...)
		lost := map[bool]int{}
		for _, p := range s.packets {
			if p.copies == 0 || p.heardAt-p.sentAt > 400*ms {
				lost[p.from != nil]++
			}
		}
		s.require(100*(lost[true]+lost[false]) < len(s.packets), "of %d frames, %d were lost going up and %d coming down", len(s.packets), lost[true], lost[false])
		for _, a := range phones {
			s.requireNoSilence(a, nil, dropLimit)
		}
	})
}

// With second copies shed, only leg 0 carries a call, so that must go to the one replica that is left.
func TestCallsFindTheLastReplicaOfTheirCore(t *testing.T) {
	stage(t, "one is dead, and another restarts empty", 3, withRelay(), func(s scene) {
		s.oneLeg = true
		phones, talks := s.crowd(3, 0, radioDelay)
		nodes := s.nodesOfCore(planeA)
		nodes[0].kill(diskPowerCut)
		s.run(s.between(6*second, 8*second))
		s.interrupt(nodes[1], "emptied", s.between(0, 300*ms))
		s.run(2 * second)
		nodes[0].start()
		s.run(2 * second)
		s.hush(talks...)
		for _, a := range phones {
			s.requireNoSilence(a, nil, dropLimit)
		}
	})
}

func TestALeadersStatusIsDoubtfulBeforeAPausedNodeCountsAsDown(t *testing.T) {
	stage(t, "a follower pauses for good", 3, withRelay(), func(s scene) {
		s.run(5 * second)
		leader := s.leaderOf(planeA.Shard(0))
		paused := s.nodesOfCore(planeA)[(leader.id.Replica()+1)%3]
		nodeFaults["paused"](s, paused)
		status := leader.status()
		for i := 0; i < 200 && status.Hears(paused.id); i++ {
			s.run(10 * ms)
			status = leader.status()
		}
		s.require(!status.Hears(paused.id) && status.Doubtful, "when it is first missed, the status is %+v", status)
		s.run(second)
		status = leader.status()
		s.require(!status.Hears(paused.id) && !status.Doubtful, "a second later, the status is %+v", status)
	})
}
