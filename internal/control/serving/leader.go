package serving

import (
	"slices"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	// READY is asked for this often, or as soon as readyBatch phones wait. The
	// releases that follow share a log entry. Neither wait is inside the gap.
	readyEvery = 50 * time.Millisecond
	// A full batch shows that phones are in a hurry, so the rest of them wait less.
	readyInRush   = 10 * time.Millisecond
	readyBatch    = 512
	readyLifetime = time.Second
	// partnerWait is how long one end of an on-board call waits for the other.
	partnerWait = 300 * time.Millisecond
	// proposalPatience is how long a command may take before it is proposed again.
	proposalPatience = 500 * time.Millisecond
)

// Heard is a phone's wish to move, passed on by the replica that carries it.
type Heard struct {
	session.Ref
	radio.Heard
	Partner session.ID // at the other end of an on-board call
	Carrier uint8
}

// Code implements wire.Coder.
func (m *Heard) Code(c *wire.Codec) {
	m.Ref.Code(c)
	m.Heard.Code(c)
	wire.Int(c, &m.Partner)
	wire.Int(c, &m.Carrier)
}

// Here is a phone's answer to a page, or its word of how long a handover kept its call waiting.
type Here struct {
	session.Ref
	Waited time.Duration
}

// Code implements wire.Coder.
func (m *Here) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Int(c, &m.Waited)
}

// Tell asks a replica to send a phone a refusal, or else a Status with a want.
type Tell struct {
	ID    session.ID
	Cause session.Cause
	Want  radio.Want
}

// Code implements wire.Coder.
func (m *Tell) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	wire.Int(c, &m.Cause)
	wire.Int(c, &m.Want)
}

// Signal returns what the phone is sent.
func (m *Tell) Signal() wire.Coder {
	if m.Cause == session.CauseNone {
		return &radio.Status{Want: m.Want}
	}
	return &radio.Denied{Cause: m.Cause}
}

// notes are what a leader remembers of a session. They are not replicated.
type notes struct {
	quietUntil   mono.Time // nothing more is proposed for it before then
	heardAt      mono.Time
	knownAt      mono.Time // when the phone was last known to be in cover, or was first seen released
	waitingSince mono.Time
	spareUntil   mono.Time
	knownUnixMs  int64
	pages        uint8
	asks         uint8 // how often it has been asked to answer or to leave
	seenReleased bool
	waiting      bool // for its partner
	untried      bool // it goes only on a proof of the target's radio
	prepared     bool // a way back has been asked for since the last sweep
	spareSeen    bool // spareUntil allows for its present spare
	carrier      uint8
	refusal      session.Cause
}

// readiness is a batch of sessions to be released to one target.
type readiness struct {
	target  session.ShardID
	id      uint64
	askedAt mono.Time
	grants  []session.Ref
	untried bool // some of them are
}

type pairing struct {
	ref   session.Ref
	since mono.Time
}

// Leader is what a serving shard's leader keeps for one term.
type Leader struct {
	reckoner reckoner
	state    *State
	leases   *Leases
	post     peer.Post
	viaHome  bool

	gathering []*readiness
	asked     []*readiness // oldest first
	readyAt   mono.Time
	nextID    uint64
	pairings  []pairing // oldest first
	sweep     sweep
	scouts    scouts
}

// NewLeader begins a term. firstID must differ from term to term.
func NewLeader(s *State, leases *Leases, post peer.Post, viaHome bool, firstID uint64) *Leader {
	s.ForgetNotes()
	return &Leader{state: s, leases: leases, post: post, viaHome: viaHome, nextID: firstID}
}

func (l *Leader) notes(e *entry) *notes { return l.state.notesOf(e) }

func (l *Leader) refuse(e *entry, cause session.Cause) {
	l.notes(e).refusal = cause
	l.post.ToNode(l.state.self.Shard().Node(int(l.notes(e).carrier)), &Tell{ID: e.ID, Cause: cause})
}

// Heard takes one step towards the release. The phone repeats itself until it has its ticket.
func (l *Leader) Heard(now mono.Time, t *federation.Topology, m *Heard) {
	e, target := l.state.in(Serving, m.Ref), t.TargetShard(m.Target, m.Shard, m.ID)
	if e == nil || target == 0 || target == l.state.self.Shard() {
		return
	}
	l.scouts.of(target).note(now, m.Trial)
	if m.Trial == radio.Trying {
		return
	}
	l.notes(e).heardAt, l.notes(e).carrier, l.notes(e).pages, l.notes(e).untried = now, m.Carrier, 0, m.Trial == radio.Untried
	partner := l.state.sessions.Get(m.Partner)
	switch {
	case !l.leases.Recent(now, e.home):
		l.refuse(e, session.CauseHomeUnreachable)
	case e.Grant.Target != target:
		l.notes(e).refusal = session.CauseAwaitingGrant
		if !e.asked {
			l.post.Propose(&Ask{Ref: m.Ref, Target: target, Urgent: true}, true)
		}
	case l.notes(e).waiting:
	case partner == nil || partner.Phase != Serving || partner.Grant.Target != 0 && partner.Grant.Target.Core() != target.Core():
		l.gather(e)
	case l.notes(partner).waiting:
		l.gather(e)
		l.gather(partner)
	default:
		l.notes(e).waiting, l.notes(e).waitingSince = true, now
		l.pairings = append(l.pairings, pairing{m.Ref, now})
	}
}

