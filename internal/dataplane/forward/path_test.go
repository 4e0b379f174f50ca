package forward

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const farEnd session.Address = 192<<24 | 2<<8 | 1

var (
	small     = federationtest.Small()
	home      = federationtest.Ground.Shard()
	phones    = netip.MustParseAddrPort("192.0.2.9:1")
	ticketKey = session.TicketKey{1}
)

// bench is a Path with phones on one side, and counts of what comes out of it. It allocates nothing once warm.
type bench struct {
	*Path
	held    []serving.Held
	ciphers []radio.Cipher
	counter uint32
	phones  *radio.Writer
	air     air
	outputs
}

type outputs struct {
	frames, datagrams, signals int
	room                       [udp.MaxPayload]byte
}

func (o *outputs) Frame(_ mono.Time, _ session.NodeID, _ session.Leg, size int) []byte {
	o.frames++
	return o.room[:size]
}

func (*outputs) Pick(_ mono.Time, s session.ShardID, replica int) session.NodeID {
	return s.Node(replica)
}
func (*outputs) Usable(mono.Time, session.NodeID) bool { return true }
func (*outputs) Warm(mono.Time, session.ShardID)       {}
func (o *outputs) Send(netip.AddrPort, []byte)         { o.datagrams++ }
func (o *outputs) Signal(wire.Coder)                   { o.signals++ }
func (o *outputs) Relay(*peer.Relay)                   { o.signals++ }
func (*outputs) Meter(peer.Bill)                       {}

// air keeps the phones' datagrams until the Path takes them.
type air struct {
	bytes []byte
	ends  []int
}

func (a *air) Send(_ netip.AddrPort, data []byte) {
	a.bytes = append(a.bytes, data...)
	a.ends = append(a.ends, len(a.bytes))
}

// newBench holds sessions in one phase at a node. On the ground it anchors them too, for the plane.
func newBench(self session.NodeID, sessions int, phase serving.Phase) *bench {
	b := &bench{}
	b.phones = radio.NewWriter(&b.air, 0)
	b.Path = New(Config{Self: self, Topology: small, Boot: 1, Radio: &b.outputs, Mesh: &b.outputs, Control: &b.outputs})
	b.Advance(mono.Time(time.Hour))
	b.SetForwardUntil(mono.Never)
	b.SetLease(home, mono.Never)
	for i := range sessions {
		h := serving.Held{Phase: phase, Ticket: ticketKey.Ticket(2, federationtest.Plane.Shard()), Source: federationtest.Other.Shard()}
		h.ID, h.Epoch, h.Address = session.NewID(home, uint64(i+1)), 2, small.Blocks(home)[0].First+session.Address(i)
		h.Radio, h.Profile, h.Digest = session.EndpointOf(phones), session.Profile{Version: 1, Service: session.Service{Voice: true}}, h.Ticket.Digest()
		binary.BigEndian.PutUint64(h.Key[:], uint64(i))
		b.held, b.ciphers = append(b.held, h), append(b.ciphers, radio.NewCipher(h.Key))
		if self == federationtest.Ground {
			b.Routed(anchor.Route{ID: h.ID, Address: h.Address, Epoch: 2, Owner: federationtest.Plane.Shard(), TicketKey: ticketKey})
		} else {
			b.Hold(h)
		}
	}
	b.Flush()
	return b
}

func (b *bench) header(i int, kind radio.Kind) radio.Header {
	return radio.Header{Kind: kind, Session: b.held[i].ID, Epoch: 2, Version: 1, Counter: b.counter}
}

func (b *bench) toNode() radio.Path { return radio.Path{To: 1, Node: b.self} }

// hear gives the Path what the phones have sent.
func (b *bench) hear() {
	b.phones.Flush()
	start := 0
	for _, end := range b.air.ends {
		b.Radio(udp.Datagram{From: phones, Data: b.air.bytes[start:end]})
		start = end
	}
	b.air = air{b.air.bytes[:0], b.air.ends[:0]}
}

