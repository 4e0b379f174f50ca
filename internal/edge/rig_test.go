package edge_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

const (
	ms     = time.Millisecond
	second = time.Second
	// hop is how long N2 and N3 take, each way.
	hop = ms
	// patience is how long a packet may have waited for an edge.
	patience = 30 * ms
	// openingsPerTurn is how many UEs may wake in one of its turns.
	openingsPerTurn = 16
	// icmp is the protocol of the only packets that an edge makes up. They name no phone.
	icmp = 1
)

var (
	home   = federationtest.Ground.Shard()
	farEnd = netip.MustParseAddr("198.51.100.1")
	dns    = netip.MustParseAddr("198.51.100.53")
)

// rig is a ground core, a gateway and two planes, each with an edge. Edge a has the gNBs a1 and a2, and edge b has b1.
type rig struct {
	*edgetest.World
	testing.TB
	network     *nr.Network
	file        federation.File
	a, b        *site
	sites       []*site
	a1, a2, b1  *cell
	c1          *cell // in a rig of three edges
	cells       map[netip.Addr]*cell
	phones      []*phone
	onN3        map[string]mono.Time // the downlink packets that edges have sent, and when
	turnedAway  map[string]bool      // those that a gNB has refused or handed back, and has not been sent again
	sealed      map[seal]bool
	unprovenFor time.Duration // at most, a packet waits for its gNB's answer
	// mayKeepCopies is set once an edge has lost its records. It cannot withdraw its UEs' copies, so those must expire.
	mayKeepCopies bool
	lastLink      edge.Association
	capture       *capture             // of what the edges send, or nil
	lingers       func() time.Duration // or nil: see nr.UE
}

// phone is a UE, and what has passed between it and the data network.
type phone struct {
	*nr.UE
	index     uint32 // in rig.phones
	up, down  direction
	refusedAt []mono.Time // when the packets were sent that a gNB has refused
}

func newRig(t *testing.T, access federation.Access, c *capture) *rig {
	return newRigWith(t, access, c, federationtest.Other.Core())
}

// newRigWith puts edge b in front of any core.
func newRigWith(t *testing.T, access federation.Access, c *capture, behindB session.CoreID, emergency ...netip.Prefix) *rig {
	return newRigOf(t, rigFile(1, access, behindB, emergency...), c)
}

// rigFile returns a rig's federation.
func rigFile(grounds int, access federation.Access, behindB session.CoreID, emergency ...netip.Prefix) federation.File {
	one := func(kind federation.Kind) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: 1}
	}
	cores := []federationtest.Core{one(federation.Ground), one(federation.Plane), one(federation.Plane)}
	for range grounds - 1 {
		cores = append(cores, one(federation.Ground))
	}
	return withEdges(federationtest.File(1<<15, cores...), access, behindB, emergency...)
}

func withEdges(file federation.File, access federation.Access, behindB session.CoreID, emergency ...netip.Prefix) federation.File {
	a := federationtest.AddEdge(&file, federationtest.Plane.Core(), 1)
	federationtest.AddEdge(&file, behindB, 3)
	listed := &file.Cores[a.Core()-1].Edge.GNBs
	*listed = append(*listed, federation.GNB{ID: 2, Address: (*listed)[0].Address.Next()})
	access.DNS = []netip.Addr{dns.Prev(), dns} // the test UE keeps the last
	file.Access, file.Destinations.Emergency = access, emergency
	return file
}

func newRigOf(t testing.TB, file federation.File, c *capture) *rig {
	r := &rig{World: edgetest.New(t, file), TB: t, unprovenFor: 20 * ms, file: file, cells: map[netip.Addr]*cell{}, onN3: map[string]mono.Time{}, turnedAway: map[string]bool{}, sealed: map[seal]bool{}, capture: c}
	r.OnPacket = r.reachedFarEnd
	r.network = &nr.Network{
		MCC: file.MCC, MNC: file.MNC, Access: file.AccessOrDefault(), HomeKey: r.Topology.HomeKey,
		Clock: r.World, Rand: r.Rand, Fault: func(err error) { t.Error(err) }, Radio: 4 * ms, Retune: 20 * ms, AfterPackets: func(f func()) { f() },
	}
	r.a, r.b = r.newSite(r.Topology.Edges()[0]), r.newSite(r.Topology.Edges()[1])
	r.a1, r.a2, r.b1 = r.listedCell(r.a, 0), r.listedCell(r.a, 1), r.listedCell(r.b, 0)
	r.wait(2 * second)
	r.require(r.a1.Ready && r.a2.Ready && r.b1.Ready, "the gNBs are not set up")
	return r
}

