package meet

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestANoteReachesAHostThatWaitsThroughAnOutage(t *testing.T) {
	local := NewLocal()
	var requests atomic.Int32
	board := local.Handler("key")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := requests.Add(1); n == 2 || n == 3 {
			panic(http.ErrAbortHandler)
		} else if n == 4 {
			time.AfterFunc(10*time.Millisecond, func() { _ = Post(r.Context(), local, "start/1", 42) })
		}
		board.ServeHTTP(w, r)
	}))
	defer server.Close()
	remote, err := Join(t.Context(), server.Listener.Addr().String(), "key", time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Await[int](t.Context(), remote, "start/1"); got != 42 || err != nil {
		t.Fatalf("got %v, %v", got, err)
	}
	if got, err := Peek[int](t.Context(), remote, "other"); got != nil || err != nil {
		t.Fatalf("an unwritten note reads %v, %v", got, err)
	}
	if err := Post(t.Context(), remote, "other", 7); err != nil {
		t.Fatal(err)
	}
	if got, err := Await[int](t.Context(), local, "other"); got != 7 || err != nil {
		t.Fatalf("got %v, %v", got, err)
	}
	before := time.Now()
	if ahead, err := remote.Ahead(t.Context()); err != nil || ahead.Abs() > time.Since(before) {
		t.Fatalf("one clock is %v ahead of itself: %v", ahead, err)
	}
}

func TestAHostOfAnotherRunIsRefused(t *testing.T) {
	local := NewLocal()
	server := httptest.NewServer(local.Handler("key"))
	defer server.Close()
	if _, err := Join(t.Context(), server.Listener.Addr().String(), "other", time.Minute); err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Fatalf("joining gave %v", err)
	}
	err := Post(t.Context(), &Remote{address: server.Listener.Addr().String(), key: "other", name: local.name}, "note", 1)
	if err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Fatalf("got %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := local.Get(ctx, "note", true); !errors.Is(err, context.Canceled) {
		t.Fatalf("the refused note was written: %v", err)
	}
}

func TestOneRunFollowsAnotherAtTheSameAddress(t *testing.T) {
	for _, nextKey := range []string{"key", "another seed"} {
		last, next := NewLocal(), NewLocal()
		var turnedAway atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if turnedAway.Load() {
				next.Handler(nextKey).ServeHTTP(w, r)
				return
			}
			last.Handler("key").ServeHTTP(w, r)
			turnedAway.Store(last.over.Load())
		}))
		defer server.Close()
		straggler, err := Join(t.Context(), server.Listener.Addr().String(), "key", time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		last.EndJoining()
		eager, err := Join(t.Context(), server.Listener.Addr().String(), nextKey, time.Minute)
		if err != nil || eager.name != next.name {
			t.Fatalf("a host that came while the last run was ending: %+v, %v", eager, err)
		}
		if err := Post(t.Context(), straggler, "failed", true); err == nil || !strings.Contains(err.Error(), "another run") {
			t.Errorf("a host of the last run wrote on the next one's board: %v", err)
		}
	}
}
