package mesh

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// signalling is a steady run of Urgent messages each way between a plane's replica and its anchor's.
type signalling struct {
	net     *network
	sentAt  map[uint64]mono.Time // of those that have not arrived
	slowest time.Duration
}

func newSignalling(n *network, bytesPerS int) *signalling {
	const every = 10 * ms
	s, number := &signalling{net: n, sentAt: map[uint64]mono.Time{}}, uint64(0)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	for _, ends := range [][2]*node{{a, b}, {b, a}} {
		ends[1].onMessage = func(_ session.NodeID, msg []byte) {
			if id := binary.BigEndian.Uint64(msg); id != 0 {
				s.slowest = max(s.slowest, n.now.Sub(s.sentAt[id]))
				delete(s.sentAt, id)
			}
		}
		n.every(every, func() {
			number++
			s.sentAt[number] = n.now
			msg := make([]byte, bytesPerS/int(time.Second/every))
			binary.BigEndian.PutUint64(msg, number)
			ends[0].send(ends[1], Urgent, msg)
		})
	}
	return s
}

// longestWait returns the longest that a message has waited or is waiting, from the previous call on.
func (s *signalling) longestWait() (longest time.Duration) {
	longest, s.slowest = s.slowest, 0
	for _, at := range s.sentAt {
		longest = max(longest, s.net.now.Sub(at))
	}
	return longest
}

// wholeDuring returns how many calls lose under 1% of their frames, each way, in the next span of time.
func (c *traffic) wholeDuring(span time.Duration) (whole int) {
	first := make([]int, len(c.streams))
	for i, s := range c.streams {
		first[i] = len(s.voice)
	}
	c.net.run(span + 400*ms)
	clear := func(i int) bool {
		frames, lost := int(span/(20*ms))-1, 0
		for _, delay := range c.streams[i].voice[first[i]:][:frames] {
			if delay == 0 || delay > 400*ms {
				lost++
			}
		}
		return 100*lost < frames
	}
	for i := 0; i < len(c.streams); i += 2 {
		if clear(i) && clear(i+1) {
			whole++
		}
	}
	return whole
}

// callBitsPerS is about what one leg of a call takes of a busy link.
const callBitsPerS = 50 * 8 * 90

// thinPlane has calls at a plane, all of whose links then get room for only so many.
func thinPlane(t *testing.T, seed uint64, planes, calls, room int, queue time.Duration) (*network, *traffic) {
	n, c := callingPlane(t, seed, planes, calls, 2)
	for _, core := range []session.CoreID{n.planes[0], n.grounds[0]} {
		for r := range replicas {
			n.node(core, r).warm(core)
		}
	}
	n.run(200 * ms)
	n.degrade(n.planes[:1], n.cores(), func(k *simLink) { k.bitsPerS, k.queue = room*callBitsPerS, queue })
	n.link(n.planes[0], n.planes[0]).bitsPerS = 0
	return n, c
}

// roomForCalls is the size of a thin link.
const roomForCalls = 200

func TestALinkThatIsTooThinForItsCallsKeepsRoomForMessages(t *testing.T) {
	for _, planes := range []int{1, 3} {
		for _, queue := range []time.Duration{10 * ms, 100 * ms} {
			t.Run(fmt.Sprint(planes, " planes/", queue), func(t *testing.T) {
				t.Parallel()
				const calls = 4 * roomForCalls
				n, c := thinPlane(t, 1, planes, calls, roomForCalls, queue)
				s := newSignalling(n, 50_000)
				n.run(3 * time.Second)
				first := s.longestWait()
				n.run(3 * time.Second)
				later := s.longestWait()
				t.Logf("a message waited %v at first, and %v later", first, later)
				if first > 2500*ms || later > 1500*ms {
					t.Error("that is too long")
				}
				n.degrade(n.planes[:1], n.cores(), func(k *simLink) { k.bitsPerS = 0 })
				n.run(throttleFor + 200*ms)
				if whole := c.wholeDuring(500 * ms); whole < calls {
					t.Errorf("with room again, only %d calls of %d are whole", whole, calls)
				}
			})
		}
	}
}

// Bulk has a backlog throughout, and must not gain from the cuts.
func TestAFloodedLinkKeepsManyOfTheCallsThatFitWhole(t *testing.T) {
	t.Parallel()
	var whole []int
	for seed := range uint64(3) {
		n, c := thinPlane(t, seed, 1, 3*roomForCalls, roomForCalls, 100*ms)
		for range 4 {
			n.node(n.planes[0], 0).send(n.node(n.grounds[0], 0), Bulk, make([]byte, MaxMessage))
		}
		n.run(4 * time.Second)
		whole = append(whole, c.wholeDuring(4*time.Second))
	}
	slices.Sort(whole)
	if t.Logf("%v calls are whole", whole); whole[1] < roomForCalls*4/10 {
		t.Errorf("there is room for %d", roomForCalls)
	}
}

