package home

import (
	"fmt"
	"math/rand/v2"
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
	topology, err := federation.New(federationtest.File(65000, cores...))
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
	f.Put(&admin.Subscriber{IMSI: session.IMSI([]byte(fmt.Sprintf("00101%010d", row))), Anchor: anchor})
	id, _ := f.Issue(&Issue{Row: row})
	return &Authenticated{Claim{Row: row, ID: id, Shard: at, Attach: true}, f.subscribers.at(row).keyDigest()}
}

// arrive has the leader propose a newcomer's attach.
func (f *fixture) arrive(at session.ShardID, anchor session.CoreID) session.ID {
	a := f.newcomer(at, anchor)
	f.leader.claim(&a.Claim, a)
	return a.ID
}

func (f *fixture) anchorOf(id session.ID) session.ShardID {
	return f.grounds.AnchorOf(f.sessions.Get(id).address)
}

func plane(n int) session.ShardID { return session.CoreID(7 + n).Shard(0) }

func TestTheBusiestAnchorHasAQuarterOverTheMeanAtMost(t *testing.T) {
	type footprint struct{ phones, percentInCalls int }
	everySixthIsBusy := func(n int) footprint { return footprint{200, []int{30, 4, 4, 4, 4, 4}[n%6]} }
	for _, c := range []struct {
		name                 string
		groundShards, planes int
		of                   func(plane int) footprint
	}{
		{"one plane", 1, 1, func(int) footprint { return footprint{4000, 100} }},
		{"every sixth plane has most of the calls", 1, 40, everySixthIsBusy},
		{"every sixth plane has most of the phones", 1, 40, func(n int) footprint { return footprint{[]int{700, 50, 50, 50, 50, 50}[n%6], 10} }},
		{"neighbours have most of the calls", 2, 40, func(n int) footprint { return footprint{120, []int{30, 4, 4, 4}[n/10]} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newCarrier(t, c.groundShards, c.planes)
			var planes []int
			for n := range c.planes {
				planes = append(planes, slices.Repeat([]int{n}, c.of(n).phones)...)
			}
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(planes), func(i, j int) { planes[i], planes[j] = planes[j], planes[i] })
			calls, all, most := map[session.ShardID]int{}, 0, 0
			for rush := range slices.Chunk(planes, 1500) { // all chosen before any is applied
				var ids []session.ID
				for _, n := range rush {
					ids = append(ids, f.arrive(plane(n), 0))
				}
				f.commit()
				for i, id := range ids {
					weight := c.of(rush[i]).percentInCalls
					calls[f.anchorOf(id)] += weight
					all, most = all+weight, max(most, calls[f.anchorOf(id)])
				}
			}
			f.require(4*most*len(f.grounds.GroundShards) <= 5*all, "the anchors have %v", calls)
		})
	}
}

func TestMostOfAPlanesPhonesShareAFewAnchors(t *testing.T) {
	const planes, each = 40, 120
	f, ids := newCarrier(t, 2, planes), make([][]session.ID, planes)
	for range each {
		for n := range planes {
			ids[n] = append(ids[n], f.arrive(plane(n), 0))
		}
	}
	f.commit()
	var shared int
	for n := range planes {
		byAnchor := make([]int, len(f.grounds.GroundShards))
		for _, id := range ids[n] {
			byAnchor[slices.Index(f.grounds.GroundShards, f.anchorOf(id))]++
		}
		slices.Sort(byAnchor)
		for _, count := range byAnchor[len(byAnchor)-4:] {
			shared += count
		}
	}
	f.require(shared >= planes*each*95/100, "only %d of %d phones are on their planes' four busiest anchors", shared, planes*each)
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
	f.require(first+second == 200 && min(first, second) >= 75, "subscribers of one anchor core are at %v", used)
}

// Earlier releases logged no choice. Their entries must give the addresses that they gave then.
func TestAnAttachWithNoChoiceGetsItsServingShardsAnchor(t *testing.T) {
	f := newCarrier(t, 1, 2)
	f.arrive(plane(0), 4)
	f.commit()
	for i := range 100 {
		a := f.newcomer(plane(i%2), 0)
		f.Authenticated(a, 0)
		want := f.pools[1+i%2].First + session.Address(i/2)
		f.require(f.sessions.Get(a.ID).address == want, "attach %d has %v, not %v", i, f.sessions.Get(a.ID).address, want)
	}
}

func TestAFewPhonesShareOneAnchor(t *testing.T) {
	f, used := newCarrier(t, 1, 1), map[session.ShardID]int{}
	for range 300 {
		id := f.arrive(plane(0), 0)
		f.commit()
		used[f.anchorOf(id)]++
	}
	f.require(len(used) == 1, "they are at %v", used)
}
