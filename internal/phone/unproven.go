package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A relayed phone counts a packet when its edge sends it on N3, but the gNB may have died by then. So the bytes are unproven until
// that gNB has answered an Echo Request that followed them. No core and no sender is told of unproven bytes, which lets the phone
// take them off its counts again. Snapshots and standby checkpoints leave them out, since their reader may never learn their fate.
// The books list them for the edge's next process. A last state lists them for the target: see verdict.go.

// Path is how far one gNB has shown itself alive. The edge changes it, and that gNB's phones read it.
type Path struct {
	// GNB is the gNB's ID, by which the books name the path.
	GNB uint32
	// Answers says that the gNB has answered a request. Until then its silence is no evidence of loss, and no bytes are unproven.
	Answers bool
	// Before counts the rounds that the edge's earlier processes have settled. The other numbers begin at zero in each.
	Before uint64
	// Asked counts the Echo Requests. A packet belongs to the round of the next.
	Asked uint64
	// Settled is the latest round that has been answered or written off.
	Settled uint64
	// InDoubt says that the later rounds are most likely lost.
	InDoubt bool
	// unrecorded keeps its bytes out of the records: see lastpiece.go.
	unrecorded bool
}

// unproven is a relayed phone's bytes whose rounds may not have been answered.
type unproven struct {
	path      *Path // that its packets take now, or nil
	rises     []rise
	lastPiece *Path // or nil: see lastpiece.go
	verdicts
}

// rise is what one round on one path has added to a count.
type rise struct {
	count *count
	path  *Path
	round uint64
	bytes uint64
}

func (r rise) proven() bool { return r.round <= r.path.Settled }

// named returns the rise's bytes under the name of its count.
func (r rise) named() session.Count {
	name := r.count.Count
	name.Bytes = r.bytes
	return name
}

func (r rise) open() bool { return !r.proven() }

func (r rise) inDoubt() bool { return r.path.InDoubt && !r.proven() }

func (r rise) unrecorded() bool { return r.path.unrecorded }

// appendWithout has a relayed phone's state or books appended as they would be without some rises.
func (p *phone) appendWithout(omitted func(rise) bool, buf []byte, appendTo func([]byte) []byte) []byte {
	rises, spent := p.relayed.unproven.rises, &p.wallet.credit.Spent
	whole := spent.Bytes
	for _, r := range rises {
		if omitted(r) {
			r.count.Bytes -= r.bytes
		}
		if omitted(r) && p.spentOn(r.count) {
			spent.Bytes -= r.bytes
		}
	}
	buf = appendTo(buf)
	spent.Bytes = whole
	for _, r := range rises {
		if omitted(r) {
			r.count.Bytes += r.bytes
		}
	}
	return buf
}

// SetPath says to which gNB a relayed phone's downlink goes from now on.
func (b *Beam) SetPath(i Index, path *Path) { b.phone(i).relayed.unproven.path = path }

// presentRound appends the rise of a packet that has just been delivered, for any count, unless that needs no proof.
func (p *phone) presentRound(room []rise, bytes int) []rise {
	if p.relayed == nil || p.relayed.unproven.path == nil || !p.relayed.unproven.path.Answers {
		return room
	}
	path := p.relayed.unproven.path
	return append(room, rise{path: path, round: path.Asked + 1, bytes: uint64(bytes)})
}

// noteUnproven follows the counting of packets.
func (p *phone) noteUnproven(n *count, proofs []rise) {
	for _, next := range proofs {
		u := &p.relayed.unproven
		u.rises, next.count = slices.DeleteFunc(u.rises, rise.proven), n
		if at := slices.IndexFunc(u.rises, func(r rise) bool { return r.count == n && r.path == next.path && r.round == next.round }); at >= 0 {
			u.rises[at].bytes += next.bytes
		} else {
			u.rises = append(u.rises, next)
		}
	}
}

// HasUnproven reports whether a relayed phone has counted bytes that its gNB has yet to answer for.
func (b *Beam) HasUnproven(i Index) bool { return b.phone(i).hasUnproven() }

