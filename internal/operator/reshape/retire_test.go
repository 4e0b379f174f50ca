package reshape

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// emptiness is checkEmpty of a core, when a node lists those leaders for ground-1 and then plane-1.
func emptiness(t *testing.T, name string, leaders ...admin.NodeStatus) error {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 1, 1, 1, 1
	f, err := layout.File()
	if err != nil {
		t.Fatal(err)
	}
	var status model.Status
	for i, core := range f.Cores[:len(leaders)] {
		leaders[i].Node = core.ID.Shard(0).Node(0)
		status.Shards = append(status.Shards, model.ShardStatus{Core: core.Name, Leader: &leaders[i]})
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if err := json.NewEncoder(w).Encode(status); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	f.Cores[0].Shards[0].Nodes[0].API = server.Listener.Addr().String()
	dir := t.TempDir()
	if _, err := deploy.Create(dir, f); err != nil {
		t.Fatal(err)
	}
	c, err := client.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return checkEmpty(t.Context(), c, c.Topology().CoreNamed(name).ShardIDs())
}

func TestAPlaneThatANodeDoesNotListIsNotTakenForEmpty(t *testing.T) {
	for want, listed := range map[string]int{"plane-1.0 does not answer": 1, "<nil>": 2} {
		if err := emptiness(t, "plane-1", make([]admin.NodeStatus, listed)...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %d cores listed: got %v, want %s", listed, err, want)
		}
	}
}

// Bug 774. The first home sends the applications' texts on, also once it is retired.
func TestOnlyAPlanesDrainWaitsForItsOutbox(t *testing.T) {
	busy := admin.NodeStatus{OutboxRecords: 3}
	for core, want := range map[string]string{"plane-1": "3 usage records are left", "ground-1": "<nil>"} {
		if err := emptiness(t, core, busy, busy); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", core, err, want)
		}
	}
}
