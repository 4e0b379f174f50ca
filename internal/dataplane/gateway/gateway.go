// Package gateway is the data network's end of the anchors' links, 5G's N6. It is the origin of every packet from the data
// network, and the last receiver of every packet to it: it drops copies, fences old epochs, and counts the uplink for the bill.
// It needs no disk, and may be restarted at any time. A Gateway is a pure state machine for one goroutine.
package gateway

import (
	"math/rand/v2"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/leg"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
)

// Deliver is given each packet from a phone once, with the epoch under which it was carried. The packet is valid only during the call.
type Deliver func(now mono.Time, carried session.Epoch, ip []byte)

// Gateway exchanges IPv4 packets with the anchors.
type Gateway struct {
	mesh    *mesh.Mesh
	links   leg.Links
	deliver Deliver
	phones  phones
	counts  *counts
	calls   calls
	takeover

	arrivals []frame.Frame
	bytes    []byte // of arrivals
	packed   [session.MTU + frame.MaxHeader]byte
	unpacked [session.MTU]byte
}

// New returns a Gateway.
func New(cfg mesh.Config, out udp.Sender, deliver Deliver) (*Gateway, error) {
	g := &Gateway{deliver: deliver, takeover: takeover{mandates: map[session.ShardID]*mandate{}}}
	var err error
	g.mesh, err = mesh.New(cfg, out, handler{g})
	if err != nil {
		return nil, err
	}
	random := rand.New(session.NewRandom(cfg.Rand))
	g.counts = newCounts(random.Uint64(), g.mesh)
	g.phones = phones{random: random, counts: g.counts}
	g.links = leg.Links{Self: cfg.Credentials.Node, Topology: cfg.Topology, Mesh: g.mesh}
	for _, anchor := range cfg.Topology.GroundShards {
		g.links.Keep(anchor, 1)
	}
	g.peers = cfg.Topology.GatewayPeers(g.links.Self)
	for _, other := range g.peers {
		g.links.Keep(other.Shard(), 1)
	}
	return g, nil
}

// SetTopology takes a federation whose nodes have moved.
func (g *Gateway) SetTopology(t *federation.Topology) {
	g.links.Topology, g.peers = t, t.GatewayPeers(g.links.Self)
	g.mesh.SetTopology(t)
}

// SendPacket sends a packet towards a phone, by two legs if it is voice. It drops one that is not IPv4, exceeds session.MTU or is for no pool.
func (g *Gateway) SendPacket(now mono.Time, packet []byte) {
	ip := session.Packet(packet)
	if !ip.Valid() {
		return
	}
	a := ip.Destination()
	anchor := g.links.Topology.AnchorOf(a)
	if anchor == 0 {
		return
	}
	g.links.Now = now
	to := g.phones.at(now, a)
	f := frame.Frame{Kind: frame.Inbound, Origin: frame.Origin{ID: to.origin}, Packet: to.downlink.Stamp(now, g.packed[:], ip)}
	g.links.Send(g.links.Pick(anchor, a, 0, 0), &f)
	if f.Packet.Class == frame.Voice {
		g.calls.sent(now, &to.call)
		f.Leg = 1
		g.links.Send(g.links.Pick(anchor, a, 0, 1), &f)
	}
}

// PrefetchReceivers brings into the cache what SendPacket will need for these addresses. It changes nothing.
func (g *Gateway) PrefetchReceivers(addresses []session.Address) {
	for _, a := range addresses {
		g.phones.expected.Want(a)
	}
	g.phones.prefetch()
}

// Receive takes a datagram of udp.ProtocolMesh.
func (g *Gateway) Receive(now mono.Time, d udp.Datagram) {
	g.links.Now = now
	g.noteWait(d.Waited)
	g.mesh.Receive(now, d)
	g.sendArrivals(now)
}

func (g *Gateway) sendArrivals(now mono.Time) {
	g.phones.prefetch()
	for i := range g.arrivals {
		g.sendOut(now, &g.arrivals[i])
	}
	g.arrivals, g.bytes = g.arrivals[:0], g.bytes[:0]
}

// handler is the Gateway as a mesh.Handler.
type handler struct{ *Gateway }

func (g handler) Message(now mono.Time, from session.NodeID, msg []byte) {
	g.counts.receive(now, from, msg)
}

// Frame keeps a packet until the whole datagram has been read, so that its phones can be prefetched together.
func (g handler) Frame(_ mono.Time, from session.NodeID, b []byte) {
	g.bytes = append(g.bytes, b...)
	var f frame.Frame
	if !f.Parse(g.bytes[len(g.bytes)-len(b):]) {
		return
	}
	lateBy := g.mesh.LateBy()
	if f.Kind == frame.Vote {
		g.takeVote(from, lateBy)
	}
	f.Age += lateBy.Truncate(frame.AgeUnit)
	if f.Kind == frame.Outbound && f.Origin.Phone() && g.sendsOut(from, &f, lateBy) {
		g.arrivals = append(g.arrivals, f)
		g.phones.expected.Want(f.Packet.Source)
	}
}

func (g *Gateway) sendOut(now mono.Time, f *frame.Frame) {
	phone := g.phones.at(now, f.Packet.Source)
	if g.phones.take(now, phone, f) != flow.First {
		return
	}
	ip := f.Packet.Unpack(&g.unpacked)
	if f.Packet.Class == frame.Voice {
		phone.downlink.Heard(ip)
		g.calls.heard(now, &phone.call, f.Packet.Number)
	}
	g.deliver(now, f.Origin.Epoch, ip)
}

// Flush sends the bundles and the counts that are due, and returns when to call it again.
func (g *Gateway) Flush(now mono.Time) (next mono.Time) {
	g.links.Now = now
	return min(g.watchOthers(), g.phones.flushPrepaid(now), g.phones.flush(now), g.counts.flush(now), g.reportCalls(now), g.links.Flush(), g.mesh.Flush(now))
}

// Saved reports whether the homes have logged every byte that has been delivered.
func (g *Gateway) Saved() bool {
	return len(g.phones.uncounted)+len(g.phones.prepaid) == 0 && g.counts.saved()
}
