package mesh

import (
	"slices"
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// load is what a node says of itself at the end of each report, unless it is zero.
type load struct {
	level      uint8 // of overload
	forwarders uint8 // that run its slices, or zero if it is folded
}

const loadSize = 2

// trunk is what a Mesh shows its branches. Only the Mesh writes it, and only when something has changed.
type trunk struct {
	view  atomic.Pointer[view]
	ready atomic.Bool

	own      *Branch // for the Mesh's own goroutine
	branches uint32
	load     load
}

// view has a place for each shard of a topology, by core and index.
type view struct {
	topology *federation.Topology
	shards   [][]*shardView
}

type shardView struct {
	choice [federation.MaxReplicas]atomic.Uint32 // as shard.choice, or zero if the Mesh has none
	links  [federation.MaxReplicas]atomic.Pointer[link]
}

// link is how things stand with a peer. It never changes once it is published.
type link struct {
	usable  bool
	load    load
	current *keys
	all     [2*maxKeys + 1]*keys
	ways    [session.Legs]way // the primary and the alternate
}

// way is a route that a branch can take.
type way struct {
	open  bool           // there is such a route, with at most one relay
	twice bool           // see table.secondTwice
	relay session.NodeID // or zero
	shed  float64        // the share of leg 1 that its gate turns away
}

// noLink stands for a node that is no peer.
var noLink link

// setTopology keeps the places of the shards that there were.
func (t *trunk) setTopology(topology *federation.Topology) {
	next := &view{topology: topology}
	if last := t.view.Load(); last != nil {
		next.shards = slices.Clone(last.shards)
	}
	next.shards = grow(next.shards, len(topology.Cores)+1)
	for _, core := range topology.Cores {
		for len(next.shards[core.ID]) < len(core.Shards) {
			next.shards[core.ID] = append(next.shards[core.ID], new(shardView))
		}
	}
	t.view.Store(next)
}

func (t *trunk) shard(id session.ShardID) *shardView {
	shards, core := t.view.Load().shards, int(id.Core())
	if core < len(shards) && id.Index() < len(shards[core]) {
		return shards[core][id.Index()]
	}
	return nil
}

func (t *trunk) link(id session.NodeID) *link {
	if s := t.shard(id.Shard()); s != nil && id.Replica() < len(s.links) {
		if l := s.links[id.Replica()].Load(); l != nil {
			return l
		}
	}
	return &noLink
}

func (t *trunk) withdraw(p *peer) { t.shard(p.id.Shard()).links[p.id.Replica()].Store(nil) }

// takeLoad notes the load with which a report ends, unless it is zero, and returns the rest.
func (m *Mesh) takeLoad(p *peer, s stamp, report []byte) []byte {
	var said load
	if end := len(report) - loadSize; end%entrySize == 0 {
		said, report = load{report[end], report[end+1]}, report[:end]
	}
	if s == p.stamp && said != p.load {
		p.load = said
		m.touch(p)
	}
	return report
}

// SetSpread says how many branches run this node's slices, or zero. Peers that send to it soon learn that, and bundle for each.
func (m *Mesh) SetSpread(forwarders int) { m.trunk.load.forwarders = uint8(forwarders) }

// SetLevel says how overloaded this node is. The mesh only tells the peers that send to it.
func (m *Mesh) SetLevel(level uint8) { m.trunk.load.level = level }

// Level returns how overloaded another node last said that it was.
func (m *Mesh) Level(id session.NodeID) uint8 {
	if p := m.peer(id); p != nil {
		return p.load.level
	}
	return 0
}

// publish shows the branches how things stand with a peer.
func (m *Mesh) publish(now mono.Time, p *peer) {
	t := &p.table
	l := link{usable: m.Usable(now, p.id), load: p.load, current: p.current}
	l.ways = [...]way{wayOf(t.first(), &t.gates[0]), wayOf(t.second(now), &t.gates[1])}
	l.ways[1].twice = l.ways[1].relay != 0 && t.secondTwice()
	copy(l.all[:], p.all)
	m.trunk.show(p, &l)
}

func (t *trunk) show(p *peer, l *link) {
	if *l != *t.link(p.id) {
		shown := *l
		t.shard(p.id.Shard()).links[p.id.Replica()].Store(&shown)
	}
}

// publishShard shows them which of a shard's replicas to use.
func (m *Mesh) publishShard(s *shard) {
	shown := m.trunk.shard(s.id)
	for i, p := range s.peers[:s.replicas] {
		shown.choice[i].Store(uint32(s.choice[i]))
		if p != nil {
			l := *m.trunk.link(p.id)
			l.usable = m.Usable(0, p.id)
			m.trunk.show(p, &l)
		}
	}
}

func wayOf(r *route, g *gate) way {
	if r == nil || len(r.via) > 1 {
		return way{}
	}
	w := way{open: true, shed: g.shed}
	if len(r.via) == 1 {
		w.relay = r.via[0]
	}
	if g.shut {
		w.shed = 1
	}
	return w
}
