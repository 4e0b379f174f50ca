package smsc

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// Post is how a Leader reaches the world. Any of it may be lost.
type Post interface {
	Propose(command wire.Coder)
	ToHome(home session.ShardID, m wire.Coder)
	// ToCore prefers that replica.
	ToCore(node session.NodeID, m *text.Deliver)
	Answer(node session.NodeID, m *text.Verdict)
	// Page asks the phone of a parked session to resume it.
	Page(id session.ID)
}

const (
	// workEvery gathers questions and deliveries, so that they share datagrams.
	workEvery = 10 * time.Millisecond
	// sweepLooks is how many accounts, routes and letters a tick looks at.
	sweepLooks = 2048
)

// Leader delivers letters, finds the homes of numbers, and has waits ended. It keeps nothing that a sweep of the State cannot find again.
// The methods that State calls do nothing on a nil Leader.
type Leader struct {
	s         *State
	post      Post
	now       mono.Time
	steppedAt mono.Time // when the clock last was, or zero
	t         *federation.Topology
	workAt    mono.Time
	began     mono.Time // its first tick

	checkTitlesAt mono.Time

	courier
	inquiries

	sweptParty  text.Party
	sweptNumber text.Address
}

// NewLeader is told of the state's changes until Depose. Its inquiries are numbered from first, which no other term may use.
func NewLeader(s *State, post Post, first uint64) *Leader {
	s.leader = &Leader{
		s: s, post: post,
		courier:   courier{rounds: map[text.Party]*round{}, heard: map[session.ShardID]spell{}, sent: map[text.Party]*sentLetters{}, lastInherited: s.serial},
		inquiries: inquiries{last: first, sought: map[text.Address]bool{}, known: map[text.Address]session.ShardID{}},
	}
	return s.leader
}

// Depose drops the Leader, if there is one. A plane's State is nil.
func (s *State) Depose() {
	if s != nil {
		s.leader = nil
	}
}

// Reachable has a subscriber's letters delivered at once.
func (s *State) Reachable(imsi session.IMSI) {
	if s.letters > 0 {
		s.leader.prompt(text.Subscriber(imsi))
	}
}

// Flush does a bounded share of what is due, and returns when more will be.
func (l *Leader) Flush(now mono.Time, t *federation.Topology) mono.Time {
	l.now, l.t = now, t
	if now >= l.workAt && len(l.fresh)+len(l.ready) > 0 {
		l.workAt = now.Add(workEvery)
		l.inquire()
		l.deliverSome()
	}
	if len(l.fresh)+len(l.ready) > 0 {
		return l.workAt
	}
	return mono.Never
}

// Tick repeats what has gone unanswered, and looks at the next few accounts and routes.
func (l *Leader) Tick(now mono.Time, t *federation.Topology) {
	l.now, l.t = now, t
	l.began = cmp.Or(l.began, now)
	if l.s.home.Closed() { // a text from transit would overtake the letters that are still to be loaded
		return
	}
	switch {
	case l.s.bytes == 0 || l.steppedAt == 0:
		l.steppedAt = now
	case now.Sub(l.steppedAt) >= clockStep:
		l.steppedAt = l.steppedAt.Add(clockStep)
		l.post.Propose(&text.Elapsed{})
	}
	l.repeatDeliveries()
	l.repeatInquiries()
	l.checkTitles()
	l.sweepAccounts()
	l.sweepRoutes()
}

func (l *Leader) sweepAccounts() {
	from, looks := l.sweptParty, sweepLooks
	l.sweptParty = 0
	l.s.accounts.Ascend(from, func(p text.Party, a *account) bool {
		if looks <= 0 {
			l.sweptParty = p
			return false
		}
		looks -= 1 + min(len(a.letters), expiryLooks)
		if l.s.due(p, a) {
			l.expire(p)
		} else if len(a.letters) > 0 {
			l.posted(p)
		}
		return true
	})
}

func (l *Leader) sweepRoutes() {
	from, looks := l.sweptNumber, sweepLooks
	l.sweptNumber = ""
	l.s.transit.Ascend(from, func(to text.Address, r *route) bool {
		if looks <= 0 {
			l.sweptNumber = to
			return false
		}
		looks -= 1 + min(len(r.texts), expiryLooks)
		if anyExpired(r.texts[r.sent:], l.s.clock) {
			l.post.Propose(&text.Expire{To: to})
		}
		if r.at == 0 || l.t.Gone(r.at) {
			l.seek(to)
		}
		return true
	})
}
