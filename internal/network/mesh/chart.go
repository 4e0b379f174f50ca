package mesh

import (
	"cmp"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// chart says, from the federation file alone, which nodes could relay between this one and another.
type chart struct {
	self            session.NodeID
	topology        *federation.Topology
	planes, grounds []session.CoreID
}

func (c *chart) setTopology(t *federation.Topology) {
	c.topology, c.planes, c.grounds = t, nil, t.RunningGrounds
	for i := range t.Cores {
		if t.Cores[i].Kind == federation.Plane {
			c.planes = append(c.planes, t.Cores[i].ID)
		}
	}
}

func (c *chart) is(n session.NodeID, kind federation.Kind) bool { return c.topology.Is(n.Core(), kind) }

// coreOf returns the core whose links a node has. An edge has those of the core that it stands in front of.
func (c *chart) coreOf(n session.NodeID) session.CoreID {
	return cmp.Or(c.topology.CoreOfEdge(n), n.Core())
}

// flies reports whether a node is on a plane.
func (c *chart) flies(n session.NodeID) bool { return c.topology.Is(c.coreOf(n), federation.Plane) }

// lacks reports whether the file has no such node. An honest peer with another revision may name one.
func (c *chart) lacks(n session.NodeID) bool { return c.topology.Node(n) == nil }

// together reports whether two nodes are of one core and at one site.
func (c *chart) together(a, b session.NodeID) bool {
	return c.coreOf(a) == c.coreOf(b) && c.topology.Site(a) == c.topology.Site(b)
}

// mayRelay reports whether a node may relay between two others. Gateways and edges never
// do, and what a gateway exchanges with a core is relayed only inside that core.
func (c *chart) mayRelay(relay, a, b session.NodeID) bool {
	switch {
	case relay == a || relay == b || c.topology.Node(relay) == nil || c.topology.Stateless(relay):
		return false
	case c.topology.Revoked(a) || c.topology.Revoked(b):
		return false
	case c.is(a, federation.Gateway) || c.is(b, federation.Gateway):
		return relay.Core() == a.Core() || relay.Core() == b.Core()
	default:
		return true
	}
}

// allows reports whether a path may be taken to a peer.
func (c *chart) allows(peer session.NodeID, via path) bool {
	return len(via) <= maxPath && !slices.ContainsFunc(via, func(n session.NodeID) bool { return !c.mayRelay(n, c.self, peer) })
}

// roams reports whether the way to a peer may lead through third cores.
func (c *chart) roams(peer session.NodeID) bool {
	return !c.is(c.self, federation.Gateway) && !c.is(peer, federation.Gateway) && !c.together(c.self, peer)
}

// standing is what the federation file says of a path to a peer.
type standing struct {
	// standsBy means that it is fit to be the alternate: one relay, in one of the cores that thirdCores calls fit.
	// The rest is set only if so.
	standsBy bool
	// order is that core's place among them.
	order int
	// The legs of a call run between different replicas, so they share no relay as long as each pair of nodes keeps
	// to the one that relayIn names first. own means that this is it, and foreign that it is another pair's.
	// Neither holds in a shard of one replica.
	own, foreign bool
	// linkOnly means that it is good only against a cut of the link. It crosses two feeders where the
	// direct link crosses none, and so is far slower; or its relay's site may be on the other leg.
	linkOnly bool
}

func (c *chart) standing(peer session.NodeID, via path) standing {
	if len(via) != 1 {
		return standing{}
	}
	fit, _ := c.thirdCores(peer)
	order := slices.Index(fit, via[0].Core())
	if order < 0 {
		return standing{}
	}
	lead, other := c.ends(peer)
	replicated, first := c.topology.Replicas(lead.Shard()) > 1, via[0] == c.relayIn(via[0].Core(), peer, 0)
	flies := c.flies
	roundabout := flies(via[0]) != flies(lead) && flies(via[0]) != flies(other)
	site := c.topology.Site
	thirdSite := !flies(via[0]) && site(via[0]) != site(lead) && site(via[0]) != site(other)
	return standing{
		standsBy: true, order: order, own: replicated && first, foreign: replicated && !first,
		linkOnly: roundabout || thirdSite && !flies(lead) && (c.spread(lead) || c.spread(other)),
	}
}

// spread reports whether a node has a sibling at another site.
func (c *chart) spread(n session.NodeID) bool {
	return slices.ContainsFunc(c.topology.Siblings(n), func(sibling session.NodeID) bool { return !c.together(n, sibling) })
}

// before reports whether every replica of a shard would prefer the first of two paths that both stand by.
func (s standing) before(other standing) bool {
	return s.order < other.order || s.order == other.order && s.own && other.foreign
}

// thirdCores lists the cores through which to look for a route to a peer, best
// first. Those that are fit to hold the alternate are the planes if either end is one, since a
// cut takes all of a plane's feeders, and else the ground cores. With none of that kind, the others are.
//
// The order depends only on the two shards. So the two legs of a call, which run
// between different replicas, find their first relays in one core and their second
// in the next, and stay apart when leg 0 has to take a detour. Each plane begins two
// along from itself. That spreads the relaying evenly, and leaves for last the plane
// that its phones move to.
func (c *chart) thirdCores(peer session.NodeID) (fit, others []session.CoreID) {
	if !c.roams(peer) {
		return nil, nil
	}
	lead, _ := c.ends(peer)
	fit, others = c.grounds, c.planes
	if c.flies(lead) {
		fit, others = others, fit
	}
	start := slices.Index(fit, c.coreOf(lead)) + 2 + lead.Shard().Index()
	arrange := func(cores []session.CoreID) []session.CoreID {
		first := start % max(len(cores), 1)
		return slices.DeleteFunc(slices.Concat(cores[first:], cores[:first]), func(core session.CoreID) bool {
			return core == c.coreOf(c.self) || core == c.coreOf(peer)
		})
	}
	fit, others = arrange(fit), arrange(others)
	switch {
	case peer.Shard() == c.self.Shard():
		return nil, append(fit, others...)
	case len(fit) == 0:
		return others, nil
	default:
		return fit, others
	}
}

// ends orders this node and a peer as both would: a plane's node first, or else the lower.
func (c *chart) ends(peer session.NodeID) (lead, other session.NodeID) {
	lead, other = min(c.self, peer), max(c.self, peer)
	if c.flies(other) && !c.flies(lead) {
		return other, lead
	}
	return lead, other
}

// relayIn returns the node of a third core to try in that turn. The first is at the site of one
// end if there is such a node, because it adds no delay, and no site that could be lost.
func (c *chart) relayIn(core session.CoreID, peer session.NodeID, turn int) session.NodeID {
	lead, other := c.ends(peer)
	shard := core.Shard((lead.Shard().Index() + int(other.Core())) % len(c.topology.Core(core).Shards))
	if c.topology.Gone(shard) {
		shard = c.topology.FirstShard(core)
	}
	replicas, first := c.topology.Replicas(shard), lead.Replica()
	for step := range replicas {
		site := c.topology.Site(shard.Node((first + step) % replicas))
		if site == c.topology.Site(lead) || site == c.topology.Site(other) {
			first += step
			break
		}
	}
	return shard.Node((first + turn) % replicas)
}
