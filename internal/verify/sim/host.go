package sim

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// This file is the time that work takes. In a world with a load, each phone stands for layout.weight real ones, so a
// few dozen calls fill a node. With no weight a turn takes no time, and a network card holds nothing up.

const (
	turnCost, datagramCost = 25 * time.Microsecond, 2 * time.Microsecond
	// These are for each byte, times the weight. A voice frame then costs about a microsecond, and a fifth of that if it is dropped.
	readCost, sendCost, messageCost = 3.0, 12.0, 10.0 // nanoseconds
	cardCost                        = 0.8             // likewise, which is 10 Gbit/s
	// headerBytes of each datagram are not weighted: more phones would share them.
	headerBytes = 32
	// mostRead ends a turn's reading, as a socket's batch does.
	mostRead = ms

	// A card passes datagrams in order, whatever their marks. It takes cardBurst of them at once, and holds cardQueue.
	cardBurst, cardQueue = ms / 5, 500 * ms
	// socketBuffer is how many datagrams wait for a loop, and loadedBuffer how many under a load.
	socketBuffer, loadedBuffer = 256, 4096
	// A loop has fallen behind when a datagram has waited this long for it, with no stall.
	farBehind = 100 * ms
)

// host is the machine of a node or a gateway.
type host struct {
	world     *world
	processor resource // of its packet loop
	card      resource
	cardFree  time.Duration
}

// resource is something that work keeps busy.
type resource struct {
	slowness   float64 // 1 on the quickest host
	slowest    float64 // that a fault can make it
	overloaded bool
	busy       time.Duration
}

func (w *world) newHost() host {
	h := host{world: w, processor: resource{slowness: 1, slowest: 25}, card: resource{slowness: 1, slowest: 200}}
	if w.layout.weight > 0 {
		h.processor.slowness += w.random.Float64() / 2
	}
	return h
}

// weighed returns the bytes of a datagram that there would be more of with more phones. The mesh's own probes and searches have none.
func weighed(datagram []byte) int {
	if datagram[0]&udp.ProtocolMask == udp.ProtocolMesh && udp.MarkOf(datagram) == udp.MarkControl {
		return 0
	}
	return max(len(datagram)-headerBytes, 0)
}

// time returns how long it takes to do some weighed bytes of work, on top of a fixed part.
func (h *host) time(r *resource, fixed time.Duration, perByte float64, bytes int) time.Duration {
	if h.world.layout.weight == 0 {
		return 0
	}
	return time.Duration(r.slowness * (float64(fixed) + perByte*float64(h.world.layout.weight*bytes)))
}

// pass puts a datagram of so many weighed bytes through the card, in either direction, and then calls passed.
func (h *host) pass(bytes int, passed func()) {
	w, takes := h.world, h.time(&h.card, datagramCost, cardCost, bytes)
	wait := max(h.cardFree-w.now, 0)
	if wait > cardQueue {
		w.mark("a card overflows")
		return
	}
	h.cardFree, h.card.busy = w.now+wait+takes, h.card.busy+takes
	if wait <= cardBurst {
		passed()
		return
	}
	w.after(wait-cardBurst, passed)
}

// arrival is a datagram in a socket, or with no sender a packet in a gateway's interface.
type arrival struct {
	udp.Datagram
	at time.Duration
}

// departure is a datagram that a turn has made.
type departure struct {
	bytes int
	leave func()
}

// loop is the thread of one process that has the socket. What a turn sends leaves when the turn ends.
type loop struct {
	alarm
	on      *host
	stalls  int
	stalled []period
	resumed time.Duration // when it last had a stall
	dead    bool

	arrivals    []arrival
	priority    []arrival // those that have udp.Priority, if it has that queue
	hasPriority bool
	lent        []udp.Datagram // by ReadPriority
	departures  []departure
	turning     bool
	worked      time.Duration // in this turn
	reading     time.Duration // which the clock shows from the turn's second look at it
	busyUntil   time.Duration
}

// newLoop returns a loop that gives turn what has arrived. It returns what driver.PacketLoop.Turn does.
func (h *host) newLoop(c clock, turn func([]udp.Datagram) (notBefore, next mono.Time)) *loop {
	l := &loop{on: h}
	l.alarm = alarm{clock: c, ring: func() { l.turn(turn) }}
	return l
}

