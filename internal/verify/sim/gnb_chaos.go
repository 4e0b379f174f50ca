package sim

import (
	"io"
	"slices"

	"baton/internal/base/mono"
)

// RunTroubledGNBs is RunWholeEdges with two gNBs at each edge. They hand UEs to any other over Xn, restart, and lose N2 or N3 one way.
func RunTroubledGNBs(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace), standard: true, whole: true, troubledGNBs: true}).result()
}

var gnbFaults = []deed{{2, (*chaos).cutN2}, {2, (*chaos).cutN3}, {1, (*chaos).restartGNB}}

// anyTower prefers one that has a UE.
func (c *chaos) anyTower() *tower {
	s := c.anyEdge().site
	if u, whole := c.anyone().handset.radio.(*nrUE); whole && c.aimedEdge == nil && u.site() != nil {
		s = u.site()
	}
	return oneOf(c.world, s.towers...)
}

func (c *chaos) handOverXn() {
	u, whole := c.anyone().handset.radio.(*nrUE)
	if !whole || u.site() == nil {
		return
	}
	from := u.site()
	to := oneOf(c.world, from, from, c.anyEdge().site)
	target := to.anyGNB()
	if target == u.Cell() || target == c.radios.nowhere || !u.Cell().HandOverXn(u.UE, target) {
		return
	}
	c.log("%v is handed to gNB %d over Xn", u.h, target.ID)
	if to != from {
		c.mark("an Xn handover to another edge")
	}
}

func (c *chaos) cutN3() {
	t := c.anyTower()
	cuts := oneOf(c.world, &t.n3Up, &t.n3Down)
	c.mark("N3 is cut one way")
	c.log("N3 of gNB %d is cut; towards it: %v", t.listed.ID, cuts == &t.n3Down)
	*cuts++
	c.later(c.awhile(), func() { *cuts-- })
}

func (c *chaos) cutN2() {
	t, lasts := c.anyTower(), c.awhile()
	d := oneOf(c.world, &t.n2Up, &t.n2Down)
	c.mark("N2 is cut one way")
	c.log("N2 of gNB %d is cut for %v; towards it: %v", t.listed.ID, lasts, d == &t.n2Down)
	d.cuts++
	if c.chance(0.5) {
		c.later(c.between(0, lasts), func() { c.endAssociation(t) })
	}
	c.later(lasts, func() {
		d.cuts--
		d.flush()
	})
}

// endAssociation has a gNB give its association up, with what waits in it. Its edge may learn that only from the next.
func (c *chaos) endAssociation(t *tower) {
	s, ended := t.at, t.association
	c.mark("an association ends")
	c.log("gNB %d gives its association up", t.listed.ID)
	t.association, t.gnb.Ready, t.n2Up.waiting, t.n2Down.waiting = 0, false, nil, nil
	if t.endedUnseen = !c.chance(0.5); !t.endedUnseen {
		s.input(s.loop, func(now mono.Time) {
			t.rounds = append(t.rounds, round{endedAt: c.now}) // the edge now takes the gNB for dead
			s.whole.AssociationDown(now, ended)
		})
	}
	t.redial()
}

func (c *chaos) restartGNB() {
	t := c.anyTower()
	if t.off {
		return
	}
	c.mark("a gNB restarts")
	c.log("gNB %d is switched off", t.listed.ID)
	t.off = true
	t.gnb.Reset() // its UEs lose their radio links
	c.endAssociation(t)
	c.later(c.awhile(), func() {
		c.log("gNB %d is switched on", t.listed.ID)
		t.boot()
		t.redial()
	})
}

// demandReachability waits until a packet has reached each UE that believes it has a session. No UE sends one meanwhile.
func (w *world) demandReachability() {
	since, pings := w.now, &talk{}
	for _, s := range w.subscribers {
		w.stream(pings, nil, s, pingFlow)
	}
	var unreached int
	if !w.await(standardServiceLimit, func() bool {
		unreached = slices.IndexFunc(w.subscribers, func(s *subscriber) bool {
			u, whole := s.handset.radio.(*nrUE)
			return whole && s.handset.wanted && s.handset.served && u.reachedAt <= since
		})
		return unreached < 0
	}) {
		w.fail("progress", "%v believes that it has a session, and cannot be reached", w.subscribers[unreached].handset.radio)
	}
	pings.over = true
}
