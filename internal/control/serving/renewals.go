package serving

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Every replica needs a lease from every home, and asking for it keeps a link open to each of that home's nodes. Among many homes that is most of
// what an idle shard sends. So there only the leader asks, and it passes each answer on with the time of asking put on the follower's clock:
//
//	follower -- AskRenewals, at f ---------------> leader, at l
//	                                               asks a home at a
//	         <-- Renewals, asked at f + (a - l) --
//
// f is before l in real time, so the follower's lease ends no later than the leader's. A follower that hears nothing from
// its leader asks the homes itself, with the echoes that it was passed, so recent word outlasts an election. spec/lease.pml is the model.

const (
	// ManyHomes is the most homes among which every replica asks for itself. Beyond it an idle shard would near 1 Mbit/s. Below it the links are
	// worth keeping: a follower's first attach at a home needs no handshake. See journal/renewing-once.md.
	ManyHomes = 16
	// gatherAnswersFor lets the answers of one round share a few messages.
	gatherAnswersFor = 25 * time.Millisecond
	// leaderPatience is how long a follower goes without Renewals before it asks the homes. That leaves two round trips of recentWord.
	leaderPatience = 2 * renewEvery
)

// renewals is a replica's state for leases that only its leader asks for: whom it hears them from, or passes them to.
type renewals struct {
	leader  session.NodeID // that asks for this replica, or zero
	heardAt mono.Time      // from it, or when this replica first turned to one

	followers []follower
	answers   []peer.PassedAnswer // that wait to be passed on
	passAt    mono.Time           // zero if nothing is due
}

// follower is a sibling's latest request, and when it arrived.
type follower struct {
	node session.NodeID
	peer.AskRenewals
	arrivedAt mono.Time
}

// RelyOn names the sibling that is to ask the homes for this replica. With zero it asks them itself.
func (ls *Leases) RelyOn(now mono.Time, leader session.NodeID) {
	r := &ls.renewals
	if r.leader == 0 && leader != 0 && r.heardAt == 0 {
		r.heardAt = now
	}
	if leader != r.leader {
		r.leader, ls.askAt = leader, 0
	}
}

func (r *renewals) relies(now mono.Time) bool {
	return r.leader != 0 && now.Sub(r.heardAt) < leaderPatience
}

// AskedForRenewals takes a sibling's request.
func (ls *Leases) AskedForRenewals(now mono.Time, sibling session.NodeID, m *peer.AskRenewals) {
	r := &ls.renewals
	r.followers = slices.DeleteFunc(r.followers, func(f follower) bool { return f.node == sibling })
	r.followers = append(r.followers, follower{sibling, *m, now})
	r.passAt = cmp.Or(r.passAt, now.Add(gatherAnswersFor))
}

// gather keeps an answer for the followers that have asked lately.
func (r *renewals) gather(now mono.Time, from session.NodeID, a peer.LeaseAnswer) {
	r.followers = slices.DeleteFunc(r.followers, func(f follower) bool { return now.Sub(f.arrivedAt) > recentWord })
	if len(r.followers) == 0 {
		return
	}
	r.answers = append(r.answers, peer.PassedAnswer{From: from, LeaseAnswer: a})
	r.passAt = cmp.Or(r.passAt, now.Add(gatherAnswersFor))
}

func (ls *Leases) passOn(now mono.Time) {
	r := &ls.renewals
	if r.passAt == 0 || now < r.passAt {
		return
	}
	for _, f := range r.followers {
		m := &peer.Renewals{Boot: f.Boot, Answers: slices.Clone(r.answers)}
		for i := range m.Answers {
			m.Answers[i].AskedAt = f.AskedAt.Add(m.Answers[i].AskedAt.Sub(f.arrivedAt))
		}
		if !r.relies(now) { // a deposed leader must not keep its followers from asking
			ls.post.ToNode(f.node, m)
		}
	}
	r.answers, r.passAt = r.answers[:0], 0
}

// TakeRenewals takes what the leader has passed on.
func (ls *Leases) TakeRenewals(now mono.Time, m *peer.Renewals) {
	if m.Boot != ls.boot {
		return
	}
	ls.renewals.heardAt = now
	for i := range m.Answers {
		ls.take(now, m.Answers[i].From.Shard(), &m.Answers[i].LeaseAnswer)
	}
}
