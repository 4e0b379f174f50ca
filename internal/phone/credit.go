package phone

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// purse is a prepaid session's credit. A packet, sent or received, must fit
// beside what receivers have taken and what is still open: sent, and not known to be taken or lost.
type purse struct {
	credit meter.Credit
	open   uint64 // the sum over the outlays of the present credit version
	told   uint64 // the greatest spend that a core has stated under that version
	// adopted is how much of the spend it has on a core's word alone.
	adopted uint64
	// shortAt is when a packet did not fit, or zero. None does from then on, until credit comes back.
	shortAt mono.Time
	ranOut  bool // that has happened under this allowance
	// refunded says that a refund has left nothing open, and no report has said so yet.
	refunded bool
}

// openUplink returns what the phone's next report says of that.
func (p *phone) openUplink() radio.Open {
	if !p.profile.Prepaid || p.open == 0 {
		return radio.Open{}
	}
	open := radio.Open{Credit: p.profile.CreditVersion, Bytes: p.open}
	for i := range p.outlays {
		if o := &p.outlays[i]; p.present(o) && o.flow.To.Phone() {
			open.ToPhones += o.open()
		}
	}
	return open
}

// affords reports whether there is credit for a packet.
func (b *Beam) affords(p *phone, bytes int) bool {
	switch {
	case p.closed || !p.profile.Prepaid:
		return !p.closed
	case p.shortAt != 0 || p.credit.Dry(&p.profile):
		return false
	case p.open+uint64(bytes) <= p.credit.Left(&p.profile):
		return true
	}
	p.shortAt, p.ranOut = b.now, true
	b.balance(p)
	b.closeBy(p, b.now)
	return false
}

// spend notes bytes that have been taken.
func (b *Beam) spend(p *phone, bytes uint64) {
	if p.profile.Prepaid {
		p.credit.Add(&p.profile, bytes)
		b.balance(p)
	}
}

// refund notes open bytes that never will be.
func (b *Beam) refund(p *phone, bytes uint64) {
	p.open, p.shortAt = p.open-bytes, 0
	if b.balance(p); p.profile.Prepaid && p.open == 0 { // or its home would hold what the last report had open
		p.refunded = true
		b.reportBy(p, b.now.Add(reportAfter))
	}
	if p.noCredit && !p.outOfCredit() {
		b.askForStatus(p, p.node)
	}
}

// balance follows a change of the figures. What a core has stated may include the open bytes, but
// the rest of it is spent. Once nothing is open the credit can run out, and the core is then told.
func (b *Beam) balance(p *phone) {
	profile := &p.profile
	if !profile.Prepaid {
		return
	}
	if spent := p.credit.Spent.Under(profile.CreditVersion); p.told > spent+p.open {
		p.adopted += p.told - spent - p.open
		p.credit.Add(profile, p.told-spent-p.open)
	}
	stopped := p.credit.Spent.CreditVersion == profile.CreditVersion && p.credit.Spent.ShortOf >= profile.AllowanceBytes
	if !stopped && p.open == 0 && (p.shortAt != 0 || p.credit.Left(profile) == 0) {
		p.credit.Stop(profile)
		b.reportBy(p, b.now)
		b.expect(p, signalPatience)
	}
}

// outOfCredit reports what the phone's user is told. The crumbs that come back at the very end are used without a word.
func (p *phone) outOfCredit() bool {
	const crumbs = 4 * session.MTU
	return p.credit.Dry(&p.profile) || p.shortAt != 0 || p.ranOut && p.credit.Left(&p.profile) < crumbs
}

// tellOfCredit asks for the Status with which the user is told that the credit has run out, or come back. It reports whether one is needed.
func (b *Beam) tellOfCredit(p *phone) bool {
	news := p.outOfCredit() != p.noCredit
	if news {
		b.askForStatus(p, p.node)
	}
	return news
}

// takeProfile follows a Status.
func (b *Beam) takeProfile(p *phone, m *radio.Status) {
	was := p.profile
	p.profile = m.Profile
	profile := &p.profile
	if profile.CreditVersion != was.CreditVersion {
		p.told, p.adopted, p.open, p.shelf = 0, 0, 0, nil
	}
	if profile.CreditVersion != was.CreditVersion || profile.AllowanceBytes != was.AllowanceBytes || !profile.Prepaid {
		p.shortAt, p.ranOut = 0, false
	}
	stated := m.Spent
	p.told, stated.Bytes = max(p.told, stated.Under(profile.CreditVersion)), 0 // balance takes it, less what is open
	p.credit.Merge(profile, stated)
	b.balance(p)
}

// closePurse precedes the end of a session, or of an attempt at one. It keeps the figures for the next attach to state.
func (p *phone) closePurse() {
	switch credit := p.profile.CreditVersion; {
	case p.profile.Prepaid:
		p.last = session.LastSpend{Session: p.id, CreditVersion: credit, Bytes: p.credit.Spent.Under(credit), Open: p.open}
	case p.profile.Version != 0:
		p.last = session.LastSpend{}
	case p.id != 0: // the home may have begun it
		p.last.Unused = append(p.last.Unused[max(len(p.last.Unused)+1-session.MaxUnused, 0):], p.id)
	}
	p.purse, p.outlays, p.shelf, p.closeAt = purse{}, nil, nil, 0
}
