package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// Bug 1200.
func TestAHistoryNamesTheGapOfAFormerHome(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "created")
	imsi, err := session.ParseIMSI(testIMSI)
	must(t, err)
	var visited []session.ShardID
	state := f.states[f.topology.HomeShard(1, imsi)]
	for _, core := range []string{"ground-2", "ground-1"} {
		file := f.topology.Clone()
		file.Cores[0].SubscribersAt = []string{core}
		for more := true; more; file, more = f.topology.NextMoveStep() {
			f.topology, err = federation.New(file)
			must(t, err)
		}
		visited = append(visited, f.topology.HomeShard(1, imsi))
	}
	f.states[visited[1]] = state
	f.server.callNode = func(_ context.Context, to session.NodeID, _ any) (any, error) {
		if to.Shard() == visited[0] {
			return event.Page{}, nil
		}
		return event.Page{Whole: []event.Span{{From: 1, Until: time.Now().UnixMilli()}}}, nil
	}
	expect(t, f.do(access.Places, http.MethodGet, "/v1/history?imsi="+testIMSI, ""), http.StatusOK, `"shard":"`+f.topology.ShardName(visited[0]))
}

// Bug 1250.
func TestAHistoryIsNotWholeWhileItsHomeDoesNotAnswer(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	cutAt := time.Now().UnixMilli() - 500
	f.setBefore(func(context.Context, session.ShardID, any) error { return admin.ErrUnavailable })
	f.server.callNode = func(_ context.Context, _ session.NodeID, request any) (any, error) {
		created := event.Event{Kind: event.Created, IMSI: request.(event.Query).IMSI, UnixMs: cutAt}
		return event.Page{Events: []event.Event{created}, Whole: []event.Span{{From: 1, Until: cutAt}}}, nil
	}
	expect(t, f.do(access.Places, http.MethodGet, "/v1/history?imsi="+testIMSI, ""), http.StatusOK, `"gaps"`)
	expect(t, f.do(access.Places, http.MethodGet, "/v1/drops", ""), http.StatusOK, `"gaps"`) // bug 1365
}
