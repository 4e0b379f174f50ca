package sim

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestAPhonePaysForLittleFromOneThatItHasNotAnswered(t *testing.T) {
	const megabyte = 1_000_000
	flood := flow{bytes: 1250, every: ms}
	for name, under := range map[string]session.CoreID{"on board": planeA, "from another plane": planeB} {
		stage(t, name, 1, usual(), func(s scene) {
			victim, sender, stream := s.attached(planeA), s.attached(under), &talk{}
			requireTaken := func(least, most uint64) {
				s.run(2 * second)
				s.require(least <= victim.down.taken && victim.down.taken <= most, "it has taken %d bytes, want %d to %d", victim.down.taken, least, most)
			}
			sent := func() (packets uint64) {
				for _, n := range s.nodesOfCore(planeA) {
					packets += n.life.shard.Status().Counters["packets_downlink"]
				}
				return packets
			}
			s.stream(stream, sender, victim, flood)
			requireTaken(megabyte*9/10, megabyte+100)
			s.require(sent() < 900, "its core has sent it %d packets, of which it would seem to deny the rest", sent())

			s.putPlan(otherPlan, session.Service{Voice: true, Data: true, UnansweredBytes: 2 * megabyte})
			s.finishCalls()
			s.edit(victim, admin.Change{Action: admin.SetPlan, Plan: otherPlan})
			requireTaken(megabyte*19/10, 2*megabyte+100)

			s.send(victim, sender, dataFlow)
			requireTaken(4*megabyte, 5*megabyte)
			s.hush(stream)
			s.requireExactBills()
		})
	}
}
