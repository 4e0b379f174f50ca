package forward

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	// MeterEvery is the longest that a count of bytes stays unsaved.
	MeterEvery = 10 * time.Second
	// meterTick makes counts fall due together, so that they seldom wake the control loop.
	meterTick = mono.Time(250 * time.Millisecond)
	// A prepaid count is saved sooner, which bounds what a failover can overspend:
	// once it is a quarter of the credit that is left, and below lowCredit at
	// once, though no more often than lowCreditEvery.
	lowCredit      = 1 << 20
	lowCreditEvery = 200 * time.Millisecond

	voiceBitsPerS = 256_000
	voiceBurst    = time.Second
	dataBurst     = 250 * time.Millisecond
)

type direction uint8

const (
	up direction = iota
	down
)

// meter is what a bearer has carried, and what it may carry next.
type meter struct {
	bytes      [2]uint64    // not yet saved, by direction
	voiceBusy  [2]mono.Time // when each rate limit will have caught up
	dataBusy   [2]mono.Time
	setAside   uint32    // bytes of spares whose originals are yet to be metered
	queued     bool      // in Path.unsaved
	hurried    bool      // in Path.hurried
	paidUplink bool      // some uplink has been saved
	hurryAt    mono.Time // when a low balance may next be saved
}

func (b *bearer) unsaved() session.Spend {
	return session.Spend{CreditVersion: b.Profile.CreditVersion, Bytes: b.bytes[up] + b.bytes[down]}
}

// inherit takes in what no metered record of this epoch will tell the log.
func (b *bearer) inherit(s session.Spend) {
	b.inherited, b.Spent = b.inherited.Max(s), b.Spent.Max(s)
}

func (b *bearer) credit() uint64 {
	return b.Profile.AllowanceBytes - min(b.Profile.AllowanceBytes, b.Spent.Under(b.Profile.CreditVersion))
}

func (b *bearer) affords(bytes int) bool {
	return !b.Profile.Prepaid || uint64(bytes)+uint64(b.setAside) <= b.credit()
}

// noCredit depends on the spend alone, so every replica and every later owner agrees.
func (b *bearer) noCredit() bool {
	pr := &b.Profile
	return pr.Prepaid && (b.credit() == 0 || b.Spent.CreditVersion == pr.CreditVersion && b.Spent.ShortOf == pr.AllowanceBytes)
}

// allows reports whether the profile allows such a packet at all.
func (b *bearer) allows(ip session.Packet) bool {
	if ip.Voice() {
		return !b.Profile.Barred && b.Profile.Service.Voice
	}
	return !b.Profile.Barred && b.Profile.Service.Data
}

func (b *bearer) entitled(ip session.Packet) bool { return b.allows(ip) && !b.noCredit() }

// conforms is the generic cell rate algorithm.
func conforms(busy *mono.Time, now mono.Time, bytes int, bitsPerS uint64, burst time.Duration) bool {
	if busy.Sub(now) > burst {
		return false
	}
	*busy = max(*busy, now).Add(time.Duration(uint64(bytes) * 8 * uint64(time.Second) / bitsPerS))
	return true
}

// admit applies the profile to a packet, and meters it if it may pass.
func (p *Path) admit(b *bearer, dir direction, ip session.Packet) bool {
	size, rate := uint64(len(ip)), b.Profile.Service.RateBitsPerS
	switch {
	case !b.entitled(ip):
	case !b.affords(len(ip)):
		b.inherit(session.Spend{CreditVersion: b.Profile.CreditVersion, ShortOf: b.Profile.AllowanceBytes})
		p.logActivation(b)
		p.runDry(b)
	case ip.Voice() && !conforms(&b.voiceBusy[dir], p.now, len(ip), voiceBitsPerS, voiceBurst):
	case !ip.Voice() && rate != 0 && !conforms(&b.dataBusy[dir], p.now, len(ip), rate, dataBurst):
	default:
		p.charge(b, dir, size)
		return true
	}
	p.count(droppedPolicy)
	return false
}

func (p *Path) charge(b *bearer, dir direction, size uint64) {
	b.bytes[dir] += size
	if !b.queued {
		b.queued, p.unsaved = true, append(p.unsaved, timer{b: b, at: p.now.Add(MeterEvery) / meterTick * meterTick})
	}
	if !b.Profile.Prepaid {
		return
	}
	b.Spent = b.Spent.Plus(session.Spend{CreditVersion: b.Profile.CreditVersion, Bytes: size})
	switch left := b.credit(); {
	case b.noCredit():
		p.runDry(b)
	case b.unsaved().Bytes >= max(left/4, session.MTU) || left < lowCredit && p.now >= b.hurryAt:
		b.hurryAt = p.now.Add(lowCreditEvery)
		p.saveMeter(b)
	case left < lowCredit && !b.hurried:
		b.hurried, p.hurried = true, append(p.hurried, timer{b: b, at: p.now.Add(lowCreditEvery)})
	}
}

func (p *Path) runDry(b *bearer) {
	if p.saveMeter(b); b.Phase == serving.Serving { // a spare's original may be metered after the session has left
		p.signal(b, &radio.Status{})
	}
}

func (b *bearer) bill(kind session.UsageKind) peer.Bill {
	return peer.Bill{
		Usage:   session.Usage{IMSI: b.IMSI, Session: b.ID, Epoch: b.Epoch, Address: b.Address, Kind: kind},
		Warrant: b.Warrant,
	}
}

func (p *Path) saveMeter(b *bearer) {
	if b.bytes == [2]uint64{} {
		return
	}
	bill := b.bill(session.UsageMetered)
	bill.UplinkBytes, bill.DownlinkBytes, bill.CreditVersion = b.bytes[up], b.bytes[down], b.Profile.CreditVersion
	b.bytes, b.paidUplink = [2]uint64{}, b.paidUplink || b.bytes[up] > 0
	p.control.Meter(bill)
}

func (p *Path) saveMeters() mono.Time {
	if p.holdMeter {
		return mono.Never
	}
	next := p.hurried.run(p.now, func(t timer) {
		t.b.hurried = false
		p.saveMeter(t.b)
	})
	return min(next, p.unsaved.run(p.now, func(t timer) {
		t.b.queued = false
		p.saveMeter(t.b)
	}))
}

// HoldMeters makes counts grow in place while too many are waiting to be saved.
func (p *Path) HoldMeters(hold bool) { p.holdMeter = hold }

// SaveAllMeters hands over every count, before the process stops.
func (p *Path) SaveAllMeters() {
	for _, b := range slices.SortedFunc(p.bearers.Values(), func(a, b *bearer) int { return cmp.Compare(a.ID, b.ID) }) {
		p.saveMeter(b)
	}
}
