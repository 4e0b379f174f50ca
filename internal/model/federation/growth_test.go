package federation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

// announced returns the revision that `baton apply` would first write for an edit, as a node would read it.
func announced(old *federation.Topology, edit func(*federation.File)) (*federation.Topology, error) {
	f := old.Clone()
	edit(&f)
	f.KeepOrbitalPlanes(old)
	if err := f.Announce(old); err != nil {
		return nil, err
	}
	return published(old, f)
}

func published(old *federation.Topology, f federation.File) (*federation.Topology, error) {
	f.Revision = old.Revision + 1
	text, err := yamlfile.Encode(f)
	if err != nil {
		return nil, err
	}
	next, err := federation.Parse("next.yaml", text)
	if err != nil {
		return nil, err
	}
	return next, next.Succeeds(old)
}

// applied takes an edit through all its steps.
func applied(t *testing.T, old *federation.Topology, edit func(*federation.File)) *federation.Topology {
	t.Helper()
	next, err := announced(old, edit)
	if err != nil {
		t.Fatal(err)
	}
	if f := next.Clone(); f.Open() {
		next, err = published(next, f)
	}
	if err == nil && len(next.ClosedShards()) > 0 {
		f := next.Clone()
		f.RemoveClosed(next.ClosedShards())
		next, err = published(next, f)
	}
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func growEveryWay(f *federation.File) {
	federationtest.AddShard(f, 1, 3)
	federationtest.AddPool(f, 1, 200)
	f.Cores[1].Pool.Size += 77
	federationtest.AddShard(f, 3, 3)
	federationtest.AddCore(f, federationtest.Core{Kind: federation.Ground, Shards: 2, Replicas: 3}, 101)
}

func numbered(i int) session.IMSI { return session.IMSI([]byte(fmt.Sprintf("00101%010d", i))) }

func TestSlotsPutEachSubscriberWhereTheHashDid(t *testing.T) {
	for shards := 1; shards <= federation.MaxShards; shards++ {
		topology := topologyOf(t, federationtest.File(1000, federationtest.Core{Kind: federation.Ground, Shards: shards, Replicas: 1}))
		for i := range 200 {
			if got, want := topology.HomeShard(1, numbered(i)).Index(), int(uint32(numbered(i).Hash())%uint32(shards)); got != want {
				t.Fatalf("of %d shards, %v is at %d and was at %d", shards, numbered(i), got, want)
			}
		}
	}
}

func TestGrowthMovesNoSubscriberAndNoAddress(t *testing.T) {
	old := topologyOf(t, sample())
	closed, err := announced(old, growEveryWay)
	if err != nil {
		t.Fatal(err)
	}
	grown := applied(t, applied(t, old, growEveryWay), growEveryWay)
	if grown.Fingerprint() != old.Fingerprint() || !slices.Equal(grown.Homes, old.Homes) {
		t.Errorf("the fingerprint or the homes have changed: %v", grown.Homes)
	}
	for i := range 1000 {
		imsi := numbered(i)
		if grown.HomeShard(grown.DefaultHome(imsi), imsi) != old.HomeShard(old.DefaultHome(imsi), imsi) {
			t.Fatalf("%v has another home", imsi)
		}
	}
	allocators := map[session.Address]int{}
	for _, home := range old.Homes {
		had, has := old.HomeLayout(home).Blocks, grown.HomeLayout(home).Blocks
		if !slices.Equal(has[:len(had)], had) || !slices.Equal(grown.FoundingLayout(home).Blocks, had) || !slices.Equal(closed.HomeLayout(home).Blocks, had) {
			t.Errorf("%v had %v, and has %v", home, had, has)
		}
		for _, block := range has {
			for a := block.First; block.Contains(a); a++ {
				allocators[a]++
				if grown.AnchorOf(a) != block.Anchor {
					t.Fatalf("%v is routed to %v, and its home says %v", a, grown.AnchorOf(a), block.Anchor)
				}
			}
		}
	}
	for _, c := range grown.Cores {
		for _, pool := range c.Pools() {
			for a := pool.Block().First; pool.Block().Contains(a); a++ {
				if allocators[a] != 1 || grown.AnchorOf(a).Core() != c.ID {
					t.Fatalf("%v has %d allocators, and the anchor %v", a, allocators[a], grown.AnchorOf(a))
				}
			}
		}
	}
}

func TestWhatGrowthRefuses(t *testing.T) {
	retire := func(f *federation.File) { f.Cores[2].Shards[1].Retire = true }
	old := applied(t, applied(t, topologyOf(t, sample()), growEveryWay), retire)
	for refusal, edit := range map[string]func(*federation.File){
		"the pool of ground-1 cannot change":   func(f *federation.File) { f.Cores[0].MorePools = nil },
		"the pool of ground-2 cannot change":   func(f *federation.File) { f.Cores[1].Pool.Size-- },
		"overlaps":                             func(f *federation.File) { f.Cores[1].MorePools = f.Cores[0].MorePools },
		"the weight of ground-1":               func(f *federation.File) { f.Cores[0].Weight = 9 },
		"shard of ground-1 cannot change":      func(f *federation.File) { f.Cores[0].Shards = f.Cores[0].Shards[:3] },
		"ground-5 cannot be removed":           func(f *federation.File) { f.Cores = f.Cores[:4] },
		"a shard of plane-3 cannot be deleted": func(f *federation.File) { f.Cores[2].Shards = f.Cores[2].Shards[:1] },
		"has been retired for good":            func(f *federation.File) { f.Cores[2].Shards[1] = sample().Cores[2].Shards[1] },
		"needs a shard that is not to be retired": func(f *federation.File) {
			f.Cores[4].Shards[0].Retire, f.Cores[4].Shards[1].Retire = true, true
		},
		"only the shards of a plane or a ground core": func(f *federation.File) { f.Cores[3].Shards[0].Retire = true },
		"append a shard of the new size":              func(f *federation.File) { f.Cores[0].Shards[0].Nodes = f.Cores[0].Shards[0].Nodes[:1] },
		"is no ground core":                           func(f *federation.File) { f.Cores[0].AddressesAt = []string{"plane-3"} },
		"only a ground core has addresses":            func(f *federation.File) { f.Cores[2].AddressesAt = []string{"ground-1"} },
		"can hold no addresses":                       func(f *federation.File) { f.Cores[0].AddressesAt, f.Cores[1].Retire = []string{"ground-2"}, true },
	} {
		if _, err := announced(old, edit); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("got %v, want %q", err, refusal)
		}
	}
}

