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
func (p *phone) keepLateKey() {
	delete(p.byLateSession, p.late.session)
	p.late = late{session: p.id, key: p.root.ReportKey()}
}

// addLastWord precedes the loss of a session. Its home holds credit for what its core had sent and no report had acknowledged,
// and a UE cannot say what became of that. Its edge can, if it alone has had the epoch's packets and its counts are final.
func (p *phone) addLastWord() {
	r := p.relayed
	if r == nil || !p.wallet.profile.Prepaid || p.state == detaching {
		return
	}
	alone := r.sharedEpoch != p.epoch
	inOneReport := len(p.usage.counts) < radio.MaxCounts && !p.hasUnproven()
	if alone && inOneReport {
		word := session.LastWord(session.Account{Session: p.id, Credit: p.wallet.profile.CreditVersion}, p.epoch)
		p.usage.raise(p, new(*count), word)
	}
}

// stepLate is called in every state.
func (p *phone) stepLate() {
	p.stepFormerHomes()
	l := &p.late
	switch {
	case p.state == served || p.state == off || !p.usage.hasUnsaved():
		l.at, l.tries = 0, 0
		return
	case l.at == 0 || p.now >= l.at && len(p.beacons) == 0:
		l.at = p.now.Add(lateAfter)
	case p.now >= l.at:
		p.reportLate()
	}
	p.wake(l.at)
}

// reportLate tries any replica. A phone that wants no session tries each core too.
func (p *phone) reportLate() {
	l := &p.late
	free := p.state == idle || p.withdrawBy != 0 && p.now >= p.withdrawBy
	if free && l.tries%2 == 0 && (l.tries > 0 || !p.covered(p.node.Core())) {
		p.tune(p.nextCore())
		l.at, l.tries = max(p.now, p.deafUntil), l.tries+1
		return
	}
	l.at = p.now.Add(p.vary(lateAfter << min(l.tries, lateDoublings)))
	if p.covered(p.node.Core()) {
		counts := p.usage.nextReport(p)
		p.sendLate(l, p.usage.reports, counts)
	}
	l.tries++
}

func (p *phone) sendLate(l *late, number uint32, counts []session.Count) {
	m := radio.LateReport{Session: l.session, Number: number}
	m.Seal(l.key, counts)
	p.byLateSession[l.session] = p
	p.sendClear(p.node.Shard().Node(p.random.IntN(p.shardSize())), &m)
}

// countedLate takes the home's answer.
func (b *Beam) countedLate(from session.NodeID, m *radio.LateCounted) {
	p := b.byLateSession[m.Session].endInterval()
	if !p.heeds(from) {
		return
	}
	p.countedByFormerHome(m)
	if p.late.session != m.Session || m.Number > p.usage.reports || !session.Same(m.Tag, p.late.key.Counted(m.Number)) {
		return
	}
	delete(b.byLateSession, m.Session)
	p.counted(m.Number)
	p.late.at, p.late.tries = 0, 0
	p.stepLate()
}
