package serving

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

const (
	renewEvery = 300 * time.Millisecond
	// recentWord is how long after it was asked for a renewal allows attaches and handovers.
	recentWord = 1500 * time.Millisecond
	// maxPendingRenewals bounds those that wait for the feed; the newest replaces the last.
	maxPendingRenewals = 8
)

// Leases are one replica's leases, one from each home shard that it deals with.
type Leases struct {
	boot     uint64
	post     peer.Post
	fed      func(home session.ShardID) stream.Position
	witness  func(home session.ShardID) (w stream.Witness, inStep bool)
	extended func(home session.ShardID, until mono.Time)

	siblings []session.NodeID
	renewals renewals
	own      session.ShardID // zero until RequireTime

	byHome map[session.ShardID]*lease
	list   []*lease
	askAt  mono.Time
	relied bool // on the leader, when it last was time to ask

	standByAt mono.Time                  // when StandBy is next to ask, or zero after a Tick
	early     map[session.ID]earlyUpdate // see early.go
}

type lease struct {
	home      session.ShardID
	held      bool            // the home has renewed it in this life
	askedAt   mono.Time       // of the last renewal that counts
	end       mono.Time       // of that renewal, or of a sibling's
	feedEnd   stream.Position // that it waited for
	feedFirst stream.Position // that the home still has
	echo      peer.Echo
	echoAt    mono.Time // when the request that brought echo was sent
	eager     bool      // has asked ahead of the timer since it last ran
	pending   []renewal
	clock     HomeClock
	readTo    stream.Position // Leases.early has had the feed's profiles before this
}

// renewal waits for its feed, since it arrived at that time.
type renewal struct {
	peer.LeaseAnswer
	at mono.Time
}

// NewLeases returns no leases. fed gives how much of a home's feed this replica
// has applied, witness what it can show the home, and extended is told whenever a lease is renewed, perhaps for a shorter time.
func NewLeases(boot uint64, post peer.Post,
	fed func(session.ShardID) stream.Position, witness func(session.ShardID) (stream.Witness, bool), extended func(session.ShardID, mono.Time)) *Leases {
	return &Leases{boot: boot, post: post, fed: fed, witness: witness, extended: extended, byHome: map[session.ShardID]*lease{}}
}

// Want keeps a lease from a home shard from now on.
func (ls *Leases) Want(home session.ShardID) {
	if ls.byHome[home] == nil {
		l := &lease{home: home}
		ls.byHome[home], ls.list, ls.askAt = l, append(ls.list, l), 0
	}
}

// Forget gives up the leases of the homes that have been retired.
func (ls *Leases) Forget(gone func(home session.ShardID) bool) {
	ls.list = slices.DeleteFunc(ls.list, func(l *lease) bool { return gone(l.home) })
	maps.DeleteFunc(ls.byHome, func(home session.ShardID, _ *lease) bool { return gone(home) })
}

// ask asks for nothing that this replica could never use, so that the home frees the sessions that it had here.
func (ls *Leases) ask(now mono.Time, l *lease) {
	if w, inStep := ls.witness(l.home); inStep && !ls.missesFeed(l) {
		ls.post.ToLeader(l.home, &peer.LeaseRequest{Boot: ls.boot, AskedAt: now, Echo: l.echo, Witness: w})
	}
}

func (ls *Leases) missesFeed(l *lease) bool { return ls.fed(l.home) < l.feedFirst }

// Forgotten reports whether this replica lacks some of a feed that its shard has acknowledged. Under
// a forwarding lease that shows that the shard has lost its disks: the home cannot send that part again.
func (ls *Leases) Forgotten() bool { return slices.ContainsFunc(ls.list, ls.missesFeed) }

// Tick asks for renewals when they are due. Call it only under a forwarding
// lease: a shard that cannot answer a recall must let its leases run out.
func (ls *Leases) Tick(now mono.Time) {
	ls.standByAt = 0
	ls.passOn(now)
	relies := ls.renewals.relies(now)
	if now < ls.askAt && (relies || !ls.relied) {
		return
	}
	ls.askAt, ls.relied = now.Add(renewEvery), relies
	if leader := ls.renewals.leader; leader != 0 {
		ls.post.ToNode(leader, &peer.AskRenewals{Boot: ls.boot, AskedAt: now})
	}
	for _, l := range ls.list {
		l.eager = false
		ls.askTime(now, l)
		ls.askProfiles(now, l)
		if !relies {
			ls.ask(now, l)
		}
		if !l.inForce(now) {
			ls.askSiblings(now, l)
		}
	}
}

// Answer takes a home's answer.
func (ls *Leases) Answer(now mono.Time, from session.NodeID, a *peer.LeaseAnswer) {
	if a.Boot == ls.boot && a.AskedAt <= now {
		ls.renewals.gather(now, from, *a)
		ls.take(now, from.Shard(), a)
	}
}

func (ls *Leases) take(now mono.Time, home session.ShardID, a *peer.LeaseAnswer) {
	l := ls.byHome[home]
	if l == nil || a.AskedAt > now || a.AskedAt < l.echoAt {
		return
	}
	l.echo, l.echoAt, l.feedFirst = a.Echo, a.AskedAt, a.Witness[stream.Feed].At
	switch {
	case a.Renewed:
		l.pending = append(l.pending[:min(len(l.pending), maxPendingRenewals-1)], renewal{*a, now})
		ls.Fed(home)
	case !l.eager && !ls.renewals.relies(now):
		l.eager = true
		ls.ask(now, l)
	}
}

// Fed counts the renewals whose feed has now been applied, so that a core that
// was away drops what it lost before it serves again.
func (ls *Leases) Fed(home session.ShardID) {
	l := ls.byHome[home]
	for l != nil && !ls.awaitsTime(l) && len(l.pending) > 0 && l.pending[0].FeedEnd <= ls.fed(home) {
		r := l.pending[0]
		l.held, l.askedAt, l.end, l.pending = true, r.AskedAt, r.AskedAt.Add(r.Length), l.pending[1:]
		l.feedEnd = r.FeedEnd
		ls.extended(home, l.end)
	}
}

// Recent reports whether the home has answered lately.
func (ls *Leases) Recent(now mono.Time, home session.ShardID) bool {
	l := ls.byHome[home]
	return l != nil && l.held && now.Sub(l.askedAt) <= recentWord
}

// AllHeld reports whether every lease that is wanted is in force.
func (ls *Leases) AllHeld(now mono.Time) bool {
	return !slices.ContainsFunc(ls.list, func(l *lease) bool { return !l.inForce(now) })
}

// Describe adds the leases to a status.
func (ls *Leases) Describe(now mono.Time, st *admin.NodeStatus) {
	for _, l := range ls.list {
		lease := admin.Lease{Home: l.home, Recent: ls.Recent(now, l.home)}
		if l.inForce(now) {
			lease.Left = l.end.Sub(now)
		}
		st.Leases = append(st.Leases, lease)
	}
}
