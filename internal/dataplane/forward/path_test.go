package forward

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

var antenna = netip.MustParseAddrPort("192.0.2.9:1")

// hop is one of a voice frame's four ways through a Path.
type hop struct {
	name     string
	at, from session.ShardID // from is zero for the radio
	kind     frame.Kind
	carried  stats.Counter
}

var hops = []hop{
	{"serving-up", pathtest.Plane, 0, frame.Uplink, stats.Uplink},
	{"anchor-up", pathtest.Ground, pathtest.Plane, frame.Uplink, stats.Anchored},
	{"anchor-down", pathtest.Ground, pathtest.Gateway, frame.Inbound, stats.Anchored},
	{"serving-down", pathtest.Plane, pathtest.Ground, frame.Downlink, stats.Downlink},
}

// tape keeps datagrams or frames until the Path takes them.
type tape struct {
	bytes []byte
	ends  []int
}

func (t *tape) Send(_ netip.AddrPort, data []byte) {
	t.bytes = append(t.bytes, data...)
	t.ends = append(t.ends, len(t.bytes))
}

// absent is a control loop that takes readings, and does nothing.
type absent struct{ Control }

func (absent) Save(session.Reading) {}

// bench is a Path with calls at one hop. It allocates nothing once warm.
type bench struct {
	*Path
	hop
	mesh       *pathtest.Mesh
	held       []session.Held
	ciphers    []radio.Cipher
	ips        []session.Packet
	phones     *radio.Writer
	counter    uint32 // of every phone
	input, air tape
	round      frame.Number
	waited     time.Duration
	level      triage.Level

	packed, header [128]byte
}

func newBench(h hop, calls int) *bench {
	b := &bench{hop: h, mesh: &pathtest.Mesh{}}
	b.phones = radio.NewWriter(&b.input, 0)
	b.Path = New(Config{Self: h.at.Node(0), Topology: pathtest.Topology, Incarnation: 1, Radio: &b.air, Mesh: b.mesh, Control: absent{}})
	b.Advance(pathtest.Start, 0)
	b.Serving.SetForwardUntil(mono.Never)
	b.Serving.SetLease(pathtest.Ground, mono.Never)
	for i := range calls {
		s := session.Held{Phase: session.Serving}
		s.ID, s.Epoch, s.Address = session.NewID(pathtest.Ground, uint64(i+1)), 2, pathtest.Address(i)
		s.Radio, s.Profile = session.EndpointOf(antenna), session.Profile{Version: 1, Service: session.Service{Voice: true}}
		binary.BigEndian.PutUint64(s.Key[:], uint64(i))
		from, to := s.Address, pathtest.FarEnd
		if h.kind != frame.Uplink {
			from, to = to, from
		}
		b.held, b.ciphers, b.ips = append(b.held, s), append(b.ciphers, radio.NewCipher(s.Key)), append(b.ips, pathtest.UDP(from, to, 1, 1, 88, true))
		b.Anchor.Routed(session.Route{ID: s.ID, Address: s.Address, Epoch: 2, Owner: pathtest.Plane})
		if h.at == pathtest.Plane {
			b.Serving.Hold(s.Clone())
		}
	}
	return b
}

// all yields the tape's items.
func (t *tape) all(yield func([]byte) bool) {
	for start, i := 0, 0; i < len(t.ends) && yield(t.bytes[start:t.ends[i]]); i++ {
		start = t.ends[i]
	}
}

func (t *tape) rewind() { t.bytes, t.ends = t.bytes[:0], t.ends[:0] }

func (b *bench) headerOf(call int, kind radio.Kind) radio.Header {
	return radio.Header{Kind: kind, Replicas: session.NewReplicas(0, 1), Session: b.held[call].ID, Epoch: 2, Version: 1, Counter: b.counter}
}

// report has each phone acknowledge its downlink, which would otherwise be stopped.
func (b *bench) report() {
	b.input.rewind()
	b.counter++
	for i := range b.held {
		b.phones.Signal(radio.Path{To: 1, Node: b.links.Self}, b.ciphers[i], b.headerOf(i, radio.KindSignal), &radio.Report{Acknowledged: math.MaxUint32})
	}
	b.phones.Flush()
	for data := range b.input.all {
		b.Radio(&udp.Datagram{From: antenna, Data: data})
	}
	b.Drain()
}

