package home

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

// newCarrier returns a fixture with no subscribers, among six ground cores and some planes, which are cores 7 and on.
func newCarrier(t *testing.T, groundShards, planes int) *fixture {
	t.Helper()
	cores := slices.Concat(
		slices.Repeat([]federationtest.Core{{Kind: federation.Ground, Shards: groundShards, Replicas: 1}}, 6),
		slices.Repeat([]federationtest.Core{{Kind: federation.Plane, Shards: 1, Replicas: 1}}, planes))
	file := federationtest.File(1<<18, cores...)
	for i := range 6 {
		file.Cores[i].Pool.First = netip.AddrFrom4([4]byte{100, 64 + 4*byte(i), 0, 0})
	}
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{State: New(self, topology, [32]byte{3}, &stream.Set{}), t: t}
	f.elect(1)
	return f
}

// newcomer provisions a subscriber, and returns the claim of its attach.
func (f *fixture) newcomer(at session.ShardID, anchor session.CoreID) *Authenticated {
	row := Row(f.subscribers.rows)
	f.Provisioning.Put(&admin.Subscriber{IMSI: session.IMSI([]byte(fmt.Sprintf("00101%010d", row))), Anchor: anchor})
	id, _ := f.Authentication.Issue(&Issue{Row: row})
	return &Authenticated{SessionRequest{Row: row, ID: id, Shard: at, Attach: true}, f.subscribers.at(row).keyDigest()}
}

// arrive has the leader propose a newcomer's attach.
func (f *fixture) arrive(at session.ShardID, anchor session.CoreID) session.ID {
	a := f.newcomer(at, anchor)
	f.leader.request(&a.SessionRequest, a)
	return a.ID
}

func (f *fixture) anchorOf(id session.ID) session.ShardID {
	return f.founding.AnchorOf(f.sessions.Get(id).address)
}

func plane(n int) session.ShardID { return session.CoreID(7 + n).Shard(0) }

// fill has some phones attach at each of some shards, all chosen before any is applied, and counts them by shard and anchor.
func (f *fixture) fill(each int, shards ...session.ShardID) (byShard []map[session.ShardID]int, byAnchor map[session.ShardID]int) {
	var ids []session.ID
	for range each {
		for _, at := range shards {
			ids = append(ids, f.arrive(at, 0))
		}
	}
	f.commit()
	byAnchor = map[session.ShardID]int{}
	for range shards {
		byShard = append(byShard, map[session.ShardID]int{})
	}
	for i, id := range ids {
		byShard[i%len(shards)][f.anchorOf(id)]++
		byAnchor[f.anchorOf(id)]++
	}
	return byShard, byAnchor
}

func planes(count int) (shards []session.ShardID) {
	for n := range count {
		shards = append(shards, plane(n))
	}
	return shards
}

// The fixture is one of six homes, so it has a sixth of each footprint.
const homeFootprint = 25_000 / 6

func TestAPlanesPhonesShareOneAnchor(t *testing.T) {
	f := newCarrier(t, 1, 6)
	byPlane, byAnchor := f.fill(homeFootprint, planes(6)...)
	for n, anchors := range byPlane {
		f.require(len(anchors) == 1, "plane %d has its phones at %v", n, anchors)
	}
	f.require(len(byAnchor) >= 4, "the anchors have %v", byAnchor)
}

func TestAnAnchorNearItsCapacityIsPassedOver(t *testing.T) {
	const share = anchorSessions / 6
	f := newCarrier(t, 1, 1)
	_, byAnchor := f.fill(share+500, plane(0))
	counts := slices.Sorted(maps.Values(byAnchor))
	f.require(len(counts) == 2 && counts[1] >= share-1 && counts[1] <= share, "the anchors have %v", byAnchor)
}

func TestAnchorsThatAreAllPastItStayLevel(t *testing.T) {
	const each = 2 * anchorSessions / 6
	f := newCarrier(t, 1, 4)
	_, byAnchor := f.fill(each, planes(4)...)
	f.require(slices.Max(slices.Collect(maps.Values(byAnchor))) <= 4*each/6*110/100, "the anchors have %v", byAnchor)
}

func TestTheShardsOfAPlaneHaveDifferentAnchors(t *testing.T) {
	f, core := newCarrier(t, 1, 1), plane(0).Core()
	_, byAnchor := f.fill(10, core.Shard(0), core.Shard(1), core.Shard(2))
	f.require(len(byAnchor) == 3, "the anchors have %v", byAnchor)
}

func TestTheChoiceKeepsToTheSubscribersAnchorAndToItsOwnGround(t *testing.T) {
	f := newCarrier(t, 2, 1)
	own, used := session.CoreID(3).Shard(1), map[session.ShardID]int{}
	for range 200 {
		named, onGround := f.arrive(plane(0), 5), f.arrive(own, 0)
		f.commit()
		used[f.anchorOf(named)]++
		f.require(f.anchorOf(onGround) == own, "a phone on the ground is anchored at %v", f.anchorOf(onGround))
	}
	first, second := used[session.CoreID(5).Shard(0)], used[session.CoreID(5).Shard(1)]
	f.require(first+second == 200, "subscribers of one anchor core are at %v", used)
}

// Earlier releases logged no choice. Their entries must give the addresses that they gave then.
func TestAnAttachWithNoChoiceGetsItsServingShardsAnchor(t *testing.T) {
	f := newCarrier(t, 1, 2)
	f.arrive(plane(0), 4)
	f.commit()
	for i := range 100 {
		a := f.newcomer(plane(i%2), 0)
		f.Mobility.Authenticated(a, 0)
		want := f.Addresses.logged[1+i%2].First + session.Address(i/2)
		f.require(f.sessions.Get(a.ID).address == want, "attach %d has %v, not %v", i, f.sessions.Get(a.ID).address, want)
	}
}
