package home

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

const holdFor = holdBeats * billing.BeatEvery

// run lets time pass, as a leader would log it, while the gateways and every core with a lease answer.
func (h *till) run(d time.Duration) {
	for passed := billing.BeatEvery; passed <= d; passed += billing.BeatEvery {
		if passed%time.Minute == 0 {
			h.Minute()
		}
		if h.reckonAll(); h.Books.needsBeat() {
			h.Books.Beat(&h.ledger, 0)
		}
	}
}

// requireCredit checks what a new owner would be allowed to carry, and the balance.
func (h *till) requireCredit(t *testing.T, credit, balance int64) {
	t.Helper()
	x := h.present(0)
	if got := max(int64(x.Profile.AllowanceBytes-x.Spent.Bytes), 0); got != credit || h.balance(0) != balance {
		t.Fatalf("the credit is %d and the balance %d, not %d and %d", got, h.balance(0), credit, balance)
	}
}

// abandon attaches anew while the owner's lease has ended.
func (h *till) abandon(at session.ShardID) holding {
	h.SetExpired(&SetExpired{Shard: h.liveOf(0).owner, Expired: true})
	return h.attach(0, at)
}

func TestAllIsHeldUntilASilentOwnerHasReported(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	x := h.abandon(secondPlane)
	h.run(time.Hour)
	h.restart(t)
	h.requireCredit(t, 0, startingBalance)
	if owners, sessions := h.Holds.AwaitedOwners(); sessions != 1 || owners[0] != firstPlane {
		t.Fatalf("%d holds wait for %v", sessions, owners)
	}
	h.SetExpired(&SetExpired{Shard: firstPlane})
	h.run(holdFor - time.Second)
	h.count(left, 800_000, left.received(800_000))
	h.run(time.Second)
	h.requireCredit(t, 200_000, 200_000)
	if len(h.Holds.list) > 0 || h.present(0).Profile.Version != x.Profile.Version+1 {
		t.Errorf("it is served under %+v, with %d holds", h.present(0).Profile, len(h.Holds.list))
	}
}

func TestTheWaitForASilentOwnerEnds(t *testing.T) {
	for name, c := range map[string]struct {
		do              func(*till)
		credit, balance int64
	}{
		"it is retired":              {func(h *till) { h.Holds.Retired(&Retired{firstPlane}) }, startingBalance, startingBalance},
		"no count is taken any more": {func(h *till) { h.passMinutes(billing.KeepMinutes + 1) }, startingBalance, startingBalance},
		"not by a month":             {func(h *till) { h.minute += 30 * 24 * 60 }, 0, startingBalance},
		"a new balance": {func(h *till) {
			h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetBalance, Bytes: 5000}, 0)
		}, 5000, 5000},
		"not by a top-up": {func(h *till) {
			h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.TopUp, Bytes: 5000, Key: "k"}, 0)
		}, 5000, startingBalance + 5000},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTill()
			h.attach(0, firstPlane)
			h.abandon(secondPlane)
			c.do(h)
			h.run(holdFor)
			h.requireCredit(t, c.credit, c.balance)
		})
	}
}

func TestAllIsHeldForASilentOwnerThoughItsTargetAnswers(t *testing.T) {
	h := newTill()
	h.attach(0, firstPlane)
	h.stage(0, secondPlane)
	h.abandon(h.self)
	h.run(5 * time.Minute)
	h.requireCredit(t, 0, startingBalance)
}

func TestAllIsHeldForASilentGranteeAndNothingForOneInReach(t *testing.T) {
	for silent, credit := range map[bool]int64{true: 0, false: startingBalance} {
		h := newTill()
		h.attach(0, firstPlane)
		h.stage(0, secondPlane)
		h.SetExpired(&SetExpired{Shard: secondPlane, Expired: silent})
		h.attach(0, firstPlane)
		h.requireCredit(t, credit, startingBalance)
	}
}

func TestOnlyTheSpendIsHeldOnceThePhoneHasBroughtIt(t *testing.T) {
	h := newTill()
	h.attach(0, firstPlane)
	h.stage(0, secondPlane)
	h.SetExpired(&SetExpired{Shard: firstPlane, Expired: true})
	h.Mobility.takeFromExpired(h.liveOf(0), 0)
	x := h.present(0)
	h.count(x, 800_000, x.received(1000))
	h.attach(0, h.self)
	h.run(time.Hour)
	h.requireCredit(t, 200_000, 999_000)
}

func (x holding) unreported(replica uint64, report uint32, bytes uint64) session.Count {
	return session.Count{Account: x.account(), Kind: session.Unreported, Receiver: replica, Bytes: session.UnreportedFigure(report, bytes)}
}

