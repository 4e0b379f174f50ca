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
	"baton/internal/model/session"
	"baton/internal/network/probe"
)

// Witness asks a running node for the federation file that it goes by, as the API's client does.
type Witness interface {
	FileInForce(ctx context.Context) (*federation.Topology, error)
	RunningWithout(ctx context.Context, old *federation.Topology) session.NodeID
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
		if err := t.Succeeds(old); err != nil {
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
	if err := t.Succeeds(old); err != nil {
		return nil, fmt.Errorf("%s is refused: %w; every node's data directory has the last good file", federation.FileName, err)
	}
	return old, nil
}

// CheckEdit fails if t is an edit by hand of lastGood, which CheckLayout has found, that a node which runs refuses.
// With every node stopped, nothing else could carry out such an edit, and it cuts nobody off.
func CheckEdit(ctx context.Context, t, lastGood *federation.Topology, running Witness) error {
	if lastGood == nil {
		return nil
	}
	refusal := t.CheckHandEdit(lastGood, probe.Running)
	if refusal == nil {
		return nil
	}
	if errors.Is(refusal, federation.ErrStillRuns) {
		return fmt.Errorf("%s is refused: %w", federation.FileName, refusal)
	}
	if id := running.RunningWithout(ctx, lastGood); id != 0 { // other machines may have started with it
		return fmt.Errorf("%s is refused while %s runs without that edit: %w", federation.FileName, lastGood.NodeName(id), refusal)
	}
	return ctx.Err()
}
