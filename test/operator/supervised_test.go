package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/operator/deploy"
)

// Bug 308. The nodes run from a copy of the directory, or from the directory itself, and on disks of their own.
func TestNoCommandGivesASupervisedNodeASecondDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "0", "--port", fmt.Sprint(freePorts(t)))
	t.Cleanup(func() { s.ok("down") })
	var stops []func()
	for r, from := range []*site{s, s.copyFiles(), s} {
		stops = append(stops, from.supervise(fmt.Sprint("ground-1.0.", r), "--first-start", "--data", filepath.Join(t.TempDir(), "disk")))
	}
	s.allAreReady()
	stops[1]()
	s.says(1, "ground-1.0.1, at 127.0.0.1", "apply")
	s.says(1, "ground-1.0.0 still runs, under a supervisor", "down")
	stops[0]()
	s.says(2, "ground-1.0.0 has its disk at", "up", "ground-1.0.0")
	if _, err := os.Stat(deploy.DataDir(s.dir, "")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a second disk was made: %v", err)
	}
}
