package links

import (
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const ms = time.Millisecond

const (
	ground1 session.CoreID = iota + 1
	ground2
	plane1
	plane2
	gateway
)

var (
	defaults     = Rules{Radio: 4 * ms, Feeder: 25 * ms, Crosslink: 15 * ms, Terrestrial: 10 * ms, InPlane: 3 * ms}
	phoneAddress = netip.MustParseAddrPort("127.9.9.9:1")
)

func cores(ids ...session.CoreID) []session.CoreID { return ids }

// topology has two nodes in each core. The first of ground-1 is at first, if that is given.
func topology(t testing.TB, first ...netip.AddrPort) *federation.Topology {
	f := federation.File{Format: federation.Format, MCC: "001", MNC: "01", Lease: time.Minute, HomePublicKey: strings.Repeat("00", 32)}
	for i, kind := range []federation.Kind{federation.Ground, federation.Ground, federation.Plane, federation.Plane, federation.Gateway} {
		host := netip.AddrFrom4([4]byte{127, 0, 1, byte(i)})
		f.Cores = append(f.Cores, federation.Core{
			ID: session.CoreID(i + 1), Name: string(rune('a' + i)), Kind: kind,
			Pool:   federation.Pool{First: netip.AddrFrom4([4]byte{10, byte(i), 0, 1}), Size: 10},
			Shards: []federation.Shard{{Nodes: []federation.Node{{Address: netip.AddrPortFrom(host, 1)}, {Address: netip.AddrPortFrom(host, 2)}}}},
		})
	}
	for _, address := range first {
		f.Cores[0].Shards[0].Nodes[0].Address = address
	}
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return topology
}

// wire is a line to one core's first node, or to phones, from another's second.
type wire struct {
	*line
	from netip.AddrPort
}

func newWire(t testing.TB, rules Rules, from, to session.CoreID) wire {
	cfg, address := Config{Topology: topology(t), Rules: rules, Self: to.Shard(0).Node(0)}, phoneAddress
	if from != Phones {
		address = cfg.Topology.Node(from.Shard(0).Node(1)).Address
	}
	return wire{newLine(cfg), address}
}

func (w wire) send(at time.Duration, protocol byte, number, size int) {
	data := make([]byte, size)
	data[0] = protocol
	binary.BigEndian.PutUint32(data[1:], uint32(number))
	w.admit(mono.Time(at), udp.Datagram{From: w.from, Data: data})
}

// drain calls arrived for each datagram, at the moment that it is due.
func (w wire) drain(arrived func(at time.Duration, number int)) {
	for now := w.next(); now != mono.Never; now = w.next() {
		for _, d := range w.take(now) {
			arrived(time.Duration(now), int(binary.BigEndian.Uint32(d.Data[1:])))
		}
	}
}

const never = time.Duration(mono.Never)

func delayOf(t *testing.T, rules Rules, from, to session.CoreID, protocol byte) time.Duration {
	w := newWire(t, rules, from, to)
	w.send(0, protocol, 0, 10)
	return time.Duration(w.next())
}

func TestEachKindOfLinkHasItsDelay(t *testing.T) {
	lossy := Rules{Jitter: ms, Loss: 1}
	for _, k := range []struct {
		a, b     session.CoreID
		protocol byte
		want     time.Duration
	}{
		{Phones, plane1, udp.ProtocolRadio, 4 * ms},
		{Phones, ground1, udp.ProtocolRadio, 4 * ms},
		{gateway, plane1, udp.ProtocolRadio, 4 * ms}, // phones that share a gateway's socket
		{gateway, ground1, udp.ProtocolRadio, 4 * ms},
		{gateway, ground1, udp.ProtocolMesh, 0},
		{plane1, ground1, udp.ProtocolMesh, 25 * ms},
		{plane1, plane2, udp.ProtocolMesh, 15 * ms},
		{ground1, ground2, udp.ProtocolMesh, 10 * ms},
		{plane1, plane1, udp.ProtocolMesh, 3 * ms},
		{ground1, ground1, udp.ProtocolMesh, 0},
	} {
		if there, back := delayOf(t, defaults, k.a, k.b, k.protocol), delayOf(t, defaults, k.b, k.a, k.protocol); there != k.want || back != k.want {
			t.Errorf("cores %d and %d: %v and %v, want %v", k.a, k.b, there, back, k.want)
		}
		if got := delayOf(t, lossy, k.a, k.b, k.protocol); (got == 0) != (k.want == 0) || (got == never) != (k.want > 0) {
			t.Errorf("cores %d and %d with all lost: %v", k.a, k.b, got)
		}
	}
}

func TestCutsAndDegradesReachTheirLinksOnly(t *testing.T) {
	all := cores(ground1, ground2, plane1, plane2)
	rules := defaults
	rules.Cuts = []Cut{{A: cores(plane1), B: all}, {A: cores(plane2), B: cores(ground1), OneWay: true}}
	rules.Degrades = []Degrade{{A: cores(ground2), B: all, Delay: 100 * ms}, {A: cores(ground1), B: cores(ground2, Phones), Delay: 200 * ms}}
	text, err := json.Marshal(rules)
	var decoded Rules
	if err != nil || json.Unmarshal(text, &decoded) != nil || !reflect.DeepEqual(decoded, rules) {
		t.Fatalf("the rules did not survive JSON: %s, %v", text, err)
	}
	for _, k := range []struct {
		from, to session.CoreID
		protocol byte
		want     time.Duration
	}{
		{plane1, ground1, udp.ProtocolMesh, never},
		{plane2, plane1, udp.ProtocolMesh, never},
		{plane1, plane1, udp.ProtocolMesh, 3 * ms},
		{plane1, Phones, udp.ProtocolRadio, 4 * ms},
		{plane2, ground1, udp.ProtocolMesh, never},
		{ground1, plane2, udp.ProtocolMesh, 25 * ms},
		{plane2, ground2, udp.ProtocolMesh, 125 * ms},
		{ground2, ground2, udp.ProtocolMesh, 0},
		{ground2, ground1, udp.ProtocolMesh, 310 * ms},
		{gateway, ground1, udp.ProtocolRadio, 204 * ms},
		{ground1, gateway, udp.ProtocolRadio, 204 * ms},
		{ground1, gateway, udp.ProtocolMesh, 0},
	} {
		if got := delayOf(t, rules, k.from, k.to, k.protocol); got != k.want {
			t.Errorf("from core %d to %d: %v, want %v", k.from, k.to, got, k.want)
		}
	}
}

func TestJitterAndLossKeepTheOrder(t *testing.T) {
	rules := defaults
	rules.Jitter, rules.Loss = 5*ms, 0.1
	rules.Degrades = []Degrade{{A: cores(plane1), B: cores(ground1), Loss: 0.5}}
	w := newWire(t, rules, plane1, ground1)
	const count = 10_000
	for i := range count {
		w.send(time.Duration(i)*ms, udp.ProtocolMesh, i, 10)
	}
	arrived, last, least, most := 0, -1, never, time.Duration(0)
	w.drain(func(at time.Duration, number int) {
		if number <= last {
			t.Fatalf("%d came after %d", number, last)
		}
		delay := at - time.Duration(number)*ms
		arrived, last, least, most = arrived+1, number, min(least, delay), max(most, delay)
	})
	if arrived < 4300 || arrived > 4700 || int(w.lost) != count-arrived || least.Round(ms) != 25*ms || most.Round(ms) != 30*ms {
		t.Errorf("%d arrived, after %v to %v", arrived, least, most)
	}
}

func TestACapIsSharedOutAndItsQueueIsFinite(t *testing.T) {
	rules := defaults
	rules.Degrades = []Degrade{{A: cores(plane1), B: cores(ground1), RateBitsPerS: 20e6}, {A: cores(ground1), B: cores(plane1), RateBitsPerS: 90e6}}
	w := newWire(t, rules, plane1, ground1)
	const gap, size = 200 * time.Microsecond, 1250 - headerBytes // 50 Mbit/s, for one second
	for i := range 5000 {
		w.send(time.Duration(i)*gap, udp.ProtocolMesh, i, size)
	}
	arrived, most := 0, time.Duration(0)
	w.drain(func(at time.Duration, number int) { arrived, most = arrived+1, max(most, at-time.Duration(number)*gap) })
	// One of two nodes gets 10 Mbit/s: 1,000 datagrams, and 100 from the queue.
	if arrived < 1095 || arrived > 1105 || most > 25*ms+QueueTime+ms || int(w.overflowed) != 5000-arrived {
		t.Errorf("%d arrived, the slowest after %v", arrived, most)
	}
}

func TestALineAllocatesNothingOnceWarm(t *testing.T) {
	w, data, now := newWire(t, defaults, plane1, ground1), make([]byte, 700), mono.Time(0)
	turn := func() {
		now = now.Add(ms)
		for range 20 {
			w.admit(now, udp.Datagram{From: w.from, Data: data})
		}
		w.take(now)
	}
	for range 100 {
		turn()
	}
	if allocations := testing.AllocsPerRun(100, turn); allocations > 0 {
		t.Errorf("%v allocations a turn", allocations)
	}
}

type sent []int

func (s *sent) Send(_ netip.AddrPort, data []byte) {
	*s = append(*s, int(binary.BigEndian.Uint32(data)))
}

func TestTheTapeKeepsABoundedSampleOfTheWholeRecording(t *testing.T) {
	tape := tape{rand: rand.New(rand.NewPCG(1, 1))}
	for at := range 60_000 { // in milliseconds
		for range 10 {
			tape.note(mono.Time(at)*mono.Time(ms), phoneAddress, binary.BigEndian.AppendUint32(nil, uint32(at)))
		}
	}
	var got sent
	tape.rewind(0)
	for now := tape.next(); now != mono.Never; now = tape.next() {
		if before := len(got); !tape.play(now, &got) || tape.play(now, &got) || len(got) > before+playBatch {
			t.Fatal("the replay is not paced")
		}
	}
	if len(got) != maxKept {
		t.Errorf("%d were replayed", len(got))
	}
	var sixths [6]int
	for _, at := range got {
		sixths[at/10_000]++
	}
	for _, n := range sixths {
		if n < maxKept/7 {
			t.Fatalf("the sample is uneven: %v", sixths)
		}
	}
}

func listen(t testing.TB) *udp.Conn {
	conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := conn.Close(); err != nil {
			t.Error(err)
		}
	})
	return conn
}

