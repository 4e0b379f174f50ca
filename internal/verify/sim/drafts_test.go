package sim

import (
	"fmt"
	"testing"
	"time"
)

// The replica goes on forwarding meanwhile, and its shard goes on committing. So the checker allows two seconds.
func TestAPhoneThatDiesWithItsShardIsBilledThoughItsFirstReplicaLogsNothing(t *testing.T) {
	for _, stalled := range []time.Duration{second, 1500 * ms, 2500 * ms} {
		for _, moves := range []bool{false, true} {
			stage(t, fmt.Sprint("for ", stalled, ", after a move: ", moves), 6, usual(), func(s scene) {
				phones, call := s.speakers(planeA)
				for _, a := range phones {
					s.stream(call, nil, a, flow{bytes: 100, every: 100 * ms})
				}
				core := planeA
				if s.run(s.between(second, 3*second)); moves {
					core = planeB
					s.handOver(core, phones...)
				}
				shard := core.Shard(0)
				follower := s.nodeByID[shard.Node((s.leaderOf(shard).id.Replica()+1)%3)]
				follower.life.stall(0, 1)
				s.run(stalled)
				for _, n := range s.nodesOfShard(shard) {
					n.kill(diskKept)
				}
				call.over = true
				for _, a := range phones {
					s.restartPhone(a)
				}
				for _, n := range s.nodesOfShard(shard) {
					n.start()
				}
				s.settle()
			})
		}
	}
}
