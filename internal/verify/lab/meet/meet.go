// Package meet is where the hosts of a lab run meet: a board of named notes,
// kept by the first host. The notes are barriers, credentials and summaries.
// Each host decides what to do from its own copy of the scenario.
package meet

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
)

// Board holds notes as JSON. A note may be written again.
type Board interface {
	// Put writes a note.
	Put(ctx context.Context, name string, note []byte) error
	// Get reads a note. If there is none it returns nil, or with wait, waits for one.
	Get(ctx context.Context, name string, wait bool) ([]byte, error)
	// Ahead returns how far this host's monotonic clock is ahead of the first host's.
	Ahead(ctx context.Context) (time.Duration, error)
}

// Post writes a value as a note.
func Post(ctx context.Context, b Board, name string, value any) error {
	note, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return b.Put(ctx, name, note)
}

// Await waits for a note and returns its value.
func Await[T any](ctx context.Context, b Board, name string) (value T, err error) {
	note, err := b.Get(ctx, name, true)
	if err == nil {
		err = json.Unmarshal(note, &value)
	}
	return value, err
}

// Peek returns a note's value, or nil if it has not been written.
func Peek[T any](ctx context.Context, b Board, name string) (value *T, err error) {
	note, err := b.Get(ctx, name, false)
	if note != nil {
		err = json.Unmarshal(note, &value)
	}
	return value, err
}

const (
	// pathPrefix carries the version of this protocol.
	pathPrefix = "/lab/2/"
	// runHeader names the run that a request is for.
	runHeader = "Baton-Run"
	// longPoll is how long one request waits for a note before it is asked again.
	longPoll = 5 * time.Second
	maxNote  = 1 << 30
)

// Local is the board in the first host's memory.
//
// Runs follow each other at one address, often with one key. So a board has a name of
// its own, which a host learns by joining. It takes no request that was meant for another.
type Local struct {
	name  string
	over  atomic.Bool // nobody may join
	mu    sync.Mutex
	slots map[string]*slot
}

// NewLocal returns an empty board.
func NewLocal() *Local { return &Local{name: rand.Text(), slots: map[string]*slot{}} }

// EndJoining makes hosts that ask to join wait for the next board. Those that have joined can still read this one.
func (l *Local) EndJoining() { l.over.Store(true) }

type slot struct {
	note    []byte
	written chan struct{}
}

func (l *Local) slot(name string) *slot {
	if l.slots[name] == nil {
		l.slots[name] = &slot{written: make(chan struct{})}
	}
	return l.slots[name]
}

// Put implements Board.
func (l *Local) Put(_ context.Context, name string, note []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.slot(name)
	if s.note == nil {
		close(s.written)
	}
	s.note = append([]byte{}, note...)
	return nil
}

// Get implements Board.
func (l *Local) Get(ctx context.Context, name string, wait bool) ([]byte, error) {
	l.mu.Lock()
	s := l.slot(name)
	note := s.note
	l.mu.Unlock()
	if note != nil || !wait {
		return note, nil
	}
	select {
	case <-s.written:
		return l.Get(ctx, name, false)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Ahead implements Board.
func (*Local) Ahead(context.Context) (time.Duration, error) { return 0, nil }

// Handler serves the board to hosts that know the run's key.
func (l *Local) Handler(key string) http.Handler {
	// A host that does not get its answer asks again, so failed writes need no care here.
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+pathPrefix+"clock", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, int64(mono.Now()))
	})
	mux.HandleFunc("GET "+pathPrefix+"notes/{name...}", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), longPoll)
		defer cancel()
		note, _ := l.Get(ctx, r.PathValue("name"), r.URL.Query().Has("wait"))
		_, _ = w.Write(note)
	})
	mux.HandleFunc("PUT "+pathPrefix+"notes/{name...}", func(w http.ResponseWriter, r *http.Request) {
		note, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxNote))
		if err != nil || !json.Valid(note) || l.Put(r.Context(), r.PathValue("name"), note) != nil {
			http.Error(w, fmt.Sprintf("a note is JSON of at most %d bytes", maxNote), http.StatusBadRequest)
		}
	})
	join := Guard(key, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, l.name) }))
	joined := Guard(key, mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name := r.Header.Get(runHeader); {
		case name == "" && l.over.Load():
			http.Error(w, "its last run is still ending", http.StatusServiceUnavailable)
		case name == "":
			join.ServeHTTP(w, r)
		case name == l.name:
			joined.ServeHTTP(w, r)
		default:
			http.Error(w, "it has begun another run", http.StatusGone)
		}
	})
}

// Guard lets only requests with the key through.
func Guard(key string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+key)) != 1 {
			http.Error(w, "it runs with another scenario, list of hosts or secret", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
