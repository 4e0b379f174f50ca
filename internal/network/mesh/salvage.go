package mesh

import (
	"time"

	"baton/internal/base/mono"
)

// Data has one leg, so it would lose all that is sent between a cut and its verdict. A route that is busy with voice needs no data
// to be measured by. There the data goes in datagrams that name no route, and is kept until something later has been reported.
// If the route falls silent, the same datagrams go by the next. The peer takes each once, so no packet is copied.
const (
	// measuredFor is how long after a full datagram of voice its route counts as busy.
	measuredFor = 20 * time.Millisecond
	// Up to maxUnreported datagrams are kept, for salvagedFor. More data than that could fill the link, so the rest is measured as ever.
	maxUnreported = 256
	salvagedFor   = 400 * time.Millisecond
)

// salvage is the data that a peer may not have had.
type salvage struct {
	busyAt     mono.Time
	unreported queue[keptDatagram]
	spare      [][]byte
}

type keptDatagram struct {
	at     mono.Time
	sealed []byte
}

// forget drops the datagrams that were sent before then, or long ago.
func (s *salvage) forget(now, before mono.Time) {
	for s.unreported.len > 0 && s.unreported.at(0).at < max(before, now.Add(-salvagedFor)) {
		s.spare = append(s.spare, s.unreported.pop().sealed[:0])
	}
}

// transmitKept sends a bundle of data in that way, if it can, and reports whether it has.
func (m *Mesh) transmitKept(now mono.Time, p *peer, b *bundle) bool {
	s, t := &p.salvage, &p.table
	if b == p.bundles[forVoice] && b.full {
		s.busyAt = now
	}
	if b != p.bundles[forData] || b.frames == 0 || !within(now, s.busyAt, measuredFor) {
		return false
	}
	s.forget(now, t.primary.echoed)
	roomy := t.throttle == nil && t.gate.state == open && s.unreported.len < maxUnreported
	if !roomy || !t.up() || !t.standsBy() || t.first() != t.primary {
		return false
	}
	if b.full {
		b.pad(now, t)
	}
	var room []byte
	if last := len(s.spare) - 1; last >= 0 {
		room, s.spare = s.spare[last], s.spare[:last]
	}
	sealed := append(room, m.seal(now, p, class(b.mark), flagStray, 0, b.plain[:plainHeader+b.size])...)
	s.unreported.push(keptDatagram{now, sealed})
	m.courier.send(p.id, t.primary.via, sealed)
	m.count[framesSent] += uint64(b.frames)
	m.count[frameDatagramsSent]++
	return true
}

// salvageFrom follows a change of the primary. What a route that still works has been given is left to it.
func (m *Mesh) salvageFrom(now mono.Time, p *peer, old *route) {
	s := &p.salvage
	s.forget(now, old.echoed)
	for i := 0; i < s.unreported.len && old.state != live && p.table.up(); i++ {
		m.courier.send(p.id, p.table.primary.via, s.unreported.at(i).sealed)
	}
	s.forget(now, mono.Never)
}
