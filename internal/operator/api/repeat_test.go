package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/node"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// newRealFixture runs two ground cores of one node each, in this process.
func newRealFixture(t *testing.T) *fixture {
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.GroundShards, layout.Planes, layout.Replicas = 2, 1, 0, 1
	file, err := layout.File()
	must(t, err)
	file.Cores = file.Cores[:2]
	options := make([]node.Options, 2)
	for i := range options {
		socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		must(t, err)
		file.Cores[i].Shards[0].Nodes = []federation.Node{{Address: socket.LocalAddr()}}
		options[i] = node.Options{DataDir: t.TempDir(), FirstStart: true, Socket: socket, FS: vfs.Default, WallClock: time.Now, Log: slog.New(slog.DiscardHandler)}
	}
	f := &fixture{tokens: map[access.Role]string{}, cfg: Config{Dir: t.TempDir(), DataDir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Warn: func(string, error) {}}}
	topology, err := deploy.Create(f.cfg.Dir, file)
	must(t, err)
	f.tokens[access.Admin], err = access.Secret(f.cfg.Dir, access.Admin)
	must(t, err)
	for i, o := range options {
		o.Topology = topology
		o.Credentials, err = deploy.Credentials(f.cfg.Dir, fmt.Sprintf("ground-%d.0.0", i+1))
		must(t, err)
		n, err := node.Start(o)
		must(t, err)
		t.Cleanup(func() { must(t, n.Wait(t.Context())) })
		f.cfg.Node, f.cfg.Credentials = n, o.Credentials
	}
	f.server, err = newServer(f.cfg)
	must(t, err)
	t.Cleanup(func() { must(t, f.server.guard.audit.close()) })
	f.send(t, "", http.MethodGet, "/v1/subscribers", "")
	return f
}

// send repeats a request through any 503, as a client does.
func (f *fixture) send(t *testing.T, key, method, path, body string) *httptest.ResponseRecorder {
	t.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; {
		r, w := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+f.tokens[access.Admin])
		r.Header.Set("Content-Type", "application/json")
		r.Header.Set(model.RepeatHeader, key)
		if f.server.ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable {
			return w
		}
	}
	t.Fatal("the homes do not answer")
	return nil
}

func TestARepeatIsRefusedAsAtFirstThoughTheCauseIsMended(t *testing.T) {
	f, keys := newRealFixture(t), 0
	do := func(method, path, body string) *httptest.ResponseRecorder {
		keys++
		return f.send(t, fmt.Sprint(keys), method, path, body)
	}
	put := func(rows string) {
		t.Helper()
		expect(t, do(http.MethodPost, "/v1/subscribers", `{"subscribers":[`+rows+`]}`), http.StatusOK, `ated"`)
	}
	repeated := func(path, body, want string, mend func()) {
		t.Helper()
		first := outcomesOf(t, f.send(t, "again", http.MethodPost, path, body))
		mend()
		if again := outcomesOf(t, f.send(t, "again", http.MethodPost, path, body)); first != want || again != want {
			t.Errorf("%s: first %s, and then %s; want %s", body, first, again, want)
		}
	}
	for n, home := range []string{"ground-1", "ground-2"} { // one is not where the refusal is kept
		repeated("/v1/changes", fmt.Sprintf(`{"changes":[{"imsi":"00101000000000%d","action":"delete"}]}`, n), "no_subscriber",
			func() { put(sim(n, home, fmt.Sprint(10+n))) })
	}
	repeated("/v1/subscribers", `{"subscribers":[`+sim(2, "ground-1", "20")+","+sim(3, "ground-1", "10")+`]}`, "created number_taken",
		func() { put(sim(0, "ground-1", "30")) })
	repeated("/v1/subscribers", `{"subscribers":[`+sim(4, "ground-1", "11")+`]}`, "number_taken",
		func() { put(sim(4, "ground-2", "40") + "," + sim(1, "ground-2", "50")) })
	repeated("/v1/subscribers", `{"subscribers":[`+sim(2, "ground-2", "20")+`]}`, "other_home",
		func() {
			expect(t, do(http.MethodDelete, "/v1/subscribers/001010000000002", ""), http.StatusOK, "updated")
		})
}

func TestAnotherIfVersionIsAnotherRequest(t *testing.T) {
	ctx, err := withRepeat(t.Context(), "desk", http.Header{model.RepeatHeader: {"a"}})
	must(t, err)
	first, second := model.Changes{{}}, model.Changes{{}}
	second[0].IfVersion = 2
	if repeatOf(forBody(ctx, &first)).key == repeatOf(forBody(ctx, &second)).key {
		t.Error("the two have one key")
	}
}

// adopter is a home that has lately taken over subscribers from another.
type adopter struct{ *homes }

func (a adopter) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	answer, err := a.homes.Call(ctx, shard, request)
	if surveyed, ok := answer.(admin.Surveyed); ok {
		surveyed.Adopted = true
		return surveyed, err
	}
	return answer, err
}

// Bug 4253.
func TestAChangeThatIsNoBatchOutlastsAMoveToTheFirstHome(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	f.server.node = adopter{f.homes}
	ctx, err := withRepeat(t.Context(), "admin", http.Header{model.RepeatHeader: {"key"}, model.AgeHeader: {"0"}})
	if must(t, err); repeatOf(ctx).firstSent.IsZero() {
		t.Fatal("the request has no age")
	}
	must(t, f.server.refuseRepeatFromBeforeRestore(ctx, f.topology.Homes[0]))
}
