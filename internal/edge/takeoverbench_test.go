package edge_test

import (
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// nowhere drops all that an edge sends.
type nowhere struct{}

func (nowhere) N2(edge.Association, uint16, n2.Message) {}
func (nowhere) N3(netip.AddrPort, []byte)               {}
func (nowhere) Abort(edge.Association)                  {}
func (nowhere) Send(netip.AddrPort, []byte)             {}

// BenchmarkTakeover times a successor of an edge that has 25,000 UEs, half of them connected, and 2,750 calls. It opens the records, indexes
// them, takes a frame of each call, and then restores the rest. The figures are the loop's own time.
func BenchmarkTakeover(b *testing.B) {
	const ues, calls, perBatch = 25_000, 2750, 1000
	r := newRigOf(b, rigFile(1, federation.Access{}, federationtest.Other.Core()), nil)
	r.a.Processors = *benchLanes
	for range ues / perBatch {
		for _, p := range r.provisioned(perBatch, admin.Subscriber{}) {
			p.SwitchOn(r.a1.GNB)
		}
		r.wait(300 * ms)
	}
	for _, p := range r.phones[:ues/2] {
		r.a1.Release(p.UE)
	}
	callers := r.phones[ues-calls:]
	for _, p := range callers {
		r.call(p)
	}
	r.wait(1400 * ms) // until they are steady, and the journal is near its longest
	status := r.a.Status()
	r.require(status.Registered == ues && status.GNBs[0].Calls == calls, "the edge has %+v", status)
	r.a.kill()
	_, cfg := r.Listen(r.a.id, func(udp.Datagram) {})
	tunnel, left, now := r.Topology.EdgeOf(r.a.id).GNBs[0].Tunnel(), r.a.memory, r.Now()
	var frames [][]byte
	for _, p := range callers {
		frames = append(frames, nr.Uplink(p.Tunnel(), 2, r.packet(p, p.Address, farEnd, 0, true)))
	}

	took := map[string]time.Duration{}
	for b.Loop() {
		var memories []records.Memory
		for _, m := range left {
			memories = append(memories, new(memory(slices.Clone(m.Bytes()))))
		}
		at := now
		e, err := r.newEdge(cfg, nowhere{}, nowhere{})
		r.require(err == nil, "%v", err)
		runtime.GC()
		began := time.Now()
		lap := func(name string) {
			took[name] += time.Since(began)
			began = time.Now()
		}
		endTurn := func() {
			e.Flush(at)
			e.KeepChanges()
			e.Proxy().Records().Commit()
			at = at.Add(ms)
		}
		store := records.Open(memories[0], memories[1:]...)
		lap("open")
		e.Retain(at, store)
		lap("index")
		for batch := range slices.Chunk(frames, 256) {
			for _, frame := range batch {
				e.FromGNBs(at, []udp.Datagram{{From: tunnel, Data: frame}}, patience)
			}
			endTurn()
		}
		lap("calls")
		r.require(e.Status().Counters[edge.UplinkPackets] == calls, "the edge counts %v", e.Status().Counters)
		e.EachLane(func(_ records.Lane, p *proxy.Proxy, _ udp.Sender) { p.RestoreAll(at) })
		at = at.Add(ms)
		endTurn()
		lap("rest")
	}
	for name, sum := range took {
		b.ReportMetric(sum.Seconds()*1000/float64(b.N), name+"-ms")
	}
}
