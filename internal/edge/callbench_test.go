package edge_test

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	cache "baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// BenchmarkCalls times a second of a call at a pair: in its loop, from the datagrams to the commit, and in its stream, from the
// commit to the mirror's. It leaves out system calls. The nodes and the gateway run between the turns, and so empty the caches.
func BenchmarkCalls(b *testing.B) {
	ended, end := context.WithCancel(b.Context())
	end()
	cache.PrepareHeap(ended, cache.LargeHeap, func() bool { return false }) // for an edge's huge pages
	for _, calls := range []int{2500, 25_000} {
		for _, kind := range []struct {
			name           string
			prepaid, local int // per cent
			pauses, stalls bool
		}{
			{name: "postpaid"}, {name: "prepaid", prepaid: 100}, {name: "local", prepaid: 30, local: 100}, {name: "mixed", prepaid: 30, local: 10},
			{"pausing", 30, 10, true, false}, {"late", 30, 10, true, true},
		} {
			b.Run(fmt.Sprint(kind.name, "-", calls), func(b *testing.B) {
				c := newCallBench(b, calls, kind.prepaid, kind.local)
				c.r.wait(1500 * ms) // until the calls are established, and the mirror has its copy
				c.require(c.pair.Machines[0].Role().Serves() != c.pair.Machines[1].Role().Serves(), "it has no mirror")
				c.pauses, c.stalls = kind.pauses, kind.stalls
				c.inLoop, c.inLanes, c.inStream, c.heard, c.spoken = 0, 0, 0, 0, 0
				streamed := c.streamed()
				defer debug.SetGCPercent(debug.SetGCPercent(-1)) // nearly all the garbage is the nodes'
				for b.Loop() {
					runtime.GC()
					c.runSecond()
				}
				seconds := float64(calls * b.N)
				c.requireCarried()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(c.inLoop.Microseconds())/seconds, "loop-µs/call-s")
				b.ReportMetric(float64((c.inLoop-c.inLanes).Microseconds())/seconds, "serial-µs/call-s")
				b.ReportMetric(float64(c.inStream.Microseconds())/seconds, "stream-µs/call-s")
				b.ReportMetric(float64(c.streamed()-streamed)/seconds, "stream-B/call-s")
			})
		}
	}
}

// callBench is the host of a pair, and its one gNB. It implements edge.Output, udp.Sender, pairtest.Loop and pairtest.World.
type callBench struct {
	*rig
	r       *rig
	pair    *pairtest.Pair
	machine *pairtest.Machine
	edge    *Edge
	socket  edgetest.Socket
	tunnel  netip.AddrPort

	up, down           [20][][]byte // by the millisecond of their frames
	fromCore, fromGNBs []udp.Datagram
	toCore, toGNBs     sent
	deliveries         []byte

	inLoop, inLanes, inStream time.Duration
	heard, spoken             int
	behindBy                  time.Duration // how long its datagrams have waited

	pauses      bool // each end of a call talks for half the time
	stalls      bool // the loop loses 60% of its time, and is pressed now and then
	stallsUntil mono.Time
	runsUntil   mono.Time
	stored      map[records.Kind]int // is counted, unless it is nil
}

// sent is a turn's datagrams, which cost no allocation.
type sent struct {
	bytes []byte
	all   []udp.Datagram // whose From is where they go
}

func (s *sent) add(to netip.AddrPort, datagram []byte) {
	s.bytes = append(s.bytes, datagram...)
	s.all = append(s.all, udp.Datagram{From: to, Data: s.bytes[len(s.bytes)-len(datagram):]})
}

func (s *sent) take() (all []udp.Datagram) {
	all, s.bytes, s.all = s.all, s.bytes[:0], s.all[:0]
	return all
}

func newCallBench(b testing.TB, calls, prepaid, local int) *callBench {
	const perBatch = 100
	shape := func(kind federation.Kind, replicas int) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: replicas}
	}
	file := federationtest.File(1<<15, shape(federation.Ground, 1), shape(federation.Plane, 3), shape(federation.Plane, 1))
	r := newRigOf(b, withEdges(file, federation.Access{}, federationtest.Other.Core()), nil)
	r.a.Processors = *benchLanes
	for range calls / perBatch {
		r.provisioned(prepaid*perBatch/100, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 30})
		r.provisioned(perBatch-prepaid*perBatch/100, admin.Subscriber{})
	}
	for batch := range slices.Chunk(r.phones, 1000) {
		for _, p := range batch {
			p.SwitchOn(r.a1.GNB)
		}
		r.wait(300 * ms)
	}
	c := &callBench{rig: r, r: r, tunnel: r.Topology.EdgeOf(r.a.id).GNBs[0].Tunnel()}
	for batch := range slices.Chunk(r.phones, 1000) {
		for _, p := range batch {
			far, at := farEnd, r.Rand.Uint64()
			if int(p.index/2%100) < local {
				far = r.phones[p.index^1].Address
			} else {
				c.down[at%20] = append(c.down[at%20], r.packet(p, far, p.Address, 0, true))
			}
			p.Send(r.packet(p, p.Address, far, 0, true))
			c.up[at/20%20] = append(c.up[at/20%20], nr.Uplink(p.Tunnel(), 2, r.packet(p, p.Address, far, 0, true)))
		}
		r.wait(100 * ms)
	}
	r.a.kill()
	r.OnPacket = func([]byte) { c.heard++ }
	c.pair = pairtest.New(c, 1, [2]time.Duration{}, c, b.Fatalf)
	r.Await(5*second, "a member serves", func() bool { return c.edge != nil })
	c.tick(0)
	return c
}

// runSecond is the frame by which a profile leaves out the preparations.
//
//go:noinline
func (c *callBench) runSecond() { c.r.wait(second) }

