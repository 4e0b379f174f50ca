package edge_test

import (
	"context"
	"net/netip"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	cache "baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/n2"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/proxy"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// BenchmarkProcedures times each procedure at two pairs together: in their loops, from NGAP to NGAP, and in their streams, from the
// commit to the mirror's. It leaves out SCTP and system calls. Each UE has one, four in a millisecond, and all that follows from it
// within a second and a half. The nodes run between the turns, and so empty the caches.
func BenchmarkProcedures(b *testing.B) {
	ended, end := context.WithCancel(b.Context())
	end()
	cache.PrepareHeap(ended, cache.LargeHeap, func() bool { return false }) // for an edge's huge pages
	register := func(c *procedureBench, p *phone) { p.SwitchOn(c.hosts[0].gnb) }
	release := func(_ *procedureBench, p *phone) { p.Cell().Release(p.UE) }
	for _, kind := range []struct {
		name   string
		before []func(*procedureBench, *phone)
		play   func(*procedureBench)
		done   func(*procedureBench, *phone) bool
	}{
		{"registration", nil, func(c *procedureBench) { c.forEach(register) }, func(_ *procedureBench, p *phone) bool { return p.Serving() }},
		{
			"page", []func(*procedureBench, *phone){register, release},
			func(c *procedureBench) {
				c.forEach(func(c *procedureBench, p *phone) {
					c.sendDown(p, p.Address, false)
					c.rig.After(800*ms, func() { release(c, p) })
				})
			},
			func(_ *procedureBench, p *phone) bool { return len(p.down.heard) == 1 && !p.Connected() },
		},
		{
			"idle-move", []func(*procedureBench, *phone){register, release},
			func(c *procedureBench) {
				c.announce(c.a, c.b, 0, second, 2*second)
				c.wait(6 * second)
			},
			func(c *procedureBench, _ *phone) bool { return c.moved() == benchUEs },
		},
		{
			"handover", []func(*procedureBench, *phone){register, (*procedureBench).exchange},
			func(c *procedureBench) {
				c.forEach(func(c *procedureBench, p *phone) { c.hosts[0].gnb.HandOver(p.UE, c.hosts[1].gnb, nr.Completes) })
				c.wait(2 * second) // the source lingers
			},
			func(_ *procedureBench, p *phone) bool { return p.Handovers == 1 },
		},
	} {
		b.Run(kind.name, func(b *testing.B) {
			var sum cost
			for b.Loop() {
				c := newProcedureBench(b)
				for _, step := range kind.before {
					c.forEach(step)
				}
				sum.add(c.measure(kind.play))
				for _, p := range slices.Concat(c.phones[:10], c.phones[benchUEs-10:]) {
					c.require(kind.done(c, p), "it has not happened to %v", p)
				}
			}
			each := float64(benchUEs * b.N)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(sum.inLoop.Microseconds())/each, "loop-µs")
			b.ReportMetric(float64(sum.inStream.Microseconds())/each, "stream-µs")
			b.ReportMetric(float64(sum.streamed)/each, "stream-B")
			b.ReportMetric(float64(sum.allocated)/each, "heap-B")
		})
	}
}

