package scenario

import (
	"maps"
	"slices"
	"strconv"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// Access is how a group's phones reach their cores.
type Access string

// The kinds of access.
const (
	Native Access = "native" // Baton's own radio protocol
	NR     Access = "nr"     // standard UEs, through gNBs and edges
)

// Edge is an edge of a core that covers standard UEs at some time. Edges' ids follow the crowds'.
type Edge struct {
	ID, Core session.CoreID
	Name     string
	Crowds   []int // that have a gNB there, in order
	Pod      int   // or NoPod
}

// Node returns the node as which the edge speaks, which is also its first member.
func (e Edge) Node() session.NodeID { return e.ID.Shard(0).Node(0) }

// Members returns the edge's two nodes.
func (e Edge) Members() []session.NodeID { return []session.NodeID{e.Node(), e.ID.Shard(0).Node(1)} }

// EdgeFault strikes one member or both of the edges of some cores.
type EdgeFault struct {
	Kind   history.FaultKind // one of history.EdgeFaults
	Cores  []session.CoreID
	Member history.Member
}

// Name implements Action.
func (e EdgeFault) Name() string { return string(e.Kind) }

// Restarts reports whether the step is a `baton restart` of whole edges.
func (s *Step) Restarts() bool {
	e, ofEdge := s.Action.(EdgeFault)
	return ofEdge && e.Kind == history.StopEdge && s.For == 0
}

func (r *reader) edgeFault(n *node, kind history.FaultKind) Action {
	e := EdgeFault{Kind: kind, Member: history.Active}
	r.read(n, fields{"core": into(&e.Cores, r.cores), "member": into(&e.Member, oneOf(r, history.Active, history.Mirror, history.BothMembers))}, "core")
	return e
}

// EdgesOf returns the edges of those of the cores that have one.
func (p *Plan) EdgesOf(cores []session.CoreID) []Edge {
	return slices.DeleteFunc(slices.Clone(p.Edges), func(e Edge) bool { return !slices.Contains(cores, e.Core) })
}

// listEdges runs once the cells' timelines are complete.
func (c *compiler) listEdges() error {
	type place struct {
		core session.CoreID
		part int
	}
	crowds, covers := map[place][]int{}, map[session.CoreID]bool{}
	seen := map[[2]int]bool{}
	for _, cell := range c.Cells {
		f := &c.Footprints[cell.footprint]
		if c.Groups[f.Group].Access != NR {
			continue
		}
		for _, coverage := range cell.Timeline {
			for _, cover := range coverage.Covers {
				pair, at := [2]int{cell.footprint, int(cover.Core)}, place{cover.Core, f.part}
				for i := 0; i < f.crowds && !seen[pair]; i++ {
					crowds[at] = append(crowds[at], f.firstCrowd+i)
				}
				seen[pair], covers[cover.Core] = true, true
			}
		}
	}
	for _, core := range slices.Sorted(maps.Keys(covers)) {
		for part := range c.parts() {
			id := session.CoreID(c.Federation.Cores() + len(c.Crowds) + len(c.Edges) + 1)
			e := Edge{ID: id, Core: core, Name: "edge-" + c.Federation.CoreName(core), Crowds: slices.Compact(crowds[place{core, part}])}
			if c.Pods > 0 {
				e.Name += "-" + strconv.Itoa(part+1)
			}
			if len(e.Crowds) > federation.MaxGNBs {
				return c.errorAt(c.Groups[0].line, "%d crowds would each have a gNB at %s, and an edge takes %d; raise sizing.crowd_phones or sizing.crowd_frames",
					len(e.Crowds), c.Federation.CoreName(e.Core), federation.MaxGNBs)
			}
			c.Edges = append(c.Edges, e)
		}
	}
	c.formPods()
	for _, step := range c.Steps {
		if fault, ok := step.Action.(EdgeFault); ok && len(c.EdgesOf(fault.Cores)) == 0 {
			return c.errorAt(step.line, "%s: none of these cores has an edge, since none covers a group with `access: nr`", fault.Name())
		}
	}
	return nil
}
