package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A handover does not wait for the source's gNB to answer for the last packets. The last state has those bytes in its counts, and
// lists them as unproven. The target keeps them out of its reports, as it does its own, until the source sends its verdict on them.
// Nothing else decides them while the edge runs: if the UE goes on first, the next last state lists them again. spec/verdicts.pml is the model.

// Verdict says of each unproven rise in a last state how many of its bytes were lost. Those that it leaves out were lost whole.
type Verdict []uint64

// Code implements wire.Coder.
func (v *Verdict) Code(c *wire.Codec) { wire.Ints(c, (*[]uint64)(v)) }

// verdicts is the verdict that a phone owes its target, and the one that it awaits from its source.
type verdicts struct {
	lent []rise  // those of its last state
	lost Verdict // on those, so far
	// source stands for the source's gNB, or is nil. Each rise that came in the last state has a round of its own on it, from 1.
	source *Path
	// held has the proven readings with which the counts of those rises came. They stand until the verdict is overdue, or the home would
	// book the source's last bytes to the target's core.
	held    map[*count]uint64
	overdue bool
}

func (v *verdicts) noteLost(lost func(rise) bool) {
	for i, r := range v.lent {
		if lost(r) {
			v.lost[i] = r.bytes
		}
	}
}

// notePartLost follows the writing off of some of a rise's bytes.
func (v *verdicts) notePartLost(of rise, bytes uint64) {
	for i, r := range v.lent {
		if r.count == of.count && r.path == of.path && r.round == of.round && v.lost[i]+bytes <= r.bytes {
			v.lost[i] += bytes
			return
		}
	}
}

// noteUnsent follows the taking back of a count's latest bytes.
func (v *verdicts) noteUnsent(n *count, bytes uint64) {
	for i, r := range slices.Backward(v.lent) {
		if r.count == n && r.open() && r.path != v.source {
			part := min(r.bytes-v.lost[i], bytes)
			v.lost[i] += part
			bytes -= part
		}
	}
}

// lastState is what a source gives its target.
type lastState struct {
	state    []byte
	unproven []session.Count
}

func (l *lastState) Code(c *wire.Codec) {
	c.Bytes(&l.state)
	wire.List(c, &l.unproven, (*session.Count).Code)
}

// lendUnproven begins the verdict on a frozen phone's unproven bytes, and lists them.
func (p *phone) lendUnproven() (listed []session.Count) {
	p.settleLastPiece(nil)
	p.freeCredit()
	u := &p.relayed.unproven
	u.rises = slices.DeleteFunc(u.rises, rise.proven)
	u.lent, u.lost = slices.Clone(u.rises), make(Verdict, len(u.rises))
	for _, r := range u.lent {
		listed = append(listed, r.named())
		p.noteBooks()
	}
	return listed
}

// Verdict returns the verdict on a phone's last state, and reports whether it is final. It is empty if that state needed none.
// If the phone has left, it first does as FreeCredit.
func (b *Beam) Verdict(now mono.Time, i Index, hasLeft bool) (v Verdict, final bool) {
	p := b.at(now, i)
	if hasLeft {
		p.freeCredit()
	}
	u := &p.relayed.unproven
	for at, r := range u.lent {
		if r.open() && u.lost[at] < r.bytes {
			return nil, false
		}
	}
	return b.VerdictSoFar(i), true
}

// VerdictSoFar ends the verdict on a phone's last state at once. It calls the bytes that are still unproven lost.
func (b *Beam) VerdictSoFar(i Index) (v Verdict) {
	p := b.phone(i)
	u := &p.relayed.unproven
	if len(u.lent) > 0 {
		u.noteLost(rise.open)
		p.noteBooks()
	}
	v, u.lent, u.lost = u.lost, nil, nil
	return v
}

// borrowUnproven follows the taking of a last state.
func (p *phone) borrowUnproven(listed []session.Count) {
	u := &p.relayed.unproven
	if len(listed) > 0 {
		u.source, u.held, u.overdue = &Path{Asked: uint64(len(listed))}, map[*count]uint64{}, false
	}
	for i, bytes := range listed {
		if n := p.countWith(bytes); n != nil {
			u.held[n] = p.proven(n).Bytes - bytes.Bytes
			u.rises = append(u.rises, rise{n, u.source, uint64(i + 1), bytes.Bytes})
		}
	}
}

