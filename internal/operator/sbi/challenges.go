package sbi

import (
	"container/list"
	"crypto/rand"
	"sync"
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	maxChallenges     = 1 << 16
	challengeLifetime = admin.VectorLifetime
)

// challenge is an authentication context: a vector that awaits the phone's response.
type challenge struct {
	home     session.ShardID
	expected admin.Confirm
	kseaf    [32]byte

	id      string
	expires mono.Time
}

// challenges holds the open challenges. When it is full it refuses new ones,
// so that those under way can finish.
type challenges struct {
	limit            int
	refused, expired atomic.Uint64

	mu    sync.Mutex
	byID  map[string]*list.Element
	byAge list.List // of challenge, oldest first
}

func newChallenges(limit int) *challenges {
	return &challenges{limit: limit, byID: map[string]*list.Element{}}
}

// open keeps c under a new identifier that cannot be guessed.
func (cs *challenges) open(now mono.Time, c challenge) (id string, ok bool) {
	c.id, c.expires = rand.Text(), now.Add(challengeLifetime)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.expire(now)
	if len(cs.byID) >= cs.limit {
		cs.refused.Add(1)
		return "", false
	}
	cs.byID[c.id] = cs.byAge.PushBack(c)
	return c.id, true
}

// take removes a challenge and returns it.
func (cs *challenges) take(now mono.Time, id string) (challenge, bool) {
	return cs.takeUnless(now, id, func(*challenge) bool { return false })
}

// takeUnless returns a challenge, and removes it unless it stays.
func (cs *challenges) takeUnless(now mono.Time, id string, stays func(*challenge) bool) (challenge, bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.expire(now)
	element, ok := cs.byID[id]
	if !ok {
		return challenge{}, false
	}
	c := element.Value.(challenge)
	if !stays(&c) {
		cs.remove(element)
	}
	return c, true
}

func (cs *challenges) expire(now mono.Time) {
	for e := cs.byAge.Front(); e != nil && e.Value.(challenge).expires <= now; e = cs.byAge.Front() {
		cs.remove(e)
		cs.expired.Add(1)
	}
}

func (cs *challenges) remove(e *list.Element) { delete(cs.byID, cs.byAge.Remove(e).(challenge).id) }
