package admin_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestUnsoundNamesTheCause(t *testing.T) {
	for _, c := range []struct {
		spoil func(*admin.NodeStatus)
		want  [3]string // of each replica, as replica 0 judges it
	}{
		{func(*admin.NodeStatus) {}, [3]string{}},
		{func(s *admin.NodeStatus) { s.DisksStuck = []int{0, 2} }, [3]string{"disk", "", "disk"}},
		{func(s *admin.NodeStatus) { s.Behind = []int{1} }, [3]string{"", "catching up", ""}},
		{func(s *admin.NodeStatus) { s.VotedOut = []int{1} }, [3]string{"", "does not vote", ""}},
		{func(s *admin.NodeStatus) { s.ReplicasUp, s.VotedOut = []bool{true, false, false}, []int{2} }, [3]string{"majority", "is down", "voted out"}},
		{func(s *admin.NodeStatus) { s.Suspect = true }, [3]string{"recovering"}},
		{func(s *admin.NodeStatus) { s.Leader = -1 }, [3]string{"no leader"}},
		{func(s *admin.NodeStatus) { s.Forwarding = false }, [3]string{"lease"}},
	} {
		s := admin.NodeStatus{Node: session.CoreID(1).Shard(0).Node(0), Forwarding: true, ReplicasUp: []bool{true, true, true}}
		c.spoil(&s)
		for r, want := range c.want {
			if err := s.Unsound(r); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%v: of replica %d it says %v", c.want, r, err)
			}
		}
	}
}
