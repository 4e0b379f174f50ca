package home

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// spender is an honest phone. It hears of profiles late, and keeps to the one that it has as phone.wallet does.
type spender struct {
	holding
	spent   uint64                     // under its credit version
	carried map[session.Version]uint64 // by rating version
}

func newSpender(x holding) *spender {
	return &spender{holding: x, carried: map[session.Version]uint64{}}
}

func (p *spender) hear(profile session.Profile) {
	if profile.CreditVersion != p.Profile.CreditVersion {
		p.spent = 0
	}
	p.Profile = profile
}

func (p *spender) left() uint64 {
	r := &p.Profile.Remainder
	allowed := p.Profile.AllowanceBytes + r.Pays(r.Rating, p.carried[r.Rating])
	return allowed - min(allowed, p.spent)
}

// take returns what reports the bytes.
func (p *spender) take(s *shop, bytes uint64) (report func()) {
	if p.Profile.Prepaid {
		p.spent += bytes
	}
	p.carried[p.Profile.Rating()] += bytes
	counts := &peer.DatedCounts{UnixMs: s.nowUnixMs, Counts: peer.Counts{
		Ref: p.Ref(), IMSI: p.IMSI, Warrant: p.Warrant, Counts: []session.Count{p.received(p.carried[p.Profile.Rating()])},
		Spent: session.Spend{CreditVersion: p.Profile.CreditVersion, Bytes: p.spent},
	}}
	return func() { s.Books.DatedCounts(p.shard, counts) }
}

// Bug 4002.
func TestSettingABalanceLetsNoBundleBeSpentTwice(t *testing.T) {
	for _, c := range []struct {
		logged               level.Level
		lasting, taken, want uint64
	}{
		{level.V7, 0, 2900, 1100},
		{level.V7, 50_000, 40_000, 1000}, // the credit that was replaced pays for the rest, and the phone need not wait for that
		{level.V6, 0, 2900, 4000},        // as its other replicas have it
	} {
		s := newShop()
		s.SetLevel(c.logged)
		s.change(admin.Change{Action: admin.SetBalance, Bytes: c.lasting})
		s.sellBundle(3000, 3600)
		p := newSpender(s.attach(0, firstPlane))
		report := p.take(s, c.taken)
		s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
		s.restart(t)
		if p.hear(s.present(0).Profile); p.left() != c.want {
			t.Errorf("%+v: the phone may spend %d bytes", c, p.left())
		}
		report()
		if p.hear(s.present(0).Profile); c.logged == level.V7 && (p.left() != c.want || s.info().BalanceBytes != int64(c.want)) {
			t.Errorf("%+v: once it has reported, it may spend %d bytes of %d", c, p.left(), s.info().BalanceBytes)
		}
	}
}

