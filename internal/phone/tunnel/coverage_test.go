package tunnel

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/model/sgp4"
	"baton/internal/phone"
)

func second(s float64) mono.Time { return mono.Time(s * float64(time.Second)) }

func alone(core session.CoreID) []phone.Beacon {
	return []phone.Beacon{{Core: core, Until: mono.Never}}
}

func moving(from, to session.CoreID, closes mono.Time) []phone.Beacon {
	return []phone.Beacon{{Core: from, Until: closes}, {Core: to, Until: mono.Never}}
}

func TestATourKeepsItsScheduleAndCanBeSteered(t *testing.T) {
	tour, err := NewTour([]session.CoreID{3, 4}, 10*time.Second, 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		at    float64
		steer session.CoreID
		want  []phone.Beacon
	}{
		{at: 1, want: alone(3)},
		{at: 10.9, want: alone(3)},
		{at: 11, want: moving(3, 4, second(13))},
		{at: 12, steer: 1, want: moving(3, 4, second(13))},
		{at: 13, want: moving(4, 1, second(15))},
		{at: 15, steer: 1, want: alone(1)},
		{at: 25, want: moving(1, 3, second(27))},
	} {
		if step.steer != 0 {
			tour.Steer(step.steer)
		}
		if got, next := tour.Beacons(second(step.at)); !slices.Equal(got, step.want) || next <= second(step.at) {
			t.Fatalf("at %v s the phone hears %v until %v, want %v", step.at, got, next, step.want)
		}
	}
}

func TestATourRefusesMovesThatWouldOverlap(t *testing.T) {
	if _, err := NewTour([]session.CoreID{3, 4}, time.Second, 2*time.Second); err == nil {
		t.Error("a move every second, each lasting two, was accepted")
	}
}

// smallTopology has a ground core, a gateway and three planes.
func smallTopology(t *testing.T, sky *orbit.Config) *federation.Topology {
	f := federation.File{Format: federation.Format, MCC: "001", MNC: "01", HomePublicKey: strings.Repeat("01", 32), Lease: time.Minute, Orbit: sky, Cores: []federation.Core{
		{Name: "ground", Kind: federation.Ground, Pool: federation.Pool{First: netip.MustParseAddr("100.64.0.2"), Size: 6}},
		{Name: "gateway", Kind: federation.Gateway, Routes: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("192.0.2.0/24")}},
		{Name: "a", Kind: federation.Plane}, {Name: "b", Kind: federation.Plane}, {Name: "c", Kind: federation.Plane},
	}}
	for i := range f.Cores {
		node := federation.Node{Address: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(7000+i))}
		f.Cores[i].ID, f.Cores[i].Shards = session.CoreID(i+1), []federation.Shard{{Nodes: []federation.Node{node}}}
	}
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return topology
}

func TestTheSkyPassesACellFromPlaneToPlane(t *testing.T) {
	coverage, err := UnderSky(smallTopology(t, &orbit.Config{}), 5)
	if err != nil {
		t.Fatal(err)
	}
	var now mono.Time
	coverage.(*underSky).since = func(time.Time) time.Duration { return time.Duration(now) }
	heard, next := coverage.Beacons(now)
	visited := map[session.CoreID]bool{}
	for range 12 {
		last := heard[len(heard)-1].Core
		now = next
		if heard, next = coverage.Beacons(now); heard[0].Core != last || next <= now || heard[len(heard)-1].Until != mono.Never {
			t.Fatalf("after core %d, at %v, the phone hears %v until %v", last, now, heard, next)
		}
		visited[last] = true
	}
	if len(visited) != 3 || !visited[3] || !visited[4] || !visited[5] {
		t.Errorf("the cell was covered by %v, want the three planes", visited)
	}
}

func TestThePhonesSkyLosesAndGainsPlanes(t *testing.T) {
	old := smallTopology(t, &orbit.Config{})
	coverage, err := UnderSky(old, 5)
	if err != nil {
		t.Fatal(err)
	}
	f := old.Clone()
	f.Cores[3].Kind, f.Cores[3].Shards = federation.Retired, nil
	next, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	sky := coverage.(*underSky)
	if !sky.Follow(next) || !slices.Equal(sky.planes, []session.CoreID{3, 5}) {
		t.Errorf("the sky has the planes %v", sky.planes)
	}
	if !sky.Follow(old) || !slices.Equal(sky.planes, []session.CoreID{3, 4, 5}) {
		t.Errorf("with a plane added, the sky has %v", sky.planes)
	}
}

