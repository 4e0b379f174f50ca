package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/control/home"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
	"baton/internal/texts/smsc"
	"baton/internal/usage/billing"
)

const (
	testIMSI = "001010000000001"
	testKey  = "465b5ce8b199b49faa5f0a2ee238a6bc"
)

// hook precedes a call to a shard, and may fail it.
type hook func(ctx context.Context, shard session.ShardID, request any) error

// homes stands in for the shards, so that a test can hold one back at an exact moment.
type homes struct {
	topology *federation.Topology
	before   atomic.Pointer[hook] // a search can outlive its request, and so a change of the hook
	leader   func(shard session.ShardID) admin.NodeStatus

	mu     sync.Mutex
	states map[session.ShardID]*home.State
	texts  map[session.ShardID]*smsc.State
}

func (h *homes) setBefore(before hook) { h.before.Store(&before) }

func (h *homes) Topology() *federation.Topology { return h.topology }

func (h *homes) Status() admin.NodeStatus {
	return admin.NodeStatus{Node: h.topology.Nodes()[0], Suspect: true}
}

func (h *homes) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	switch r := request.(type) {
	case admin.CountOperations:
		return admin.OperationCount{}, nil
	case admin.Once:
		request = r.Request
	}
	if before := h.before.Load(); before != nil && *before != nil {
		if err := (*before)(ctx, shard, request); err != nil {
			return nil, err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.states[shard]
	switch r := request.(type) {
	case admin.GetStatus:
		if h.leader != nil {
			return h.leader(shard), nil
		}
	case admin.GetSubscribers:
		return state.Provisioning.Get(&r), nil
	case admin.Survey:
		return admin.Surveyed{Held: state.Provisioning.Get(&r.Get), Round: state.Ballots.Round(), RestoredUnixMs: state.Provisioning.RestoredUnixMs()}, nil
	case admin.RememberTopUps:
		state.TopUps.Remember(&r)
		return admin.Done{OK: true}, nil
	case admin.Claim:
		state.Provisioning.ClaimIdentities(&r)
		return admin.Done{OK: true}, nil
	case admin.Publish:
		return admin.Done{OK: true}, nil
	case admin.GetTopUps:
		return state.TopUps.Get(&r), nil
	case admin.ScanSubscribers:
		return state.Provisioning.Scan(&r, 0, admin.KeySealer{}), nil
	case admin.CheckNumbers:
		return h.texts[shard].AddTakenNumbers(&r, state.NumbersTaken(&r)), nil
	case admin.ListApplications:
		return h.texts[shard].Applications(r), nil
	case admin.ReadMailbox:
		return h.texts[shard].Mailbox(&r)
	case admin.FindParties:
		return h.texts[shard].Find(r), nil
	case admin.LoadTexts:
		return admin.Done{OK: true}, nil
	case admin.GrantApplication, admin.PutApplication, admin.SendTexts, admin.TakeLetters:
		answer, err := h.texts[shard].Write(admin.AsChange(r))
		if err != nil {
			return nil, admin.Refusal{Reason: err.Error()}
		}
		return admin.AsAnswer(answer), nil
	case admin.ChangeSubscribers:
		return state.Provisioning.Part(&admin.Part{Change: r}, 0).Results, nil
	case admin.Part:
		state.Provisioning.BeginOperation(1)
		return *state.Provisioning.Part(&r, 0), nil
	}
	return nil, admin.Refusal{Reason: fmt.Sprintf("%T is not part of this test", request)}
}

func (h *homes) copies() (n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, state := range h.states {
		n += len(state.Provisioning.Scan(&admin.ScanSubscribers{Limit: admin.MaxBatch}, 0, admin.KeySealer{}).Subscribers)
	}
	return n
}

type fixture struct {
	*homes
	cfg    Config
	server *server
	tokens map[access.Role]string
}

func newFixture(t *testing.T, nodeName string) *fixture {
	t.Helper()
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 3, 2, 1, 1
	file, err := layout.File()
	must(t, err)
	dir := t.TempDir()
	topology, err := deploy.Create(dir, file)
	must(t, err)
	f := &fixture{homes: &homes{topology: topology, states: map[session.ShardID]*home.State{}, texts: map[session.ShardID]*smsc.State{}}, tokens: map[access.Role]string{}}
	for _, shard := range topology.GroundShards {
		f.states[shard] = home.New(shard, topology, [32]byte{}, &stream.Set{})
		f.texts[shard] = smsc.New(shard, f.states[shard], &billing.Ledger{}, &stream.Set{})
	}
	for _, role := range access.Roles {
		must(t, access.EditTokens(dir, func(tokens *access.Tokens) (err error) {
			f.tokens[role], err = tokens.Add("test-"+string(role), role)
			return err
		}))
	}
	credentials, err := deploy.Credentials(dir, nodeName)
	must(t, err)
	f.cfg = Config{Dir: dir, DataDir: t.TempDir(), Node: f.homes, FileText: func() []byte { return nil }, Credentials: credentials, Log: slog.New(slog.DiscardHandler), Warn: func(string, error) {}}
	f.cfg.CallNode = func(context.Context, session.NodeID, any) (any, error) {
		return event.Page{}, nil
	}
	f.server, err = newServer(f.cfg)
	must(t, err)
	t.Cleanup(func() { must(t, f.server.guard.audit.close()) })
	return f
}

func (f *fixture) do(role access.Role, method, path, body string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	r.Header.Set("Content-Type", "application/json")
	if role != "" {
		r.Header.Set("Authorization", "Bearer "+f.tokens[role])
	}
	w := httptest.NewRecorder()
	f.server.ServeHTTP(w, r)
	return w
}

func (f *fixture) put(home string) *httptest.ResponseRecorder {
	return f.do(access.Admin, http.MethodPut, "/v1/subscribers/"+testIMSI, fmt.Sprintf(`{"k":%q,"opc":%[1]q,"home":%q}`, testKey, home))
}

func expect(t *testing.T, w *httptest.ResponseRecorder, status int, text string) {
	t.Helper()
	if w.Code != status || !strings.Contains(w.Body.String(), text) {
		t.Errorf("got %d %s, want %d with %q", w.Code, w.Body, status, text)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
