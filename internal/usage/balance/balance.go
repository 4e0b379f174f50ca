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
	// mostEnded is more than a session can carry, and keeps sums from overflowing.
	mostEnded = 1 << 50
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

// Bundle is a Grant that expires at a time of its own.
type Bundle struct {
	Grant
	ExpiresUnix int64
}

// Remainder is a Grant that is kept for late counts. That of a month or a bundle pays only for bytes that were carried before it ended.
type Remainder struct {
	Grant
	Until       Moment
	Of          Source
	ExpiresUnix int64 // of a bundle, from level 6
}

// Source says what a Remainder is of.
type Source uint8

// The sources.
const (
	OfBundle Source = iota
	OfMonth
	// OfTopUp is no credit of its own. It dates a part of the lasting credit, and ends as it begins.
	OfTopUp
	// OfLasting is the lasting credit that a new balance has replaced. No earlier bytes take the new one, even once this is empty.
	// The latest stands for them all.
	OfLasting
)

func isLasting(r Remainder) bool { return r.Of == OfLasting }

// Parts is a subscriber's credit. The zero value has none.
//
// Invariant: while there is a debt, the month and the bundles are empty, since they pay it. So no expiry takes other credit.
type Parts struct {
	Lasting   int64 // a debt if it is below zero. A postpaid subscriber has none.
	Month     Grant
	Bundles   []Bundle    // by expiry; none is empty
	LastMonth Grant       // which ended as Month began
	Ended     []Remainder // each kind in the order of their ends
	Paid      []Payment   // by payer, and then the latest version first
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

// EndedBytes returns all that is kept for late counts, as far as any count could reach.
func (p *Parts) EndedBytes() uint64 {
	bytes := min(p.LastMonth.Bytes, mostEnded)
	for _, r := range p.Ended {
		if r.Of != OfTopUp {
			bytes = min(bytes+r.Bytes, mostEnded)
		}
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

// ReplaceLasting is SetLasting for parts that will still be charged for the bytes from before.
func (p *Parts) ReplaceLasting(bytes uint64, now Moment) {
	replaced := uint64(max(p.Lasting, 0))
	if i := slices.IndexFunc(p.Ended, isLasting); i >= 0 {
		replaced += p.Ended[i].Bytes
		p.Ended = slices.Delete(p.Ended, i, i+1)
	}
	p.keep(Remainder{Grant: Grant{Bytes: min(replaced, mostEnded)}, Until: now, Of: OfLasting}, now.UnixMs)
	p.SetLasting(bytes)
}

// replacedSince returns the lasting credit that some bytes were carried under, or nil if that is the present one.
func (p *Parts) replacedSince(carried Moment) *Remainder {
	i := slices.IndexFunc(p.Ended, isLasting)
	if i < 0 || carried.follows(p.Ended[i].Until) {
		return nil
	}
	return &p.Ended[i]
}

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
	r := Remainder{Grant: first.Grant, Until: now}
	if now.Version != 0 {
		r.ExpiresUnix = first.ExpiresUnix
	}
	p.keep(r, now.UnixMs)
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
	kept := slices.DeleteFunc(append(p.Ended, r), func(r Remainder) bool {
		return r.Bytes == 0 && r.Of != OfLasting || nowUnixMs-r.Until.UnixMs > KeptMs
	})
	most := MaxRemainders
	if slices.ContainsFunc(kept, isLasting) {
		most++
	}
	if len(kept) > most {
		least := slices.IndexFunc(kept, func(r Remainder) bool { return r.Of == OfTopUp })
		if least < 0 {
			least = slices.IndexFunc(kept, func(r Remainder) bool { return r.Of != OfLasting })
		}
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

// Charge is Draw for a prepaid subscriber, whose lasting credit pays the rest.
func (p *Parts) Charge(bytes uint64, carried Moment) {
	for _, rest := range p.draw([]usage{{bytes, carried}}) {
		if replaced := p.replacedSince(rest.carried); replaced != nil {
			replaced.pay(&rest.bytes)
		} else {
			p.chargeLasting(int64(rest.bytes), rest.carried)
		}
	}
	p.PayDebt()
}

// Take is Charge, and returns by how much that has lowered the balance.
func (p *Parts) Take(bytes uint64, carried Moment) uint64 {
	before := p.Sum()
	p.Charge(bytes, carried)
	return uint64(before - p.Sum())
}

// ChargeBeside is Charge, and returns how many of the bytes were paid for by credit that had ended, and that a version no longer had.
func (p *Parts) ChargeBeside(bytes uint64, carried Moment, version session.Version) uint64 {
	ended, had := p.EndedBytes(), int64(p.LeftFor(version))+p.Lasting
	p.Charge(bytes, carried)
	paid := uint64(had - int64(p.LeftFor(version)) - p.Lasting)
	return min(bytes-min(bytes, paid), ended-p.EndedBytes())
}

// WithoutEndedFrom returns a copy in which the months and bundles that began after a version, and have ended, have nothing left.
func (p *Parts) WithoutEndedFrom(version session.Version) Parts {
	without := p.Clone()
	empty := func(g *Grant) {
		if g.From.Version > version {
			g.Bytes = 0
		}
	}
	empty(&without.LastMonth)
	for i := range without.Ended {
		if r := &without.Ended[i]; r.Of != OfTopUp {
			empty(&r.Grant)
		}
	}
	return without
}

func (p *Parts) chargeLasting(bytes int64, carried Moment) {
	paid := min(bytes, p.lastingAt(carried))
	p.drawTopUps(uint64(paid), carried)
	p.Lasting -= paid
	unpaid := uint64(bytes - paid)
	if p.Sum() > 0 {
		letOff := min(unpaid, p.Grace)
		p.Grace -= letOff
		unpaid -= letOff
	}
	p.Lasting -= int64(unpaid)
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
	if p.replacedSince(carried) != nil {
		return bytes
	}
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
	clone.Bundles, clone.Ended, clone.Paid = slices.Clone(p.Bundles), slices.Clone(p.Ended), slices.Clone(p.Paid)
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
}

// Code implements wire.Coder.
func (r *Remainder) Code(c *wire.Codec) {
	r.Grant.Code(c)
	r.Until.Code(c)
	wire.Int(c, &r.Of)
	if c.Since(6) {
		wire.Int(c, &r.ExpiresUnix)
	}
}