func TestARefoundedFederationKeepsItsHomes(t *testing.T) {
	grown := applied(t, topologyOf(t, sample()), growEveryWay)
	same, repooled := grown.Clone(), grown.Clone()
	repooled.Cores[0].MorePools = nil
	same.Refound()
	repooled.Refound()
	home := grown.Homes[0]
	if next := topologyOf(t, same); !slices.Equal(next.Blocks(home), grown.Blocks(home)) {
		t.Errorf("with the same pools, a home has %v", next.Blocks(home))
	}
	next := topologyOf(t, repooled)
	if !slices.Equal(next.Homes, grown.Homes) || len(next.Blocks(home)) != len(next.GroundShards) || len(next.FoundingLayout(home).Blocks) > 0 {
		t.Errorf("with other pools, it has the homes %v and the blocks %v", next.Homes, next.Blocks(home))
	}
	applied(t, next, growEveryWay)
}

func TestRetiringAPlaneOfAShellMovesNoOther(t *testing.T) {
	plane := federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1}
	f := federationtest.File(8, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, plane, plane, plane, plane)
	places := []orbit.Place{{LatDeg: new(0.0), LonDeg: new(0.0)}}
	f.Orbit = &orbit.Config{Shells: []orbit.Shell{{Planes: 4, Satellites: 9, AltitudeKm: 800, InclinationDeg: new(50.0)}}, Cells: places, Stations: places}
	old := topologyOf(t, f)
	outagesOf := func(t *federation.Topology) map[session.CoreID]string {
		sky, err := t.Sky()
		if err != nil {
			panic(err)
		}
		outages := map[session.CoreID]string{}
		for i, core := range t.Flying() {
			outages[core] = fmt.Sprint(sky.PlaneOutages(i, 0, 12*time.Hour))
		}
		return outages
	}
	leaving := applied(t, old, func(f *federation.File) { f.Cores[2].Retire = true })
	gone := leaving.Clone()
	gone.BuryCore(3)
	replaced := applied(t, topologyOf(t, gone), func(f *federation.File) { federationtest.AddCore(f, plane, 0) })
	if !slices.Equal(leaving.Flying(), []session.CoreID{2, 4, 5}) || !slices.Equal(replaced.Flying(), []session.CoreID{2, 7, 4, 5}) {
		t.Fatalf("%v fly, and then %v", leaving.Flying(), replaced.Flying())
	}
	was, is := outagesOf(old), outagesOf(leaving)
	if is[4] != was[4] || is[5] != was[5] || was[4] == was[3] || outagesOf(replaced)[7] != was[3] {
		t.Errorf("the planes lost their feeders at %v, and do at %v", was, is)
	}
}
