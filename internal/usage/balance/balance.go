// Package balance holds the parts of one subscriber's credit: its month's allowance, its bundles, and the credit that does not
// expire. The balance is their sum.
//
// A count reaches the home seconds after its bytes were carried, or days. It is charged to the parts that were in force at its
// date, so what a month or a bundle has left at its end is kept for such counts. The package is pure: the time is passed in.
package balance

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
)

const (
	// KeptMs is the least time for which a Remainder is kept, unless MaxRemainders later ones push it out.
	KeptMs        = 14 * 24 * 60 * 60_000
	MaxRemainders = 32
)

// Grant is what is left of a month or a bundle, and when that came into force.
type Grant struct {
	Bytes      uint64
	FromUnixMs int64
}

// Bundle is a Grant that expires at a time of its own.
type Bundle struct {
	Grant
	ExpiresUnix int64
}

// Remainder is a Grant that is kept for late counts. That of a month or a bundle pays only for bytes that were carried before it ended.
type Remainder struct {
	Grant
	UntilUnixMs int64
	Of          Source
}

// Source says what a Remainder is of.
type Source uint8

// The sources.
const (
	OfBundle Source = iota
	OfMonth
	// OfTopUp is no credit of its own. It dates a part of the lasting credit, and ends as it begins.
	OfTopUp
)

// Parts is a subscriber's credit. The zero value has none.
//
// Invariant: while there is a debt, the month and the bundles are empty, since they pay it. So no expiry takes other credit.
type Parts struct {
	Lasting   int64 // a debt if it is below zero. A postpaid subscriber has none.
	Month     Grant
	Bundles   []Bundle    // by expiry; none is empty
	LastMonth Grant       // which ended as Month began
	Ended     []Remainder // each kind in the order of their ends
	// Grace is how many more bytes are let off that have passed the credit of their date, where later credit would pay for them.
	Grace uint64
}

// Expiring returns what is left of the month and the bundles.
func (p *Parts) Expiring() uint64 {
	bytes := p.Month.Bytes
	for _, b := range p.Bundles {
		bytes += b.Bytes
	}
	return bytes
}

// Sum returns the balance.
func (p *Parts) Sum() int64 { return p.Lasting + int64(p.Expiring()) }

// TopUp adds credit that does not expire.
func (p *Parts) TopUp(bytes uint64, nowUnixMs int64) {
	p.Lasting += int64(bytes)
	if p.Grace > 0 {
		p.keep(Remainder{Grant{bytes, nowUnixMs}, nowUnixMs, OfTopUp}, nowUnixMs)
	}
}

// SetLasting replaces the credit that does not expire, or the debt.
func (p *Parts) SetLasting(bytes uint64) { p.Lasting = int64(bytes) }

// AddBundle adds one that is not empty.
func (p *Parts) AddBundle(b Bundle) {
	p.Bundles = WithBundle(p.Bundles, b)
	p.PayDebt()
}

// WithBundle puts a bundle in a list that is in order of expiry. It joins any that expires with it.
func WithBundle(list []Bundle, b Bundle) []Bundle {
	i, found := slices.BinarySearchFunc(list, b.ExpiresUnix, func(has Bundle, unix int64) int { return cmp.Compare(has.ExpiresUnix, unix) })
	if !found {
		return slices.Insert(list, i, b)
	}
	list[i].Bytes += b.Bytes
	return list
}

// ExpireBundle ends the first bundle, and returns what it had left.
func (p *Parts) ExpireBundle(nowUnixMs int64) uint64 {
	first := p.Bundles[0]
	p.Bundles = p.Bundles[1:]
	p.keep(Remainder{Grant: first.Grant, UntilUnixMs: nowUnixMs}, nowUnixMs)
	return first.Bytes
}

// BeginMonth replaces what is left of the month with so many bytes.
func (p *Parts) BeginMonth(bytes uint64, nowUnixMs int64) {
	p.keep(Remainder{Grant: p.LastMonth, UntilUnixMs: p.Month.FromUnixMs, Of: OfMonth}, nowUnixMs)
	p.LastMonth = p.Month
	p.Month = Grant{Bytes: bytes, FromUnixMs: nowUnixMs}
	p.PayDebt()
}

func (p *Parts) keep(r Remainder, nowUnixMs int64) {
	kept := slices.DeleteFunc(append(p.Ended, r), func(r Remainder) bool { return r.Bytes == 0 || nowUnixMs-r.UntilUnixMs > KeptMs })
	if len(kept) > MaxRemainders {
		least := max(slices.IndexFunc(kept, func(r Remainder) bool { return r.Of == OfTopUp }), 0)
		kept = slices.Delete(kept, least, least+1)
	}
	p.Ended = kept
}

// EndedBetween returns what is left of the months and bundles that ended after one time, and no later than another.
func (p *Parts) EndedBetween(afterUnixMs, byUnixMs int64) (ended []Remainder) {
	note := func(r Remainder) {
		if r.Of != OfTopUp && r.Bytes > 0 && afterUnixMs < r.UntilUnixMs && r.UntilUnixMs <= byUnixMs && r.FromUnixMs < r.UntilUnixMs {
			ended = append(ended, r)
		}
	}
	for _, r := range p.Ended {
		note(r)
	}
	note(Remainder{p.LastMonth, p.Month.FromUnixMs, OfMonth})
	return ended
}

