package sim

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 1600.
func TestCreditThatEndsAnOverdraftPaysForWhatTheNextCoreReportsFirst(t *testing.T) {
	const credit = 1_000_000
	for name, sale := range map[string]admin.Change{
		"a top-up": {Action: admin.TopUp, Bytes: credit, Key: "paid"},
		"a bundle": {Action: admin.AddBundle, Bytes: credit, Key: "paid", ExpiresUnix: startUnixMs/1000 + 3600},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, "moved", 2, usual(), func(s scene) {
				a, f := s.attached(planeA), flow{bytes: 900, every: 80 * ms}
				ask(s.world, s.topology.PlansKeeper(), admin.DefinePlan{Sets: admin.SetsAll, Plan: admin.Plan{
					Name: admin.DefaultPlan, Service: session.Service{Voice: true, Data: true}, Tariff: session.Tariff{SlowedBitsPerS: 32_000, SlowsPrepaid: true},
				}})
				s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: 2000})
				s.run(second)
				a.prepaid.paid += session.GraceBytes
				talk := s.converse(a, nil, f)
				s.run(2 * second)
				s.hush(talk)
				s.run(20 * second)
				s.edit(a, sale)
				s.run(1500 * ms)
				before := a.used()
				talk = s.converse(a, nil, f)
				s.run(3 * second)
				s.hush(talk)
				heal := s.isolate(planeA)
				s.move(a, 0, planeB)
				s.run(15 * second)
				heal()
				s.run(30 * second)
				used, drawn := a.used()-before, uint64(credit-s.describe(a).BalanceBytes)
				s.require(used > 0, "it has used nothing")
				if drawn != used {
					s.fail("not drawn", "it has used %d bytes of the credit, and %d are drawn", used, drawn)
				}
			})
		})
	}
}

// Bug 1601.
func TestABundleThatExpiresDuringTrafficLeavesNoDebt(t *testing.T) {
	stage(t, "uplink", 2, usual(), func(s scene) {
		const bundle = 1_000_000
		a := s.attached(planeA)
		s.prepay(a, 0)
		a.prepaid.paid += bundle
		s.edit(a, admin.Change{Action: admin.AddBundle, Bytes: bundle, Key: "paid", ExpiresUnix: (startUnixMs+s.now.Milliseconds())/1000 + 4})
		s.run(second)
		talk := s.converse(a, nil, flow{bytes: 500, every: 20 * ms})
		s.run(6 * second)
		s.hush(talk)
		s.run(30 * second)
		s.require(a.used() > 0 && a.used() < bundle, "it has used %d bytes", a.used())
		if left := s.describe(a).BalanceBytes; left < 0 {
			s.fail("in debt", "it has used %d bytes of %d, and its balance is %d", a.used(), bundle, left)
		}
	})
}
