package federation_test

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// moved takes every step that a file asks for, and fails if a home would walk its sessions in an open round.
func moved(t *testing.T, now *federation.Topology) *federation.Topology {
	t.Helper()
	for next, more := now.NextMoveStep(); more; next, more = now.NextMoveStep() {
		next.Revision++
		after := topologyOf(t, next)
		if err := after.Succeeds(now); err != nil {
			t.Fatal(err)
		}
		now = after
		_, open := now.PendingRehomings()
		if step := now.Reanchoring(); open && (step == federation.Joining || step == federation.Parting) {
			t.Fatalf("step %d coincides with an open round", step)
		}
	}
	return now
}

func TestRangesMoveBesideSeveralRoundsOfRehoming(t *testing.T) {
	old := topologyOf(t, sample())
	swapped := moved(t, applied(t, old, func(f *federation.File) {
		f.Cores[0].SubscribersAt, f.Cores[1].SubscribersAt = []string{"ground-2"}, []string{"ground-1"}
		f.Cores[0].AddressesAt, f.Cores[1].AddressesAt = []string{"ground-2"}, []string{"ground-1"}
	}))
	for _, r := range swapped.Ranges() {
		if anchor := swapped.AnchorOf(r.Block().First); anchor.Core() != 3-r.Core || r.Second.ID() != 0 {
			t.Errorf("%+v is anchored at %v", r, anchor)
		}
	}
}

func TestNamedShardsShareACoresRanges(t *testing.T) {
	old := applied(t, topologyOf(t, sample()), func(f *federation.File) {
		core := federationtest.AddCore(f, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, 100)
		federationtest.AddPool(f, core, 60)
		federationtest.AddPool(f, core, 40)
	})
	core := old.Grounds[len(old.Grounds)-1]
	wish := applied(t, old, func(f *federation.File) {
		federationtest.AddShard(f, core, 3)
		f.Cores[core-1].AddressesAt = []string{f.Cores[core-1].Name}
	})
	if moves := wish.WantedAnchorMoves(); len(moves) != 1 || moves[0].Size != 100 || moves[0].To != core.Shard(1) {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestAFoundingCoreCanBeRemoved(t *testing.T) {
	old := topologyOf(t, sample())
	retired := moved(t, applied(t, old, func(f *federation.File) { f.Cores[1].Retire = true }))
	f := retired.Clone()
	f.Revision++
	f.RemoveClosed(f.Cores[1].ShardIDs())
	removed := topologyOf(t, f)
	if err := removed.Succeeds(old); err != nil || removed.Fingerprint() != old.Fingerprint() {
		t.Fatalf("a node that was away cannot follow: %v", err)
	}
	if removed.ServingShard(2, session.ID(1)) != 0 || len(removed.RunningGrounds) != 1 {
		t.Errorf("the core still serves, among %v", removed.RunningGrounds)
	}
	for _, phone := range []federation.File{removed.ForPreviousRelease(), removed.Public()} {
		if a := old.Cores[1].Pool.Block().First; !topologyOf(t, phone).PeerOf(a).Phone() {
			t.Errorf("a phone takes %v for the data network", a)
		}
	}
}
