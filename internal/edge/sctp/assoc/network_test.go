package assoc

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
)

var seeds = flag.Int("seeds", 100, "how many networks to play")

// checkCounts compares an association's running sums with what they stand for.
func checkCounts(t testing.TB, a *Association) {
	t.Helper()
	var queued, flight, losses, held int
	for i, c := range a.out.chunks {
		queued += cost(c.data)
		if i < a.out.sent && c.fate == inFlight {
			flight += cost(c.data)
		} else if c.fate == lost {
			losses++
		}
	}
	for _, f := range a.in.early {
		held += cost(f.data)
	}
	for _, m := range a.in.inbox {
		held += cost(m.Data)
	}
	if got, want := [...]int{a.out.queued, a.out.flight, a.out.losses, a.in.held}, [...]int{queued, flight, losses, held}; got != want {
		t.Fatalf("queued, flight, losses and held are %v, and should be %v", got, want)
	}
}

// message is the i-th that either end writes.
func message(i int) Message {
	size := []int{1, 90, 90, 1300, 5000}[i%5]
	if i%23 == 22 {
		size = MaxMessage
	}
	return Message{uint16(i % MaxStreams), uint32(i), bytes.Repeat(fmt.Append(nil, i), size)[:size]}
}

// host is one end of a simulated network, and the program that uses it.
type host struct {
	way      netip.AddrPort
	admit    func(netip.Addr) bool
	endpoint *Endpoint
	skew     time.Duration // of its clock
	progress
	readsFrom mono.Time
	arrivals  []flying

	memory       records.Heap
	keptProgress progress // as of its last commit
}

type progress struct{ written, read int }

type flying struct {
	at     mono.Time
	packet []byte
}

// network loses, repeats and reorders packets. Either host may be taken over before or after any turn's packets leave.
type network struct {
	*testing.T
	dice                     *rand.Rand
	now                      mono.Time
	loss, repeats, takeovers float64
	delay, jitter            time.Duration
	messages                 int
}

func (n *network) chance(p float64) bool { return n.dice.Float64() < p }

// turn returns when the host's next is due.
func (n *network) turn(h, other *host) mono.Time {
	now := n.now.Add(h.skew)
	busy := len(h.arrivals) > 0 && h.arrivals[0].at <= n.now
	for ; len(h.arrivals) > 0 && h.arrivals[0].at <= n.now; h.arrivals = h.arrivals[1:] {
		h.endpoint.Receive(now, other.way, h.arrivals[0].packet, h.admit)
	}
	all := slices.Clone(h.endpoint.Associations())
	for _, a := range all {
		n.use(h, a)
	}
	var out [][]byte
	next := h.endpoint.Flush(now, func(_ netip.AddrPort, packet []byte) { out = append(out, slices.Clone(packet)) })
	for _, a := range all {
		if checkCounts(n, a); a.Err() != nil {
			n.Fatalf("after %v the association of %v ended: %v", n.now.Sub(start), h.way, a.Err())
		}
	}
	dies := busy && n.chance(n.takeovers)
	if dies && n.chance(0.5) { // before its mirror has the turn
		out = nil
	} else {
		h.endpoint.store.Commit()
		h.keptProgress = h.progress
	}
	if dies {
		out, next = out[:n.dice.IntN(len(out)+1)], now
	}
	next = min(next, now.Add(time.Second)).Add(-h.skew)
	for _, packet := range out {
		n.send(other, packet)
	}
	if dies {
		n.takeOver(h)
	}
	return next
}

func (n *network) takeOver(h *host) {
	store, skew := records.Open(&h.memory), time.Duration(n.dice.Int64N(int64(time.Hour)))
	store.SetClock(records.Clock(-skew))
	h.skew, h.progress = skew, h.keptProgress
	if h.endpoint = Resume(n.now.Add(skew), store); h.endpoint == nil {
		n.Fatal("the records are damaged")
	}
}

func (n *network) use(h *host, a *Association) {
	for ; h.written < n.messages; h.written++ {
		if err := a.Write(message(h.written)); errors.Is(err, ErrFull) || errors.Is(err, ErrNotReady) {
			break
		} else if err != nil {
			n.Fatal(err)
		}
	}
	for ; n.now >= h.readsFrom; h.read++ {
		got, ok := a.Read()
		if !ok {
			break
		}
		if want := message(h.read); got.Stream != want.Stream || got.PPID != want.PPID || !bytes.Equal(got.Data, want.Data) {
			n.Fatalf("message %d came as %d, with %d bytes", h.read, got.PPID, len(got.Data))
		}
	}
}

