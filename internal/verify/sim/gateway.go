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
	w        *world
	id       session.NodeID
	place    int
	clock    clock
	alarm    alarm
	counter  *counter         // of its latest life
	gateway  *gateway.Gateway // nil while it is down
	stopping bool
}

func (g *gatewayNode) start() {
	g.alarm = alarm{clock: g.clock, ring: g.flush}
	g.counter = newCounter(g.id.String(), unbilledPerGateway)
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
	g.w.noteGatewayDeath(g.counter)
	g.gateway = nil
}

// stop ends the process as SIGTERM does, and then calls stopped. A clean stop excuses nothing.
func (g *gatewayNode) stop(stopped func()) {
	g.w.log("%v is told to stop", g.id)
	g.stopping = true
	g.gateway.Drain(g.clock.read())
	const drainPatience = 3 * second
	limit, retired := g.w.now+drainPatience, false
	g.w.every(100*ms, func() bool {
		g.alarm.wake()
		if !retired && (g.gateway.Drain(g.clock.read()) || g.w.now >= limit) {
			g.gateway.Retire()
			limit, retired = g.w.now+gateway.SavePatience, true
		}
		if !retired || !g.gateway.Saved() && g.w.now < limit {
			return true
		}
		g.w.log("%v stops", g.id)
		g.w.mark("a gateway stops cleanly")
		g.gateway, g.stopping = nil, false
		stopped()
		return false
	})
}

// linksIn returns the links to a gateway node from every other station, and linksOut those from it.
func (g *gatewayNode) linksIn() (links []*link) {
	for other := range g.w.stations {
		links = append(links, &g.w.links[other][g.place])
	}
	return links
}

func (g *gatewayNode) linksOut() (links []*link) {
	for other := range g.w.stations {
		links = append(links, &g.w.links[g.place][other])
	}
	return links
}

// linksWith returns both directions between a gateway node and some nodes.
func (g *gatewayNode) linksWith(nodes []*node) (links []*link) {
	for _, n := range nodes {
		links = append(links, &g.w.links[n.place][g.place], &g.w.links[g.place][n.place])
	}
	return links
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
