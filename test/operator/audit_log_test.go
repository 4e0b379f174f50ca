package operator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/operator/deploy"
)

// Bug 882.
func TestStatusNamesANodeWhileItsAuditLogIsFull(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	path := filepath.Join(deploy.DataDir(s.dir, "ground-1.0.0"), "audit", "audit.jsonl")
	must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink("/dev/full", path)))
	s.desk("ground-1.0.0").gets(503, "audit log", "POST", "/v1/subscribers/"+s.imsi(0)+"/bar", "")
	s.reports("no space left on device (audit_failing)")
	must(t, os.Remove(path))
	s.allIsWell()
	if log := read(t, path); !strings.Contains(log, `/bar","status":503`) {
		t.Errorf("the log has %q", log)
	}
}
