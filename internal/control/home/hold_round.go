package home

import (
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A beat, the end of a round of reckonings and a core's retirement each bear on every hold. Chores take them round the holds, one round at a time.
// That can only make credit come back later.

// holdWork is what to do to each hold.
type holdWork struct {
	beat           bool
	reckoned       bool // holds.reckoned has risen, from reckonedBefore
	reckonedBefore uint64
	retired        session.ShardID // or zero
}

// holdRound is the round that is active, and the work that waits for the next.
type holdRound struct {
	quota.Round
	doing, waiting holdWork
}

func (r *holdRound) hasWork() bool { return r.Active() || r.waiting != holdWork{} }

// wantHolds has some work done to every hold. During a round it drops a beat, and may drop a retirement: the leader repeats those.
func (hs *holds) wantHolds(work holdWork) {
	switch r := &hs.round; {
	case !hs.AtLevel(level.V4):
		hs.list = slices.DeleteFunc(hs.list, func(h *hold) bool { return hs.tendHold(h, work) })
	case !r.hasWork():
		r.waiting = work
		hs.tendHolds()
	case !r.waiting.reckoned && (work.reckoned || work.retired != 0):
		r.waiting = work
	}
}

// tendHolds takes the round one quota further, or begins the next.
func (hs *holds) tendHolds() {
	r := &hs.round
	if !r.Active() && r.hasWork() {
		r.doing, r.waiting = r.waiting, holdWork{}
		r.Begin(len(hs.list))
	}
	quota.Step(&r.Round, &hs.list, func(h *hold) bool { return hs.tendHold(h, r.doing) })
}

// tendHold reports whether the hold is over.
func (hs *holds) tendHold(h *hold, work holdWork) bool {
	if work.retired != 0 {
		h.silent = slices.DeleteFunc(h.silent, func(asked reckoning) bool { return asked.shard == work.retired })
	}
	if work.reckoned && h.number > work.reckonedBefore && h.beats == holdBeats {
		hs.revise(h, func() { h.guess = hs.stillOpen(h) })
	}
	return work.beat && hs.beatHold(h)
}

func (w *holdWork) code(c *wire.Codec) {
	c.Bool(&w.beat)
	c.Bool(&w.reckoned)
	wire.Int(c, &w.reckonedBefore)
	wire.Int(c, &w.retired)
}

func (r *holdRound) code(c *wire.Codec) {
	r.Code(c)
	r.doing.code(c)
	r.waiting.code(c)
}