// After times the members' own steps.
func (c *callBench) After(d time.Duration, step func()) {
	c.r.After(d, func() {
		began := time.Now()
		step()
		c.inStream += time.Since(began)
	})
}

// Begin goes on from the records of the rig's edge.
func (c *callBench) Begin(m *pairtest.Machine, _ []pairtest.Output) {
	c.require(c.edge == nil, "%v has taken over", m)
	left := records.Open(c.a.memory[0], c.a.memory[1:]...)
	m.Store.SetClock(left.Clock())
	all, _ := new(records.Walk).Append(nil, left, math.MaxInt)
	for r := range all.All() {
		m.Store.Lane(r.Lane).Put(r.Kind, r.ID, r.Record)
	}
	socket, cfg := c.Listen(c.a.id, func(d udp.Datagram) { c.fromCore = append(c.fromCore, d) })
	e, err := c.newEdge(cfg, c, c)
	c.require(err == nil, "%v", err)
	c.machine, c.edge, c.socket, e.Crew = m, e, socket, timedCrew{e.Crew, &c.inLanes}
	e.Retain(c.Now(), m.Store)
}

// timedCrew adds up the time of the lanes' steps, which more processors could share.
type timedCrew struct {
	edge.Crew
	took *time.Duration
}

func (c timedCrew) Run(step edge.Step, jobs, size int, do func(int)) {
	began := time.Now()
	c.Crew.Run(step, jobs, size, do)
	*c.took += time.Since(began)
}

func (*callBench) Runs(*pairtest.Machine, bool)            {}
func (*callBench) Wake(*pairtest.Machine)                  {}
func (*callBench) N2(edge.Association, uint16, n2.Message) {}
func (*callBench) Abort(edge.Association)                  {}

func (c *callBench) Send(to netip.AddrPort, datagram []byte) { c.toCore.add(to, datagram) }

func (c *callBench) N3(to netip.AddrPort, datagram []byte) {
	c.toGNBs.add(to, datagram)
	c.deliveries = proxy.AppendDelivery(c.deliveries, c.edge.Proxy().Delivery())
}

func (c *callBench) streamed() uint64 {
	counters := map[string]uint64{}
	c.machine.Counters(counters)
	return counters["edge_mirror_bytes"]
}

// requireCarried allows for the frames that are still on their way.
func (c *callBench) requireCarried() {
	onTheirWay := c.spoken / 100
	if c.stalls {
		onTheirWay = 2 * 3 * len(c.r.phones)
	}
	c.require(c.heard > c.spoken-onTheirWay, "only %d of %d frames have arrived", c.heard, c.spoken)
}

// speaks reports whether a stream has a frame in a millisecond that is its own. In a pause it has one in eight.
func (c *callBench) speaks(n, stream int) bool {
	const spurt, cycle = 50, 104
	turn := n/20 + 37*stream + 11*(n%20)
	if c.pauses && turn%cycle >= spurt && turn%8 != 0 {
		return false
	}
	c.spoken++
	return true
}

// isStalled draws stalls of 10 to 40 ms.
func (c *callBench) isStalled() bool {
	now := c.Now()
	if c.stalls && now >= c.runsUntil {
		stall := time.Duration(10+c.r.Rand.Uint64()%31) * ms
		c.stallsUntil, c.runsUntil = now.Add(stall), now.Add(stall*10/6)
		if c.r.Rand.Uint64()%50 == 0 {
			c.edge.Pressed(now)
		}
	}
	return now < c.stallsUntil
}

// tick is a millisecond's frames, and a turn.
func (c *callBench) tick(n int) {
	c.r.After(ms, func() { c.tick(n + 1) })
	for i, packet := range c.down[n%20] {
		if c.speaks(n, 3*i+1) {
			c.SendPacket(packet)
		}
	}
	var read sent
	for i, datagram := range c.up[n%20] {
		if c.speaks(n, i) {
			read.add(c.tunnel, datagram)
		}
	}
	c.fromGNBs = append(c.fromGNBs, read.all...)
	stalled := c.isStalled()
	for _, batch := range [][]udp.Datagram{c.fromCore, c.fromGNBs} {
		for i := range batch {
			if batch[i].Waited = max(batch[i].Waited, c.behindBy); stalled {
				batch[i].Waited += ms
			}
		}
	}
	if stalled {
		return
	}
	began := time.Now()
	c.turn()
	c.inLoop += time.Since(began)
	c.fromCore, c.fromGNBs, c.deliveries = c.fromCore[:0], c.fromGNBs[:0], make([]byte, 0, cap(c.deliveries))
	for _, d := range c.toCore.take() {
		c.socket.Send(d.From, d.Data)
	}
	for _, d := range c.toGNBs.take() {
		if m, _ := gtpu.Parse(d.Data); m.Type == gtpu.EchoRequest {
			c.fromGNBs = append(c.fromGNBs, udp.Datagram{From: c.tunnel, Data: gtpu.AppendEchoResponse(nil, m.Sequence)})
		} else {
			c.heard++
		}
	}
}

func (c *callBench) turn() {
	now, patience := c.Now(), patience
	if c.stalls {
		patience = 80 * ms // as a pressed host's
	}
	c.edge.FromCore(now, c.fromCore, patience)
	c.edge.FromGNBs(now, c.fromGNBs, patience)
	c.edge.Flush(now)
	c.edge.KeepChanges()
	if c.stored != nil {
		for change := range c.machine.Store.AppendTurn(nil).All() {
			if !change.Deletes {
				c.stored[change.Kind]++
			}
		}
	}
	c.machine.Commit(pairtest.Output{Deliveries: c.deliveries})
}
