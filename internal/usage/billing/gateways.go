package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gateway's count reaches the home by several roads: from the gateway, through its anchor, and through the sender's core.
// So the gateway can die, and the sender can lie. An account has a row for each life of a gateway node that has taken its
// uplink. It drops one only when that life is closed, and no count of a closed life is taken again.

const (
	// A life is closed once the home has heard from openLives later ones of its node, and the horizon is a week past that.
	openLives = 256
	// A sender's claims may open unheardLives rows of an account for lives that the home has not heard from. A phone can invent those.
	unheardLives = 64
	// A process numbers its batches from a random start, and never gets through batchesOfALife.
	batchesOfALife = 1 << 40
)

// lives is every life of a gateway node that the home has heard from. It forgets none.
type lives struct {
	order  []heardLife
	latest map[frame.Incarnation]heardLife
	ofNode map[session.NodeID]int
	// The first aged of them were heard a week before the horizon, and agedOf counts those by node.
	aged   int
	agedOf map[session.NodeID]int
}

type heardLife struct {
	life   frame.Incarnation
	batch  uint64 // the number of its first
	number int    // among its node's lives, from one
	minute uint64 // in which it was first heard; zero below level 4
}

func (l *lives) add(life frame.Incarnation, batch, minute uint64) {
	if l.latest == nil {
		l.latest, l.ofNode, l.agedOf = map[frame.Incarnation]heardLife{}, map[session.NodeID]int{}, map[session.NodeID]int{}
	}
	l.ofNode[life.Gateway()]++
	l.latest[life] = heardLife{life, batch, l.ofNode[life.Gateway()], minute}
	l.order = append(l.order, l.latest[life])
}

// age counts the next life as aged.
func (l *lives) age() {
	l.agedOf[l.order[l.aged].life.Gateway()]++
	l.aged++
}

func (l *lives) heard(life frame.Incarnation) bool { return l.latest[life].number != 0 }

func (l *lives) closed(life frame.Incarnation) bool {
	return l.heard(life) && l.agedOf[life.Gateway()]-l.latest[life].number >= openLives
}

func (l *lives) code(c *wire.Codec) {
	order, aged := l.order, l.aged
	wire.List(c, &order, func(h *heardLife, c *wire.Codec) {
		h.life.Code(c)
		wire.Int(c, &h.batch)
		if c.Since(4) {
			wire.Int(c, &h.minute)
		}
		if c.Reading() {
			l.add(h.life, h.batch, h.minute)
		}
	})
	if c.Since(4) {
		wire.Int(c, &aged)
	} else {
		aged = len(l.order)
	}
	for l.aged < min(aged, len(l.order)) {
		l.age()
	}
}

// Hear notes a life of a gateway node, on that node's own word in a numbered batch.
// A new process may have drawn the life of one that is long closed. It is then open again.
func (s *Tabs) Hear(life frame.Incarnation, batch, minute uint64) {
	another := batch-s.lives.latest[life].batch >= batchesOfALife
	switch {
	case s.old || s.lives.heard(life) && (!s.lives.closed(life) || !another):
	case s.level.Has(level.V4):
		s.lives.add(life, batch, minute)
	default:
		s.lives.add(life, batch, 0)
		s.lives.age()
	}
}

// HasHeard reports whether any process of a gateway node has sent the home a count.
func (s *Tabs) HasHeard(gateway session.NodeID) bool { return s.lives.ofNode[gateway] > 0 }

// AgeLives follows a rise of the horizon, which may close some lives.
func (s *Tabs) AgeLives(horizon uint64) {
	for l := &s.lives; l.aged < len(l.order) && Closed(l.order[l.aged].minute, horizon); {
		l.age()
	}
}

// AddGateway takes a gateway's count from the gateway, or from its anchor. It reports false if its account or its life is closed.
func (s *Tabs) AddGateway(t *Tab, n session.Count, unixMs int64, charge Charger) bool {
	if s.old {
		return s.oldAddGateway(t, n, charge)
	}
	a := t.account(n.Credit)
	return a != nil && n.Bytes <= MaxCount && s.raiseGateway(t, a, n, Source{UnixMs: unixMs}, charge)
}

// claimGateway takes a gateway's count from the sender's core.
func (s *Tabs) claimGateway(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	full := a.gateways.find(n.Receiver) == nil && !s.lives.heard(frame.Incarnation(n.Receiver)) && s.unheardRows(a) >= unheardLives
	return !full && s.raiseGateway(t, a, n, by, charge)
}

func (s *Tabs) unheardRows(a *account) (count int) {
	for _, r := range a.gateways {
		if !s.lives.heard(frame.Incarnation(r.receiver)) {
			count++
		}
	}
	return count
}

func (s *Tabs) raiseGateway(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	r := a.gateways.find(n.Receiver)
	if r == nil {
		life, had := frame.Incarnation(n.Receiver), len(a.gateways)
		if s.lives.closed(life) || slices.Contains(t.closedLives, life) || s.forgottenByOldRules(t, n) {
			return false
		}
		a.gateways = slices.DeleteFunc(a.gateways, func(r row) bool { return s.lives.closed(frame.Incarnation(r.receiver)) })
		t.droppedRows = t.droppedRows || len(a.gateways) < had && s.level.Has(level.V4)
		r = a.gateways.add(n.Receiver)
	}
	s.bill(t, a, by, raise(&r.bytes, n.Bytes), 0, charge)
	return true
}