func (l *Leader) gather(e *entry) {
	l.notes(e).waiting = false
	if e.Grant.Epoch == 0 {
		return
	}
	i := slices.IndexFunc(l.gathering, func(r *readiness) bool { return r.target == e.Grant.Target })
	if i < 0 {
		i, l.gathering = len(l.gathering), append(l.gathering, &readiness{target: e.Grant.Target})
	}
	l.gathering[i].grants = append(l.gathering[i].grants, e.grantRef())
	l.gathering[i].untried = l.gathering[i].untried || l.notes(e).untried
	if len(l.gathering[i].grants) >= readyBatch {
		l.readyAt = 0
	}
}

// Flush asks targets for READY when a batch is due, and returns when to call it again.
func (l *Leader) Flush(now mono.Time) mono.Time {
	for ; len(l.pairings) > 0 && now.Sub(l.pairings[0].since) >= partnerWait; l.pairings = l.pairings[1:] {
		if e := l.state.in(Serving, l.pairings[0].ref); e != nil && l.notes(e).waiting && l.notes(e).waitingSince == l.pairings[0].since {
			l.gather(e)
		}
	}
	for len(l.asked) > 0 && now.Sub(l.asked[0].askedAt) > readyLifetime {
		l.asked = l.asked[1:]
	}
	switch {
	case len(l.gathering) == 0:
		return mono.Never
	case now < l.readyAt:
		return l.readyAt
	}
	wait := readyEvery
	for _, r := range l.gathering {
		if len(r.grants) >= readyBatch {
			wait = readyInRush
		}
		l.nextID++
		r.id, r.askedAt = l.nextID, now
		l.post.ToLeader(r.target, &peer.ReadyRequest{ID: r.id, Grants: r.grants})
	}
	l.asked, l.gathering, l.readyAt = append(l.asked, l.gathering...), nil, now.Add(wait)
	return mono.Never
}

// ReadyRequest is the target's side: a grant is ready if it is durable here and the home has spoken lately.
func (l *Leader) ReadyRequest(now mono.Time, from session.NodeID, m *peer.ReadyRequest) {
	answer := &peer.Ready{ID: m.ID, Versions: make([]session.Version, len(m.Grants)), SinceArrival: l.scouts.sinceArrival(now)}
	for i, ref := range fetched(l.state, m.Grants, (*session.Ref).Session) {
		if e := l.state.in(Staged, *ref); e != nil && !l.state.Refuses() && l.leases.Recent(now, e.home) {
			answer.Versions[i] = e.Profile.Version
		}
	}
	l.post.ToNode(from, answer)
}

// Ready proposes the releases that a target's fresh answer allows.
func (l *Leader) Ready(now mono.Time, t *federation.Topology, from session.ShardID, m *peer.Ready) {
	at := slices.IndexFunc(l.asked, func(r *readiness) bool { return r.id == m.ID && r.target == from })
	if at < 0 {
		return
	}
	r := l.asked[at]
	l.asked = slices.Delete(l.asked, at, at+1)
	if now.Sub(r.askedAt) > readyLifetime || len(m.Versions) != len(r.grants) {
		return
	}
	l.keepProofFresh(now, t, r, m.SinceArrival)
	for i, grant := range fetched(l.state, r.grants, (*session.Ref).Session) {
		switch e := l.state.sessions.Get(grant.ID); {
		case e == nil || e.Phase != Serving || e.Grant.Epoch != grant.Epoch:
		case m.Versions[i] < e.Profile.Version && (m.Versions[i] == 0 || !flaw.On(flaw.ProfileFeed)):
			l.refuse(e, session.CauseTargetNotReady)
		case !l.leases.Recent(now, e.home):
			l.refuse(e, session.CauseHomeUnreachable)
		case l.heldForProof(now, e):
		default:
			l.post.Propose(&Release{e.Ref(), grant.Epoch, m.Versions[i], l.notes(e).carrier, l.viaHome}, true)
		}
	}
}
