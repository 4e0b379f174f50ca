// Package balance holds the parts of one subscriber's credit: its month's allowance, its bundles, and the credit that does not
// expire. The balance is their sum.
//
// A count reaches the home seconds after its bytes were carried, or days. It is charged to the parts of the profile that allowed
// them, so what a month or a bundle has left at its end is kept for such counts. The package is pure: the time is passed in.
package balance

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// KeptMs is the least time for which a Remainder is kept, unless MaxRemainders later ones push it out.
	KeptMs        = 14 * 24 * 60 * 60_000
	MaxRemainders = 32
)

// Moment is a point in the history of a subscriber's credit.
type Moment struct {
	UnixMs int64
	// Version is the rating version that a change began, or that allowed some bytes. It is zero below level 6, and for bytes that have only a date.
	Version session.Version
}

// follows reports whether the bytes of a moment came under a change.
func (m Moment) follows(change Moment) bool {
	if m.Version == 0 {
		return change.UnixMs <= m.UnixMs
	}
	return change.Version <= m.Version
}

// Grant is what is left of a month or a bundle, and when that came into force.
type Grant struct {
	Bytes uint64
	From  Moment
}

// Spared is how many bytes earlier months and bundles have paid for, which a bundle could have: see Draw.
type Spared struct {
	Bytes uint64
	Since session.Version // from which all of those parts were in force
}

// Bundle is a Grant that expires at a time of its own.
type Bundle struct {
	Grant
	ExpiresUnix int64
	Spared      Spared
}

