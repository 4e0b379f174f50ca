package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Under the old rules a tab remembered only the latest counts of gateways, and refused those that it knew it had forgotten.

// standing is how a tab knows of a gateway's count.
type standing uint8

const (
	claimed   standing = iota // only through the sender's core
	attested                  // from the gateway itself
	forgotten                 // it stands for all unknown counts of its process, up to its life and credit version
	standings
)

// keptOfEach is how many counts of each standing a tab remembers. A sender's claims thus never crowd out a gateway's word.
const keptOfEach = 8

type oldGatewayCount struct {
	to       frame.Incarnation
	bytes    uint64
	credit   session.Version
	standing standing
}

// oldGatewayCounts has the least recently raised first.
type oldGatewayCounts []oldGatewayCount

// oldAddGateway takes a gateway's own count. It reports false if the tab has no place for it.
func (s *Tabs) oldAddGateway(t *Tab, n session.Count, charge Charger) bool {
	a := t.account(n.Credit)
	if a == nil || n.Bytes > MaxCount {
		return false
	}
	count := t.old.gateways.touch(n, attested)
	if count == nil {
		return false
	}
	s.bill(t, a, Source{Ownership: t.Ownership}, raise(&count.bytes, n.Bytes), 0, charge)
	return true
}

// oldClaimGateway takes a gateway's count from the sender's core.
func (s *Tabs) oldClaimGateway(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	count := t.old.gateways.touch(n, claimed)
	if count != nil {
		s.bill(t, a, by, t.raise(&count.bytes, n.Bytes, by), 0, charge)
	}
	return count != nil
}

// touch makes a count the latest, and returns it. It returns nil for one that may have been forgotten.
func (g *oldGatewayCounts) touch(n session.Count, known standing) *oldGatewayCount {
	count := oldGatewayCount{to: frame.Incarnation(n.Receiver), credit: n.Credit}
	i := slices.IndexFunc(*g, func(c oldGatewayCount) bool {
		return c.to == count.to && c.credit == count.credit && c.standing != forgotten
	})
	switch {
	case i >= 0 && i == len(*g)-1 && (*g)[i].standing >= known:
		return &(*g)[i]
	case i >= 0:
		count = (*g)[i]
		*g = slices.Delete(*g, i, i+1)
	case slices.ContainsFunc(*g, func(c oldGatewayCount) bool { return c.covers(count) }):
		return nil
	}
	count.standing = max(count.standing, known)
	g.makeRoom(count.standing)
	*g = append(*g, count)
	return &(*g)[len(*g)-1]
}

func (c *oldGatewayCount) covers(other oldGatewayCount) bool {
	return c.standing == forgotten && sameBoot(c.to, other.to) && other.to.Life() <= c.to.Life() && other.credit <= c.credit
}

// sameBoot reports whether two incarnations may be of one process, which began a new life every hour.
func sameBoot(a, b frame.Incarnation) bool {
	const livesOfABoot = 1 << 16 // about seven years
	return a.SameReceiver(b) && max(a.Life(), b.Life())-min(a.Life(), b.Life()) < livesOfABoot
}

// makeRoom drops the stalest count of a standing, if there are enough. A gateway's own leaves a mark.
func (g *oldGatewayCounts) makeRoom(of standing) {
	var kept [standings]int
	for _, c := range *g {
		kept[c.standing]++
	}
	if kept[of] < keptOfEach {
		return
	}
	i := slices.IndexFunc(*g, func(c oldGatewayCount) bool { return c.standing == of })
	mark := oldGatewayCount{to: (*g)[i].to, credit: (*g)[i].credit, standing: forgotten}
	*g = slices.Delete(*g, i, i+1)
	if of != attested {
		return
	}
	i = slices.IndexFunc(*g, func(c oldGatewayCount) bool { return c.standing == forgotten && sameBoot(c.to, mark.to) })
	if i >= 0 {
		mark.to, mark.credit = max(mark.to, (*g)[i].to), max(mark.credit, (*g)[i].credit)
		*g = slices.Delete(*g, i, i+1)
	}
	g.makeRoom(forgotten)
	*g = append(*g, mark)
}

// upgradeGateways moves a tab's counts into its accounts, and keeps its marks of the forgotten ones.
func (s *Tabs) upgradeGateways(t *Tab) {
	var marks oldGatewayCounts
	for _, c := range t.old.gateways {
		if a := t.account(c.credit); c.standing == forgotten {
			marks = append(marks, c)
		} else if a != nil {
			a.gateways.add(uint64(c.to)).bytes = c.bytes
		}
	}
	if marks != nil {
		s.keepMarks(t.Session, marks)
	}
}

func (s *Tabs) keepMarks(id session.ID, marks oldGatewayCounts) {
	if s.marks == nil {
		s.marks = map[session.ID]oldGatewayCounts{}
	}
	s.marks[id] = marks
}

// forgottenByOldRules reports whether a count that has no row may have been billed before the upgrade.
// A life that the home has heard from began after it.
func (s *Tabs) forgottenByOldRules(t *Tab, n session.Count) bool {
	count := oldGatewayCount{to: frame.Incarnation(n.Receiver), credit: n.Credit}
	return !s.lives.heard(count.to) && slices.ContainsFunc(s.marks[t.Session], func(mark oldGatewayCount) bool { return mark.covers(count) })
}

func (g *oldGatewayCounts) code(c *wire.Codec) {
	wire.List(c, (*[]oldGatewayCount)(g), func(n *oldGatewayCount, c *wire.Codec) {
		wire.Int(c, &n.to)
		wire.Int(c, &n.bytes)
		wire.Int(c, &n.credit)
		wire.Int(c, &n.standing)
		if n.standing >= standings {
			c.Fail()
		}
	})
}
