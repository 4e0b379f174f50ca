package meter

import "baton/internal/model/session"

// Credit is what one party knows a prepaid subscriber to have spent: bytes that their receivers have taken. All of
// a session's flows meet only in the phone, so it alone adds to the figure. Everybody else merges it by maximum.
type Credit struct{ Spent session.Spend }

// Merge takes in another party's count. One for a credit version that the profile has not reached is ignored.
func (c *Credit) Merge(p *session.Profile, other session.Spend) {
	if p.Prepaid && other.CreditVersion <= p.CreditVersion {
		c.Spent = c.Spent.Max(other)
	}
}

// Dry reports whether nothing more may be carried until the allowance changes.
func (c *Credit) Dry(p *session.Profile) bool {
	return p.Prepaid && (c.Spent.Under(p.CreditVersion) >= p.MostAllowed() || c.Spent.CreditVersion == p.CreditVersion && c.Spent.ShortOf >= p.AllowanceBytes)
}

// InGrace reports whether the balance is gone, and the session goes on at full speed only until its home knows that.
func (c *Credit) InGrace(p *session.Profile) bool {
	return p.Grace && c.Spent.Under(p.CreditVersion)+session.GraceBytes >= p.AllowanceBytes
}

// Add spends some bytes.
func (c *Credit) Add(p *session.Profile, bytes uint64) {
	if p.Prepaid {
		c.Spent = c.Spent.Plus(session.Spend{CreditVersion: p.CreditVersion, Bytes: bytes})
	}
}

// Stop records that what is left of the allowance is too little for a packet.
func (c *Credit) Stop(p *session.Profile) {
	c.Spent = c.Spent.Max(session.Spend{CreditVersion: p.CreditVersion, ShortOf: p.AllowanceBytes})
}
