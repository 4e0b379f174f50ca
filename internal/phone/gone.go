package phone

import (
	"time"

	"baton/internal/base/mono"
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
func (p *phone) replaced(far session.Address, m *frame.Use) {
	if m.To.Phone() != m.Instead.Phone() { // the address is a phone's, which says nothing of any gateway
		return
	}
	restarted := m.To.SameReceiver(m.Instead) && m.To != m.Instead
	if m.To.Phone() && m.To.SameReceiver(m.Instead) || !m.To.Phone() && !restarted {
		return
	}
	if p.wallet.receiverGone(p.now, far, m.Instead) {
		p.lostWithReceiver(far, m.Instead)
	}
}

// receiverGone notes that a flow's receiver will never answer, and reports whether that is news.
func (w *wallet) receiverGone(now mono.Time, far session.Address, to frame.Incarnation) (news bool) {
	for i := range w.flowAccounts {
		if o := &w.flowAccounts[i]; o.isTo(far, to) && w.present(o) && o.goneAt == 0 {
			o.goneAt, news = now, true
		}
	}
	return news
}

// ended takes word that a phone which was a receiver has gone. The next packet for its address waits until that has one.
func (p *phone) ended(far session.Address, to frame.Incarnation) {
	if to.Phone() && p.flows != nil && p.wallet.receiverGone(p.now, far, to) {
		p.flows.uplink.Doubt(far, 0)
	}
}

// askHome is the tick of a flow whose receiver has gone.
func (w *wallet) askHome(host walletHost, o *flowAccount) {
	now := host.clock()
	if !w.profile.Prepaid {
		return
	}
	final, every := o.goneAt.Add(session.GatewayCountTakes), idleCloseEvery
	if o.flow.To.Phone() {
		final = o.goneAt.Add(session.PhoneCountTakes)
	}
	if o.open() == 0 {
		every = max(every, o.markAt.Sub(o.goneAt)/4)
	} else if w.shortAt != 0 {
		every = closeEvery
	}
	due := max(final, o.markAt.Add(every))
	if now >= due {
		o.question = host.askHomeFor(o.name(), now.Sub(final))
		o.markAt, due = now, now.Add(every)
	}
	w.closeBy(host, due)
}

// homeAnswered takes the home's count in place of the receiver's.
func (b *Beam) homeAnswered(from session.NodeID, m *radio.CountIs) {
	p := b.withSession(m.Session)
	if !p.heeds(from) {
		return
	}
	p.wallet.takeHomesCount(p, p.root.ReportKey(), m)
	p.wallet.takeSpentBeyond(p, p.root.ReportKey(), m)
	p.wallet.takeBill(p, p.root.ReportKey(), m)
}

// takeHomesCount settles the flow that an authentic answer is about.
func (w *wallet) takeHomesCount(host walletHost, key session.Key, m *radio.CountIs) {
	for i := range w.flowAccounts {
		if o := &w.flowAccounts[i]; o.goneAt != 0 && o.question == m.Number && session.Same(m.Tag, key.CountIs(m.Number, m.Bytes)) {
			w.takenAfterAll(host, o, m.Bytes)
			w.noteTaken(host, o, m.Bytes)
			o.doubt += o.open()
			if host.clock().Sub(o.goneAt) >= doubtFor {
				o.doubt = 0
			}
			w.noteLost(host, o, o.sent)
		}
	}
}

// takenAfterAll spends what was given back too early, unless a core has already had the phone do so.
func (w *wallet) takenAfterAll(host walletHost, o *flowAccount, taken uint64) {
	rise := min(taken-min(taken, o.taken), o.doubt)
	o.taken, o.lost, o.doubt = o.taken+rise, o.lost-rise, o.doubt-rise
	if rise > 0 && w.present(o) {
		known := min(rise, w.adopted)
		w.adopted -= known
		if w.superseded(o) {
			w.rated.from += rise - known
		}
		w.spend(host, rise-known)
	}
}
