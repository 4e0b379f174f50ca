package api

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/operator/api/access"
)

func TestTheAuditLogGoesOnAfterItIsTakenAway(t *testing.T) {
	for how, take := range map[string]func(path string) error{
		"removed":            os.Remove,
		"renamed":            func(path string) error { return os.Rename(path, path+".1") },
		"emptied":            func(path string) error { return os.Truncate(path, 0) },
		"its folder removed": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		f := newFixture(t, "ground-1.0.0")
		path := filepath.Join(f.cfg.DataDir, "audit", "audit.jsonl")
		expect(t, f.put("ground-1"), http.StatusOK, "created")
		must(t, take(path))
		expect(t, f.put("ground-1"), http.StatusOK, "unchanged")
		text, err := os.ReadFile(path)
		if err != nil || !strings.HasPrefix(string(text), "{") || strings.Count(string(text), "\n") != 2 {
			t.Errorf("%s, the log then has %q, %v", how, text, err)
		}
	}
}

func TestARefusedTokenWritesLittleAndNothingBesideTheChanges(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.do(access.Reader, http.MethodDelete, "/v1/subscribers/"+strings.Repeat("1", 16_000), ""), http.StatusForbidden, "role")
	if _, err := os.Stat(filepath.Join(f.cfg.DataDir, "audit", "audit.jsonl")); err == nil {
		t.Error("it wrote to the administrators' log")
	}
	if n := len(readAudit(t, f)); n == 0 || n > 1000 {
		t.Errorf("it wrote %d bytes", n)
	}
}

// A FIFO that nobody reads stands for the disk: opening it waits.
func TestAChangeIsRefusedWhileTheAuditLogsDiskHangs(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.server.guard.audit.limit = 20 * time.Millisecond
	path := filepath.Join(f.cfg.DataDir, "audit", "audit.jsonl")
	must(t, os.Mkdir(filepath.Dir(path), 0o755))
	must(t, syscall.Mkfifo(path, 0o600))
	for range 2 {
		expect(t, f.put(""), http.StatusServiceUnavailable, "audit log")
	}
	if f.copies() != 0 {
		t.Error("the change was made")
	}
}

// Bug 985.
func TestTheAuditLogHasTheBarAndBalanceThatAPutSets(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	const body = `{"barred": true, "balance_bytes": 7654321, "bar_and_balance": "replace"}`
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, body), http.StatusOK, "updated")
	if log := readAudit(t, f); !strings.Contains(log, testIMSI+`","barred":true`) || !strings.Contains(log, `"balance_bytes":7654321`) {
		t.Errorf("the log has %s", log)
	}
}