// borrowedIn returns a count's rises that await the source's verdict.
func (p *phone) borrowedIn(n *count) (borrowed []rise) {
	if p.relayed == nil {
		return nil
	}
	for _, r := range p.relayed.unproven.rises {
		if r.count == n && r.path == p.relayed.unproven.source {
			borrowed = append(borrowed, r)
		}
	}
	return borrowed
}

// borrowAgain has the verdict on some rises apply also to an earlier reading of their count.
func (p *phone) borrowAgain(borrowed []rise, earlier *count) {
	for _, r := range borrowed {
		r.count = earlier
		p.relayed.unproven.rises = append(p.relayed.unproven.rises, r)
	}
}

// AwaitsVerdict reports whether a phone has come with unproven bytes, and has yet to be given TakeVerdict or VerdictOverdue.
func (b *Beam) AwaitsVerdict(i Index) bool { return b.phone(i).awaitsVerdict() }

func (p *phone) awaitsVerdict() bool {
	return p.relayed != nil && p.relayed.unproven.source != nil && !p.relayed.unproven.overdue
}

// VerdictOverdue has a phone report all but the listed bytes.
func (b *Beam) VerdictOverdue(now mono.Time, i Index) {
	p := b.at(now, i)
	u := &p.relayed.unproven
	u.overdue, u.held = true, nil
	if p.state == served {
		p.usage.reportSoon(p)
	}
}

// TakeVerdict settles the unproven bytes that a phone has come with, if there are any.
func (b *Beam) TakeVerdict(now mono.Time, i Index, v Verdict) {
	p := b.at(now, i)
	u := &p.relayed.unproven
	source := u.source
	if source == nil {
		return
	}
	lostOf := func(r rise) uint64 {
		switch {
		case r.path != source:
			return 0
		case r.round > uint64(len(v)):
			return r.bytes
		}
		return min(v[r.round-1], r.bytes)
	}
	for i, r := range u.lent { // the phone may have gone on to a third edge
		u.lost[i] = max(u.lost[i], lostOf(r))
	}
	p.writeOffParts(lostOf)
	source.Settled, u.source, u.held, u.overdue = source.Asked, nil, nil, false
	p.noteBooks()
	if p.state == served {
		p.usage.reportSoon(p)
	}
}

// The books list both kinds of rise, so that an edge's successor gives the verdicts that are owed, and awaits the others.

// lentMark is a rise of a last state. Its round counts from the edge's first process, unless it is borrowed.
type lentMark struct {
	session.Count
	lost     uint64
	borrowed bool
	gnb      uint32
	round    uint64 // zero if it is proven
}

func (p *phone) appendVerdicts(w words) words {
	u := &p.relayed.unproven
	for i := 0; u.source != nil && i < len(u.rises); i++ {
		if r := u.rises[i]; r.path == u.source {
			name := r.named()
			w = w.withCount(borrowedEntry, &name).with(r.round)
		}
	}
	for i, r := range u.lent {
		m := lentMark{lost: u.lost[i], borrowed: r.path == u.source, gnb: r.path.GNB, round: r.path.Before + r.round}
		if r.proven() {
			m.round = 0
		}
		kind, name := uint64(lentEntry), r.named()
		if m.borrowed {
			kind = lentOnEntry
		}
		w = w.withCount(kind, &name).with(m.lost).with(uint64(m.gnb)).with(m.round)
	}
	return w
}

// inheritBorrowed precedes the raising of a restored phone's counts, since the earlier readings must be taken from the checkpoint's.
func (p *phone) inheritBorrowed(marks []riseMark) {
	if len(marks) == 0 {
		return
	}
	u := &p.relayed.unproven
	u.source = &Path{}
	for _, m := range marks {
		u.source.Asked = max(u.source.Asked, m.round)
		if n := p.countWith(m.Count); n != nil {
			u.rises = append(u.rises, rise{n, u.source, m.round, m.Bytes})
		}
	}
	p.closeLastEpoch()
}

func (p *phone) inheritLent(marks []lentMark, reopen Reopen) {
	u := &p.relayed.unproven
	for _, m := range marks {
		r := rise{count: &count{Count: m.Count}, path: &Path{}, bytes: m.Bytes} // proven
		if at := slices.IndexFunc(p.usage.counts, func(n *count) bool { return n.Same(m.Count) }); at >= 0 {
			r.count = p.usage.counts[at]
		}
		if m.borrowed && u.source != nil {
			r.path, r.round = u.source, m.round
		} else if path, round := reopen(m.gnb, m.round); path != nil && !m.borrowed {
			r.path, r.round = path, round
		}
		u.lent, u.lost = append(u.lent, r), append(u.lost, m.lost)
	}
}
