package home

import (
	"math/rand/v2"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Leader is what a home shard's leader keeps for one term.
type Leader struct {
	state   *State
	post    peer.Post
	phones  Phones
	random  *rand.ChaCha8
	network string
	term    uint64
	since   mono.Time

	leases       map[session.ShardID]*leaseClock
	lengths      leaseLengths
	anchors      map[session.ShardID]*anchorClock
	challenges   challenges
	elapsedAt    mono.Time
	reclaimRow   Row
	shutOutRow   Row
	giver        giver
	terminations map[uint64]mono.Time // when each was taken, by terminationKey
}

// NewLeader begins a term. random must be unpredictable.
func NewLeader(now mono.Time, term uint64, s *State, post peer.Post, phones Phones, random *rand.ChaCha8) *Leader {
	return &Leader{
		state: s, post: post, phones: phones, random: random, network: s.founding.ServingNetwork(), term: term, since: now,
		leases:       map[session.ShardID]*leaseClock{},
		lengths:      newLeaseLengths(now, s),
		anchors:      map[session.ShardID]*anchorClock{},
		challenges:   newChallenges(),
		giver:        giver{acked: map[session.ShardID]stream.Position{}},
		elapsedAt:    now,
		terminations: map[uint64]mono.Time{},
	}
}

// Tick runs the leader's timers.
func (l *Leader) Tick(now mono.Time) {
	l.logLongestLease(now)
	l.expireLeases(now)
	l.probeAnchors(now)
	l.reclaim()
	l.state.Mobility.settle(now, l.post)
	l.challenges.expire(now, l.phones)
	l.logElapsed(now)
}

func (l *Leader) random16() (b [16]byte) {
	_, _ = l.random.Read(b[:]) // ChaCha8 never fails
	return b
}

// Place is where a phone asks to be served.
type Place struct {
	Shard session.ShardID // zero if its core serves no phones
	session.Whereabouts
}

// Resume is a phone's request that its session be granted to the core that it now hears.
type Resume struct {
	Held    session.Ref // the highest epoch that the phone knows
	Attempt uint32      // rises whenever the phone asks for something new
	Tag     session.Tag // RootKey.ResumeTag
	Proof   session.Tag // of the last owner's surrender, or zero
	// Spent is the last that an owner vouched for. A Proof counts only with its Voucher.
	Spent   session.Spend
	Voucher session.Tag
}

// Resume takes a resumption, and says why it is refused or waits.
func (l *Leader) Resume(m *Resume, at Place) session.Cause {
	s := l.state.sessions.Get(m.Held.ID)
	switch {
	case s == nil || s.isOver():
		return session.CauseSessionGone
	case !session.Same(m.Tag, new(l.state.Mobility.secret(s, m.Held.Epoch)).ResumeTag(m.Held.Epoch, m.Attempt, at.Shard.Core())):
		return session.CauseAuthentication
	}
	k := &SessionRequest{Row: s.row, ID: s.id, Shard: at.Shard, Whereabouts: at.Whereabouts, Held: m.Held.Epoch, Attempt: m.Attempt}
	key := s.ticketKey.VoucherKey()
	// A surrender proves that a phone has no epoch. It proves nothing of an edge, whose UE may have woken a grant at another.
	if s.secrets == nil && session.Same(m.Voucher, key.Vouch(m.Held.Epoch, m.Spent)) {
		k.Proof, k.Spent = m.Proof, m.Spent
	}
	return l.request(k, k)
}

// request logs the command that makes a request, unless that would change nothing, and says what it waits for.
func (l *Leader) request(k *SessionRequest, command wire.Coder) session.Cause {
	st := l.state
	sub := st.subscribers.at(k.Row)
	old := st.sessions.Get(sub.latest)
	switch {
	case k.Attach && old != nil && old.id == k.ID && old.owner != k.Shard:
		return session.CauseChallengeExpired // it was granted where the phone is not
	case k.Shard == 0 || !st.Mobility.current(k):
		return session.CauseNone
	case old != nil && old.hasSpareFor(k):
		return session.CauseNone
	case k.Attach && st.Books.crowdsTabs(k.Row):
		return session.CauseHomeBusy
	case k.Attach && old == nil && st.Addresses.isAwaited(sub.fixed), k.Attach && old != nil && st.Mobility.awaitsGrantees(old):
		return session.CauseAwaitingOwner
	case k.Attach && old != nil && old.owner == 0 && old.spare.Epoch == 0 && old.waiter == nil && st.Feeds.expectsReckoning(old, k):
		return session.CauseAwaitingOwner
	case k.Attach && st.Addresses.addressInHand(sub, old, k.Shard) == 0 && st.Addresses.poolFor(sub, k.Shard) == nil:
		return session.CausePoolExhausted
	case k.Attach && old != nil && old.waiter != nil && !old.waiter.olderThan(k) && (old.settling() || !st.Feeds.holder(old.owner).expired):
		return session.CauseAwaitingOwner
	}
	l.post.Propose(l.place(command), true)
	return session.CauseNone
}
