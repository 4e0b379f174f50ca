package scenario

import (
	"slices"

	"baton/internal/model/session"
)

// A footprint's calls are more datagrams on N3 than a virtual network passes between two machines. On board, N3 crosses no network.
// So with `pods: N`, the standard UEs of each footprint are in N parts, and each core that covers any has N edges. A pod is the
// parts with one number, of all the cores that exchange UEs, and the edges with that number. It runs on one machine.

// maxPods is far more edges than a core needs.
const maxPods = 64

// NoPod is the pod of native phones, and of everything in a scenario without pods.
const NoPod = -1

// parts returns how many edges a core has, if it has any.
func (s *Scenario) parts() int { return max(s.Pods, 1) }

// partsOf returns the sizes of the footprints that a group has on each of its cores.
func (s *Scenario) partsOf(g *Group) []int {
	if g.Access != NR {
		return []int{g.Count}
	}
	return apportion(g.Count, even(make([]session.CoreID, s.parts())))
}

func (r *reader) checkPods(root *node) {
	n := root.child("pods")
	switch {
	case n == nil:
	case r.Orbit != nil:
		r.fail(n, "pods: under an `orbit` all planes exchange UEs, so they cannot be divided")
	case !slices.ContainsFunc(r.Groups, func(g Group) bool { return g.Access == NR }):
		r.fail(n, "pods: no group has `access: nr`")
	case slices.ContainsFunc(r.Groups, func(g Group) bool { return g.Access == NR && g.Count < r.Pods }):
		r.fail(n, "pods: a group has fewer than %d UEs", r.Pods)
	}
}

// cellID numbers the cell at that place in Plan.Cells. An edge sends an idle UE to the one of the next core's edges that is its
// cell's number modulo their count, so that remainder is the cell's part.
func (p *Plan) cellID(place, part int) session.Cell { return session.Cell((place+1)*p.parts() + part) }

// formPods runs once the edges are listed.
func (c *compiler) formPods() {
	for i := range c.Crowds {
		c.Crowds[i].Pod = NoPod
	}
	for i := range c.Edges {
		c.Edges[i].Pod = NoPod
	}
	if c.Pods == 0 {
		return
	}
	// Cores that exchange UEs have a crowd in common, and each such set of cores gets its pods.
	byCore := slices.Collect(slices.Chunk(c.Edges, c.Pods))
	for _, first := range byCore {
		if first[0].Pod != NoPod {
			continue
		}
		for reached := [][]Edge{first}; len(reached) > 0; {
			c.joinPods(reached)
			reached = slices.DeleteFunc(slices.Clone(byCore), func(edges []Edge) bool { return edges[0].Pod != NoPod || !c.servesPod(edges) })
		}
		c.PodCount += c.Pods
	}
}

// joinPods puts some cores' edges and their crowds in the pods that are being formed.
func (c *compiler) joinPods(cores [][]Edge) {
	for _, edges := range cores {
		for part := range edges {
			edges[part].Pod = c.PodCount + part
			for _, crowd := range edges[part].Crowds {
				c.Crowds[crowd].Pod = edges[part].Pod
			}
		}
	}
}

// servesPod reports whether one of the edges has a gNB of a crowd that is in a pod already.
func (c *compiler) servesPod(edges []Edge) bool {
	return slices.ContainsFunc(edges, func(e Edge) bool {
		return slices.ContainsFunc(e.Crowds, func(crowd int) bool { return c.Crowds[crowd].Pod != NoPod })
	})
}
