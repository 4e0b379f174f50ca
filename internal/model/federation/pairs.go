package federation

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// An edge with a second node is a pair, and each node is a member. One is active, and the other is its mirror. To all else they
// are one edge, which has the first node's id and credentials, and an address that goes with the active member.

// MaxMembers is the most nodes that an edge has.
const MaxMembers = 2

func (c *Core) hasTwoMembers() bool { return c.Kind == Edge && len(c.Shards[0].Nodes) == MaxMembers }

// sharedAddress is for an edge that has two members, and settings.
func (c *Core) sharedAddress() netip.AddrPort {
	if c.Edge.Address != nil {
		return *c.Edge.Address
	}
	return netip.AddrPortFrom(c.Edge.N3.Addr(), c.Shards[0].Nodes[0].Address.Port())
}

// KeepPairAddresses gives `address` to a pair on two machines whose n3 has changed. Its members know only the files of their own disks,
// and can fetch a later one only while their core looks for them where they are.
func (f *File) KeepPairAddresses(old *Topology) {
	for i := range f.Cores {
		is, was := &f.Cores[i], old.Core(f.Cores[i].ID)
		if was == nil || was.Edge == nil || is.Edge == nil || !was.hasTwoMembers() || !is.hasTwoMembers() || is.Edge.Address != nil {
			continue
		}
		nodes, former := is.Shards[0].Nodes, was.Shards[0].Nodes
		onTwoMachines := nodes[0].Address.Addr() != nodes[1].Address.Addr() && !nodes[0].Address.Addr().IsLoopback() && !nodes[1].Retire
		oneStays := nodes[0].Reached() == former[0].Reached() || nodes[1].Reached() == former[1].Reached()
		if shared := was.sharedAddress(); onTwoMachines && oneStays && shared != is.sharedAddress() {
			kept := *is
			kept.Edge = new(*is.Edge) // a Clone shares it
			if kept.Edge.Address = &shared; f.validatePair(&kept) == nil {
				*is = kept
			}
		}
	}
}

// MeshAddress returns where the mesh and the radio reach a node, which must exist. That is its own address, unless it names a pair.
func (t *Topology) MeshAddress(n session.NodeID) netip.AddrPort {
	if c := &t.Cores[n.Core()-1]; c.Edge != nil && c.hasTwoMembers() && n.Replica() == 0 {
		return c.sharedAddress()
	}
	return t.Node(n).Address
}

// Identity returns the node as which a process speaks: the edge for either of its members, and otherwise that node itself.
func (t *Topology) Identity(n session.NodeID) session.NodeID {
	if t.Is(n.Core(), Edge) {
		return n.Shard().Node(0)
	}
	return n
}

// Members returns an edge's nodes that are in service. It returns none for any other node.
func (t *Topology) Members(edge session.NodeID) []session.NodeID {
	switch second := t.secondMember(edge); {
	case t.EdgeOf(edge) == nil:
		return nil
	case second == 0:
		return []session.NodeID{edge}
	default:
		return []session.NodeID{edge, second}
	}
}

// secondMember returns zero unless an edge has one in service.
func (t *Topology) secondMember(edge session.NodeID) session.NodeID {
	second := edge.Shard().Node(1)
	if t.EdgeOf(edge) == nil || t.Node(second) == nil || t.Node(second).Retire {
		return 0
	}
	return second
}

// AllMembers returns those of every edge, in file order.
func (t *Topology) AllMembers() (all []session.NodeID) {
	for _, edge := range t.Edges() {
		all = append(all, t.Members(edge)...)
	}
	return all
}

// IsMember reports whether a node is in service as an edge, or as its second member.
func (t *Topology) IsMember(n session.NodeID) bool {
	return slices.Contains(t.Members(t.Identity(n)), n)
}

// Partner returns the other member of a pair, or zero if the node is in none.
func (t *Topology) Partner(member session.NodeID) session.NodeID {
	edge := t.Identity(member)
	if second := t.secondMember(edge); second != 0 {
		return [MaxMembers]session.NodeID{edge, second}[1-member.Replica()]
	}
	return 0
}

// validatePair refuses what the file alone shows to be wrong. A member checks its machine's networks as it starts.
func (f *File) validatePair(c *Core) error {
	if !c.hasTwoMembers() {
		if c.Edge.Address != nil {
			return yamlfile.At(errors.New("only an edge of two nodes has `address`"), "edge", "address")
		}
		return nil
	}
	shared := c.sharedAddress()
	if !isMachine(shared.Addr()) || shared.Port() == 0 {
		return yamlfile.At(errors.New("address must be an IPv4 address and a port"), "edge", "address")
	}
	if shared == c.Edge.N3 || f.hasAddress(shared, c) {
		return yamlfile.At(fmt.Errorf("cores would reach the pair at %v, which is in use; give it another with `address`", shared), "edge")
	}
	for r, n := range c.Shards[0].Nodes {
		if n.Listen.IsValid() {
			return yamlfile.At(errors.New("the members of a pair must be on one network, with no NAT between them"), "shards", 0, "nodes", r, "listen")
		}
	}
	return c.validateSharing()
}

func (f *File) hasAddress(a netip.AddrPort, but *Core) bool {
	return slices.ContainsFunc(f.Cores, func(c Core) bool {
		return c.ID != but.ID && c.Edge != nil && c.hasTwoMembers() && c.sharedAddress() == a ||
			slices.ContainsFunc(c.Shards, func(s Shard) bool {
				return slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Host == "" && n.Address == a })
			})
	})
}

// validateSharing fails unless the edge's three addresses can go from either member to the other.
func (c *Core) validateSharing() error {
	nodes := c.Shards[0].Nodes
	one, other := nodes[0].Address.Addr(), nodes[1].Address.Addr()
	switch {
	case nodes[1].Retire || nodes[0].Host != "" || nodes[1].Host != "" || one == other || one.IsLoopback() && other.IsLoopback():
		return nil
	case one.IsLoopback() || other.IsLoopback():
		return yamlfile.At(fmt.Errorf("its members at %v and %v share no network", one, other), "shards", 0, "nodes", 1, "address")
	}
	for _, moving := range []struct {
		key string
		netip.AddrPort
	}{{"n2", c.Edge.N2}, {"n3", c.Edge.N3}, {"address", c.sharedAddress()}} {
		if a := moving.Addr(); a == one || a == other || a.IsLoopback() {
			return yamlfile.At(fmt.Errorf("%s must move between two machines, and %v belongs to one; give it a free address of their network", moving.key, a), "edge", moving.key)
		}
	}
	if n2 := c.Edge.N2.Addr(); n2 == c.Edge.N3.Addr() || n2 == c.sharedAddress().Addr() {
		return yamlfile.At(errors.New("on two machines n2 needs an IP address of its own, so that the mirror can overhear it"), "edge", "n2")
	}
	return nil
}
