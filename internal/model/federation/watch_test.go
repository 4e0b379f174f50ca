package federation_test

import (
	"errors"
	"net/netip"
	"path/filepath"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestRunningProcessesLeaveSomeEditsToApply(t *testing.T) {
	ground, plane := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	inForce, err := federation.New(federationtest.File(64, ground))
	if err != nil {
		t.Fatal(err)
	}
	move := func(nodes int) func(*federation.File) {
		return func(f *federation.File) {
			for r := range nodes {
				f.Cores[0].Shards[0].Nodes[r].Address = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(r+1))
			}
		}
	}
	for what, c := range map[string]struct {
		change func(*federation.File)
		byHand bool
	}{
		"one node moves": {move(1), true},
		"two nodes move": {move(2), false},
		"a new plane": {func(f *federation.File) {
			f.Cores = append(f.Cores, federationtest.File(64, ground, plane, plane).Cores[2])
		}, false},
	} {
		for revision := range uint64(2) {
			f, watcher := inForce.Clone(), federation.Watcher{Path: filepath.Join(t.TempDir(), federation.FileName), InForce: inForce}
			c.change(&f)
			f.Revision = revision
			if err := f.Save(watcher.Path); err != nil {
				t.Fatal(err)
			}
			err := watcher.Check(func(*federation.Topology) error { return nil })
			if adopted := watcher.InForce != inForce; adopted != (c.byHand || revision > 0) || adopted != (err == nil) {
				t.Errorf("%s, at revision %d: adopted %v, %v", what, revision, adopted, err)
			}
		}
	}
}

func TestEditsByHandInARowDoNotMoveAWholeShard(t *testing.T) {
	inForce, err := federation.New(federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}))
	if err != nil {
		t.Fatal(err)
	}
	f, watcher := inForce.Clone(), federation.Watcher{Path: filepath.Join(t.TempDir(), federation.FileName), InForce: inForce}
	for r := range 2 {
		f.Cores[0].Shards[0].Nodes[r].Address = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(r+1))
		if err := f.Save(watcher.Path); err != nil {
			t.Fatal(err)
		}
		err = watcher.Check(func(*federation.Topology) error { return nil })
	}
	var wrong error
	if err == nil {
		wrong = errors.New("the second move was adopted, with no check that the first node is back")
	}
	known.Bug(t, 191, wrong)
}
