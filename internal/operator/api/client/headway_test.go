package client

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestAnImportOutwaitsAStalledShard(t *testing.T) {
	var refusals atomic.Int32
	created := slices.Repeat(model.Results{{Outcome: admin.Created}}, model.SmallBatch+1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodPost:
		case refusals.Add(-1) >= 0:
			http.Error(w, `{"detail":"the shard did not answer"}`, http.StatusServiceUnavailable)
		default:
			_, _ = w.Write(model.Encode(&created)) // the client says if it failed
		}
	}))
	defer server.Close()
	var told []error
	c := clientOf(t, server.Listener.Addr().String())
	c.Patience, c.Slowed = lapPause/2, func(why error) { told = append(told, why) }
	put := func(subscribers int) error {
		refusals.Store(3)
		_, err := c.PutSubscribers(t.Context(), make([]model.Subscriber, subscribers))
		return err
	}

	must(t, put(len(created)))
	if len(told) != 1 || !strings.Contains(told[0].Error(), "did not answer") {
		t.Errorf("its user was told %v", told)
	}
	if err := put(1); err == nil || !strings.Contains(err.Error(), "did not answer") {
		t.Errorf("one subscriber has waited past the client's patience: %v", err)
	}
}

func TestAnImportGivesUpWithoutHeadway(t *testing.T) {
	h := headway{at: time.Now().Add(-stallPatience)}
	for _, c := range []struct {
		status int
		waits  bool
	}{{http.StatusServiceUnavailable, false}, {http.StatusTooManyRequests, true}} {
		refusal := &Error{Status: c.status}
		h.note(refusal, refusal)
		if h.worthWaiting(refusal, nil) != c.waits {
			t.Errorf("after status %d, waiting is not %v", c.status, c.waits)
		}
	}
}
