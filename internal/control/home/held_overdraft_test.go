package home

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestSlowBytesTakeNoTopUpWhileCreditIsHeld(t *testing.T) {
	const balance, slowly, topUp = 10_000_000, 3_000_000, 2_000_000
	play := func(held bool) error {
		s := newShop()
		s.define("slow", session.Tariff{SlowsPrepaid: true, SlowedBitsPerS: 64_000})
		s.change(admin.Change{Action: admin.SetPlan, Plan: "slow"})
		s.change(admin.Change{Action: admin.SetBalance, Bytes: balance})
		s.attach(0, firstPlane)
		report := s.carry(balance)
		if !held {
			report()
		}
		s.abandon(secondPlane)
		s.pass(1000)
		s.carry(slowly)()
		s.pass(1000)
		s.change(admin.Change{Action: admin.TopUp, Bytes: topUp})
		if held {
			report()
		}
		if left := s.subscribers.at(0).balance(); left != topUp {
			return fmt.Errorf("%d bytes are left of a top-up of %d", left, topUp)
		}
		return nil
	}
	if err := play(false); err != nil {
		t.Fatal("with no hold,", err)
	}
	known.Bug(t, 1145, play(true))
}
