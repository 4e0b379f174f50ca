package shard

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// A phone's or an edge's request is in no log, and is repeated until it is answered. So a home that has given the subscriber away
// passes it straight to the next leader, ahead of any parcel. spec/rehoming.pml has what is logged.

// maxRedirects covers the issuer, its heir, the giver and the taker.
const maxRedirects = 4

// redirected is such a request.
type redirected struct {
	passedOn
	hops uint8
	// settled says that the subscriber is not on its way. So if the receiver lacks the session, that has ended.
	settled bool
}

func (m *redirected) Code(c *wire.Codec) {
	m.passedOn.Code(c)
	wire.Int(c, &m.hops)
	c.Bool(&m.settled)
}

// sessionNamedBy returns the session that a request to a home is about, or zero.
func sessionNamedBy(message wire.Coder) session.ID {
	switch m := message.(type) {
	case *peer.Relay:
		return sessionNamedBy(m.Message)
	case *peer.AskSecret:
		return m.Held.ID
	case *peer.AskRescue:
		return m.Held.ID
	case *peer.AskRelayedVector:
		return m.Held.ID
	case *peer.AskVector:
		return m.Held.ID
	case *radio.Resume:
		return m.Held.ID
	case *radio.Response:
		return m.Session
	case *radio.Question:
		return m.Session
	case *radio.LateReport:
		return m.Session
	case *radio.Page:
		return m.Session
	}
	return 0
}

// redirects reports whether a message is not for this home to answer. It sends it on if it knows where to.
func (s *Shard) redirects(origin session.NodeID, message wire.Coder, came *redirected) bool {
	h := s.machine.home
	if h == nil || !h.HasRehomed() {
		return false
	}
	var to session.ShardID
	next := redirected{hops: came.hops + 1}
	attach, isAttach := message.(*peer.Identified)
	switch id := sessionNamedBy(message); {
	case isAttach:
		to = h.Directory.HomeOf(s.realmAskedBy(attach), attach.IMSI)
		if to == 0 || to == s.cfg.Self.Shard() || h.Provisioning.Has(attach.IMSI) {
			return false
		}
	case id == 0 || h.Directory.Holds(id):
		return false
	case h.Directory.Elsewhere(id) != 0:
		to, next.settled = h.Directory.Elsewhere(id), !h.Directory.MayBeInFlight(id)
	case came.settled, h.Issuer(id) == s.cfg.Self.Shard(), !s.cfg.Topology.IsHome(h.Issuer(id)):
		return s.lacksLayout() // its file may lack the issuer
	default:
		to = h.Issuer(id)
	}
	if next.hops <= maxRedirects {
		next.passedOn = passedOn{origin, messages.Append(nil, message)}
		s.post.ToLeader(to, &next)
	}
	return true
}

// takeRedirected takes a request as if its origin had sent it here.
func (s *Shard) takeRedirected(m *redirected) {
	message := messages.Decode(m.message)
	_, isAttach := message.(*peer.Identified)
	switch {
	case s.cfg.Topology.Node(m.origin) == nil:
		s.unlisted++
	case !isAttach && sessionNamedBy(message) == 0, !s.entitled(m.origin, message):
		s.malformed++
	case !s.redirects(m.origin, message, m):
		s.takeWork(m.origin, message)
	}
}

// give logs the next step of a home that is giving subscribers away, and returns when to call it again.
func (l *lead) give() mono.Time {
	if !l.s.ground || !l.s.status.Quorum || l.congested() {
		return mono.Never
	}
	command, next := l.home.NextGive(l.s.now, l.s.cfg.Topology)
	if command != nil {
		l.add(command, true)
	}
	return next
}

// bookkeeper returns nil unless this replica leads a home.
func (s *Shard) bookkeeper() *home.Bookkeeper {
	if s.lead == nil {
		return nil
	}
	return s.lead.books
}

// entriesForLeaving counts what must arrive before a ground shard is removed. The first is never removed, and is sent texts for ever.
func (s *Shard) entriesForLeaving() (entries int) {
	t := s.cfg.Topology
	if s.ground && slices.ContainsFunc(t.GroundShards, t.Leaving) {
		entries = s.machine.home.Rehoming.AwaitedMarkers(t.Gone)
	}
	for _, o := range s.machine.streams.Outboxes {
		if to := o.Key.Peer; t.Is(to.Core(), federation.Ground) && t.Leaving(to) && to != t.PlansKeeper() {
			entries += o.Len()
		}
	}
	return entries
}
