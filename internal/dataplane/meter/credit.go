package meter

import "baton/internal/model/session"

// Credit is what one party knows of a prepaid subscriber's spending. The phone and each replica that
// carries it have one. Each adds what it handles, and they merge by maximum, so two legs do not
// pay twice. All of a session's flows meet only in the phone, whose count is therefore the exact one.
type Credit struct{ Spent session.Spend }

// Merge takes in another party's count. One for a credit version that the profile has not reached is ignored.
func (c *Credit) Merge(p *session.Profile, other session.Spend) {
	if p.Prepaid && other.CreditVersion <= p.CreditVersion {
		c.Spent = c.Spent.Max(other)
	}
}

func (c *Credit) left(p *session.Profile) uint64 {
	return p.AllowanceBytes - min(p.AllowanceBytes, c.Spent.Under(p.CreditVersion))
}

// Dry reports whether nothing more may be carried until the allowance changes.
func (c *Credit) Dry(p *session.Profile) bool {
	return p.Prepaid && (c.left(p) == 0 || c.Spent.CreditVersion == p.CreditVersion && c.Spent.ShortOf == p.AllowanceBytes)
}

// Pay spends some bytes, and reports whether there was credit for them. After the first packet that does not fit, none does.
func (c *Credit) Pay(p *session.Profile, bytes int) bool {
	if !p.Prepaid {
		return true
	}
	affordable := !c.Dry(p) && uint64(bytes) <= c.left(p)
	if affordable {
		c.Spent = c.Spent.Plus(session.Spend{CreditVersion: p.CreditVersion, Bytes: uint64(bytes)})
	}
	if !affordable || c.left(p) == 0 {
		c.Stop(p)
	}
	return affordable
}

// Stop records that the allowance has run out.
func (c *Credit) Stop(p *session.Profile) {
	c.Spent = c.Spent.Max(session.Spend{CreditVersion: p.CreditVersion, ShortOf: p.AllowanceBytes})
}
