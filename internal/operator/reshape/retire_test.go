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

func TestAPlaneThatANodeDoesNotListIsNotTakenForEmpty(t *testing.T) {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 1, 1, 1, 1
	for want, listed := range map[string]int{"plane-1.0 does not answer": 1, "<nil>": 2} {
		f, err := layout.File()
		if err != nil {
			t.Fatal(err)
		}
		var status model.Status
		for _, core := range f.Cores[:listed] {
			status.Shards = append(status.Shards, model.ShardStatus{Core: core.Name, Leader: &admin.NodeStatus{Node: core.ID.Shard(0).Node(0)}})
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
		if err := checkEmpty(t.Context(), c, c.Topology().CoreNamed("plane-1").ShardIDs()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %d cores listed: got %v, want %s", listed, err, want)
		}
	}
}
