package history

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// FaultKind is the scenario's name for a fault.
type FaultKind string

// The kinds of fault that the checker tells apart. Any other kind, such as
// slow_disk, is taken to put its Nodes out of action, as Kill and Pause do.
const (
	Cut      FaultKind = "cut"
	Degrade  FaultKind = "degrade"
	Stall    FaultKind = "stall"
	Kill     FaultKind = "kill"
	Lose     FaultKind = "lose"
	Pause    FaultKind = "pause"
	FullDisk FaultKind = "full_disk"
	FailDisk FaultKind = "fail_disk"
	Skew     FaultKind = "skew"
	Replay   FaultKind = "replay"

	KillGateway FaultKind = "kill_gateway"
	StopGateway FaultKind = "stop_gateway"
	KillEdge    FaultKind = "kill_edge"
	StopEdge    FaultKind = "stop_edge"
	LoseEdge    FaultKind = "lose_edge"
	PauseEdge   FaultKind = "pause_edge"
	CutEdge     FaultKind = "cut_edge"
)

// EdgeFaults lists the kinds that strike the members of edges.
var EdgeFaults = []FaultKind{KillEdge, StopEdge, LoseEdge, PauseEdge, CutEdge}

// Member says which of an edge's two members a fault strikes.
type Member string

// The choices.
const (
	Active      Member = "active"
	Mirror      Member = "mirror"
	BothMembers Member = "all"
)

// MemberStruck returns which member of a core's edges the fault strikes, if any. An earlier release's edges had only one.
func (f *Fault) MemberStruck(core session.CoreID) (member Member, struck bool) {
	return cmp.Or(f.Member, BothMembers), slices.Contains(EdgeFaults, f.Kind) && slices.Contains(f.A, core)
}

// Fault is one thing that the lab did to the federation, as it really happened.
//
// A cut, a degrade and a stall strike the links between two sides. The first is
// A, SitesA and Nodes. The second is B, SitesB, Peers, Phones and Gateways.
type Fault struct {
	Kind  FaultKind `json:"kind"`
	Text  string    `json:"text"` // for people, such as "kill plane-3.0.1 (disk: old)"
	From  mono.Time `json:"from_ns"`
	Until mono.Time `json:"until_ns"` // when it was healed, at Run.End if not before

	A      []session.CoreID `json:"a,omitempty"`      // also the cores of a replay, and those whose edges are struck
	Member Member           `json:"member,omitempty"` // of those edges
	SitesA []int            `json:"a_sites,omitempty"`
	Nodes  []session.NodeID `json:"nodes,omitempty"` // also the nodes of every other kind

	B        []session.CoreID `json:"b,omitempty"`
	SitesB   []int            `json:"b_sites,omitempty"`
	Peers    []session.NodeID `json:"peers,omitempty"` // stall: nodes and crowds
	Phones   bool             `json:"phones,omitempty"`
	Gateways bool             `json:"gateways,omitempty"`

	OneWay   bool          `json:"one_way,omitempty"`  // cut: only from the first side to the second
	Reverse  bool          `json:"reverse,omitempty"`  // cut: only from the second side to the first
	Foreseen bool          `json:"foreseen,omitempty"` // cut: the orbit calls for it
	Delay    time.Duration `json:"delay_ns,omitempty"`
	Loss     float64       `json:"loss,omitempty"`    // from 0 to 1
	Reorder  float64       `json:"reorder,omitempty"` // likewise
	// RateBitsPerS is a degraded link's cap, or zero.
	RateBitsPerS uint64 `json:"rate_bits_per_s,omitempty"`
}

// StraggleBy is how late a reordered datagram comes.
const StraggleBy = 40 * time.Millisecond

// QueueTime is how much traffic a capped link holds before it drops what arrives.
const QueueTime = 100 * time.Millisecond

// Role says what is at one end of a link.
type Role uint8

// The roles. A crowd's process has the last two.
const (
	OfCore Role = iota
	OfGateway
	OfPhones
)

// Party is one end of a link.
type Party struct {
	Role Role
	Node session.NodeID // for a crowd, that of its gateway
	Site int            // of a ground node, from 1; otherwise zero
	// EdgeOf is the core that an edge stands in front of. Faults of that core's links strike the edge's too, but those of its site do not.
	EdgeOf session.CoreID
}

// Core returns the core that the party is at.
func (p Party) Core() session.CoreID { return cmp.Or(p.EdgeOf, p.Node.Core()) }

func (p Party) isAt(sites []int) bool { return p.EdgeOf == 0 && slices.Contains(sites, p.Site) }

// OfLinks reports whether the fault strikes links, and leaves processes as they are.
func (f *Fault) OfLinks() bool { return f.Kind == Cut || f.Kind == Degrade || f.Kind == Stall }

// Strikes reports whether the fault affects what one party sends to another.
func (f *Fault) Strikes(from, to Party) bool {
	return f.OfLinks() && (!f.Reverse && f.joins(from, to) || !f.OneWay && f.joins(to, from))
}

// Touches reports whether a party is on either side of the fault.
func (f *Fault) Touches(p Party) bool { return f.first(p) || f.second(p) }

func (f *Fault) first(p Party) bool {
	return slices.Contains(f.Nodes, p.Node) || slices.Contains(f.A, p.Core()) || p.isAt(f.SitesA)
}

func (f *Fault) second(p Party) bool {
	return f.Phones && p.Role == OfPhones || f.Gateways && p.Role == OfGateway ||
		slices.Contains(f.Peers, p.Node) || slices.Contains(f.B, p.Core()) || p.isAt(f.SitesB)
}

// joins spares the links inside whatever was named: a site's if a site was, and otherwise a core's. A stall spares none.
func (f *Fault) joins(a, b Party) bool {
	switch {
	case !f.first(a) || !f.second(b):
		return false
	case f.Kind == Stall:
		return true
	case len(f.Nodes) == 0 && (a.isAt(f.SitesA) || b.isAt(f.SitesB)):
		return a.Site != b.Site
	default:
		return a.Core() != b.Core()
	}
}
