package client

import (
	"net/http"
	"sync"
	"time"
)

const (
	// stallPatience is how long an import waits without headway.
	stallPatience = 4 * time.Minute
	// A user is told of a wait once it has lasted this long, and no more often than this.
	noticeEvery = 10 * time.Second
)

// headway is when an import began, or last got anywhere. It lets the import outwait a slow disk or an election.
type headway struct {
	mu        sync.Mutex
	at        time.Time
	noticedAt time.Time
}

// note takes the outcome of an attempt at a batch. To be told to wait behind other batches is headway too.
func (h *headway) note(refusal *Error, err error) {
	if h == nil || err != nil && (refusal == nil || refusal.Status != http.StatusTooManyRequests) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.at = time.Now()
}

// worthWaiting reports whether to go on with a batch that has used up the client's Patience. It tells why, now and then.
func (h *headway) worthWaiting(why error, tell func(error)) bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.at) > stallPatience {
		return false
	}
	if tell != nil && time.Since(h.noticedAt) > noticeEvery {
		h.noticedAt = time.Now()
		tell(why)
	}
	return true
}