// prepare readies one frame for each call, in an order that defeats the processor's prefetching.
func (b *bench) prepare() {
	b.round, b.counter = b.round+1, b.counter+1
	b.input.rewind()
	b.air.rewind()
	b.mesh.Forget()
	for n := range b.held {
		i := n * 7919 % len(b.held)
		to := frame.PhoneIncarnation(b.held[i].ID, 2)
		if b.kind == frame.Uplink {
			to = pathtest.Receiver(pathtest.FarEnd)
		}
		f := frame.Frame{Kind: b.kind, Origin: frame.Origin{ID: 1}, Packet: frame.Pack(b.packed[:], to, frame.Voice, b.round, b.ips[i])}
		if b.kind != frame.Uplink && b.round%2 == 0 {
			f.Origin.Ack = frame.Ack{By: pathtest.Receiver(pathtest.FarEnd), Taken: 88 * uint64(b.round)}
		}
		if b.kind == frame.Uplink {
			f.Origin = frame.Origin{ID: uint64(b.held[i].ID), Epoch: 2}
		}
		if b.from == 0 {
			b.phones.Packet(radio.Path{To: 1, Node: b.links.Self}, b.ciphers[i], b.headerOf(i, radio.KindPacket), nil, &f.Packet)
		} else {
			b.input.Send(antenna, append(f.AppendHeader(b.header[:0]), f.Packet.Bytes...))
		}
	}
	b.phones.Flush()
}

func (b *bench) forward() {
	b.Advance(b.links.Now.Add(20*time.Millisecond), b.level)
	for data := range b.input.all {
		if b.from == 0 {
			b.Radio(&udp.Datagram{From: antenna, Data: data, Waited: b.waited})
		} else {
			b.Frame(b.from.Node(0), data, b.waited)
		}
	}
	b.Drain()
	b.Flush()
}

// arrived returns how many calls' frames of this round have left the Path whole.
func (b *bench) arrived() int {
	var packets []frame.Packet
	for _, sent := range b.mesh.Take() {
		packets = append(packets, sent.Packet)
	}
	var r radio.Reader
	for data := range b.air.all {
		for r.Reset(data); r.Next(); {
			var packet frame.Packet
			if body, ok := r.Open(b.ciphers[r.Session-b.held[0].ID]); ok && r.Kind == radio.KindPacket && packet.Parse(new(frame.Origin).Parse(body)) {
				packets = append(packets, packet)
			}
		}
	}
	var room [session.MTU]byte
	whole := map[string]bool{}
	for _, p := range packets {
		if p.Number == b.round {
			whole[string(p.Unpack(&room))] = true
		}
	}
	count := 0
	for _, ip := range b.ips {
		if whole[string(ip)] {
			count++
		}
	}
	return count
}

func (b *bench) play() (carried uint64) {
	before := b.counts[b.carried]
	b.prepare()
	b.forward()
	return b.counts[b.carried] - before
}

func TestAVoiceFrameAllocatesNothing(t *testing.T) {
	for _, h := range hops {
		b := newBench(h, 100)
		b.play()
		var carried uint64
		allocations := testing.AllocsPerRun(20, func() { carried = b.play() })
		if allocations != 0 || carried != 100 {
			t.Errorf("%s: %v allocations for %d of 100 frames", h.name, allocations, carried)
		}
	}
}

func TestEveryFrameOfSeveralBatchesArrives(t *testing.T) {
	const calls = 2*batchSize + 7
	for _, h := range hops {
		b := newBench(h, calls)
		for round := range 3 {
			if b.play(); b.arrived() != calls {
				t.Errorf("%s loses frames in round %d", h.name, round)
			}
		}
	}
}

func TestEveryHopDropsWhatIsLateOrHasNoForwardingLease(t *testing.T) {
	for _, h := range hops {
		b := newBench(h, 1)
		b.waited = time.Second
		late := b.play()
		b.waited = 0
		b.Serving.SetForwardUntil(0)
		unleased := b.play()
		if late != 0 || unleased != 0 || b.counts[stats.Late] != 1 || b.counts[stats.NoLease] != 1 {
			t.Errorf("%s: it carried %d late and %d without a lease", h.name, late, unleased)
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, h := range hops[1:] {
		b := newBench(h, 1)
		b.prepare()
		f.Add(b.input.bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, h := range hops {
			b := newBench(h, 1)
			b.Frame(pathtest.Other.Node(0), data, 0)
			b.Drain()
			if b.counts[h.carried] != 0 || b.mesh.Forget() != 0 {
				t.Fatalf("%s acts on a frame from a plane that holds nothing", h.name)
			}
		}
	})
}

// BenchmarkVoiceFrame times a frame from its datagram or its bundle to the next, with the radio's cryptography and without the mesh's.
func BenchmarkVoiceFrame(b *testing.B) {
	const reportEvery = 25 // rounds
	for _, calls := range []int{640, 20_000} {
		for _, h := range hops {
			b.Run(fmt.Sprintf("%s/%d-calls", h.name, calls), func(b *testing.B) {
				path := newBench(h, calls)
				path.play()
				var took time.Duration
				for b.Loop() {
					if path.round%reportEvery == 0 && h.at == pathtest.Plane {
						path.report()
					}
					path.prepare()
					carried, began := path.counts[h.carried], time.Now()
					path.forward()
					took += time.Since(began)
					if path.counts[h.carried]-carried != uint64(calls) || path.round%reportEvery == 0 && path.arrived() != calls {
						b.Fatalf("frames are lost in round %d", path.round)
					}
				}
				b.ReportMetric(float64(took)/float64(b.N*calls), "ns/frame")
			})
		}
	}
}
