package federation_test

import (
	"errors"
	"net/netip"
	"path/filepath"
	"testing"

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
		"two incarnations rise": {func(f *federation.File) {
			f.Cores[0].Shards[0].Nodes[0].Incarnation, f.Cores[0].Shards[0].Nodes[1].Incarnation = 1, 1
		}, false},
		"a node moves into a pool": {func(f *federation.File) {
			f.Cores[0].Shards[0].Nodes[0].Address = netip.AddrPortFrom(f.Cores[0].Pool.First, 1)
		}, false},
		"a gateway node is added": {func(f *federation.File) {
			f.Cores[1].Shards[0].Nodes = append(f.Cores[1].Shards[0].Nodes, federation.Node{Address: netip.MustParseAddrPort("192.0.2.1:1")})
		}, true},
		"a gateway node moves": {func(f *federation.File) {
			f.Cores[1].Shards[0].Nodes[0].Address = netip.MustParseAddrPort("192.0.2.1:1")
		}, false},
		"a gateway node is retired": {func(f *federation.File) { f.Cores[1].Shards[0].Nodes[0].Retire = true }, false},
		"a route is taken out":      {func(f *federation.File) { f.Cores[1].Routes = nil }, false},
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
	if err == nil {
		t.Error("the second move was adopted, with no check that the first node is back")
	}
	f.Revision++
	f.Cores[0].Shards[0].Nodes[2].Address = netip.MustParseAddrPort("192.0.2.1:3")
	for range 2 { // by `baton apply`, and then by hand
		if err := errors.Join(f.Save(watcher.Path), watcher.Check(func(*federation.Topology) error { return nil })); err != nil {
			t.Error(err)
		}
		f.Cores[0].Shards[0].Nodes[2].Incarnation++
	}
}
