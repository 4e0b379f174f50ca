package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// The leader that is cut off still has a quorum for a while, as has one that has just been succeeded.
func TestAReadWaitsUntilItsLeaderIsConfirmed(t *testing.T) {
	w := newWorld(t, 1, threeOnGround)
	leader, answered := w.leader(firstHome), false
	w.send(leader, firstHome, admin.ListPlans{}, func(any) { answered = true })
	if w.run(5 * step); !answered {
		t.Fatal("a read takes more than a round trip")
	}
	w.lost = func(from, to session.NodeID) bool { return from == leader.id || to == leader.id }
	answered = false
	repeat := w.send(leader, firstHome, admin.ListPlans{}, func(any) { answered = true })
	for range 30 {
		w.run(100 * time.Millisecond)
		repeat()
	}
	if answered {
		t.Error("a leader that nobody has followed since answers a read")
	}
}
