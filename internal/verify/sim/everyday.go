package sim

import (
	"slices"
	"strconv"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	otherPlan = "other"
	slowPlan  = "slow"
	maxWindow = 4 * second
)

func (c *chaos) anyone() *subscriber { return oneOf(c.world, c.subscribers...) }

// moveCell moves a subscriber and those beside it: foreseen or not, and not always to where the plan says.
func (c *chaos) moveCell() {
	w, first := c.world, c.anyone()
	to, other := c.anyCore(), c.anyCore()
	lead, window := c.between(0, 2*second), c.between(50*ms, oneOf(w, second, maxWindow))
	if len(first.cover) > 0 && c.chance(0.6) {
		c.announce(first.cover[len(first.cover)-1].core, to, first.cell, lead, window)
	}
	split := other != to && c.chance(0.3)
	c.after(lead, func() {
		for _, s := range c.subscribers {
			if s.cell != first.cell || c.over {
				continue
			}
			targets := []session.CoreID{to}
			if split {
				targets = oneOf(w, targets, []session.CoreID{other}, []session.CoreID{other, to})
			}
			c.move(s, window, targets...)
			c.windowsClose = max(c.windowsClose, c.now+window)
		}
	})
}

// jump moves a subscriber with no window at all.
func (c *chaos) jump() { c.setCover(c.anyone(), cover{c.anyCore(), never}) }

func (c *chaos) loseCover() {
	s := c.anyone()
	c.setCover(s)
	c.later(c.awhile(), func() {
		if !slices.ContainsFunc(s.cover, func(v cover) bool { return v.until == never }) {
			c.setCover(s, cover{c.anyCore(), never})
		}
	})
}

func (s *subscriber) hangUp() {
	if s.talk != nil {
		s.talk.over = true
	}
}

func (c *chaos) converseAnew() {
	s, partner := c.anyone(), oneOf(c.world, nil, c.anyone())
	s.hangUp()
	if partner == s {
		return
	}
	t := c.converse(s, partner, oneOf(c.world, voiceFlow, flow{bytes: 1000, every: 100 * ms}))
	s.talk = t
	c.after(c.between(second, 6*second), func() { t.over = true })
}

func (c *chaos) submitRecords() {
	for _, s := range c.subscribers {
		c.after(c.between(0, 300*ms), func() {
			if !c.over {
				s.handset.submit()
			}
		})
	}
}

func (c *chaos) attachAnew() { c.anyone().handset.attach() }

func (c *chaos) detachOne() {
	s := c.anyone()
	s.handset.detach()
	if c.chance(0.7) {
		c.later(c.awhile(), func() { s.handset.attach() })
	}
}

// changePhone puts the SIM in a new phone, perhaps under another core, and perhaps leaves a copy in the old one awhile.
func (c *chaos) changePhone() {
	s := c.anyone()
	old := s.handset
	if c.chance(0.3) {
		c.mark("one SIM in two phones")
		s.mayLoseSession = true
		c.later(c.awhile(), old.switchOff)
	} else {
		old.switchOff()
	}
	c.switchOn(s)
	if c.chance(0.5) {
		c.setCover(s, cover{c.anyCore(), never})
	}
	s.handset.attach()
}

func (c *chaos) editSubscriber() {
	w, s := c.world, c.anyone()
	if s.busy {
		return
	}
	if s.deleted || c.chance(0.05) {
		c.provision(s)
		return
	}
	var block federation.Block
	if blocks := c.topology.Blocks(s.home); len(blocks) > 0 {
		block = oneOf(w, blocks...)
	}
	c.change(s, admin.Change{
		Action: oneOf(w, admin.Bar, admin.Bar, admin.Unbar, admin.Unbar, admin.SetPlan, admin.SetPlan, admin.SetBalance,
			admin.TopUp, admin.SetPostpaid, admin.FixAddress, admin.UnfixAddress, admin.Delete),
		Plan:    oneOf(w, admin.DefaultPlan, otherPlan),
		Bytes:   oneOf[uint64](w, 0, 3000, 50_000),
		Key:     strconv.Itoa(c.random.IntN(8)),
		Address: oneOf(w, 0, block.First+session.Address(c.random.Uint32N(block.Size+1))),
	})
}

func (c *chaos) editPlan() {
	c.putPlan(otherPlan, session.Service{Voice: c.chance(0.7), Data: c.chance(0.7), RateBitsPerS: oneOf[uint64](c.world, 0, 32_000)})
}

func (c *chaos) drainCore() {
	c.mark("drained")
	core := c.anyCore()
	c.tellCore(core, admin.Drain{On: true})
	c.later(c.awhile(), func() { c.tellCore(core, admin.Drain{}) })
}

func (c *chaos) exportBills() { c.export(oneOf(c.world, c.topology.Homes...)) }
