package balance

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Counts reach the home in any order, and the parts must end as if each had come at once. So a part remembers what it has paid for
// each version. A late count that finds it empty takes the place of later bytes, and those are drawn again from the parts of their
// own version. spec/ratings.pml is the model.
//
// Invariant: the parts stand as they would if all bytes that have a version had been drawn in the order of their versions.

// MaxPayments is how many are remembered. A bundle makes three at most: by its sale, its expiry and running out.
const MaxPayments = 4 * MaxRemainders

// Payment is what a month or a bundle has paid for the bytes of one version. None is kept for its first, before which it pays for nothing.
type Payment struct {
	By     Payer
	For    session.Version
	Bytes  uint64
	UnixMs int64 // when it last rose
}

// Payer names a month or a bundle, also once that is empty.
type Payer struct {
	ExpiresUnix int64 // zero for a month
	From        session.Version
}

// compare orders the payers of one version as they pay.
func (a Payer) compare(b Payer) int {
	return cmp.Or(cmp.Compare(a.ExpiresUnix, b.ExpiresUnix), cmp.Compare(a.From, b.From))
}

// displacedBy reports whether the bytes of a moment would have had the payment, if they had come in time.
func (m *Payment) displacedBy(carried Moment) bool {
	return carried.Version != 0 && m.By.From <= carried.Version && carried.Version < m.For
}

// usage is bytes that have yet to be paid for.
type usage struct {
	bytes   uint64
	carried Moment
}

// Draw takes bytes from the month that was in force when they were carried, and then from the bundles that were, in order of
// expiry. It returns what those cannot pay, of these bytes and of any that they displace.
func (p *Parts) Draw(bytes uint64, carried Moment) (rest uint64) {
	for _, u := range p.draw([]usage{{bytes, carried}}) {
		rest += u.bytes
	}
	return rest
}

// draw takes a list of one, and returns the rest of each version, in order.
func (p *Parts) draw(owed []usage) []usage {
	for i := 0; i < len(owed); i++ {
		u := owed[i]
		var paid []Payment
		displace := func(mayPay func(Payer) bool) {
			for j := range p.Paid {
				if m := &p.Paid[j]; u.bytes > 0 && m.displacedBy(u.carried) && mayPay(m.By) {
					bytes := min(u.bytes, m.Bytes)
					m.Bytes -= bytes
					u.bytes -= bytes
					paid = append(paid, Payment{m.By, u.carried.Version, bytes, u.carried.UnixMs})
					owed = withUsage(owed, usage{bytes, Moment{u.carried.UnixMs, m.For}})
				}
			}
		}
		p.eachInForce(u.carried, func(payer Payer, g *Grant) {
			displace(func(earlier Payer) bool { return earlier.compare(payer) < 0 })
			if bytes := g.pay(&u.bytes); bytes > 0 && payer.From < u.carried.Version && p.orderMatters() {
				paid = append(paid, Payment{payer, u.carried.Version, bytes, u.carried.UnixMs})
			}
		})
		displace(func(Payer) bool { return true })
		owed[i] = u
		p.notePayments(paid, u.carried.UnixMs)
	}
	p.dropEmptyBundles()
	return owed
}

func withUsage(list []usage, u usage) []usage {
	i, found := slices.BinarySearchFunc(list, u, func(a, b usage) int { return cmp.Compare(a.carried.Version, b.carried.Version) })
	if !found {
		return slices.Insert(list, i, u)
	}
	list[i].bytes += u.bytes
	return list
}

// eachInForce visits the months and the bundles of a moment, in the order in which they pay.
func (p *Parts) eachInForce(carried Moment, visit func(Payer, *Grant)) {
	ifBegun := func(g *Grant, expiresUnix int64) {
		if carried.follows(g.From) {
			visit(Payer{expiresUnix, g.From.Version}, g)
		}
	}
	ended := func(of Source) {
		for i := range p.Ended {
			if r := &p.Ended[i]; r.Of == of && !carried.follows(r.Until) {
				ifBegun(&r.Grant, r.ExpiresUnix)
			}
		}
	}
	ended(OfMonth)
	if !carried.follows(p.Month.From) {
		ifBegun(&p.LastMonth, 0)
	}
	ifBegun(&p.Month, 0)
	ended(OfBundle)
	for i := range p.Bundles {
		ifBegun(&p.Bundles[i].Grant, p.Bundles[i].ExpiresUnix)
	}
}

// LeftFor returns how many more bytes of a version its months and bundles would pay for.
func (p *Parts) LeftFor(version session.Version) (bytes uint64) {
	p.eachInForce(Moment{Version: version}, func(_ Payer, g *Grant) { bytes += g.Bytes })
	for _, m := range p.Paid {
		if m.displacedBy(Moment{Version: version}) {
			bytes += m.Bytes
		}
	}
	return bytes
}

// EndedFor says how further bytes of a version would be paid for. After the first so many at most, the months and bundles that have ended pay for the next.
// If there are none of those, any lasting credit that has been replaced does.
func (p *Parts) EndedFor(version session.Version) (after, bytes uint64) {
	var last Payer // of those
	p.eachInForce(Moment{Version: version}, func(payer Payer, g *Grant) {
		switch {
		case g == &p.Month:
			after += g.Bytes
		case len(p.Bundles) == 0 || payer.ExpiresUnix < p.Bundles[0].ExpiresUnix:
			bytes, last = bytes+g.Bytes, payer
		}
	})
	for _, m := range p.Paid {
		if m.displacedBy(Moment{Version: version}) && m.By.compare(last) <= 0 {
			after += m.Bytes
		}
	}
	if replaced := p.replacedSince(Moment{Version: version}); replaced != nil && bytes == 0 {
		return p.LeftFor(version), replaced.Bytes
	}
	return after, bytes
}

// orderMatters is false for the many subscribers who have only months and lasting credit. They need no payments.
func (p *Parts) orderMatters() bool {
	return len(p.Bundles) > 0 || len(p.Paid) > 0 || slices.ContainsFunc(p.Ended, func(r Remainder) bool { return r.Of != OfMonth })
}

// notePayments adds some, and forgets those that are empty or too old.
func (p *Parts) notePayments(paid []Payment, nowUnixMs int64) {
	for _, m := range paid {
		i, found := slices.BinarySearchFunc(p.Paid, m, func(a, b Payment) int { return cmp.Or(a.By.compare(b.By), cmp.Compare(b.For, a.For)) })
		if found {
			p.Paid[i].Bytes, p.Paid[i].UnixMs = p.Paid[i].Bytes+m.Bytes, max(p.Paid[i].UnixMs, m.UnixMs)
		} else if m.By.From < m.For {
			p.Paid = slices.Insert(p.Paid, i, m)
		}
	}
	p.Paid = slices.DeleteFunc(p.Paid, func(m Payment) bool { return m.Bytes == 0 || nowUnixMs-m.UnixMs > KeptMs })
	for len(p.Paid) > MaxPayments {
		oldest := slices.Index(p.Paid, slices.MinFunc(p.Paid, func(a, b Payment) int { return cmp.Compare(a.For, b.For) }))
		p.Paid = slices.Delete(p.Paid, oldest, oldest+1)
	}
}

// Code implements wire.Coder.
func (m *Payment) Code(c *wire.Codec) {
	wire.Int(c, &m.By.ExpiresUnix)
	wire.Int(c, &m.By.From)
	wire.Int(c, &m.For)
	wire.Int(c, &m.Bytes)
	wire.Int(c, &m.UnixMs)
}
