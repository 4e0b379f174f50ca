package shard

import (
	"slices"
	"testing"
	"time"

	"baton/internal/protocol/admin"
)

func TestALeaderThatIsWatchedTellsItsFollowersWarnings(t *testing.T) {
	w := newWorld(t, 1, threeOnGround)
	leader, warning := w.leader(firstHome), admin.Warning{Code: admin.CertificateEnds, Text: "soon"}
	follower := w.nodes[(leader.id.Replica()+1)%3]
	watch := func() []admin.FollowerWarning {
		w.ask(leader, firstHome, admin.GetStatus{})
		w.run(time.Second)
		defer w.run(time.Second)
		return w.ask(leader, firstHome, admin.GetStatus{}).(admin.NodeStatus).FollowerWarnings
	}
	follower.cfg.DescribeEdge = func(st *admin.NodeStatus) { st.Warnings = append(st.Warnings, warning) }
	if got := watch(); !slices.Equal(got, []admin.FollowerWarning{{Replica: follower.id.Replica(), Warning: warning}}) {
		t.Errorf("it tells %v", got)
	}
	follower.cfg.DescribeEdge = func(*admin.NodeStatus) {}
	if got := watch(); len(got) > 0 {
		t.Errorf("once that is mended, it tells %v", got)
	}
}
