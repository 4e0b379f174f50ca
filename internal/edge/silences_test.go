package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"baton/internal/edge/edgetest"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/verify/nr"
)

// The links between a plane and the ground, and between two planes, take so long each way.
const feeder, crosslink = 25 * ms, 15 * ms

// inOrbit gives the links their delays. Those that leave a plane lose a share of their datagrams while losing says so.
func (r *rig) inOrbit(random *rand.Rand, losing func() float64) {
	planes := map[netip.AddrPort]session.CoreID{}
	for _, id := range r.Topology.Nodes() {
		core := id.Core()
		if r.Topology.Is(core, federation.Edge) {
			core = r.Topology.CoreOfEdge(id)
		}
		if r.Topology.Is(core, federation.Plane) {
			planes[r.Topology.MeshAddress(id)] = core
		}
	}
	r.Latency = func(from, to netip.AddrPort) time.Duration {
		switch a, b := planes[from], planes[to]; {
		case a == b:
			return edgetest.Delay
		case a == 0 || b == 0:
			return feeder
		}
		return crosslink
	}
	r.Drop = func(from, to netip.AddrPort) bool { return planes[from] != planes[to] && random.Float64() < losing() }
}

// converse has two UEs call each other, by their IMS sessions or by their others. With listens, the first says nothing.
func (r *grantRig) converse(p, q *phone, ims, listens bool, lag time.Duration) (hangUp func()) {
	over := false
	for i, ends := range [][2]*phone{{p, q}, {q, p}} {
		from, to := ends[0], ends[1]
		by, far := &from.PDUSession, to.Address
		if ims {
			by, far = &from.IMS, to.IMS.Address
			g := r.word(1, rtpPort)
			g.Far = session.AddressOf(to.Address)
			r.order(from, g, peer.VoiceDone)
		}
		var frame func()
		frame = func() {
			if !over && (from != p || !listens) {
				from.SendOn(by, r.packet(to, by.Address, far, to.down.sent, !ims))
				to.down.sent++
				r.After(20*ms, frame)
			}
		}
		r.After(time.Duration(i)*lag, frame)
	}
	return func() { over = true }
}

// callOut has a UE call the data network, or the IMS's relay.
func (r *grantRig) callOut(p *phone, ims bool) (hangUp func()) {
	if !ims {
		return r.call(p)
	}
	r.order(p, r.word(1, rtpPort), peer.VoiceDone)
	over := false
	var frame func()
	frame = func() {
		if !over {
			r.up(p, way{&p.IMS, relay}, false)
			r.down(p, way{&p.IMS, relay}, false)
			r.After(20*ms, frame)
		}
	}
	frame()
	return func() { over = true }
}

// The first pairtest.Faults strike the active member alone.
const faultsOfTheActive = 7

// Bug 3060. Each seed draws a kind of call, a kind of handover, a fault of either edge's active member, and its moment.
// `-seeds 20000` plays it at length.
func TestNoCallIsLongSilentWhenATakeoverMeetsItsHandover(t *testing.T) {
	for seed := range *chaosSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			moveThroughATakeover(t, seed)
		})
	}
}

func moveThroughATakeover(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 3060))
	within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	toss := func() bool { return random.IntN(2) == 0 }
	r, loss := newGrantRig(t, nil, fullCores), 0.0
	r.inOrbit(rand.New(rand.NewPCG(seed, 0)), func() float64 { return loss })
	r.c1 = r.listedCell(r.newSite(r.Topology.Edges()[2]), 0)
	r.pairUp(seed)
	r.wait(second)

	ims, ends, lossy, announced, listens := toss(), random.IntN(4), toss(), toss(), toss()
	movers := []*phone{r.handset(r.a1)}
	phones := movers
	var hangUp func()
	if ends == 0 {
		hangUp = r.callOut(movers[0], ims)
	} else {
		phones = append(phones, r.handset([]*cell{r.a1, r.b1, r.c1}[ends-1]))
		movers = phones[:max(3-ends, 1)]
		hangUp = r.converse(phones[0], phones[1], ims, listens, within(20*ms))
	}
	if announced {
		r.announce(r.a, r.b, 0, second, 3*second)
	}
	r.wait(1500 * ms)
	for _, p := range phones {
		p.up.heard, p.down.heard = nil, nil
	}
	r.wait(100 * ms)
	limit := 230 * ms
	if lossy {
		loss, limit = 0.05, session.DropsAfter
	}
	r.Logf("IMS %v, far end %d, listens %v, announced %v, loss %v", ims, ends, listens, announced, loss)

	from, to := r.a1, r.b1
	for round := range 4 {
		var last time.Duration
		for _, p := range movers {
			begins, lingers := within(100*ms), time.Duration(0)
			if p.Lingers = nil; toss() {
				lingers = within(600 * ms)
				p.Lingers = func() time.Duration { return lingers }
			}
			last = max(last, begins+lingers)
			var ask func()
			ask = func() {
				if p.Handovers == round {
					from.HandOver(p.UE, to.GNB, nr.Completes) // it does nothing while one is under way
					r.After(100*ms, ask)
				}
			}
			r.After(begins, ask)
		}
		victim, fault, at := []*cell{from, to}[random.IntN(2)].site, pairtest.Faults[random.IntN(faultsOfTheActive)], within(last+300*ms)
		r.After(at, func() { victim.pair.strike(fault, random.IntN(5)) })
		r.wait(at + pairtest.Settled + 300*ms)
		r.Await(5*second, "the UEs reach the target", func() bool { return movers[0].Handovers > round && movers[len(movers)-1].Handovers > round })
		r.wait(400 * ms)
		for _, p := range phones {
			for _, d := range []direction{p.up, p.down} {
				if d.sent > 0 {
					r.require(r.longestGap(d) <= limit, "the call is silent for %v", r.longestGap(d))
				}
			}
			r.requireNothingTwice(p)
		}
		from, to = to, from
	}
	hangUp()
}

// fullCores adds a third plane with an edge, and gives each core three replicas.
func fullCores(f *federation.File) {
	federationtest.AddEdge(f, federationtest.AddCore(f, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1}, 0), 4)
	for i := range f.Cores {
		if c := &f.Cores[i]; c.Kind == federation.Ground || c.Kind == federation.Plane {
			c.Shards = nil
			federationtest.AddShard(f, c.ID, 3)
		}
	}
}

// Bug 3060.
func TestAUEThatOnlyListensHasItsCallSoonAfterItsSourcesTakeover(t *testing.T) {
	r := newGrantRig(t, nil)
	r.inOrbit(rand.New(rand.NewPCG(0, 0)), func() float64 { return 0 })
	p, q := r.handset(r.a1), r.handset(r.b1)
	r.converse(p, q, true, true, 0)
	r.wait(second)
	r.commandEarly(p, r.b1, 2*second)
	r.wait(200 * ms)
	r.a.takeOver(60 * ms)
	r.awaitArrival(p, r.b1)
	r.require(r.longestGap(p.down) <= 160*ms, "the call is silent for %v", r.longestGap(p.down))
}
