package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

const (
	testIMSI = "001010000000001"
	testKey  = "465b5ce8b199b49faa5f0a2ee238a6bc"
)

// homes stands in for the shards, so that a test can hold one back at an exact moment.
type homes struct {
	topology *federation.Topology
	before   func(ctx context.Context, shard session.ShardID, request any) error

	mu   sync.Mutex
	held map[session.ShardID]map[session.IMSI]admin.SubscriberInfo
}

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
	if h.before != nil {
		if err := h.before(ctx, shard, request); err != nil {
			return nil, err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	held := h.held[shard]
	var results []admin.Result
	switch r := request.(type) {
	case admin.GetSubscribers:
		var infos []admin.SubscriberInfo
		for _, imsi := range r.IMSIs {
			if info, ok := held[imsi]; ok {
				infos = append(infos, info)
			}
		}
		return infos, nil
	case admin.PutSubscribers:
		for _, s := range r.Subscribers {
			outcome := admin.Created
			if _, ok := held[s.IMSI]; ok {
				outcome = admin.Updated
			}
			held[s.IMSI] = admin.SubscriberInfo{IMSI: s.IMSI, SQN: s.SQN, Epoch: s.Epoch}
			results = append(results, admin.Result{Outcome: outcome})
		}
	case admin.ChangeSubscribers:
		for _, c := range r.Changes {
			if c.Action == admin.Delete {
				delete(held, c.IMSI)
			}
			results = append(results, admin.Result{Outcome: admin.Updated})
		}
	default:
		return nil, admin.Refusal{Reason: fmt.Sprintf("%T is not part of this test", request)}
	}
	return results, nil
}

func (h *homes) copies() (n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, held := range h.held {
		n += len(held)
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
	f := &fixture{homes: &homes{topology: topology, held: map[session.ShardID]map[session.IMSI]admin.SubscriberInfo{}}, tokens: map[access.Role]string{}}
	for _, shard := range topology.GroundShards {
		f.held[shard] = map[session.IMSI]admin.SubscriberInfo{}
	}
	for _, role := range []access.Role{access.Reader, access.Billing, access.AMF, access.Admin} {
		must(t, access.EditTokens(dir, func(tokens *access.Tokens) (err error) {
			f.tokens[role], err = tokens.Add("test-"+string(role), role)
			return err
		}))
	}
	credentials, err := deploy.Credentials(dir, nodeName)
	must(t, err)
	f.cfg = Config{Dir: dir, DataDir: t.TempDir(), Node: f.homes, Credentials: credentials, Log: slog.New(slog.DiscardHandler), Warn: func(string, error) {}}
	f.server, err = newServer(f.cfg)
	must(t, err)
	t.Cleanup(func() { must(t, f.server.guard.audit.close()) })
	return f
}

func (f *fixture) do(role access.Role, method, path, body string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(body))
	if role != "" {
		r.Header.Set("Authorization", "Bearer "+f.tokens[role])
	}
	w := httptest.NewRecorder()
	f.server.guard.ServeHTTP(w, r)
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
