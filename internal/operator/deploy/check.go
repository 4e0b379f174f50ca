package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/model/federation"
)

// Witness asks a running node for the federation file that it goes by, as the API's client does.
type Witness interface {
	FileInForce(ctx context.Context) (*federation.Topology, error)
}

// CheckLayout fails if t changes the layout that a disk in dir remembers. A machine with no such disk asks the
// running nodes. It returns the last good file that it has found, or nil if there is nothing to go by.
func CheckLayout(ctx context.Context, dir string, t *federation.Topology, running Witness) (lastGood *federation.Topology, err error) {
	disks, err := os.ReadDir(filepath.Join(dir, "data"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, disk := range disks {
		if disk.Type().IsRegular() || strings.Contains(disk.Name(), replacedMark) {
			continue
		}
		dataDir := DataDir(dir, disk.Name())
		old, err := federation.Remembered(dataDir)
		if err != nil || old == nil {
			continue // a damaged copy stops its own node, which can then be replaced
		}
		if err := succeeds(t, old); err != nil {
			return nil, fmt.Errorf("%s is refused: %w; the last good file is %s", federation.FileName, err, federation.RememberedPath(dataDir))
		}
		if lastGood == nil || cmp.Or(cmp.Compare(old.Revision, lastGood.Revision), len(old.Cores)-len(lastGood.Cores)) > 0 {
			lastGood = old
		}
	}
	if lastGood != nil {
		return lastGood, nil
	}
	old, err := running.FileInForce(ctx)
	if err != nil {
		return nil, ctx.Err()
	}
	if err := succeeds(t, old); err != nil {
		return nil, fmt.Errorf("%s is refused: %w; every node's data directory has the last good file", federation.FileName, err)
	}
	return old, nil
}

// CheckUnedited fails if t is an edit by hand of lastGood, which CheckLayout has found. No node would take it.
func CheckUnedited(t, lastGood *federation.Topology) error {
	if lastGood == nil || t.Revision > lastGood.Revision || t.WithRevoked(lastGood.Credentials).Digest() == lastGood.WithRevoked(t.Credentials).Digest() {
		return nil
	}
	return fmt.Errorf("%s is refused: %w", federation.FileName, federation.ErrEdited)
}

// succeeds is Topology.Succeeds for two copies of which either may lack a revocation, since those need no revision.
func succeeds(t, old *federation.Topology) error {
	err := t.WithRevoked(old.Credentials).Succeeds(old.WithRevoked(t.Credentials))
	if errors.Is(err, federation.ErrBehind) {
		return fmt.Errorf("%w; `baton pull` brings it up to date", err)
	}
	return err
}
