package sim

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// victim picks a node, with a leaning towards those that have most to lose.
func (c *chaos) victim() *node {
	n := oneOf(c.world, c.nodes...)
	switch h := c.anyone().handset; {
	case c.aim != nil:
		return c.aim
	case h.served && c.chance(0.3):
		if serving := c.nodeByID[h.stamp.Node]; slices.Contains(c.nodes, serving) { // its shard may have retired since
			return serving
		}
	case n.life != nil && c.chance(0.5):
		if leader := n.status().Leader; leader >= 0 {
			return c.nodeByID[n.id.Shard().Node(leader)]
		}
	}
	return n
}

func (c *chaos) killNode() {
	n, fate := c.victim(), oneOf(c.world, diskKept, diskPowerCut, diskOld, diskEmpty)
	if (fate == diskOld || fate == diskEmpty) && !n.mayWipe() {
		fate = diskPowerCut
	}
	c.killFor(n, fate, c.awhile())
}

func (c *chaos) killFor(n *node, fate diskFate, d time.Duration) {
	if n.life != nil {
		n.kill(fate)
		c.later(d, n.start)
	}
}

func (c *chaos) restartCore() {
	c.mark("a whole core restarts")
	down := c.awhile()
	for _, n := range c.nodesOfCore(c.victim().id.Core()) {
		c.killFor(n, diskPowerCut, down+c.between(0, 300*ms))
	}
}

func (c *chaos) stallNode() {
	if n := c.victim(); n.life != nil {
		loops, d := oneOf(c.world, [2]int{1, 1}, [2]int{1, 1}, [2]int{0, 1}, [2]int{1, 0}), c.awhile()
		c.log("%v stalls its packet and control loops %v for %v", n.id, loops, d)
		c.later(d, n.life.stall(loops[0], loops[1]))
	}
}

func (c *chaos) slowDisk() {
	n := c.victim()
	n.diskWait = c.between(0, oneOf(c.world, 50*ms, 2*second))
	c.log("%v has a disk that takes %v", n.id, n.diskWait)
	c.later(c.awhile(), func() { n.diskWait = 0 })
}

func (c *chaos) copyDisks() {
	for _, n := range c.nodes {
		n.oldDisk = *n.disk.Clone()
	}
}

func (c *chaos) cutCores() {
	core, other := c.victim().id.Core(), c.anyCore()
	far := c.nodesOfCore(other)
	if other == core || c.chance(0.5) {
		far = c.nodesWhere(func(n *node) bool { return n.id.Core() != core })
	}
	c.cutFor(c.nodesOfCore(core), far)
}

func (c *chaos) cutNode() {
	n := c.victim()
	c.cutFor([]*node{n}, oneOf(c.world, c.nodes, c.nodesOfShard(n.id.Shard()), []*node{oneOf(c.world, c.nodesOfShard(n.id.Shard())...)}))
}

func (c *chaos) cutFor(a, b []*node) {
	d, cut, how := c.awhile(), c.sever, "both ways"
	if c.chance(0.4) {
		if cut, how = c.cut, "one way"; c.chance(0.5) {
			a, b = b, a
		}
	}
	c.log("%v to %v is cut %s for %v", idsOf(a), idsOf(b), how, d)
	c.later(d, cut(a, b))
}

func idsOf(nodes []*node) (ids []session.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	return ids
}

func (c *chaos) silencePhone() {
	h, d := c.anyone().handset, c.awhile()
	for _, l := range oneOf(c.world, []*link{&h.up}, []*link{&h.down}, []*link{&h.up, &h.down}) {
		l.cuts++
		c.later(d, func() { l.cuts-- })
	}
	c.log("%v has its radio cut (up %d, down %d) for %v", h, h.up.cuts, h.down.cuts, d)
}

func (c *chaos) silenceNode() {
	n, deaf, d := c.victim(), c.random.IntN(2), c.awhile()
	c.log("%v loses the phones (deaf %d) for %v", n.id, deaf, d)
	c.later(d, n.losePhones(deaf))
}

// outdateCarrier changes a profile while the replica that carries its phone applies nothing.
func (c *chaos) outdateCarrier() {
	s := c.anyone()
	if n := c.nodeByID[s.handset.stamp.Node]; n != nil && n.life != nil && !s.busy && !s.deleted {
		d := c.awhile()
		c.log("%v stalls its control loop for %v", n.id, d)
		c.later(d, n.life.stall(0, 1))
		c.change(s, admin.Change{Action: admin.SetPlan, Plan: oneOf(c.world, admin.DefaultPlan, otherPlan)})
	}
}

