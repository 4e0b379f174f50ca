// Package gateway is the data network's end of the anchors' links, 5G's N6. It
// holds no session state: it sends each packet to a live replica of the shard
// whose pool has its destination. It is a pure state machine for one goroutine.
package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/forward"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// warmEvery keeps the links to idle anchors open.
const warmEvery = time.Minute

// Gateway exchanges IPv4 packets with the anchors.
type Gateway struct {
	topology *federation.Topology
	mesh     *mesh.Mesh
	warmAt   mono.Time
}

// receiver is the gateway's mesh.Handler.
type receiver struct {
	topology *federation.Topology
	deliver  func(now mono.Time, ip []byte)
}

func (r receiver) Frame(now mono.Time, from session.NodeID, frame []byte) {
	if ip, ok := forward.PacketOfFrame(frame); ok && r.topology.AnchorOf(ip.Source()) == from.Shard() {
		r.deliver(now, ip)
	}
}

func (receiver) Message(mono.Time, session.NodeID, []byte) {}

// New returns a Gateway. deliver is given each packet from a phone, which is valid only during the call.
func New(cfg mesh.Config, out udp.Sender, deliver func(now mono.Time, ip []byte)) (*Gateway, error) {
	m, err := mesh.New(cfg, out, receiver{cfg.Topology, deliver})
	if err != nil {
		return nil, err
	}
	m.SetReady(true)
	return &Gateway{topology: cfg.Topology, mesh: m}, nil
}

// SendPacket sends a packet towards a phone. It drops one that is not IPv4, exceeds session.MTU or is for no pool.
func (g *Gateway) SendPacket(now mono.Time, packet []byte) {
	ip := session.Packet(packet)
	if !ip.Valid() {
		return
	}
	if anchor := g.topology.AnchorOf(ip.Destination()); anchor != 0 {
		to := g.mesh.Pick(now, anchor, ip.Destination().Replica(g.topology.Replicas(anchor)))
		forward.PutPacketFrame(g.mesh.Frame(now, to, 0, forward.PacketFrameSize(ip)), ip)
	}
}

// Receive takes a datagram of udp.ProtocolMesh.
func (g *Gateway) Receive(now mono.Time, d udp.Datagram) { g.mesh.Receive(now, d) }

// Flush sends the bundles, and returns when to call it again.
func (g *Gateway) Flush(now mono.Time) (next mono.Time) {
	if now >= g.warmAt {
		g.warmAt = now.Add(warmEvery)
		for _, anchor := range g.topology.GroundShards {
			g.mesh.Warm(now, anchor)
		}
	}
	return min(g.mesh.Flush(now), g.warmAt)
}
