package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gateway's count reaches the home by two roads: from the gateway, and through the sender's core. So the gateway can
// die, and the sender can lie. A tab remembers the latest counts, and refuses those that it may have forgotten.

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

type gatewayCount struct {
	to       frame.Incarnation
	bytes    uint64
	credit   session.Version
	standing standing
}

// gatewayCounts has the least recently raised first.
type gatewayCounts []gatewayCount

// AddGateway takes a gateway's own count. It reports false if the tab has no place for it.
func (s *Tabs) AddGateway(t *Tab, n session.Count, charge Charger) bool {
	a := t.account(n.Credit)
	if a == nil || n.Bytes > MaxCount {
		return false
	}
	count := t.gateways.touch(n, attested)
	if count == nil {
		return false
	}
	rise := n.Bytes - min(n.Bytes, count.bytes)
	count.bytes += rise
	s.bill(t, a, t.Tenure, rise, 0, charge)
	return true
}

// claimGateway takes a gateway's count from the sender's core.
func (s *Tabs) claimGateway(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	count := t.gateways.touch(n, claimed)
	if count != nil {
		s.bill(t, a, by.Tenure, t.raise(&count.bytes, n.Bytes, by), 0, charge)
	}
	return count != nil
}

// touch makes a count the latest, and returns it. It returns nil for one that may have been forgotten.
func (g *gatewayCounts) touch(n session.Count, known standing) *gatewayCount {
	count := gatewayCount{to: frame.Incarnation(n.Receiver), credit: n.Credit}
	i := slices.IndexFunc(*g, func(c gatewayCount) bool {
		return c.to == count.to && c.credit == count.credit && c.standing != forgotten
	})
	switch {
	case i >= 0 && i == len(*g)-1 && (*g)[i].standing >= known:
		return &(*g)[i]
	case i >= 0:
		count = (*g)[i]
		*g = slices.Delete(*g, i, i+1)
	case slices.ContainsFunc(*g, func(c gatewayCount) bool { return c.covers(count) }):
		return nil
	}
	count.standing = max(count.standing, known)
	g.makeRoom(count.standing)
	*g = append(*g, count)
	return &(*g)[len(*g)-1]
}

func (c *gatewayCount) covers(other gatewayCount) bool {
	return c.standing == forgotten && c.to.SameBoot(other.to) && other.to.Life() <= c.to.Life() && other.credit <= c.credit
}

// makeRoom drops the stalest count of a standing, if there are enough. A gateway's own leaves a mark.
func (g *gatewayCounts) makeRoom(of standing) {
	var kept [standings]int
	for _, c := range *g {
		kept[c.standing]++
	}
	if kept[of] < keptOfEach {
		return
	}
	i := slices.IndexFunc(*g, func(c gatewayCount) bool { return c.standing == of })
	mark := gatewayCount{to: (*g)[i].to, credit: (*g)[i].credit, standing: forgotten}
	*g = slices.Delete(*g, i, i+1)
	if of != attested {
		return
	}
	i = slices.IndexFunc(*g, func(c gatewayCount) bool { return c.standing == forgotten && c.to.SameBoot(mark.to) })
	if i >= 0 {
		mark.to, mark.credit = max(mark.to, (*g)[i].to), max(mark.credit, (*g)[i].credit)
		*g = slices.Delete(*g, i, i+1)
	}
	g.makeRoom(forgotten)
	*g = append(*g, mark)
}

func (g *gatewayCounts) code(c *wire.Codec) {
	wire.List(c, (*[]gatewayCount)(g), func(n *gatewayCount, c *wire.Codec) {
		wire.Int(c, &n.to)
		wire.Int(c, &n.bytes)
		wire.Int(c, &n.credit)
		if wire.Int(c, &n.standing); n.standing >= standings {
			c.Fail()
		}
	})
}
