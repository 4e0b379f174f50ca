package driver

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// swampedAfter is a wait after which every packet is dropped, and every phone has repeated its signal.
const swampedAfter = 500 * time.Millisecond

// dropSwamped returns the ordinary queue's datagrams without those that have waited swampedAfter, once such a queue has stood for as long again.
//
// Late packets are cheap to drop, but signals are opened however late they are, and their repeats can be more than a starved loop gets through.
// Its socket would then overflow, which loses the newest and keeps all others late. The backlog of a pause drains by itself, and loses nothing.
func (l *PacketLoop) dropSwamped(datagrams []udp.Datagram) []udp.Datagram {
	if len(datagrams) == 0 || datagrams[0].Waited <= swampedAfter {
		l.swampedAt = mono.Never
		return datagrams
	}
	l.swampedAt = min(l.swampedAt, l.now)
	if l.now.Sub(l.swampedAt) < swampedAfter {
		return datagrams
	}
	for len(datagrams) > 0 && datagrams[0].Waited > swampedAfter {
		datagrams = datagrams[1:]
		l.swamped++
	}
	return datagrams
}