func voice(ip []byte, from, to session.Address) session.Packet {
	ip[0], ip[1] = 0x45, 46<<2
	binary.BigEndian.PutUint32(ip[12:], uint32(from))
	binary.BigEndian.PutUint32(ip[16:], uint32(to))
	return ip
}

// leg is one of a voice frame's four ways through a Path.
type leg struct {
	name     string
	at, from session.NodeID // from is zero for the radio
	kind     frameKind
	carried  counter
}

var legs = []leg{
	{"serving-up", federationtest.Plane, 0, kindUplink, packetsUp},
	{"anchor-up", federationtest.Ground, federationtest.Plane, kindUplink, packetsAnchored},
	{"anchor-down", federationtest.Ground, federationtest.Gateway, kindPacket, packetsAnchored},
	{"serving-down", federationtest.Plane, federationtest.Ground, kindDownlink, packetsDown},
}

// rounds returns a function that readies one frame for each session, and one that forwards them.
func (b *bench) rounds(l leg) (prepare, forward func()) {
	ip, size := make([]byte, 60), headerBytes[l.kind]+60
	frames := make([]byte, size*len(b.held))
	prepare = func() {
		b.counter++
		b.Advance(b.now.Add(20 * time.Millisecond))
		for i := range b.held {
			h := &b.held[i]
			f := frame{kind: l.kind, number: session.Number(b.counter), Ref: h.Ref(), ticket: h.Ticket, ip: voice(ip, farEnd, h.Address)}
			if l.kind == kindUplink {
				voice(ip, h.Address, farEnd)
			}
			if f.put(frames[i*size:]); l.from == 0 {
				b.phones.Packet(b.toNode(), b.ciphers[i], b.header(i, radio.KindPacket), f.number, ip)
			}
		}
	}
	return prepare, func() {
		b.hear()
		for i := 0; l.from != 0 && i < len(b.held); i++ {
			b.Path.Frame(l.from, frames[i*size:][:size], 0)
		}
		b.Flush()
	}
}

func TestSettledSessionsAllocateNothing(t *testing.T) {
	const sessions, runs = 100, 50
	for _, l := range legs {
		b := newBench(l.at, sessions, serving.Serving)
		prepare, forward := b.rounds(l)
		if allocations := testing.AllocsPerRun(runs, func() { prepare(); forward() }); allocations != 0 {
			t.Errorf("%s: %v allocations for %d frames", l.name, allocations, sessions)
		}
		if got := b.counters[l.carried]; got != sessions*(runs+1) {
			t.Errorf("%s: %d frames were carried", l.name, got)
		}
	}
}

// BenchmarkFrame times a 60-byte voice frame through the Path alone, without the mesh or the socket.
func BenchmarkFrame(b *testing.B) {
	for _, sessions := range []int{1000, 25_000} {
		for _, l := range legs {
			b.Run(fmt.Sprintf("%s/%d", l.name, sessions), func(b *testing.B) {
				path := newBench(l.at, sessions, serving.Serving)
				prepare, forward := path.rounds(l)
				for b.Loop() {
					b.StopTimer()
					prepare()
					b.StartTimer()
					forward()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(path.counters[l.carried]), "ns/frame")
			})
		}
	}
}

// reactions counts everything that a Path can do about a message.
func (b *bench) reactions() uint64 {
	n := uint64(b.frames + b.datagrams + b.signals)
	for _, c := range b.counters {
		n += c
	}
	return n
}

func TestEachSignalInEachPhaseIsAnsweredOrCounted(t *testing.T) {
	pass := radio.Pass{Ticket: ticketKey.Ticket(2, federationtest.Plane.Shard()), Voucher: new(session.VoucherKey).Vouch(2, session.Spend{})}
	for phase := serving.Staged; phase <= serving.Surrendered; phase++ {
		for _, leaseEnd := range []mono.Time{0, mono.Never} {
			for _, m := range []wire.Coder{
				&radio.Activate{Pass: pass}, &radio.Activate{Pass: radio.Pass{Ticket: session.Ticket{9}}},
				&radio.Heard{Target: 3}, &radio.Heard{Target: 999}, &radio.Here{Paged: true}, &radio.Leave{},
				&radio.Submit{ID: 1, Kind: session.UsageCall}, &radio.Submit{Kind: session.UsageMetered},
				&radio.Status{}, &radio.Release{}, &radio.Surrendered{}, &radio.Saved{}, &radio.Denied{},
				&radio.Restarted{}, &radio.Live{},
			} {
				b := newBench(federationtest.Plane, 1, phase)
				b.SetLease(home, leaseEnd)
				before := b.reactions()
				b.counter++
				b.phones.Signal(b.toNode(), b.ciphers[0], b.header(0, radio.KindSignal), m)
				b.hear()
				if b.Flush(); b.reactions() == before {
					t.Errorf("%T%+[1]v vanishes while %v, with a lease until %d", m, phase, leaseEnd)
				}
			}
		}
	}
}