// Draw takes bytes from the month that was in force when they were carried, and then from the bundles that were, in order of
// expiry. It returns what those cannot pay.
func (p *Parts) Draw(bytes uint64, carriedUnixMs int64) (rest uint64) {
	drawIfBegun := func(g *Grant) {
		if g.FromUnixMs <= carriedUnixMs {
			g.pay(&bytes)
		}
	}
	drawEnded := func(of Source) {
		for i := range p.Ended {
			if r := &p.Ended[i]; r.Of == of && carriedUnixMs < r.UntilUnixMs {
				drawIfBegun(&r.Grant)
			}
		}
	}
	drawEnded(OfMonth)
	if carriedUnixMs < p.Month.FromUnixMs {
		drawIfBegun(&p.LastMonth)
	}
	drawIfBegun(&p.Month)
	drawEnded(OfBundle)
	for i := range p.Bundles {
		drawIfBegun(&p.Bundles[i].Grant)
	}
	p.dropEmptyBundles()
	return bytes
}

// Charge is Draw for a prepaid subscriber, whose lasting credit pays the rest.
func (p *Parts) Charge(bytes uint64, carriedUnixMs int64) {
	rest := int64(p.Draw(bytes, carriedUnixMs))
	paid := min(rest, p.lastingAt(carriedUnixMs))
	p.drawTopUps(uint64(paid), carriedUnixMs)
	p.Lasting -= paid
	unpaid := uint64(rest - paid)
	if p.Sum() > 0 {
		letOff := min(unpaid, p.Grace)
		p.Grace -= letOff
		unpaid -= letOff
	}
	p.Lasting -= int64(unpaid)
	p.PayDebt()
}

// lastingAt returns the lasting credit, less what is left of the top-ups that came after some time.
func (p *Parts) lastingAt(unixMs int64) int64 {
	bytes := p.Lasting
	for _, r := range p.Ended {
		if r.Of == OfTopUp && r.FromUnixMs > unixMs {
			bytes -= int64(r.Bytes)
		}
	}
	return max(bytes, 0)
}

// drawTopUps puts bytes down to the latest top-ups that they could have used, which leaves the most for earlier counts.
func (p *Parts) drawTopUps(bytes uint64, carriedUnixMs int64) {
	for i, r := range slices.Backward(p.Ended) {
		if r.Of == OfTopUp && r.FromUnixMs <= carriedUnixMs {
			p.Ended[i].pay(&bytes)
		}
	}
}

// Forgive lets off up to so many bytes of a debt.
func (p *Parts) Forgive(bytes uint64) {
	if p.Lasting < 0 {
		p.Lasting = min(p.Lasting+int64(bytes), 0)
	}
}

// ForgiveByGrace is Forgive as far as the grace goes, for bytes that may have been carried under an earlier plan.
func (p *Parts) ForgiveByGrace(bytes uint64) {
	letOff := min(bytes, p.Grace, uint64(max(-p.Lasting, 0)))
	p.Grace -= letOff
	p.Forgive(letOff)
}

// Covered returns how many of some bytes the credit of their date would pay for.
func (p *Parts) Covered(bytes uint64, carriedUnixMs int64) uint64 {
	trial := p.Clone()
	rest := trial.Draw(bytes, carriedUnixMs)
	return bytes - rest + min(rest, uint64(p.lastingAt(carriedUnixMs)))
}

// PayDebt takes any debt from the month and the bundles. Each method does so for itself: call it for parts from elsewhere.
func (p *Parts) PayDebt() {
	if p.Lasting >= 0 {
		return
	}
	debt := uint64(-p.Lasting)
	p.Month.pay(&debt)
	for i := range p.Bundles {
		p.Bundles[i].pay(&debt)
	}
	p.dropEmptyBundles()
	p.Lasting = -int64(debt)
}

// pay lowers what is owed by as much as the grant has.
func (g *Grant) pay(owed *uint64) {
	paid := min(*owed, g.Bytes)
	g.Bytes -= paid
	*owed -= paid
}

func (p *Parts) dropEmptyBundles() {
	p.Bundles = slices.DeleteFunc(p.Bundles, func(b Bundle) bool { return b.Bytes == 0 })
}

// SetBack moves every beginning and end that lies in the future to the present. Clocks that were ahead leave such times.
func (p *Parts) SetBack(nowUnixMs int64) {
	setBack := func(unixMs *int64) { *unixMs = min(*unixMs, nowUnixMs) }
	setBack(&p.Month.FromUnixMs)
	setBack(&p.LastMonth.FromUnixMs)
	for i := range p.Bundles {
		setBack(&p.Bundles[i].FromUnixMs)
	}
	for i := range p.Ended {
		setBack(&p.Ended[i].FromUnixMs)
		setBack(&p.Ended[i].UntilUnixMs)
	}
}

// Clone returns a copy that shares no memory.
func (p *Parts) Clone() Parts {
	clone := *p
	clone.Bundles, clone.Ended = slices.Clone(p.Bundles), slices.Clone(p.Ended)
	return clone
}

// Code implements wire.Coder.
func (g *Grant) Code(c *wire.Codec) {
	wire.Int(c, &g.Bytes)
	wire.Int(c, &g.FromUnixMs)
}

// Code implements wire.Coder.
func (b *Bundle) Code(c *wire.Codec) {
	wire.Int(c, &b.Bytes)
	wire.Int(c, &b.ExpiresUnix)
	if c.Since(5) {
		wire.Int(c, &b.FromUnixMs)
	}
}

// Code implements wire.Coder.
func (r *Remainder) Code(c *wire.Codec) {
	r.Grant.Code(c)
	wire.Int(c, &r.UntilUnixMs)
	wire.Int(c, &r.Of)
}
