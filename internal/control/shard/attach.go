package shard

import (
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	// A SUCI costs a scalar multiplication, so a turn reveals only this many,
	// and an attach rush never holds up the log. Past maxReveals it is refused.
	revealsPerTurn = 64
	maxReveals     = 16384
	// maxEarly bounds the messages that wait for a first lease. Past it they are refused.
	maxEarly = 16384
)

// reveals is the attaches whose SUCI is yet to be decrypted.
type reveals []*peer.Relay

// Relay takes a phone's clear message from this node's packet path. Without
// recent word from the home it refuses, and says why.
func (s *Shard) Relay(r *peer.Relay) {
	t := s.cfg.Topology
	var home session.ShardID
	switch m := r.Message.(type) {
	case *radio.Attach:
		core := m.Home
		if !t.Is(core, federation.Ground) {
			core = t.Grounds[m.Transaction>>48%uint64(len(t.Grounds))]
		}
		home = core.Shard(int(m.Transaction >> 32 % uint64(len(t.Core(core).Shards))))
	case *radio.Response:
		home = m.Session.Home()
	case *radio.Resume:
		home = m.Held.ID.Home()
	}
	if !t.Is(home.Core(), federation.Ground) || t.Replicas(home) == 0 {
		s.refuse(r, session.CauseSessionGone)
		return
	}
	s.leases.Want(home)
	switch attach, ok := r.Message.(*radio.Attach); {
	case s.machine.serving.Draining:
		s.refuse(r, session.CauseDraining)
	case s.leases.Awaited(s.now, home) && len(s.early) < maxEarly:
		s.early = append(s.early, r)
	case !s.leases.Recent(s.now, home):
		s.refuse(r, session.CauseHomeUnreachable)
	case ok && home == s.cfg.Self.Shard():
		s.queueReveal(r)
	case ok: // any node of the home can reveal the SUCI, so they share the work
		s.post.put(destination{node: home.Node(int(attach.Transaction >> 8 % uint64(t.Replicas(home)))), anyReplica: true}, r)
	default:
		s.post.ToLeader(home, r)
	}
}

func (s *Shard) relayEarly() {
	early := s.early
	s.early = nil
	for _, r := range early {
		s.Relay(r)
	}
}

func (s *Shard) refuse(r *peer.Relay, cause session.Cause) { s.post.ToNode(r.Node, r.Refuse(cause)) }

func (s *Shard) queueReveal(r *peer.Relay) {
	if len(s.reveals) == maxReveals {
		s.shed++
		s.refuse(r, session.CauseHomeBusy)
		return
	}
	s.reveals = append(s.reveals, r)
}

func (s *Shard) reveal() mono.Time {
	t := s.cfg.Topology
	for i := 0; i < revealsPerTurn && len(s.reveals) > 0; i++ {
		r := s.reveals[0]
		s.reveals[0], s.reveals = nil, s.reveals[1:]
		attach := r.Message.(*radio.Attach)
		imsi, err := aka.Reveal(t.MCC, t.MNC, attach.SUCI, s.cfg.HomeKey)
		if err != nil {
			s.refuse(r, session.CauseBadSUCI)
			continue
		}
		attach.SUCI = nil
		s.post.ToLeader(t.HomeShard(s.cfg.Self.Core(), imsi), &peer.Identified{Relay: *r, IMSI: imsi})
	}
	if len(s.reveals) > 0 {
		return s.now
	}
	return mono.Never
}
