package billing

import "baton/internal/model/session"

// mergeBranch takes a reading of one of the further counts of a session's downlink. The bill is the sum of them all.
func (s *Tabs) mergeBranch(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	r := a.branches.find(n.Receiver)
	if r == nil {
		if len(a.branches) >= session.MaxBranches {
			return false
		}
		r = a.branches.add(n.Receiver)
	}
	s.bill(t, a, by, 0, raise(&r.bytes, n.Bytes), charge)
	return true
}

// LacksDownlink reports whether a count is of the downlink, and would add to the bill.
func (t *Tab) LacksDownlink(n session.Count) bool {
	a := t.account(n.Credit)
	switch {
	case a == nil || n.Kind != session.Received || n.Bytes > MaxCount:
		return false
	case n.Receiver == 0:
		return n.Bytes > a.downlink.bytes()
	}
	r := a.branches.find(n.Receiver)
	if r == nil {
		return len(a.branches) < session.MaxBranches
	}
	return n.Bytes > r.bytes
}
