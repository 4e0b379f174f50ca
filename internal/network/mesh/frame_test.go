package mesh

import (
	"bytes"
	cryptorand "crypto/rand"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

func TestFramesAreBundledUntilFlush(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	var got, want [][]byte
	b.onFrame = func(from session.NodeID, frame []byte) {
		if from == a.id {
			got = append(got, slices.Clone(frame))
		}
	}
	send := func(size int) {
		want = append(want, filler[len(want)%256:][:size])
		a.frame(b.id, want[len(want)-1])
	}
	for range 32 { // these wait for the handshake
		send(80)
	}
	n.run(time.Second)
	counters := map[string]uint64{}
	if a.Counters(counters); counters["frames_sent"] != 32 || counters["frame_datagrams_sent"] != 2 {
		t.Errorf("counters: %v", counters)
	}
	for size := range MaxFrame + 1 {
		send(size)
	}
	a.frame(b.id, make([]byte, MaxFrame+1))
	a.frame(b.id, make([]byte, 5000))
	a.frame(session.CoreID(99).Shard(0).Node(0), []byte("nobody"))
	if n.run(time.Second); !slices.EqualFunc(got, want, bytes.Equal) || a.count[framesDropped] != 3 || MaxFrame < 1360 {
		t.Errorf("%d of %d frames arrived and %d were dropped", len(got), len(want), a.count[framesDropped])
	}
}

func TestFramesWaitForKeysOnlyBriefly(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	b.kill()
	for range 1000 {
		a.frame(b.id, make([]byte, MaxFrame))
	}
	if n.run(ms); len(a.peer(b.id).held) != maxHeld {
		t.Errorf("%d bundles are held", len(a.peer(b.id).held))
	}
	n.run(heldFor + ms)
	b.start(true)
	forbidDelivery(t, b)
	if n.run(time.Second); a.count[framesDropped] != 1000 || !a.usable(b) {
		t.Errorf("%d frames were dropped", a.count[framesDropped])
	}
}

// end is a Mesh whose datagrams pass through memory, with no delay and no allocation.
type end struct {
	*Mesh
	sent   [][udp.MaxPayload]byte
	sizes  []int
	frames int
	bytes  atomic.Int64
}

func (e *end) Send(_ netip.AddrPort, data []byte) {
	e.sent = slices.Grow(e.sent, 1)[:len(e.sent)+1]
	e.sizes = append(e.sizes, copy(e.sent[len(e.sent)-1][:], data))
}

func (e *end) Frame(mono.Time, session.NodeID, []byte) { e.frames++ }

func (e *end) Message(_ mono.Time, _ session.NodeID, msg []byte) { e.bytes.Add(int64(len(msg))) }

func (e *end) flushTo(now mono.Time, other *end) {
	e.Flush(now)
	for i, size := range e.sizes {
		other.Receive(now, udp.Datagram{Data: e.sent[i][:size]})
	}
	e.sent, e.sizes = e.sent[:0], e.sizes[:0]
}

// newEnds makes the first nodes of two cores. They send through out, or else through memory.
func newEnds(t testing.TB, topology *federation.Topology, out ...udp.Sender) (a, b *end) {
	authority, ends := must(pki.NewAuthority(cryptorand.Reader))(t), []*end{{}, {}}
	out = append(out, ends[0], ends[1])
	for i, e := range ends {
		credentials := must(authority.Issue(session.CoreID(i + 1).Shard(0).Node(0)))(t)
		e.Mesh = must(New(Config{Topology: topology, Credentials: credentials, Rand: cryptorand.Reader}, out[i], e))(t)
		e.SetReady(true)
	}
	return ends[0], ends[1]
}

// busyTurn returns a function that carries so many voice frames from one end to the other, a millisecond on.
func busyTurn(t testing.TB, frames int) (turn func(), receiver *end) {
	a, b := newEnds(t, testTopology(t, 2, 0))
	now := mono.Time(time.Hour)
	turn = func() {
		now = now.Add(ms)
		for range frames {
			copy(a.Mesh.Frame(now, b.self, 0, 84), filler)
		}
		a.flushTo(now, b)
		b.flushTo(now, a)
	}
	for range 100 {
		turn()
	}
	b.frames = 0
	return turn, b
}

func TestFramesAllocateNothing(t *testing.T) {
	turn, receiver := busyTurn(t, 50)
	allocations := testing.AllocsPerRun(1, func() {
		for range 1000 {
			turn()
		}
	})
	if allocations > 0 || receiver.frames != 2*1000*50 {
		t.Errorf("%v allocations for %d frames", allocations, receiver.frames)
	}
}

// BenchmarkFrames counts both ends: bundling, sealing, opening and delivery.
func BenchmarkFrames(b *testing.B) {
	for name, frames := range map[string]int{"alone": 1, "bundled": 160} {
		b.Run(name, func(b *testing.B) {
			turn, receiver := busyTurn(b, frames)
			for b.Loop() {
				turn()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(receiver.frames), "ns/frame")
		})
	}
}

// BenchmarkRelay counts what a relay does for one full datagram, without the socket.
func BenchmarkRelay(b *testing.B) {
	origin, relay := newEnds(b, testTopology(b, 3, 0))
	sealed := append(appendLinkHeader(nil, kindSealed, origin.self, 1), filler[:maxInner-linkHeader]...)
	origin.courier.send(session.CoreID(3).Shard(0).Node(0), path{relay.self}, sealed)
	for b.Loop() {
		relay.Receive(1, udp.Datagram{Data: origin.sent[0][:origin.sizes[0]]})
		relay.sent, relay.sizes = relay.sent[:0], relay.sizes[:0]
	}
	if int(relay.count[relayed]) != b.N {
		b.Fatalf("%d of %d were relayed", relay.count[relayed], b.N)
	}
}

func BenchmarkPick(b *testing.B) {
	a, _ := newEnds(b, testTopology(b, 6, 40))
	for i := 0; b.Loop(); i++ {
		a.Pick(1, session.CoreID(2+i&31).Shard(0), i&1)
	}
}

// BenchmarkHandshake counts both ends.
func BenchmarkHandshake(b *testing.B) {
	x, y := newEnds(b, testTopology(b, 2, 0))
	for now := mono.Time(time.Hour); b.Loop(); now = now.Add(time.Second) {
		x.Mesh.Frame(now, y.self, 0, 1)
		x.flushTo(now, y)
		y.flushTo(now, x)
		if !x.Reachable(y.self) {
			b.Fatal("no link")
		}
		x.forget(x.peer(y.self))
	}
}

// transfer sends so many MiB in messages over real sockets, between loops that turn every millisecond.
func transfer(t testing.TB, mebibytes int) {
	file, conns := testTopology(t, 2, 0).File, make([]*udp.Conn, 2)
	for i := range conns {
		conns[i] = must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0")))(t)
		file.Cores[i].Shards[0].Nodes[0].Address = conns[i].LocalAddr()
	}
	a, b := newEnds(t, must(federation.New(file))(t), conns[0], conns[1])
	deadline, closed := mono.Now().Add(time.Minute), make(chan error)
	loop := func(e *end, conn *udp.Conn, toSend int) {
		for now := mono.Now(); b.bytes.Load() < int64(mebibytes)<<20 && now < deadline; {
			for ; toSend > 0 && e.Backlog(b.self, Bulk) < 8<<20; toSend-- {
				e.Mesh.Send(now, b.self, Bulk, filler[:1<<20])
			}
			next := e.Flush(now)
			conn.Flush()
			batch := conn.Read(now.Add(ms), min(next, now.Add(10*ms)))
			now = mono.Now()
			for _, d := range batch {
				e.Receive(now, d)
			}
		}
		closed <- conn.Close()
	}
	go loop(a, conns[0], mebibytes)
	go loop(b, conns[1], 0)
	for range conns {
		if err := <-closed; err != nil {
			t.Error(err)
		}
	}
	if got := b.bytes.Load(); got != int64(mebibytes)<<20 {
		t.Errorf("%d bytes arrived", got)
	}
}

func TestMessagesCrossRealSockets(t *testing.T) { transfer(t, 8) }

func BenchmarkMessagesOverLoopback(b *testing.B) {
	b.SetBytes(64 << 20)
	for b.Loop() {
		transfer(b, 64)
	}
}
