package phone

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A subscriber that is deleted at one home and created at another keeps its phone. The new home knows nothing of what the
// old one has billed. So counts of the old sessions go on to the old home, in late reports, while the phone is served.

// formerDoublings is how far those reports slow down.
const formerDoublings = 7

// formerHome is the counts that a home which the subscriber has left may not have.
type formerHome struct {
	late
	counts []session.Count
	report uint32 // has the first radio.MaxCounts of them; zero until it has been sent
}

// beginSession follows an attach, under its first epoch.
func (p *phone) beginSession(first session.Epoch) {
	strange := func(prefix session.ShardID) bool {
		return prefix != p.id.Home() && !p.cfg.Topology.Rehomed(p.sim.IMSI, prefix, p.id.Home())
	}
	p.records.beginSession(first, p.id.Home(), strange)
	left := formerHome{late: late{session: p.late.session, key: p.late.key}}
	left.counts = p.usage.takeOut(strange)
	if len(left.counts) > 0 {
		p.keepLateKey()
		p.formerHomes = append(p.formerHomes, left)
	}
}

// stepFormerHomes is called in every state.
func (p *phone) stepFormerHomes() {
	for i := 0; i < len(p.formerHomes) && p.state != off; i++ {
		f := &p.formerHomes[i]
		if p.now >= f.at {
			if f.report == 0 {
				f.report = p.usage.nextNumber()
			}
			if p.covered(p.node.Core()) {
				p.sendLate(&f.late, f.report, f.counts[:min(len(f.counts), radio.MaxCounts)])
			}
			f.at, f.tries = p.now.Add(p.vary(lateAfter<<f.tries)), min(f.tries+1, formerDoublings)
		}
		p.wake(f.at)
	}
}

// countedByFormerHome takes such a home's answer.
func (p *phone) countedByFormerHome(m *radio.LateCounted) {
	i := slices.IndexFunc(p.formerHomes, func(f formerHome) bool {
		return f.session == m.Session && f.report == m.Number && session.Same(m.Tag, f.key.Counted(m.Number))
	})
	if i < 0 {
		return
	}
	f := &p.formerHomes[i]
	f.counts = f.counts[min(len(f.counts), radio.MaxCounts):]
	f.report, f.at, f.tries = 0, 0, 0
	if len(f.counts) == 0 {
		delete(p.byLateSession, m.Session)
		p.formerHomes = slices.Delete(p.formerHomes, i, i+1)
	}
	p.stepFormerHomes()
}
