package reshape

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

func smallFile(t *testing.T) federation.File {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 1, 1, 1, 1
	f, err := layout.File()
	if err != nil {
		t.Fatal(err)
	}
	f.Orbit = nil
	return f
}

// clientAnswered returns a client of a federation whose first node gives every request one answer.
func clientAnswered(t *testing.T, f federation.File, answer any) *client.Client {
	return clientServed(t, f, func(*http.Request) any { return answer })
}

func clientServed(t *testing.T, f federation.File, answer func(*http.Request) any) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := json.NewEncoder(w).Encode(answer(request)); err != nil {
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
	return c
}

// emptiness is checkEmpty of a core, when a node lists those leaders for ground-1 and then plane-1.
func emptiness(t *testing.T, name string, leaders ...admin.NodeStatus) error {
	f := smallFile(t)
	var status model.Status
	for i, core := range f.Cores[:len(leaders)] {
		leaders[i].Node = core.ID.Shard(0).Node(0)
		status.Shards = append(status.Shards, model.ShardStatus{Core: core.Name, Leader: &leaders[i]})
	}
	c := clientAnswered(t, f, status)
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

// Bug 821.
func TestAShardThatOnlyAnswersReckoningsIsEmpty(t *testing.T) {
	for records, empty := range map[int]bool{2: true, 3: false} {
		leader := admin.NodeStatus{OutboxRecords: records, OutboxAnswers: 2}
		if err := emptiness(t, "plane-1", leader, leader); (err == nil) != empty {
			t.Errorf("with two answers among %d records: %v", records, err)
		}
	}
}

// Bug 822.
func TestACoreIsNotDrainedWhilePhonesAreToMoveToIt(t *testing.T) {
	f := smallFile(t)
	c := clientAnswered(t, f, map[string]any{"moves": []model.Move{{To: "plane-1"}}})
	c.Topology().CoreNamed("plane-1").Retire = true
	r := &Reshaper{Client: c, Machine: &deploy.Machine{}, Say: t.Logf}
	if err := r.drainCores(t.Context()); !strings.Contains(fmt.Sprint(err), "baton moves withdraw ground-1 --to plane-1") {
		t.Errorf("got %v", err)
	}
}

// Bug 822. An empty core takes phones until it is told that it is going.
func TestOnlyTheDrainBeforeACoresRemovalIsItsLast(t *testing.T) {
	f := smallFile(t)
	empty := model.Status{Shards: []model.ShardStatus{{Core: "ground-1", Leader: &admin.NodeStatus{Node: f.Cores[0].ID.Shard(0).Node(0)}}}}
	var sent []model.Drain
	c := clientServed(t, f, func(request *http.Request) any {
		var drain model.Drain
		if json.NewDecoder(request.Body).Decode(&drain) == nil {
			sent = append(sent, drain)
		}
		return empty
	})
	c.Topology().CoreNamed("ground-1").Retire = true
	r := &Reshaper{Client: c, Machine: &deploy.Machine{Patience: time.Minute}, Say: t.Logf}
	if err := errors.Join(r.drainCores(t.Context()), r.shutCores(t.Context())); err != nil {
		t.Fatal(err)
	}
	if want := []model.Drain{{On: true}, {On: true, Last: true}}; !slices.Equal(sent, want) {
		t.Errorf("it was sent %+v", sent)
	}
}
