package home

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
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

func (l *live) settling() bool { return l != nil && l.owner == 0 && l.waiter != nil }

// settles reports whether the claim on a session that has just been surrendered must wait.
func (s *State) settles(l *live) bool {
	return s.books.open && l.waiter != nil && l.waiter.Attach && s.subscribers.at(l.row).prepaid
}

func (s *State) listSettling(l *live) {
	for len(s.settlements) > 0 && !s.sessions.Get(s.settlements[0].id).settling() {
		s.settlements = s.settlements[1:]
	}
	s.settlements = append(s.settlements, settlement{id: l.id})
}

// settle logs again the claims that have waited long enough, which grants them.
func (l *Leader) settle(now mono.Time) {
	st := l.state
	waiting := st.settlements[:0]
	for _, s := range st.settlements {
		old := st.sessions.Get(s.id)
		if !old.settling() {
			continue
		}
		switch {
		case s.dueAt == 0:
			s.dueAt = now.Add(settleFor)
		case now >= s.dueAt && !st.expectsReckoning(old, old.waiter):
			l.post.Propose(&Authenticated{Claim: *old.waiter, Keys: st.subscribers.at(old.row).keyDigest()}, true)
			s.dueAt = now.Add(settleFor)
		}
		waiting = append(waiting, s)
	}
	st.settlements = waiting
}
