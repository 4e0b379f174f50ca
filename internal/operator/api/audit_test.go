package api

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
