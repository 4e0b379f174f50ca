package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func (x holding) sentDown(replica int, bytes uint64) session.Count {
	return session.Count{Account: x.account(), Kind: session.SentDown, Receiver: session.DataShare(replica), Bytes: bytes}
}

// The liar gives every replica of every core a count that would cover what that one has sent.
func TestAPhoneThatDeniesItsDownlinkIsSlowedAndNamedAndNeverBilledForIt(t *testing.T) {
	const each = 4 << 20
	h := newTill()
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetPostpaid}, 0)
	x := h.attach(0, firstPlane)
	h.count(x, 0, x.received(each), x.sentDown(0, each), x.sentDown(1, each), x.sentDown(2, each))
	x = h.handOver(0, secondPlane)
	h.count(x, 0, x.received(each), x.sentDown(0, each), x.sentDown(1, each))
	if len(h.Books.Slowed()) > 0 {
		t.Fatal("it is slowed too soon")
	}
	h.count(x, 0, x.received(each), x.sentDown(2, each))
	h.restart(t)
	updates := fedSince[*peer.Update](h, secondPlane)
	if len(updates) != 1 || updates[0].Profile.Service.RateBitsPerS != SlowedBitsPerS || len(h.Books.Slowed()) != 1 || h.billed(0) != each {
		t.Fatalf("its owner is fed %+v; %v are slowed, and %d bytes billed", updates, h.Books.Slowed(), h.billed(0))
	}
	if h.attach(0, firstPlane).Profile.Service.RateBitsPerS != SlowedBitsPerS {
		t.Error("a new session lifts the limit")
	}
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.Bar}, 0)
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.Unbar}, 0)
	if len(h.Books.Slowed()) > 0 || h.present(0).Profile.Service.RateBitsPerS != 0 {
		t.Error("the operator cannot lift the limit")
	}
}

func TestAPrepaidPhoneThatDeniesEverythingRunsOut(t *testing.T) {
	h := newTill()
	x := h.attach(0, firstPlane)
	h.count(x, 0, x.sentDown(0, freeDenial))
	before := h.present(0).Spent.Bytes
	h.count(x, 0, x.sentDown(0, freeDenial+startingBalance))
	if before != 0 || h.present(0).Spent.Bytes != startingBalance || h.balance(0) != startingBalance {
		t.Errorf("its spend goes from %d to %d, and its balance is %d", before, h.present(0).Spent.Bytes, h.balance(0))
	}
}

func TestWhatAPhoneHasDeniedCountsAsSpentInOneSessionOnly(t *testing.T) {
	h := newTill()
	x := h.attach(0, firstPlane)
	h.count(x, 0, x.sentDown(0, freeDenial+300_000))
	for range 3 {
		x = h.attach(0, firstPlane)
		h.count(x, 0, x.sentDown(0, 1000))
		h.run(holdFor)
	}
	h.requireCredit(t, startingBalance-303_000, startingBalance)
}

func TestAPhoneThatLosesAFifthIsNotSlowedAndOneThatRecoversIsLetGo(t *testing.T) {
	const gigabyte = 1 << 30
	h := newTill()
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetPostpaid}, 0)
	x := h.attach(0, firstPlane)
	for i, step := range []struct {
		received, sent uint64
		slowed         int
	}{{4 * gigabyte, 5 * gigabyte, 0}, {4 * gigabyte, 5*gigabyte + 2*freeDenial, 1}, {5 * gigabyte, 6*gigabyte + 2*freeDenial, 0}} {
		h.count(x, 0, x.received(step.received), x.sentDown(0, step.sent))
		if len(h.Books.Slowed()) != step.slowed {
			t.Errorf("after step %d, %v are slowed", i, h.Books.Slowed())
		}
	}
}

func TestAnUnbarKeepsWhatThePhoneHasAdmittedAheadOfItsReplica(t *testing.T) {
	h := newTill()
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetPostpaid}, 0)
	first := h.attach(0, firstPlane)
	second := h.handOver(0, secondPlane)
	h.count(second, 0, second.received(2*freeDenial))
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.Bar}, 0)
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.Unbar}, 0)
	if h.count(first, 0, first.sentDown(0, 2*freeDenial)); len(h.Books.Slowed()) > 0 {
		t.Error("a phone that took all it was sent is slowed")
	}
}
