package mesh

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

var filler = func() []byte {
	b := make([]byte, MaxMessage+256)
	for i := range b {
		b[i] = byte(i * i >> 7)
	}
	return b
}()

// numbered returns a message whose every byte depends on its number.
func numbered(number, size int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(number)), filler[number%256:][:size-4]...)
}

// collect records the numbers of the messages that reach d, and checks their content.
func collect(d *node) *[]int {
	var numbers []int
	d.onMessage = func(_ session.NodeID, msg []byte) {
		number := int(binary.BigEndian.Uint32(msg))
		if !bytes.Equal(msg, numbered(number, len(msg))) {
			d.net.t.Errorf("message %d is damaged", number)
		}
		numbers = append(numbers, number)
	}
	return &numbers
}

func pair(t testing.TB, seed uint64) (n *network, plane, ground *node) {
	n = newNetwork(t, seed, 1, 1)
	return n, n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
}

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n, a, b := pair(t, seed)
		n.loss = []float64{0, 0.03, 0.15}[seed%3]
		n.tap = func(_, to session.NodeID, data []byte) { // copies that overtake, or trail
			if n.rand.IntN(20) == 0 {
				n.after(time.Duration(n.rand.IntN(60))*ms, func() { n.nodes[to].arrive(data) })
			}
		}
		got := collect(b)
		const count = 400
		for i := range count {
			size := []int{4, 100, maxSegment, maxSegment + 1, 2 * maxSegment, 4 + n.rand.IntN(20_000)}[n.rand.IntN(6)]
			if i == 101 {
				size = MaxMessage
			}
			a.send(b, Lane(i%2), numbered(i, size))
			n.run(time.Duration(n.rand.IntN(5)) * ms)
		}
		n.until(time.Minute, "delivery", func() bool { return len(*got) == count })
		next := [lanes]int{0, 1}
		for _, number := range *got {
			if number != next[number%2] {
				t.Fatalf("seed %d: message %d came in place of %d", seed, number, next[number%2])
			}
			next[number%2] += 2
		}
		n.until(time.Second, "the last ack", func() bool { return a.queuedBytes == 0 })
		if seed%3 == 0 && a.count[segmentsResent] > 2000 {
			t.Errorf("seed %d: %d segments were resent with no loss", seed, a.count[segmentsResent])
		}
	}
}

func TestAnEmptyMessageArrives(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	var sizes []int
	b.onMessage = func(_ session.NodeID, msg []byte) { sizes = append(sizes, len(msg)) }
	a.send(b, Urgent, nil)
	a.send(b, Urgent, []byte{1})
	if n.run(time.Second); len(sizes) != 2 || sizes[0] != 0 || sizes[1] != 1 {
		t.Errorf("got messages of sizes %v", sizes)
	}
}

// saturate keeps a's Bulk lane to b full, and returns a count of the bytes that have arrived.
func saturate(n *network, a, b *node) *int {
	received, msg := 0, make([]byte, 64<<10)
	b.onMessage = func(_ session.NodeID, got []byte) { received += len(got) }
	n.every(5*ms, func() {
		for a.Backlog(b.id, Bulk) < 16<<20 {
			a.send(b, Bulk, msg)
		}
	})
	return &received
}

func TestThroughputInSimulatedTime(t *testing.T) {
	cases := []struct {
		name   string
		oneWay time.Duration
		loss   float64
		span   time.Duration
		least  float64 // MB/s, from a standing start
	}{
		{"local", 0, 0, 500 * ms, 100},
		{"feeder", 25 * ms, 0, 1500 * ms, 20},
		{"long and lossy", 100 * ms, 0.03, 6 * time.Second, 3},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n, a, b := pair(t, 1)
			n.feeder, n.loss = c.oneWay, c.loss
			received := saturate(n, a, b)
			n.run(c.span)
			rate := float64(*received) / 1e6 / c.span.Seconds()
			t.Logf("%.1f MB/s, %d of %d datagrams resent", rate, a.count[segmentsResent], a.count[datagramsSent])
			if rate < c.least {
				t.Errorf("that is below %v", c.least)
			}
		})
	}
}

// Bug 89. Each of the two gets a turn every 50 ms, and reads its datagrams 100 ms later still. A shard's log under load takes some 300 kB/s.
func TestReplicasThatAreShortOfProcessorTimeStillPassTheirLog(t *testing.T) {
	const turn, span = 50 * ms, 10 * time.Second
	n := newNetwork(t, 1, 1, 1)
	a, b := n.node(n.planes[0], 0), n.node(n.planes[0], 1)
	n.run(time.Second)
	n.link(n.planes[0], n.planes[0]).extra = 100 * ms
	n.every(turn, func() { a.hostStalledUntil, b.hostStalledUntil = n.now.Add(turn-ms/2), n.now.Add(turn-ms/2) })
	received := saturate(n, a, b)
	n.run(span)
	if rate := float64(*received) / 1e6 / span.Seconds(); rate < 0.5 {
		t.Errorf("%.2f MB/s passed", rate)
	}
}