func TestOnlyTheDownlinkSinceALostPhonesLastReportIsHeld(t *testing.T) {
	h := newTill()
	first := h.attach(0, firstPlane)
	second := h.handOver(0, secondPlane)
	h.count(first, 0, first.sentDown(0, 500_000), first.unreported(0, 7, 9000))
	h.count(second, 0, second.unreported(0, 8, 8000))
	h.count(second, 0, second.unreported(0, 9, 300), second.unreported(1, 9, 20))
	h.count(first, 0, first.unreported(1, 7, 9000))
	third := h.handOver(0, firstPlane)
	h.count(third, 0, third.unreported(2, 0, 1))
	h.restart(t)
	h.attach(0, firstPlane)
	h.requireCredit(t, startingBalance-321, startingBalance)
}

// Replica 0 stops with bytes open. They are then confirmed lost, in a later report that only replica 1 hears.
func TestTheFiguresOfAReplicaThatThePhoneHasLeftAreNotHeld(t *testing.T) {
	for name, c := range map[string]struct {
		report   uint32
		detaches bool
		held     int64
	}{
		"it detaches":                   {6, true, 0},
		"it is lost much later":         {20, false, 0},
		"one report may have been lost": {6, false, 50_000},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTill()
			x := h.attach(0, firstPlane)
			sent := session.Count{Account: x.account(), Kind: session.SentToPhones, Bytes: 30_000}
			open := func(replica uint64, report uint32, bytes uint64) session.Count {
				return session.Count{Account: x.account(), Kind: session.Unconfirmed, Receiver: session.ToPhones | replica, Bytes: session.UnreportedFigure(report, bytes)}
			}
			h.count(x, 0, sent, open(0, 5, 30_000), x.unreported(0, 5, 20_000))
			h.count(x, 0, sent, open(1, c.report, 0), x.unreported(1, c.report, 0))
			if c.detaches {
				h.Rehoming.Report(firstPlane, &peer.Surrender{Ref: x.Ref(), Detach: true}, 0)
			}
			h.attach(0, firstPlane)
			h.run(time.Minute)
			h.requireCredit(t, startingBalance-c.held, startingBalance)
		})
	}
}

func TestWhatARestartedReplicaSendsBeforeItsFirstReportIsHeld(t *testing.T) {
	h := newTill()
	x := h.attach(0, firstPlane)
	h.count(x, 0, x.unreported(0, 5, 20_000), x.unreported(1, 20, 0))
	h.count(x, 0, x.unreported(0, 0, 700))
	h.attach(0, firstPlane)
	h.requireCredit(t, startingBalance-700, startingBalance)
}

// Its old figure is only a report behind, and so is held too. Its next report replaces both.
func TestWhatAReplicaSendsAfterAQuickRestartIsHeldUntilItsNextReport(t *testing.T) {
	for report, held := range map[uint32]int64{0: 20_700, 5: 20_700, 7: 30} {
		h := newTill()
		x := h.attach(0, firstPlane)
		h.count(x, 0, x.unreported(0, 5, 20_000), x.unreported(1, 6, 0))
		h.count(x, 0, x.unreported(0, 0, 700))
		h.count(x, 0, x.unreported(0, report, 30))
		h.attach(0, firstPlane)
		h.requireCredit(t, startingBalance-held, startingBalance)
	}
}

func TestWhatALostPhoneMayHaveTakenOrSentIsHeldUntilItsReceiversSay(t *testing.T) {
	h := newTill()
	old := h.attach(0, firstPlane)
	sent := session.Count{Account: old.account(), Kind: session.SentToPhones, Bytes: 30_000}
	h.count(old, 50_000, old.received(50_000), old.unreported(0, 1, 20_000), sent)
	h.attach(0, secondPlane)
	h.requireCredit(t, 900_000, 950_000)
	h.count(holding{shard: secondPlane}, 0, session.Count{Account: old.account(), Kind: session.Receipt, Bytes: 25_000})
	h.run(holdMinutes * time.Minute)
	h.requireCredit(t, 900_000, 925_000)
	h.run(time.Minute)
	h.requireCredit(t, 925_000, 925_000)
}

func TestWhatTurnsOutToBeOpenAfterASessionsEndIsHeldToo(t *testing.T) {
	h := newTill()
	old := h.attach(0, firstPlane)
	h.attach(0, secondPlane)
	h.count(old, 0, old.unreported(0, 0, 70_000))
	h.requireCredit(t, 930_000, startingBalance)
}

func TestALaterSessionsBillsDoNotUseUpAHold(t *testing.T) {
	h := newTill()
	first := h.attach(0, firstPlane)
	h.count(first, 0, first.unreported(0, 0, 100_000))
	second := h.attach(0, firstPlane)
	h.deliver(second, 300_000)
	h.attach(0, firstPlane)
	h.run(time.Minute)
	h.requireCredit(t, 600_000, 700_000)
}

func (x holding) spent(bytes, open uint64) session.LastSpend {
	return session.LastSpend{Session: x.ID, CreditVersion: x.Profile.CreditVersion, Bytes: bytes, Open: open}
}

