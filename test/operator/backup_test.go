package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/phone"
)

func TestARestoreReissuesNothing(t *testing.T) {
	t.Parallel()
	old := start(t, "--planes", "0", "--replicas", "1", "--shards", "2")
	old.provision(6000)
	old.ok("plan", "set", "gold", "--rate", "20Mbit")
	old.ok("subscriber", "set-plan", old.imsi(0), "gold")
	old.ok("subscriber", "set-balance", old.imsi(0), "7GB")
	old.ok("subscriber", "bar", old.imsi(10))
	old.ok("subscriber", "fix-address", old.imsi(11))
	old.ok("subscriber", "delete", old.imsi(2))
	phones := old.street(2)
	phones.attach("ground-1")
	phones.each(func(now mono.Time, p phone.Index, _ *handset) { phones.beam.Submit(now, p, session.UsageCall, 60) })
	old.awaitUnexported(2)
	backup := filepath.Join(t.TempDir(), "backup")
	old.says(0, "5,999 subscribers, 2 plans and 2 charging records", "backup", backup)
	old.says(2, "not empty", "backup", backup)
	files, err := filepath.Glob(filepath.Join(backup, "*"))
	must(t, err)
	for _, path := range files {
		for _, clear := range []string{old.imsi(1), "447700900001", "gold", "127.0.0.1"} {
			if strings.Contains(read(t, path), clear) {
				t.Errorf("%s has %s in clear", filepath.Base(path), clear)
			}
		}
	}

	// Life goes on after the backup.
	old.ok("subscriber", "add", old.imsi(2), "--k", simK, "--opc", simOPc)
	phones.stop()
	for range 3 {
		phones = old.street(3)
		phones.attach("ground-2")
		phones.stop()
	}
	before := []model.SubscriberView{old.subscriber(old.imsi(0)), old.subscriber(old.imsi(1)), old.subscriber(old.imsi(2))}

	s := newSite(t)
	succeed := []string{"init", "--from-backup", backup, "--keys-from", old.dir, "--stopped-at", "now"}
	old.says(2, "not made for this backup", "restore", backup)
	s.says(2, "still listens", append(succeed, "--pool", "10.9.0.0/16")...)
	old.ok("down")
	s.says(2, "phones may hold addresses", succeed...)
	stranger := newSite(t)
	stranger.ok("init")
	s.says(2, "not the keys", append(succeed, "--keys-from", stranger.dir)...)
	halfRight := newSite(t)
	must(t, os.CopyFS(filepath.Join(halfRight.dir, "secrets"), os.DirFS(filepath.Join(old.dir, "secrets"))))
	must(t, os.WriteFile(filepath.Join(halfRight.dir, "secrets", "backup.key"), []byte(strings.Repeat("00", 32)), 0o600))
	s.says(2, "not the keys", append(succeed, "--keys-from", halfRight.dir)...)
	s.ok(append(succeed, "--pool", "10.9.0.0/16")...)
	s.up()
	s.says(0, `"subscriberIdentifier":"imsi-`+s.imsi(1), "billing", "recover", backup)
	stranger.says(2, "not the keys", "billing", "recover", backup)
	s.says(0, s.imsi(11)+" has lost its fixed address", "restore", backup)
	s.says(0, "restored before", "restore", backup)
	s.ok("subscriber", "add", s.imsi(2), "--k", simK, "--opc", simOPc)
	for i, was := range before {
		is := s.subscriber(s.imsi(i))
		if is.SQN <= was.SQN || is.Epoch <= was.Epoch || is.Version <= was.Version || is.Plan != was.Plan || is.BalanceBytes != was.BalanceBytes || is.Home != was.Home {
			t.Errorf("%+v was restored as %+v", was, is)
		}
	}
	if !s.subscriber(s.imsi(10)).Barred || s.topology().Generation == old.topology().Generation {
		t.Error("a bar was lost, or the new ledgers have the old ones' names")
	}
	phones = s.street(3)
	phones.attach("ground-1")
	if address := phones.handset(0).Address.String(); !strings.HasPrefix(address, "10.9.") {
		t.Errorf("a phone got %s", address)
	}

	path := filepath.Join(backup, "ground-1.0.subscribers.sealed")
	must(t, os.WriteFile(path, []byte(read(t, path)[1:]), 0o600))
	s.says(2, "ground-1.0.subscribers.sealed is damaged", "restore", backup)
}
