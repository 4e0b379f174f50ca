package tunnel

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/phone"
)

func TestAShipPassesEachCellAndLosesNoPlaneUnwarned(t *testing.T) {
	topology := smallTopology(t, &orbit.Config{})
	sky, err := topology.Sky()
	if err != nil {
		t.Fatal(err)
	}
	var track orbit.Track
	for i, c := range sky.Cells() {
		track = append(track, orbit.Fix{Position: c.Position, After: time.Duration(i) * 20 * time.Second})
	}
	track = append(track, orbit.Fix{Position: orbit.Position{LatDeg: 80}, After: time.Hour})
	v, err := NewVoyage(topology, track, 2)
	if err != nil {
		t.Fatal(err)
	}
	now := second(1)
	v.since = func(time.Time) time.Duration { return time.Duration(now) }
	var before []phone.Beacon
	visited, lingered := map[session.Cell]bool{}, false
	for now < second(1800) {
		heard, next := v.Beacons(now)
		for _, was := range before {
			if was.Until > now && !slices.ContainsFunc(heard, func(b phone.Beacon) bool { return b.Core == was.Core }) || next <= now {
				t.Fatalf("at %v the phone hears %v until %v, after %v", now, heard, next, before)
			}
		}
		if v.inCell && heard[len(heard)-1].Until != mono.Never {
			t.Fatalf("at %v the phone has no plane to go to: %v", now, heard)
		}
		visited[v.present()], lingered = true, lingered || v.inCell && len(v.lingering) > 0
		before, now = heard, next
	}
	if len(visited) != len(sky.Cells()) || !lingered || len(before) > 0 {
		t.Errorf("it has been in %d cells, has left a plane behind: %v, and hears %v near the pole", len(visited), lingered, before)
	}
}
