package sim

import (
	"testing"
	"time"
)

// rob takes a share of a machine's time in short pieces, as a crowded hypervisor does. Its network card stops with it.
func (s scene) rob(n *node, share float64) (stop func()) {
	stopped := false
	var again func()
	again = func() {
		piece := s.between(5*ms, 35*ms)
		n.host.cardFree = max(n.host.cardFree, s.now) + piece
		s.after(piece, n.stallProcess())
		s.after(piece+time.Duration(float64(s.between(10*ms, 30*ms))*(1-share)/share), func() {
			if !stopped {
				again()
			}
		})
	}
	again()
	return func() { stopped = true }
}

// Bug 3003. A slow machine's card has no room even for its first legs, so it has a queue, which drains if calls are thinned.
func TestSlowMachinesEndAndRefuseNoCallInAStorm(t *testing.T) {
	const calls = 18
	for name, c := range map[string]struct {
		anchors, servers []int
		times            float64 // what a slow card is sent, over what it could pass with all its time
	}{
		"two anchor replicas":         {anchors: []int{0, 1}, times: 1.8},
		"an anchor's and the plane's": {anchors: []int{0}, servers: []int{1}, times: 1.8},
		"two of the plane's":          {servers: []int{0, 1}, times: 1.2}, // with much more, its beacons alone overflow it
	} {
		l := fourPlanes()
		l.weight = 50
		stage(t, name, 1, l, func(s scene) {
			settled, arriving := s.attachedUnder(lastPlane, calls), s.attachedUnder(planeA, calls)
			all := append(settled, arriving...)
			talks := s.dial(all)
			s.run(second)
			var slow []*node
			for _, replica := range c.anchors {
				slow = append(slow, s.nodesOfShard(s.topology.AnchorOf(settled[0].handset.address))[replica])
			}
			for _, replica := range c.servers {
				slow = append(slow, s.nodesOfCore(lastPlane)[replica])
			}
			began := s.now
			for _, n := range slow {
				s.rob(n, 0.4)
			}
			s.run(2 * second)
			for _, n := range slow {
				s.overload(&n.host.card, c.times)
			}
			s.moveAll(arriving, 6*second, lastPlane)
			s.run(6 * second)
			refused, ended := s.counted("calls_refused"), s.counted("calls_displaced")
			silences, sound := s.silencesOver(dropLimit, began), s.clearCalls(all, s.now-4*second)
			s.require(refused+ended == 0 && silences == 0 && sound == len(all),
				"%d calls were refused and %d ended; %d silences dropped one, and %d of %d are clear", refused, ended, silences, sound, len(all))
			s.hush(talks...)
		})
	}
}

// Bug 3004.
func TestAHomesLeadershipLeavesASlowMachineAndNoCallHearsIt(t *testing.T) {
	home := ground.Shard(0)
	stage(t, "one is slow", 2, usual(), func(s scene) {
		phones, talks := s.crowd(6, 0, radioDelay)
		began, slow := s.now, s.leaderOf(home)
		s.rob(slow, 0.4)
		s.within(5*second, "another replica leads", func() bool { return slow.status().Leader != slow.id.Replica() })
		s.handOver(planeB, phones...)
		s.run(12 * second)
		s.require(s.leaderOf(home) != slow && s.counted("replica_leadership_transfers") == 1, "the leadership has moved again")
		s.require(s.wholeCalls(phones, began) == len(phones), "a call has dropped")
		s.hush(talks...)
	})
	stage(t, "all are", 2, usual(), func(s scene) {
		_, talks := s.crowd(6, 0, radioDelay)
		for _, n := range s.nodesOfShard(home) {
			s.rob(n, 0.3)
		}
		s.run(15 * second)
		s.require(s.counted("replica_leadership_transfers")+s.counted("mesh_slow_replicas_left") == 0, "work has moved between like machines")
		s.hush(talks...)
	})
}
