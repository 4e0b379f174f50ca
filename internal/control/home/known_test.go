package home

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestARepeatedPUTWithReplaceKeepsALaterTopUp(t *testing.T) {
	s := newShop()
	s.define(admin.DefaultPlan, session.Tariff{AllowanceBytes: 10})
	in := admin.Subscriber{IMSI: payer(77), Prepaid: true, BalanceBytes: 12}
	in.Terms = admin.ReplaceStanding | admin.WholeBalance | admin.GivesPayment | admin.GivesBalance
	s.Provisioning.Provision(&in, 0)
	s.Provisioning.Change(&admin.Change{IMSI: in.IMSI, Key: "later", Action: admin.TopUp, Bytes: 5}, 0)
	if _, sub := s.subscribers.find(in.IMSI); sub.balance() != 27 {
		t.Fatalf("the top-up leaves %d", sub.balance())
	}
	s.Provisioning.Provision(&in, 0)
	var wrong error
	if _, sub := s.subscribers.find(in.IMSI); sub.balance() != 27 {
		wrong = fmt.Errorf("the repeat leaves %d of 27", sub.balance())
	}
	known.Bug(t, 1461, wrong)
}
