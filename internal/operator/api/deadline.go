package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"baton/internal/operator/api/model"
)

// A client that gets no answer goes on to other nodes, and to other changes. So a request that has
// waited must not run: its unbar would undo a later bar. A shard begins no change after its request's deadline.

const (
	smallBodyBytes = model.SmallBodyBytes

	// A process whose pulse misses pauseAfter has been paused. What it reads within backlogTime may have come meanwhile.
	pulseEvery  = 100 * time.Millisecond
	pauseAfter  = time.Second
	backlogTime = 2 * time.Second
)

// pulse tells how long a request may have waited for this process. The kernel goes on accepting them while it is paused.
type pulse struct {
	mu                sync.Mutex
	last              time.Time // zero until it beats
	pausedAt, resumed time.Time
}

func (p *pulse) run(ctx context.Context) {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		p.beat(time.Now())
	}
}

func (p *pulse) beat(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if since := p.waitingSince(now); since != now && now.Sub(p.last) > pauseAfter {
		p.pausedAt, p.resumed = since, now
	}
	p.last = now
}

// arrival returns the earliest that a request can have come which is read now.
func (p *pulse) arrival(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waitingSince(now)
}

func (p *pulse) waitingSince(now time.Time) time.Time {
	switch {
	case p.last.IsZero():
	case p.last.Sub(p.resumed) < backlogTime:
		return p.pausedAt
	case now.Sub(p.last) > pauseAfter:
		return p.last
	}
	return now
}

type deadlineKey struct{}

// ServeHTTP gives a request its deadline, and hands it to the guard.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	limit := model.ChangeLimit(r.ContentLength)
	s.guard.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), deadlineKey{}, s.pulse.arrival(time.Now()).Add(limit))))
}

// deadlineOf returns when a change may no longer begin. That is no later than when its caller stops waiting, and answers 503.
func deadlineOf(ctx context.Context) (time.Time, bool) {
	deadline, has := ctx.Value(deadlineKey{}).(time.Time)
	if givesUp, limited := ctx.Deadline(); has && limited && givesUp.Before(deadline) {
		return givesUp, true
	}
	return deadline, has
}

// begun returns the context for the next part of a change whose client is still waiting. That part has a deadline of its own.
func begun(ctx context.Context) context.Context {
	return context.WithValue(ctx, deadlineKey{}, time.Now().Add(callLimit))
}
