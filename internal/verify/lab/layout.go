package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/scenario"
)

// A run on one machine takes its ports from here: above the default of runs
// on many, and below the kernel's range for outgoing connections.
const (
	firstLocalPort = 17000
	lastLocalPort  = 32000
)

// describe returns the plan's federation, as yet without addresses.
func describe(p *scenario.Plan) federation.File {
	fed := p.Federation
	f := federation.File{MCC: scenario.MCC, MNC: scenario.MNC, Lease: fed.Lease, Bundle: fed.Bundle}
	if p.Orbit != nil {
		f.Orbit = new(p.Orbit.Config)
	}
	for i, size := range p.CoreSizes() {
		c := federation.Core{Kind: federation.Plane, Capacity: fed.Capacity}
		if i < fed.Ground {
			c = federation.Core{Kind: federation.Ground, Weight: size.Weight, Pool: nextPool(&f, size.Pool)}
		}
		addCore(&f, fed, c, size.Shards, fed.Replicas)
	}
	for _, crowd := range p.Crowds {
		addCore(&f, fed, federation.Core{Kind: federation.Gateway, Routes: []netip.Prefix{crowd.FarEnds}}, 1, fed.Gateways)
		if slices.ContainsFunc(p.Groups, func(g scenario.Group) bool { return g.Emergency }) {
			f.Destinations.Emergency = append(f.Destinations.Emergency, netip.PrefixFrom(scenario.EmergencyCentre(crowd.FarEnds).Addr(), 32))
		}
	}
	f.Cores = append(f.Cores, describeEdges(p)...)
	return f
}

// rotation is some hosts that take processes in turn.
type rotation struct {
	hosts []int
	turn  int
}

// place returns the host of every node. A gateway's nodes are with their crowd, unless gateways have hosts of their own, and an edge is with
// its pod, if it has one. The nodes of each site that has hosts of its own, and the others, each go round their hosts in turn, so a
// shard's replicas are apart if there are hosts enough. A lap that ends on a whole shard is followed by one that starts a host
// further on, or some hosts would get all the first replicas, which lead.
func (r *run) place(t *federation.Topology) map[session.NodeID]int {
	gateways, others := &rotation{hosts: indexesOf(r.Hosts, runsGateways)}, &rotation{hosts: indexesOf(r.Hosts, runsNodes)}
	sites := map[string]*rotation{}
	for _, h := range r.Hosts {
		if h.Site != "" {
			sites[h.Site] = &rotation{hosts: indexesOf(r.Hosts, func(other Host) bool { return other.Site == h.Site })}
		}
	}
	withPhones := map[session.CoreID]int{}
	for i, c := range r.Plan.Crowds {
		if len(gateways.hosts) == 0 {
			withPhones[c.Gateway] = r.placeCrowd(i)
		}
	}
	for _, e := range r.Plan.Edges {
		if e.Pod != scenario.NoPod {
			withPhones[e.ID] = r.phonesHost(e.Pod)
		}
	}
	placed := map[session.NodeID]int{}
	for _, id := range t.Nodes() {
		if host, fixed := withPhones[id.Core()]; fixed {
			placed[id] = host
			continue
		}
		if edge := t.Identity(id); edge != id { // with no privilege, a pair can move its addresses only within a machine
			placed[id] = placed[edge]
			continue
		}
		among := cmp.Or(sites[t.Node(id).Site], others)
		if t.Is(id.Core(), federation.Gateway) {
			among = gateways
		}
		n, turn := len(among.hosts), among.turn
		if among == others && n%t.Replicas(id.Shard()) == 0 {
			turn += turn / n
		}
		placed[id] = among.hosts[turn%n]
		among.turn++
	}
	return placed
}

// createFederation gives every process a port of its own, for both UDP and TCP, and writes the federation's directory. It returns the whole file.
func (r *run) createFederation(ctx context.Context) (*federation.Topology, error) {
	t := &federation.Topology{File: describeWhole(r.Plan)}
	ids, port := t.Nodes(), r.Port+1
	ports := len(ids) + len(r.Plan.Crowds) + edgePorts*len(r.Plan.Edges) + len(diameterNodes(r.Plan, t))
	if t.Bundle == 0 && crowded(len(ids), runtime.NumCPU()*len(r.Hosts)) {
		t.Bundle = crowdedBundle
	}
	addresses := make([]netip.Addr, 1)
	var err error
	if r.shared() {
		addresses, err = r.hostAddresses(ctx)
	} else {
		addresses[0], port, err = freeLoopback(ports)
	}
	if err != nil {
		return nil, err
	}
	if port+ports > math.MaxUint16 {
		return nil, fmt.Errorf("%d processes need more ports than there are above --port", len(ids))
	}
	placed := r.place(t)
	for _, id := range ids {
		node := t.Node(id)
		node.Address = netip.AddrPortFrom(addresses[placed[id]], uint16(port))
		port++
		switch {
		case t.Identity(id) != id:
		case t.Is(id.Core(), federation.Edge):
			port += edgePorts
		case !t.Is(id.Core(), federation.Gateway):
			node.API = node.Address.String()
		case id.Replica() == t.Replicas(id.Shard())-1:
			port++ // for links.Phones.RadioAddress
		}
	}
	r.addresses, r.phones = addresses, r.placePhones(addresses)
	addressEdges(r.Plan, t, r.phones)
	first := describe(r.Plan)
	first.Bundle, first.Access.IMS = t.Bundle, describeIMS(r.Plan, t, r.phones, port)
	addressAsIn(t, &first)
	made, err := deploy.Create(r.federationDir(), first)
	if err != nil {
		return nil, err
	}
	whole, err := grow(r.Plan, made, t)
	if err != nil {
		return nil, err
	}
	return whole, whole.Save(r.wholePath())
}

// freeLoopback picks one of 16 million loopback addresses, which keeps runs
// apart without a lock, and n ports in a row that nothing holds on all addresses.
func freeLoopback(n int) (address netip.Addr, port int, err error) {
	if n >= lastLocalPort-firstLocalPort {
		return address, 0, fmt.Errorf("%d processes are too many for one machine", n)
	}
	for range 20 {
		address = netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), byte(1 + rand.N(254))})
		port, err = firstLocalPort+rand.N(lastLocalPort-firstLocalPort-n), nil
		for i := 0; i < n && err == nil; i++ {
			err = probe(netip.AddrPortFrom(address, uint16(port+i)).String())
		}
		if err == nil {
			return address, port, nil
		}
	}
	return address, 0, fmt.Errorf("no %d free ports in a row: %w", n, err)
}

func probe(address string) error {
	stream, err := net.Listen("tcp4", address)
	if err != nil {
		return err
	}
	packets, err := net.ListenPacket("udp4", address)
	if err == nil {
		err = packets.Close()
	}
	return errors.Join(err, stream.Close())
}
