package shard

import (
	"encoding/hex"
	"strings"

	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// This file is where a shard meets the edges, which speak for standard UEs.

// edgeMaySay reports whether a message is one that an edge has for a home, or for its own core.
func (s *Shard) edgeMaySay(edge session.NodeID, message wire.Coder) bool {
	switch message.(type) {
	case *peer.AskSecret, *peer.AskVector, *peer.AskRelayedVector, *peer.AskRescue, *peer.AskRoaming, *peer.Flushed:
		return s.ground
	case *peer.AskCoverage, *peer.EdgeAlive, *peer.VoiceAnswer:
		return s.cfg.Topology.CoreOfEdge(edge) == s.cfg.Self.Core()
	case *peer.AskSerials:
		return s.cfg.Topology.CoreOfEdge(edge).Shard(0) == s.cfg.Self.Shard()
	}
	return false
}

// askedForPlan tells an edge of this core the moves that are near. They are hints, so any replica may.
func (s *Shard) askedForPlan(edge session.NodeID) {
	unixMs := s.agreedUnixMs()
	s.post.toEdge(edge, &peer.Coverage{UnixMs: unixMs, Moves: s.machine.serving.NearMoves(unixMs)})
}

func (s *Shard) applyReserveSerials(c *serving.ReserveSerials) {
	if answer := s.machine.serving.ReserveSerials(c); s.lead != nil {
		s.post.toEdge(c.Edge, answer)
	}
}

// namesForeignEdge reports whether a message is an attach that names anything but an edge of this core.
func (s *Shard) namesForeignEdge(m wire.Coder) bool {
	attach, isAttach := m.(*radio.Attach)
	return isAttach && attach.Edge != 0 && s.cfg.Topology.CoreOfEdge(attach.Edge) != s.cfg.Self.Core()
}

// revealIMSI decrypts an attach's SUCI.
func (s *Shard) revealIMSI(attach *radio.Attach) (session.IMSI, error) {
	t := s.cfg.Topology
	if attach.Partner != "" {
		p := t.PartnerNamed(attach.Partner)
		if p == nil {
			return session.IMSI{}, aka.ErrBadSUCI
		}
		return aka.Reveal(p.MCC, p.MNC, attach.SUCI, s.cfg.HomeKey)
	}
	if !attach.ProfileB {
		return aka.Reveal(t.MCC, t.MNC, attach.SUCI, s.cfg.HomeKey)
	}
	if s.reveals.profileB == nil {
		s.reveals.profileB = aka.ProfileBKey(s.cfg.HomeKey)
	}
	return aka.RevealB(t.MCC, t.MNC, attach.SUCI, s.reveals.profileB)
}

// mostAwaited is a tenth of a second of the largest storm. More requests on their way into the log would only keep all else waiting.
const mostAwaited = 4096

// TakesSecretRequests reports whether the edges' requests for secrets should be read now. A leader would drop them while it has no quorum.
func (s *Shard) TakesSecretRequests() bool {
	return s.lead == nil || s.status.Quorum && !s.lead.congested() && len(s.lead.awaited) < mostAwaited
}

// askedForSecret takes an edge's request at the leader of the session's home. Like a phone, an edge may ask for any core.
func (s *Shard) askedForSecret(edge session.NodeID, m *peer.AskSecret) {
	t := s.cfg.Topology
	at := home.Place{
		Shard:       t.ServingShard(m.Core, m.Held.ID),
		Whereabouts: session.Whereabouts{Cell: m.Cell, Radio: session.EndpointOf(t.MeshAddress(edge))},
	}
	if s.status.Quorum && at.Shard != 0 && t.MayHold(s.cfg.Self.Shard(), m.Held.ID) {
		s.lead.home.AskSecret(&home.GiveSecret{AskSecret: *m, Edge: edge, Serial: t.SerialOf(edge), At: at})
	}
}

func (s *Shard) applyGiveSecret(c *home.GiveSecret) {
	secret := s.machine.home.Mobility.GiveSecret(c)
	var answer wire.Coder = secret
	if s.machine.home.Mobility.HoldsFor(c) {
		answer = &peer.RescueSecret{Secret: *secret}
	}
	if s.lead != nil && s.machine.home.Directory.Elsewhere(c.Held.ID) == 0 { // or else the edge asks again, and is redirected
		s.post.toEdge(c.Edge, answer)
	}
}

// askedForVector takes an edge's request at the leader of the session's home.
func (s *Shard) askedForVector(edge session.NodeID, request wire.Coder) {
	if !s.status.Quorum || !s.cfg.Topology.MayHold(s.cfg.Self.Shard(), sessionNamedBy(request)) || levelOf(messages, request) > s.machine.level {
		return
	}
	switch m := request.(type) {
	case *peer.AskVector:
		s.lead.home.AskVector(edge, m, 0)
	case *peer.AskRelayedVector:
		s.lead.home.AskVector(edge, &m.AskVector, m.At)
	case *peer.AskRescue:
		s.lead.home.AskRescue(edge, m)
	}
}

func (s *Shard) applyGiveVector(c *home.GiveVector) {
	answer := s.machine.home.Mobility.GiveVector(c, s.cfg.Topology.ServingNetwork())
	if s.lead != nil && s.machine.home.Directory.Elsewhere(c.Held.ID) == 0 {
		s.post.toEdge(c.Edge, answer)
	}
}

// RoamingDesk takes a step of a roamer's registration. It may wait for a partner, so it is called beside the control loop.
type RoamingDesk func(edge session.NodeID, m *peer.AskRoaming) *peer.Roaming

// ServeRoamers has the node answer edges' requests from now on.
func (s *Shard) ServeRoamers(desk RoamingDesk) { s.roaming = desk }

func (s *Shard) askedForRoamer(edge session.NodeID, m *peer.AskRoaming) {
	if desk := s.roaming; desk != nil {
		t, homeKey := s.cfg.Topology, s.cfg.HomeKey
		s.aside(func() func() {
			answer := &peer.Roaming{Number: m.Number, Step: m.Step, Cause: session.CauseUnknownSubscriber}
			if revealRoamer(t, homeKey, m) {
				answer = desk(edge, m)
			}
			return func() { s.post.toEdge(edge, answer) }
		})
	}
}

// toEdge sends a message to a node only if that is an edge in service, since it may hold keys.
func (p *post) toEdge(to session.NodeID, m wire.Coder) {
	if p.s.cfg.Topology.CoreOfEdge(to) != 0 {
		p.s.cfg.Network.ToNode(to, false, peer.EdgeMessage(m))
	}
}

// revealRoamer gives a request the IMSI that an edge has only from a keeper's copy. It reports false if that is malformed.
func revealRoamer(t *federation.Topology, homeKey [32]byte, m *peer.AskRoaming) bool {
	coded, isConcealed := strings.CutPrefix(m.SUCI, peer.ConcealedForGround)
	if !isConcealed {
		return true
	}
	p := t.PartnerNamed(m.Partner)
	output, err := hex.DecodeString(coded)
	if p == nil || err != nil {
		return false
	}
	imsi, err := aka.Reveal(p.MCC, p.MNC, output, homeKey)
	m.SUCI = "imsi-" + imsi.String()
	return err == nil
}