func (c *chaos) changeWeather() {
	w := c.world
	sky := oneOf(w, &c.mesh, &c.air)
	*sky = weather{
		loss: oneOf(w, 0, 0.02, 0.1, 0.3), repeat: oneOf(w, 0, 0.05, 0.5),
		late: oneOf(w, 0, 0.01, 0.1), lateBy: c.awhile(), shuffle: oneOf(w, 0, 5*ms, 50*ms),
	}
	c.log("the mesh is %+v and the air %+v", c.mesh, c.air)
}

func (c *chaos) jumpWallClock() {
	most := oneOf(c.world, 5*second, time.Hour, 10000*time.Hour)
	n := c.victim()
	n.wallError = c.between(-most, most)
	c.log("%v has a wall clock that is out by %v", n.id, n.wallError)
}

func (c *chaos) replayOld() {
	c.log("old messages are replayed")
	c.replay()
}

// drawTrouble returns a cut, or a link that is lossy or slow, up to far beyond what any timer expects.
func (c *chaos) drawTrouble() trouble {
	w := c.world
	return oneOf(w, trouble{cuts: 1}, trouble{lossPct: oneOf(w, 5, 30, 60, 90)}, trouble{delay: c.between(0, oneOf(w, 100*ms, second, 4*second))})
}

// troubleNode strikes one kind of a node's links, and leaves those to its own core as they are.
func (c *chaos) troubleNode() {
	n, t, d := c.victim(), c.drawTrouble(), c.awhile()
	kinds := [][]*link{c.linksBeyond([]*node{n}, n.id.Core()), c.linksBetween([]*node{n}, c.nodesOfCore(c.anyCore())), n.gatewayLinks(), n.radioLinks()}
	kind := c.random.IntN(len(kinds))
	c.log("%v has %+v on its links to %s for %v", n.id, t, [...]string{"other cores", "one core", "the gateway", "the phones"}[kind], d)
	c.mark("a node's links are in trouble")
	c.later(d, c.afflict(kinds[kind], t))
}

// troubleCore strikes a core's feeders or crosslinks to one other core.
func (c *chaos) troubleCore() {
	a, b, t, d := c.victim().id.Core(), c.anyCore(), c.drawTrouble(), c.awhile()
	c.log("cores %d and %d have %+v between them for %v", a, b, t, d)
	c.later(d, c.afflict(c.linksBetween(c.nodesOfCore(a), c.nodesOfCore(b)), t))
}

// stallLinks has some or all of a node's links hold every datagram, and then deliver them in order.
func (c *chaos) stallLinks() {
	n, share, d := c.victim(), oneOf(c.world, 0.15, 0.5, 1), c.between(50*ms, 1500*ms)
	c.log("%v has a share of %v of its links stalled for %v", n.id, share, d)
	c.mark("links stall")
	pairs := [][]*link{n.gatewayLinks(), n.radioLinks()}
	for _, other := range c.nodes {
		pairs = append(pairs, c.linksBetween([]*node{n}, []*node{other}))
	}
	for _, pair := range pairs {
		if c.chance(share) {
			c.hold(pair, d)
		}
	}
	c.later(d, func() {})
}

// fadeRadio takes a phone's radio away again and again, for moments.
func (c *chaos) fadeRadio() {
	h, period, end := c.anyone().handset, c.between(40*ms, 600*ms), c.now+c.awhile()
	c.log("%v fades every %v until %v", h, period, end)
	c.mark("a radio fades")
	c.every(period, func() bool {
		if c.over || c.now > end {
			return false
		}
		c.later(c.between(0, period), h.fade())
		return true
	})
}

// loseSite cuts the power of every node at one site. It empties the disks of those that their shards can spare.
func (c *chaos) loseSite() {
	site, wipe, d := c.topology.Site(oneOf(c.world, c.nodesOfCore(oneOf(c.world, c.topology.RunningGrounds...))...).id), c.chance(0.3), c.awhile()
	c.log("site %d is lost for %v", site, d)
	if c.layout.sites > 0 {
		c.mark("one of several sites is lost")
	}
	for _, n := range c.nodesAt(site) {
		if wipe && n.mayWipe() {
			c.killFor(n, diskEmpty, d)
		} else {
			c.killFor(n, diskPowerCut, d)
		}
	}
}
