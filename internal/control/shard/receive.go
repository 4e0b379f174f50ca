package shard

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/signed"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// Receive takes a message that the mesh has authenticated as that node's. It keeps msg.
func (s *Shard) Receive(from session.NodeID, msg []byte) {
	switch {
	case len(msg) > 0 && msg[0] == formatReplica && from.Shard() == s.cfg.Self.Shard():
		s.replica.Receive(s.now, from.Replica(), msg[1:])
	case len(msg) > 0 && msg[0] == formatShard:
		c := wire.Reader(msg[1:])
		for c.More() {
			s.receiveSome(from, readSome(messages, &c, s.ahead.messages[:]))
		}
		if c.Err() != nil {
			s.malformed++
		}
	case len(msg) > 0 && msg[0] == peer.FormatGateway:
		s.take(from, peer.ReadGatewayMessage(msg), true)
	case len(msg) > 0 && msg[0] == peer.FormatEdge:
		s.take(from, peer.ReadEdgeMessage(msg), true)
	case len(msg) > 0 && msg[0] == peer.FormatEdgeReport:
		s.takeEdgeReport(from, msg[1:])
	case signed.IsMessage(msg) && s.documents.peer != nil:
		s.documents.peer.Receive(s.now, from, msg)
	case len(msg) > 0 && msg[0] == event.FormatSightings:
		s.takeSightings(from, msg[1:])
	default:
		s.malformed++
	}
}

// ReceiveSince is Receive for a message that reached the machine at that time.
func (s *Shard) ReceiveSince(arrivedAt mono.Time, from session.NodeID, msg []byte) {
	s.waited = s.now.Sub(arrivedAt)
	s.Receive(from, msg)
	s.waited = 0
}

func (s *Shard) receiveSome(from session.NodeID, batch []wire.Coder) {
	s.machine.serving.Prefetch(batch)
	for _, m := range batch {
		if passed, ok := m.(*passedOn); ok && from.Shard() == s.cfg.Self.Shard() {
			s.take(passed.origin, messages.Decode(passed.message), false)
		} else {
			s.take(from, m, true)
		}
	}
	clear(batch)
}

// Signal takes a command or event from this node's packet path.
func (s *Shard) Signal(m wire.Coder) {
	if s.lead != nil {
		s.take(s.cfg.Self, m, false)
	} else {
		s.post.ToLeader(s.cfg.Self.Shard(), m)
	}
}

// entitled reports whether a node may say this. A core can act only as itself.
func (s *Shard) entitled(from session.NodeID, message wire.Coder) bool {
	t := s.cfg.Topology
	if t.Is(from.Core(), federation.Edge) {
		return s.edgeMaySay(from, message)
	}
	if t.Is(from.Core(), federation.Gateway) {
		return s.ground && gatewayMaySay(message)
	}
	fromGround, fromOwn := t.Is(from.Core(), federation.Ground), from.Shard() == s.cfg.Self.Shard()
	switch m := message.(type) {
	case *stream.Batch:
		return m.Lane == stream.Feed && fromGround || m.Lane != stream.Feed && s.ground
	case *stream.Ack, *peer.ReadyRequest, *peer.Ready:
		return true
	case *peer.LeaseRequest, *peer.AskProfiles:
		return s.ground
	case *serving.AskTime:
		return fromOwn || s.ground && m.Home == s.cfg.Self.Shard()
	case *serving.HomeTime:
		return fromOwn || fromGround && m.Home == from.Shard()
	case *peer.Relay:
		return s.ground && m.Node == from
	case *peer.Identified, *nodeCall, *nodeReply, *redirected, *home.AskToAttest:
		return s.ground && fromGround
	case *peer.LeaseAnswer, *peer.Profiles:
		return fromGround
	case *peer.Answer:
		return fromGround || from == s.cfg.Self
	case *call:
		return fromGround || fromOwn
	case *text.Envelope:
		return s.maySayOfTexts(from, m.Body)
	case *clockReading, *clockHearsay:
		return fromOwn && from != s.cfg.Self
	case *serving.Witness, *peer.EdgeSilent:
		return fromOwn
	case *askWarnings, *ownWarnings, *peer.ShareRequest, *peer.SharedLease, *peer.AskRenewals, *peer.Renewals:
		return fromOwn
	case *peer.VoiceOrder:
		return fromGround && m.Asker == from
	case *reply, *tracer, *peer.VoiceAnswer:
		return true // it must quote an identifier that only the shard called was told
	case *serving.Heard, *serving.Here, *serving.Tell, *serving.Activate, *serving.Surrender, *serving.Submit, *serving.Readings, *serving.Drafts,
		*serving.OpenSurrender, *serving.Prepare, *serving.Renounced, *anchor.Shown, *peer.Relocated:
		return fromOwn
	}
	return false
}

