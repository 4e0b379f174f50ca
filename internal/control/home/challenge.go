package home

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// This file is the leader's part of 5G-AKA: the challenges that are out, and their answers. authentication.go has what is logged.

const (
	challengeLifetime = 10 * time.Second
	// maxChallenges bounds the attaches begun within challengeLifetime, and likewise the vectors that are remembered. Past it they are refused.
	maxChallenges = 1 << 20
	// Anybody can ask for a challenge in any subscriber's name. After maxUnanswered in a row, the last one is
	// sent again while it is good. That costs no SQN and no log write, and the true SIM can still answer it.
	maxUnanswered = 4
)

// Caller is a phone that awaits a challenge. Only the home's Phones look inside Relay.
type Caller struct {
	IMSI        session.IMSI
	Relay       peer.Relay
	Transaction uint64
	Edge        session.NodeID // that speaks for it, or zero
	Serial      uint32         // of that edge's credentials
	Emergency   bool           // it is given a session even if it is barred
	StandIn     bool           // and with no proof: see emergency.go
	Dialling    bool           // see radio.Attach
	Rates       bool           // likewise
}

// Attach is a phone's request for a challenge. After a synchronisation failure it has the RAND that the SIM refused, and its AUTS.
type Attach struct {
	Caller
	Resync bool
	RAND   [16]byte
	AUTS   [14]byte
}

// Challenge is an authentication request. It names the session to be.
type Challenge struct {
	Session    session.ID
	RAND, AUTN [16]byte
}

// Phones speaks the access protocol for the home.
type Phones interface {
	Challenge(to *Caller, c Challenge)
	Refuse(to *Caller, cause session.Cause)
	// Unanswered notes that a challenge has expired, and that its phone has answered none since. That is all that a home sees of a SIM with other keys.
	Unanswered(by *Caller)
}

type challenge struct {
	Challenge
	row        Row
	at         mono.Time
	sqn        uint64 // zero until it is logged
	keys       keyDigest
	caller     Caller
	unanswered int // in a row, up to and including this one
	xres       [16]byte
	kamf       session.RootKey
}

// attempt is one phone's request for a challenge.
type attempt struct {
	row         Row
	transaction uint64
}

// asker is a subscriber's own phone, or one edge that speaks for it. A challenge is sent again only to the asker that it was made for,
// since an edge is given K_AMF for the answer.
type asker struct {
	row  Row
	edge session.NodeID
}

// challenges are those of the last challengeLifetime, and the vectors of the last admin.VectorLifetime.
type challenges struct {
	toPhone   map[asker]*challenge   // each asker's latest
	toAMF     map[Row]*challenge     // each subscriber's latest vector for a third party
	unlogged  map[attempt]*challenge // a later one does not displace it: its phone may be the one that is still there
	bySession map[session.ID]*challenge
	borrowers map[Row]*challenge // each stand-in's latest to have been answered
	answered  map[Row]session.ID // each subscriber's latest to have been answered
	expiring  []*challenge       // oldest first
	vectors   []*challenge       // likewise
	contests  contests
}

func newChallenges() challenges {
	return challenges{
		unlogged: map[attempt]*challenge{}, toPhone: map[asker]*challenge{}, toAMF: map[Row]*challenge{}, bySession: map[session.ID]*challenge{},
		borrowers: map[Row]*challenge{}, answered: map[Row]session.ID{}, contests: contests{byRow: map[Row]contest{}},
	}
}

