package gateway

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Gateway nodes with the same route do not share their windows, so only one may send packets out: the first that
// answers. An anchor replica that cannot reach it sends to the next, which passes the packet on while it can itself.
//
// Nodes that cannot reach each other let a majority of the anchor's replicas decide. A replica votes for the first node
// that it reaches. So the first goes on while it reaches a majority, and a later one stands in only on a majority's votes.

const (
	// canvassEvery is how often a node that is in use, or may be needed, tests its links and asks for votes.
	canvassEvery = 20 * time.Millisecond
	inUseFor     = time.Second
	// A vote counts for voteFor towards electing a node, and for voteKeptFor towards keeping it.
	voteFor     = 3 * canvassEvery
	voteKeptFor = 300 * time.Millisecond
	// standInAfter is how long a node waits once it is elected, for the other to notice that it has lost the majority.
	standInAfter = 30 * time.Millisecond
	// takeoverAfter is the least time in which a node can be replaced: the mesh's shortest verdict, and that wait.
	takeoverAfter = 50*time.Millisecond + standInAfter
	// legsApart is how much longer a packet's second leg may be than its first, with neither held up.
	legsApart = 60 * time.Millisecond
	// warnFor is the warning that a node gives before it takes its place back.
	warnFor = 100 * time.Millisecond
	// peersPatience is how long it waits to reach those that may have stood in for it.
	peersPatience = 500 * time.Millisecond
)

// takeover is what a node knows of which one sends packets out.
type takeover struct {
	peers     []session.NodeID // that share a route with this one, in order of precedence
	mandates  map[session.ShardID]*mandate
	startedAt mono.Time
	usedAt    mono.Time // when this node, or an earlier one, last had a packet for a shared route
	canvassAt mono.Time
	readyAt   mono.Time // see announce
}

// mandate is a node's right to send out the packets of one anchor.
type mandate struct {
	votedAt      [federation.MaxReplicas]mono.Time
	electedAt    mono.Time // zero while it lacks the votes of a majority
	sendingSince mono.Time // zero while another node may be sending them out
}

func (t *takeover) mandate(anchor session.ShardID) *mandate {
	if t.mandates[anchor] == nil {
		t.mandates[anchor] = &mandate{}
	}
	return t.mandates[anchor]
}

// sendsOut reports whether this node is to send a packet out. If another is, it passes the packet on.
func (g *Gateway) sendsOut(from session.NodeID, f *frame.Frame, lateBy time.Duration) bool {
	t, now := g.links.Topology, g.links.Now
	nodes, anchor := t.GatewayNodes(f.Packet.Destination), t.AnchorOf(f.Packet.Source)
	fromAnchor := anchor == from.Shard()
	switch {
	case len(nodes) <= 1:
		g.startedAt = cmp.Or(g.startedAt, now)
		return fromAnchor && isNew(f, now.Sub(g.startedAt))
	case !fromAnchor && !slices.Contains(nodes, from):
		return false
	case lateBy > takeoverAfter: // its sender may have turned to another node since
		return false
	}
	g.usedAt = now
	first := g.links.PickGateway(f.Packet.Destination)
	if first != g.links.Self {
		if fromAnchor {
			g.links.Send(first, f)
		}
		return false
	}
	place := slices.Index(nodes, first)
	m := g.renew(anchor, nodes[:place], nodes[place+1:])
	// A node that takes over sends out first copies at once, so one that is about to hand over stops sending out any others.
	handingOver := slices.ContainsFunc(nodes[:place], g.mesh.Unready)
	firstCopy := f.Leg == 0 && f.Age <= legsApart
	return m.sendingSince != 0 && isNew(f, now.Sub(m.sendingSince)) && (firstCopy || !handingOver)
}

// isNew reports whether a packet cannot have gone out, from another node or life, before this one began so long ago.
func isNew(f *frame.Frame, sendingFor time.Duration) bool {
	return f.Age+time.Duration(f.Leg)*legsApart <= sendingFor
}

// renew begins, continues or ends the mandate for an anchor, given the nodes before and after this one.
func (g *Gateway) renew(anchor session.ShardID, earlier, later []session.NodeID) *mandate {
	m, now := g.mandate(anchor), g.links.Now
	var holds bool
	switch {
	case slices.ContainsFunc(earlier, g.links.Usable):
	case !g.links.Usable(g.links.Self) && slices.ContainsFunc(later, g.links.Usable):
	case !all(earlier, g.mesh.Unready):
		g.countVotes(anchor, m)
		holds = m.electedAt != 0 && (m.sendingSince != 0 || now.Sub(m.electedAt) >= standInAfter)
	default:
		holds = g.unopposed(anchor, later)
	}
	if holds {
		m.sendingSince = cmp.Or(m.sendingSince, now)
	} else {
		m.sendingSince = 0
	}
	return m
}

