package sim

import (
	"sync/atomic"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
)

const pauseLasts = 400 * ms

// pauseThreeCores moves six calls while their source, target and anchor each pause a node, again and again. It returns how many frames were lost or too late.
func (s scene) pauseThreeCores() (phones []*subscriber, lost int) {
	phones, talks := s.crowd(6, 0, radioDelay)
	anchor := s.topology.AnchorOf(phones[0].handset.address).Core()
	s.moveAll(phones, 10*second, planeB)
	for range 15 {
		for _, core := range []session.CoreID{planeA, planeB, anchor} {
			s.after(pauseLasts, nodeFaults["paused"](s, oneOf(s.world, s.nodesOfCore(core)...)))
		}
		s.run(600 * ms)
	}
	s.hush(talks...)
	for _, p := range s.packets {
		if p.copies == 0 || p.heardAt-p.sentAt > 400*ms {
			lost++
		}
	}
	return phones, lost
}

func (s scene) requireLittleLossInPauses() {
	phones, lost := s.pauseThreeCores()
	s.require(100*lost < len(s.packets), "of %d frames, %d were lost", len(s.packets), lost)
	s.requireNoDrops(phones)
}

// Two pauses can take both legs of a call at once. It must soon have them back, and send again what it can.
func TestCallsLoseLittleWhileThreeCoresEachPauseANode(t *testing.T) {
	stage(t, "again and again", 3, withRelay(), scene.requireLittleLossInPauses)
}

// One seed's loss is largely chance, so the sum of many is judged too. So is the number of those that drop a call, which is bug 475.
func TestCallsLoseLittleOnAverageWhileThreeCoresEachPauseANode(t *testing.T) {
	t.Parallel()
	const seeds, mostDropping = 24, 2
	var frames, lost, dropping atomic.Int64
	t.Run("again and again", func(t *testing.T) {
		for seed := range uint64(seeds) {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				playSeed(t, seed, withRelay(), func(s scene) {
					phones, n := s.pauseThreeCores()
					frames.Add(int64(len(s.packets)))
					lost.Add(int64(n))
					if s.play(func() { s.requireNoDrops(phones) }) != nil {
						dropping.Add(1)
					}
				})
			})
		}
	})
	if 1000*lost.Load() >= 5*frames.Load() || dropping.Load() > mostDropping {
		t.Errorf("%d of %d frames were lost, and %d seeds dropped a call", lost.Load(), frames.Load(), dropping.Load())
	}
}

func (s scene) requireNoDrops(phones []*subscriber) {
	for _, a := range phones {
		s.requireNoSilence(a, nil, dropLimit)
	}
}

// About one seed in 200 drops a call, so it takes -takes 2000 to be sure of one.
func TestNoCallDropsOrLosesMuchWhileThreeCoresEachPauseANode(t *testing.T) {
	t.Parallel()
	for seed := range max(30, *takes) {
		w := newWorld(seed, steps())
		v := w.play(func() { w.build(withRelay()); scene{w}.requireLittleLossInPauses() })
		if v != nil {
			showViolation(t, 475, "test", v)
		}
	}
	known.BugByChance(t, 475, nil)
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