// put takes a datagram from the card.
func (l *loop) put(from netip.AddrPort, data []byte) {
	w, room := l.on.world, socketBuffer
	if w.layout.weight > 0 {
		room = loadedBuffer
	}
	queue := &l.arrivals
	if l.hasPriority && udp.HasPriority(data) {
		queue = &l.priority
	}
	if len(*queue) == room {
		w.mark("a socket overflows")
		return
	}
	*queue = append(*queue, arrival{udp.Datagram{From: from, Data: slices.Clone(data)}, w.now})
	l.wake()
}

func (l *loop) turn(turn func([]udp.Datagram) (notBefore, next mono.Time)) {
	h, w := l.on, l.on.world
	switch {
	case l.dead || l.stalls > 0:
		return
	case w.now < l.busyUntil:
		l.ringAt(l.busyUntil)
		return
	}
	l.turning, l.worked = true, 0
	notBefore, next := turn(l.read())
	l.flush()
	l.turning, l.busyUntil = false, w.now+l.worked
	h.processor.busy += l.worked
	if len(l.arrivals)+len(l.priority) > 0 {
		notBefore, next = l.clock.read(), l.clock.read()
	}
	l.sleep(notBefore, next)
}

func (l *loop) read() []udp.Datagram {
	h, w := l.on, l.on.world
	if len(l.arrivals) > 0 && w.now-max(l.arrivals[0].at, l.resumed) > farBehind {
		w.mark("a loop falls behind")
	}
	datagrams := w.datagrams[:0]
	for l.reading = 0; len(datagrams) < len(l.arrivals) && l.reading < mostRead; {
		a := l.arrivals[len(datagrams)]
		a.Waited = w.now - a.at
		datagrams = append(datagrams, a.Datagram)
		l.reading += h.time(&h.processor, datagramCost, readCost, weighed(a.Data))
	}
	l.reading += h.time(&h.processor, turnCost, 0, 0)
	w.datagrams, l.arrivals = datagrams, slices.Delete(l.arrivals, 0, len(datagrams))
	return datagrams
}

// ReadPriority implements udp.PriorityQueue.
func (l *loop) ReadPriority() []udp.Datagram {
	h := l.on
	for _, d := range l.lent { // a socket uses its buffers again
		clear(d.Data)
	}
	l.lent = l.lent[:0]
	var reading time.Duration
	for len(l.lent) < len(l.priority) && reading < mostRead {
		a := l.priority[len(l.lent)]
		a.Waited = h.world.now + l.worked - a.at
		l.lent = append(l.lent, a.Datagram)
		reading += h.time(&h.processor, datagramCost, readCost, weighed(a.Data))
	}
	l.reading, l.priority = l.reading+reading, slices.Delete(l.priority, 0, len(l.lent))
	return l.lent
}

// now reads the clock, which within a turn is ahead of the world by the work done.
func (l *loop) now() mono.Time {
	if !l.turning {
		return l.clock.read()
	}
	t := l.clock.at(l.on.world.now + l.worked)
	l.worked, l.reading = l.worked+l.reading, 0
	return t
}

// send queues a datagram of so many weighed bytes. leave puts it on its link.
func (l *loop) send(bytes int, leave func()) {
	h := l.on
	h.world.sent.datagrams++
	if h.world.layout.weight == 0 {
		leave()
		return
	}
	l.worked += h.time(&h.processor, datagramCost, sendCost, bytes)
	l.departures = append(l.departures, departure{bytes, leave})
}

func (l *loop) flush() {
	l.worked, l.reading = l.worked+l.reading, 0
	departures := l.departures
	l.departures = nil
	if len(departures) == 0 {
		return
	}
	l.on.world.after(l.worked, func() {
		for _, d := range departures {
			if !l.dead {
				l.on.pass(d.bytes, d.leave)
			}
		}
	})
}

// stall stops the loop, and returns what lets it go on.
func (l *loop) stall() (resume func()) {
	l.stalls++
	if l.stalls == 1 {
		l.stalled = append(l.stalled, period{l.on.world.now, never})
	}
	return func() {
		l.stalls, l.resumed = l.stalls-1, l.on.world.now
		if l.stalls == 0 {
			l.stalled[len(l.stalled)-1].to = l.resumed
		}
		l.wake()
	}
}

// ranSince returns the time since which the loop has run for a span, not counting its stalls.
func (l *loop) ranSince(span time.Duration) time.Duration {
	since := l.on.world.now - span
	for _, p := range slices.Backward(l.stalled) {
		if to := min(p.to, l.on.world.now); to > since {
			since -= to - p.from
		}
	}
	return since
}