func (s *Shard) take(from session.NodeID, message wire.Coder, mayPassOn bool) {
	if s.cfg.Topology.Node(from) == nil { // a sibling whose file is older or newer has passed it on
		s.unlisted++
		return
	}
	if !s.entitled(from, message) {
		s.malformed++
		return
	}
	if b, isBatch := message.(*stream.Batch); isBatch && b.Lane == stream.Feed && s.machine.serving.HasRehomed() {
		s.leases.Offered(s.now, from.Shard())
	}
	switch message.(type) {
	case *stream.Batch, *stream.Ack, *peer.LeaseAnswer, *peer.ReadyRequest, *peer.Ready, *reply:
		s.post.leaders[from.Shard()] = from.Replica()
	case *peer.EdgeAlive:
		s.edgesHeardAt[from] = s.now.Add(-s.waited)
	}
	switch leader := s.status.Leader; {
	case s.takeAsReplica(from, message):
	case s.lead != nil:
		s.takeAsLeader(from, message)
	case mayPassOn && leader >= 0 && leader != s.cfg.Self.Replica():
		to := destination{node: s.cfg.Self.Shard().Node(leader), bulk: isBulk(message)}
		s.post.put(to, &passedOn{from, messages.Append(nil, message)})
	}
}

// takeAsReplica handles what any replica can, and reports whether this was such a message.
func (s *Shard) takeAsReplica(from session.NodeID, message wire.Coder) bool {
	switch m := message.(type) {
	case *peer.LeaseAnswer:
		if s.bearsOut(stream.Holder, from.Shard(), m.Witness) {
			s.leases.Answer(s.now, from, m)
		}
	case *peer.AskProfiles:
		if feed := s.machine.streams.Find(stream.Key{Peer: from.Shard(), Lane: stream.Feed}); feed != nil {
			answer := m.Answer(feed)
			s.post.ToNode(from, answer)
			if s.lead != nil { // it is in force there, though the core's log stands still
				s.lead.bulk.fed(s.now, from.Shard(), answer.End)
			}
		}
	case *peer.Profiles:
		if s.machine.inStep(from.Shard()) {
			s.leases.TakeProfiles(from.Shard(), m, s.machine.serving)
		}
	case *peer.AskRenewals:
		s.leases.AskedForRenewals(s.now, from, m)
	case *peer.Renewals:
		s.takeRenewals(m)
	case *peer.AskCoverage:
		s.askedForPlan(from)
	case *peer.VoiceOrder:
		s.passVoiceOrder(m)
	case *peer.VoiceAnswer:
		s.passVoiceAnswer(from, m)
	case *peer.AskRoaming:
		s.askedForRoamer(from, m)
	case *peer.ShareRequest:
		s.leases.Share(s.now, from, m)
	case *serving.AskTime:
		if m.Home == s.cfg.Self.Shard() {
			return false
		}
		s.leases.ShareTime(s.now, from, m)
	case *serving.HomeTime:
		s.leases.TakeTime(s.now, m, s.agreedUnixMs())
	case *peer.SharedLease:
		s.leases.TakeShared(s.now, m)
	case *peer.GoesBy:
		s.gatewayFiles[from] = gatewayFile{s.now, *m}
	case *peer.Calls:
		s.calls.take(s.now, from, m)
	case *peer.Reckoned: // it is for the leader that asked
		if s.lead != nil {
			s.lead.books.GatewayReckoned(from, m)
		}
	case *peer.Answer:
		s.cfg.Edge.Answer(m.Radio, m.Message)
	case *clockReading:
		s.hearTime(from.Replica(), m)
	case *clockHearsay:
		s.hearOfTime(m)
	case *askWarnings:
		s.tellWarnings(from)
	case *peer.EdgeSilent:
		s.cfg.Edge.Tell(0, m)
	case *serving.Tell:
		s.cfg.Edge.Tell(m.ID, m.Signal())
	case *text.Envelope:
		return s.takeTextAsReplica(m.Body)
	case *nodeCall:
		s.nodeCalled(from, m)
	case *nodeReply:
		s.cfg.Answered(m.id, m.answer)
	case *reply:
		s.cfg.Answered(m.id, m.answer)
	case *tracer:
		s.takeTracer(from, m)
	case *peer.Relay:
		_, attach := m.Message.(*radio.Attach)
		if attach {
			s.queueReveal(m)
		}
		return attach
	default:
		return false
	}
	return true
}

