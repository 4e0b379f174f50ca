package coverage

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/quota"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/model/sgp4"
	"baton/internal/protocol/admin"
)

// leader is the leader of the first of two planes, whose satellites take turns round the equator.
type leader struct {
	topology *federation.Topology
	now      time.Time
	told     []int // how many moves each announcement had
}

func newLeader(t *testing.T, cells int) *leader {
	here := []orbit.Place{{LatDeg: new(0.0), LonDeg: new(0.0)}}
	plane := federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1}
	f := federationtest.File(16, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, plane, plane)
	f.Orbit = &orbit.Config{Start: time.Unix(1_800_000_000, 0), Fleet: make([]orbit.ListedPlane, 2), Stations: here}
	f.Orbit.SetCells(slices.Repeat(here, cells))
	for i := range 12 {
		listed := &f.Orbit.Fleet[i%2]
		listed.Satellites = append(listed.Satellites, sgp4.Elements{Catalog: i, Epoch: f.Orbit.Start, MeanMotion: 12.6, AnomalyDeg: 30 * float64(i)})
	}
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return &leader{topology: topology, now: f.Orbit.Start}
}

func (l *leader) Topology() *federation.Topology { return l.topology }

func (l *leader) Status() admin.NodeStatus {
	return admin.NodeStatus{Node: session.CoreID(2).Shard(0).Node(0), Term: 1, UnixMs: l.now.UnixMilli()}
}

func (l *leader) Call(_ context.Context, _ session.ShardID, request any) (any, error) {
	l.told = append(l.told, len(request.(admin.Announce).Moves))
	return admin.Done{}, nil
}

func TestManyMovesAreAnnouncedInParts(t *testing.T) {
	const cells = 25_000
	l := newLeader(t, cells)
	f := follower{node: l}
	for ; len(l.told) == 0; l.now = l.now.Add(time.Minute) {
		if err := f.announce(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	total := 0
	for _, moves := range l.told {
		total += moves
	}
	if want := len(f.Sky.MovesFrom(0, 0, f.until)); total != want || total < cells/2 || slices.Max(l.told) > quota.Rows {
		t.Errorf("%d moves were announced as %v", want, l.told)
	}
}

func TestALeaderWarnsHourlyOfStaleElements(t *testing.T) {
	l := newLeader(t, 1)
	var log strings.Builder
	f := follower{node: l, log: slog.New(slog.NewTextHandler(&log, nil))}
	for l.now = l.now.Add(orbit.StaleElements - 3*time.Hour); l.now.Sub(l.topology.Orbit.Start) <= orbit.StaleElements+2*time.Hour; l.now = l.now.Add(10 * time.Minute) {
		if err := f.announce(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if strings.Count(log.String(), "more than 7 days from now") != 2 {
		t.Errorf("the log has:\n%s", &log)
	}
}
