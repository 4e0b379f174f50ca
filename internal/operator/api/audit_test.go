package api

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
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

// Bug 4250. The disk fails between a request's two lines.
func TestNoChangeIsConfirmedBeforeTheAuditLogHasItsOutcome(t *testing.T) {
	dir := t.TempDir()
	a, path := newAuditLog(dir, slog.New(slog.DiscardHandler)), filepath.Join(dir, "audit")
	var change func(left int)
	change = func(left int) { // so that all are under way at once
		answer := httptest.NewRecorder()
		a.around(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/changes", nil), access.Token{Role: access.Admin}, func(w http.ResponseWriter, r *http.Request) {
			audit(r.Context(), fmt.Sprint("key-", left))
			if left > 0 {
				change(left - 1)
			} else {
				must(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
			}
			_, _ = io.WriteString(w, "updated") // to a recorder
		})
		if answer.Code != http.StatusServiceUnavailable || strings.Contains(answer.Body.String(), "updated") {
			t.Errorf("the answer is %d: %s", answer.Code, answer.Body)
		}
	}
	change(2)
	must(t, errors.Join(os.Remove(path), a.retry(), a.close()))
	if text, err := os.ReadFile(filepath.Join(path, "audit.jsonl")); strings.Count(string(text), `"status":200,"detail":"key-`) != 3 {
		t.Errorf("once mended, the log has %s, %v", text, err)
	}
}
