package mesh

import (
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Some networks drop a mark that they should ignore. So reports say which marks have lately arrived by each route,
// and a class whose mark stays unreported goes unmarked there. An empty datagram then tries the mark from time to time.
const (
	marks = 4 // by markIndex
	// A mark is reported to the operator once so many trials in a row have failed, while the route answered.
	failedTrials = 8
)

var markNames = [marks]string{1: "EF", 2: "CS5", 3: "CS6"}

func markIndex(mark udp.Mark) int { return int(mark >> 6) }

// controlMark is for what is sent before any report.
func (c *chart) controlMark() udp.Mark {
	if c.topology.Unmarked {
		return udp.MarkNone
	}
	return udp.MarkControl
}

// unmark is for a handshake's message that has to be repeated.
func unmark(datagram []byte) { datagram[1] &^= udp.MarkMask }

// passage is whether one mark gets through by one route.
type passage struct {
	unheardSince mono.Time // when the first unreported datagram left that asked for a report, or zero
	triedAt      mono.Time
	trials       int
}

// drops reports whether a class's mark has gone unreported for longer than a report takes.
func (r *route) drops(now mono.Time, class udp.Mark) bool {
	since := r.passages[markIndex(class)].unheardSince
	return since != 0 && now.Sub(since) > r.roundTrip+reportFor
}

// markFor returns the mark that a class gets on one of a peer's routes. Calls that have
// just fled a direct link which answers, but drops their mark, have no time to find that out again.
func (m *Mesh) markFor(now mono.Time, p *peer, r *route, class udp.Mark) udp.Mark {
	d := p.table.direct()
	since := d.passages[markIndex(class)].unheardSince
	fled := within(now, since, relapse) && d.echoed > since.Add(alibi) && d.drops(now, class)
	if m.chart.topology.Unmarked || fled || r.drops(now, class) {
		return udp.MarkNone
	}
	return class
}

// useMark is markFor, for a datagram that leaves now with those flags.
func (m *Mesh) useMark(now mono.Time, p *peer, r *route, class udp.Mark, flags byte) udp.Mark {
	mark, g := m.markFor(now, p, r, class), &r.passages[markIndex(class)]
	if m.chart.topology.Unmarked || flags&flagAnswer == 0 {
		return mark
	}
	switch {
	case class == udp.MarkNone:
	case g.unheardSince == 0:
		g.unheardSince = now
	case mark != class:
		m.tryMark(now, p, r, class)
	}
	for i := range r.passages { // a warning must outlast the call that showed it, and end when the network is mended
		if r.passages[i].trials > failedTrials {
			m.tryMark(now, p, r, udp.Mark(i<<6))
		}
	}
	return mark
}

// tryMark sends an empty datagram with a mark, if that is due and the route has answered since the last.
func (m *Mesh) tryMark(now mono.Time, p *peer, r *route, mark udp.Mark) {
	g := &r.passages[markIndex(mark)]
	if r.echoed > max(g.triedAt, g.unheardSince) && now.Sub(g.triedAt) >= probeTick<<min(g.trials/failedTrials, 4) {
		g.triedAt, g.trials = now, g.trials+1
		m.courier.send(p.id, r.via, m.seal(now, p, class(mark), flagStray|r.slot<<routeShift, 0, m.spare[:plainHeader]))
	}
}

// takeMarks learns from a report, which has a bit for each mark that has arrived.
func (r *route) takeMarks(arrived byte) {
	for i := range r.passages {
		if arrived&(1<<i) != 0 {
			r.passages[i] = passage{}
		}
	}
}

// DroppedMark names a mark that the network drops on the way to some peer, and that peer. The name is empty if there is none.
func (m *Mesh) DroppedMark(now mono.Time) (name string, to session.NodeID) {
	for _, p := range m.peers {
		for i := range p.table.routes {
			for mark, g := range p.table.routes[i].passages {
				if g.trials > failedTrials && within(now, g.triedAt, 2*quietAlternate) {
					return markNames[mark], p.id
				}
			}
		}
	}
	return "", 0
}