// FuzzFrame sends any frame from every kind of node. Whatever parses is written back the same,
// and a plane that does not own the session gets nothing through its anchor.
func FuzzFrame(f *testing.F) {
	h := newBench(federationtest.Plane, 1, serving.Serving).held[0]
	for kind := range frameKinds {
		for _, ip := range []session.Packet{nil, voice(make([]byte, 20), h.Address, farEnd), voice(make([]byte, 20), farEnd, h.Address)} {
			sample := frame{kind: kind, number: 1, Ref: h.Ref(), ticket: h.Ticket, ip: ip}
			data := make([]byte, sample.size())
			sample.put(data)
			f.Add(data)
			f.Add(append(binary.BigEndian.AppendUint32([]byte{handedMark}, uint32(federationtest.Gateway.Shard())), data...))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed frame
		if parsed.parse(data) {
			again := make([]byte, parsed.size())
			if parsed.put(again); !slices.Equal(again, data) {
				t.Fatalf("%x came back as %x", data, again)
			}
		}
		ground := newBench(federationtest.Ground, 1, serving.Serving)
		ground.Prefetch(nil, [][]byte{data})
		if ground.Path.Frame(federationtest.Other, data, 0); ground.frames > 0 {
			t.Fatal("the anchor has passed on a stranger's frame")
		}
		for phase := serving.Staged; phase <= serving.Surrendered; phase++ {
			plane := newBench(federationtest.Plane, 1, phase)
			for _, from := range small.Nodes() {
				plane.Path.Frame(from, data, 0)
				ground.Path.Frame(from, data, 0)
			}
		}
	})
}

// FuzzRadio sends any datagram. With no key, it gets no packet carried.
func FuzzRadio(f *testing.F) {
	b := newBench(federationtest.Plane, 1, serving.Serving)
	b.counter++
	b.phones.Clear(b.toNode(), &radio.Resume{Held: b.held[0].Ref()})
	b.phones.Clear(b.toNode(), &radio.Attach{SUCI: []byte{1}})
	b.phones.Packet(b.toNode(), radio.NewCipher(session.Key{9}), b.header(0, radio.KindPacket), 1, voice(make([]byte, 20), b.held[0].Address, farEnd))
	b.phones.Flush()
	f.Add(b.air.bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		b := newBench(federationtest.Plane, 1, serving.Serving)
		b.Prefetch([]udp.Datagram{{Data: data}}, nil)
		if b.Radio(udp.Datagram{From: phones, Data: slices.Clone(data)}); b.frames > 0 {
			t.Fatal("a forged packet was carried")
		}
	})
}

func TestAnAnchorTakesOnlyTheSessionsOwnSourceAddress(t *testing.T) {
	b := newBench(federationtest.Ground, 2, serving.Serving)
	h, other := b.held[0], b.held[1].Address
	for source, want := range map[session.Address]int{h.Address: 1, other: 0, farEnd: 0, 0: 0} {
		f := frame{kind: kindUplink, Ref: h.Ref(), ticket: h.Ticket, ip: voice(make([]byte, 20), source, farEnd)}
		data, before := make([]byte, f.size()), b.frames
		f.put(data)
		if b.Path.Frame(federationtest.Plane, data, 0); b.frames-before != want {
			t.Errorf("from %v, %d packets were passed on", source, b.frames-before)
		}
	}
}
