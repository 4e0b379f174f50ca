package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestALeaderThatResignsHasASuccessorWithinAFewRoundTrips(t *testing.T) {
	w := newWorld(t, 1, threeOnGround)
	old := w.leader(firstHome)
	if follower := w.nodes[(old.id.Replica()+1)%3]; follower.Resign() || !old.Resign() {
		t.Fatal("only the leader has something to pass on")
	}
	w.run(50 * time.Millisecond)
	w.lost = func(from, to session.NodeID) bool { return from == old.id || to == old.id }
	w.run(20 * time.Millisecond)
	if w.leader(firstHome) == old {
		t.Error("it still leads")
	}
	if newWorld(t, 1, oneOnGround).nodes[0].Resign() {
		t.Error("a lone replica waits for a successor")
	}
}
