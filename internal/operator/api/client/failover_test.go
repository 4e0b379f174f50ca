package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// clientOf returns a client for one ground shard whose nodes are at these addresses.
func clientOf(t *testing.T, addresses ...string) *Client {
	t.Helper()
	layout := deploy.DefaultLayout()
	layout.Grounds, layout.Planes, layout.Replicas = 1, 0, len(addresses)
	f, err := layout.File()
	must(t, err)
	for i, address := range addresses {
		f.Cores[0].Shards[0].Nodes[i].API = address
	}
	return clientOfFile(t, f)
}

func answering(t *testing.T, status int, calls *atomic.Int32) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			calls.Add(1)
			http.Error(w, `{"detail":"as the test says"}`, status)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestAChangeMovesPastPausedDeadAndCutOffNodes(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0") // the kernel accepts, and nobody reads
	must(t, err)
	defer func() { must(t, paused.Close()) }()
	dead := httptest.NewUnstartedServer(nil)
	dead.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	dead.Start()
	defer dead.Close()
	var cutOff, well atomic.Int32
	c := clientOf(t, paused.Addr().String(), dead.Listener.Addr().String(), answering(t, http.StatusServiceUnavailable, &cutOff), answering(t, http.StatusOK, &well))

	must(t, c.PutPlan(t.Context(), admin.Plan{Name: "gold"}))
	if cutOff.Load() != 1 || well.Load() != 1 {
		t.Errorf("the cut-off node had %d calls and the good one %d", cutOff.Load(), well.Load())
	}
	if next := c.candidates(0)[0]; next.Replica() < 2 {
		t.Errorf("replica %d failed, and is still tried first", next.Replica())
	}
	conn, err := paused.Accept()
	must(t, err)
	sent, err := io.ReadAll(conn)
	must(t, errors.Join(err, conn.Close()))
	if !strings.HasPrefix(string(sent), "PUT /v1/plans/gold") || strings.Contains(string(sent), "voice") {
		t.Errorf("the paused node wakes to %q; want the request without its body", sent)
	}
}

func TestARefusalIsNotRepeatedAndPatienceEnds(t *testing.T) {
	var calls atomic.Int32
	c := clientOf(t, answering(t, http.StatusConflict, &calls), answering(t, http.StatusOK, &calls))
	if err := c.PutPlan(t.Context(), admin.Plan{Name: "gold"}); err == nil || err.Error() != "as the test says" || calls.Load() != 1 {
		t.Errorf("got %v after %d calls", err, calls.Load())
	}
	c = clientOf(t, answering(t, http.StatusServiceUnavailable, &calls))
	c.Patience = 100 * time.Millisecond
	refusal, ok := errors.AsType[*Error](c.PutPlan(t.Context(), admin.Plan{Name: "gold"}))
	if !ok || refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("got %v", refusal)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARequestDoesNotWaitAtANodeThatIsCutOff(t *testing.T) {
	var left atomic.Bool
	cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/healthz":
		case "/readyz":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			_, _ = io.Copy(io.Discard, r.Body) // only then does the server notice a client that leaves
			select {
			case <-r.Context().Done():
				left.Store(true)
			case <-time.After(10 * time.Second):
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}
	}))
	var well atomic.Int32
	c := clientOf(t, cutOff.Listener.Addr().String(), answering(t, http.StatusOK, &well))
	must(t, c.PutPlan(t.Context(), admin.Plan{Name: "gold"}))
	cutOff.Close()
	if !left.Load() || well.Load() != 1 {
		t.Errorf("left the cut-off node: %v; the good one had %d calls", left.Load(), well.Load())
	}
}

// Bug 1031.
func TestANodeThatHasYetToLearnOfAHomeDoesNotDenyItsLedger(t *testing.T) {
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(model.RevisionHeader, "0")
		http.Error(w, `{"detail":"that is not a home shard"}`, http.StatusNotFound)
	}))
	defer behind.Close()
	for revision, want := range []int{http.StatusNotFound, http.StatusTeapot} {
		c := clientOf(t, behind.Listener.Addr().String(), answering(t, http.StatusTeapot, new(atomic.Int32)))
		c.Topology().Revision = uint64(revision)
		_, err := c.ReadLedger(t.Context(), c.Topology().Homes[0], 0, 1)
		if answer, ok := errors.AsType[*Error](err); !ok || answer.Status != want {
			t.Errorf("a client of revision %d gets %v", revision, err)
		}
	}
}

// Bug 1223.
func TestAnUncheckedSenderEndsARequestUnlessAnEarlierAttemptMayHaveSavedIt(t *testing.T) {
	unchecked := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"errors":[{"location":"unchecked sender","message":"8012"}]}`, http.StatusServiceUnavailable)
	}))
	defer unchecked.Close()
	for want, first := range []string{answering(t, http.StatusServiceUnavailable, new(atomic.Int32)), unchecked.Listener.Addr().String()} {
		c := clientOf(t, first, unchecked.Listener.Addr().String())
		c.Patience = []time.Duration{time.Second, time.Hour}[want]
		_, err := c.SendTexts(t.Context(), "desk", nil)
		if refusal, ok := errors.AsType[*Error](err); !ok || len(refusal.UncheckedSenders()) != want {
			t.Errorf("it gets %v, and not %d senders", err, want)
		}
	}
}

// Bug 1344.
func TestAnEarlierAttemptIsInDoubtOnlyUntilItCanNoLongerBegin(t *testing.T) {
	var attempts atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := `{"errors":[{"location":"unchecked sender","message":"8012"}]}`
		if r.Method == http.MethodPost && attempts.Add(1) == 1 {
			body = "{}"
		}
		if r.Method == http.MethodPost {
			http.Error(w, body, http.StatusServiceUnavailable)
		}
	}))
	defer node.Close()
	c := clientOf(t, node.Listener.Addr().String())
	c.Patience = 30 * time.Second
	_, err := c.SendTexts(t.Context(), "desk", nil)
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.UncheckedSenders() == nil || attempts.Load() < 3 {
		t.Errorf("after %d attempts it gets %v", attempts.Load(), err)
	}
}

// clientOfFile creates a federation's directory, and opens a client there until the test ends.
func clientOfFile(t *testing.T, f federation.File) *Client {
	t.Helper()
	dir := t.TempDir()
	_, err := deploy.Create(dir, f)
	must(t, err)
	c, err := Open(dir)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}
