package mesh

import (
	"time"

	"baton/internal/base/mono"
)

// A process that is late takes a healthy peer for silent, and a peer that is late looks silent to all. The probes and
// searches that follow a verdict would take more of the time that is short. So verdicts and probes wait for longer after lateness.
const (
	// A process that runs this much later than it asked to blames silence on itself first.
	stallSlack = 15 * time.Millisecond
	// One that has stalled starvedStalls times within a second waits starvedPatience longer for a peer that no frames wait for.
	starvedStalls   = 3
	starvedPatience = 300 * time.Millisecond
	// callPatience is the most for one that they do wait for. If that is a gateway which has died, a call hears all of it.
	callPatience = 100 * time.Millisecond
	// After longStall, its lease may have ended: it does not claim to be ready for minSilence, so that its owner can look.
	longStall = 250 * time.Millisecond
)

// overloaded reports whether this process has been late within the last second.
func (m *Mesh) overloaded(now mono.Time) bool {
	return m.stalledFor > 0 && now.Sub(m.stalledUntil) < time.Second
}

// unread returns how far this process is behind with its socket, if by much. Any peer's answer may be waiting there.
func (m *Mesh) unread(now mono.Time) time.Duration {
	if m.waited > stallSlack && now.Sub(m.readAt) < markEvery {
		return m.waited
	}
	return 0
}

// patienceWith returns how much longer than usual to wait for a peer. It is most for one that no frames wait for:
// on a machine that is short of processors, the probes of so many such peers can be all the load that there is.
func (m *Mesh) patienceWith(now mono.Time, p *peer) time.Duration {
	late, unread := p.table.lateness.Lately(now), m.unread(now)
	switch {
	case now < p.busyUntil: // a report that has to come by the alternate is an alibi late
		return max(min(m.sharedLateness(now, p)-alibi, callPatience), unread)
	case within(now, m.stalls[0], time.Second):
		return max(starvedPatience, 8*late, unread)
	default:
		return max(8*late, unread)
	}
}

func (m *Mesh) noticeStall(now mono.Time) {
	if now <= m.promised {
		return
	}
	late := now.Sub(m.promised)
	m.promised = mono.Never
	if late > stallSlack {
		m.stalledFor, m.stalledUntil = late, now
		copy(m.stalls[:], m.stalls[1:])
		m.stalls[starvedStalls-1] = now
	}
	// A gateway or an edge has no lease, and if it said that it was not ready, its data would leave it.
	if late > longStall && !m.chart.topology.Stateless(m.self) {
		m.unsureUntil = now.Add(minSilence)
	}
}
