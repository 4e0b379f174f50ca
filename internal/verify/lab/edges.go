package lab

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// edgePorts is how many an edge takes after its first member's: N2's, which is in UDP and so needs no privilege, N3's, and that at which cores reach it.
const edgePorts = 3

// describeEdges returns the plan's edges, each a pair, as yet without addresses.
func describeEdges(p *scenario.Plan) (cores []federation.Core) {
	for _, e := range p.Edges {
		cores = append(cores, federation.Core{
			ID: e.ID, Name: e.Name, Kind: federation.Edge, Edge: &federation.EdgeConfig{Core: p.Federation.CoreName(e.Core)},
			Shards: []federation.Shard{{Nodes: make([]federation.Node, federation.MaxMembers)}},
		})
	}
	return cores
}

// addressEdges gives each edge its N2, its N3 and its gNBs, once every node has an address. A crowd's gNBs share its phones' socket.
func addressEdges(p *scenario.Plan, t *federation.Topology, phones links.Phones) {
	var lastGNB uint32
	for _, e := range p.Edges {
		own, settings := t.Node(e.Node()).Address, t.Core(e.ID).Edge
		settings.N2, settings.SCTPOverUDP = netip.AddrPortFrom(own.Addr(), federation.NGAPPort), own.Port()+1
		settings.N3 = netip.AddrPortFrom(own.Addr(), own.Port()+2)
		settings.Address = new(netip.AddrPortFrom(own.Addr(), own.Port()+3))
		for _, crowd := range e.Crowds {
			lastGNB++
			at := phones.RadioAddress(t, p.Crowds[crowd].Gateway.Shard(0).Node(0))
			settings.GNBs = append(settings.GNBs, federation.GNB{ID: lastGNB, Address: at.Addr(), GTPPort: at.Port()})
		}
	}
}

// eachEdge does something to the members of all this host's edges at once.
func (r *run) eachEdge(do func(*node) error) error {
	return inParallel(slices.Collect(maps.Values(r.edges)), do)
}

func (n *node) isEdge() bool { return n.run.edges[n.id] != nil }

// keeperPatience is how long the process that holds an edge's sockets may take to end.
const keeperPatience = 3 * time.Second

// dismantleEdges ends this host's edges for good, and waits until their ports are free for another run.
func (r *run) dismantleEdges() error {
	if r.lifeline == nil {
		return nil
	}
	err := errors.Join(r.eachEdge((*node).dismantle), r.lifeline.Close())
	r.lifeline = nil
	giveUp := time.Now().Add(keeperPatience)
	for id := range r.edges {
		settings := r.topology.EdgeOf(r.topology.Identity(id))
		n2 := rig.Bound(netip.AddrPortFrom(settings.N2.Addr(), settings.SCTPOverUDP))
		for probe(n2.String()) != nil && time.Now().Before(giveUp) {
			time.Sleep(askEvery)
		}
	}
	return err
}
