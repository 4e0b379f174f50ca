package operator

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/backup"
	"baton/internal/operator/deploy"
)

// Bugs 983 and 986.
func TestEmergencyRecordsOutlastARestoreIntoOtherCores(t *testing.T) {
	t.Parallel()
	const callers = 8
	s := start(t, "--ground", "2", "--planes", "2", "--replicas", "1", "--no-orbit")
	s.provision(callers)
	s.ok("apply", s.wish(func(f *federation.File) {
		f.Destinations.Emergency = []netip.Prefix{netip.MustParsePrefix("192.0.2.1/32")}
	}))
	phones := s.street(callers)
	phones.attach("plane-1")
	phones.call()
	phones.stop()
	s.awaitEmergencies(callers)
	backup := s.backUp()
	s.ok("down")

	next := newSite(t)
	next.ok("init", "--from-backup", backup, "--keys-from", s.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16", "--from", s.wish(func(f *federation.File) {
		f.Cores[1].Retire = true
		f.Cores = slices.DeleteFunc(f.Cores, func(c federation.Core) bool { return c.Name == "plane-1" })
		for i := range f.Cores {
			f.Cores[i].ID = session.CoreID(i + 1)
		}
	}))
	next.up()
	next.ok("restore", backup)
	next.says(2, "from before the restore", "apply", next.wish(func(f *federation.File) { // bug 990
		f.Cores[0].MorePools = []federation.Pool{s.topology().Cores[0].Pool}
	}))
	next.ok("apply", "--wait", "1m", "--remove", "ground-2")
	for _, use := range next.awaitEmergencies(callers).Uses {
		if use.Core != "plane-1" {
			t.Errorf("a call at plane-1 is now %+v", use)
		}
	}
}

// Bug 987. It does the work of `baton init` itself, which would refuse the same pools for half an hour.
func TestAPlannedRestoreIntoTheSamePoolsKeepsEveryFixedAddress(t *testing.T) {
	t.Parallel()
	const subscribers = 12
	s := start(t, "--ground", "2", "--planes", "0", "--replicas", "1")
	s.provision(subscribers)
	var fixed []string
	for i := range subscribers {
		s.ok("subscriber", "fix-address", s.imsi(i))
		fixed = append(fixed, s.subscriber(s.imsi(i)).FixedAddress)
	}
	saved := s.backUp()
	s.ok("down")

	keys, err := deploy.LoadHomeKeys(s.dir)
	must(t, err)
	b, err := backup.Open(saved, backup.Keys{Home: keys.Home, Backup: keys.Backup})
	must(t, err)
	f, next := s.topology().Clone(), newSite(t)
	f.Cores[0].Weight, f.Cores[0].Shards = 2, append(f.Cores[0].Shards, s.newShard())
	must(t, b.Successor(&f, keys.Home, time.Now(), time.Now().Add(time.Hour)))
	_, err = deploy.CreateWithKeys(next.dir, f, keys)
	must(t, err)
	next.up()
	next.ok("restore", saved)
	phones := next.street(subscribers)
	phones.attach("ground-2")
	for i, want := range fixed {
		if got := phones.handset(i).Address.String(); got != want {
			t.Errorf("subscriber %d has %s, and had %s", i, got, want)
		}
	}
}