// Bug 810. A whole footprint in calls logs some 5 MB/s in a storm, and a replica whose log lags loses its forwarding lease.
func TestReplicasThatAreBehindWithTheirPacketsStillPassAFootprintsLog(t *testing.T) {
	const turn, span = 12 * ms, 2 * time.Second
	for _, behind := range [][2]time.Duration{{0, 120 * ms}, {120 * ms, 0}, {120 * ms, 120 * ms}} {
		n := newNetwork(t, 1, 1, 1)
		a, b := n.node(n.planes[0], 0), n.node(n.planes[0], 1)
		n.run(time.Second)
		n.every(turn, func() {
			a.behind, b.behind = min(a.behind+turn/4, behind[0]), min(b.behind+turn/4, behind[1])
			a.hostStalledUntil, b.hostStalledUntil = n.now.Add(turn-ms/2), n.now.Add(turn-ms/2)
		})
		received := saturate(n, a, b)
		n.run(span / 4)
		*received = 0
		n.run(span)
		rate := float64(*received) / 1e6 / span.Seconds()
		t.Logf("%v: %.1f MB/s, %d of %d datagrams resent", behind, rate, a.count[segmentsResent], a.count[datagramsSent])
		if rate < 7 {
			t.Error("that is too little")
		}
	}
}

func TestBulkDoesNotHoldUpFramesOnAThinLink(t *testing.T) {
	cases := []struct {
		name           string
		oneWay, queue  time.Duration
		senders        int
		loss           float64
		mostAddedDelay time.Duration
	}{
		{"one sender", 25 * ms, 100 * ms, 1, 0, 40 * ms},
		{"three senders", 25 * ms, 100 * ms, 3, 0, 45 * ms},
		{"deep queue", 25 * ms, time.Second, 3, 0.01, 45 * ms},
		{"long", 100 * ms, 200 * ms, 1, 0.03, 90 * ms},
		{"shallow queue", 25 * ms, 5 * ms, 1, 0, 10 * ms},
	}
	for _, k := range cases {
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			n, _, _ := pair(t, 1)
			n.feeder, n.loss = k.oneWay, k.loss
			link := n.link(n.planes[0], n.grounds[0])
			link.bitsPerS, link.queue = 20e6, k.queue
			c := newCalls(n)
			c.dial(n.planes[0], n.grounds[0], 30, 3)
			c.settle()
			var received []*int
			for r := range k.senders {
				received = append(received, saturate(n, n.node(n.planes[0], r), n.node(n.grounds[0], r)))
			}
			const span = 25 * time.Second // long enough for the base delay to be renewed twice
			n.run(span)
			var total float64
			var sent, heard int
			for _, bytes := range received {
				total += float64(*bytes) * 8 / 1e6 / span.Seconds()
			}
			for _, l := range c.legs {
				sent, heard = sent+l.sent, heard+l.heard
			}
			lost := 1 - float64(heard)/float64(sent)
			t.Logf("%.1f Mbit/s; frames were up to %v late and %.1f%% were lost", total, (c.slowest - k.oneWay).Round(ms), 100*lost)
			if total < 10 || c.slowest > k.oneWay+k.mostAddedDelay || lost > k.loss+0.02 {
				t.Error("too slow, too late or too lossy")
			}
		})
	}
}

func TestUrgentDoesNotWaitBehindBulk(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	link := n.link(n.planes[0], n.grounds[0])
	link.bitsPerS, link.queue = 20e6, 100*ms
	saturate(n, a, b)
	n.run(2 * time.Second)
	for range 50 {
		var arrived bool
		b.onMessage = func(_ session.NodeID, msg []byte) { arrived = arrived || len(msg) == 3000 }
		a.send(b, Urgent, make([]byte, 3000))
		n.until(55*ms, "an urgent message", func() bool { return arrived })
	}
}

func TestBulkRecoversWhenTheLinkGetsSlower(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	link := n.link(n.planes[0], n.grounds[0])
	link.bitsPerS, link.queue = 20e6, 100*ms
	received := saturate(n, a, b)
	n.run(2 * time.Second)
	n.feeder = 60 * ms
	n.run(5 * time.Second)
	*received = 0
	if n.run(2 * time.Second); *received < 2<<20 {
		t.Errorf("%d bytes in two seconds", *received)
	}
}

