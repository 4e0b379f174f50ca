package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

func TestStatusIsNotTheViewOfACoreThatIsCutOff(t *testing.T) {
	for _, cutOff := range []session.CoreID{1, 2} {
		layout := deploy.DefaultLayout()
		layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 2, 1, 2, 1
		f, err := layout.File()
		must(t, err)
		for _, ground := range f.Cores[:2] {
			var view model.Status
			for _, core := range f.Cores[:4] {
				shard := model.ShardStatus{Core: core.Name}
				if (core.ID == cutOff) == (ground.ID == cutOff) {
					shard.Leader = &admin.NodeStatus{Node: core.ID.Shard(0).Node(0)}
				}
				view.Shards = append(view.Shards, shard)
			}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if err := json.NewEncoder(w).Encode(view); err != nil {
					t.Error(err)
				}
			}))
			t.Cleanup(server.Close)
			ground.Shards[0].Nodes[0].API = server.Listener.Addr().String()
		}
		c := clientOfFile(t, f)
		status, err := c.Status(t.Context())
		must(t, err)
		silent := slices.DeleteFunc(status.Shards, func(s model.ShardStatus) bool { return s.Leader != nil })
		if len(silent) != 1 || silent[0].Core != f.Cores[cutOff-1].Name {
			t.Errorf("core %d is cut off, and these are called silent: %v", cutOff, silent)
		}
	}
}