// BenchmarkMemory weighs what an active member keeps alive for each UE, with its share of the 4 MiB log and of all else that is fixed.
func BenchmarkMemory(b *testing.B) {
	for _, state := range []string{"idle", "connected", "handed-over"} {
		b.Run(state, func(b *testing.B) {
			for b.Loop() {
				c := newProcedureBench(b)
				c.forEach(func(c *procedureBench, p *phone) { p.SwitchOn(c.hosts[0].gnb) })
				c.forEach((*procedureBench).exchange)
				switch state {
				case "idle":
					c.forEach(func(_ *procedureBench, p *phone) { p.Cell().Release(p.UE) })
				case "handed-over":
					c.forEach(func(c *procedureBench, p *phone) { c.hosts[0].gnb.HandOver(p.UE, c.hosts[1].gnb, nr.Completes) })
				}
				c.wait(10 * second)
				b.ReportMetric(0, "ns/op")
				for i, name := range []string{"first", "second"} {
					h := c.hosts[i]
					with := liveHeap()
					h.edge = nil
					b.ReportMetric(float64(with-liveHeap())/benchUEs, name+"-heap-B")
					b.ReportMetric(float64(h.machine.Store.Bytes())/benchUEs, name+"-records-B")
				}
				runtime.KeepAlive(c)
			}
		})
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

const benchUEs = 8000

type cost struct {
	inLoop, inStream    time.Duration
	streamed, allocated uint64
}

func (c *cost) add(o cost) {
	*c = cost{c.inLoop + o.inLoop, c.inStream + o.inStream, c.streamed + o.streamed, c.allocated + o.allocated}
}

// procedureBench is two hosts in the place of a rig's sites. It implements pairtest.World.
type procedureBench struct {
	*rig
	hosts [2]*benchHost
	cost
	timed bool
	heap  [1]metrics.Sample
}

func newProcedureBench(b *testing.B) *procedureBench {
	c := &procedureBench{rig: newRigOf(b, rigFile(1, federation.Access{}, federationtest.Other.Core()), nil)}
	c.heap[0].Name = "/gc/heap/allocs:bytes"
	for range benchUEs / 100 {
		c.provisioned(30, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 30})
		c.provisioned(70, admin.Subscriber{})
	}
	for i, s := range []*site{c.a, c.b} {
		s.kill()
		listed := c.Topology.EdgeOf(s.id).GNBs[0]
		h := &benchHost{procedureBench: c, id: s.id, n3: s.n3, tunnel: listed.Tunnel()}
		h.gnb, c.hosts[i] = c.network.NewGNB(listed.ID, listed.Address, benchLink{h}), h
		pairtest.New(c, uint64(i), [2]time.Duration{}, h, b.Fatalf)
		c.Await(5*second, "a member serves", func() bool { return h.edge != nil })
		h.edge.AssociationUp(c.Now(), 1, listed.Address, 4)
		h.gnb.SetUp()
		h.tick()
	}
	c.wait(3 * second)
	return c
}

// After times the members' own steps.
func (c *procedureBench) After(d time.Duration, step func()) {
	c.rig.After(d, func() { c.time(&c.inStream, step) })
}

// time is the frame by which a profile leaves out the preparations, and all that is not the edges'.
func (c *procedureBench) time(sum *time.Duration, do func()) {
	if !c.timed {
		do()
		return
	}
	metrics.Read(c.heap[:])
	heap, began := c.heap[0].Value.Uint64(), time.Now()
	timed(do)
	*sum += time.Since(began)
	metrics.Read(c.heap[:])
	c.allocated += c.heap[0].Value.Uint64() - heap
}

//go:noinline
func timed(do func()) { do() }

func (c *procedureBench) measure(play func(*procedureBench)) cost {
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // nearly all the garbage is the nodes' and the UEs'
	before := c.hosts[0].streamedSoFar() + c.hosts[1].streamedSoFar()
	c.timed = true
	play(c)
	c.timed, c.streamed = false, c.hosts[0].streamedSoFar()+c.hosts[1].streamedSoFar()-before
	return c.cost
}

func (c *procedureBench) forEach(do func(*procedureBench, *phone)) {
	for some := range slices.Chunk(c.phones, 4) {
		for _, p := range some {
			do(c, p)
		}
		c.wait(ms)
	}
	c.wait(1500 * ms)
}

// exchange gives a UE the flows and the counts that a call has.
func (c *procedureBench) exchange(p *phone) {
	c.sendUp(p, false)
	c.rig.After(50*ms, func() { c.sendDown(p, p.Address, false) })
}

func (c *procedureBench) moved() uint64 { return c.hosts[1].edge.Status().Counters[edge.IdleMovesIn] }

// benchHost is the host of a pair, and its one gNB. It implements edge.Output, udp.Sender and pairtest.Loop.
type benchHost struct {
	*procedureBench
	id      session.NodeID
	n3      netip.Addr
	tunnel  netip.AddrPort
	gnb     *nr.GNB
	machine *pairtest.Machine
	edge    *Edge
	socket  edgetest.Socket

	fromCore, fromN3 []udp.Datagram
	fromN2, toN2     [][]byte
	toCore, toN3     sent
	deliveries       []byte
	dueAt            mono.Time
}

func (h *benchHost) Begin(m *pairtest.Machine, _ []pairtest.Output) {
	h.require(h.edge == nil, "%v has taken over", m)
	socket, cfg := h.Listen(h.id, func(d udp.Datagram) { h.fromCore = append(h.fromCore, d) })
	e, err := edge.NewLanes(cfg, h, h, edge.LanesConfig{Crew: new(crew), Processors: *benchLanes, UEsPerLane: 1})
	h.require(err == nil, "%v", err)
	h.machine, h.edge, h.socket = m, e, socket
	e.Retain(h.Now(), m.Store)
}

func (*benchHost) Runs(*pairtest.Machine, bool) {}
func (h *benchHost) Wake(*pairtest.Machine)     { h.dueAt = 0 }
func (*benchHost) Abort(edge.Association)       {}

func (h *benchHost) Send(to netip.AddrPort, datagram []byte) { h.toCore.add(to, datagram) }

func (h *benchHost) N2(_ edge.Association, _ uint16, m n2.Message) {
	coded, _ := n2.Encode(m) // the gNB refuses nil
	h.toN2 = append(h.toN2, coded)
}

func (h *benchHost) N3(to netip.AddrPort, datagram []byte) {
	h.toN3.add(to, datagram)
	h.deliveries = proxy.AppendDelivery(h.deliveries, h.edge.Proxy().Delivery())
}

func (h *benchHost) streamedSoFar() uint64 {
	counters := map[string]uint64{}
	h.machine.Counters(counters)
	return counters["edge_mirror_bytes"]
}

// tick is a turn, if one is due, and its output.
func (h *benchHost) tick() {
	h.rig.After(ms, h.tick)
	if len(h.fromCore)+len(h.fromN2)+len(h.fromN3) == 0 && h.Now() < h.dueAt {
		return
	}
	h.time(&h.inLoop, h.turn)
	toN2 := h.toN2
	h.fromCore, h.fromN3, h.fromN2, h.toN2, h.deliveries = h.fromCore[:0], h.fromN3[:0], h.fromN2[:0], h.toN2[:0], nil
	for _, d := range h.toCore.take() {
		h.socket.Send(d.From, d.Data)
	}
	for _, d := range h.toN3.take() {
		h.gnb.N3(h.n3, d.Data)
	}
	for _, coded := range toN2 {
		h.gnb.N2(coded)
	}
}

func (h *benchHost) turn() {
	now := h.Now()
	h.edge.FromCore(now, h.fromCore, patience)
	h.edge.FromGNBs(now, h.fromN3, patience)
	for _, coded := range h.fromN2 {
		m := n2.Decode(coded)
		if first, opens := m.(*n2.InitialUEMessage); opens {
			h.edge.QueueOpening(now, 1, first)
		} else {
			h.edge.N2(now, 1, m)
		}
	}
	h.edge.TakeOpenings(now, openingsPerTurn)
	if h.dueAt = h.edge.Flush(now); h.edge.Waking() > 0 {
		h.dueAt = now
	}
	h.edge.KeepChanges()
	h.machine.Commit(pairtest.Output{Deliveries: h.deliveries})
}

// benchLink is a benchHost as an nr.Link.
type benchLink struct{ *benchHost }

func (l benchLink) N2(_ uint16, coded []byte) { l.fromN2 = append(l.fromN2, coded) }

func (l benchLink) N3(_ netip.Addr, datagram []byte) {
	l.fromN3 = append(l.fromN3, udp.Datagram{From: l.tunnel, Data: slices.Clone(datagram)})
}
