package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// ailing answers for a federation in which each shard's first node is dead, its second leads, and its third's API is out of reach.
// The last core is silent, so a gathered status takes as long as a ground node waits for one.
type ailing struct{ *federation.Topology }

func (f ailing) RoundTrip(r *http.Request) (*http.Response, error) {
	leaderOf := func(shard session.ShardID) *admin.NodeStatus {
		return &admin.NodeStatus{Node: shard.Node(1), Leader: 1, Forwarding: true, ReplicasUp: []bool{false, true, true}}
	}
	var status model.Status
	var answer any
	for _, core := range f.Cores[:3] {
		leader := leaderOf(core.ID.Shard(0))
		status.Shards = append(status.Shards, model.ShardStatus{Leader: leader})
		if f.Node(leader.Node).API == r.URL.Host {
			answer = leader
		}
	}
	status.Shards = append(status.Shards, model.ShardStatus{Error: "silent"})
	if answer == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if r.URL.Path == "/v1/status" {
		time.Sleep(1500 * time.Millisecond)
		answer = status
	}
	body, err := json.Marshal(answer)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func clientOfLayout(t *testing.T, layout deploy.Layout) *Client {
	t.Helper()
	f, err := layout.File()
	must(t, err)
	dir := t.TempDir()
	_, err = deploy.Create(dir, f)
	must(t, err)
	c, err := Open(dir)
	must(t, err)
	return c
}

func TestARollCallsWaitsDoNotAddUp(t *testing.T) {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 2, 1, 2, 3
	c := clientOfLayout(t, layout)
	c.http.Transport = ailing{c.Topology()}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		status, answers, err := c.RollCall(t.Context())
		must(t, err)
		if took := time.Since(began); took >= 2*time.Second {
			t.Errorf("it took %v", took)
		}
		if len(status.Leaders()) != 3 || len(answers) != 6 {
			t.Fatalf("%d leaders and %d nodes that they hear; want 3 and 6", len(status.Leaders()), len(answers))
		}
		for _, a := range answers {
			if answered := a.Err == nil && a.Node == a.ID; answered != (a.ID.Replica() == 1) {
				t.Errorf("%v answers as %v, with %v", a.ID, a.Node, a.Err)
			}
		}
	})
}
