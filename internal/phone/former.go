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
func (b *Beam) beginSession(p *phone, first session.Epoch) {
	if p.lastRecord == 0 {
		p.lastRecord = session.RecordID(first) << 32
	}
	strange := func(prefix session.ShardID) bool {
		return prefix != p.id.Home() && !b.cfg.Topology.Rehomed(p.sim.IMSI, prefix, p.id.Home())
	}
	if strange(p.recordsHome) { // a record that has been sent may be saved there, and would be billed by both homes
		p.unsaved, p.sent = p.unsaved[p.sent:], 0
	}
	p.recordsHome = p.id.Home()
	left := formerHome{late: late{session: p.late.session, key: p.late.key}}
	p.counts = slices.DeleteFunc(p.counts, func(n *count) bool {
		foreign := n.Kind != session.Receipt && strange(n.Session.Home())
		if foreign {
			left.counts = append(left.counts, n.Count)
		}
		return foreign
	})
	if len(left.counts) > 0 {
		b.keepLateKey(p)
		p.formerHomes = append(p.formerHomes, left)
	}
}

// stepFormerHomes is called in every state.
func (b *Beam) stepFormerHomes(p *phone) {
	for i := 0; i < len(p.formerHomes) && p.state != off; i++ {
		f := &p.formerHomes[i]
		if b.now >= f.at {
			if f.report == 0 {
				p.reports++
				f.report = p.reports
			}
			if p.covered(p.node.Core()) {
				b.sendLate(p, &f.late, f.report, f.counts[:min(len(f.counts), radio.MaxCounts)])
			}
			f.at, f.tries = b.now.Add(b.vary(lateAfter<<f.tries)), min(f.tries+1, formerDoublings)
		}
		b.wake(p, f.at)
	}
}

// countedByFormerHome takes such a home's answer.
func (b *Beam) countedByFormerHome(p *phone, m *radio.LateCounted) {
	i := slices.IndexFunc(p.formerHomes, func(f formerHome) bool {
		return f.session == m.Session && f.report == m.Number && session.Same(m.Tag, f.key.Counted(m.Number))
	})
	if i < 0 {
		return
	}
	f := &p.formerHomes[i]
	if f.counts, f.report, f.at, f.tries = f.counts[min(len(f.counts), radio.MaxCounts):], 0, 0, 0; len(f.counts) == 0 {
		delete(b.byLateSession, m.Session)
		p.formerHomes = slices.Delete(p.formerHomes, i, i+1)
	}
	b.stepFormerHomes(p)
}
