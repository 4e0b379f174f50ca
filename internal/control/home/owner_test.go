package home

import (
	"testing"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Bits above a shard's own are lost in its nodes' identifiers, so a feed to such
// a target would reach a real shard, and be taken for that shard's own feed.
func TestAnOwnerGetsNoGrantToAnAliasOfAShard(t *testing.T) {
	self, owner, target := federationtest.Ground.Shard(), federationtest.Plane.Shard(), federationtest.Other.Shard()
	s, id := New(self, federationtest.Small(), [32]byte{}, &stream.Set{}), session.NewID(self, 1)
	s.Provisioning.Put(&admin.Subscriber{IMSI: session.IMSI([]byte("001010000000001"))})
	s.Mobility.Request(&SessionRequest{ID: id, Shard: owner, Attach: true}, 0)
	l := s.sessions.Get(id)
	for _, bad := range []session.ShardID{0, 1, owner, 1<<24 | target, 1<<31 | owner} {
		if s.Rehoming.Report(owner, &peer.Ask{Ref: l.ref(), Target: bad}, 0); l.grant.Epoch != 0 {
			t.Fatalf("it has granted to %#x", uint32(bad))
		}
	}
	if s.Rehoming.Report(owner, &peer.Ask{Ref: l.ref(), Target: target}, 0); l.grant.Target != target {
		t.Errorf("the grant is %+v", l.grant)
	}
}