func (cs *challenges) expire(now mono.Time, phones Phones) {
	for len(cs.expiring) > 0 && now.Sub(cs.expiring[0].at) > challengeLifetime {
		c := cs.expiring[0]
		by := asker{c.row, c.caller.Edge}
		latest := cs.toPhone[by]
		if c.sqn != 0 && c.unanswered > 0 && latest != nil && latest.unanswered >= c.unanswered {
			phones.Unanswered(&c.caller)
		}
		if latest == c {
			delete(cs.toPhone, by)
		}
		if cs.borrowers[c.row] == c {
			delete(cs.borrowers, c.row)
		}
		if cs.answered[c.row] == c.Session {
			delete(cs.answered, c.row)
		}
		delete(cs.bySession, c.Session)
		delete(cs.unlogged, attempt{c.row, c.caller.Transaction})
		cs.expiring[0], cs.expiring = nil, cs.expiring[1:]
	}
	for len(cs.vectors) > 0 && now.Sub(cs.vectors[0].at) > admin.VectorLifetime {
		if c := cs.vectors[0]; cs.toAMF[c.row] == c {
			delete(cs.toAMF, c.row)
		}
		cs.vectors[0], cs.vectors = nil, cs.vectors[1:]
	}
}

// refusedSQN returns the SQN of the challenge that had this RAND, or zero unless that is logged, the latest and still good.
func refusedSQN(now mono.Time, latest *challenge, lifetime time.Duration, rand [16]byte) uint64 {
	if latest == nil || latest.RAND != rand || now.Sub(latest.at) > lifetime {
		return 0
	}
	return latest.sqn
}

// Attach starts 5G-AKA.
func (l *Leader) Attach(now mono.Time, a *Attach) {
	if l.state.Closed() || a.Edge != 0 && !l.state.AtLevel(level.V4) {
		l.phones.Refuse(&a.Caller, session.CauseHomeBusy)
		return
	}
	row, sub := l.state.subscribers.find(a.IMSI)
	simSQN, cause := vet(sub, a.Emergency, a.Resync, a.RAND, a.AUTS)
	if cause == session.CauseNone && a.StandIn {
		cause = l.state.Authentication.vetStandIn(sub, 0)
	}
	if cause != session.CauseNone {
		l.phones.Refuse(&a.Caller, cause)
		return
	}
	last := l.challenges.toPhone[asker{row, a.Edge}]
	if last == nil || last.keys != sub.keyDigest() || last.sqn != 0 && last.Session.Home() != l.state.prefix {
		last = &challenge{}
	}
	var refused uint64
	if a.Resync {
		refused = refusedSQN(now, last, challengeLifetime, a.RAND)
	}
	repeat := last.at != 0 && last.caller.Transaction == a.Transaction
	if repeat {
		last.caller = a.Caller
	}
	outrun := last.sqn != 0 && last.Session < l.challenges.answered[row] // that attach would displace this one, though it is the earlier
	switch {
	case repeat || last.unanswered >= maxUnanswered && refused == 0 && !outrun:
		if last.sqn != 0 {
			l.phones.Challenge(&a.Caller, last.Challenge)
		}
	case len(l.challenges.expiring) >= maxChallenges:
		l.phones.Refuse(&a.Caller, session.CauseHomeBusy)
	default:
		c := &challenge{row: row, at: now, keys: sub.keyDigest(), caller: a.Caller, unanswered: last.unanswered + 1}
		l.challenges.toPhone[asker{row, a.Edge}], l.challenges.expiring = c, append(l.challenges.expiring, c)
		l.challenges.unlogged[attempt{row, a.Transaction}] = c
		if refused != 0 {
			l.post.Propose(&Resync{row, refused, simSQN}, true)
		}
		l.post.Propose(&Issue{Row: row, Transaction: a.Transaction, SQNFloor: simSQN}, true)
	}
}

// Issued sends the challenge whose SQN is now durable.
func (l *Leader) Issued(i *Issue, id session.ID, sqn uint64) {
	c, sub := l.challenges.unlogged[attempt{i.Row, i.Transaction}], l.state.subscribers.at(i.Row)
	delete(l.challenges.unlogged, attempt{i.Row, i.Transaction})
	switch {
	case c == nil:
	case sub.gone: // the phone asks again, and is redirected
	case sub.deleted: // since it was identified; its keys are gone
		l.phones.Refuse(&c.caller, session.CauseUnknownSubscriber)
	case id == 0:
		l.phones.Refuse(&c.caller, session.CauseAuthentication)
	default:
		v := aka.NewVector(sub.keys(), sqn, l.random16(), l.network)
		c.Challenge, c.sqn, c.keys = Challenge{id, v.RAND, v.AUTN}, sqn, sub.keyDigest()
		kamf := session.RootKey(aka.KAMF(aka.KSEAF(v.KAUSF, l.network), sub.imsi))
		c.xres, c.kamf = v.XRESStar, kamf
		l.challenges.bySession[id] = c
		l.phones.Challenge(&c.caller, c.Challenge)
	}
}