// Bug 4002. The phone's credit is judged by the pots alone, as if each byte had been charged when its profile was made.
func TestNoChangeOfCreditBesideUnreportedUsageLetsAPhoneOverspend(t *testing.T) {
	steps := []string{"take", "take", "take", "hear", "hear", "count", "set", "set", "bundle", "expire", "top up", "plan", "renew", "restart", "reattach", "abandon", "postpaid"}
	rapid.Check(t, func(t *rapid.T) {
		s := newShop()
		sizes := []uint64{0, 700, 2000}
		for _, size := range sizes {
			s.define(fmt.Sprint(size), session.Tariff{AllowanceBytes: size})
		}
		plan := uint64(0)
		s.change(admin.Change{Action: admin.SetPlan, Plan: "0"})
		s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
		p := newSpender(s.attach(0, firstPlane))
		var (
			reports     []func()
			history     []func(*creditModel)
			takenAfter  = map[int]int64{} // by the length of the history when the profile was made
			heardAt     int
			wasPostpaid bool
			abandoned   bool
		)
		beginMonth := func(size uint64) {
			history = append(history, func(m *creditModel) {
				m.end(func(p *pot) bool { return p.expires == 0 })
				m.pots = append(m.pots, &pot{int64(size), m.now, unended, 0})
			})
		}
		var expiries []int64
		for step := range 40 {
			s.pass(1000)
			bytes := rapid.Uint64Range(1, 30).Draw(t, "bytes") * 100
			switch rapid.SampledFrom(steps).Draw(t, "step") {
			case "take":
				if p.Profile.Prepaid {
					bytes = min(bytes, p.left())
				}
				reports = append(reports, p.take(s, bytes))
				takenAfter[heardAt] += int64(bytes)
			case "hear":
				p.hear(s.present(0).Profile)
				heardAt = len(history)
			case "count":
				if len(reports) > 0 {
					i := rapid.IntRange(0, len(reports)-1).Draw(t, "report")
					reports[i]()
					reports = slices.Delete(reports, i, i+1)
				}
			case "set":
				s.change(admin.Change{Action: admin.SetBalance, Bytes: bytes - 100})
				history = append(history, func(m *creditModel) { m.lasting = int64(bytes - 100) })
			case "bundle":
				expires := (s.nowUnixMs/100_000+rapid.Int64Range(2, 4).Draw(t, "life"))*100 + int64(step)
				if s.change(admin.Change{Action: admin.AddBundle, Bytes: bytes, ExpiresUnix: expires}) == admin.Updated {
					expiries = append(expiries, expires)
					history = append(history, func(m *creditModel) { m.pots = append(m.pots, &pot{int64(bytes), m.now, unended, expires}) })
				}
			case "expire":
				if len(expiries) > 0 {
					now := s.pass(max(slices.Min(expiries)*1000-s.nowUnixMs, 0)) / 1000
					s.Chore(&Chore{})
					expiries = slices.DeleteFunc(expiries, func(unix int64) bool { return unix <= now })
					history = append(history, func(m *creditModel) { m.end(func(p *pot) bool { return p.expires != 0 && p.expires <= now }) })
				}
			case "top up":
				if s.change(admin.Change{Action: admin.TopUp, Bytes: bytes}) == admin.Updated {
					history = append(history, func(m *creditModel) { m.lasting += int64(bytes) })
				}
			case "plan":
				if next := rapid.SampledFrom(sizes).Draw(t, "plan"); next != plan {
					plan = next
					s.change(admin.Change{Action: admin.SetPlan, Plan: fmt.Sprint(plan)})
					beginMonth(plan)
				}
			case "renew":
				if plan != 0 {
					s.renew(fmt.Sprint(plan))
					beginMonth(plan)
				}
			case "restart":
				s.restart(t)
			case "reattach":
				p = newSpender(s.attachRemembering(0, p.shard, session.LastSpend{Session: p.ID, CreditVersion: p.Profile.CreditVersion, Bytes: p.spent}))
				heardAt = len(history)
			case "abandon":
				if !abandoned {
					p, heardAt, abandoned = newSpender(s.abandon(secondPlane)), len(history), true
				}
			case "postpaid":
				if rapid.IntRange(0, 2).Draw(t, "rarely") == 2 {
					s.change(admin.Change{Action: admin.SetPostpaid})
					wasPostpaid = true
				}
			}
			if info := s.info(); info.Profile.Prepaid && info.BalanceBytes < 0 {
				t.Fatalf("it has a debt of %d", -info.BalanceBytes)
			}
		}
		for _, report := range reports {
			report()
		}
		info := s.info()
		if info.Profile.Prepaid && info.BalanceBytes < 0 {
			t.Fatalf("it has a debt of %d", -info.BalanceBytes)
		}
		if wasPostpaid { // which no credit limits
			return
		}
		m := &creditModel{lasting: 1000}
		for i, change := range append(history, func(*creditModel) {}) {
			if m.lasting -= m.draw(takenAfter[i], m.now); m.lasting < 0 {
				t.Fatalf("it has taken %d bytes that nothing paid for", -m.lasting)
			}
			m.now++
			change(m)
		}
		if p.hear(s.present(0).Profile); info.BalanceBytes != m.balance() || !abandoned && int64(p.left()) != m.balance() {
			t.Fatalf("it has %d bytes, and may spend %d; want %d", info.BalanceBytes, p.left(), m.balance())
		}
	})
}

// Bug 4190.
func TestAMonthThatAPhoneNeverHeardOfCoversNoneOfItsHold(t *testing.T) {
	s := newShop()
	s.define("monthly", session.Tariff{AllowanceBytes: 700})
	s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
	p := newSpender(s.attach(0, firstPlane))
	s.change(admin.Change{Action: admin.SetPlan, Plan: "monthly"})
	report := p.take(s, 1000)
	s.attachRemembering(0, firstPlane, session.LastSpend{Session: p.ID, CreditVersion: p.Profile.CreditVersion, Bytes: p.spent})
	s.restart(t)
	s.change(admin.Change{Action: admin.SetPlan, Plan: admin.DefaultPlan})
	s.requireCredit(t, 0, 1000)
	report()
	s.requireCredit(t, 0, 0)
}

// Bug 4190.
func TestWhatAnEndedBundlePaysFreesNoneOfAHold(t *testing.T) {
	for _, remembers := range []bool{false, true} {
		s := newShop()
		s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
		s.sellBundle(5000, 10)
		p := newSpender(s.attach(0, firstPlane))
		first, second := p.take(s, 5000), p.take(s, 1000)
		s.pass(10_000)
		s.Chore(&Chore{})
		if remembers {
			s.attachRemembering(0, firstPlane, session.LastSpend{Session: p.ID, CreditVersion: p.Profile.CreditVersion, Bytes: p.spent})
		} else {
			s.abandon(secondPlane)
		}
		first()
		s.requireCredit(t, 0, 1000)
		second()
		s.requireCredit(t, 0, 0)
	}
}