func TestOfAPhoneThatRemembersOnlyWhatItSaysIsHeld(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	last := left.spent(200_000, 5000)
	h.SetExpired(&SetExpired{Shard: firstPlane, Expired: true})
	last.Unused = append(last.Unused, h.attachRemembering(0, secondPlane, last).ID)
	h.requireCredit(t, 795_000, startingBalance)
	h.SetExpired(&SetExpired{Shard: secondPlane, Expired: true})
	h.attachRemembering(0, h.self, last)
	h.run(time.Hour)
	h.requireCredit(t, 795_000, startingBalance)
	h.SetExpired(&SetExpired{Shard: firstPlane})
	h.count(left, 200_000, left.received(200_000))
	h.run(holdFor)
	h.requireCredit(t, 800_000, 800_000)
}

func TestAPhonesWordCountsAfterItsHoldIsOver(t *testing.T) {
	h := newTill()
	x := h.attach(0, firstPlane)
	h.deliver(x, 100_000)
	h.Rehoming.Report(firstPlane, &peer.Surrender{Ref: x.Ref(), Detach: true}, 0)
	h.run(time.Hour)
	y := h.attachRemembering(0, secondPlane, x.spent(300_000, 0))
	h.requireCredit(t, 700_000, 900_000)
	h.count(y, 0, x.received(200_000))
	h.run(holdFor)
	h.requireCredit(t, 700_000, 700_000)
}

func TestAPhoneDoesNotGetBackWhatAnotherDeviceMayHaveSpent(t *testing.T) {
	h := newTill()
	first, other := h.attach(0, firstPlane), h.attach(1, firstPlane)
	h.attach(0, secondPlane)
	h.SetExpired(&SetExpired{Shard: secondPlane, Expired: true})
	h.attachRemembering(0, h.self, first.spent(0, 0))
	h.attachRemembering(1, h.self, session.LastSpend{Unused: []session.ID{other.ID + 1}})
	h.requireCredit(t, 0, startingBalance)
}

func TestNothingIsHeldFromAnAttachThatTheOwnerAnswers(t *testing.T) {
	h := newTill()
	h.attach(0, firstPlane)
	h.attach(0, secondPlane)
	h.requireCredit(t, startingBalance, startingBalance)
}

func TestTheUpgradeChangesNoProfileAndGivesAnOldHoldBack(t *testing.T) {
	h := newTill()
	h.FollowOldRules()
	h.Upgrade()
	first := h.attach(0, firstPlane)
	h.count(first, 200_000, first.received(200_000))
	second := h.abandon(secondPlane)
	h.count(second, 700_000, second.received(100_000))
	h.requireCredit(t, 300_000, 700_000)
	h.TakeUpPresentRules()
	h.restart(t)
	h.run(time.Minute)
	if h.requireCredit(t, 300_000, 700_000); h.present(0).Profile != second.Profile {
		t.Fatalf("%+v has become %+v", second.Profile, h.present(0).Profile)
	}
	h.SetExpired(&SetExpired{Shard: firstPlane})
	h.count(first, 250_000, first.received(250_000))
	h.run(holdFor)
	h.requireCredit(t, 650_000, 650_000)
	h.count(second, 700_000)
	h.attach(0, firstPlane)
	h.requireCredit(t, 650_000, 650_000)
}

func TestALossOfTheReleaseBeforeIsGivenBackOnce(t *testing.T) {
	h := newTill()
	h.FollowOldRules()
	x := h.attach(0, firstPlane)
	h.count(x, startingBalance, x.received(100_000))
	h.TakeUpPresentRules()
	h.deliver(x, 300_000)
	h.run(2 * holdFor)
	h.requireCredit(t, 600_000, 600_000)
}

// Bug 2523. The phone states its spend, and is switched off before it has handed in 3,000 bytes of downlink. Its open uplink arrives.
func TestOpenUplinkStaysHeldWhileTheBillLacksWhatItsPhoneHasSpent(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	h.attachRemembering(0, firstPlane, left.spent(10_000, 400))
	h.attach(0, firstPlane)
	h.count(left, 0, left.received(7000), session.Count{Account: left.account(), Kind: session.SentToPhones, Bytes: 400})
	h.count(holding{shard: secondPlane}, 0, session.Count{Account: left.account(), Kind: session.Receipt, Bytes: 400})
	h.run(time.Hour)
	h.requireCredit(t, startingBalance-10_400, startingBalance-7400)
}

// The bill then passes the spend, and nothing shows that it lacks any. So the phone gains what it would by being switched off alone.
func TestAPhoneThatStatesItsSpendGainsOnlyTheDownlinkThatIsNeverBilled(t *testing.T) {
	for _, lacking := range []uint64{0, 100, 400, 401} {
		h := newTill()
		left := h.attach(0, firstPlane)
		h.attachRemembering(0, firstPlane, left.spent(10_000, 400))
		h.attach(0, firstPlane)
		h.count(left, 0, left.received(10_000-lacking), session.Count{Account: left.account(), Kind: session.SentToPhones, Bytes: 400})
		h.count(holding{shard: secondPlane}, 0, session.Count{Account: left.account(), Kind: session.Receipt, Bytes: 400})
		h.run(time.Hour)
		gained := lacking
		if lacking > 400 {
			gained = 0
		}
		h.requireCredit(t, startingBalance-10_400+int64(gained), startingBalance-10_400+int64(lacking))
	}
}
