package operator

import (
	"path/filepath"
	"testing"
	"time"

	"baton/internal/model/federation"
)

func TestATopUpThatAnOldBackupCannotJudgeIsRefused(t *testing.T) {
	t.Parallel()
	old, s, backup := goldenSite(t, golden), newSite(t), filepath.Join(golden, "backup")
	s.ok("init", "--trust-unsigned", "--from-backup", backup, "--keys-from", old.dir, "--from", filepath.Join(old.dir, "federation.yaml"), "--stopped-at", "now", "--pool", "10.9.0.0/16")
	s.up()
	s.ok("restore", "--trust-unsigned", backup)
	imsi, known := s.imsi(0), s.topology().TopUpsKnownFrom
	s.ok("subscriber", "set-balance", imsi, "1000")
	topUp := func(flags ...string) []string { return append([]string{"subscriber", "top-up", imsi, "10"}, flags...) }
	s.says(2, "may be a repeat", topUp("--key", "old")...)
	s.says(2, "may be a repeat", topUp("--key", "old", "--paid-at", known.Add(-time.Second).Format(time.RFC3339))...)
	for range 2 {
		s.ok(topUp("--key", "new", "--paid-at", known.Format(time.RFC3339))...)
	}
	s.ok(topUp()...)
	s.ok("upgrade", "finalise", "--stopped", "gateway.0.0") // at level 3 no log gives out revisions
	s.ok("apply", s.wish(func(f *federation.File) { f.TopUpsKnownFrom = time.Time{} }))
	s.ok(topUp("--key", "later")...)
	if got := s.subscriber(imsi).BalanceBytes; got != 1030 {
		t.Errorf("three top-ups of 10 have made 1000 into %d", got)
	}
}
