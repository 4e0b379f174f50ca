package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/nassec"
	"baton/internal/protocol/peer"
)

// GiveVector uses up an SQN for an edge that must know whether it is a UE's SIM that has spoken, or that needs a new NAS key for it.
type GiveVector struct {
	peer.AskVector
	Edge session.NodeID
	RAND [16]byte
	// Relayed says that another edge is to put the challenge. Whoever is sent its answer then gets no key by that.
	Relayed bool
}

// Code implements wire.Coder.
func (g *GiveVector) Code(c *wire.Codec) {
	g.AskVector.Code(c)
	wire.Int(c, &g.Edge)
	c.Fixed(g.RAND[:])
	if c.Since(7) {
		c.Bool(&g.Relayed)
	}
}

// AskVector takes an edge's request. at is the edge that is to relay the challenge, or zero.
func (l *Leader) AskVector(edge session.NodeID, m *peer.AskVector, at session.NodeID) {
	_, _, cause := l.state.Mobility.vetChallenger(edge, m)
	if cause != session.CauseNone {
		l.post.ToNode(edge, &peer.Vector{AskVector: *m, Cause: cause})
		return
	}
	g := &GiveVector{AskVector: *m, Edge: edge, RAND: l.random16(), Relayed: at != 0}
	if g.Relayed {
		g.RAND = aka.MarkRAND(g.RAND, edge, at)
	}
	l.post.Propose(g, true)
}

// AskRescue takes the request of an edge that has a sealed copy, and no key of it. spec/keepers.pml is the model.
func (l *Leader) AskRescue(edge session.NodeID, m *peer.AskRescue) {
	var keys *nassec.Keys
	var claim session.RootKey
	_, cause := l.state.Mobility.vetEdge(edge, m.Held, func(secret session.RootKey) bool {
		keys, claim = m.Verifier(secret.CopyKey()), secret.Claim()
		return keys != nil
	})
	switch ask := (peer.AskVector{Held: m.Held, Number: m.Number}); {
	case cause != session.CauseNone:
		l.post.ToNode(edge, &peer.KeeperVector{Vector: peer.Vector{AskVector: ask, Cause: cause}})
	case len(m.Ciphered) > 0:
		plain, _ := keys.Open(m.Ciphered)
		l.post.ToNode(edge, &peer.Deciphered{Session: m.Held.ID, Number: m.Number, Answer: nassec.AnswerIn(plain)})
	default:
		ask.Tag = claim.SecretTag(edge, m.Number)
		l.post.Propose(&GiveVector{AskVector: ask, Edge: edge, RAND: l.random16()}, true)
	}
}

// vetChallenger is vetHolder, but also takes a keeper, which has only the secret's Claim.
func (mb *mobility) vetChallenger(edge session.NodeID, m *peer.AskVector) (l *liveSession, isKeeper bool, cause session.Cause) {
	l, cause = mb.vetEdge(edge, m.Held, func(secret session.RootKey) bool {
		isKeeper = mb.AtLevel(level.V6) && session.Same(m.Tag, new(secret.Claim()).SecretTag(edge, m.Number))
		return isKeeper || session.Same(m.Tag, secret.SecretTag(edge, m.Number))
	})
	return l, isKeeper, cause
}

// GiveVector applies the command, and returns the answer for the edge: a peer.Vector, or a peer.KeeperVector.
func (mb *mobility) GiveVector(g *GiveVector, servingNetwork string) wire.Coder {
	l, isKeeper, cause := mb.vetChallenger(g.Edge, &g.AskVector)
	asked := peer.AskVector{Held: g.Held, Number: g.Number} // the tag may be the leader's, for an AskRescue
	if cause != session.CauseNone {
		return &peer.Vector{AskVector: asked, Cause: cause}
	}
	sub := mb.subscribers.at(l.row)
	sqn := sub.nextSQN(0)
	if sqn == 0 {
		return &peer.Vector{AskVector: asked, Cause: session.CauseAuthentication}
	}
	v := aka.NewVector(sub.keys(), sqn, g.RAND, servingNetwork)
	kamf := aka.KAMF(aka.KSEAF(v.KAUSF, servingNetwork), sub.imsi)
	answer := peer.Vector{AskVector: asked, RAND: v.RAND, AUTN: v.AUTN, HXRESStar: aka.HRESStar(v.RAND, v.XRESStar)}
	if g.Relayed {
		return &answer
	}
	answer.LockedKAMF = aka.LockKAMF(kamf, v.XRESStar)
	if isKeeper {
		return &peer.KeeperVector{Vector: answer, LockedKey: new(mb.secret(l, g.Held.Epoch)).CopyKey().LockedBy(kamf)}
	}
	return &answer
}
