package sim

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// This file gives a world its load: a crowd in calls, hosts that stall, and hosts that have too much to do.

const (
	// Every host of a loaded world stalls about this often, for up to longestStall.
	stallEvery, longestStall = 3 * second, 60 * ms
	// eventsPerCall is what a call adds to a second's events, with room to spare.
	eventsPerCall = 5000
)

var overloads = []deed{{4, (*chaos).slowProcessors}, {2, (*chaos).thinCards}, {1, (*chaos).stallCore}, {1, (*chaos).stallGateway}}

// work is what the federation and its phones have sent.
type work struct {
	datagrams int
	records   int // on the radio, and the frames and messages of the mesh
}

func (w *world) countRecords(datagram []byte) {
	var r radio.Reader
	for r.Reset(datagram); r.Next(); {
		w.sent.records++
	}
}

// stallHosts has every host stall now and then, for good.
func (w *world) stallHosts() {
	again := func(stall func() (resume func())) {
		var next func()
		next = func() {
			w.after(time.Duration(w.random.ExpFloat64()*float64(stallEvery)), func() {
				w.after(w.between(ms, longestStall), stall())
				next()
			})
		}
		next()
	}
	for _, n := range w.nodes {
		again(n.stallProcess)
	}
	for _, g := range w.gateways {
		again(func() func() { return g.loop.stall() })
	}
}

// traceLoad says each second how busy the nodes' processors and cards have been.
func (w *world) traceLoad() {
	for _, n := range w.nodes {
		before := n.host
		w.every(second, func() bool {
			w.log("%v has worked for %v, and its card for %v", n.id, n.host.processor.busy-before.processor.busy, n.host.card.busy-before.card.busy)
			before = n.host
			return w.trace != nil
		})
	}
}

// stallProcess stops both loops of the node, if it is up.
func (n *node) stallProcess() (resume func()) {
	if n.life == nil {
		return func() {}
	}
	return n.life.stall(1, 1)
}

// overload makes a resource so slow that what it does now would keep it busy that many times over, unless it is overloaded
// already. It first measures that. One that is nearly idle gets no slower than it can be, or a single turn would outlast the fault.
func (w *world) overload(r *resource, times float64) (heal func()) {
	const measured = 100 * ms
	if r.overloaded {
		return func() {}
	}
	before, healed := *r, false
	r.overloaded = true
	w.after(measured, func() {
		if !healed {
			r.slowness *= min(max(times*float64(measured)/float64(r.busy-before.busy+1), 1), r.slowest)
		}
	})
	return func() {
		if !healed {
			r.slowness, r.overloaded, healed = before.slowness, false, true
		}
	}
}

// gatherCrowd adds subscribers who are in calls until the faults end, most of them under one core.
func (c *chaos) gatherCrowd() {
	under := []session.CoreID{c.anyCore(), c.anyCore(), session.CoreID(len(c.layout.cores))}
	first := len(c.subscribers)
	for range 12 + c.random.IntN(13) {
		c.provision(c.newSubscriber(oneOf(c.world, c.topology.Realms...), oneOf(c.world, append(under, under[2], under[2])...)))
	}
	c.finishCalls()
	crowd := c.subscribers[first:]
	c.probes += eventsPerCall * len(crowd)
	for i, s := range crowd {
		s.handset.attach()
		var partner *subscriber
		if i > 0 && c.chance(0.1) {
			partner = crowd[i-1]
		}
		t := c.talkFor(time.Hour)
		c.stream(t, s, partner, voiceFlow)
		c.stream(t, partner, s, voiceFlow)
		if c.chance(0.2) {
			c.stream(t, nil, s, flow{bytes: 300, every: 50 * ms})
		}
	}
	c.run(second)
}

// busyHosts picks a gateway's host, a node's, or those of a whole shard.
func (c *chaos) busyHosts() (hosts []*host, name any) {
	if c.chance(0.2) {
		g := oneOf(c.world, c.gateways...)
		return []*host{&g.host}, g.id
	}
	n := c.victim()
	nodes := oneOf(c.world, []*node{n}, c.nodesOfShard(n.id.Shard()))
	for _, n := range nodes {
		hosts = append(hosts, &n.host)
	}
	return hosts, idsOf(nodes)
}

func (c *chaos) overloadSome(what string, of func(*host) *resource) {
	hosts, name := c.busyHosts()
	times, d := oneOf(c.world, 0.9, 1.2, 2, 5), c.between(300*ms, 4*second)
	c.log("%v has %v times the work that its %s can do, for %v", name, times, what, d)
	for _, h := range hosts {
		c.later(d, c.overload(of(h), times))
	}
}

func (c *chaos) slowProcessors() {
	c.overloadSome("processor", func(h *host) *resource { return &h.processor })
}

func (c *chaos) thinCards() { c.overloadSome("card", func(h *host) *resource { return &h.card }) }

// stallCore stops all the nodes of a core at once, for about as long as a phone bears silence.
func (c *chaos) stallCore() {
	core, d := c.victim().id.Core(), c.between(40*ms, 300*ms)
	c.log("core %d stalls for %v", core, d)
	for _, n := range c.nodesOfCore(core) {
		c.later(d, n.stallProcess())
	}
}

func (c *chaos) stallGateway() {
	g, d := oneOf(c.world, c.gateways...), c.awhile()
	c.log("%v stalls for %v", g.id, d)
	c.later(d, g.loop.stall())
}
