package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A relayed phone counts a packet when its edge sends it on N3, but the gNB may have died by then. So the bytes are unproven until
// that gNB has answered an Echo Request that followed them. No core and no sender is told of unproven bytes, which lets the phone
// take them off its counts again. Its checkpoints, books and last state do include them: a successor takes them to have arrived.

// Path is how far one gNB has shown itself alive. The edge changes it, and that gNB's phones read it.
type Path struct {
	// Answers says that the gNB has answered an Echo Request. Until it has, it is taken on trust.
	Answers bool
	// Asked counts the Echo Requests. A packet belongs to the round of the next.
	Asked uint64
	// Proven is the latest round that has been answered.
	Proven uint64
}

// unproven is a relayed phone's bytes whose rounds may not have been answered.
type unproven struct {
	path  *Path // that its packets take now, or nil
	rises []rise
}

// rise is what one round on one path has added to a count.
type rise struct {
	count *count
	path  *Path
	round uint64
	bytes uint64
}

func (r rise) proven() bool { return r.round <= r.path.Proven }

// SetPath says to which gNB a relayed phone's downlink goes from now on.
func (b *Beam) SetPath(i Index, path *Path) { b.phones[i].relayed.unproven.path = path }

// noteUnproven follows the counting of a packet.
func (p *phone) noteUnproven(n *count, bytes int) {
	if p.relayed == nil {
		return
	}
	u := &p.relayed.unproven
	if u.path == nil || !u.path.Answers {
		return
	}
	u.rises = slices.DeleteFunc(u.rises, rise.proven)
	next := rise{n, u.path, u.path.Asked + 1, uint64(bytes)}
	for i := range u.rises {
		if r := &u.rises[i]; r.count == n && r.path == next.path && r.round == next.round {
			r.bytes += next.bytes
			return
		}
	}
	u.rises = append(u.rises, next)
}

// trustUnproven precedes the end of the edge's process, whose calls would be silent while it waited for its gNBs.
func (p *phone) trustUnproven() {
	if p.relayed != nil {
		p.relayed.unproven.rises = nil
	}
}

// unprovenOf returns how many of a count's bytes are unproven.
func (p *phone) unprovenOf(n *count) (bytes uint64) {
	if p.relayed == nil {
		return 0
	}
	for _, r := range p.relayed.unproven.rises {
		if r.count == n && !r.proven() {
			bytes += r.bytes
		}
	}
	return bytes
}

func (p *phone) hasUnproven() bool {
	return p.relayed != nil && slices.ContainsFunc(p.relayed.unproven.rises, func(r rise) bool { return !r.proven() })
}

// proven returns the reading of a count that others may be told.
func (p *phone) proven(n *count) session.Count {
	reading := n.Count
	reading.Bytes -= p.unprovenOf(n)
	return reading
}

// spentOn reports whether a count's bytes have come off the phone's present credit.
func (p *phone) spentOn(n *count) bool {
	return p.wallet.profile.Prepaid && n != nil && n.Kind == session.Received && n.Account == session.Account{Session: p.id, Credit: p.wallet.credit.Spent.CreditVersion}
}

// provenSpend returns the spend that a core may be told, since it never lowers one.
func (p *phone) provenSpend() session.Spend {
	spent := p.wallet.credit.Spent
	if p.flows != nil && p.spentOn(p.flows.received) {
		spent.Bytes -= p.unprovenOf(p.flows.received)
	}
	return spent
}

// leaveOpen has a report call the unproven part of its spend open. A report follows each proof,
// so this is also where credit runs out that had ended in unproven bytes.
func (p *phone) leaveOpen(m *radio.Report) {
	if p.relayed == nil || p.flows == nil || !p.spentOn(p.flows.received) {
		return
	}
	p.wallet.balance(p)
	m.Spent = p.provenSpend()
	if bytes := p.unprovenOf(p.flows.received); bytes > 0 {
		m.Open.Credit = p.wallet.profile.CreditVersion
		m.Open.Bytes += bytes
	}
}

// WriteOff takes a path's unproven bytes, up to a round, off a relayed phone's counts and its spend.
func (b *Beam) WriteOff(now mono.Time, i Index, path *Path, round uint64) {
	p := b.at(now, i)
	u := &p.relayed.unproven
	lost := func(r rise) bool { return r.path == path && r.round <= round && !r.proven() }
	if !slices.ContainsFunc(u.rises, lost) {
		return
	}
	for _, r := range u.rises {
		if !lost(r) {
			continue
		}
		r.count.Bytes -= r.bytes
		if p.spentOn(r.count) {
			p.wallet.unspend(r.bytes)
		}
	}
	u.rises = slices.DeleteFunc(u.rises, lost)
	p.wallet.tellOfCredit(p)
	p.outdate() // books can only raise a checkpoint's counts
}
