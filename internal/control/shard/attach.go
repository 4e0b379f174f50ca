package shard

import (
	"crypto/ecdh"
	"slices"
	"time"

	"baton/internal/base/fair"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// This file follows a phone's clear messages from the node that hears them to the home. It is
// where the access protocol ends: package home knows nothing of the radio.

const (
	// A SUCI costs a scalar multiplication, and anybody can send one. A node reveals at most
	// revealsPerTurn of them every revealEvery, so that they never hold up the log or the leases.
	revealsPerTurn = 64
	revealEvery    = 8 * time.Millisecond
	// maxReveals bounds those that wait. One sender gets a quarter of it, and is then refused.
	maxReveals = 1 << 16
)

// reveals is the attaches whose SUCI is yet to be decrypted, and the resumptions that wait for proveEnded.
type reveals struct {
	waiting  fair.Queue[*peer.Relay]
	left     int // how many more may be revealed before refillAt
	refillAt mono.Time
	profileB *ecdh.PrivateKey // nil until it is needed
}

// Relay takes a phone's clear message from this node's packet path. Without
// recent word from the home it refuses, and says why.
func (s *Shard) Relay(r *peer.Relay) {
	if m, pages := r.Message.(*radio.Page); pages { // no phone has asked, so none is refused
		s.post.ToLeader(s.machine.serving.HomeOf(m.Session), r)
		return
	}
	homes := s.homesFor(r)
	switch {
	case len(homes) == 0:
		s.refuse(r, session.CauseSessionGone)
		return
	case s.namesForeignEdge(r.Message):
		s.refuse(r, session.CauseAuthentication)
		return
	case s.turnsAway(r):
		s.refuse(r, session.CauseDraining)
		return
	}
	for _, home := range homes {
		if s.leases.Recent(s.now, home) {
			if !s.offer(r) {
				s.relayTo(home, r)
			}
			return
		}
	}
	s.refuse(r, session.CauseHomeUnreachable)
}

// turnsAway reports whether a shard that is being emptied refuses a message.
func (s *Shard) turnsAway(r *peer.Relay) bool {
	if !s.machine.serving.Refuses() {
		return false
	}
	switch m := r.Message.(type) {
	case *radio.Question, *radio.LateReport: // these ask for no session
		return false
	case *radio.Resume: // a native phone that asks has lost its core, while a standard UE's gNB can keep it
		hasChoice := s.cfg.Topology.HasEdgeAt(r.Radio) && !s.returners.hasReturned(s.now, m.Held.ID)
		return hasChoice || !s.machine.serving.Shelters(s.now, s.cfg.Topology, &s.census)
	}
	return true
}

// LostHomes lists the homes whose phones Relay would refuse.
func (s *Shard) LostHomes() (lost []session.ShardID) {
	for _, home := range s.cfg.Topology.Homes {
		if s.machine.serving.Refuses() || !s.leases.Recent(s.now, home) {
			lost = append(lost, home)
		}
	}
	return lost
}

// offer answers a Resume with a grant that is staged here, and reports whether there was one.
func (s *Shard) offer(r *peer.Relay) bool {
	m, resumes := r.Message.(*radio.Resume)
	if !resumes || s.turnsAway(r) {
		return false
	}
	offer := s.machine.serving.Offer(m)
	if offer != nil {
		s.post.ToNode(r.Node, r.Reply(offer))
	}
	return offer != nil
}

// offerSpares offers the grants that phones have asked the home for, as soon as they are staged.
func (s *Shard) offerSpares(entries []wire.Coder) {
	for _, entry := range entries {
		f, staged := entry.(*peer.LockedStage)
		if staged && f.Request != (session.Tag{}) && s.leases.Recent(s.now, s.machine.serving.HomeOf(f.Session())) {
			s.offer(&peer.Relay{Node: s.cfg.Self, Radio: f.Context.Radio, Message: &radio.Resume{Held: session.Ref{ID: f.Session()}, Tag: f.Request}})
		}
	}
}

// homesFor lists the home shards that can take a message, in the order in which to try them.
// Any shard can reveal a SUCI, so one that is down keeps out only its own subscribers.
func (s *Shard) homesFor(r *peer.Relay) []session.ShardID {
	t := s.cfg.Topology
	if m, isAttach := r.Message.(*radio.Attach); isAttach {
		homes := t.Homes
		if t.IsRealm(m.Home) {
			homes = t.HomesOf(m.Home)
		}
		first := m.Transaction >> 32 % uint64(len(homes))
		return slices.Concat(homes[first:], homes[:first])
	}
	_, resumes := r.Message.(*radio.Resume)
	switch home := s.machine.serving.HomeOf(sessionNamedBy(r.Message)); {
	case t.IsHome(home):
		return []session.ShardID{home}
	case resumes: // any can prove that such a session has ended
		return t.Homes
	}
	return nil
}

// relayTo sends a clear message to a home. Anybody can send those, so they take only the room that the link has to spare.
// A Resume does not wait for that, since its call is silent until it is answered.
func (s *Shard) relayTo(home session.ShardID, r *peer.Relay) {
	attach, isAttach := r.Message.(*radio.Attach)
	_, resumes := r.Message.(*radio.Resume)
	isHere, replica := home == s.cfg.Self.Shard(), s.post.leaders[home]
	if isAttach { // any node of the home can reveal the SUCI, so they share the work
		replica = int(attach.Transaction >> 8 % uint64(s.cfg.Topology.Replicas(home)))
	}
	switch {
	case isAttach && isHere:
		s.queueReveal(r)
	case resumes || isHere:
		s.post.ToLeader(home, r)
	default:
		s.cfg.Network.InTurn(home, replica, r.Radio, messages.Append([]byte{formatShard}, r))
	}
}

func (s *Shard) refuse(r *peer.Relay, cause session.Cause) { s.post.ToNode(r.Node, r.Refuse(cause)) }

func (s *Shard) queueReveal(r *peer.Relay) {
	from := r.Radio.AddrPort()
	if !s.reveals.waiting.Add(r, []uint64{uint64(r.Node), uint64(session.AddressOf(from.Addr())), uint64(from.Port())}, maxReveals) {
		s.shed++
		s.refuse(r, session.CauseHomeBusy)
	}
}

// reveal does a turn's share of the reveals, and returns when more are due.
func (s *Shard) reveal() mono.Time {
	t, rs := s.cfg.Topology, &s.reveals
	if s.now >= rs.refillAt {
		rs.left, rs.refillAt = revealsPerTurn, s.now.Add(revealEvery)
	}
	for ; rs.left > 0 && rs.waiting.Len() > 0; rs.left-- {
		r := rs.waiting.Next()
		attach, isAttach := r.Message.(*radio.Attach)
		if !isAttach {
			s.proveEnded(r, r.Message.(*radio.Resume))
			continue
		}
		imsi, err := s.revealIMSI(attach)
		if err != nil {
			s.refuse(r, session.CauseBadSUCI)
			continue
		}
		attach.SUCI = nil
		m := peer.Identified{Relay: *r, IMSI: imsi}
		if t.IsRealm(attach.Home) {
			s.askRealm(&m)
		} else {
			s.search(m)
		}
	}
	if rs.waiting.Len() > 0 {
		return rs.refillAt
	}
	return mono.Never
}

// proveEnded answers a phone that doubts that its session has ended. That costs as much as a SUCI, so it has waited among those.
func (s *Shard) proveEnded(r *peer.Relay, m *radio.Resume) {
	if proof, ok := aka.EndedProof(s.cfg.HomeKey, [32]byte(m.Doubt), [32]byte(m.Doubt), m.Held.ID); ok {
		s.post.ToNode(r.Node, r.Reply(&radio.Refusal{Session: m.Held.ID, Cause: session.CauseSessionGone, Proof: proof[:]}))
	}
}

// search offers an attach to every home at once, so that one which is down delays nobody else's subscribers. Those
// that lack the IMSI say nothing. A roll call goes from home to home meanwhile, to tell the phone if all of them lack it.
func (s *Shard) search(m peer.Identified) {
	t := s.cfg.Topology
	m.Purpose = peer.Offer
	for m.Tried = range uint16(len(t.Realms)) {
		s.askRealm(&m)
	}
	m.Purpose, m.Tried = peer.RollCall, 0
	s.askRealm(&m)
}

func (s *Shard) askRealm(m *peer.Identified) {
	s.post.ToLeader(s.cfg.Topology.HomeShard(s.realmAskedBy(m), m.IMSI), m)
}

// realmAskedBy returns the realm in which an attach is looking for its subscriber.
func (s *Shard) realmAskedBy(m *peer.Identified) session.CoreID {
	t := s.cfg.Topology
	if attach, ok := m.Message.(*radio.Attach); ok && m.Purpose == peer.Named {
		return attach.Home
	}
	return t.Realms[(slices.Index(t.Realms, t.DefaultHome(m.IMSI))+int(m.Tried))%len(t.Realms)]
}

// identified takes an attach at the leader of a shard that may have its IMSI.
func (s *Shard) identified(m *peer.Identified) {
	t, held := s.cfg.Topology, s.machine.home.Provisioning.Has(m.IMSI)
	attach, isAttach := m.Message.(*radio.Attach)
	switch {
	case !isAttach, held && m.Purpose == peer.RollCall, !held && m.Purpose == peer.Offer:
	case held && attach.Edge != 0 && t.CoreOfEdge(attach.Edge) != m.Node.Core():
		s.refuse(&m.Relay, session.CauseAuthentication)
	case held:
		m.Message = &radio.Attach{Transaction: attach.Transaction} // all that a refusal needs
		s.lead.home.Attach(s.now, &home.Attach{
			Caller: home.Caller{
				Relay: m.Relay, Transaction: attach.Transaction, Edge: attach.Edge, Serial: t.SerialOf(attach.Edge), IMSI: m.IMSI,
				Emergency: attach.Emergency && t.HasEmergency(), StandIn: attach.Emergency && attach.Edge != 0 && t.Access.IsStandIn(m.IMSI),
				Dialling: attach.Dialling, Rates: attach.Rates,
			},
			Resync: attach.Resync, RAND: attach.RAND, AUTS: attach.AUTS,
		})
	case m.Purpose == peer.Named:
		s.search(*m)
	case int(m.Tried)+1 < len(t.Realms):
		m.Tried++
		s.askRealm(m)
	default:
		s.refuse(&m.Relay, session.CauseUnknownSubscriber)
	}
}

// claimed takes a phone's Response or Resume at its home's leader.
func (s *Shard) claimed(r *peer.Relay) {
	place := func(cell session.Cell) home.Place { // any shard can serve it, so the phone's own file decides
		return home.Place{Shard: r.Node.Shard(), Whereabouts: session.Whereabouts{Cell: cell, Radio: r.Radio}}
	}
	var cause session.Cause
	switch m := r.Message.(type) {
	case *radio.Page:
		s.page(m.Session)
	case *radio.Question:
		s.questioned(r, m)
	case *radio.LateReport:
		s.reportedLate(r, m)
	case *radio.Response:
		cause = s.lead.home.Respond(m.Session, m.Transaction, m.RESStar, m.Last, place(m.Cell))
		s.noteRefusal(s.lead.home.Challenged(m.Session), r.Node.Core(), m.Cell, cause)
	case *radio.Resume:
		resume := &home.Resume{Held: m.Held, Attempt: m.Attempt, Tag: m.Tag, Proof: m.Proof, Spent: m.Spent, Voucher: m.Voucher}
		cause = s.lead.home.Resume(resume, place(m.Cell))
		t := s.cfg.Topology
		mayProve := t.MayHold(s.cfg.Self.Shard(), m.Held.ID) || !t.IsHome(m.Held.ID.Home())
		if cause == session.CauseSessionGone && len(m.Doubt) > 0 && mayProve {
			s.queueReveal(r)
			return
		}
	}
	if cause != session.CauseNone {
		s.refuse(r, cause)
	}
}

// phones is the Shard as a home.Phones.
type phones struct{ *Shard }

func (p phones) Challenge(to *home.Caller, c home.Challenge) {
	p.post.ToNode(to.Relay.Node, to.Relay.Reply(&radio.Challenge{Transaction: to.Transaction, Session: c.Session, RAND: c.RAND, AUTN: c.AUTN}))
}

func (p phones) Refuse(to *home.Caller, cause session.Cause) {
	p.noteRefusal(to.IMSI, to.Relay.Node.Core(), event.NoCell, cause)
	p.refuse(&to.Relay, cause)
}
