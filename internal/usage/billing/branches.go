package billing

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// mergeBranch takes a reading of one of the further counts of a session's downlink. The bill is the sum of them all.
func (s *Tabs) mergeBranch(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	r := a.branches.branch(n.Receiver)
	if r == nil {
		return false
	}
	s.bill(t, a, by, 0, raise(&r.bytes, n.Bytes), charge)
	return true
}

// branchAges tells a session's recent branches from those that no count can come for any more.
type branchAges struct {
	closedBelow uint64 // the earlier branches had been left over KeepMinutes before the horizon
	latest      uint64 // of those that the home had heard of in minute
	minute      uint64
}

func (g *branchAges) code(c *wire.Codec) {
	wire.Int(c, &g.closedBelow)
	wire.Int(c, &g.latest)
	wire.Int(c, &g.minute)
}

// allBranches returns the rows of the downlink and of the uplink to phones. A nil Tab has none.
func (t *Tab) allBranches() (lists [2]rows) {
	if t != nil {
		lists[0] = t.latest().branches
	}
	if t != nil && t.phones != nil {
		lists[1] = t.phones.sentBranches
	}
	return lists
}

// AgeBranches precedes BranchesCrowd. It takes between one and two times KeepMinutes to find that a branch is closed.
func (t *Tab) AgeBranches(minute, horizon uint64) {
	var latest uint64
	for _, list := range t.allBranches() {
		for _, r := range list {
			latest = max(latest, r.receiver)
		}
	}
	switch {
	case latest == 0:
	case t.branchAges == nil:
		t.branchAges = &branchAges{latest: latest, minute: minute}
	case Closed(t.branchAges.minute, horizon):
		*t.branchAges = branchAges{t.branchAges.latest, latest, minute}
	}
}

// BranchesCrowd reports whether a session must end, so that every branch which may still be reported has a row.
// Half of the rows are left for those that have begun and have yet to be heard of. A nil Tab has room.
func (t *Tab) BranchesCrowd() bool {
	for _, list := range t.allBranches() {
		open := 0
		for _, r := range list {
			if t.branchAges == nil || r.receiver >= t.branchAges.closedBelow {
				open++
			}
		}
		if open >= session.MaxBranches/2 {
			return true
		}
	}
	return false
}

// branch returns a branch's row, or nil if the branch is closed. Once the rows are full, a new branch closes the earliest.
// From level 6 no count can come for that one any more, unless an edge invents branches: see BranchesCrowd.
// The rows then stay full and their earliest only rises, so a branch whose reading has been dropped is never billed again.
func (rs *rows) branch(name uint64) *row {
	if r := rs.find(name); r != nil {
		return r
	}
	if len(*rs) < session.MaxBranches {
		return rs.add(name)
	}
	earliest := rs.find(slices.MinFunc(*rs, func(a, b row) int { return cmp.Compare(a.receiver, b.receiver) }).receiver)
	if name < earliest.receiver {
		return nil
	}
	*earliest = row{receiver: name}
	return earliest
}

// Lacks reports whether a count that a phone has added to is above the tab's reading of it.
func (t *Tab) Lacks(n session.Count) bool {
	a := t.account(n.Credit)
	switch {
	case n.Kind == session.SentToPhones && t.phones != nil:
		return n.Bytes > t.phones.sentBranches.reading(n.Receiver, t.phones.sent.byPhone)
	case n.Kind == session.SentToPhones, n.Kind == session.Unreported:
		return true
	case a == nil:
		return false
	case n.Kind == session.Received:
		return n.Bytes > a.received(n.Receiver)
	}
	return n.Kind == session.Receipt && n.Bytes > t.Heard(n)
}

// received returns the reading of a branch of the downlink.
func (a *account) received(branch uint64) uint64 {
	if branch == 0 {
		return a.downlink.bytes()
	}
	return a.branches.reading(branch, 0)
}

// reading returns a branch's count. While there are no rows, only the first has one.
func (rs rows) reading(branch, first uint64) uint64 {
	switch r := rs.find(branch); {
	case r != nil:
		return r.bytes
	case branch == 0:
		return first
	}
	return 0
}

// sumOfBranches merges a reading of one branch of what a phone has sent to phones, and returns the sum of them all.
func (p *toPhones) sumOfBranches(n session.Count) uint64 {
	if len(p.sentBranches) == 0 {
		if n.Receiver == 0 {
			return n.Bytes
		}
		p.sentBranches.add(0).bytes = p.sent.byPhone
	}
	r := p.sentBranches.branch(n.Receiver)
	if r == nil {
		return p.sent.byPhone
	}
	return min(p.sent.byPhone+raise(&r.bytes, n.Bytes), MaxCount)
}
