package shard

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// A message on the network starts with one of these. The rest is the replica's, or a run of messages.
const (
	formatReplica = 0x01
	formatShard   = 0x81

	envelopeBytes = 128 << 10
)

var messages = wire.NewUnion(
	&passedOn{}, &stream.Batch{}, &stream.Ack{}, &call{}, &reply{},
	&peer.ShareRequest{}, &peer.SharedLease{},
	&peer.LeaseRequest{}, &peer.LeaseAnswer{}, &peer.ReadyRequest{}, &peer.Ready{},
	&peer.Relay{}, &peer.Identified{}, &peer.Answer{},
	&serving.Heard{}, &serving.Here{}, &serving.Tell{},
	&serving.Activate{}, &serving.Surrender{}, &serving.Submit{},
	&serving.Readings{}, &peer.Receipts{}, &serving.Drafts{},
	&serving.Prepare{}, &serving.Renounced{}, &tracer{},
	&askWarnings{}, &ownWarnings{},
	&anchor.Shown{},
).Since(4,
	&clockReading{},
	&peer.AskSecret{},
	&peer.LateReceipts{},
	&peer.AskVector{},
	&nodeCall{},
	&nodeReply{},
	&peer.AskRenewals{},
	&peer.Renewals{},
	&text.Envelope{},
	&redirected{},
	&home.AskToAttest{},
	&peer.Relocated{},
).Since(5,
	&serving.AskTime{},
	&serving.HomeTime{},
	&serving.OpenSurrender{},
).Since(6,
	&peer.SiblingReceipts{},
	&peer.AskSerials{},
	&serving.Witness{},
	&peer.EdgeAlive{},
	&peer.EdgeSilent{},
	&peer.VoiceOrder{},
	&peer.VoiceAnswer{},
	&peer.Flushed{},
	&peer.AskProfiles{},
	&peer.Profiles{},
).Since(7,
	&clockHearsay{},
	&peer.AskRescue{},
	&peer.AskRelayedVector{},
)

// passedOn is a message that reached a follower, on its way to the leader.
type passedOn struct {
	origin  session.NodeID
	message []byte
}

func (m *passedOn) Code(c *wire.Codec) {
	wire.Int(c, &m.origin)
	c.Bytes(&m.message)
}

// siblings is the Shard as a replica.Network.
type siblings struct{ *Shard }

func (s siblings) Send(to int, bulk bool, msg []byte) {
	s.cfg.Network.ToNode(s.cfg.Self.Shard().Node(to), bulk, slices.Insert(msg, 0, formatReplica))
}

type destination struct {
	node       session.NodeID
	anyReplica bool // node is only preferred
	bulk       bool
}

type envelope struct {
	destination
	data    []byte
	lasting bool // it holds more than leases, so its link is worth keeping
}

// post gathers each turn's messages into one envelope for each destination.
type post struct {
	s         *Shard
	envelopes []envelope
	open      map[destination]int
	leaders   map[session.ShardID]int // the replica that last spoke as each shard's leader
	logWrites uint64
}

func newPost(s *Shard) post {
	return post{s: s, open: map[destination]int{}, leaders: map[session.ShardID]int{}}
}

func isBulk(m wire.Coder) bool {
	switch m := m.(type) {
	case *stream.Batch:
		return m.Lane == stream.Usage || m.Lane == stream.Counts
	case *peer.Receipts, *peer.LateReceipts, *peer.SiblingReceipts, *nodeReply:
		return true
	case *call:
		return len(m.request) > envelopeBytes/8
	case *tracer:
		return !m.back
	case *reply:
		return len(m.answer) > envelopeBytes/8
	}
	return false
}

// put drops a message of a level that the federation has not reached: the previous release would lose the rest of its envelope.
func (p *post) put(d destination, m wire.Coder) {
	if levelOf(messages, m) <= p.s.level() {
		p.enclose(d, m)
	}
}

// enclose is put for a message that its receiver has shown that it understands.
func (p *post) enclose(d destination, m wire.Coder) {
	i, ok := p.open[d]
	if !ok || len(p.envelopes[i].data) >= envelopeBytes {
		i = len(p.envelopes)
		p.open[d], p.envelopes = i, append(p.envelopes, envelope{destination: d, data: append(make([]byte, 0, 256), formatShard)})
	}
	p.envelopes[i].data = messages.Append(p.envelopes[i].data, m)
	p.envelopes[i].lasting = p.envelopes[i].lasting || !isOfLeases(m)
}

// ToNode implements peer.Post.
func (p *post) ToNode(to session.NodeID, m wire.Coder) {
	if p.s.cfg.Topology.Is(to.Core(), federation.Gateway) {
		p.s.cfg.Network.ToNode(to, false, peer.GatewayMessage(m))
		return
	}
	switch m.(type) {
	case *peer.Authenticated, *peer.Secret, *peer.Vector, *peer.KeeperVector, *peer.Deciphered, *peer.AskFlushed:
		p.toEdge(to, m)
		return
	}
	p.put(destination{node: to, bulk: isBulk(m)}, m)
}

// ToLeader implements peer.Post.
func (p *post) ToLeader(of session.ShardID, m wire.Coder) {
	if of != p.s.cfg.Self.Shard() {
		p.put(destination{of.Node(p.leaders[of]), true, isBulk(m)}, m)
	} else if leader := p.s.status.Leader; leader >= 0 {
		p.ToNode(of.Node(leader), m)
	}
}

// Propose implements peer.Post.
func (p *post) Propose(command wire.Coder, urgent bool) {
	if p.s.lead != nil {
		p.s.lead.add(command, urgent)
	}
}

// flush sends the envelopes. Those to this node are opened here, and may make another turn due.
func (p *post) flush() mono.Time {
	next, envelopes, self := mono.Never, p.envelopes, p.s.cfg.Self
	p.envelopes = nil
	clear(p.open)
	for _, e := range envelopes {
		switch {
		case e.node == self:
			p.s.Receive(self, e.data)
			next = p.s.now
		case p.s.cfg.Topology.Node(e.node) == nil:
			p.s.unlisted++
		case !e.lasting && e.node.Shard() != self.Shard() && p.s.renewsOnce():
			p.s.cfg.Network.InPassing(e.node, e.anyReplica, e.bulk, e.data)
		case e.anyReplica && e.node.Shard() != self.Shard():
			p.s.cfg.Network.ToShard(e.node.Shard(), e.node.Replica(), e.bulk, e.data)
		default:
			p.s.cfg.Network.ToNode(e.node, e.bulk, e.data)
		}
	}
	return next
}
