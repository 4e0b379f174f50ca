package sim

import (
	"fmt"
	"io"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const usualRehomingSeeds = 60

func TestRehomingSeeds(t *testing.T) {
	playSeeds(t, RunRehoming, usualRehomingSeeds, []string{
		"a round of rehoming is finished", "a session changes homes while serving", "a prepaid session changes homes",
		"the operator is referred to another home", "a home is removed", "replica_snapshots_installed",
	}, nil)
}

func TestRehomingSeedsWithEdges(t *testing.T) {
	run := func(seed uint64, trace io.Writer) Result {
		return (&chaos{world: newWorld(seed, trace), growing: true, rehoming: true, standard: true}).result()
	}
	playSeeds(t, run, usualRehomingSeeds/4, []string{"a session changes homes while serving"}, nil)
}

// homeAt has the first realm's subscribers go to one shard of its core, which it adds if need be.
func homeAt(shard, replicas int) func(*federation.File) {
	return func(f *federation.File) {
		c := &f.Cores[ground-1]
		if shard == len(c.Shards) {
			federationtest.AddShard(f, ground, replicas)
		}
		c.SubscribersAt = []string{fmt.Sprintf("%s.%d", c.Name, shard)}
	}
}

func TestCallsOutliveTheirSubscribersMoves(t *testing.T) {
	stage(t, "there, on and back, with a handover after each", 2, usual(), func(s scene) {
		phones, requireNoDrop := s.callers()
		s.edit(phones[0], admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
		for i, shard := range []int{1, 2, 0} {
			s.reshape(homeAt(shard, 3))
			s.require(s.leaderOf(ground.Shard(shard)).status().Sessions == len(phones), "not every session is at shard %d", shard)
			s.handOver([]session.CoreID{planeB, planeA}[i%2], phones...)
		}
		requireNoDrop()
	})
	stage(t, "the home that began their sessions is removed", 2, usual(), func(s scene) {
		s.reshape(homeAt(1, 3))
		phones, requireNoDrop := s.callers()
		s.reshape(func(f *federation.File) {
			f.Cores[ground-1].SubscribersAt, f.Cores[ground-1].Shards[1].Retire = nil, true
		})
		s.require(s.topology.Gone(ground.Shard(1)), "the shard is still there")
		s.handOver(planeB, phones...)
		requireNoDrop()
	})
}

// playRehoming empties a home with full tables, gives it half of its subscribers back, and has them return their addresses.
func (s scene) playRehoming(phones []*subscriber) {
	ask(s.world, ground.Shard(0), admin.CommitLedger{Consumer: "ended", Forget: true}) // which the new home is told
	call := s.converse(phones[1], nil, flow{bytes: 100, every: 100 * ms})
	s.textWhile(func() { s.reshape(homeAt(1, 1)) })
	s.hush(call)
	s.chatter(phones, 2*second)
	for _, a := range phones {
		a.handset.switchOff()
		s.switchOn(a).attach()
	}
	s.allServedBy(phones, planeA)
	s.run(30 * second)
	s.reshape(func(f *federation.File) { f.Cores[ground-1].SubscribersAt = []string{f.Cores[ground-1].Name} })
	for _, a := range phones {
		a.handset.detach()
	}
	s.run(5 * second)
}

func TestASubscriberThatIsCreatedInARoundCanAttach(t *testing.T) {
	stage(t, "the giver has finished, and the round has not", 1, usual(), func(s scene) {
		s.reshape(func(f *federation.File) { federationtest.AddShard(f, ground, 3) })
		wish := s.topology.Clone()
		homeAt(1, 3)(&wish)
		s.publish(wish)
		for range 2 {
			next, _ := s.topology.NextMoveStep()
			s.publish(next)
			s.run(5 * second)
		}
		s.require(s.attached(planeA).home == ground.Shard(1), "it was not created at the taker")
	})
}
