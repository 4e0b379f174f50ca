package home

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// A phone that attaches in place of another has no count of the other's spending, and is allowed what the home thinks is left.
// It might spend that before a late count lowered it. But an owner saves its last readings only after
// it has surrendered. So a prepaid attach that has displaced an owner waits, with the old session parked, until that owner has reckoned
// or has lost its lease. A phone that states its spend needs no reckoning.

// settleFor is the least wait. It covers a gateway's next batch.
const settleFor = time.Second

// settlement is a session that was settling when it was listed. The list is not replicated.
type settlement struct {
	id    session.ID
	dueAt mono.Time // zero until a leader has seen it
}

func (l *liveSession) settling() bool { return l != nil && l.owner == 0 && l.waiter != nil }

// settles reports whether the request on a session that has just been surrendered must wait.
func (mb *mobility) settles(l *liveSession) bool {
	return mb.booksOpen && l.waiter != nil && l.waiter.Attach && mb.subscribers.at(l.row).prepaid
}

func (mb *mobility) listSettling(l *liveSession) {
	for len(mb.settlements) > 0 && !mb.sessions.Get(mb.settlements[0].id).settling() {
		mb.settlements = mb.settlements[1:]
	}
	mb.settlements = append(mb.settlements, settlement{id: l.id})
}

// settle logs again the requests that have waited long enough, which grants them. Only the leader calls it.
func (mb *mobility) settle(now mono.Time, post peer.Post) {
	waiting := mb.settlements[:0]
	for _, s := range mb.settlements {
		old := mb.sessions.Get(s.id)
		if !old.settling() {
			continue
		}
		switch {
		case s.dueAt == 0:
			s.dueAt = now.Add(settleFor)
		case now >= s.dueAt && !mb.feeds.expectsReckoning(old, old.waiter):
			post.Propose(&Authenticated{SessionRequest: *old.waiter, Keys: mb.subscribers.at(old.row).keyDigest()}, true)
			s.dueAt = now.Add(settleFor)
		}
		waiting = append(waiting, s)
	}
	mb.settlements = waiting
}
