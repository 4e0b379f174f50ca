package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/operator/api/model"
)

func (s *site) awaitSubscriber(i int, what string, holds func(model.SubscriberView) bool) {
	s.t.Helper()
	eventually(s.t, func() error {
		if view := s.subscriber(s.imsi(i)); !holds(view) {
			return fmt.Errorf("waiting until %s: %+v", what, view)
		}
		return nil
	})
}

func TestAMonthlyPlanIsUsedUpToppedUpRestoredAndDeleted(t *testing.T) {
	t.Parallel()
	old := start(t, "--planes", "0", "--replicas", "1")
	old.provision(2)
	farOff := fmt.Sprint(time.Now().AddDate(0, 0, 14).Day())
	old.says(2, "not a time zone", "plan", "set", "monthly", "--time-zone", "Mars/Olympus")
	old.says(0, "30 kB on the", "plan", "set", "monthly", "--allowance", "30kB", "--renews-on", farOff, "--time-zone", "Asia/Tokyo", "--slow-to", "64kbit")
	old.ok("subscriber", "set-balance", old.imsi(1), "0")
	for i := range 2 {
		old.ok("subscriber", "set-plan", old.imsi(i), "monthly")
		old.awaitSubscriber(i, "it has its month", func(v model.SubscriberView) bool { return v.AllowanceBytes == 30_000 })
	}
	phones := old.street(2)
	phones.attach("ground-1")
	phones.setCalling(true)
	old.awaitSubscriber(0, "it is slowed", func(v model.SubscriberView) bool { return v.Slowed })
	old.awaitSubscriber(1, "it has stopped", func(v model.SubscriberView) bool { return v.BalanceBytes >= 0 && v.BalanceBytes < 1300 })
	for i := range 4 {
		old.ok("subscriber", "add-bundle", old.imsi(i/2), "1GB", "--days", "7", "--key", fmt.Sprint("order-", i/2))
	}
	phones.talk()
	phones.setCalling(false)
	phones.detach()
	phones.await("its detach", func(_ int, h handset) bool { return h.Address == 0 })
	phones.stop()
	backup := filepath.Join(t.TempDir(), "backup")
	old.ok("backup", backup)
	before, plans := []model.SubscriberView{old.subscriber(old.imsi(0)), old.subscriber(old.imsi(1))}, old.ok("plan", "list")
	old.ok("down")

	s := newSite(t)
	s.ok("init", "--from-backup", backup, "--keys-from", old.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16")
	s.up()
	s.ok("restore", backup)
	s.says(0, plans, "plan", "list")
	for i, was := range before {
		s.ok("subscriber", "add", s.imsi(2+i), "--k", simK, "--opc", simOPc, "--plan", "monthly", "--home", was.Home)
		s.awaitSubscriber(2+i, "its home has begun the month", func(v model.SubscriberView) bool { return v.Month == was.Month })
		is := s.subscriber(s.imsi(i))
		if is.AllowanceBytes >= 1300 || len(is.Bundles) != 1 || is.Bundles[0].Bytes > 1e9 || !is.Bundles[0].Expires.Equal(was.Bundles[0].Expires) || is.Slowed {
			t.Errorf("%+v was restored as %+v", was, is)
		}
	}

	s.says(2, "has subscribers", "plan", "delete", "monthly")
	for i := range 4 {
		s.ok("subscriber", "set-plan", s.imsi(i), "default")
	}
	s.ok("plan", "delete", "monthly")
	s.says(2, "no such plan", "plan", "delete", "monthly")
	s.says(2, "does not exist", "subscriber", "set-plan", s.imsi(0), "monthly")
}

// Bug 623.
func TestNoImportCountsBytesThatExpireTwice(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.ok("subscriber", "set-balance", s.imsi(0), "5000")
	export := func() string {
		path := filepath.Join(t.TempDir(), "sims.csv")
		must(t, os.WriteFile(path, []byte(s.ok("subscriber", "export")), 0o600))
		return path
	}
	before := export()
	s.ok("subscriber", "add-bundle", s.imsi(0), "1MB", "--days", "7", "--key", "order")
	s.says(0, "1 unchanged", "subscriber", "import", before)

	after := export()
	s.ok("subscriber", "set-balance", s.imsi(0), "0")
	s.ok("subscriber", "import", "--bar-and-balance", "replace", after)
	if balance := s.subscriber(s.imsi(0)).BalanceBytes; balance != 1_005_000 {
		t.Errorf("a balance of 1,005,000 bytes came back as %d", balance)
	}
}
