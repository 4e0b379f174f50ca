package phone

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A receiver that has gone answers no Close: a gateway has restarted, or the other phone has ended its session or forgotten the flow.
// It takes nothing more, and its last count is what is billed. So a prepaid phone asks the home for that, which answers once every core that may have it has reckoned.
// The other phone may still bring a higher one, so the phone asks again, ever less often, for doubtFor.
// A receiver that is only silent may be cut off with its count, so what is open to it stays open.

const doubtFor = 10 * time.Minute

// replaced takes word of a receiver in place of another, which may prove that the other has gone.
func (b *Beam) replaced(p *phone, far session.Address, m *frame.Use) {
	if m.To.Phone() != m.Instead.Phone() { // the address is a phone's, which says nothing of any gateway
		return
	}
	restarted := m.To.SameReceiver(m.Instead) && m.To != m.Instead
	if m.To.Phone() && m.To.SameReceiver(m.Instead) || !m.To.Phone() && !restarted {
		return
	}
	o := p.findOutlay(far, m.Instead, p.profile.CreditVersion)
	if o != nil && o.goneAt == 0 {
		o.goneAt = b.now
	}
}

// ended takes word that a phone which was a receiver has gone. The next packet for its address waits until that has one.
func (b *Beam) ended(p *phone, far session.Address, to frame.Incarnation) {
	o := p.findOutlay(far, to, p.profile.CreditVersion)
	if o != nil && to.Phone() && o.goneAt == 0 && p.flows != nil {
		o.goneAt = b.now
		p.flows.uplink.Doubt(far, 0)
	}
}

// askHome is the tick of a flow whose receiver has gone.
func (b *Beam) askHome(p *phone, o *outlay) {
	if !p.profile.Prepaid {
		return
	}
	final, every := o.goneAt.Add(session.GatewayCountTakes), idleCloseEvery
	if o.flow.To.Phone() {
		final = o.goneAt.Add(session.PhoneCountTakes)
	}
	if o.open() == 0 {
		every = max(every, o.markAt.Sub(o.goneAt)/4)
	} else if p.shortAt != 0 {
		every = closeEvery
	}
	due := max(final, o.markAt.Add(every))
	if b.now >= due {
		p.reports++
		m := radio.Question{LateReport: radio.LateReport{Session: p.id, Number: p.reports}, Final: b.now.Sub(final)}
		m.Seal(p.root.ReportKey(), []session.Count{o.name()})
		b.writer.Clear(b.path(p.node), &m)
		o.question, o.markAt, due = p.reports, b.now, b.now.Add(every)
	}
	b.closeBy(p, due)
}

// homeAnswered takes the home's count in place of the receiver's.
func (b *Beam) homeAnswered(from session.NodeID, m *radio.CountIs) {
	p := b.bySession.Get(m.Session)
	if !b.heeds(p, from) {
		return
	}
	key := p.root.ReportKey()
	for i := range p.outlays {
		if o := &p.outlays[i]; o.goneAt != 0 && o.question == m.Number && session.Same(m.Tag, key.CountIs(m.Number, m.Bytes)) {
			b.takenAfterAll(p, o, m.Bytes)
			b.noteTaken(p, o, m.Bytes)
			if o.doubt += o.open(); b.now.Sub(o.goneAt) >= doubtFor {
				o.doubt = 0
			}
			b.noteLost(p, o, o.sent)
		}
	}
}

// takenAfterAll spends what was given back too early, unless a core has already had the phone do so.
func (b *Beam) takenAfterAll(p *phone, o *outlay, taken uint64) {
	rise := min(taken-min(taken, o.taken), o.doubt)
	o.taken, o.lost, o.doubt = o.taken+rise, o.lost-rise, o.doubt-rise
	if rise > 0 && p.present(o) {
		known := min(rise, p.adopted)
		p.adopted -= known
		b.spend(p, rise-known)
	}
}
