package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// This file plays `baton apply` as it changes the layout. It takes the same steps on the same conditions as package reshape.
// Each revision reaches each process in its own time, and a node that restarts has only the last that it was given.

const (
	applyPollsEvery = 250 * ms
	// drainedFor is how long `baton apply` must find a shard empty.
	drainedFor = 4 * second
	// reshapeLimit is how long one change may take in a sound federation. A lost phone is paged, and a lease may have to end.
	reshapeLimit = 60 * second
)

// growth is the state of a world whose layout changes.
type growth struct {
	// files has what each node and gateway goes by, once a revision has been published.
	files map[session.NodeID]*federation.Topology
	// A revision takes up to toNodes to reach a node or a gateway that runs, and up to toPhones to reach a phone.
	toNodes, toPhones time.Duration
	applying          bool
	withheld          map[session.NodeID]bool // these get no revision for the present
	// unfounded has the added shards that have yet to commit anything. If one loses power, the operator gives it a first start again.
	unfounded map[session.ShardID]bool
	// callsOff, unless it is nil, says whether the operator takes back a move of anchors that has just begun.
	callsOff func() bool
	// needed is the version of the layout without which no replica may forward any more.
	needed uint64
}

// RunGrowth is Run in a federation that gains pools, shards and ground cores, and resizes its planes, amid the faults.
func RunGrowth(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace), growing: true}).result()
}

// keepReshaping starts a random change whenever the last has ended.
func (c *chaos) keepReshaping() {
	c.toNodes, c.toPhones = oneOf(c.world, 10*ms, second, 8*second), oneOf(c.world, 10*ms, 2*second, 20*second)
	c.every(applyPollsEvery, func() bool {
		if !c.over && !c.applying {
			wish := c.topology.Clone()
			for range 1 + c.random.IntN(3) {
				if !c.reanchoring && (!c.rehoming || !c.standard && c.chance(0.1)) {
					c.editAtRandom(&wish)
				}
			}
			if c.rehoming {
				c.rehomeAtRandom(&wish)
			}
			if c.reanchoring {
				c.reanchorAtRandom(&wish)
			}
			c.apply(wish)
		}
		return !c.over
	})
}

func (c *chaos) editAtRandom(f *federation.File) {
	core, replicas := c.anyCore(), oneOf(c.world, 1, 3)
	shards := c.topology.Core(core).ShardIDs()
	switch flies := c.topology.Is(core, federation.Plane); {
	case flies && len(shards) > 1 && c.chance(0.7):
		f.Cores[core-1].Shards[oneOf(c.world, shards[1:]...).Index()].Retire = true
	case flies:
		federationtest.AddShard(f, core, replicas)
	case c.chance(0.3):
		federationtest.AddCore(f, coreOf(federation.Ground, 1, replicas), c.layout.pool)
	case c.chance(0.5):
		federationtest.AddShard(f, core, replicas)
		federationtest.AddPool(f, core, c.layout.pool)
	default:
		federationtest.AddPool(f, oneOf(c.world, c.topology.Grounds...), c.layout.pool)
	}
}

// finishReshaping demands that the change under way ends, and that every process then gets the last revision.
func (w *world) finishReshaping() {
	for w.applying { // each round of rehoming, and each step of a move of anchors, is a change of its own
		done, step := w.topology.LayoutInForce().DoneRehomings, w.topology.Reanchoring()
		moved := func() bool {
			return w.topology.LayoutInForce().DoneRehomings > done || w.topology.Reanchoring() != step
		}
		if !w.await(reshapeLimit, func() bool { return !w.applying || moved() }) {
			w.fail("progress", "version %d of the layout is never followed by the next: %+v", w.topology.LayoutVersion(), w.topology.Layout)
		}
	}
	for _, h := range w.handsets {
		h.takeFile(w.topology)
	}
	w.run(w.toNodes)
}

// apply announces a wish, and takes it through the other steps as soon as each may be taken.
func (w *world) apply(wish federation.File) {
	if err := wish.Announce(w.topology); err != nil {
		w.fail("crash", "%v", err)
	}
	w.applying = true
	w.publish(wish)
	open := func() {
		if opened := w.topology.Clone(); opened.Open() {
			w.mark("a layout is opened")
			w.needed = w.topology.LayoutVersion()
			w.publish(opened)
		}
		w.whenInForce(w.topology.ClosedShards(), w.removeWhenDrained)
	}
	w.whenInForce(w.allShards(), func() {
		if w.topology.ReplacesShards() {
			w.after(federation.PhonesLearn, open)
		} else {
			open()
		}
	})
}

func (w *world) allShards() (shards []session.ShardID) {
	for _, n := range w.nodes {
		shards = append(shards, n.id.Shard())
	}
	return slices.Compact(shards)
}

func (w *world) whenInForce(shards []session.ShardID, then func()) {
	version := w.topology.LayoutVersion()
	w.every(applyPollsEvery, func() bool {
		shards = slices.DeleteFunc(shards, func(s session.ShardID) bool {
			leader := w.statusOfLeader(s)
			return leader != nil && leader.LayoutInForce >= version
		})
		awaited := func(g *gatewayNode) bool { // one that is withheld stands for one that no ground node hears
			return g.gateway != nil && !w.withheld[g.id] && w.fileOf(g.id).LayoutVersion() < version
		}
		behind := func(e *edgeNode) bool { return e.proxy != nil && w.fileOf(e.id).LayoutVersion() < version }
		if len(shards) > 0 || slices.ContainsFunc(w.gateways, awaited) || slices.ContainsFunc(w.edges, behind) {
			return true
		}
		then()
		return false
	})
}

