package home

import (
	"testing"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/usage/balance"
)

func (f *fixture) sell(tariff session.Tariff) {
	f.SetLevel(level.V4)
	_, err := f.Plans.Define(&admin.DefinePlan{Plan: admin.Plan{Name: admin.DefaultPlan, Tariff: tariff}, Sets: admin.SetsAll})
	f.require(err == nil, "%v", err)
}

func (f *fixture) use(bytes uint64) {
	f.Books.charge(0, session.Account{Session: f.sub().latest, Credit: f.sub().creditVersion}, bytes, balance.Moment{UnixMs: f.unixMs})
}

func (f *fixture) beginMonth(month session.Month) {
	f.Allowances.Renew(&Renew{Plan: admin.DefaultPlan, Month: month})
}

func (f *fixture) buy(key string, bytes uint64, expiresUnix int64) admin.Outcome {
	return f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.AddBundle, Key: key, Bytes: bytes, ExpiresUnix: expiresUnix}, 0).Outcome
}

func (f *fixture) reach(unix int64) {
	f.BeginEntry(unix*1000, unix*1000)
	f.Logged(unix * 1000)
	f.Chore(&Chore{})
}

func TestOnlyWhatIsUnusedOfAMonthOrABundleLeavesTheBalance(t *testing.T) {
	f := newFixture(t)
	f.attach(self)
	f.sell(session.Tariff{AllowanceBytes: 1000})
	f.beginMonth(1)
	for i, step := range []struct {
		do   func()
		want int64
	}{
		{func() {
			f.reach(1)
			f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: 7}, 0)
		}, 1007},
		{func() { f.buy("late", 300, 200); f.buy("soon", 50, 100); f.buy("soon", 50, 101) }, 1357},
		{func() { f.use(1020) }, 337},
		{func() { f.reach(99) }, 337},
		{func() { f.reach(100) }, 307},
		{func() { f.buy("soon", 50, 150); f.buy("past", 50, 100) }, 307},
		{func() { f.beginMonth(2); f.use(100) }, 1207}, // before the walk has come to it
		{func() { f.reach(200) }, 907},
		{func() { f.use(1007) }, -100},
		{func() { f.beginMonth(3); f.reach(201) }, 900},
		{func() { f.beginMonth(4); f.reach(202) }, 1000}, // the debt is not paid twice
		{func() { f.sell(session.Tariff{}); f.reach(203) }, 0},
	} {
		step.do()
		f.require(f.sub().balance() == step.want, "after step %d the balance is %d, want %d", i, f.sub().balance(), step.want)
	}
}

func TestAPostpaidSubscriberIsSlowedWhileItHasNothingLeft(t *testing.T) {
	const slow = 64_000
	f := newFixture(t)
	f.attach(self)
	f.sell(session.Tariff{AllowanceBytes: 1000, SlowedBitsPerS: slow})
	var told session.Profile
	for i, step := range []struct {
		do   func()
		want uint64
	}{
		{func() {}, 0},
		{func() { f.beginMonth(1); f.use(999) }, 0},
		{func() { f.use(5) }, slow},
		{func() { f.buy("a", 100, 50) }, 0},
		{func() { f.reach(50) }, slow},
		{func() { f.beginMonth(2) }, 0},
	} {
		step.do()
		f.Chore(&Chore{})
		for _, update := range fed[*peer.Update](f, self) {
			if update.Profile.Version > told.Version {
				told = update.Profile
			}
		}
		f.require(told.Service.RateBitsPerS == step.want, "after step %d its core has %+v", i, told)
	}
}

// Bug 622. The subscriber has had month 5, and the plan's day has since been put off.
func TestARestoreRenewsNobodyWhoHasTheComingMonth(t *testing.T) {
	f := newFixture(t)
	f.sell(session.Tariff{AllowanceBytes: 1000})
	saved := admin.Saved{Allowances: admin.Allowances{Month: 5, MonthSize: 1000, MonthBytes: 30}}
	saved.IMSI, saved.Plan = imsi, admin.DefaultPlan
	saved.IMSI[9]++
	f.require(f.Provisioning.load(&saved) == admin.Created, "it was not loaded")
	_, sub := f.subscribers.find(saved.IMSI)
	for month, want := range []uint64{30, 30, 1000} {
		f.beginMonth(session.Month(4 + month))
		f.Chore(&Chore{})
		f.require(sub.thisMonth.Bytes == want, "in month %d it has %d bytes, want %d", 4+month, sub.thisMonth.Bytes, want)
	}
}

// Bug 624.
func TestThresholdsGoByTheAllowanceThatWasGiven(t *testing.T) {
	for _, next := range []uint64{100, 10_000} {
		f := newFixture(t)
		f.attach(self)
		tariff := session.Tariff{AllowanceBytes: 1000}
		tariff.NotifyAt[0] = 80
		f.sell(tariff)
		f.beginMonth(1)
		f.use(799)
		tariff.AllowanceBytes = next
		f.sell(tariff)
		f.use(1)
		got := f.Notices.Read(0).Notices
		f.require(len(got) == 1 && got[0].LeftBytes == 200, "with %d bytes from the next month on, it made %+v", next, got)
	}
}

// Bug 626.
func TestAPrepaidAllowanceIsUsedUpWhenNoFullPacketFits(t *testing.T) {
	f := newFixture(t)
	f.attach(self)
	tariff := session.Tariff{AllowanceBytes: 10_000}
	tariff.NotifyAt[0] = 100
	f.sell(tariff)
	f.beginMonth(1)
	f.reach(1)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance}, 0)
	for _, step := range []struct {
		bytes   uint64
		notices int
	}{{10_000 - session.MTU, 0}, {1200, 1}, {100, 1}} {
		f.use(step.bytes)
		f.require(len(f.Notices.Read(0).Notices) == step.notices, "with %d bytes left it has made %+v", f.sub().thisMonth.Bytes, f.Notices.Read(0))
	}
}

func TestAPrepaidSubscriberIsSlowedWithNoBalanceAndRunsUpNoDebt(t *testing.T) {
	const slow = 64_000
	f := newFixture(t)
	f.attach(self)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: 1000}, 0)
	f.sell(session.Tariff{SlowedBitsPerS: slow, SlowsPrepaid: true})
	var told session.Profile
	for i, step := range []struct {
		do            func()
		balance       int64
		rate, allowed uint64
	}{
		{func() { f.use(999) }, 1, 0, 1000 + session.GraceBytes},
		{func() { f.use(1) }, 0, slow, endlessBytes},
		{func() { f.use(5000) }, 0, slow, endlessBytes},
		{func() { f.buy("a", 100, 50) }, 100, 0, 6100 + session.GraceBytes},
		{func() { f.use(130) }, 0, slow, endlessBytes},
		{func() { f.buy("b", 100, 50); f.reach(50) }, 0, slow, endlessBytes},
		{func() { f.sell(session.Tariff{SlowedBitsPerS: slow}) }, 0, 0, 6130},
	} {
		step.do()
		f.Chore(&Chore{})
		for _, update := range fed[*peer.Update](f, self) {
			if update.Profile.Version > told.Version {
				told = update.Profile
			}
		}
		f.require(f.sub().balance() == step.balance && told.Service.RateBitsPerS == step.rate && told.AllowanceBytes == step.allowed && told == f.profiles.of(f.sub()),
			"after step %d the balance is %d, and its core has %+v", i, f.sub().balance(), told)
	}
}
