package sim

import (
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/gateway"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// gatewayNode is a machine that runs a gateway, with the far end behind it.
type gatewayNode struct {
	w       *world
	id      session.NodeID
	place   int
	clock   clock
	alarm   alarm
	counter *counter         // of its latest life
	gateway *gateway.Gateway // nil while it is down
}

func (g *gatewayNode) start() {
	g.alarm = alarm{clock: g.clock, ring: g.flush}
	g.counter = newCounter(g.id.String())
	cfg := mesh.Config{Topology: g.w.topology, Credentials: credentialsOf(g.id), Rand: g.w.entropy, Asymmetric: cheapKeys{}}
	var err error
	g.gateway, err = gateway.New(cfg, g, func(_ mono.Time, carried session.Epoch, ip []byte) { g.w.taken(nil, g.counter, carried, ip) })
	if err != nil {
		g.w.fail("crash", "%v does not start: %v", g.id, err)
	}
	g.alarm.wake()
}

func (g *gatewayNode) kill() {
	g.w.log("%v is killed", g.id)
	g.w.mark("a gateway dies")
	g.counter.lostAt = g.w.now
	g.gateway = nil
}

func (g *gatewayNode) flush() {
	if g.gateway != nil {
		g.alarm.set(g.gateway.Flush(g.clock.read()))
	}
}

func (g *gatewayNode) arrive(from netip.AddrPort, data []byte) {
	if g.gateway != nil {
		g.gateway.Receive(g.clock.read(), udp.Datagram{From: from, Data: slices.Clone(data)})
		g.alarm.wake()
	}
}

func (g *gatewayNode) sendPacket(ip session.Packet) {
	g.gateway.SendPacket(g.clock.read(), ip)
	g.alarm.wake()
}

// Send implements udp.Sender.
func (g *gatewayNode) Send(to netip.AddrPort, data []byte) {
	g.w.sendOnMesh(g.place, to, slices.Clone(data))
}
