package forward

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/servingpath"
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

type nowhere struct{ servingpath.Control }

func (nowhere) Send(netip.AddrPort, []byte) {}

// bench is a Path with calls at one hop. It allocates nothing once warm.
type bench struct {
	*Forwarder
	path *Path
	hop
	mesh    *pathtest.Mesh
	held    []session.Held
	ciphers []radio.Cipher
	ips     []session.Packet
	phones  *radio.Writer
	input   tape
	round   frame.Number
	waited  time.Duration
	level   triage.Level

	datagrams      []udp.Datagram
	arrivals       []Arrival
	packed, header [128]byte
}

func newBench(h hop, calls int) *bench {
	b := &bench{hop: h, mesh: &pathtest.Mesh{}}
	b.phones = radio.NewWriter(&b.input, 0)
	b.Forwarder = NewForwarder(h.at.Node(0), 1, Outlets{Radio: nowhere{}, Mesh: b.mesh, Pass: func(session.Slice, *Parcel) {}})
	b.path = New(Config{Self: h.at.Node(0), Topology: pathtest.Topology, Incarnation: 1, Control: nowhere{}})
	b.Take(b.path)
	b.Advance(pathtest.Start, 0)
	b.path.Serving.SetForwardUntil(mono.Never)
	b.path.Serving.SetLease(pathtest.Ground, mono.Never)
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
		b.path.Anchor.Routed(session.Route{ID: s.ID, Address: s.Address, Epoch: 2, Owner: pathtest.Plane})
		if h.at == pathtest.Plane {
			b.path.Serving.Hold(s.Clone())
		}
	}
	return b
}

// prepare readies one frame for each call, in an order that defeats the processor's prefetching.
func (b *bench) prepare() {
	b.round++
	b.input = tape{b.input.bytes[:0], b.input.ends[:0]}
	for n := range b.held {
		i := n * 7919 % len(b.held)
		f := frame.Frame{Kind: b.kind, Origin: frame.Origin{ID: 1}, Packet: frame.Pack(b.packed[:], pathtest.Receiver(b.ips[i].Destination()), frame.Voice, b.round, b.ips[i])}
		if b.kind == frame.Uplink {
			f.Origin = frame.Origin{ID: uint64(b.held[i].ID), Epoch: 2}
		}
		if b.from == 0 {
			header := radio.Header{Kind: radio.KindPacket, Session: b.held[i].ID, Epoch: 2, Version: 1, Counter: uint32(b.round)}
			b.phones.Packet(radio.Path{To: 1, Node: b.self, Place: radio.PlaceOf(0)}, b.ciphers[i], header, nil, &f.Packet)
		} else {
			b.input.Send(antenna, append(f.AppendHeader(b.header[:0]), f.Packet.Bytes...))
		}
	}
	b.phones.Flush()
}

func (b *bench) forward() {
	b.Advance(b.now.Add(20*time.Millisecond), b.level)
	b.datagrams, b.arrivals = b.datagrams[:0], b.arrivals[:0]
	start := 0
	for _, end := range b.input.ends {
		if b.from == 0 {
			b.datagrams = append(b.datagrams, udp.Datagram{From: antenna, Data: b.input.bytes[start:end], Waited: b.waited})
		} else {
			b.arrivals = append(b.arrivals, Arrival{From: b.from.Node(0), Bytes: b.input.bytes[start:end], Waited: b.waited})
		}
		start = end
	}
	b.Radio(b.datagrams)
	b.Frames(b.arrivals)
	b.mesh.Forget()
	b.Flush()
}

func (b *bench) play() (carried uint64) {
	before := b.path.counts[b.carried]
	b.prepare()
	b.forward()
	return b.path.counts[b.carried] - before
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

func TestEveryHopDropsWhatIsLateOrHasNoForwardingLease(t *testing.T) {
	for _, h := range hops {
		b := newBench(h, 1)
		b.waited = time.Second
		late := b.play()
		b.waited = 0
		b.path.Serving.SetForwardUntil(0)
		unleased := b.play()
		if late != 0 || unleased != 0 || b.path.counts[stats.Late] != 1 || b.path.counts[stats.NoLease] != 1 {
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
			b.Frames([]Arrival{{From: pathtest.Other.Node(0), Bytes: data}})
			if b.path.counts[h.carried] != 0 || b.mesh.Forget() != 0 {
				t.Fatalf("%s acts on a frame from a plane that holds nothing", h.name)
			}
		}
	})
}

func BenchmarkVoiceFrame(b *testing.B) {
	const rounds = 1000 // fewer than a phone may leave unacknowledged
	for _, calls := range []int{100, 20_000} {
		for _, h := range hops {
			b.Run(fmt.Sprintf("%s/%d-calls", h.name, calls), func(b *testing.B) {
				var path *bench
				for done := 0; done < b.N; done += calls {
					b.StopTimer()
					if done/calls%rounds == 0 {
						path = newBench(h, calls)
						path.play()
					}
					path.prepare()
					b.StartTimer()
					path.forward()
				}
			})
		}
	}
}
