package home

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	challengeLifetime = 10 * time.Second
	// maxChallenges bounds the attaches begun within challengeLifetime. Past it they are refused.
	maxChallenges = 1 << 20
)

// Leader is what a home shard's leader keeps for one term.
type Leader struct {
	state   *State
	post    peer.Post
	random  *rand.ChaCha8
	network string
	term    uint64
	since   mono.Time

	leases     map[session.ShardID]*leaseClock
	challenges map[Row]*challenge // each subscriber's latest
	bySession  map[session.ID]*challenge
	expiring   []*challenge // oldest first
	minuteAt   mono.Time
}

type challenge struct {
	row     Row
	at      mono.Time
	message radio.Challenge // its Session is zero until the SQN is logged
	relay   peer.Relay
	xres    [16]byte
	root    session.RootKey
}

// NewLeader begins a term. random must be unpredictable.
func NewLeader(now mono.Time, term uint64, s *State, post peer.Post, random *rand.ChaCha8) *Leader {
	return &Leader{
		state: s, post: post, random: random, network: s.grounds.ServingNetwork(), term: term, since: now,
		leases:     map[session.ShardID]*leaseClock{},
		challenges: map[Row]*challenge{},
		bySession:  map[session.ID]*challenge{},
		minuteAt:   now,
	}
}

// Tick runs the leader's timers.
func (l *Leader) Tick(now mono.Time) {
	l.expireLeases(now)
	for len(l.expiring) > 0 && now.Sub(l.expiring[0].at) > challengeLifetime {
		c := l.expiring[0]
		if l.challenges[c.row] == c {
			delete(l.challenges, c.row)
		}
		delete(l.bySession, c.message.Session)
		l.expiring[0], l.expiring = nil, l.expiring[1:]
	}
	if len(l.state.parkings) > 0 && now.Sub(l.minuteAt) >= time.Minute {
		l.minuteAt = now
		l.post.Propose(&Minute{}, false)
	}
}

func (l *Leader) refuse(r *peer.Relay, cause session.Cause) { l.post.ToNode(r.Node, r.Refuse(cause)) }

// Identified starts 5G-AKA for a subscriber of this shard, or passes the request to the next home.
func (l *Leader) Identified(now mono.Time, m *peer.Identified) {
	attach, ok := m.Message.(*radio.Attach)
	if !ok {
		return
	}
	row, sub := l.state.find(m.IMSI)
	if t := l.state.grounds; sub == nil && int(m.Tried)+1 < len(t.Grounds) {
		m.Tried++
		next := t.Grounds[(slices.Index(t.Grounds, l.state.self.Core())+1)%len(t.Grounds)]
		l.post.ToLeader(t.HomeShard(next, m.IMSI), m)
		return
	}
	floor, cause := vet(sub, attach.Resync, attach.RAND, attach.AUTS)
	if cause == session.CauseNone && len(l.expiring) >= maxChallenges {
		cause = session.CauseHomeBusy
	}
	if cause != session.CauseNone {
		l.refuse(&m.Relay, cause)
		return
	}
	m.Message = &radio.Attach{Transaction: attach.Transaction} // all that a refusal needs
	if c := l.challenges[row]; c != nil && c.message.Transaction == attach.Transaction {
		if c.relay = m.Relay; c.message.Session != 0 {
			l.post.ToNode(m.Node, m.Reply(&c.message))
		}
		return
	}
	c := &challenge{row: row, at: now, relay: m.Relay, message: radio.Challenge{Transaction: attach.Transaction}}
	l.challenges[row], l.expiring = c, append(l.expiring, c)
	l.post.Propose(&Issue{Row: row, Transaction: attach.Transaction, SQNFloor: floor}, true)
}

