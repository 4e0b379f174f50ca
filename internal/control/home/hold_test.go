package home

import (
	"testing"
	"time"

	"baton/internal/control/billing"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

const holdFor = holdBeats * billing.BeatEvery

// run lets time pass, as a leader would log it.
func (h *till) run(d time.Duration) {
	for passed := billing.BeatEvery; passed <= d; passed += billing.BeatEvery {
		if passed%time.Minute == 0 {
			h.Minute()
		}
		if h.needsBeat() {
			h.Beat(&h.ledger, 0)
		}
	}
}

// requireCredit checks what a new owner would be allowed to carry, and the balance.
func (h *till) requireCredit(t *testing.T, credit, balance int64) {
	t.Helper()
	x := h.present(0)
	if got := int64(x.Profile.AllowanceBytes - x.Spent.Bytes); got != credit || h.balance(0) != balance {
		t.Fatalf("the credit is %d and the balance %d, not %d and %d", got, h.balance(0), credit, balance)
	}
}

// abandon attaches anew while the owner's lease has ended.
func (h *till) abandon(at session.ShardID) holding {
	h.SetExpired(&SetExpired{Shard: h.liveOf(0).owner, Expired: true})
	return h.attach(0, at)
}

func TestHalfABalanceIsHeldBackUntilASilentOwnerReports(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	x := h.abandon(secondPlane)
	h.deliver(x, 100_000)
	h.count(x, x.Spent.Bytes+100_000)
	h.run(5 * time.Minute)
	h.restart(t)
	h.requireCredit(t, 400_000, 900_000)
	if given := fedSince[*peer.Own](h, secondPlane)[0].Context.Spent.Bytes; given != startingBalance/2 {
		t.Fatalf("the new owner starts at %d", given)
	}
	h.SetExpired(&SetExpired{Shard: firstPlane})
	h.run(holdFor - time.Second)
	h.count(left, 200_000, left.received(200_000))
	h.run(time.Second)
	h.requireCredit(t, 700_000, 700_000)
	if len(h.books.holds.list) > 0 || h.present(0).Profile.Version != x.Profile.Version+1 {
		t.Errorf("it is served under %+v, with %d holds", h.present(0).Profile, len(h.books.holds.list))
	}
}

func TestAHoldDoesNotWaitForEverNorTouchANewBalance(t *testing.T) {
	for _, balance := range []int64{startingBalance, 5000} {
		h := newTill()
		h.attach(0, firstPlane)
		h.abandon(secondPlane)
		if balance != startingBalance {
			h.Change(&admin.Change{IMSI: payer(0), Action: admin.SetBalance, Bytes: uint64(balance)}, 0)
		}
		h.run((holdMinutes + 1) * time.Minute)
		h.requireCredit(t, balance, balance)
	}
}

func TestWhatALostPhoneMayHaveTakenOrSentIsHeldUntilItsReceiversSay(t *testing.T) {
	h := newTill()
	old := h.attach(0, firstPlane)
	sent := session.Count{Account: old.account(), Kind: session.SentToPhones, Bytes: 30_000}
	h.count(old, 50_000, old.received(50_000), old.sentDown(0, 70_000), sent)
	h.attach(0, secondPlane)
	h.requireCredit(t, 900_000, 950_000)
	h.count(holding{shard: secondPlane}, 0, session.Count{Account: old.account(), Kind: session.Receipt, Bytes: 25_000})
	h.run(holdMinutes * time.Minute)
	h.requireCredit(t, 900_000, 925_000)
	h.run(time.Minute)
	h.requireCredit(t, 925_000, 925_000)
}

func TestAPhoneThatRemembersGetsItsHoldBackAtOnceAndOnlyOnce(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	x := h.abandon(secondPlane)
	remembered := session.Count{Account: left.account(), Kind: session.Remembered, Receiver: uint64(x.account().Session), Bytes: x.Spent.Bytes - 200_000}
	h.count(x, x.Spent.Bytes, session.Count{Account: x.account(), Kind: session.Remembered, Receiver: uint64(x.account().Session), Bytes: x.Spent.Bytes})
	h.requireCredit(t, 500_000, startingBalance)
	h.count(x, x.Spent.Bytes, remembered)
	h.count(x, x.Spent.Bytes, remembered)
	h.requireCredit(t, 800_000, startingBalance)
	h.count(left, 200_000, left.received(200_000))
	h.run((holdMinutes + 1) * time.Minute)
	h.requireCredit(t, 800_000, 800_000)
}

func TestAPhoneDoesNotGetBackWhatAnotherDeviceMayHaveSpent(t *testing.T) {
	h := newTill()
	first := h.attach(0, firstPlane)
	h.abandon(secondPlane)
	x := h.abandon(h.self)
	h.count(x, x.Spent.Bytes, session.Count{Account: first.account(), Kind: session.Remembered, Receiver: uint64(x.account().Session), Bytes: x.Spent.Bytes})
	h.requireCredit(t, 250_000, startingBalance)
}

func TestTwoLostPhonesInARowGiveBackNoMoreThanWasUnused(t *testing.T) {
	h := newTill()
	first := h.attach(0, firstPlane)
	second := h.abandon(secondPlane)
	h.abandon(h.self)
	h.count(first, 300_000, first.received(300_000))
	h.count(second, 700_000, second.received(200_000))
	h.run((holdMinutes + 1) * time.Minute)
	h.requireCredit(t, 500_000, 500_000)
}

func TestNothingIsHeldBackFromAResumptionOrAnAttachThatTheOwnerAnswers(t *testing.T) {
	h := newTill()
	h.attach(0, firstPlane)
	x := h.attach(0, secondPlane)
	h.SetExpired(&SetExpired{Shard: secondPlane, Expired: true})
	h.Claim(&Claim{ID: x.ID, Shard: firstPlane, Held: x.Epoch, Attempt: 1}, 0)
	h.requireCredit(t, startingBalance, startingBalance)
}

func TestALossFromBeforeTheUpgradeIsGivenBackOnce(t *testing.T) {
	h := newTill()
	h.books.upgraded = false
	x := h.attach(0, firstPlane)
	h.count(x, startingBalance, x.received(100_000))
	h.Upgrade()
	h.deliver(x, 300_000)
	h.run(holdFor)
	h.Upgrade()
	h.run(holdFor)
	h.requireCredit(t, 600_000, 600_000)
}