// sockets returns the shaped sockets of ground-1 and plane-1, which knows ground-1 by its address.
func sockets(t testing.TB, rules Rules) (ground, plane *Socket) {
	conn := listen(t)
	shape := func(conn *udp.Conn, core session.CoreID, topology *federation.Topology) *Socket {
		return Shape(conn, Config{Topology: topology, Self: core.Shard(0).Node(0), Rules: rules})
	}
	ground, plane = shape(conn, ground1, topology(t)), shape(listen(t), plane1, topology(t))
	plane.SetTopology(topology(t, conn.LocalAddr()))
	return ground, plane
}

func TestAShapedSocket(t *testing.T) {
	ground, plane := sockets(t, defaults)
	var _ udp.Socket = plane
	send := func(text string) {
		ground.Send(plane.LocalAddr(), []byte(text))
		ground.Flush()
	}
	expect := func(text string, patience time.Duration) {
		t.Helper()
		var got string
		for _, d := range plane.Read(0, mono.Now().Add(patience)) {
			got += string(d.Data)
		}
		if got != text {
			t.Fatalf("got %q, want %q", got, text)
		}
	}
	ground.Record(true)
	ground.Read(0, 0)
	before := mono.Now()
	send("delayed")
	expect("delayed", time.Minute)
	if took := mono.Now().Sub(before); took < defaults.Feeder {
		t.Errorf("it took %v", took)
	}
	ground.Record(false)
	ground.Read(0, 0)

	cut := defaults
	cut.Cuts = []Cut{{A: cores(ground1), B: cores(plane1)}}
	plane.SetRules(cut)
	send("cut")
	expect("", 50*ms)

	plane.SetRules(Rules{})
	ground.Replay()
	ground.Read(0, 0)
	expect("delayed", time.Minute)

	plane.SetRules(defaults)
	go plane.Wake()
	expect("", time.Hour)
	counters := map[string]uint64{}
	ground.Counters(counters)
	if plane.Counters(counters); counters["links_cut"] != 1 || counters["links_replayed"] != 1 {
		t.Errorf("counters: %v", counters)
	}
}

// BenchmarkLateness reports how much later than its link's delay a datagram is read.
func BenchmarkLateness(b *testing.B) {
	for name, rules := range map[string]Rules{"none": {}, "default": defaults} {
		b.Run(name, func(b *testing.B) {
			ground, plane := sockets(b, rules)
			var late time.Duration
			for b.Loop() {
				ground.Send(plane.LocalAddr(), []byte("x"))
				due := mono.Now().Add(rules.Feeder)
				ground.Flush()
				for len(plane.Read(0, mono.Never)) == 0 {
				}
				late += mono.Now().Sub(due)
			}
			b.ReportMetric(float64(late)/float64(b.N), "late-ns/op")
		})
	}
}

func BenchmarkLine(b *testing.B) {
	rules := defaults
	rules.Jitter = ms
	w, data, now := newWire(b, rules, plane1, ground1), make([]byte, 700), mono.Time(0)
	for i := 0; b.Loop(); i++ {
		w.admit(now, udp.Datagram{From: w.from, Data: data})
		if i%50 == 0 {
			now = now.Add(ms)
			w.take(now)
		}
	}
}
