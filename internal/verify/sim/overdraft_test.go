package sim

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestAPrepaidCallOutlastsItsBalanceOnAPlanThatSlows(t *testing.T) {
	const slow, topUp = 64_000, 1_000_000
	stage(t, "and a top-up is whole", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		ask(s.world, s.topology.PlansKeeper(), admin.DefinePlan{Sets: admin.SetsAll, Plan: admin.Plan{
			Name: admin.DefaultPlan, Service: session.Service{Voice: true, Data: true}, Tariff: session.Tariff{SlowedBitsPerS: slow, SlowsPrepaid: true},
		}})
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 20_000})
		s.run(second)
		talk := s.converse(a, nil, voiceFlow)
		s.run(14 * second)
		s.handOver(planeB, a)
		s.hush(talk)
		s.requireNoSilence(a, nil, 100*ms)
		for _, f := range []flow{dataFlow, {voice: true, bytes: 500, every: 20 * ms}} {
			up, down := s.heardBitsPerS(a, f)
			s.requireAbout(slow, up, down)
		}
		a.prepaid.paid += 2 * slow / 8 * uint64(s.now/second) // the most that the plan gives besides
		s.requireExactBills()
		s.edit(a, admin.Change{Action: admin.TopUp, Bytes: topUp, Key: "paid"})
		s.require(s.describe(a).BalanceBytes == topUp, "its balance is %d", s.describe(a).BalanceBytes)
		s.run(second)
		s.require(s.reaches(a, dataFlow), "it is still slowed")
	})
}
