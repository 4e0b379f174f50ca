package client

import (
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

func TestACoreThatIsCutOffIsAskedOnce(t *testing.T) {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 2, 1, 0, 3
	f, err := layout.File()
	must(t, err)
	var cutOff, well atomic.Int32
	for i := range 3 {
		f.Cores[0].Shards[0].Nodes[i].API = answering(t, http.StatusServiceUnavailable, &cutOff)
		f.Cores[1].Shards[0].Nodes[i].API = answering(t, http.StatusOK, &well)
	}
	c := clientOfFile(t, f)
	c.Patience = 0 // the first 503 uses it up
	must(t, c.PutPlan(t.Context(), admin.Plan{Name: "gold"}))
	if len(c.failed) != 1 {
		t.Errorf("%d nodes were asked in vain", len(c.failed))
	}
	if next := c.candidates(0)[0]; next.Core() != 2 {
		t.Errorf("the next request goes first to %v", next)
	}
}

func TestACoreThatIsSilentIsLeftAfterTwoNodes(t *testing.T) {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 2, 2, 0, 3
	f, err := layout.File()
	must(t, err)
	var well atomic.Int32
	for i := range 6 {
		paused, err := net.Listen("tcp", "127.0.0.1:0") // the kernel accepts, and nobody answers
		must(t, err)
		t.Cleanup(func() { must(t, paused.Close()) })
		f.Cores[0].Shards[i/3].Nodes[i%3].API = paused.Addr().String()
		f.Cores[1].Shards[i/3].Nodes[i%3].API = answering(t, http.StatusOK, &well)
	}
	c := clientOfFile(t, f)
	must(t, c.PutPlan(t.Context(), admin.Plan{Name: "gold"}))
	asked := slices.DeleteFunc(slices.Collect(maps.Keys(c.failed)), func(n session.NodeID) bool { return n.Core() != 1 })
	if len(asked) != silentNodes {
		t.Errorf("%v were asked in vain", asked)
	}
}
