package api

import (
	"net/http"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

func TestStatusWarnsOfAMoveAtWhicheverStepApplyWasKilled(t *testing.T) {
	for what, wish := range map[string]func(*federation.Core){
		"subscribers": func(c *federation.Core) { c.SubscribersAt = []string{"ground-1.1"} },
		"addresses":   func(c *federation.Core) { c.AddressesAt = []string{"ground-1.1"} },
	} {
		f := newFixture(t, "ground-1.0.0")
		f.leader = func(shard session.ShardID) admin.NodeStatus { return admin.NodeStatus{Node: shard.Node(0)} }
		status := func() string { return f.do(access.Reader, http.MethodGet, "/v1/status", "").Body.String() }
		before, file, steps := status(), f.topology.Clone(), 0
		wish(&file.Cores[0])
		for unfinished := true; unfinished; steps++ {
			var err error
			f.topology, err = federation.New(file)
			must(t, err)
			file, unfinished = f.topology.NextMoveStep()
			if warnings := strings.Count(status(), "a move of its "+what); (warnings == 1) != unfinished {
				t.Errorf("after %d steps it warns %d times of a move of %s", steps, warnings, what)
			}
		}
		if steps < 4 || strings.Contains(before+status(), "move_unfinished") {
			t.Errorf("a move of %s took %d steps, from %s to %s", what, steps, before, status())
		}
	}
}
