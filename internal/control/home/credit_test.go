package home

import (
	"fmt"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// shop is a till with a clock, that sells to its first subscriber.
type shop struct {
	*till
	nowUnixMs int64
	keys      int
	carried   map[session.Account]uint64
}

func newShop() *shop {
	s := &shop{till: newTill(), carried: map[session.Account]uint64{}}
	s.pass(1_000_000)
	return s
}

func (s *shop) pass(ms int64) (nowUnixMs int64) {
	s.nowUnixMs += ms
	s.BeginEntry(s.nowUnixMs, s.nowUnixMs)
	s.Logged(s.nowUnixMs)
	return s.nowUnixMs
}

func (s *shop) define(plan string, tariff session.Tariff) {
	s.Plans.store(admin.Plan{Name: plan, Service: session.Service{Voice: true, Data: true}, Tariff: tariff})
	s.renew(plan)
}

func (s *shop) renew(plan string) {
	s.Allowances.Renew(&Renew{Plan: plan, Month: s.Plans.monthOf(s.Plans.named(plan)) + 1})
	s.Allowances.renewSome()
}

func (s *shop) change(ch admin.Change) admin.Outcome {
	s.keys++
	ch.IMSI, ch.Key = payer(0), fmt.Sprint(s.keys)
	return s.Provisioning.Change(&ch, 0).Outcome
}

func (s *shop) sellBundle(bytes uint64, seconds int64) admin.Outcome {
	return s.change(admin.Change{Action: admin.AddBundle, Bytes: bytes, ExpiresUnix: s.nowUnixMs/1000 + seconds})
}

// carry has the phone take some bytes now, and returns what reports them.
func (s *shop) carry(bytes uint64) (report func()) {
	x := s.present(0)
	s.carried[x.account()] += bytes
	counts := peer.Counts{Ref: x.Ref(), IMSI: x.IMSI, Warrant: x.Warrant, Counts: []session.Count{x.received(s.carried[x.account()])}}
	dated := &peer.DatedCounts{Counts: counts, UnixMs: s.nowUnixMs}
	return func() { s.Books.DatedCounts(x.shard, dated) }
}

func (s *shop) info() admin.SubscriberInfo { return s.Provisioning.info(s.subscribers.at(0)) }

func (s *shop) usable() int64 {
	x := s.present(0)
	return max(int64(x.Profile.AllowanceBytes-x.Spent.Bytes), 0)
}

// Bug 862.
func TestCreditThatExpiresWhileItIsHeldLeavesTheHold(t *testing.T) {
	for name, c := range map[string]struct{ give, end func(*shop) }{
		"a bundle": {func(s *shop) { s.sellBundle(20_000, 10) }, func(s *shop) { s.Chore(&Chore{}) }},
		"a month": {
			func(s *shop) { s.change(admin.Change{Action: admin.SetPlan, Plan: "monthly"}) },
			func(s *shop) { s.change(admin.Change{Action: admin.SetPlan, Plan: admin.DefaultPlan}) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop()
			s.define("monthly", session.Tariff{AllowanceBytes: 20_000})
			s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
			c.give(s)
			s.attach(0, firstPlane)
			report := s.carry(21_000)
			s.abandon(secondPlane)
			s.pass(10_000)
			c.end(s)
			s.restart(t)
			s.pass(1)
			s.change(admin.Change{Action: admin.TopUp, Bytes: 5000})
			s.requireCredit(t, 5000, 6000)
			report()
			s.requireCredit(t, 5000, 5000)
		})
	}
}

func TestABundleThatAHeldSessionNeverHadFreesNothingByExpiring(t *testing.T) {
	s := newShop()
	s.attach(0, firstPlane)
	s.abandon(secondPlane)
	s.pass(1000)
	s.sellBundle(20_000, 10)
	s.requireCredit(t, 20_000, startingBalance+20_000)
	s.pass(10_000)
	s.Chore(&Chore{})
	s.requireCredit(t, 0, startingBalance)
}

// Bug 967.
func TestLateBytesOfADeletedSubscriberCostTheNextHolderNothing(t *testing.T) {
	for _, prepaid := range []bool{false, true} {
		s := newShop()
		s.define("monthly", session.Tariff{AllowanceBytes: 20_000})
		x := s.attach(0, firstPlane)
		s.change(admin.Change{Action: admin.Delete})
		s.Provisioning.Put(&admin.Subscriber{IMSI: payer(0), Plan: "monthly", Prepaid: prepaid})
		s.pass(1000)
		s.count(x, 0, x.received(3000))
		if left := s.info().Allowances.MonthBytes; left != 20_000 || s.billed(0) != 3000 || !s.info().Session.OfLastHolder {
			t.Errorf("%d bytes are billed, and the next holder has %d, and %+v", s.billed(0), left, s.info().Session)
		}
	}
}

// Bug 865. The subscriber has an allowance of 10, and 20 besides.
func TestAGivenBalanceHasOneMeaning(t *testing.T) {
	const replace, whole = admin.ReplaceStanding, admin.WholeBalance
	for _, c := range []struct {
		terms   admin.Terms
		given   uint64
		outcome admin.Outcome
		want    int64
	}{
		{replace, 30, admin.Updated, 40},
		{replace, 20, admin.Unchanged, 30},
		{replace | whole, 20, admin.Updated, 20},
		{replace | whole, 30, admin.Unchanged, 30},
		{0, 30, admin.OtherStanding, 30},
		{0, 20, admin.Unchanged, 30},
		{whole, 30, admin.Unchanged, 30},
		{whole, 20, admin.Unchanged, 30}, // a repeat of its creation
	} {
		s := newShop()
		s.define(admin.DefaultPlan, session.Tariff{AllowanceBytes: 10})
		s.change(admin.Change{Action: admin.SetBalance, Bytes: 20})
		in := admin.Subscriber{IMSI: payer(0), Prepaid: true, BalanceBytes: c.given, Terms: c.terms | admin.GivesPayment | admin.GivesBalance}
		if got := s.Provisioning.Provision(&in, 0).Outcome; got != c.outcome || s.balance(0) != c.want {
			t.Errorf("%+v: it is answered %v, and leaves %d", c, got, s.balance(0))
		}
	}
}

// Bug 1461. A first balance gets the allowance on top, and one that replaces another includes it. This is the rule of level 5.
func TestARepeatedPUTWithReplaceKeepsTheFirstBalanceThatItGave(t *testing.T) {
	for _, wasPostpaid := range []bool{false, true} {
		s := newShop()
		s.define(admin.DefaultPlan, session.Tariff{AllowanceBytes: 10})
		in := admin.Subscriber{IMSI: payer(77)}
		if wasPostpaid {
			s.Provisioning.Provision(&in, 0)
		}
		in.Prepaid, in.Terms = true, admin.ReplaceStanding|admin.WholeBalance|admin.GivesPayment|admin.GivesBalance
		for i, step := range []struct {
			given uint64
			want  int64
		}{{12, 22}, {12, 22}, {22, 22}, {25, 25}, {15, 15}} {
			in.BalanceBytes = step.given
			s.SetLevel(level.V5)
			s.Provisioning.Provision(&in, 0)
			s.restart(t)
			if _, sub := s.subscribers.find(in.IMSI); sub.balance() != step.want {
				t.Errorf("request %d gives %d, and leaves %d, not %d", i, step.given, sub.balance(), step.want)
			}
		}
	}
}

// A threshold is of the month in force. Bytes that come after a change of plan, and were carried before it, are none of that month's.
func TestAtAChangeOfPlanOnlyTheNewMonthsBytesMakeItsNotice(t *testing.T) {
	s := newShop()
	for _, plan := range []string{"old", "new"} {
		s.define(plan, session.Tariff{AllowanceBytes: 10_000, NotifyAt: [4]uint8{80}})
	}
	s.change(admin.Change{Action: admin.SetPlan, Plan: "old"})
	s.attach(0, firstPlane)
	reportEarlier := s.carry(9000)
	s.pass(1)
	s.change(admin.Change{Action: admin.SetPlan, Plan: "new"})
	for notices, report := range []func(){reportEarlier, s.carry(9000)} {
		report()
		if left := s.info().Allowances.MonthBytes; len(s.Notices.waiting) != notices || left != uint64(10_000-9000*notices) {
			t.Errorf("count %d leaves %d bytes, and the notices %+v", notices, left, s.Notices.waiting)
		}
	}
}

// Bug 930.
func TestAnOverdrawnSubscriberWithOnlyVoiceKeepsItsCalls(t *testing.T) {
	for _, c := range []struct {
		slowed    uint64
		cap, want uint8
	}{{128_000, 0, 128}, {128_000, 48, 48}, {8000, 0, 16}, {1_000_000, 0, 0}} {
		s := newShop()
		s.Plans.store(admin.Plan{
			Name: admin.DefaultPlan, Service: session.Service{Voice: true, VoiceKbitPerS: c.cap}, Tariff: session.Tariff{SlowsPrepaid: true, SlowedBitsPerS: c.slowed},
		})
		s.change(admin.Change{Action: admin.SetBalance})
		if got := s.info().Profile.Service; !got.Voice || got.Data || got.VoiceKbitPerS != c.want {
			t.Errorf("%+v: it gets %+v", c, got)
		}
	}
}

// Bug 1001.
func TestAPlanThatSlowsDoesNotStopASubscriberWhoseCreditIsHeld(t *testing.T) {
	s := newShop()
	s.define(admin.DefaultPlan, session.Tariff{SlowsPrepaid: true, SlowedBitsPerS: 64_000})
	s.attach(0, firstPlane)
	held := s.abandon(secondPlane).Profile
	s.Holds.Retired(&Retired{firstPlane})
	s.run(holdFor)
	freed := s.present(0).Profile
	if held.AllowanceBytes != endlessBytes || held.Service.RateBitsPerS != 64_000 || !freed.Grace || freed.Version <= held.Version {
		t.Errorf("it is served under %+v, and then under %+v", held, freed)
	}
}

// Bug 938.
func TestABundleIsSoldWhileTheLoggedTimeStandsAhead(t *testing.T) {
	s := newShop()
	s.attach(0, firstPlane)
	s.BeginEntry(s.nowUnixMs+1e10, s.nowUnixMs)
	outcome := s.sellBundle(5000, 3600)
	s.deliver(s.present(0), 2000)
	if left := s.info().Allowances; outcome != admin.Updated || left.Bytes() != 3000 {
		t.Errorf("the sale is answered %v, and it has %+v", outcome, left)
	}
}

// Bug 1002.
func TestAPlanThatBeganUnderWrongClocksRenewsOnceForEachMonth(t *testing.T) {
	for name, c := range map[string]struct{ seen, want []session.Month }{
		"they were ahead":           {[]session.Month{60, 10, 10, 11, 12, 60}, []session.Month{60, 60, 60, 11, 12, 60}},
		"they fall behind for once": {[]session.Month{60, 10, 60, 61}, []session.Month{60, 60, 60, 61}},
	} {
		f := newFixture(t)
		f.sell(session.Tariff{AllowanceBytes: 1000})
		f.SetLevel(level.V5)
		for i, month := range c.seen {
			f.beginMonth(month)
			f.Chore(&Chore{})
			f.require(f.sub().month == c.want[i], "%s: after %d the subscriber has month %d", name, c.seen[:i+1], f.sub().month)
		}
	}
}

// upgrade takes the state through a snapshot of format 4, and raises its level.
func (s *shop) upgrade(t *testing.T) {
	w := wire.Writer(nil)
	w.SetFormat(uint8(level.V4))
	s.Code(&w)
	s.Books.Code(&w)
	s.State = New(s.self, s.founding, s.key, s.Feeds.streams)
	r := wire.Reader(w.Buffer())
	r.SetFormat(uint8(level.V4))
	s.Code(&r)
	s.Books.Code(&r)
	if r.Err() != nil || r.More() {
		t.Fatal("the snapshot does not open")
	}
	s.ConvertCredit()
	s.pass(1)
}

// Bug 1462.
func TestAProfileThatSaysHeldFromLevel5HasANewVersion(t *testing.T) {
	s := newShop()
	s.SetLevel(level.V4)
	s.attach(0, firstPlane)
	s.abandon(secondPlane)
	before := s.info().Profile
	s.upgrade(t)
	if after := s.info().Profile; !after.Held || after.Version <= before.Version {
		t.Errorf("%+v becomes %+v", before, after)
	}
}

// Bug 1444. An export writes a debt as 0.
func TestAnImportedZeroKeepsADebt(t *testing.T) {
	for terms, want := range map[admin.Terms]int64{admin.ReplaceStanding: -3000, admin.ReplaceStanding | admin.WholeBalance: 0} {
		s := newShop()
		s.change(admin.Change{Action: admin.SetBalance})
		s.deliver(s.attach(0, firstPlane), 3000)
		s.Provisioning.Provision(&admin.Subscriber{IMSI: payer(0), Prepaid: true, Terms: terms | admin.GivesPayment | admin.GivesBalance}, 0)
		if s.balance(0) != want {
			t.Errorf("the terms %b leave %d, not %d", terms, s.balance(0), want)
		}
	}
}

func TestADebtFromLevel4IsPaidOnce(t *testing.T) {
	s := newShop()
	s.SetLevel(level.V4)
	s.change(admin.Change{Action: admin.SetBalance})
	s.deliver(s.attach(0, firstPlane), 3000)
	s.sellBundle(4000, 10)
	s.upgrade(t)
	s.requireCredit(t, 1000, 1000)
	if left := s.info().Allowances; left.Bytes() != 1000 {
		t.Errorf("it has %+v", left)
	}
	s.change(admin.Change{Action: admin.TopUp, Bytes: 5000})
	s.pass(10_000)
	s.Chore(&Chore{})
	s.requireCredit(t, 5000, 5000)
}

func TestADebtInABackupOfLevel4IsPaidOnce(t *testing.T) {
	s := newShop()
	saved := admin.Saved{Allowances: admin.Allowances{Bundles: []admin.Bundle{{Bytes: 4000, ExpiresUnix: 9000}}}}
	saved.Subscriber = admin.Subscriber{IMSI: payer(2), Plan: admin.DefaultPlan, Prepaid: true, BalanceBytes: 1000}
	s.Provisioning.load(&saved)
	if got := s.Provisioning.info(s.subscribers.at(2)); got.BalanceBytes != 1000 || got.Allowances.Bytes() != 1000 {
		t.Errorf("it has %d, with %+v", got.BalanceBytes, got.Allowances)
	}
}

func TestAHoldFromLevel4SwallowsNoTopUp(t *testing.T) {
	for _, lifeS := range []int64{5, 15} { // its bundle expires before the upgrade, or after
		s := newShop()
		s.SetLevel(level.V4)
		s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
		s.sellBundle(20_000, lifeS)
		s.attach(0, firstPlane)
		s.abandon(secondPlane)
		s.pass(10_000)
		s.Chore(&Chore{})
		s.upgrade(t)
		s.pass(10_000)
		s.Chore(&Chore{})
		s.requireCredit(t, 0, 1000)
		s.change(admin.Change{Action: admin.TopUp, Bytes: 5000})
		s.requireCredit(t, 5000, 6000)
	}
}

func TestUplinkToABusyPhoneUsesABundleThatWasJustBought(t *testing.T) {
	s := newShop()
	s.oldPhones = true
	x, receiversDraft := s.attach(0, firstPlane), s.nowUnixMs
	s.pass(5000)
	s.sellBundle(5000, 3600)
	s.pass(5000)
	s.count(x, 0, session.Count{Account: session.Account{Session: x.ID}, Kind: session.SentToPhones, Bytes: 2000})
	receipt := session.Count{Account: x.account(), Kind: session.Receipt, Bytes: 2000}
	s.Books.DatedCounts(secondPlane, &peer.DatedCounts{Counts: peer.Counts{Counts: []session.Count{receipt}}, UnixMs: receiversDraft})
	if left := s.info().Allowances; left.Bytes() != 3000 {
		t.Errorf("it has %+v", left)
	}
}

// Bugs 1118 and 1119.
func TestAPutOfAPlanAndABalanceIsOneChange(t *testing.T) {
	for _, c := range []struct {
		from, to string
		given    uint64 // zero makes it postpaid
		outcome  admin.Outcome
		notices  int
	}{
		{"monthly", "none", 1000, admin.Updated, 0},
		{"monthly", "none", 1200, admin.Updated, 0},
		{"monthly", "none", 0, admin.Updated, 0},
		{"monthly", "none", 7, admin.Updated, 1},
		{"none", "monthly", 1200, admin.Updated, 0},
		{"none", "monthly", 999, admin.BalanceTooLow, 0},
	} {
		s := newShop()
		s.define("monthly", session.Tariff{AllowanceBytes: 1000})
		s.define("none", session.Tariff{NotifyBelowBytes: 50})
		s.change(admin.Change{Action: admin.SetBalance})
		s.change(admin.Change{Action: admin.SetPlan, Plan: c.from})
		in := admin.Subscriber{IMSI: payer(0), Plan: c.to, Prepaid: c.given != 0, BalanceBytes: c.given}
		in.Terms = admin.ReplaceStanding | admin.WholeBalance | admin.GivesPayment | admin.GivesBalance
		outcome := s.Provisioning.Provision(&in, 0).Outcome
		if outcome != c.outcome || outcome == admin.Updated && s.balance(0) != int64(c.given) || len(s.Notices.waiting) != c.notices {
			t.Errorf("%+v: it is answered %v, and leaves %d and the notices %v", c, outcome, s.balance(0), s.Notices.waiting)
		}
	}
}

// Bug 1203.
func TestBytesThatPassTheBalanceAtACutOffCoreTakeNoLaterCredit(t *testing.T) {
	const balance, later = 100_000, 1_000_000
	for name, add := range map[string]func(*shop){
		"a bundle": func(s *shop) { s.sellBundle(later, 1000) },
		"a month":  func(s *shop) { s.change(admin.Change{Action: admin.SetPlan, Plan: "monthly"}) },
		"two top-ups": func(s *shop) {
			s.change(admin.Change{Action: admin.TopUp, Bytes: later / 2})
			s.pass(1000)
			s.change(admin.Change{Action: admin.TopUp, Bytes: later / 2})
		},
	} {
		for _, pastGrace := range []int64{-1000, 1000} {
			s := newShop()
			s.define("slow", session.Tariff{SlowsPrepaid: true, SlowedBitsPerS: 64_000})
			s.define("monthly", session.Tariff{AllowanceBytes: later})
			s.change(admin.Change{Action: admin.SetPlan, Plan: "slow"})
			s.change(admin.Change{Action: admin.SetBalance, Bytes: balance})
			s.attach(0, firstPlane)
			report := s.carry(uint64(balance + session.GraceBytes + pastGrace))
			s.pass(1000)
			add(s)
			s.restart(t)
			s.pass(1000)
			report()
			if got, want := s.info().BalanceBytes, later-max(pastGrace, 0); got != want {
				t.Errorf("%s, and %d bytes past the grace: the balance is %d, want %d", name, pastGrace, got, want)
			}
		}
	}
}

// Bug 1202.
func TestAnAllowanceThatFollowsARemovalAtOnceReachesEverySubscriber(t *testing.T) {
	s := newShop()
	give := func(bytes uint64) {
		s.Plans.store(admin.Plan{Name: "monthly", Tariff: session.Tariff{AllowanceBytes: bytes}})
	}
	renew := func() { // as a leader does, every half second
		s.Allowances.Renew(&Renew{Plan: "monthly", Month: 700})
		s.Chore(&Chore{})
	}
	give(1000)
	renew()
	s.change(admin.Change{Action: admin.SetPlan, Plan: "monthly"})
	give(0)
	give(5000)
	s.restart(t)
	renew()
	renew()
	if got := s.info().Allowances.MonthBytes; got != 5000 {
		t.Errorf("its allowance is %d", got)
	}
}