// unopposed reports whether no later node can be standing in: each is in touch, or cannot have the anchor's majority.
func (g *Gateway) unopposed(anchor session.ShardID, later []session.NodeID) bool {
	return all(later, g.links.Usable) || g.majority(anchor, g.links.Usable)
}

// takeVote notes that an anchor replica would send its packets here. From an earlier node it
// means that that one is in use. This one then watches it too, so as not to begin only when the anchors give it up.
func (g *Gateway) takeVote(from session.NodeID, lateBy time.Duration) {
	if slices.Contains(g.peers[:max(slices.Index(g.peers, g.links.Self), 0)], from) {
		g.usedAt = g.links.Now
	}
	if g.links.Topology.Is(from.Core(), federation.Ground) {
		m := g.mandate(from.Shard())
		g.countVotes(from.Shard(), m) // an election that has lapsed must not be revived
		m.votedAt[from.Replica()] = max(m.votedAt[from.Replica()], g.links.Now.Add(-lateBy))
		g.countVotes(from.Shard(), m)
	}
}

func (g *Gateway) countVotes(anchor session.ShardID, m *mandate) {
	now, span := g.links.Now, voteFor
	if m.sendingSince != 0 {
		span = voteKeptFor
	}
	voted := func(id session.NodeID) bool {
		at := m.votedAt[id.Replica()]
		return at != 0 && now.Sub(at) <= span
	}
	if g.majority(anchor, voted) {
		m.electedAt = cmp.Or(m.electedAt, now)
	} else {
		m.electedAt = 0
	}
}

func (g *Gateway) majority(anchor session.ShardID, holds func(session.NodeID) bool) bool {
	replicas, count := g.links.Topology.Replicas(anchor), 0
	for replica := range replicas {
		if holds(anchor.Node(replica)) {
			count++
		}
	}
	return 2*count > replicas
}

func all(nodes []session.NodeID, holds func(session.NodeID) bool) bool {
	return !slices.ContainsFunc(nodes, func(id session.NodeID) bool { return !holds(id) })
}

// noteWait takes the time for which a datagram has lain unread. After a long pause the node steps down before it answers anybody.
func (g *Gateway) noteWait(waited time.Duration) {
	if waited > takeoverAfter {
		g.stepDown()
		g.watchOthers()
	}
}

// stepDown is for a node that may have been replaced. It takes its place back as one that starts does.
func (g *Gateway) stepDown() {
	for _, anchor := range g.links.Topology.GroundShards {
		g.mandate(anchor).sendingSince = 0
	}
	g.readyAt = 0
}

// watchOthers keeps the mandates up to date between packets, and returns when to call it again.
func (g *Gateway) watchOthers() mono.Time {
	now, anchors := g.links.Now, g.links.Topology.GroundShards
	g.startedAt = cmp.Or(g.startedAt, now)
	if len(g.peers) <= 1 {
		return g.announce(now, nil)
	}
	place := slices.Index(g.peers, g.links.Self)
	earlier, later := g.peers[:place], g.peers[place+1:]
	if !slices.ContainsFunc(anchors, func(anchor session.ShardID) bool { return g.unopposed(anchor, later) }) {
		g.stepDown()
	}
	next := g.announce(now, later)
	for _, anchor := range anchors {
		g.renew(anchor, earlier, later)
	}
	inUse := g.usedAt != 0 && now.Sub(g.usedAt) < inUseFor
	if inUse || place > 0 && !slices.ContainsFunc(earlier, g.links.Usable) {
		next = min(next, g.canvass(now))
	}
	return next
}

// canvass asks the anchors' replicas to vote, and returns when to call it again. The mesh
// judges a link by what is sent on it, so this also shows a cut before another node can stand in.
func (g *Gateway) canvass(now mono.Time) mono.Time {
	if now < g.canvassAt {
		return g.canvassAt
	}
	g.canvassAt = now.Add(canvassEvery)
	call := frame.Frame{Kind: frame.Vote}
	for _, anchor := range g.links.Topology.GroundShards {
		g.links.SendToAll(anchor, &call)
	}
	for _, peer := range g.peers {
		if peer != g.links.Self {
			g.links.Send(peer, &call)
		}
	}
	return g.canvassAt
}

// announce has a node that starts or returns say that it is ready, once those after it have had warning.
// It returns when to call it again.
func (g *Gateway) announce(now mono.Time, later []session.NodeID) mono.Time {
	g.readyAt = cmp.Or(g.readyAt, now.Add(peersPatience))
	switch {
	case len(later) == 0:
		g.readyAt = min(g.readyAt, now)
	case all(later, g.mesh.Reachable):
		g.readyAt = min(g.readyAt, now.Add(warnFor))
	}
	g.mesh.SetReady(now >= g.readyAt && !g.phones.closed)
	if now >= g.readyAt {
		return mono.Never
	}
	return g.readyAt
}
