package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

// withoutAppends is a leader's network, on which one follower gets heartbeats and no entries.
type withoutAppends struct {
	*member
	follower session.NodeID
}

func (n withoutAppends) ToNode(to session.NodeID, bulk bool, msg []byte) {
	if !bulk || to != n.follower {
		n.member.ToNode(to, bulk, msg)
	}
}

func TestAReplicaThatCannotFollowTheLogDoesNotFillItWithRepeats(t *testing.T) {
	w := newBilledWorld(t)
	from := w.follower()
	leader := w.leader(servingPlane)
	leader.cfg.Network = withoutAppends{leader, from.id}
	before := leader.post.logWrites
	from.read(homeA, 7, 5000)
	w.run(time.Minute)
	if writes := leader.post.logWrites - before; writes > 40 {
		t.Errorf("one reading has cost %d log entries", writes)
	}
	leader.cfg.Network = leader
	w.run(3 * time.Second)
	if _, down := w.exported(homeA); down != 5000 || !from.ReadingsSaved() {
		t.Errorf("%d bytes are billed; it knows that they are saved: %v", down, from.ReadingsSaved())
	}
}
