package shard

import (
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/base/wire/wiretest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// newOldWorld is a world whose upgrade has not been finalised.
func newOldWorld(t *testing.T, cores ...federationtest.Core) *world {
	file := federationtest.File(1<<10, cores...)
	file.Level = level.Previous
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
	w.wantLevel(level.Previous, w.nodes...)
	leader := w.leader(firstHome)
	follower := w.nodes[(leader.id.Replica()+1)%3]
	w.finalise(follower)
	w.run(time.Second)
	w.wantLevel(level.Previous, w.nodes...)

	w.finalise(leader)
	w.run(time.Second)
	w.wantLevel(level.Newest, w.nodes...)

	for _, m := range w.nodes { // each comes back with the earlier file
		m.start(false)
	}
	w.run(10 * time.Second)
	w.wantLevel(level.Newest, w.nodes...)
	if got := w.leader(firstHome).lead.level; got != level.Newest {
		t.Errorf("the next leader writes format %d", got)
	}
}

func TestFinalisingLeavesNoEntryOfTheEarlierLevelOnADisk(t *testing.T) {
	w := newOldWorld(t, threeOnGround)
	w.ask(w.nodes[0], firstHome, provision)
	for snapshots := range uint64(2) {
		w.run(15 * time.Second)
		for _, m := range w.nodes {
			if got := m.Status().Counters["replica_snapshots_taken"]; got != snapshots {
				t.Errorf("%v has taken %d snapshots, and not %d", m.id, got, snapshots)
			}
		}
		w.finalise(w.nodes...)
	}
}

func TestANewFederationLogsTheNewestLevel(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	w.wantLevel(level.Newest, w.nodes...)
}

// Bug 1930.
func TestAParcelRaisesItsTakerToItsLevel(t *testing.T) {
	fragment := peer.FeedEntries.Append(nil, &peer.FormattedFragment{Format: uint8(level.V6)})
	if needed, err := checkReadable(batchOf(stream.Feed, fragment)); needed != level.V6 || err != nil {
		t.Errorf("it needs level %d: %v", needed, err)
	}
}

// Each earlier release knows so many kinds. One more at its level would be sent to it.
func TestEveryNewKindHasItsLevel(t *testing.T) {
	for name, of := range map[string]struct {
		*wire.Union
		atLevel3, atLevel4 int
	}{
		"commands": {commands, 44, 61}, "messages": {messages, 29, 41}, "feed entries": {peer.FeedEntries, 14, 19}, "reports": {peer.Reports, 9, 11},
		"counts": {peer.CountEntries, 2, 5}, "changes": {admin.Changes, 14, 23}, "answers": {admin.Answers, 6, 8},
	} {
		for _, sample := range wiretest.Samples(of.Union) {
			tag, kind := int(sample[0]), of.Decode(sample)
			if has := levelOf(of.Union, kind); (has > level.V3) != (tag >= of.atLevel3) || (has > level.V4) != (tag >= of.atLevel4) {
				t.Errorf("of the %s, %T is number %d and has level %d; add new kinds with Since", name, kind, tag, has)
			}
		}
	}
}

func TestANewKindFromTheGroundRaisesTheLevelAndOneFromAPlaneWaits(t *testing.T) {
	w := newOldWorld(t, oneOnGround, oneInOrbit)
	home, plane := w.nodes[0], w.nodes[1]
	w.lost = func(_, _ session.NodeID) bool { return true }
	counts, feed := stream.Key{Peer: plane.id.Shard(), Lane: stream.Counts}, stream.Key{Peer: firstHome, Lane: stream.Feed}

	home.Receive(plane.id, envelopeOf(batchOf(stream.Counts, peer.CountEntries.Append(nil, &text.Envelope{Body: &text.ExpireInDoubt{}}))))
	plane.Receive(home.id, envelopeOf(batchOf(stream.Feed, peer.FeedEntries.Append(nil, &peer.FormattedFragment{Format: uint8(level.V7)}))))
	w.run(time.Second)
	w.wantLevel(level.Previous, home)
	w.wantLevel(level.V7, plane)
	if home.machine.streams.Next(counts) != 0 || plane.machine.streams.Next(feed) != 1 {
		t.Error("the home has taken the plane's batch, or the plane has not taken the home's")
	}
}
