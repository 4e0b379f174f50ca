package scenario

import (
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Access is how a group's phones reach their cores.
type Access string

// The kinds of access.
const (
	Native Access = "native" // Baton's own radio protocol
	NR     Access = "nr"     // standard UEs, through gNBs and edges
)

// Edge is the edge of a core that covers standard UEs at some time. Edges' ids follow the crowds'.
type Edge struct {
	ID, Core session.CoreID
	Crowds   []int // that have a gNB there, in order
}

// Node returns the edge's one node.
func (e Edge) Node() session.NodeID { return e.ID.Shard(0).Node(0) }

// EndEdge kills the edges of some cores, or stops them cleanly.
type EndEdge struct {
	Cores []session.CoreID
	Clean bool
}

// Name implements Action.
func (e EndEdge) Name() string {
	if e.Clean {
		return "stop_edge"
	}
	return "kill_edge"
}

func (r *reader) endEdge(n *node, clean bool) Action {
	e := EndEdge{Clean: clean}
	r.read(n, fields{"core": into(&e.Cores, r.cores)}, "core")
	return e
}

// EdgesOf returns the edges of those of the cores that have one.
func (p *Plan) EdgesOf(cores []session.CoreID) (nodes []session.NodeID) {
	for _, e := range p.Edges {
		if slices.Contains(cores, e.Core) {
			nodes = append(nodes, e.Node())
		}
	}
	return nodes
}

// listEdges runs once the cells' timelines are complete.
func (c *compiler) listEdges() error {
	crowds := make([][]int, c.Federation.Cores()+1)
	seen := map[[2]int]bool{}
	for _, cell := range c.Cells {
		f := &c.Footprints[cell.footprint]
		if c.Groups[f.Group].Access != NR {
			continue
		}
		for _, coverage := range cell.Timeline {
			for _, cover := range coverage.Covers {
				pair := [2]int{cell.footprint, int(cover.Core)}
				for i := 0; i < f.crowds && !seen[pair]; i++ {
					crowds[cover.Core] = append(crowds[cover.Core], f.firstCrowd+i)
				}
				seen[pair] = true
			}
		}
	}
	for core, list := range crowds {
		e := Edge{session.CoreID(c.Federation.Cores() + len(c.Crowds) + len(c.Edges) + 1), session.CoreID(core), slices.Compact(list)}
		if len(e.Crowds) > federation.MaxGNBs {
			return c.errorAt(c.Groups[0].line, "%d crowds would each have a gNB at %s, and an edge takes %d; raise sizing.crowd_phones or sizing.crowd_frames",
				len(e.Crowds), c.Federation.CoreName(e.Core), federation.MaxGNBs)
		}
		if len(e.Crowds) > 0 {
			c.Edges = append(c.Edges, e)
		}
	}
	for _, step := range c.Steps {
		if end, ok := step.Action.(EndEdge); ok && len(c.EdgesOf(end.Cores)) == 0 {
			return c.errorAt(step.line, "%s: none of these cores has an edge, since none covers a group with `access: nr`", end.Name())
		}
	}
	return nil
}
