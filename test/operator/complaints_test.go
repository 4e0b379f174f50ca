package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/console/browsertest"
	"baton/internal/phone"
)

// awaitHistory waits until a subscriber's history has events of these kinds and causes.
func (s *site) awaitHistory(who string, wanted ...string) (history model.History) {
	s.t.Helper()
	eventually(s.t, func() error {
		history = model.History{}
		stdout, stderr, _ := s.run("subscriber", "history", who, "--json")
		err := json.Unmarshal([]byte(stdout), &history)
		for _, want := range wanted {
			if !slices.ContainsFunc(history.Events, func(e model.Event) bool { return strings.TrimSpace(e.Kind+" "+e.Cause) == want }) {
				return fmt.Errorf("no %s in %s%s", want, stdout, stderr)
			}
		}
		return err
	})
	return history
}

func (st *street) detach() {
	st.each(func(now mono.Time, p phone.Index, _ *handset) { st.beam.Detach(now, p) })
}

func TestAComplaintIsAnsweredFromTheNumberAlone(t *testing.T) {
	t.Parallel()
	const number = "+44 7700 900000"
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(2)
	phones := s.street(1)
	phones.attach("plane-1")
	phones.cover(true, "plane-1", "ground-1")
	phones.servedBy("ground-1")
	phones.call()
	s.ok("subscriber", "set-balance", s.imsi(0), "5000")
	s.awaitHistory(number, "drop no_credit")
	s.says(0, s.imsi(0), "subscriber", "drops")
	phones.setCalling(false)
	phones.detach()
	s.awaitHistory(number, "end detach")
	s.ok("subscriber", "bar", s.imsi(0))
	phones.dial("plane-1")
	all := []string{"change create", "attach attach", "change set_balance", "drop no_credit", "credit no_credit", "usage", "end detach", "change bar", "refusal barred"}
	s.awaitHistory(number, all...)
	phones.stop()
	s.says(1, "no subscriber has that number", "subscriber", "history", "447700900009")
	s.says(2, "write 14:02", "subscriber", "history", number, "--since", "noon")

	for role, code := range map[string]int{"reader": 2, "billing": 2, "places": 0} {
		as := site{t: t, dir: s.dir, env: []string{"BATON_TOKEN=" + strings.TrimSpace(s.ok("token", "create", "a-"+role, "--role", role))}}
		for _, command := range [][]string{{"subscriber", "history", number}, {"subscriber", "drops"}} {
			as.says(code, map[int]string{0: "balance ran out", 2: "role places"}[code], command...)
		}
		as.says(max(code, 1), map[int]string{0: "no session", 2: "role places"}[code], "session", "show", s.imsi(0), "--cell")
	}
	logs, err := filepath.Glob(filepath.Join(s.dir, "data", "*", "audit", "places.jsonl"))
	must(t, err)
	if !slices.ContainsFunc(logs, func(path string) bool { return strings.Contains(read(t, path), `"imsi":"`+s.imsi(0)) }) {
		t.Error("no audit log says whose history was read")
	}

	t.Run("in the console", func(t *testing.T) {
		b := browsertest.Open(t, strings.TrimSpace(s.ok("console", "--admin")))
		b.Click("#show-drops")
		b.Shows("#timeline tr[data-cause=no_credit]", s.imsi(0))
		b.Type("#search", number)
		b.Shows("#history-title", "+447700900000")
		b.Shows("#timeline tr[data-kind=drop][data-cause=no_credit]", "ground-1, cell")
		b.CheckClean()
	})

	s.signal("ground-1.0.0", syscall.SIGKILL)
	s.awaitHistory(number, all...)
	s.ok("down")
	stopped := time.Now()
	for _, node := range []string{"ground-1.0.0", "ground-1.0.1"} {
		must(t, os.RemoveAll(filepath.Join(s.dir, "data", node, "history")))
	}
	s.up()
	eventually(t, func() error {
		history := s.awaitHistory(s.imsi(0), all...)
		if !slices.ContainsFunc(history.Gaps, func(g model.Gap) bool { return g.From.Before(stopped) && g.Until.After(stopped) }) {
			return fmt.Errorf("it was down at %v, but has the gaps %v", stopped, history.Gaps)
		}
		return nil
	})
}

func TestWhoHadAnAddressOutlastsALeaderAndARestore(t *testing.T) {
	t.Parallel()
	old := start(t, "--ground", "1", "--planes", "0")
	old.provision(2)
	var address session.Address
	var times []string
	for i := range 2 {
		if i > 0 {
			eventually(t, func() error { return old.command("subscriber", "fix-address", old.imsi(i), address.String()).Run() })
		}
		phones := old.newStreet([]int{i}, false)
		phones.attach("ground-1")
		time.Sleep(20 * time.Millisecond)
		address, times = phones.handset(0).Address, append(times, time.Now().Format(time.RFC3339Nano))
		time.Sleep(20 * time.Millisecond)
		if i == 0 {
			phones.detach()
			old.awaitHistory(old.imsi(0), "end detach")
		}
		phones.stop()
	}
	old.signal("ground-1.0.0", syscall.SIGKILL)
	check := func(s *site, restored bool) {
		for i, at := range times {
			var found model.Assignments
			must(t, json.Unmarshal([]byte(s.ok("subscriber", "who-had", address.String(), "--at", at, "--json")), &found))
			if a := found.Assignments; len(a) != 1 || a[0].IMSI != s.imsi(i) || a[0].BackedUp != (restored && i == 1) {
				t.Errorf("at %s: %+v", at, a)
			}
		}
		s.says(1, "no session", "subscriber", "who-had", address.String(), "--at", "1h")
	}
	check(old, false)
	old.says(0, "IMSI "+old.imsi(0), "subscriber", "history", address.String(), "--at", times[0])
	backup := filepath.Join(t.TempDir(), "backup")
	old.ok("backup", backup)
	old.ok("down")

	s := newSite(t)
	s.ok("init", "--from-backup", backup, "--keys-from", old.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16")
	s.up()
	s.ok("restore", backup)
	check(s, true)
}
