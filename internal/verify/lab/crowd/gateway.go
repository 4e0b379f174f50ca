package crowd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
)

// soonGather is how long the gateway lets datagrams gather while the far ends' packets of this beat have yet to come.
const soonGather = 250 * time.Microsecond

// Gateway is the far ends' door to the anchors: a gateway.Gateway.
type Gateway interface {
	Expect(addresses []session.Address)
	SendPacket(now mono.Time, ip []byte)
	Receive(now mono.Time, d udp.Datagram)
	Turned(now mono.Time, queue, spare time.Duration)
	Flush(now mono.Time) (next mono.Time)
}

// FarEnds takes a packet from the gateway, with the epoch that it was carried under.
type FarEnds func(now mono.Time, carried session.Epoch, ip []byte)

// arrival is a packet that has reached the far end.
type arrival struct {
	at       mono.Time
	carried  session.Epoch
	gateway  uint32 // which start of a gateway node took it, or zero where there is only one
	packet   packet
	readable bool
}

// tray passes batches from one goroutine to another.
type tray[T any] struct {
	mutex sync.Mutex
	items []T
}

// put adds a batch, and returns an empty slice for the next.
func (t *tray[T]) put(batch []T) []T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.items) == 0 {
		t.items, batch = batch, t.items
	} else {
		t.items = append(t.items, batch...)
	}
	return batch[:0]
}

// take returns all that has been put, in exchange for a slice that is done with.
func (t *tray[T]) take(spent []T) []T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	items := t.items
	t.items = spent[:0]
	return items
}

// gatewayLoop runs a crowd's gateway on a goroutine and a socket of its own, as `baton gateway` would.
// So neither it nor the phones take the other's lateness for the network's. The two trays stand for its interface.
type gatewayLoop struct {
	toPhones   tray[packet]
	fromPhones tray[arrival]
	cpu        atomic.Int64 // the processor time that it has used, in nanoseconds

	gateway    Gateway
	route      route
	socket     udp.Socket
	clock      func() mono.Time
	beat       beat
	stalls     flight.Loop
	gather     time.Duration // the least between turns
	stationery *stationery
	sending    []packet
	addresses  []session.Address
	arrived    []arrival
	spare      time.Duration // of the last turn
	lag        samples       // as in history.Totals
	unread     history.Histogram
}

// farEnds returns what one start of a gateway node delivers to.
func (g *gatewayLoop) farEnds(start uint32) FarEnds {
	return func(now mono.Time, carried session.Epoch, ip []byte) {
		g.arrived = append(g.arrived, arrival{at: now, carried: carried, gateway: start})
		a := &g.arrived[len(g.arrived)-1]
		a.readable = a.packet.read(ip)
	}
}

// run turns the loop until ctx ends, or a node of the route cannot start.
func (g *gatewayLoop) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, g.socket.Wake)()
	var notBefore, next mono.Time
	var watch stopwatch
	for ctx.Err() == nil && g.route.err == nil {
		if len(g.route.nodes) > 0 {
			g.stalls.Recorder = g.route.nodes[0].recorder()
		}
		batch := g.stalls.Read(g.socket, notBefore, next)
		began := g.clock()
		next = g.turn(began, batch)
		// The far ends send at the start of each beat. Once they have, nothing more is worth a turn until the next.
		notBefore = began.Add(g.gather)
		if len(g.sending) > 0 {
			notBefore = g.beat.after(began)
		}
		g.spare = g.beat.after(began).Sub(g.clock())
		g.cpu.Add(int64(watch.lap()))
	}
	return g.route.err
}

// turn takes in a batch of datagrams, sends what the far ends have handed over, and returns when more will be due.
func (g *gatewayLoop) turn(now mono.Time, batch []udp.Datagram) (next mono.Time) {
	var queue time.Duration
	if len(batch) > 0 {
		queue = batch[0].Waited - g.beat.pace
	}
	g.gateway.Turned(now, queue, g.spare)
	for i, d := range batch {
		memory.Ahead(i, len(batch), 1, 1, func(next, _ int) { memory.PrefetchBytes(batch[next].Data) })
		g.unread.Add(d.Waited)
		g.gateway.Receive(now, d)
	}
	g.sending = g.toPhones.take(g.sending)
	g.addresses = g.addresses[:0]
	for i := range g.sending {
		g.addresses = append(g.addresses, g.sending[i].destination)
	}
	g.gateway.Expect(g.addresses)
	for i := range g.sending {
		g.lag.add(now.Sub(g.sending[i].due))
		g.gateway.SendPacket(now, g.stationery.write(&g.sending[i]))
	}
	next = g.gateway.Flush(now)
	g.socket.Flush()
	g.arrived = g.fromPhones.put(g.arrived)
	return next
}

// stopwatch measures a goroutine's processor time by that of its threads. To lock
// it to one would cost two more wake-ups each time that Go's scheduler interrupts it.
type stopwatch struct {
	thread     int
	read, last time.Duration
}

// lap returns the time used since the last call. A lap that began on another thread is taken to be as long as the one before.
func (w *stopwatch) lap() time.Duration {
	var ts unix.Timespec
	thread := unix.Gettid()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // every Linux has that clock
	read := time.Duration(ts.Nano())
	if thread != unix.Gettid() { // either may have been read
		thread = 0
	} else if thread == w.thread {
		w.last = read - w.read
	}
	w.thread, w.read = thread, read
	return w.last
}
