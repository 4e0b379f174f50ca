package sim

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/udp"
	"baton/internal/node/driver"
)

const (
	// socketBuffer is how many datagrams wait for a loop that is stalled.
	socketBuffer = 256
	// missteered is the share of a spread node's datagrams that land in any socket, as when a network card joins them.
	missteered = 0.02
)

// loop is the packet loop or a forwarder, with its socket's queue.
type loop struct {
	alarm
	arrivals []arrival
}

type arrival struct {
	udp.Datagram
	at time.Duration
}

// makeLoops gives a life its packet loop, and one, two or four forwarders.
func (l *life) makeLoops() (ports []driver.Port) {
	for i := range 1 + 1<<((l.place+l.lives)%3) {
		made := &loop{alarm: alarm{clock: l.clock, ring: func() { l.turnLoop(i) }}}
		l.loops, ports = append(l.loops, made), append(ports, driver.Port{Socket: l, Wake: made.wake})
	}
	return ports
}

func (l *life) wakeLoops() {
	for _, loop := range l.loops {
		loop.wake()
	}
}

func (l *life) steer(on bool) { l.steered = on }

// staySpread keeps a node from folding, as it otherwise would: a simulated turn takes no time.
func (l *life) staySpread() {
	l.driver.Spread(true)
	l.w.every(second, func() bool {
		l.driver.Spread(true)
		return l.life == l
	})
}

// spreadOrFold has some of the nodes spread, and the others fold.
func (c *chaos) spreadOrFold() {
	for _, n := range c.nodes {
		if n.life != nil {
			n.life.driver.Spread(c.chance(0.6))
		}
	}
}

// arrive puts a datagram in a socket of the node's present life.
func (n *node) arrive(from netip.AddrPort, data []byte) {
	l := n.life
	if l == nil {
		return
	}
	to := l.loops[0]
	switch {
	case !l.steered:
	case n.w.chance(missteered):
		to = oneOf(n.w, l.loops...)
	default:
		to = l.loops[udp.SlotOf(data).Among(len(l.loops)-1)]
	}
	if len(to.arrivals) < socketBuffer {
		to.arrivals = append(to.arrivals, arrival{udp.Datagram{From: from, Data: slices.Clone(data)}, n.w.now})
		to.wake()
	}
}

func (l *life) turnLoop(i int) {
	if l.life != l || l.packetStalls > 0 {
		return
	}
	loop, datagrams := l.loops[i], l.w.datagrams[:0]
	for _, a := range loop.arrivals {
		a.Waited = l.w.now - a.at
		datagrams = append(datagrams, a.Datagram)
	}
	l.w.datagrams, loop.arrivals = datagrams, loop.arrivals[:0]
	if i == 0 {
		loop.sleep(l.driver.Packets.Turn(datagrams))
	} else {
		loop.sleep(l.driver.Forwarders[i-1].Turn(datagrams))
	}
}
