package sim

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

func withRoomForAStorm() layout {
	l := withWholeEdges()
	l.edges, l.pool = l.edges[:3], 1024
	return l
}

// manyUEs returns 150 UEs that planeA serves.
func (s scene) manyUEs() (crowd []*subscriber) {
	for range 150 {
		crowd = append(crowd, s.newSubscriber(ground, planeA))
		s.provision(crowd[len(crowd)-1])
	}
	s.finishCalls()
	for _, a := range crowd {
		a.standard = true
		s.switchOn(a).attach()
	}
	for _, a := range crowd {
		s.servedBy(a, planeA, 10*second)
	}
	s.run(second)
	return crowd
}

// storm hands them over to planeB, one after another for a second.
func (s scene) storm(crowd []*subscriber) {
	for i, a := range crowd {
		s.after(time.Duration(i)*second/time.Duration(len(crowd)), func() {
			s.move(a, 5*second, planeB)
			a.handset.radio.measure()
		})
	}
}

func TestAStormOfUEsCostsEachShardFewWrites(t *testing.T) {
	stage(t, "150 in a second", 1, withRoomForAStorm(), func(s scene) {
		crowd, before := s.manyUEs(), map[session.CoreID]uint64{}
		writes := func(core session.CoreID) uint64 { return s.leaderOf(core.Shard(0)).status().Counters["log_writes"] }
		cores := []session.CoreID{ground, planeA, planeB}
		for _, core := range cores {
			before[core] = writes(core)
		}
		s.storm(crowd)
		s.run(1400 * ms)
		for _, a := range crowd {
			s.servedBy(a, planeB, 0)
		}
		for _, core := range cores {
			s.require(writes(core)-before[core] <= 45, "core %d has made %d writes", core, writes(core)-before[core])
		}
	})
}
