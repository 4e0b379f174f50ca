package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// A phone that no core has served for lateAfter sends its counts to its home. Repeats slow down, by up to lateDoublings.
	lateAfter     = 500 * time.Millisecond
	lateDoublings = 2
)

// late is how a phone hands in its counts with no core to serve it, or no session at all.
type late struct {
	session session.ID // the last in which it counted anything
	key     session.Key
	at      mono.Time // of the next try; zero while it is served
	tries   uint8
}

// keepLateKey precedes the first count of a session.
func (b *Beam) keepLateKey(p *phone) {
	delete(b.byLateSession, p.late.session)
	p.late = late{session: p.id, key: p.root.ReportKey()}
}

// stepLate is called in every state.
func (b *Beam) stepLate(p *phone) {
	b.stepFormerHomes(p)
	l := &p.late
	switch {
	case p.state == served || p.state == off || len(p.counts) == 0:
		l.at, l.tries = 0, 0
		return
	case l.at == 0 || b.now >= l.at && len(p.beacons) == 0:
		l.at = b.now.Add(lateAfter)
	case b.now >= l.at:
		b.reportLate(p)
	}
	b.wake(p, l.at)
}

// reportLate tries any replica. A phone that wants no session tries each core too.
func (b *Beam) reportLate(p *phone) {
	l := &p.late
	free := p.state == idle || p.withdrawBy != 0 && b.now >= p.withdrawBy
	if free && l.tries%2 == 0 && (l.tries > 0 || !p.covered(p.node.Core())) {
		b.tune(p, p.nextCore())
		l.at, l.tries = max(b.now, p.deafUntil), l.tries+1
		return
	}
	l.at = b.now.Add(b.vary(lateAfter << min(l.tries, lateDoublings)))
	if p.covered(p.node.Core()) {
		counts := p.nextReport()
		b.sendLate(p, l, p.reports, counts)
	}
	l.tries++
}

func (b *Beam) sendLate(p *phone, l *late, number uint32, counts []session.Count) {
	m := radio.LateReport{Session: l.session, Number: number}
	m.Seal(l.key, counts)
	b.byLateSession[l.session] = p
	b.writer.Clear(b.path(p.node.Shard().Node(b.random.IntN(b.shardSize(p)))), &m)
}

// countedLate takes the home's answer.
func (b *Beam) countedLate(from session.NodeID, m *radio.LateCounted) {
	p := b.byLateSession[m.Session]
	if !b.heeds(p, from) {
		return
	}
	if b.countedByFormerHome(p, m); p.late.session != m.Session || m.Number > p.reports || !session.Same(m.Tag, p.late.key.Counted(m.Number)) {
		return
	}
	delete(b.byLateSession, m.Session)
	b.counted(p, m.Number)
	p.late.at, p.late.tries = 0, 0
	b.stepLate(p)
}
