package home

import (
	"testing"

	"pgregory.net/rapid"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bugs 1205, 1261 and 1601.
func TestACountIsChargedByItsVersionWhateverItsDate(t *testing.T) {
	for _, offMs := range []int64{-500_000, -20_000, 0, 500_000} {
		s := newShop()
		before := s.attach(0, firstPlane)
		s.pass(1000)
		s.sellBundle(10_000, 20)
		during := s.present(0)
		s.pass(30_000)
		s.Chore(&Chore{})
		after := s.present(0)
		s.restart(t)
		s.pass(1)
		s.nowUnixMs += offMs
		s.reportNow(after.received(300), during.received(8000), before.received(20))
		s.requireCharged(t, 320)
	}
}

func TestAPostpaidMonthPaysOnlyForWhatItAllowed(t *testing.T) {
	s := newShop()
	s.define("monthly", session.Tariff{AllowanceBytes: 20_000})
	s.change(admin.Change{Action: admin.SetPostpaid})
	s.change(admin.Change{Action: admin.SetPlan, Plan: "monthly"})
	last := s.attach(0, firstPlane)
	s.pass(1000)
	s.renew("monthly")
	s.Chore(&Chore{})
	s.pass(1000)
	s.reportNow(last.received(5000), s.present(0).received(700))
	if left := s.info().Allowances.MonthBytes; left != 19_300 {
		t.Errorf("the new month has %d bytes", left)
	}
}

func TestAPhoneThatKnowsNoRatingVersionIsToldOfNone(t *testing.T) {
	s := newShop()
	s.oldPhones = true
	s.attach(0, firstPlane)
	s.sellBundle(10_000, 20)
	if p := s.present(0).Profile; p.RatingVersion != 0 {
		t.Errorf("its profile is %+v", p)
	}
}

func TestASessionBeginsWithAProfileThatIsNoOlderThanItsRatingVersion(t *testing.T) {
	s := newShop()
	s.change(admin.Change{Action: admin.SetPostpaid})
	s.oldPhones = true
	s.attach(0, firstPlane)
	s.sellBundle(10_000, 20)
	s.pass(30_000)
	s.Chore(&Chore{})
	s.oldPhones = false
	if p := s.attach(0, firstPlane).Profile; p.RatingVersion == 0 || p.RatingVersion > p.Version {
		t.Errorf("its profile is %+v", p)
	}
}

// Bug 2919. Its first session is from before an upgrade was finalised.
func TestAChangeBetweenPlansWithNoAllowanceMakesOneVersion(t *testing.T) {
	s := newShop()
	s.define("plain", session.Tariff{})
	s.change(admin.Change{Action: admin.SetPostpaid})
	s.oldPhones = true
	s.attach(0, firstPlane)
	s.change(admin.Change{Action: admin.SetPlan, Plan: "plain"})
	acknowledged := s.present(0).Profile
	s.oldPhones = false
	if p := s.attach(0, firstPlane).Profile; p != acknowledged {
		t.Errorf("its profile was %+v, and is %+v", acknowledged, p)
	}
}

// Bug 2010.
func TestTheNextHolderOfAnIMSIAttachesUnderTheVersionThatItWasCreatedWith(t *testing.T) {
	s := newShop()
	s.attach(0, firstPlane)
	s.change(admin.Change{Action: admin.Delete})
	created := s.Provisioning.Put(&admin.Subscriber{IMSI: payer(0)})
	if p := s.attach(0, firstPlane).Profile; p.Barred || p.Version != created.Version || p.RatingVersion != 0 {
		t.Errorf("it was created with version %d, and its profile is %+v", created.Version, p)
	}
}

// The phone spends what it is allowed, while one bundle expires and another is sold.
func TestTheOrderOfCountsChangesNoBalance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		saleFirst := rapid.Bool().Draw(t, "sale first")
		hundreds := rapid.SliceOfN(rapid.Uint64Range(0, 20), 6, 6).Draw(t, "hundreds")
		play := func(order []int) (balance, lasting int64) {
			s := newShop()
			s.change(admin.Change{Action: admin.SetBalance, Bytes: 20_000})
			s.sellBundle(2000, 20)
			s.attach(0, firstPlane)
			changes := []func(){func() { s.pass(30_000); s.Chore(&Chore{}) }, func() { s.sellBundle(2000, 3600) }, func() {}}
			if saleFirst {
				changes[0], changes[1] = changes[1], changes[0]
			}
			var reports []func()
			for i, change := range changes {
				reports = append(reports, s.carry(100*hundreds[2*i]), s.carry(100*hundreds[2*i+1]))
				change()
			}
			for _, i := range order {
				reports[i]()
			}
			info := s.info()
			return info.BalanceBytes, info.BalanceBytes - int64(info.Allowances.Bytes())
		}
		inOrder := []int{0, 1, 2, 3, 4, 5}
		wantBalance, wantLasting := play(inOrder)
		if balance, lasting := play(rapid.Permutation(inOrder).Draw(t, "order")); balance != wantBalance || lasting != wantLasting {
			t.Fatalf("it has %d, of which %d last; in order it has %d and %d", balance, lasting, wantBalance, wantLasting)
		}
	})
}
