package home

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const heldBalance, slowBytes, addedCredit = 10_000_000, 3_000_000, 2_000_000

// slowedOnAHold returns a shop whose subscriber is slowed, since all its credit is held for a silent core that has carried some of it.
func slowedOnAHold(carried uint64) (s *shop, report func()) {
	s = newShop()
	s.define("slow", session.Tariff{SlowsPrepaid: true, SlowedBitsPerS: 64_000})
	s.define("monthly", session.Tariff{AllowanceBytes: addedCredit})
	s.change(admin.Change{Action: admin.SetPlan, Plan: "slow"})
	s.change(admin.Change{Action: admin.SetBalance, Bytes: heldBalance})
	s.attach(0, firstPlane)
	report = s.carry(carried)
	s.abandon(secondPlane)
	s.pass(1000)
	return s, report
}

func (s *shop) requireUnheld(t *testing.T, want int64) {
	t.Helper()
	sub := s.subscribers.at(0)
	if unheld := sub.balance() - int64(sub.held()); unheld != want || s.info().PastAllowance != (want == 0) {
		t.Fatalf("%d bytes of %d are not held, under %+v; want %d", unheld, sub.balance(), s.info().Profile, want)
	}
}

// Bug 1145.
func TestSlowBytesTakeNoTopUpWhileCreditIsHeld(t *testing.T) {
	for name, add := range map[string]func(*shop){
		"a top-up": func(s *shop) { s.change(admin.Change{Action: admin.TopUp, Bytes: addedCredit}) },
		"a bundle": func(s *shop) { s.sellBundle(addedCredit, 1000) },
		"a month":  func(s *shop) { s.change(admin.Change{Action: admin.SetPlan, Plan: "monthly"}) },
	} {
		for _, carried := range []int64{1_000_000, 8_000_000, heldBalance} {
			t.Run(fmt.Sprint(name, " after ", carried), func(t *testing.T) {
				s, report := slowedOnAHold(uint64(carried))
				s.carry(slowBytes)()
				lateSlowBytes := s.carry(50_000)
				s.pass(1000)
				s.restart(t)
				add(s)
				s.requireUnheld(t, addedCredit)
				s.restart(t)
				lateSlowBytes()
				report()
				s.requireUnheld(t, addedCredit)
				if got, want := s.info().BalanceBytes, addedCredit+max(heldBalance-slowBytes-carried, 0); got != want {
					t.Errorf("the balance is %d, want %d", got, want)
				}
			})
		}
	}
}

func TestAHoldOutlastsTwoOverdrafts(t *testing.T) {
	s, report := slowedOnAHold(4_000_000)
	s.carry(slowBytes)()
	s.change(admin.Change{Action: admin.TopUp, Bytes: addedCredit})
	s.carry(addedCredit + 1_000_000)()
	s.requireUnheld(t, 0)
	s.change(admin.Change{Action: admin.TopUp, Bytes: 500_000})
	s.requireUnheld(t, 500_000)
	report()
	s.Holds.Retired(&Retired{firstPlane})
	for range holdBeats {
		s.Holds.beatHolds()
	}
	s.requireUnheld(t, 2_500_000)
}

func TestANewBalanceEndsAHoldThatHasOutlastedAnOverdraft(t *testing.T) {
	s, report := slowedOnAHold(heldBalance)
	s.change(admin.Change{Action: admin.TopUp, Bytes: addedCredit})
	s.change(admin.Change{Action: admin.SetBalance, Bytes: 700})
	report()
	s.requireUnheld(t, 700)
}
