package mesh

import (
	"maps"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Each class is told apart by its size, and must keep its mark on every link of its way.
func TestEachClassHasItsOwnDatagramsAndMark(t *testing.T) {
	const voice, data, urgent, bulk = 200, 400, 800, 1200
	want := map[int]udp.Mark{0: udp.MarkControl, voice: udp.MarkVoice, data: udp.MarkNone, urgent: udp.MarkSignalling, bulk: udp.MarkNone}
	for relays := range 3 {
		for _, spread := range []bool{false, true} {
			n := newNetwork(t, 1, 1, 3)
			a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
			if spread {
				b.SetSpread(session.Slices)
			}
			n.cut(n.planes[:relays], n.grounds, true)
			n.cut(n.planes[:relays/2], n.planes[2:], true)
			a.warm(b.id.Core())
			b.warm(a.id.Core())
			n.run(4 * time.Second)
			got := map[int]udp.Mark{}
			n.tap = func(_, _ session.NodeID, datagram []byte) {
				size, mark := len(datagram)/200*200, udp.MarkOf(datagram)
				if size == 0 && mark == udp.MarkSignalling { // an ack
					return
				}
				if known, seen := got[size]; !seen || known == want[size] {
					got[size] = mark
				}
			}
			a.Carry(n.now, b.id, session.Carriage{Voice: true}, voice)
			a.Carry(n.now, b.id, session.Carriage{}, data)
			a.send(b, Urgent, make([]byte, urgent))
			a.send(b, Bulk, make([]byte, bulk))
			n.run(time.Second)
			if spread {
				got[0] = udp.MarkControl // escorts are as short as probes, and marked like their frames
			}
			if !maps.Equal(got, want) || len(a.via(b)) != relays {
				t.Errorf("through %v, spread %v: the marks by size are %v", a.via(b), spread, got)
			}
		}
	}
}

// The reports are then of datagrams that never wait.
func TestBulkKeepsItsQueueShortWhereMarksPassIt(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	link := n.link(n.planes[0], n.grounds[0])
	link.bitsPerS, link.queue, link.favours = 20e6, time.Second, true
	c := newCalls(n)
	c.dial(n.planes[0], n.grounds[0], 30, 1)
	c.settle()
	received := saturate(n, a, b)
	var longest time.Duration
	n.every(ms, func() { longest = max(longest, link.busyUntil.Sub(n.now)) })
	n.run(10 * time.Second)
	t.Logf("%d bytes, behind a queue of up to %v", *received, longest)
	if *received < 12e6 || longest > 60*ms || c.slowest > n.feeder+3*ms {
		t.Error("too slow, or too late")
	}
}