func TestDataThatOverfillsALinkCostsNoCall(t *testing.T) {
	t.Parallel()
	const calls = roomForCalls / 3
	n, c := thinPlane(t, 1, 1, calls, roomForCalls, 100*ms)
	a, b, number, passed := n.node(n.planes[0], 0), n.node(n.grounds[0], 0), 0, 0
	hear := b.onFrame
	b.onFrame = func(from session.NodeID, frame []byte) {
		if len(frame) == voiceFrame {
			hear(from, frame)
		} else {
			passed += len(frame)
		}
	}
	n.every(ms, func() { // half as much again as the whole link
		number++
		a.Carry(n.now, b.id, session.Carriage{Rank: uint8(number % 16)}, 1300)
		a.wakeAt(n.now)
	})
	n.run(2 * time.Second)
	passed = 0
	o := c.during(5 * time.Second)
	spare := (roomForCalls - calls) * callBitsPerS / 8 * 5
	if t.Logf("%v; the data has %d%% of what the calls leave", o, 100*passed/spare); c.throttled > 0 || o.silence > 200*ms || passed < spare/2 {
		t.Errorf("that is too much, or too little; %d first legs were shed", c.throttled)
	}
}

func TestOnlyAQueueThatOverflowsIsThrottled(t *testing.T) {
	for name, trouble := range map[string]func(*network, *simLink){
		"5% loss":              func(_ *network, k *simLink) { k.loss = 0.05 },
		"60% loss":             func(_ *network, k *simLink) { k.loss = 0.6 },
		"slower, and 25% loss": func(_ *network, k *simLink) { k.extra, k.loss = 100*ms, 0.25 },
		"jitter, and 5% loss":  func(n *network, k *simLink) { n.jitter, k.loss = 20*ms, 0.05 },
		"room for one leg, and 5% loss": func(_ *network, k *simLink) {
			k.bitsPerS, k.queue, k.loss = roomForCalls*3/2*callBitsPerS, 100*ms, 0.05
		},
		"another's queue": func(n *network, k *simLink) { n.every(10*ms, func() { k.extra = min(k.extra+2*ms, 80*ms) }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				n, c := callingPlane(t, seed, 1, roomForCalls, 2)
				n.degrade(n.planes, n.grounds, func(k *simLink) { trouble(n, k) })
				n.run(5 * time.Second)
				if c.throttled > 0 {
					t.Errorf("seed %d: %d first legs of voice were shed", seed, c.throttled)
				}
			}
		})
	}
}

// The queue and the loss both look like a thin link's, and neither yields.
func TestAThrottleThatCuresNothingEnds(t *testing.T) {
	t.Parallel()
	n, c := callingPlane(t, 1, 1, roomForCalls, 2)
	n.degrade(n.planes, n.grounds, func(k *simLink) {
		k.loss = 0.2
		n.every(10*ms, func() { k.extra = min(k.extra+2*ms, 80*ms) })
	})
	n.run(12 * time.Second)
	tried := c.throttled
	n.run(3 * time.Second)
	if tried == 0 || c.throttled > tried {
		t.Errorf("%d first legs were shed in 12 s, and %d afterwards", tried, c.throttled-tried)
	}
}

func TestDataThatOverfillsALinkWithALongQueueStillFillsIt(t *testing.T) {
	t.Parallel()
	const seconds = 15
	n, _ := thinPlane(t, 1, 1, 1, roomForCalls, 2*time.Second)
	a, b, number, passed := n.node(n.planes[0], 0), n.node(n.grounds[0], 0), 0, 0
	b.onFrame = func(_ session.NodeID, frame []byte) { passed += len(frame) }
	n.every(ms, func() { // half as much again as the whole link
		number++
		a.Carry(n.now, b.id, session.Carriage{Rank: uint8(number % 16)}, 1300)
		a.wakeAt(n.now)
	})
	n.run(seconds * time.Second)
	if share := 100 * passed / (roomForCalls * callBitsPerS / 8 * seconds); share < 90 {
		t.Errorf("it carries %d%% of what it could", share)
	}
}

// A peer whose clock runs fast seems ever further away. NTP slews by up to a twelfth.
func TestADelayThatTheRoundTripLacksIsNoQueue(t *testing.T) {
	for _, isQueue := range []bool{false, true} {
		routes := &table{}
		routes.reset(0)
		r, h := routes.primary, &throttle{}
		routes.throttle = h
		h.overflow.watch(r)
		for at := time.Duration(0); at < 10*time.Second; at += reportEvery {
			now, trip := mono.Time(time.Hour+at), 70*ms
			if isQueue {
				trip += at / 12
			}
			r.time(now, trip)
			routes.measure(now, r, stamp(0).add(at/12), false)
			if at > time.Second && (h.overflow.queues(now) != isQueue || (routes.passes(now).Queue != session.NoQueue) != isQueue) {
				t.Fatalf("after %v, a delay of %v is misjudged with a round trip of %v", at, r.delay.queued(), trip)
			}
		}
	}
}