func TestTheSkyRefusesWhatItLacks(t *testing.T) {
	if _, err := UnderSky(smallTopology(t, nil), 0); err == nil {
		t.Error("a federation without an orbit gave coverage")
	}
	if _, err := UnderSky(smallTopology(t, &orbit.Config{}), 1000); err == nil {
		t.Error("a cell that does not exist has coverage")
	}
}

func TestAPhoneHearsEachPlaneOnceAndNothingInAGap(t *testing.T) {
	here := []orbit.Place{{LatDeg: new(30.0), LonDeg: new(0.0)}}
	shell := orbit.Shell{Planes: 3, Satellites: 30, AltitudeKm: 780, InclinationDeg: new(53.0)}
	coverage, err := UnderSky(smallTopology(t, &orbit.Config{Shells: []orbit.Shell{shell}, Cells: here, Stations: here}), 0)
	if err != nil {
		t.Fatal(err)
	}
	var now mono.Time
	coverage.(*underSky).since = func(time.Time) time.Duration { return time.Duration(now) }
	seen := map[int]bool{}
	for now < mono.Time(24*time.Hour) {
		heard, next := coverage.Beacons(now)
		if next <= now || len(heard) > 2 || len(heard) == 2 && heard[0].Core == heard[1].Core {
			t.Fatalf("at %v the phone hears %v until %v", now, heard, next)
		}
		seen[len(heard)], now = true, next
	}
	if !seen[0] || !seen[1] {
		t.Errorf("the numbers of planes heard were %v", seen)
	}
}

// Bug 329.
func TestAPhoneKeepsItsPlaneWhileTheRingIsSpacedAnewAndPassesIntoNoneThatRetires(t *testing.T) {
	const retiring = 4
	whole := smallTopology(t, &orbit.Config{})
	f := whole.Clone()
	f.Cores[retiring-1].Retire = true
	less, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range [][2]*federation.Topology{{whole, less}, {less, whole}} {
		for cell := range session.Cell(20) {
			coverage, err := UnderSky(change[0], cell)
			if err != nil {
				t.Fatal(err)
			}
			var now mono.Time
			coverage.(*underSky).since = func(time.Time) time.Duration { return time.Duration(now) }
			heard, _ := coverage.Beacons(now)
			own := heard[0].Core
			for coverage.Follow(change[1]); now < mono.Time(time.Hour); {
				heard, next := coverage.Beacons(now)
				if now < mono.Time(settleAfter) && !slices.ContainsFunc(heard, func(b phone.Beacon) bool { return b.Core == own }) {
					t.Fatalf("at %v cell %d has lost core %d: %v", now, cell, own, heard)
				}
				if change[1] == less && slices.Contains(heard, phone.Beacon{Core: retiring, Until: mono.Never}) || now >= mono.Time(settleAfter) && len(heard) > 2 {
					t.Fatalf("at %v cell %d hears %v", now, cell, heard)
				}
				now = next
			}
		}
	}
}

func TestAPhoneKeepsItsPlaneWhenTheSatellitesGetNewElements(t *testing.T) {
	flying := func(aheadDeg float64) *federation.Topology {
		here := []orbit.Place{{LatDeg: new(0.0), LonDeg: new(0.0)}}
		sky := &orbit.Config{Start: time.Unix(1_800_000_000, 0), Fleet: make([]orbit.ListedPlane, 3), Cells: here, Stations: here}
		for i := range 12 {
			plane := &sky.Fleet[i%3]
			plane.Satellites = append(plane.Satellites, sgp4.Elements{Catalog: i, Epoch: sky.Start, MeanMotion: 12.6, AnomalyDeg: 30*float64(i) - aheadDeg})
		}
		topology := *smallTopology(t, sky)
		topology.Level = level.V4
		return &topology
	}
	coverage, err := UnderSky(flying(0), 0)
	if err != nil {
		t.Fatal(err)
	}
	coverage.(*underSky).since = func(time.Time) time.Duration { return 0 }
	before, _ := coverage.Beacons(0)
	newer := flying(30)
	coverage.Prepare(newer)
	prepared := coverage.(*underSky).prepared.Load().sky
	coverage.Follow(newer)
	if coverage.(*underSky).sky != prepared {
		t.Error("the sky was laid out again on the phone's loop")
	}
	after, _ := coverage.Beacons(0)
	if after[0].Core == before[0].Core || !slices.ContainsFunc(after, func(b phone.Beacon) bool { return b.Core == before[0].Core }) {
		t.Errorf("the phone heard %v, and now hears %v", before, after)
	}
}
