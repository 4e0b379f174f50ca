package sim

import (
	"io"
)

// RunEdges is Run in a world where most phones are standard UEs behind edges, and the edges and their gNBs fail too.
func RunEdges(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace), standard: true}).result()
}

// RunWholeEdges is RunEdges with each edge's NAS, NGAP and GTP-U too, against the gNBs and UEs of package nr.
func RunWholeEdges(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace), standard: true, whole: true}).result()
}

// RunConditional is RunWholeEdges with UEs that leave up to 1.5 s after their Handover Commands.
func RunConditional(seed uint64, trace io.Writer) Result {
	c := &chaos{world: newWorld(seed, trace), standard: true, whole: true}
	c.lingers = oneOf(c.world, 20*ms, 300*ms, 1500*ms)
	return c.result()
}

var (
	edgeDeeds  = []deed{{4, (*chaos).moveCell}, {2, (*chaos).releaseUE}, {1, (*chaos).changeEdge}}
	edgeFaults = []deed{{2, (*chaos).restartEdge}, {2, (*chaos).killEdge}, {2, (*chaos).stallEdge}, {3, (*chaos).troubleEdge}, {1, (*chaos).fadeEdge}}
)

// troubleEdges schedules what only edges suffer, and aims a share of it at the steps of handovers.
func (c *chaos) troubleEdges() {
	w := c.world
	c.ran = ran{standsBy: w.chance(0.6), rejected: oneOf(w, 0, 0.1), returned: oneOf(w, 0, 0.2), raced: oneOf(w, 0, 0.3), airTime: oneOf(w, 5*ms, 30*ms, 100*ms)}
	for _, t := range c.towers() {
		t.gnb.Forwards, t.gnb.Direct, t.gnb.Retains = w.chance(0.5), w.chance(0.5), w.chance(0.5)
		t.gnb.VoiceAtOnce = w.lingers > 0 && w.chance(0.5)
	}
	c.schedule(edgeDeeds, oneOf(w, 200*ms, second))
	urn, share := c.schedule(edgeFaults, oneOf(w, second, 4*second)), oneOf(w, 0, 0.05, 0.2)
	if c.troubledGNBs {
		c.schedule([]deed{{1, (*chaos).handOverXn}}, oneOf(w, 200*ms, second))
		urn = append(urn, c.schedule(gnbFaults, oneOf(w, 500*ms, 2*second))...)
	}
	c.ran.onStep = func(e *edgeNode) {
		if !c.chance(share) {
			return
		}
		if !c.over && c.chance(0.1) { // in mid-turn, so that what the step tells another edge is lost
			c.later(c.awhile(), c.afflict(e.meshLinks(), trouble{cuts: 1}))
			return
		}
		c.after(c.between(0, oneOf(w, 0, 10*ms, 100*ms)), func() {
			if !c.over {
				c.aimedEdge = e
				oneOf(w, urn...)(c)
				c.aimedEdge = nil
			}
		})
	}
	c.repairs = append(c.repairs, func() { c.ran = ran{airTime: c.ran.airTime} })
}

func (c *chaos) anyEdge() *edgeNode {
	if c.aimedEdge != nil {
		return c.aimedEdge
	}
	return oneOf(c.world, c.edges...)
}

func (c *chaos) releaseUE() {
	if r := c.anyone().handset.radio; r != nil {
		r.goIdle()
	}
}

func (c *chaos) changeEdge() {
	if r := c.anyone().handset.radio; r != nil {
		r.changeEdge()
	}
}

func (c *chaos) killEdge() {
	if e := c.anyEdge(); e.proxy != nil {
		e.kill()
		c.later(c.awhile(), e.start)
	}
}

func (c *chaos) restartEdge() {
	if e := c.anyEdge(); e.proxy != nil {
		e.killProcess()
		c.later(c.between(ms, oneOf(c.world, 50*ms, second)), e.start)
	}
}

func (c *chaos) stallEdge() {
	l := c.anyEdge().loop
	c.mark("an edge stalls")
	c.later(c.awhile(), l.stall())
}

func (c *chaos) troubleEdge() {
	c.mark("an edge's links are in trouble")
	c.later(c.awhile(), c.afflict(c.anyEdge().meshLinks(), oneOf(c.world, trouble{cuts: 1}, trouble{lossPct: 30}, trouble{delay: 100 * ms})))
}

func (c *chaos) fadeEdge() {
	e := c.anyEdge()
	c.later(c.awhile(), c.afflict(oneOf(c.world, []*link{&e.up}, []*link{&e.down}, []*link{&e.up, &e.down}), trouble{cuts: 1}))
}