func (n *network) send(to *host, packet []byte) {
	if len(packet) > mtu {
		n.Fatalf("a packet has %d bytes", len(packet))
	}
	for again := !n.chance(n.loss); again; again = n.chance(n.repeats) {
		at := n.now.Add(n.delay + time.Duration(n.dice.Int64N(int64(n.jitter)+1))).Add(time.Millisecond)
		at -= at % mono.Time(time.Millisecond) // a host takes a turn each millisecond
		i := len(to.arrivals)
		for i > 0 && to.arrivals[i-1].at > at {
			i--
		}
		to.arrivals = slices.Insert(to.arrivals, i, flying{at, packet})
	}
}

// play has both ends write their messages, and returns how long it took until both had read all. The edge reads none during pause.
func (n *network) play(pause time.Duration) time.Duration {
	n.now = start
	edge := &host{way: edgeWay, admit: anybody, endpoint: NewEndpoint(start, edgePort, [32]byte{1}, patience), readsFrom: start.Add(pause)}
	gnb := &host{way: gnbWay, endpoint: NewEndpoint(start, gnbPort, [32]byte{2, byte(n.dice.Uint32())}, patience)}
	for _, h := range []*host{edge, gnb} {
		h.endpoint.Keep(records.Open(&h.memory))
		h.endpoint.store.Commit()
	}
	gnb.endpoint.Dial(start, netip.AddrPortFrom(edgeWay.Addr(), edgePort), 0)
	for edge.read < n.messages || gnb.read < n.messages {
		next := min(n.turn(gnb, edge), n.turn(edge, gnb))
		for _, h := range []*host{edge, gnb} {
			if len(h.arrivals) > 0 {
				next = min(next, h.arrivals[0].at)
			}
		}
		if n.now = next; n.now.Sub(start) > 5*time.Minute {
			n.Fatalf("the edge has read %d and the gNB %d, of %d", edge.read, gnb.read, n.messages)
		}
	}
	return n.now.Sub(start)
}

func TestEveryMessageArrivesOnceAndInOrderThroughLossAndTakeovers(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 0))
			some := func(most float64) float64 { return most * dice.Float64() * float64(dice.IntN(2)) }
			n := &network{
				T: t, dice: dice, loss: some(0.15), repeats: some(0.1), takeovers: some(0.1), messages: 30 + dice.IntN(50),
				delay: time.Duration(some(50e6)), jitter: time.Duration(some(20e6)),
			}
			n.play(0)
		})
	}
}

func TestAReaderThatPausesLosesNothingAndIsServedAtOnce(t *testing.T) {
	const pause = 2 * patience
	n := &network{T: t, dice: rand.New(rand.NewPCG(1, 0)), messages: 700}
	if took := n.play(pause); took > pause+2*time.Second {
		t.Errorf("it took %v", took)
	}
}

// BenchmarkMessage is the work of both ends for a message of a handover's size, in turns of 16. Both keep records.
func BenchmarkMessage(b *testing.B) {
	edge, gnb := NewEndpoint(start, edgePort, [32]byte{1}, patience), NewEndpoint(start, gnbPort, [32]byte{2}, patience)
	edge.Keep(records.Open(new(records.Heap)))
	gnb.Keep(records.Open(new(records.Heap)))
	exchange := func() {
		defer edge.store.Commit()
		defer gnb.store.Commit()
		gnb.Flush(start, func(_ netip.AddrPort, packet []byte) { edge.Receive(start, gnbWay, packet, anybody) })
		edge.Flush(start, func(_ netip.AddrPort, packet []byte) { gnb.Receive(start, edgeWay, packet, nil) })
	}
	writer := gnb.Dial(start, netip.AddrPortFrom(edgeWay.Addr(), edgePort), 0)
	for writer.IsDialling() {
		exchange()
	}
	reader, m := edge.Associations()[0], Message{Data: make([]byte, 150)}
	for i := 1; b.Loop(); i++ {
		if err := writer.Write(m); err != nil {
			b.Fatal(err)
		}
		for more := i%16 == 0; more; _, more = reader.Read() {
			exchange()
		}
	}
}
