package links

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

const ms = time.Millisecond

const (
	phones session.CoreID = iota
	ground1
	ground2
	plane1
	plane2
	gateway
)

var (
	defaults     = Rules{Links: scenario.Links{Radio: 4 * ms, Feeder: 25 * ms, Crosslink: 15 * ms, Terrestrial: 10 * ms, InPlane: 3 * ms}}
	phoneAddress = netip.MustParseAddrPort("127.9.9.9:1")
)

var siteOf = scenario.Federation{Ground: 2}.SiteOf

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
	cfg, address := Config{Topology: topology(t), Rules: rules, Self: to.Shard(0).Node(0), SiteOf: siteOf}, phoneAddress
	if from != phones {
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
	lossy := Rules{Links: scenario.Links{Jitter: ms, Loss: scenario.Whole}}
	for _, k := range []struct {
		a, b     session.CoreID
		protocol byte
		want     time.Duration
	}{
		{phones, plane1, udp.ProtocolRadio, 4 * ms},
		{phones, ground1, udp.ProtocolRadio, 4 * ms},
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
	rules.Faults = []history.Fault{
		{Kind: history.Cut, A: cores(plane1), B: all},
		{Kind: history.Cut, A: cores(plane2), B: cores(ground1), OneWay: true},
		{Kind: history.Cut, A: cores(plane2), Phones: true, Reverse: true},
		{Kind: history.Degrade, A: cores(ground2), B: all, Delay: 100 * ms},
		{Kind: history.Degrade, A: cores(ground1), B: cores(ground2), Phones: true, Delay: 200 * ms},
	}
	for _, k := range []struct {
		from, to session.CoreID
		protocol byte
		want     time.Duration
	}{
		{plane1, ground1, udp.ProtocolMesh, never},
		{plane2, plane1, udp.ProtocolMesh, never},
		{plane1, plane1, udp.ProtocolMesh, 3 * ms},
		{plane1, phones, udp.ProtocolRadio, 4 * ms},
		{phones, plane2, udp.ProtocolRadio, never},
		{plane2, phones, udp.ProtocolRadio, 4 * ms},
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

func TestFaultsOfSingleNodesAndSites(t *testing.T) {
	spread := scenario.Federation{Ground: 3, Planes: 1, Spread: true}
	node := func(core session.CoreID, replica int) history.Party {
		id := core.Shard(0).Node(replica)
		return history.Party{Node: id, Site: spread.SiteOf(id)}
	}
	handsets, farEnds := history.Party{Role: history.OfPhones}, history.Party{Role: history.OfGateway}
	picked, all := []session.NodeID{node(1, 0).Node}, cores(1, 2, 3, 4)
	for name, k := range map[string]struct {
		fault history.Fault
		a, b  history.Party
		want  time.Duration
	}{
		"siblings at two sites":             {history.Fault{}, node(1, 0), node(1, 1), 10 * ms},
		"two cores at one site":             {history.Fault{}, node(1, 1), node(2, 0), 0},
		"a phone and its own site":          {history.Fault{}, handsets, node(2, 0), 4 * ms},
		"a phone and another site":          {history.Fault{}, handsets, node(2, 1), 14 * ms},
		"a far end and any site":            {history.Fault{}, farEnds, node(2, 1), 0},
		"the node and a plane":              {history.Fault{Nodes: picked, B: all}, node(1, 0), node(4, 0), never},
		"the node and its sibling":          {history.Fault{Nodes: picked, B: all}, node(1, 0), node(1, 1), 10 * ms},
		"its sibling and a plane":           {history.Fault{Nodes: picked, B: all}, node(1, 1), node(4, 0), 25 * ms},
		"all leaves out the gateways":       {history.Fault{Nodes: picked, B: all}, node(1, 0), farEnds, 0},
		"the node and the phones":           {history.Fault{Nodes: picked, Phones: true}, node(1, 0), handsets, never},
		"phones leaves out the gateways":    {history.Fault{Nodes: picked, Phones: true}, node(1, 0), farEnds, 0},
		"the node and the gateways":         {history.Fault{Nodes: picked, Gateways: true}, node(1, 0), farEnds, never},
		"gateway leaves out the phones":     {history.Fault{Nodes: picked, Gateways: true}, node(1, 0), handsets, 4 * ms},
		"a site and its siblings elsewhere": {history.Fault{SitesA: []int{1}, B: all}, node(1, 0), node(1, 1), never},
		"inside the site":                   {history.Fault{SitesA: []int{1}, B: all}, node(1, 0), node(3, 1), 0},
		"outside the site":                  {history.Fault{A: all, SitesB: []int{1}}, node(1, 1), node(1, 2), 10 * ms},
	} {
		k.fault.Kind = history.Cut
		rules := Rules{defaults.Links, []history.Fault{k.fault}}
		for _, c := range []condition{rules.between(k.a, k.b), rules.between(k.b, k.a)} {
			if c.cut != (k.want == never) || !c.cut && c.delay != k.want {
				t.Errorf("%s: %+v, want %v", name, c, k.want)
			}
		}
	}
}

func TestAStallHoldsItsLinksAndThenDeliversInOrder(t *testing.T) {
	stalled, sender := defaults, plane1.Shard(0).Node(1)
	stalled.Faults = []history.Fault{{Kind: history.Stall, Nodes: []session.NodeID{ground1.Shard(0).Node(0)}, Peers: []session.NodeID{sender}}}
	if got := delayOf(t, stalled, plane2, ground1, udp.ProtocolMesh); got != 25*ms {
		t.Errorf("another link took %v", got)
	}
	w := newWire(t, stalled, plane1, ground1)
	w.send(0, udp.ProtocolMesh, 0, 10)
	w.send(100*ms, udp.ProtocolMesh, 1, 10)
	w.send(490*ms, udp.ProtocolMesh, 2, 10)
	if w.next() != mono.Never {
		t.Fatal("a stalled link delivers")
	}
	w.configure(mono.Time(500*ms), topology(t), &defaults)
	w.send(501*ms, udp.ProtocolMesh, 3, 10)
	var times []time.Duration
	w.drain(func(at time.Duration, number int) {
		if number != len(times) {
			t.Errorf("%d came in place %d", number, len(times))
		}
		times = append(times, at)
	})
	if want := []time.Duration{500 * ms, 500 * ms, 515 * ms, 526 * ms}; !slices.Equal(times, want) {
		t.Errorf("they came at %v, want %v", times, want)
	}
}

func TestANodeCountsWhatItSendsAndWhatCrowdsSendIt(t *testing.T) {
	w, top := newWire(t, defaults, gateway, plane1), topology(t)
	send := func(to session.CoreID, protocol byte, size int) {
		w.countSent(top.Node(to.Shard(0).Node(1)).Address, append([]byte{protocol}, make([]byte, size-1)...))
	}
	w.send(0, udp.ProtocolRadio, 0, 10)
	send(gateway, udp.ProtocolRadio, 200)
	send(ground1, udp.ProtocolMesh, 30)
	send(plane2, udp.ProtocolMesh, 40)
	w.from = top.Node(ground1.Shard(0).Node(1)).Address
	w.send(0, udp.ProtocolMesh, 0, 1000)
	if want := [kinds]uint64{radio: 210, feeder: 30, crosslink: 40}; w.bytes != want {
		t.Errorf("counted %v, want %v", w.bytes, want)
	}
}

func TestAReorderingLinkLetsTheRestPass(t *testing.T) {
	rules := defaults
	rules.Jitter = 0
	rules.Faults = []history.Fault{{Kind: history.Degrade, A: cores(plane1), B: cores(ground1), Reorder: 0.05}}
	w := newWire(t, rules, plane1, ground1)
	const count = 10_000
	for i := range count {
		w.send(time.Duration(i)*ms, udp.ProtocolMesh, i, 10)
	}
	delays := map[time.Duration]int{}
	w.drain(func(at time.Duration, number int) { delays[at-time.Duration(number)*ms]++ })
	if late := delays[25*ms+history.StraggleBy]; late < 400 || late > 600 || delays[25*ms] != count-late {
		t.Errorf("delays: %v", delays)
	}
}

func TestJitterAndLossKeepTheOrder(t *testing.T) {
	rules := defaults
	rules.Jitter, rules.Loss = 5*ms, scenario.Whole/10
	rules.Faults = []history.Fault{{Kind: history.Degrade, A: cores(plane1), B: cores(ground1), Loss: 0.5}}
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
	rules.Faults = []history.Fault{
		{Kind: history.Degrade, A: cores(plane1), B: cores(ground1), RateBitsPerS: 20e6},
		{Kind: history.Degrade, A: cores(ground1), B: cores(plane1), RateBitsPerS: 90e6},
	}
	w := newWire(t, rules, plane1, ground1)
	const gap, size = 200 * time.Microsecond, 1250 - headerBytes // 50 Mbit/s, for one second
	for i := range 5000 {
		w.send(time.Duration(i)*gap, udp.ProtocolMesh, i, size)
	}
	arrived, most := 0, time.Duration(0)
	w.drain(func(at time.Duration, number int) { arrived, most = arrived+1, max(most, at-time.Duration(number)*gap) })
	// One of two nodes gets 10 Mbit/s: 1,000 datagrams, and 100 from the queue.
	if arrived < 1095 || arrived > 1105 || most > 25*ms+history.QueueTime+ms || int(w.overflowed) != 5000-arrived {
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
		return Shape(conn, Config{Topology: topology, Self: core.Shard(0).Node(0), SiteOf: siteOf, Rules: rules})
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
	cut.Faults = []history.Fault{{Kind: history.Cut, A: cores(ground1), B: cores(plane1)}}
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
