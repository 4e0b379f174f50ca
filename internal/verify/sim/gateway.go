package sim

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/gateway"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// gatewayNode is a machine that runs a gateway, with the far end behind it.
type gatewayNode struct {
	w         *world
	id        session.NodeID
	place     int
	clock     clock
	host      host
	*loop                      // of its latest life
	counter   *counter         // of its latest life
	gateway   *gateway.Gateway // nil while it is down
	slate     slate
	onSlate   []*counter // of the lives whose process was killed, since the machine was last lost
	stopping  bool
	spare     time.Duration    // of its last turn
	withdrawn []session.CoreID // the ground cores to whose pools it has no route, in a layout that is routed
}

func (g *gatewayNode) start() {
	g.loop = g.host.newLoop(g.clock, g.turn)
	g.counter = newCounter(g.id.String(), unbilledPerGateway)
	cfg := mesh.Config{Topology: g.w.recall(g.id).Topology, Credentials: credentialsOf(g.id), Rand: g.w.entropy, Asymmetric: cheapKeys{}}
	var err error
	g.gateway, err = gateway.New(cfg, g, func(_ mono.Time, carried session.Epoch, ip []byte) { g.w.taken(nil, g.counter, carried, ip) })
	if err != nil {
		g.w.fail("crash", "%v does not start: %v", g.id, err)
	}
	g.gateway.KeepCountsIn(g.clock.read(), &g.slate)
	g.gateway.SetPacketWeight(g.w.layout.weight)
	g.startGossip()
	g.announceRoutes(g.clock.read())
	g.alarm.wake()
}

// announceRoutes returns when to call it again.
func (g *gatewayNode) announceRoutes(now mono.Time) (next mono.Time) {
	if !g.w.layout.routed {
		return mono.Never
	}
	g.withdrawn, next = g.gateway.CutOffFrom(now)
	return next
}

// attracts reports whether the data network may send it a packet.
func (g *gatewayNode) attracts(ip session.Packet) bool {
	return g.gateway != nil && (len(g.withdrawn) == 0 || !slices.Contains(g.withdrawn, g.w.recall(g.id).Topology.AnchorOf(ip.Destination()).Core()))
}

// slate implements gateway.Memory.
type slate []byte

func (s *slate) Bytes() []byte { return *s }

func (s *slate) Grow() bool {
	*s = append(*s, make([]byte, 64)...)
	return true
}

// kill ends the process with its machine's memory.
func (g *gatewayNode) kill() {
	g.w.log("%v is killed", g.id)
	g.w.mark("a gateway dies")
	g.w.noteGatewayDeath(g.counter)
	for _, earlier := range g.onSlate {
		earlier.lostAt = g.w.now
	}
	g.gateway, g.dead, g.slate, g.onSlate = nil, true, nil, nil
}

// killProcess leaves the machine running. That excuses no unbilled byte.
func (g *gatewayNode) killProcess() {
	g.w.log("the process of %v is killed", g.id)
	g.w.mark("a gateway's process is killed")
	g.w.noteGatewayDeath(g.counter)
	g.counter.lostAt, g.gateway, g.dead, g.onSlate = 0, nil, true, append(g.onSlate, g.counter)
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
		if g.stalls > 0 {
			limit += 100 * ms
			return true
		}
		if !retired && (g.gateway.Drain(g.clock.read()) || g.w.now >= limit) {
			g.gateway.Retire()
			limit, retired = g.w.now+gateway.SavePatience, true
		}
		if !retired || !g.gateway.Saved() && g.w.now < limit {
			return true
		}
		g.w.log("%v stops", g.id)
		g.w.mark("a gateway stops cleanly")
		g.gateway, g.stopping, g.dead = nil, false, true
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

// turn is what package tunnel does with a gateway. Only under a load does it wait for traffic to gather.
func (g *gatewayNode) turn(datagrams []udp.Datagram) (notBefore, next mono.Time) {
	var gather, queue time.Duration
	if g.w.layout.weight > 0 {
		gather = g.w.topology.Turn()
	}
	if len(datagrams) > 0 {
		queue = datagrams[0].Waited - gather
	}
	now := g.now()
	g.gateway.Turned(now, queue, g.spare)
	for _, d := range datagrams {
		if d.From.IsValid() {
			g.gateway.Receive(now, d)
		} else {
			g.gateway.SendPacket(now, d.Data)
		}
	}
	next = min(g.gateway.Flush(now), g.announceRoutes(now))
	g.spare = gather - g.now().Sub(now)
	return now.Add(gather), next
}

func (g *gatewayNode) arrive(from netip.AddrPort, data []byte) {
	g.host.pass(weighed(data), func() {
		if g.gateway != nil {
			g.put(from, data)
		}
	})
}

func (g *gatewayNode) sendPacket(ip session.Packet) { g.put(netip.AddrPort{}, ip) }

// Send implements udp.Sender.
func (g *gatewayNode) Send(to netip.AddrPort, data []byte) {
	data = slices.Clone(data)
	g.send(weighed(data), func() { g.w.sendOnMesh(g.place, to, data) })
}