// newRigOfThree adds an edge in front of the ground core.
func newRigOfThree(t *testing.T) *rig {
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	third := federationtest.AddEdge(&file, federationtest.Ground.Core(), 4)
	r := newRigOf(t, file, nil)
	r.c1 = r.listedCell(r.newSite(third), 0)
	r.wait(second)
	return r
}

func (r *rig) wait(d time.Duration) { r.World.Run(d) }

func (r *rig) require(ok bool, format string, args ...any) {
	r.Helper()
	if !ok {
		r.Fatalf(format, args...)
	}
}

// provisioned returns UEs that are switched off.
func (r *rig) provisioned(n int, terms admin.Subscriber) []*phone {
	var put admin.PutSubscribers
	for range n {
		imsi, err := session.ParseIMSI(fmt.Sprintf("%s%s%0*d", r.file.MCC, r.file.MNC, 12-len(r.file.MNC), len(r.phones)))
		r.require(err == nil, "%v", err)
		terms.IMSI, terms.K, terms.OPc = imsi, [16]byte{1, byte(len(r.phones))}, [16]byte{2}
		p := &phone{index: uint32(len(r.phones)), UE: r.network.NewUE(imsi, aka.Keys{K: terms.K, OPc: terms.OPc})}
		p.Lingers = r.lingers
		p.OnPacket = func(packet []byte) { p.down.hear(r.Now(), packet) }
		r.phones, put.Subscribers = append(r.phones, p), append(put.Subscribers, terms)
	}
	edgetest.Ask(r.World, home, put)
	return slices.Clone(r.phones[len(r.phones)-n:])
}

func (r *rig) newPhone() *phone { return r.provisioned(1, admin.Subscriber{})[0] }

// served returns a UE that has a session at a gNB.
func (r *rig) served(at *cell) *phone { return r.switchOn(r.newPhone(), at) }

func (r *rig) switchOn(p *phone, at *cell) *phone {
	r.Helper()
	p.SwitchOn(at.GNB)
	r.Await(2*second, "the UE has a session", p.Serving)
	r.wait(100 * ms)
	return p
}

func (r *rig) sleep(p *phone) {
	r.Helper()
	p.Cell().Release(p.UE)
	r.Await(second, "the UE is idle", func() bool { return !p.Connected() })
	r.wait(20 * ms)
}

func (r *rig) change(p *phone, c admin.Change) {
	c.IMSI = p.IMSI
	result := edgetest.Ask(r.World, home, admin.ChangeSubscribers{Changes: []admin.Change{c}})
	r.require(result[0].Outcome == admin.Updated, "%+v: %+v", c, result[0])
}

func (r *rig) atHome(p *phone) admin.SubscriberInfo {
	return edgetest.Ask(r.World, home, admin.GetSubscribers{IMSIs: []session.IMSI{p.IMSI}})[0]
}

// requireNoLeak deregisters every UE, and demands that edges and gNBs then hold nothing.
func (r *rig) requireNoLeak() {
	r.Helper()
	for _, p := range r.phones {
		p.Deregister(false)
	}
	r.wait(second)
	for _, s := range []*site{r.a, r.b} {
		r.require(s.Holds() == "", "edge %v still holds %s", s.id, s.Holds())
		r.require(s.Copies() == 0 || r.mayKeepCopies, "edge %v still has %d copies", s.id, s.Copies())
		r.require(s.count(edge.CodingFaults)+s.count(edge.DownlinkLost) == 0, "edge %v counts faults of its own: %v", s.id, s.Status().Counters)
	}
	for _, c := range []*cell{r.a1, r.a2, r.b1} {
		r.require(c.Connections() == 0, "gNB %d still has %d UE contexts", c.ID, c.Connections())
	}
}

// cutOff loses all that a node sends and is sent, until Drop is cleared.
func (r *rig) cutOff(id session.NodeID) {
	address := r.Topology.Node(id).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == address || to == address }
}