func (s *Shard) takeAsLeader(from session.NodeID, message wire.Coder) {
	l := s.lead
	switch m := message.(type) {
	case *peer.EdgeAlive:
		l.heardEdge(from, m)
	case *ownWarnings:
		l.followers.take(s.now, from, m)
	case *stream.Ack:
		l.acknowledged(from.Shard(), m)
	case *peer.LeaseRequest:
		l.heardCore(from.Core())
		s.documents.askers[from.Shard()] = from
		if s.status.Quorum && s.bearsOut(stream.Home, from.Shard(), m.Witness) {
			l.home.Renew(s.now, from, m)
			l.texts.Heard(s.now, from.Shard())
		}
	case *peer.ReadyRequest:
		if s.status.Quorum {
			l.serving.ReadyRequest(s.now, from, m)
		}
	case *serving.AskTime:
		if s.status.Quorum {
			s.post.ToNode(from, &serving.HomeTime{AskTime: *m, UnixMs: s.agreedUnixMs()})
		}
	case *serving.Here:
		l.serving.Here(s.now, m)
	default:
		if l.congested() {
			s.shed++
		} else if !s.redirects(from, message, &redirected{}) {
			s.takeWork(from, message)
		}
	}
}

// takeWork handles what may add to the log.
func (s *Shard) takeWork(from session.NodeID, message wire.Coder) {
	l := s.lead
	switch m := message.(type) {
	case *stream.Batch:
		if len(m.Data) <= entryBytes {
			l.batch(from.Shard(), m)
		}
	case *peer.Ready:
		l.serving.Ready(s.now, s.cfg.Topology, from.Shard(), m)
	case *peer.Relay:
		if s.status.Quorum { // a deposed leader would call a new session ended, and the phone would drop it
			s.claimed(m)
		}
	case *redirected:
		s.takeRedirected(m)
	case *home.AskToAttest:
		l.books.AskedToAttest(s.now, s.cfg.Topology, from.Shard(), m)
	case *peer.Identified:
		s.identified(m)
	case *text.Envelope:
		l.takeText(from, m.Body)
	case *peer.AskSerials:
		l.add(&serving.ReserveSerials{AskSerials: *m, Edge: from}, true)
	case *peer.Flushed:
		l.books.Flushed(s.now, from, m)
	case *peer.AskVector, *peer.AskRelayedVector, *peer.AskRescue:
		s.askedForVector(from, m)
	case *peer.AskSecret:
		s.askedForSecret(from, m)
	case *serving.Heard:
		l.serving.Heard(s.now, s.cfg.Topology, m)
	case *serving.Prepare:
		l.serving.Prepare(s.now, s.cfg.Topology, m)
	case *serving.Surrender, *serving.OpenSurrender, *serving.Renounced:
		l.add(m, true)
	case *serving.Submit, *serving.Readings, *serving.Drafts:
		if l.mayDate(m) {
			l.add(m, false)
		}
	case *serving.Activate, *anchor.Shown, *peer.Relocated, *serving.Witness:
		l.add(m, false)
	case *peer.Receipts:
		if m.Latest.Gateway() == from {
			l.add(&receipts{*m}, len(m.Uplinks) == peer.MaxUplinks) // the gateway has more, and waits for this
		}
	case *peer.LateReceipts:
		if m.Latest.Gateway() == from {
			l.add(&lateReceipts{*m}, len(m.Uplinks) == peer.MaxUplinks)
		}
	case *peer.SiblingReceipts:
		if m.Latest.Gateway() == from {
			l.add(&siblingReceipts{*m}, len(m.Uplinks) == peer.MaxUplinks)
		}
	case *call:
		if !l.traced(from, m) {
			s.called(from, m)
		}
	}
}
