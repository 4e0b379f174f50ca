package shard

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
)

// newOldWorld is a world whose upgrade has not been finalised.
func newOldWorld(t *testing.T, cores ...federationtest.Core) *world {
	file := federationtest.File(1<<10, cores...)
	file.Level = 0
	return newWorldOf(t, 1, file)
}

// finalise gives the next revision, at the newest level, to some nodes.
func (w *world) finalise(nodes ...*member) {
	file := w.topology.File
	file.Revision, file.Level = file.Revision+1, level.Newest
	raised, err := federation.New(file)
	succeed(w.t, err)
	for _, m := range nodes {
		m.SetTopology(raised)
	}
}

func (w *world) wantLevel(want level.Level, nodes ...*member) {
	w.t.Helper()
	for _, m := range nodes {
		if written := contents(m.Snapshot())[0][0]; m.machine.level != want || written != byte(want) || m.machine.serving.AtLevel(level.V4) != (want >= level.V4) {
			w.t.Fatalf("%v is at level %d and writes format %d, want %d", m.id, m.machine.level, written, want)
		}
	}
}

func TestOnlyTheLogRaisesAReplicasLevelAndNothingLowersIt(t *testing.T) {
	w := newOldWorld(t, threeOnGround)
	w.wantLevel(level.V3, w.nodes...)
	leader := w.leader(firstHome)
	follower := w.nodes[(leader.id.Replica()+1)%3]
	w.finalise(follower)
	w.run(time.Second)
	w.wantLevel(level.V3, w.nodes...)

	w.finalise(leader)
	w.run(time.Second)
	w.wantLevel(level.V4, w.nodes...)

	for _, m := range w.nodes { // each comes back with the earlier file
		m.start(false)
	}
	w.run(10 * time.Second)
	w.wantLevel(level.V4, w.nodes...)
	if got := w.leader(firstHome).lead.level; got != level.V4 {
		t.Errorf("the next leader writes format %d", got)
	}
}

func TestANewFederationLogsTheNewestLevel(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	w.wantLevel(level.Newest, w.nodes...)
}