// AwaitsProof is HasUnproven for a phone whose counts are about to be final. It first writes off the bytes that are in doubt, or
// whose verdict is overdue.
func (b *Beam) AwaitsProof(now mono.Time, i Index) bool {
	p := b.at(now, i)
	if p.relayed != nil {
		u := &p.relayed.unproven
		p.writeOff(func(r rise) bool { return r.inDoubt() || u.overdue && r.path == u.source })
	}
	return p.hasUnproven()
}

// inheritUnproven makes the bytes that the last process had not proven unproven in this one.
func (p *phone) inheritUnproven(marks []riseMark, reopen Reopen) {
	for _, m := range marks {
		n := p.countWith(m.Count)
		if n == nil {
			continue
		}
		if path, round := reopen(m.gnb, m.round); path != nil {
			u := &p.relayed.unproven
			u.rises = append(u.rises, rise{n, path, round, m.Bytes})
		}
	}
}

// countWith returns the count of that name, if it has so many bytes that are not yet listed as unproven. Otherwise it returns nil.
func (p *phone) countWith(bytes session.Count) *count {
	at := slices.IndexFunc(p.usage.counts, func(n *count) bool { return n.Same(bytes) })
	if at < 0 || p.proven(p.usage.counts[at]).Bytes < bytes.Bytes {
		return nil
	}
	return p.usage.counts[at]
}

// Reopen returns the path of a gNB, and the round there that stands for an earlier process's. It sees to it that a request follows.
// It returns nil if that round has been settled.
type Reopen func(gnb uint32, earlier uint64) (_ *Path, round uint64)

// unprovenOf returns how many of a count's bytes are unproven.
func (p *phone) unprovenOf(n *count) (bytes uint64) {
	if p.relayed == nil {
		return 0
	}
	if reading, held := p.relayed.unproven.held[n]; held {
		return n.Bytes - reading
	}
	for _, r := range p.relayed.unproven.rises {
		if r.count == n && !r.proven() {
			bytes += r.bytes
		}
	}
	return bytes
}

func (p *phone) hasUnproven() bool {
	return p.relayed != nil && slices.ContainsFunc(p.relayed.unproven.rises, rise.open)
}

// proven returns the reading of a count that others may be told.
func (p *phone) proven(n *count) session.Count {
	reading := n.Count
	reading.Bytes -= p.unprovenOf(n)
	return reading
}

// spentOn reports whether a count's bytes have come off the phone's present credit.
func (p *phone) spentOn(n *count) bool {
	return p.wallet.profile.Prepaid && n != nil && n.Kind == session.Received && n.Session == p.id && n.Credit >= p.wallet.credit.Spent.CreditVersion
}

// provenSpend returns the spend that a core may be told, since it never lowers one.
func (p *phone) provenSpend() session.Spend {
	spent := p.wallet.credit.Spent
	spent.Bytes -= p.unprovenSpend()
	return spent
}

// unprovenSpend returns how much of the spend is unproven, under any rating version.
func (p *phone) unprovenSpend() (bytes uint64) {
	if p.relayed == nil {
		return 0
	}
	for _, r := range p.relayed.unproven.rises {
		if r.open() && p.spentOn(r.count) {
			bytes += r.bytes
		}
	}
	return bytes
}

// leaveOpen has a report call the unproven part of its spend open. A report follows each proof,
// so this is also where credit runs out that had ended in unproven bytes.
func (p *phone) leaveOpen(m *radio.Report) {
	if p.relayed == nil || p.flows == nil || !p.spentOn(p.flows.received) {
		return
	}
	p.wallet.balance(p)
	m.Spent = p.provenSpend()
	if bytes := p.unprovenSpend(); bytes > 0 {
		m.Open.Credit = p.wallet.profile.CreditVersion
		m.Open.Bytes += bytes
	}
}

// WriteOff takes a path's unproven bytes, up to a round, off a relayed phone's counts and its spend.
func (b *Beam) WriteOff(now mono.Time, i Index, path *Path, round uint64) {
	b.at(now, i).writeOff(func(r rise) bool { return r.path == path && r.round <= round && !r.proven() })
}

// doubtLasts is how many times as long a path can stay in doubt as it took to come into it.
const doubtLasts = 16

