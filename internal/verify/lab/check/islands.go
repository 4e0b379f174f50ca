package check

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// island numbers a set of nodes that paths join both ways. A core is on the
// island that has a majority of each of its shards, so two cores are in reach while they share one.
type island int

// nowhere is the island of a core whose majority is on none.
const nowhere island = 0

// era is a time in which no link was cut or mended, and no node went or came back.
type era struct {
	period
	linked  []island // by core, going by the links alone
	working []island // by core, going only through nodes that were in action
}

func severs(f *history.Fault) bool {
	return !f.Phones && !f.Gateways && (f.Kind == history.Cut || f.Kind == history.Degrade && f.Loss >= 1)
}

func (w *world) findEras() {
	var changes []mono.Time
	for i := range w.faults {
		if f := &w.faults[i]; severs(f) {
			changes = append(changes, f.From, f.Until)
		}
	}
	for _, c := range w.cores {
		for _, out := range c.out {
			for _, p := range out {
				changes = append(changes, p.From, p.Until)
			}
		}
	}
	slices.Sort(changes)
	changes = slices.Compact(changes)
	for i := 1; i < len(changes); i++ {
		t := changes[i-1]
		g := w.graphAt(t)
		linked := g.islands(func(history.Party, bool) bool { return true })
		working := g.islands(func(p history.Party, whole bool) bool {
			core := &w.cores[p.Node.Core()]
			return !core.down.has(t) && (whole || !core.out[p.Node].has(t))
		})
		w.eras = append(w.eras, era{period{t, changes[i]}, linked, working})
	}
}

// graph is the links at one moment. To keep it small, a core whose nodes all fare alike is one vertex.
type graph struct {
	vertices []history.Party // core by core, and shard by shard
	first    []int           // by core: its first vertex. One more entry ends the last core.
	cut      []bool          // from a to b, at a*len(vertices)+b
}

func (w *world) graphAt(t mono.Time) *graph {
	var cuts []*history.Fault
	for i := range w.faults {
		if f := &w.faults[i]; severs(f) && f.From <= t && t < f.Until {
			cuts = append(cuts, f)
		}
	}
	g := &graph{}
	for _, c := range w.cores {
		g.first = append(g.first, len(g.vertices))
		if slices.ContainsFunc(cuts, c.partedBy) {
			g.vertices = append(g.vertices, c.nodes...)
		} else if len(c.nodes) > 0 {
			g.vertices = append(g.vertices, c.nodes[0])
		}
	}
	n := len(g.vertices)
	g.first, g.cut = append(g.first, n), make([]bool, n*n)
	for _, f := range cuts {
		var touched []int
		for v, p := range g.vertices {
			if f.Touches(p) {
				touched = append(touched, v)
			}
		}
		for _, a := range touched {
			for _, b := range touched {
				g.cut[a*n+b] = g.cut[a*n+b] || f.Strikes(g.vertices[a], g.vertices[b])
			}
		}
	}
	return g
}

// partedBy reports whether a fault may treat the core's nodes differently.
func (c coreState) partedBy(f *history.Fault) bool {
	return slices.ContainsFunc(c.nodes, func(p history.Party) bool {
		return slices.Contains(f.Nodes, p.Node) || p.Site != 0 && len(f.SitesA)+len(f.SitesB) > 0
	})
}

// islands returns each core's island. Paths pass only through vertices that are usable, each a node or a whole core.
func (g *graph) islands(usable func(p history.Party, whole bool) bool) []island {
	n := len(g.vertices)
	open, of := make([]bool, n), make([]island, n)
	for v, p := range g.vertices {
		core := p.Node.Core()
		open[v] = usable(p, g.first[core+1]-g.first[core] == 1)
	}
	for v := range n {
		if !open[v] {
			continue
		}
		out := reachable(n, v, func(a, b int) bool { return open[b] && !g.cut[a*n+b] })
		back := reachable(n, v, func(a, b int) bool { return open[b] && !g.cut[b*n+a] })
		for u := range n {
			if out[u] && back[u] {
				of[u], open[u] = island(v+1), false
			}
		}
	}
	cores := make([]island, len(g.first)-1)
	for c := range cores {
		from, to := g.first[c], g.first[c+1]
		cores[c] = majority(g.vertices[from:to], of[from:to])
	}
	return cores
}

// majority returns the island that has most of the vertices of every shard of one core.
func majority(vertices []history.Party, of []island) island {
	for _, candidate := range of {
		lead := map[session.ShardID]int{}
		for v, p := range vertices {
			if of[v] == candidate {
				lead[p.Node.Shard()]++
			} else {
				lead[p.Node.Shard()]--
			}
		}
		if !slices.ContainsFunc(vertices, func(p history.Party) bool { return lead[p.Node.Shard()] <= 0 }) {
			return candidate
		}
	}
	return nowhere
}

func reachable(n, start int, link func(from, to int) bool) []bool {
	seen, queue := make([]bool, n), []int{start}
	seen[start] = true
	for i := 0; i < len(queue) && len(queue) < n; i++ {
		for v := range n {
			if !seen[v] && link(queue[i], v) {
				seen[v], queue = true, append(queue, v)
			}
		}
	}
	return seen
}
