package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"baton/internal/control/home"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

// trueHomes answers from the homes' own state machines.
type trueHomes struct {
	*homes
	mu     sync.Mutex
	states map[session.ShardID]*home.State
}

func withTrueHomes(t *testing.T) *fixture {
	f := newFixture(t, "ground-1.0.0")
	node := &trueHomes{homes: f.homes, states: map[session.ShardID]*home.State{}}
	for _, shard := range f.topology.GroundShards {
		node.states[shard] = home.New(shard, f.topology, [32]byte{}, &stream.Set{})
	}
	f.server.node = node
	return f
}

func (h *trueHomes) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	if h.before != nil {
		err := h.before(ctx, shard, request)
		if err != nil {
			return nil, err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.states[shard]
	var results []admin.Result
	switch r := request.(type) {
	case admin.GetSubscribers:
		return state.Get(&r), nil
	case admin.GetTopUps:
		return state.TopUps(&r), nil
	case admin.ScanSubscribers:
		return state.Scan(&r, admin.KeySealer{}), nil
	case admin.CheckNumbers:
		return state.NumbersTaken(&r), nil
	case admin.PutSubscribers:
		for i := range r.Subscribers {
			results = append(results, state.Provision(&r.Subscribers[i], 0))
		}
	case admin.ChangeSubscribers:
		for i := range r.Changes {
			results = append(results, state.Change(&r.Changes[i], 0))
		}
	}
	return results, nil
}

func sim(n int, home, number string) string {
	return fmt.Sprintf(`{"imsi":"00101000000000%d","k":%q,"opc":%[2]q,"home":%q,"msisdn":%q}`, n, testKey, home, number)
}

func (f *fixture) putAll(sims string) *httptest.ResponseRecorder {
	return f.do(access.Admin, http.MethodPost, "/v1/subscribers", `{"subscribers":[`+sims+`]}`)
}

func TestTwoSubscribersDoNotGetOneNumber(t *testing.T) {
	f := withTrueHomes(t)
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "created")
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "unchanged")
	expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "number_taken")
	expect(t, f.putAll(sim(3, "ground-2", "777")+","+sim(4, "ground-3", "777")), http.StatusOK, `"created","version":1},{"outcome":"number_taken"`)
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/001010000000003", `{"msisdn":"555"}`), http.StatusConflict, "another subscriber has")
	expect(t, f.do(access.Admin, http.MethodDelete, "/v1/subscribers/"+testIMSI, ""), http.StatusOK, "updated")
	expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "created")
}

func TestARaceForANumberIsReported(t *testing.T) {
	f := withTrueHomes(t)
	f.before = func(_ context.Context, _ session.ShardID, request any) error {
		_, writes := request.(admin.PutSubscribers)
		if writes {
			f.before = nil
			expect(t, f.putAll(sim(2, "ground-2", "555")), http.StatusOK, "created")
		}
		return nil
	}
	expect(t, f.putAll(sim(1, "ground-1", "555")), http.StatusOK, "number_shared")
}

func TestWithOneHomeDownTheOthersAreSearchedAndChanged(t *testing.T) {
	f := withTrueHomes(t)
	expect(t, f.putAll(sim(1, "ground-3", "555")), http.StatusOK, "created")
	f.before = func(_ context.Context, shard session.ShardID, _ any) error {
		if shard.Core() == 2 {
			return admin.ErrUnavailable
		}
		return nil
	}
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, `{"msisdn":"555","sqn":64}`), http.StatusOK, "updated")
	found := f.do(access.Reader, http.MethodGet, "/v1/subscribers?prefix=555", "")
	expect(t, found, http.StatusOK, testIMSI)
	expect(t, found, http.StatusOK, `"unreachable":["ground-2.0","ground-2.1"]`)
	expect(t, f.do(access.Reader, http.MethodGet, "/v1/subscribers", ""), http.StatusServiceUnavailable, "ground-2")
	expect(t, f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, `{"msisdn":"777"}`), http.StatusServiceUnavailable, "ground-2")
}
