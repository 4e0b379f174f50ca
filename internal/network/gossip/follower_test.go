package gossip_test

import (
	"bytes"
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/network/gossip"
	"baton/internal/protocol/signed"
)

func TestAnEditIsTakenOnlyAsALaterRevision(t *testing.T) {
	ground, plane := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	inForce, err := federation.New(federationtest.File(64, ground))
	must(t, err)
	elsewhere := netip.MustParseAddrPort("192.0.2.1:1")
	for what, edit := range map[string]func(*federation.File){
		"a node moves":         func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0].Address = elsewhere },
		"an incarnation rises": func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0].Incarnation++ },
		"a gateway node is added": func(f *federation.File) {
			f.Cores[1].Shards[0].Nodes = append(f.Cores[1].Shards[0].Nodes, federation.Node{Address: elsewhere})
		},
		"a gateway node moves":      func(f *federation.File) { f.Cores[1].Shards[0].Nodes[0].Address = elsewhere },
		"a gateway node is retired": func(f *federation.File) { f.Cores[1].Shards[0].Nodes[0].Retire = true },
		"a route is taken out":      func(f *federation.File) { f.Cores[1].Routes = nil },
		"a plane is added": func(f *federation.File) {
			f.Cores = append(f.Cores, federationtest.File(64, ground, plane, plane).Cores[2])
		},
	} {
		for revision := range uint64(2) {
			f := inForce.Clone()
			edit(&f)
			f.Revision = revision
			edited, err := federation.New(f)
			must(t, err)
			s, err := gossip.NewState(inForce).WithFile(edited)
			if taken := s.Topology != inForce; taken != (revision > 0) || taken != (err == nil) {
				t.Errorf("%s, at revision %d: taken %v, %v", what, revision, taken, err)
			}
		}
	}
}

// Bug 820. Allocations stand for processor time, and do not vary.
func TestARevisionIsParsedOnceHoweverItComes(t *testing.T) {
	o, dir := newOffice(t), t.TempDir()
	file, public := o.file(signed.File, 1), o.file(signed.PublicFile, 1)
	host := gossip.Host{File: filepath.Join(dir, federation.FileName), DataDir: dir, Verify: o.authority.PublicKey().VerifyFile, Adopted: func() {}}
	must(t, os.WriteFile(host.File, file.Text(), 0o644))
	once := testing.AllocsPerRun(1, func() {
		next, err := federation.Load(host.File)
		must(t, err)
		gossip.NewState(next)
	})
	fromPeers := func(f *gossip.Follower) {
		must(t, f.Take(t.Context(), file))
		must(t, f.Take(t.Context(), public))
	}
	fromMachine := func(f *gossip.Follower) {
		ctx, stop := context.WithCancel(t.Context())
		f.Run(ctx, func(troubles gossip.Troubles) {
			must(t, troubles.Rejected)
			stop()
		})
	}
	first := gossip.NewState(o.first)
	for order, ways := range [][]func(*gossip.Follower){{fromPeers, fromMachine}, {fromMachine, fromPeers}} {
		var f *gossip.Follower
		took := testing.AllocsPerRun(1, func() {
			f = gossip.NewFollower(host, first)
			ways[0](f)
			ways[1](f)
		})
		if s := f.State(); took > 1.1*once || len(s.Documents) != 2 || !bytes.Equal(s.Text(), file.Text()) {
			t.Errorf("order %d: %.1f times the work, for revision %d and %d documents", order, took/once, s.Topology.Revision, len(s.Documents))
		}
	}
	public.Revision++
	if _, err := first.With(public, host.Verify); err == nil {
		t.Error("the public file was taken as a revision that it does not state")
	}
}
