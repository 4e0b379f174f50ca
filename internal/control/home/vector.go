package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// GiveVector uses up an SQN for an edge that must know whether it is its UE's SIM that has spoken under another edge.
type GiveVector struct {
	peer.AskVector
	Edge session.NodeID
	RAND [16]byte
}

// Code implements wire.Coder.
func (g *GiveVector) Code(c *wire.Codec) {
	g.AskVector.Code(c)
	wire.Int(c, &g.Edge)
	c.Fixed(g.RAND[:])
}

// AskVector takes the request of an edge in front of a core. An edge of any other core than the owner gets no answer.
func (l *Leader) AskVector(edge session.NodeID, core session.CoreID, m *peer.AskVector) {
	if held := l.state.relayedSession(m.Session); held != nil && (held.owner == 0 || held.owner.Core() == core) {
		l.post.Propose(&GiveVector{AskVector: *m, Edge: edge, RAND: l.random16()}, true)
	}
}

func (s *State) relayedSession(id session.ID) *live {
	if l := s.sessions.Get(id); l != nil && l.secrets != nil && !l.isOver() {
		return l
	}
	return nil
}

// GiveVector applies the command, and returns the answer for the edge, or nil if the session or the SQN's range has ended.
func (s *State) GiveVector(g *GiveVector, servingNetwork string) *peer.Vector {
	l := s.relayedSession(g.Session)
	if l == nil {
		return nil
	}
	sub := s.subscribers.at(l.row)
	sqn := sub.nextSQN(0)
	if sqn == 0 {
		return nil
	}
	v := aka.NewVector(sub.keys(), sqn, g.RAND, servingNetwork)
	return &peer.Vector{AskVector: g.AskVector, RAND: v.RAND, AUTN: v.AUTN, HXRESStar: aka.HRESStar(v.RAND, v.XRESStar)}
}
