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
	var local Local
	var requests atomic.Int32
	board := local.Handler("key")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := requests.Add(1); n <= 2 {
			panic(http.ErrAbortHandler)
		} else if n == 3 {
			time.AfterFunc(10*time.Millisecond, func() { _ = Post(r.Context(), &local, "start/1", 42) })
		}
		board.ServeHTTP(w, r)
	}))
	defer server.Close()
	remote := NewRemote(server.Listener.Addr().String(), "key", time.Minute)
	if got, err := Await[int](t.Context(), remote, "start/1"); got != 42 || err != nil {
		t.Fatalf("got %v, %v", got, err)
	}
	if got, err := Peek[int](t.Context(), remote, "other"); got != nil || err != nil {
		t.Fatalf("an unwritten note reads %v, %v", got, err)
	}
	if err := Post(t.Context(), remote, "other", 7); err != nil {
		t.Fatal(err)
	}
	if got, err := Await[int](t.Context(), &local, "other"); got != 7 || err != nil {
		t.Fatalf("got %v, %v", got, err)
	}
	before := time.Now()
	if ahead, err := remote.Ahead(t.Context()); err != nil || ahead.Abs() > time.Since(before) {
		t.Fatalf("one clock is %v ahead of itself: %v", ahead, err)
	}
}

func TestAHostOfAnotherRunIsRefused(t *testing.T) {
	var local Local
	server := httptest.NewServer(local.Handler("key"))
	defer server.Close()
	err := Post(t.Context(), NewRemote(server.Listener.Addr().String(), "other", time.Minute), "note", 1)
	if err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Fatalf("got %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := local.Get(ctx, "note", true); !errors.Is(err, context.Canceled) {
		t.Fatalf("the refused note was written: %v", err)
	}
}
