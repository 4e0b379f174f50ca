package client

import (
	"net/http"
	"sync/atomic"
	"testing"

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
	dir := t.TempDir()
	_, err = deploy.Create(dir, f)
	must(t, err)
	c, err := Open(dir)
	must(t, err)
	defer c.Close()
	c.Patience = 0 // the first 503 uses it up
	must(t, c.PutPlan(t.Context(), admin.Plan{Name: "gold"}))
	if len(c.failed) != 1 {
		t.Errorf("%d nodes were asked in vain", len(c.failed))
	}
	if next := c.candidates(0)[0]; next.Core() != 2 {
		t.Errorf("the next request goes first to %v", next)
	}
}
