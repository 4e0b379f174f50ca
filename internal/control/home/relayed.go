package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// An edge speaks for a standard UE, and is given the secret of one epoch at a time: see session.EpochSecrets.
//
// Each secret is given out once, and in rising order. So no two edges, and no two lives of one, ever seal under the same key.
// Only an edge that has the secret of the latest epoch in use is given another. So one that a UE has left cannot take it back.

// secrets is what the home has given out of a relayed session's secrets.
type secrets struct {
	first  session.Epoch  // its secret went with K_AMF, before the epoch had a number
	latest session.Epoch  // the highest whose secret has been given out
	shown  session.Epoch  // whose secret the edge showed to get that one
	edge   session.NodeID // that did
	number uint64         // of its request, whose repeats get the same answer
	// superseded says that the UE has registered anew. Its old edge cannot know, and would keep resuming ahead of the attach.
	// It is also set when that edge is shut out.
	superseded bool
	// rescuer was given the epoch rescued for a UE that had turned up there. The edge that had the UE cannot know, and gets no other.
	rescuer session.NodeID
	rescued session.Epoch
	givenTo [givenKept]given
	silent  []unflushed // the sources that it has kept a slice for: see unflushed.go
}

// given says which edge has an epoch's secret.
type given struct {
	epoch  session.Epoch
	edge   session.NodeID
	serial uint32 // of the edge's credentials at the time, by the leader's file
}

// givenKept is room for the owner's epoch, the grant's and the spare's.
const givenKept = 3

// noteGiven notes a secret of the grant or the spare, in place of one whose epoch has ended.
func (l *liveSession) noteGiven(g given) {
	for i, old := range l.secrets.givenTo {
		if old.epoch == 0 || old.epoch != l.epoch && old.epoch != l.grant.Epoch && old.epoch != l.spare.Epoch {
			l.secrets.givenTo[i] = g
			return
		}
	}
}

func (k *secrets) code(c *wire.Codec) {
	wire.Int(c, &k.first)
	wire.Int(c, &k.latest)
	wire.Int(c, &k.shown)
	wire.Int(c, &k.edge)
	wire.Int(c, &k.number)
	c.Bool(&k.superseded)
	wire.Int(c, &k.rescuer)
	wire.Int(c, &k.rescued)
	for i := range k.givenTo {
		wire.Int(c, &k.givenTo[i].epoch)
		wire.Int(c, &k.givenTo[i].edge)
		wire.Int(c, &k.givenTo[i].serial)
	}
	if c.Since(6) {
		wire.List(c, &k.silent, (*unflushed).code)
	}
}

// isOver reports whether a session will never have another owner.
func (l *liveSession) isOver() bool { return l.terminated || l.secrets != nil && l.secrets.superseded }

// secret returns the root of an epoch's radio key, renunciation and requests.
func (mb *mobility) secret(l *liveSession, e session.Epoch) session.RootKey {
	if l.secrets == nil {
		return l.root
	}
	if e == l.secrets.first {
		e = 0
	}
	return mb.epochSecrets.Of(&mb.key, &l.root, e)
}

// GiveSecret logs an edge's request for a secret, so that no later leader gives the same one out again.
type GiveSecret struct {
	peer.AskSecret
	Edge   session.NodeID
	Serial uint32 // of its credentials
	At     Place
}

// Code implements wire.Coder.
func (g *GiveSecret) Code(c *wire.Codec) {
	g.AskSecret.Code(c)
	wire.Int(c, &g.Edge)
	wire.Int(c, &g.Serial)
	wire.Int(c, &g.At.Shard)
	g.At.Whereabouts.Code(c)
}

// AskSecret takes an edge's request. It answers a repeat from what is logged, unless that is a rescue's, which holds credit each time.
func (l *Leader) AskSecret(g *GiveSecret) {
	mb := l.state.Mobility
	switch s, cause := mb.vetHolder(g.Edge, g.Held, g.Number, g.Tag); {
	case cause != session.CauseNone:
		l.post.ToNode(g.Edge, g.refusal(cause))
	case s.secrets.hasAnswered(g) && !g.Rescue:
		l.post.ToNode(g.Edge, mb.latestSecret(s))
	default:
		l.post.Propose(g, true)
	}
}

func (k *secrets) hasAnswered(g *GiveSecret) bool { return g.Number == k.number && g.Edge == k.edge }

func (g *GiveSecret) refusal(cause session.Cause) *peer.Secret {
	return &peer.Secret{Grant: session.Ref{ID: g.Held.ID}, Number: g.Number, Cause: cause}
}

// vetHolder returns the session of an edge's request, if the edge has shown the secret of the latest epoch in use.
func (mb *mobility) vetHolder(edge session.NodeID, held session.Ref, number uint64, tag session.Tag) (*liveSession, session.Cause) {
	return mb.vetEdge(edge, held, func(secret session.RootKey) bool { return session.Same(tag, secret.SecretTag(edge, number)) })
}