// Remainder is a Grant that is kept for late counts. That of a month or a bundle pays only for bytes that were carried before it ended.
type Remainder struct {
	Grant
	Until  Moment
	Of     Source
	Spared Spared // of a bundle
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
	// Grace is how many more bytes are let off that have passed the credit of their moment, where later credit would pay for them.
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
func (p *Parts) TopUp(bytes uint64, now Moment) {
	p.Lasting += int64(bytes)
	if p.Grace > 0 {
		p.keep(Remainder{Grant: Grant{bytes, now}, Until: now, Of: OfTopUp}, now.UnixMs)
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
func (p *Parts) ExpireBundle(now Moment) uint64 {
	first := p.Bundles[0]
	p.Bundles = p.Bundles[1:]
	p.keep(Remainder{Grant: first.Grant, Until: now, Spared: first.Spared}, now.UnixMs)
	return first.Bytes
}

// BeginMonth replaces what is left of the month with so many bytes.
func (p *Parts) BeginMonth(bytes uint64, now Moment) {
	p.keep(Remainder{Grant: p.LastMonth, Until: p.Month.From, Of: OfMonth}, now.UnixMs)
	p.LastMonth = p.Month
	p.Month = Grant{Bytes: bytes, From: now}
	p.PayDebt()
}

func (p *Parts) keep(r Remainder, nowUnixMs int64) {
	kept := slices.DeleteFunc(append(p.Ended, r), func(r Remainder) bool { return r.Bytes == 0 || nowUnixMs-r.Until.UnixMs > KeptMs })
	if len(kept) > MaxRemainders {
		least := max(slices.IndexFunc(kept, func(r Remainder) bool { return r.Of == OfTopUp }), 0)
		kept = slices.Delete(kept, least, least+1)
	}
	p.Ended = kept
}

// EndedBetween returns what is left of the months and bundles that ended after one time, and no later than another.
func (p *Parts) EndedBetween(afterUnixMs, byUnixMs int64) (ended []Remainder) {
	note := func(r Remainder) {
		if r.Of != OfTopUp && r.Bytes > 0 && afterUnixMs < r.Until.UnixMs && r.Until.UnixMs <= byUnixMs && r.From.UnixMs < r.Until.UnixMs {
			ended = append(ended, r)
		}
	}
	for _, r := range p.Ended {
		note(r)
	}
	note(Remainder{Grant: p.LastMonth, Until: p.Month.From, Of: OfMonth})
	return ended
}

// Draw takes bytes from the month that was in force when they were carried, and then from the bundles that were, in order of
// expiry. It returns what those cannot pay.
//
// Later bytes may have come first, and emptied those parts, though a newer bundle would have paid if the counts had come in order.
// That bundle then pays in exchange, as far as it was spared.
func (p *Parts) Draw(bytes uint64, carried Moment) (rest uint64) {
	drawIfBegun := func(g *Grant) {
		if carried.follows(g.From) {
			p.spare(g.pay(&bytes), g.From, carried)
		}
	}
	drawEnded := func(of Source) {
		for i := range p.Ended {
			if r := &p.Ended[i]; r.Of == of && !carried.follows(r.Until) {
				drawIfBegun(&r.Grant)
			}
		}
	}
	drawEnded(OfMonth)
	if !carried.follows(p.Month.From) {
		drawIfBegun(&p.LastMonth)
	}
	drawIfBegun(&p.Month)
	drawEnded(OfBundle)
	for i := range p.Bundles {
		drawIfBegun(&p.Bundles[i].Grant)
	}
	p.exchange(&bytes, carried)
	p.dropEmptyBundles()
	return bytes
}

// everyBundle yields the bundles that have ended, and then the others.
func (p *Parts) everyBundle(yield func(*Grant, *Spared) bool) {
	for i := range p.Ended {
		if p.Ended[i].Of == OfBundle && !yield(&p.Ended[i].Grant, &p.Ended[i].Spared) {
			return
		}
	}
	for i := range p.Bundles {
		if !yield(&p.Bundles[i].Grant, &p.Bundles[i].Spared) {
			return
		}
	}
}

// spare notes that a part has paid for some bytes, at each newer bundle that they came under.
func (p *Parts) spare(bytes uint64, payerFrom, carried Moment) {
	note := func(from Moment, s *Spared) {
		if bytes > 0 && payerFrom.Version < from.Version && from.Version <= carried.Version {
			*s = Spared{s.Bytes + bytes, max(s.Since, payerFrom.Version)}
		}
	}
	for i := range p.Ended {
		if r := &p.Ended[i]; r.Of == OfBundle && !carried.follows(r.Until) {
			note(r.From, &r.Spared)
		}
	}
	for i := range p.Bundles {
		note(p.Bundles[i].From, &p.Bundles[i].Spared)
	}
}

// exchange has the bundles that began after some bytes pay for them, as far as they were spared.
func (p *Parts) exchange(owed *uint64, carried Moment) {
	for g, spared := range p.everyBundle {
		if carried.Version == 0 || carried.follows(g.From) || carried.Version < spared.Since {
			continue
		}
		paid := min(*owed, spared.Bytes, g.Bytes)
		g.Bytes -= paid
		*owed -= paid
		for other, also := range p.everyBundle { // the same bytes may have spared several
			if !carried.follows(other.From) {
				also.Bytes -= min(paid, also.Bytes)
			}
		}
	}
}

// Charge is Draw for a prepaid subscriber, whose lasting credit pays the rest.
func (p *Parts) Charge(bytes uint64, carried Moment) {
	rest := int64(p.Draw(bytes, carried))
	paid := min(rest, p.lastingAt(carried))
	p.drawTopUps(uint64(paid), carried)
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

// lastingAt returns the lasting credit, less what is left of the top-ups that came after some bytes.
func (p *Parts) lastingAt(carried Moment) int64 {
	bytes := p.Lasting
	for _, r := range p.Ended {
		if r.Of == OfTopUp && !carried.follows(r.From) {
			bytes -= int64(r.Bytes)
		}
	}
	return max(bytes, 0)
}

// drawTopUps puts bytes down to the latest top-ups that they could have used, which leaves the most for earlier counts.
func (p *Parts) drawTopUps(bytes uint64, carried Moment) {
	for i, r := range slices.Backward(p.Ended) {
		if r.Of == OfTopUp && carried.follows(r.From) {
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

// Covered returns how many of some bytes the credit of their moment would pay for.
func (p *Parts) Covered(bytes uint64, carried Moment) uint64 {
	trial := p.Clone()
	rest := trial.Draw(bytes, carried)
	return bytes - rest + min(rest, uint64(p.lastingAt(carried)))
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

// pay lowers what is owed by as much as the grant has, and returns how much that was.
func (g *Grant) pay(owed *uint64) (paid uint64) {
	paid = min(*owed, g.Bytes)
	g.Bytes -= paid
	*owed -= paid
	return paid
}

func (p *Parts) dropEmptyBundles() {
	p.Bundles = slices.DeleteFunc(p.Bundles, func(b Bundle) bool { return b.Bytes == 0 })
}

// SetBack moves every beginning and end that lies in the future to the present. Clocks that were ahead leave such times.
func (p *Parts) SetBack(nowUnixMs int64) {
	setBack := func(unixMs *int64) { *unixMs = min(*unixMs, nowUnixMs) }
	setBack(&p.Month.From.UnixMs)
	setBack(&p.LastMonth.From.UnixMs)
	for i := range p.Bundles {
		setBack(&p.Bundles[i].From.UnixMs)
	}
	for i := range p.Ended {
		setBack(&p.Ended[i].From.UnixMs)
		setBack(&p.Ended[i].Until.UnixMs)
	}
}

// Clone returns a copy that shares no memory.
func (p *Parts) Clone() Parts {
	clone := *p
	clone.Bundles, clone.Ended = slices.Clone(p.Bundles), slices.Clone(p.Ended)
	return clone
}

// Code implements wire.Coder.
func (m *Moment) Code(c *wire.Codec) {
	wire.Int(c, &m.UnixMs)
	if c.Since(6) {
		wire.Int(c, &m.Version)
	}
}

// Code implements wire.Coder.
func (g *Grant) Code(c *wire.Codec) {
	wire.Int(c, &g.Bytes)
	g.From.Code(c)
}

// Code implements wire.Coder.
func (b *Bundle) Code(c *wire.Codec) {
	wire.Int(c, &b.Bytes)
	wire.Int(c, &b.ExpiresUnix)
	if c.Since(5) {
		b.From.Code(c)
	}
	b.Spared.code(c)
}

// Code implements wire.Coder.
func (r *Remainder) Code(c *wire.Codec) {
	r.Grant.Code(c)
	r.Until.Code(c)
	wire.Int(c, &r.Of)
	r.Spared.code(c)
}

func (s *Spared) code(c *wire.Codec) {
	if c.Since(6) {
		wire.Int(c, &s.Bytes)
		wire.Int(c, &s.Since)
	}
}