// FreeCredit writes off the bytes that are in doubt, if a phone that goes on at their pace could need their credit before they are decided.
func (b *Beam) FreeCredit(now mono.Time, i Index) { b.at(now, i).freeCredit() }

func (p *phone) freeCredit() {
	if !p.wallet.covers(doubtLasts * p.unprovenSpend()) {
		p.writeOff(rise.inDoubt)
	}
}

func (p *phone) writeOff(lost func(rise) bool) {
	p.relayed.unproven.noteLost(lost)
	p.writeOffParts(func(r rise) uint64 {
		if lost(r) {
			return r.bytes
		}
		return 0
	})
}

// writeOffParts takes so many bytes off each rise.
func (p *phone) writeOffParts(lostOf func(rise) uint64) {
	u := &p.relayed.unproven
	if !slices.ContainsFunc(u.rises, func(r rise) bool { return lostOf(r) > 0 }) {
		return
	}
	for i, r := range u.rises {
		lost := lostOf(r)
		p.uncount(r.count, lost)
		u.rises[i].bytes -= lost
	}
	u.rises = slices.DeleteFunc(u.rises, func(r rise) bool { return r.bytes == 0 })
	p.wallet.tellOfCredit(p)
	p.outdate() // books can only raise a checkpoint's counts
}

// latestReceiptFrom returns nil unless a phone with that address has sent something.
func (p *phone) latestReceiptFrom(sender session.Address) (receipt *count) {
	for _, s := range p.flows.sources.byAddress[sender].flows {
		if len(s.receipts) > 0 {
			receipt = s.receipts[len(s.receipts)-1]
		}
	}
	return receipt
}

// WriteOffPacket takes a packet that a gNB has handed back off the earliest round that can have had it. It reports false unless it surely has.
func (b *Beam) WriteOffPacket(now mono.Time, i Index, path *Path, from session.Address, bytes uint64) bool {
	p := b.at(now, i)
	if p.flows == nil { // it has forgotten its senders, so the packet stands for all that are unproven
		b.WriteOff(now, i, path, path.Asked+1)
		return false
	}
	if p.exemptionOf(from) != session.Charged {
		return false
	}
	if !p.writeOffPacket(Undelivered{From: from, Bytes: bytes, Paid: true}, func(on *Path) bool { return on == path }) {
		return false
	}
	p.wallet.tellOfCredit(p)
	p.outdate()
	return true
}

// WriteOffUnsent takes packets off the counts that this process has not sent after all.
func (b *Beam) WriteOffUnsent(now mono.Time, i Index, packets []Undelivered) {
	p := b.at(now, i)
	u := &p.relayed.unproven
	isOwn := func(on *Path) bool { return on != u.source && on != u.lastPiece }
	if p.flows == nil { // see WriteOffPacket
		p.writeOff(func(r rise) bool { return r.open() && isOwn(r.path) })
		return
	}
	for _, packet := range packets {
		p.writeOffPacket(packet, isOwn)
	}
	p.wallet.tellOfCredit(p)
	p.outdate()
}

// writeOffPacket changes nothing unless each count that has the packet has so many bytes unproven.
func (p *phone) writeOffPacket(packet Undelivered, mayBeOn func(*Path) bool) bool {
	u, found := &p.relayed.unproven, make([]*rise, 0, 2)
	find := func(counts func(*count) bool) bool {
		at := slices.IndexFunc(u.rises, func(r rise) bool { return counts(r.count) && mayBeOn(r.path) && r.open() && r.bytes >= packet.Bytes })
		if at >= 0 {
			found = append(found, &u.rises[at])
		}
		return at >= 0
	}
	if packet.Paid && !find(func(n *count) bool { return n.Kind == session.Received }) {
		return false
	}
	if receipt := p.latestReceiptFrom(packet.From); receipt != nil && !find(func(n *count) bool { return n == receipt }) {
		return false
	}
	for _, r := range found {
		r.bytes -= packet.Bytes
		p.uncount(r.count, packet.Bytes)
		u.notePartLost(*r, packet.Bytes)
	}
	return true
}

func (p *phone) uncount(n *count, bytes uint64) {
	n.Bytes -= bytes
	if p.spentOn(n) {
		p.wallet.unspend(bytes)
	}
}