// vetEdge is vetHolder for any proof that is made from the secret.
func (mb *mobility) vetEdge(edge session.NodeID, held session.Ref, isProved func(secret session.RootKey) bool) (*liveSession, session.Cause) {
	l := mb.sessions.Get(held.ID)
	switch {
	case l == nil || l.isOver():
		return nil, session.CauseSessionGone
	case l.secrets == nil || !isProved(mb.secret(l, held.Epoch)):
		return nil, session.CauseAuthentication
	case held.Epoch < l.proved, held.Epoch < l.secrets.rescued && edge != l.secrets.rescuer:
		return nil, session.CauseMovedOn
	}
	return l, session.CauseNone
}

// GiveSecret applies the command, and returns the answer for the edge.
func (mb *mobility) GiveSecret(g *GiveSecret) *peer.Secret {
	l, cause := mb.vetHolder(g.Edge, g.Held, g.Number, g.Tag)
	if cause != session.CauseNone {
		return g.refusal(cause)
	}
	if mb.AtLevel(level.V6) && mb.books.branchesCrowd(l.id) { // each secret may begin another branch
		mb.ShutOut(&ShutOut{l.ref()}, mb.unixMs)
		return g.refusal(session.CauseSessionGone)
	}
	k := l.secrets
	if !k.hasAnswered(g) {
		e := l.latestAt(g.At.Shard)
		if e <= k.latest {
			e = mb.openSpareForEdge(l, g)
		}
		if e <= k.latest {
			return g.refusal(session.CauseHomeBusy)
		}
		k.latest, k.shown, k.edge, k.number = e, g.Held.Epoch, g.Edge, g.Number
		l.noteGiven(given{e, g.Edge, g.Serial})
		if repeated := g.Edge == k.rescuer && g.Held.Epoch < k.rescued; g.Rescue && !repeated { // it may yet wake the first that it was given
			k.rescuer, k.rescued = g.Edge, e
		}
	}
	if mb.HoldsFor(g) {
		mb.holdRescued(l)
	}
	return mb.latestSecret(l)
}

// latestSecret returns the answer to the last request that was granted.
func (mb *mobility) latestSecret(l *liveSession) *peer.Secret {
	k, sub := l.secrets, mb.subscribers.at(l.row)
	answer := &peer.Secret{Grant: session.Ref{ID: l.id, Epoch: k.latest}, Number: k.number, Secret: mb.secret(l, k.latest), Version: sub.version}
	if sub.prepaid {
		answer.Balance = sub.creditVersion
	}
	return answer
}

// PreparesHandover reports whether a request is of an edge that does not have the UE yet, and rescues nobody.
func (mb *mobility) PreparesHandover(g *GiveSecret) bool {
	l := mb.sessions.Get(g.Held.ID)
	if l == nil || l.secrets == nil || g.Rescue {
		return false
	}
	hasArrived := g.Edge == l.secrets.edge && g.Held.Epoch == l.secrets.latest // before the home has heard so
	return g.At.Radio != l.whereabouts.Radio && !hasArrived
}

// HoldsFor reports whether the home sees to it that a request's edge spends no credit which another edge may have spent.
func (mb *mobility) HoldsFor(g *GiveSecret) bool { return g.Rescue && mb.AtLevel(level.V5) }

// latestAt returns the epoch that a shard would offer, or zero.
func (l *liveSession) latestAt(shard session.ShardID) session.Epoch {
	switch shard {
	case l.spare.Target:
		return l.spare.Epoch
	case l.grant.Target:
		return l.grant.Epoch
	}
	return 0
}

// openSpareForEdge opens a spare whose offer goes to the edge. The UE is still wherever it was, until that is woken.
func (mb *mobility) openSpareForEdge(l *liveSession, g *GiveSecret) session.Epoch {
	mb.keepWokenSpare(l, g)
	was := l.whereabouts
	l.whereabouts = g.At.Whereabouts
	mb.openSpare(l, g.At.Shard, g.Request)
	l.whereabouts = was
	if l.spare.Target != g.At.Shard {
		return 0
	}
	l.sought = l.spare.Epoch
	return l.spare.Epoch
}

// keepWokenSpare makes room for a handover's spare. If the source holds the last one, it has woken that, and its core's report is on the way.
// It serves under that epoch until the UE leaves, so the spare becomes the grant and is not withdrawn.
func (mb *mobility) keepWokenSpare(l *liveSession, g *GiveSecret) {
	if mb.AtLevel(level.V6) && g.Held.Epoch == l.spare.Epoch && g.Edge != l.secrets.edge && !g.Rescue {
		mb.withdraw(l, &l.grant)
		l.grant, l.spare = l.spare, session.Grant{}
	}
}

// preferWokenGrant precedes the parking of a session, which can keep only one spare. A UE is being served under the grant that
// keepWokenSpare has made, and may stay there for seconds. Its next target asks again.
func (mb *mobility) preferWokenGrant(l *liveSession) {
	if mb.AtLevel(level.V7) && l.secrets != nil && l.grant.Epoch != 0 && l.grant.Epoch == l.secrets.shown {
		l.sought = l.grant.Epoch
	}
}

// withdrawStaleSpare follows the waking of an epoch. An edge of an earlier one may have fetched the secret of a later spare, and must not wake that.
func (mb *mobility) withdrawStaleSpare(l *liveSession, woken session.Epoch) {
	if l.secrets != nil && l.spare.Epoch > woken && l.spare.Epoch <= l.secrets.latest && l.secrets.shown < woken {
		mb.withdraw(l, &l.spare)
	}
}
