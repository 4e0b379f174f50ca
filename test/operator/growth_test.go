package operator

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

func (s *site) newShard() federation.Shard {
	return federation.Shard{Nodes: []federation.Node{onPort(freePorts(s.t))}}
}

func TestApplyGrowsAndShrinksUnderCalls(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1", "--pool", "10.1.0.0/28")
	s.provision(40)
	bills := t.TempDir()
	s.exported(bills)
	later := time.Now().Add(time.Hour).UnixMilli()
	must(t, s.client().Announce(t.Context(), 2, []session.Move{{Cells: []session.Cell{9}, To: 1, OpensUnixMs: later, ClosesUnixMs: later}}))

	grown := s.wish(func(f *federation.File) {
		f.Cores[0].MorePools = []federation.Pool{{First: netip.MustParseAddr("10.2.0.1"), Size: 14}}
		f.Cores[0].Shards = append(f.Cores[0].Shards, s.newShard())
		f.Cores[1].Shards = append(f.Cores[1].Shards, s.newShard())
		f.Cores = append(f.Cores, federation.Core{
			ID: 4, Name: "ground-2", Kind: federation.Ground, Pool: federation.Pool{First: netip.MustParseAddr("10.3.0.1"), Size: 14}, Shards: []federation.Shard{s.newShard()},
		})
	})
	s.says(0, "Anchor 14 addresses from 10.2.0.1 at ground-1.1.", "apply", "--check", grown)
	s.says(2, "without a majority", "apply", "--without-majority", grown)
	s.killedAgainAndAgain("apply", grown)
	s.says(0, "Nothing to change.", "apply", grown)
	s.says(2, "cannot be routed to a phone", "apply", "--check", s.wish(func(f *federation.File) { // bug 625
		f.Cores[0].MorePools = append(f.Cores[0].MorePools, federation.Pool{First: netip.MustParseAddr("223.255.255.250"), Size: 14})
	}))
	if moves := s.moves("plane-1"); len(moves) != 1 || moves[0].Partial {
		t.Errorf("the plane's shards have the moves %+v", moves)
	}
	s.says(2, "can be an anchor but no home", "subscriber", "add", s.imsi(50), "--k", simK, "--opc", simOPc, "--home", "ground-2")

	// The first pool has 14 addresses.
	phones := s.street(40)
	phones.attach("plane-1")
	phones.call()
	phones.submit(2)
	for shard, leader := range s.leaders().Leaders() {
		if leader.Anchored+leader.Serving == 0 {
			t.Errorf("%v has no session", shard)
		}
	}

	shrunk := s.wish(func(f *federation.File) { f.Cores[1].Shards[1].Retire = true })
	s.says(1, "run this command again", "apply", "--wait", "1ms", shrunk)
	s.ok("apply", "--wait", "1m", shrunk)
	s.says(0, "Nothing to change.", "apply", shrunk)
	phones.noCallDropped("the retirement of a shard")
	s.says(2, "plane-1.1 has been retired for good", "apply", grown)
	if records := s.exported(bills); len(records) < 2*40 {
		t.Errorf("billing has %d records", len(records))
	}
	phones.stop()

	backup := s.backUp()
	next := s.successor(backup)
	next.ok("restore", backup)
	next.street(40).attach("plane-1")
	if restored := next.topology(); !slices.Equal(restored.Homes, s.topology().Homes) || len(restored.Cores[1].Shards) != 1 {
		t.Fatalf("the successor has the homes %v, and the plane %+v", restored.Homes, restored.Cores[1])
	}
}

func TestAShardThatCannotStartHoldsUpNoLaterChange(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	mistaken := s.wish(func(f *federation.File) {
		f.Cores[0].MorePools = []federation.Pool{{First: netip.MustParseAddr("10.2.0.1"), Size: 14}}
		f.Cores[0].Shards = append(f.Cores[0].Shards, s.newShard())
		f.Cores[1].Shards = append(f.Cores[1].Shards, s.newShard())
	})
	s.says(1, "ground-1.1.0 does not answer", "apply", "--no-start", "--wait", "1ms", mistaken)
	s.ok("apply", "--wait", "1m", "--abandon", "plane-1.1", s.wish(func(f *federation.File) {
		f.Cores[0].Shards[1] = s.newShard()
		f.Cores[1].Shards[1].Retire = true
	}))
	if l := s.topology().Layout; l.OpenRanges != 2 || !s.topology().Gone(session.CoreID(2).Shard(1)) {
		t.Errorf("the layout is %+v", l)
	}
}

func TestAPlaneLeavesASkyWithShellsAndAnotherTakesItsPlace(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	sky := write(t, "shells: [{planes: 3, satellites: 4, altitude_km: 1400, inclination_deg: 5, phasing: 1}]\nmin_elevation_deg: 10")
	s.ok("init", "--ground", "1", "--replicas", "1", "--port", fmt.Sprint(freePorts(t)), "--sky", sky,
		"--stations", write(t, "name,lat,lon\nLibreville,0.4,9.5"), "--cells", write(t, "name,lat,lon\nAccra,5.6,-0.2"))
	s.up()
	retire := func(f *federation.File) { f.Cores[2].Retire = true }
	s.says(2, `without plane-2, the cell "Accra" would have no satellite`, "apply", s.wish(retire))
	s.ok("apply", "--wait", "1m", "--abandon", "plane-2", s.wish(retire))
	s.says(1, "2 planes of 4 satellites", "sky", "report")
	s.ok("apply", "--wait", "1m", s.wish(func(f *federation.File) {
		f.Cores = append(f.Cores, federation.Core{ID: 6, Name: "plane-4", Kind: federation.Plane, Shards: []federation.Shard{s.newShard()}})
	}))
	s.says(0, "every cell, all the time", "sky", "report")
}

// Bug 989.
func TestAnAbandonedPlaneWaitsForNoOtherToDrain(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "2", "--replicas", "1", "--no-orbit")
	s.provision(1)
	s.street(1).attach("plane-2")
	s.ok("down", "plane-1")
	both := s.wish(func(f *federation.File) { f.Cores[1].Retire, f.Cores[2].Retire = true, true })
	s.says(1, "plane-2 is still draining", "apply", "--no-start", "--wait", "1ms", "--abandon", "plane-1", both)
	if kind := s.topology().Cores[1].Kind; kind != federation.Retired {
		t.Errorf("plane-1 is still a %s", kind)
	}
}

// Bug 936.
func TestAGiverKeepsItsShareOfTheFreeAddresses(t *testing.T) {
	t.Parallel()
	const fixed, free = 23, 7
	s := start(t, "--ground", "2", "--planes", "0", "--replicas", "1", "--pool", "10.1.0.0/26")
	for i := range fixed {
		s.ok("subscriber", "add", s.imsi(i), "--k", simK, "--opc", simOPc, "--home", "ground-1")
		s.desk("ground-1.0.0").gets(200, "", "PUT", "/v1/subscribers/"+s.imsi(i)+"/address", "{}")
	}
	s.ok("apply", "--wait", "1m", s.wish(func(f *federation.File) { f.Cores[0].SubscribersAt = []string{"ground-1", "ground-2"} }))
	if left := s.leaders().Shards[0].Leader.AddressesFree; left < free/2 || left > free/2+1 {
		t.Errorf("the giver keeps %d of %d free addresses", left, free)
	}
	if strings.Contains(s.ok("bundle", "--phone", "--out", "-"), "unused:") {
		t.Error("the phones' file has a key that is above its level")
	}
}