// Respond takes a phone's answer to the challenge for a session, and says why it is refused or waits.
func (l *Leader) Respond(id session.ID, transaction uint64, resStar [16]byte, last session.SealedSpend, at Place) session.Cause {
	c := l.challenges.bySession[id]
	if c == nil {
		// An earlier leader may have granted it, and the owner then answers. A refusal would make the phone replace a session that it has yet to hear of.
		if granted := l.state.sessions.Get(id); granted != nil && granted.owner != 0 && granted.owner == at.Shard {
			return session.CauseNone
		}
		return session.CauseChallengeExpired
	}
	sub := l.state.subscribers.at(c.row)
	switch {
	case sub.gone, id.Home() != l.state.prefix && id != sub.latest:
		return session.CauseChallengeExpired
	case !c.caller.StandIn && !session.Same(resStar, c.xres):
		return session.CauseAuthentication
	case sub.barred && (sub.deleted || !c.caller.Emergency):
		return session.CauseBarred
	case sub.keyDigest() != c.keys:
		return session.CauseAuthentication
	}
	if c.caller.StandIn {
		if cause := l.lendStandIn(c, sub); cause != session.CauseNone {
			return cause
		}
	}
	if c.unanswered > 0 && l.state.sessions.Get(sub.latest) != nil {
		l.challenges.contests.note(c.at, c.row, sub.latest)
	}
	c.unanswered = 0
	l.challenges.answered[c.row] = max(l.challenges.answered[c.row], id)
	a := &Authenticated{Keys: c.keys, SessionRequest: SessionRequest{
		Row: c.row, ID: id, Shard: at.Shard, Whereabouts: at.Whereabouts, Attach: true, Root: c.kamf.Fresh(transaction), TicketKey: l.random16(),
		Rates: c.caller.Rates && l.state.AtLevel(level.V6),
	}}
	if c.caller.Edge != 0 { // its keys come from the home, so no recorded challenge can make it use one twice
		a.Edge, a.Serial, a.Root = c.caller.Edge, c.caller.Serial, c.kamf.Fresh(0)
		l.post.ToNode(c.caller.Edge, &peer.Authenticated{Session: id, IMSI: sub.imsi, KAMF: c.kamf, Secret: l.state.epochSecrets.Of(&l.state.key, &a.Root, 0)})
	}
	a.Last = last.Open(&a.Root)
	cause := l.request(&a.SessionRequest, a)
	if cause != session.CauseAwaitingOwner || !l.mayOvertake(&c.caller, sub, at.Shard) {
		return cause
	}
	a.Overtakes = true
	l.post.Propose(l.place(a), true)
	return session.CauseNone
}

// VetVector completes a request for a vector before it is logged.
func (l *Leader) VetVector(now mono.Time, q *admin.NewVector) {
	row, sub := l.state.subscribers.find(q.IMSI)
	q.RefusedSQN = 0
	if sub != nil && q.Resync {
		q.RefusedSQN = refusedSQN(now, l.challenges.toAMF[row], admin.VectorLifetime, q.RAND)
	}
}

// VectorMade notes the vector that has just been made for a subscriber, whose SIM may refuse it.
func (l *Leader) VectorMade(now mono.Time, imsi session.IMSI, v *admin.Vector) {
	row, sub := l.state.subscribers.find(imsi)
	if v.Cause == session.CauseNone && len(l.challenges.vectors) < maxChallenges {
		c := &challenge{Challenge: Challenge{RAND: v.RAND}, row: row, at: now, sqn: sub.sqn}
		l.challenges.toAMF[row], l.challenges.vectors = c, append(l.challenges.vectors, c)
	}
}
