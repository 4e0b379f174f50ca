package reshape

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// moveBeside returns why the third node of a home may not move yet, beside a second that may be copying histories, and has no API.
func moveBeside(t *testing.T, copying bool) error {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	layout, dir := deploy.DefaultLayout(), t.TempDir()
	layout.Grounds, layout.Planes = 1, 1
	f, err := layout.File()
	must(err)
	leader := admin.NodeStatus{Node: f.Cores[0].ID.Shard(0).Node(0), Forwarding: true, ReplicasUp: []bool{true, true, true}}
	for replica := range 3 {
		api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			var answer any = model.Status{Shards: []model.ShardStatus{{Leader: &leader}}}
			if strings.HasSuffix(request.URL.Path, "/backfill") {
				answer = map[string]bool{"copies_histories": copying && strings.Contains(request.URL.Path, "ground-1.0.1")}
			}
			must(json.NewEncoder(w).Encode(answer))
		}))
		t.Cleanup(api.Close)
		f.Cores[0].Shards[0].Nodes[replica].API = api.Listener.Addr().String()
	}
	f.Cores[0].Shards[0].Nodes[1].API = ""
	_, err = deploy.Create(dir, f)
	must(err)
	c, err := client.Open(dir)
	must(err)
	defer c.Close()
	moved := c.Topology().Clone()
	moved.Cores[0].Shards[0].Nodes[2].Incarnation++
	wish, err := federation.New(moved)
	must(err)
	r := Reshaper{Client: c, Machine: &deploy.Machine{Dir: dir, Topology: c.Topology(), Prober: c}, Say: t.Logf}
	_, _, err = r.nextStep(t.Context(), wish)
	return err
}

// Bug 1452.
func TestNoNodeMovesWhileAPeerCopiesHistories(t *testing.T) {
	for copying, want := range map[bool]string{true: "still copying", false: "<nil>"} {
		if err := moveBeside(t, copying); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
