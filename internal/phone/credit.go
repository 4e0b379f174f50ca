package phone

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/meter"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// purse is a prepaid phone's credit. It outlives the phone's sessions. A packet, sent or received, must fit
// beside what receivers have taken and what is still open: sent, and not known to be taken or lost.
type purse struct {
	credit meter.Credit
	open   uint64 // the sum over the outlays of the present credit version
	told   uint64 // the greatest spend that a core has stated under that version
	// adopted is how much of the spend it has on a core's word alone.
	adopted uint64
	// shortAt is when a packet did not fit, or zero. None does from then on, until credit comes back.
	shortAt     mono.Time
	lastSession session.ID   // that it has had a profile of
	attempts    []session.ID // the sessions that it has asked for since then
	ranOut      bool         // that has happened under this allowance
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
	b.balance(p)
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
	stopped := p.credit.Spent.CreditVersion == profile.CreditVersion && p.credit.Spent.ShortOf == profile.AllowanceBytes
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

// takeProfile follows a Status.
func (b *Beam) takeProfile(p *phone, m *radio.Status) {
	was := p.profile
	p.profile = m.Profile
	profile := &p.profile
	if profile.Version == was.Version { // the home may raise an allowance without a new version
		profile.AllowanceBytes = max(profile.AllowanceBytes, was.AllowanceBytes)
	}
	if p.credit.Spent.CreditVersion > profile.CreditVersion { // its home has been restored from a backup
		p.credit = meter.Credit{}
	}
	if profile.CreditVersion != was.CreditVersion {
		p.told, p.adopted, p.open = 0, 0, p.openUnder(profile.CreditVersion)
	}
	if profile.CreditVersion != was.CreditVersion || profile.AllowanceBytes != was.AllowanceBytes || !profile.Prepaid {
		p.shortAt, p.ranOut = 0, false
	}
	stated := m.Spent
	p.told = max(p.told, stated.Under(profile.CreditVersion))
	if was.Version != 0 { // a session's first figure includes what the home holds back, and counts in full
		stated.Bytes = 0
	}
	own := p.credit.Spent.Under(profile.CreditVersion)
	if profile.Prepaid && p.lastSession != 0 && p.lastSession != p.id && stated.Under(profile.CreditVersion) > own {
		b.remember(p, stated.Bytes-own)
	}
	if p.lastSession, p.attempts = p.id, nil; was.Version == 0 && len(p.outlays) > 0 {
		b.closeBy(p, b.now)
	}
	p.credit.Merge(profile, stated)
	b.balance(p)
}

// noteAttempt notes a session that the home may begin, though the phone may never hear of it.
func (p *purse) noteAttempt(id session.ID) {
	const most = 8
	if p.lastSession != 0 {
		p.attempts = append(p.attempts[max(len(p.attempts)+1-most, 0):], id)
	}
}

// remember tells the home by how much a new session's spend is too high, and that the attempts before it spent nothing.
func (b *Beam) remember(p *phone, excess uint64) {
	tell := func(id session.ID, bytes uint64) {
		account := session.Account{Session: p.lastSession, Credit: p.profile.CreditVersion}
		p.counts = append(p.counts, &count{Count: session.Count{Account: account, Kind: session.Remembered, Receiver: uint64(id), Bytes: bytes}, unsaved: true})
	}
	for _, id := range p.attempts {
		if id != p.id {
			tell(id, 0)
		}
	}
	tell(p.id, excess)
	b.keepLateKey(p)
}