// statusOfLeader returns nil unless a shard has a leader that could answer the operator.
func (w *world) statusOfLeader(shard session.ShardID) *admin.NodeStatus {
	for _, n := range w.nodesOfShard(shard) {
		if !n.ready() || n.life.controlStalls > 0 {
			continue
		}
		if status := n.status(); status.Leader == n.id.Replica() {
			return &status
		}
	}
	return nil
}

func (w *world) removeWhenDrained() {
	closed, busyAt := w.topology.ClosedShards(), w.now
	if len(closed) == 0 {
		w.rehome(func() { w.applying = false })
		return
	}
	w.every(applyPollsEvery, func() bool {
		for _, shard := range closed {
			if leader := w.statusOfLeader(shard); leader == nil || leader.Serving+leader.Released+leader.OutboxRecords > 0 {
				busyAt = w.now
			}
		}
		if w.now-busyAt < drainedFor {
			return true
		}
		w.removeShards(slices.DeleteFunc(closed, func(s session.ShardID) bool { return w.topology.Is(s.Core(), federation.Ground) }))
		w.rehome(func() { w.applying = false })
		return false
	})
}

func (w *world) removeShards(closed []session.ShardID) {
	if len(closed) > 0 {
		w.mark("a shard is removed")
		without := w.topology.Clone()
		without.RemoveClosed(closed)
		w.publish(without)
	}
}

// fileOf returns the federation file on a machine's disk.
func (w *world) fileOf(id session.NodeID) *federation.Topology {
	return cmp.Or(w.files[id], w.topology)
}

// publish makes a file the next revision. It starts the nodes that are new, and stops those that it lacks.
func (w *world) publish(f federation.File) {
	f.Revision++
	t, err := federation.New(f)
	if err == nil {
		err = t.Succeeds(w.topology)
	}
	if err != nil {
		w.fail("crash", "%v", err)
	}
	w.log("revision %d has the layout %+v", t.Revision, t.Layout)
	if w.files == nil {
		w.files = map[session.NodeID]*federation.Topology{}
		w.unfounded = map[session.ShardID]bool{}
		w.every(20*ms, w.checkForwarders)
	}
	for _, s := range w.stations {
		w.files[s.id] = w.fileOf(s.id)
	}
	for _, e := range w.edges {
		w.files[e.id] = w.fileOf(e.id)
	}
	w.topology = t
	for _, s := range w.subscribers {
		s.carriedBy[t.AnchorOf(s.anchoredAddress)] = true
	}
	w.removeNodes()
	w.spread(t)
	w.addNodes()
}

func (w *world) removeNodes() {
	w.nodes = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		gone := w.topology.Node(n.id) == nil
		if gone && n.life != nil { // which excuses no loss, unlike a death
			n.life.markCounters()
			n.life.loop.dead, n.life = true, nil
		}
		return gone
	})
}

func (w *world) addNodes() {
	var added []*node
	for _, id := range w.topology.Nodes() {
		if w.nodeByID[id] == nil && !w.topology.Stateless(id) {
			added = append(added, w.addNode(id))
			w.unfounded[id.Shard()] = true
		}
	}
	w.layLinks()
	for _, n := range added {
		n.wiped = true // until it has joined, its disk cannot stand in for a sibling's
		n.start()
	}
}

// spread hands a revision to each process in its own time. A node that is down gets it some time after it is back.
func (w *world) spread(t *federation.Topology) {
	hand := func(id session.NodeID, take func() bool) {
		w.every(w.between(ms, max(w.toNodes, ms)), func() bool {
			if w.topology.Node(id) == nil || w.files[id].Revision >= t.Revision {
				return false
			}
			if !w.withheld[id] && take() {
				w.files[id] = t
			}
			return w.files[id] != t
		})
	}
	for _, n := range w.nodes {
		hand(n.id, func() bool {
			if n.life != nil {
				n.life.driver.SetTopology(t)
			}
			return n.life != nil
		})
	}
	for _, g := range w.gateways {
		hand(g.id, func() bool {
			if g.gateway != nil { // it may have restarted with a later one, which it pulls as it starts
				g.gateway.SetTopology(w.topology)
			}
			return true
		})
	}
	for _, e := range w.edges {
		hand(e.id, func() bool {
			if e.proxy != nil { // likewise
				e.proxy.SetTopology(w.topology)
			}
			return true
		})
	}
	for _, h := range w.handsets {
		w.after(w.between(0, w.toPhones), func() { h.takeFile(t) })
	}
}

func (h *handset) takeFile(t *federation.Topology) {
	if h.beam != nil && t.Revision > h.revision {
		h.revision = t.Revision
		h.do(func(b *phone.Beam, _ mono.Time) { b.SetTopology(t) })
	}
}

// checkForwarders demands that no replica forwards whose file lacks a pool or a shard that is in use.
func (w *world) checkForwarders() bool {
	for _, n := range w.nodes {
		has := w.fileOf(n.id).LayoutVersion()
		switch {
		case has >= w.needed || n.life == nil:
		case n.ready():
			w.fail("agreement", "%v forwards with version %d of the layout, and %d is in use", n.id, has, w.needed)
		default:
			w.mark("a replica waits for the layout")
		}
	}
	return true
}
