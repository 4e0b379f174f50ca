package mesh

import (
	"fmt"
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
		n := newNetwork(t, 1, 1, 3)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		n.cut(n.planes[:relays], n.grounds, true)
		n.cut(n.planes[:relays/2], n.planes[2:], true)
		a.warm(b.id.Core())
		b.warm(a.id.Core())
		n.run(4 * time.Second)
		got := map[int]udp.Mark{}
		n.tap = func(from, to session.NodeID, datagram []byte) {
			size, mark := len(datagram)/200*200, udp.MarkOf(datagram)
			if size == 0 && mark == udp.MarkSignalling || n.link(from.Core(), to.Core()).cut { // an ack, or a probe that tries going unmarked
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
		if !maps.Equal(got, want) || len(a.via(b)) != relays {
			t.Errorf("through %v: the marks by size are %v", a.via(b), got)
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

// Marked datagrams overtake the data by more than a second, and by more than a replay window holds.
func TestDataArrivesBehindALongQueueThatMarksPass(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	link := n.link(n.planes[0], n.grounds[0])
	link.bitsPerS, link.queue, link.favours = 100e6, 3*time.Second, true
	var data int
	b.onFrame = func(_ session.NodeID, frame []byte) { data += int(frame[0]) }
	n.every(ms, func() {
		for i := range 14 {
			a.Carry(n.now, b.id, session.Carriage{Voice: i < 4}, 1300)[0] = byte(min(i/4, 1))
		}
		a.wakeAt(n.now)
	})
	n.run(5 * time.Second)
	data = 0
	if n.run(time.Second); data < 4500 || link.busyUntil.Sub(n.now) < 2*time.Second {
		t.Errorf("%d packets of data came in a second, behind a queue of %v", data, link.busyUntil.Sub(n.now))
	}
}

func TestAMarkThatTheNetworkDropsIsLeftOffAndReported(t *testing.T) {
	all := []udp.Mark{udp.MarkVoice, udp.MarkSignalling, udp.MarkControl}
	for name, dropped := range map[string][]udp.Mark{"EF": all[:1], "CS5": all[1:2], "CS6": all[2:], "": all} {
		for _, later := range []bool{false, true} {
			t.Run(fmt.Sprint(name, later), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, 1, 1, 3)
				a, b, c := n.node(n.planes[0], 0), n.node(n.grounds[0], 0), newTraffic(n, 2)
				drop := func(marks []udp.Mark) { n.degrade(n.planes, n.grounds, func(k *simLink) { k.dropsMarks = marks }) }
				if c.dial(n.planes[0], n.grounds[0], 30); later {
					n.run(2 * time.Second)
				}
				var messages int
				b.onMessage = func(session.NodeID, []byte) { messages++ }
				drop(dropped)
				n.every(100*ms, func() { a.send(b, Urgent, []byte("lease")) })
				first, then := c.during(2*time.Second), c.during(3*time.Second)
				if first.silence >= 300*ms || then.lost > 0 || messages < 57 {
					t.Errorf("%d messages came. At first %v. Then %v.", messages, first, then)
				}
				n.run(3 * time.Second)
				if said, _ := a.DroppedMark(n.now); said == "" || name != "" && said != name {
					t.Errorf("it says that %q is dropped", said)
				}
				drop(nil)
				n.run(8 * time.Second)
				marked := map[udp.Mark]bool{}
				n.tap = func(_, _ session.NodeID, datagram []byte) { marked[udp.MarkOf(datagram)] = true }
				n.run(time.Second)
				if said, _ := a.DroppedMark(n.now); said != "" || !marked[all[0]] || !marked[all[1]] || !marked[all[2]] {
					t.Errorf("afterwards it says that %q is dropped, and the marks are %v", said, marked)
				}
			})
		}
	}
}

func TestAnUnmarkedFederationMarksNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 3)
	n.topology.Unmarked = true
	n.tap = func(from, _ session.NodeID, datagram []byte) {
		if udp.MarkOf(datagram) != udp.MarkNone {
			t.Fatalf("%v marks a datagram of kind %d", from, kindOf(datagram))
		}
	}
	c := newTraffic(n, 2)
	c.dial(n.planes[0], n.grounds[0], 30)
	n.run(2 * time.Second)
	n.cut(n.planes, n.grounds, true)
	if n.run(time.Second); c.taken == 0 || n.count(searches) == 0 {
		t.Errorf("%d frames came, and there were %d searches", c.taken, n.count(searches))
	}
}
