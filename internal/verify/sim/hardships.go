package sim

import (
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// This file has the deeds that test flows, bills and a phone's leaving: uneven paths, gateway nodes, heavy senders and lost cores.

// skewPaths makes some nodes, radios and sites slower than the others for the whole run, so that a packet's copies arrive far apart.
func (c *chaos) skewPaths() {
	c.mark("paths differ for good")
	most := oneOf(c.world, 20*ms, 80*ms, 150*ms)
	for range 1 + c.random.IntN(3) {
		n, g := oneOf(c.world, c.nodes...), oneOf(c.world, c.gateways...)
		site := c.nodesAt(c.topology.Site(c.nodeByID[oneOf(c.world, c.topology.GroundShards...).Node(0)].id))
		kinds := [][]*link{
			n.radioLinks(), {&n.fromPhones}, n.gatewayLinks(), c.linksBeyond([]*node{n}, n.id.Core()), g.linksIn(), g.linksWith(site),
		}
		kind, delay := c.random.IntN(len(kinds)), c.between(0, most)
		if slices.ContainsFunc(kinds[kind], func(l *link) bool { return l.skewed }) {
			continue
		}
		c.log("links of kind %d, at %v or %v, are slower by %v for good", kind, n.id, g.id, delay)
		for _, l := range kinds[kind] {
			l.delay, l.skewed = l.delay+delay, true
		}
	}
}

// reorderRadio has a share of one phone's datagrams overtaken, with none lost.
func (c *chaos) reorderRadio() {
	h := c.anyone().handset
	c.mark("a radio reorders")
	h.up.straggle, h.down.straggle = c.between(0, 80*ms), c.between(0, 80*ms)
	c.log("%v has stragglers of %v up and %v down", h, h.up.straggle, h.down.straggle)
	c.later(c.awhile()+second, func() { h.up.straggle, h.down.straggle = 0, 0 })
}

// slewClock changes the rate of a phone's or a gateway's clock as much as NTP can. No lease rests on those.
func (c *chaos) slewClock() {
	const mostPPM = 83_333
	slewed := oneOf(c.world, c.anyone().handset.clock, oneOf(c.world, c.gateways...).clock)
	by := c.between(-mostPPM, mostPPM)
	c.log("a clock is slewed by %d ppm", by)
	c.mark("a clock is slewed")
	slewed.setDrift(by)
	c.later(c.awhile()+2*second, func() { slewed.setDrift(0) })
}

// talkToOne has everybody else, and the far end, send to one phone.
func (c *chaos) talkToOne() {
	listener, f := c.anyone(), oneOf(c.world, voiceFlow, voiceFlow, flow{bytes: 300, every: 50 * ms})
	t := c.talkFor(c.between(second/2, 3*second))
	c.mark("several senders to one phone")
	c.stream(t, nil, listener, f)
	for _, s := range c.subscribers {
		if s != listener {
			c.stream(t, s, listener, f)
		}
	}
}

// flood sends 4 Mbit/s to or from a phone, which may be on a slow plan and have little credit.
func (c *chaos) flood() {
	s, other := c.anyone(), oneOf(c.world, nil, nil, c.anyone())
	if other == s {
		other = nil
	}
	if !s.busy && !s.deleted && c.chance(0.5) {
		c.mark("a sender is above its plan's rate")
		c.change(s, admin.Change{Action: admin.SetPlan, Plan: slowPlan})
	}
	if c.chance(0.4) {
		s, other = other, s
	}
	c.stream(c.talkFor(c.between(100*ms, 600*ms)), s, other, flow{bytes: 1000, every: 2 * ms})
}

func (c *chaos) talkFor(d time.Duration) *talk {
	t := &talk{}
	c.later(d, func() { t.over = true })
	return t
}

// prepay gives a subscriber a balance that its traffic is likely to use up.
func (c *chaos) prepay() {
	if s := c.anyone(); !s.busy && !s.deleted {
		c.change(s, admin.Change{Action: admin.SetBalance, Bytes: oneOf[uint64](c.world, 8000, 30_000, 100_000)})
	}
}

// runningGateway picks a gateway node that is neither down nor stopping, or nil.
func (c *chaos) runningGateway() *gatewayNode {
	if g := oneOf(c.world, c.gateways...); g.gateway != nil && !g.stopping {
		return g
	}
	return nil
}

func (c *chaos) killGateway() {
	if g := c.runningGateway(); g != nil {
		g.kill()
		c.later(c.awhile(), g.start)
	}
}

func (c *chaos) killGatewayProcess() {
	if g := c.runningGateway(); g != nil {
		g.killProcess()
		c.later(c.awhile(), g.start)
	}
}

func (c *chaos) stopGateway() {
	if g := c.runningGateway(); g != nil {
		down := c.awhile()
		g.stop(func() {
			if c.over {
				g.start()
			} else {
				c.later(down, g.start)
			}
		})
	}
}

// troubleGateway strikes a gateway node's links, one way or both, or has them hold their datagrams.
func (c *chaos) troubleGateway() {
	g, t, d := oneOf(c.world, c.gateways...), c.drawTrouble(), c.awhile()
	kinds := [][]*link{g.linksIn(), g.linksOut(), append(g.linksIn(), g.linksOut()...)}
	kind := c.random.IntN(len(kinds))
	c.mark("a gateway's links are in trouble")
	if c.chance(0.3) {
		d = min(d, 1500*ms)
		c.log("%v has its links %s stalled for %v", g.id, [...]string{"in", "out", "in and out"}[kind], d)
		c.hold(kinds[kind], d)
		return
	}
	c.log("%v has %+v on its links %s for %v", g.id, t, [...]string{"in", "out", "in and out"}[kind], d)
	c.later(d, c.afflict(kinds[kind], t))
}

// coverTwice has another core cover the phones of one, so that they have somewhere to go.
func (c *chaos) coverTwice(core session.CoreID) {
	other := c.anyCore()
	for _, s := range c.subscribers {
		covers := func(by session.CoreID) bool {
			return slices.ContainsFunc(s.cover, func(v cover) bool { return v.core == by })
		}
		if covers(core) && !covers(other) {
			c.setCover(s, append(slices.Clone(s.cover), cover{other, never})...)
		}
	}
}

// losePlane kills every node of a plane, often for longer than its lease.
func (c *chaos) losePlane() {
	core, down := c.victim().id.Core(), c.between(second, 2*c.layout.lease)
	if !c.topology.Is(core, federation.Plane) {
		core = session.CoreID(len(c.layout.cores))
	}
	c.mark("a plane dies")
	c.coverTwice(core)
	for _, n := range c.nodesOfCore(core) {
		c.killFor(n, diskPowerCut, down)
	}
}

// loseRadios has all of a core's nodes go mute, deaf or both. Half the time it is cut off too.
func (c *chaos) loseRadios() {
	core, d, kind := c.victim().id.Core(), c.awhile(), c.random.IntN(3)
	c.log("core %d is %s for %v", core, [...]string{"mute", "deaf", "mute and deaf"}[kind], d)
	c.mark("a core's radios die")
	c.coverTwice(core)
	for _, n := range c.nodesOfCore(core) {
		c.later(d, c.afflict([][]*link{{&n.toPhones}, {&n.fromPhones}, n.radioLinks()}[kind], trouble{cuts: 1}))
	}
	if c.chance(0.5) {
		c.later(c.awhile(), c.isolate(core))
	}
}

// lie splits a phone. One half stays where it is and keeps sending, and the other may turn up elsewhere.
func (c *chaos) lie() {
	if c.texting != nil { // its two halves would give different texts one number
		return
	}
	s := c.subscribers[0] // so that the others' bills are still judged
	if !s.handset.wanted || s.standard {
		return
	}
	original, t := c.split(s), &talk{}
	to := oneOf(c.world, nil, c.subscribers[1])
	c.every(voiceFlow.every, func() bool {
		if !t.over {
			c.sendFrom(original, to, voiceFlow)
		}
		return !t.over
	})
	c.later(c.awhile(), func() {
		t.over = true
		original.switchOff()
	})
	if c.chance(0.7) {
		c.setCover(s, cover{c.anyCore(), never})
	}
}
