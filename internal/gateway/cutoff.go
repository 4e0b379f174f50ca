package gateway

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A node that is cut off can tell no anchor so, and the data network would go on sending it the downlink.
// So it says which ground cores it has lost, and whoever runs it withdraws the routes to their pools.
// One that may have missed a revision does not know which shard anchors an address, so it has lost them all until it has caught up.

// A cut is known in about 110 ms, which leaves the routers the rest of a call's 300.
const (
	// doubtAfter is how late an answer must be for the node to try its idle links.
	doubtAfter = 20 * time.Millisecond
	// answersWithin is how long a replica may take, beyond a round trip. On a busy machine the mesh is more patient than a call.
	answersWithin = 70 * time.Millisecond
	// cutOffAfter is how long a core may have no replica that is usable and answers.
	cutOffAfter = 30 * time.Millisecond
)

// cutOff is a node's standing with the ground cores.
type cutOff struct {
	// lostAt is when each counts as lost: mono.Never while it is usable, and zero if it has never been.
	lostAt map[session.CoreID]mono.Time
	lost   []session.CoreID
}

// CutOffFrom returns the ground cores to whose pools the node can send nothing, and when to ask again. Ask after each Flush.
// The list is valid until the next call.
func (g *Gateway) CutOffFrom(now mono.Time) (lost []session.CoreID, next mono.Time) {
	c := &g.unheard.cutOff
	if c.lostAt == nil {
		c.lostAt = map[session.CoreID]mono.Time{}
	}
	c.lost, next = c.lost[:0], mono.Never
	doubt := false
	for _, core := range g.links.Topology.RunningGrounds {
		at := min(c.lostAt[core], now.Add(cutOffAfter))
		least, most := g.overdue(now, core)
		if least < answersWithin && !g.isBehind() {
			at = mono.Never
		}
		doubt = doubt || most >= doubtAfter
		c.lostAt[core] = at
		if at <= now {
			c.lost = append(c.lost, core)
		} else {
			next = min(next, at)
		}
	}
	if doubt { // the cores that it has no traffic for may be just as cut
		for _, shard := range g.links.Topology.GroundShards {
			g.mesh.Question(now, shard, answersWithin)
		}
		next = min(next, now.Add(doubtAfter/2))
	}
	return c.lost, next
}

// overdue returns the least and the most by which a core's usable replicas are late in answering. With none, the least is forever.
func (g *Gateway) overdue(now mono.Time, core session.CoreID) (least, most time.Duration) {
	least = math.MaxInt64
	for i, shard := range g.links.Topology.Core(core).Shards {
		for replica := range shard.Nodes {
			if id := core.Shard(i).Node(replica); g.mesh.Usable(now, id) {
				c := g.mesh.Confirmations(id)
				late := now.Sub(min(max(c.Awaited, g.resumedAt), now)) - c.RoundTrip
				least, most = min(least, late), max(most, late)
			}
		}
	}
	return least, most
}

// HasPeers reports whether another node serves one of this one's routes, and so could take its downlink.
func (g *Gateway) HasPeers() bool {
	for _, peer := range g.links.Topology.GatewayPeers(g.links.Self) {
		if peer != g.links.Self {
			return true
		}
	}
	return false
}