// Issued sends the challenge whose SQN is now durable.
func (l *Leader) Issued(i *Issue, id session.ID, sqn uint64) {
	c, sub := l.challenges[i.Row], l.state.subscribers.at(i.Row)
	if c == nil || c.message.Transaction != i.Transaction || c.message.Session != 0 {
		return
	}
	if sub.deleted { // since it was identified; its keys are gone
		l.refuse(&c.relay, session.CauseUnknownSubscriber)
		return
	}
	if id == 0 {
		l.refuse(&c.relay, session.CauseAuthentication)
		return
	}
	v := aka.NewVector(sub.keys(), sqn, l.random16(), l.network)
	c.message.Session, c.message.RAND, c.message.AUTN = id, v.RAND, v.AUTN
	c.xres, c.root = v.XRESStar, aka.KAMF(aka.KSEAF(v.KAUSF, l.network), sub.imsi)
	l.bySession[id] = c
	l.post.ToNode(c.relay.Node, c.relay.Reply(&c.message))
}

func (l *Leader) random16() (b [16]byte) {
	_, _ = l.random.Read(b[:]) // ChaCha8 never fails
	return b
}

// Relay takes a phone's Response or Resume.
func (l *Leader) Relay(t *federation.Topology, r *peer.Relay) {
	var k *Claim
	var cause session.Cause
	switch m := r.Message.(type) {
	case *radio.Response:
		k, cause = l.authenticate(m)
	case *radio.Resume:
		k, cause = l.recognise(m, r.Node.Core())
	}
	if k != nil {
		k.Shard, k.Radio = t.ServingShard(r.Node.Core(), k.ID), r.Radio
		cause = l.claim(k)
	}
	if cause != session.CauseNone {
		l.refuse(r, cause)
	}
}

func (l *Leader) authenticate(m *radio.Response) (*Claim, session.Cause) {
	c := l.bySession[m.Session]
	switch {
	case c == nil:
		return nil, session.CauseChallengeExpired
	case !session.Same(m.RESStar, c.xres):
		return nil, session.CauseAuthentication
	case l.state.subscribers.at(c.row).barred:
		return nil, session.CauseBarred
	}
	k := &Claim{Row: c.row, ID: m.Session, Attach: true, Root: c.root, TicketKey: l.random16()}
	k.Cell = m.Cell
	return k, session.CauseNone
}

func (l *Leader) recognise(m *radio.Resume, at session.CoreID) (*Claim, session.Cause) {
	s := l.state.sessions.Get(m.Held.ID)
	switch {
	case s == nil || s.doomed:
		return nil, session.CauseSessionGone
	case !session.Same(m.Tag, s.root.ResumeTag(m.Held.Epoch, m.Attempt, at)):
		return nil, session.CauseAuthentication
	}
	k := &Claim{Row: s.row, ID: s.id, Held: m.Held.Epoch, Attempt: m.Attempt}
	if key := s.ticketKey.VoucherKey(); session.Same(m.Voucher, key.Vouch(m.Held.Epoch, m.Spent)) {
		k.Proof, k.Spent = m.Proof, m.Spent
	}
	k.Cell = m.Cell
	return k, session.CauseNone
}

// claim logs a claim unless that would change nothing, and says what it waits for.
func (l *Leader) claim(k *Claim) session.Cause {
	st := l.state
	sub := st.subscribers.at(k.Row)
	old := st.sessions.Get(sub.latest)
	switch {
	case k.Attach && old != nil && old.id == k.ID && old.owner != k.Shard:
		return session.CauseChallengeExpired // it was granted where the phone is not
	case k.Shard == 0 || !st.current(k):
		return session.CauseNone
	case k.Attach && st.addressInHand(sub, old) == 0 && st.poolFor(sub, k.Shard) == nil:
		return session.CausePoolExhausted
	case old != nil && old.waiter != nil && !old.waiter.olderThan(k) && !st.holder(old.owner).expired && !old.provesSurrender(k):
		return session.CauseAwaitingOwner
	}
	l.post.Propose(k, true)
	return session.CauseNone
}