func TestMessagesOutlastAShortCutButNotALongOne(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	got := collect(b)
	a.send(b, Bulk, numbered(0, 1<<20))
	n.run(200 * ms)
	n.cut(n.planes, n.grounds, true)
	n.run(time.Second)
	n.cut(n.planes, n.grounds, false)
	n.until(2*time.Second, "delivery after a short cut", func() bool { return len(*got) == 1 })

	a.send(b, Bulk, numbered(1, MaxMessage))
	a.send(b, Bulk, numbered(2, 100))
	n.run(30 * ms)
	n.cut(n.planes, n.grounds, true)
	n.run(3 * time.Second)
	if a.queuedBytes != 0 || a.count[messagesDropped] != 2 {
		t.Errorf("%d bytes are still queued, and %d messages were dropped", a.queuedBytes, a.count[messagesDropped])
	}
	a.send(b, Bulk, numbered(3, 5000))
	n.run(500 * ms)
	n.cut(n.planes, n.grounds, false)
	if n.run(time.Second); len(*got) != 2 || (*got)[1] != 3 {
		t.Errorf("got messages %v, want 0 and 3", *got)
	}
}

func TestEitherEndMayRestartInMidMessage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, a, b := pair(t, seed)
		got := collect(b)
		a.send(b, Bulk, numbered(0, MaxMessage))
		n.run(300 * ms)
		[]*node{a, b}[seed/2].start(true)
		n.run(300 * ms)
		a.send(b, Bulk, numbered(1, 5000))
		if n.run(time.Second); len(*got) != 1 || (*got)[0] != 1 || a.queuedBytes != 0 {
			t.Errorf("seed %d: got messages %v, and %d bytes are queued", seed, *got, a.queuedBytes)
		}
	}
}

func TestQueuesAreBounded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 4)
	a, big := n.node(n.grounds[0], 0), make([]byte, MaxMessage)
	b := n.node(n.planes[0], 0)
	a.Send(n.now, b.id, Bulk, make([]byte, MaxMessage+1))
	a.Send(n.now, session.CoreID(99).Shard(0).Node(0), Bulk, nil)
	if a.count[messagesRefused] != 2 {
		t.Error("a message that is too long, or for nobody, was taken")
	}
	for range maxLaneMessages + 10 {
		a.Send(n.now, b.id, Urgent, nil)
	}
	for _, id := range n.topology.Nodes()[1:] {
		for range 10 {
			a.Send(n.now, id, Bulk, big)
		}
	}
	if a.Backlog(b.id, Bulk) != maxLaneBytes || a.queuedBytes != maxQueuedBytes || a.peer(b.id).streams.out[Urgent].waiting.len != maxLaneMessages {
		t.Errorf("%d bytes are queued", a.queuedBytes)
	}
	if a.Send(n.now, n.gateway, Urgent, big); a.Backlog(n.gateway, Urgent) == 0 {
		t.Error("Bulk left no room for Urgent")
	}
}

func TestAnUrgentBurstIsQuickYetDropsNoCallOnAThinLink(t *testing.T) {
	t.Parallel()
	for bitsPerS, limit := range map[int]time.Duration{0: 350 * ms, 5e6: 2800 * ms} { // the calls leave 3 Mbit/s
		n, a, b := pair(t, 1)
		link := n.link(n.planes[0], n.grounds[0])
		link.bitsPerS, link.queue = bitsPerS, 100*ms
		c := newCalls(n)
		c.dial(n.planes[0], n.grounds[0], 30, 3)
		c.settle()
		got := collect(b)
		for i := range 100 {
			a.send(b, Urgent, numbered(i, 10_000))
		}
		took := n.until(limit, "a megabyte", func() bool { return len(*got) == 100 })
		silence := c.longestSilence()
		t.Logf("%d bit/s: it took %v, and the longest silence was %v", bitsPerS, took, silence.Round(ms))
		if silence > 200*ms {
			t.Error("that is too long")
		}
	}
}

// A policer drops what is too much and delays nothing. Replicas of one shard may have one between their sites.
func TestBulkKeepsNearTheRateOfAPolicer(t *testing.T) {
	for _, far := range []bool{false, true} {
		for burst, bytesPerS := range map[int]int{8 << 10: 375_000, 16 << 10: 2_500_000, 256 << 10: 2_500_000} {
			t.Run(fmt.Sprint(far, burst), func(t *testing.T) {
				t.Parallel()
				n, b, a := pair(t, 1)
				if !far {
					b = n.node(a.id.Core(), 1)
				}
				link := n.link(a.id.Core(), b.id.Core())
				link.policer = &bucket{burst: burst, perSecond: bytesPerS}
				received := saturate(n, a, b)
				n.run(time.Second)
				link.bytes, *received = 0, 0
				n.run(5 * time.Second)
				t.Logf("%d bytes were offered, and %d came", link.bytes, *received)
				if *received < 5*bytesPerS/2 || link.bytes > 5*bytesPerS*5/2 {
					t.Error("that is under half of its rate, or far over it")
				}
			})
		}
	}
}
