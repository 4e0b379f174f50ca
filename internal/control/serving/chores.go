package serving

import (
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Ageing the drafts, and sending them ahead of the answer to a reckoning or a barrier, each bear on every draft.
// From level.V4 on, one round of the drafts does all that was wanted when it began, and gives the answers as it ends.

// Chore takes that round one quota further, or begins the next.
type Chore struct{}

// Code implements wire.Coder.
func (*Chore) Code(*wire.Codec) {}

// draftWork is what a round is for.
type draftWork struct {
	ages       bool
	reckonUpTo uint64
	barriers   []homeBarrier // each home's latest
}

type homeBarrier struct {
	home session.ShardID
	peer.Barrier
}

// draftRound is the round that is active, and the work that waits for the next.
type draftRound struct {
	quota.Round
	doing, waiting draftWork
	homes          []session.ShardID // that doing answers
}

// HasChores reports whether a Chore has anything to do.
func (s *State) HasChores() bool {
	r := &s.drafts.round
	return r.Active() || r.waiting.ages || r.waiting.reckonUpTo > s.reckonings.answered || len(r.waiting.barriers) > 0
}

func (s *State) chore() {
	r := &s.drafts.round
	if !r.Active() {
		s.beginRound()
	}
	visited := 0
	quota.Step(&r.Round, &s.drafts.list, func(d *draft) bool {
		if visited++; visited%table.BatchSize == 1 {
			s.fetchDrafts(s.drafts.list)
		}
		if len(r.homes) > 0 && slices.ContainsFunc(d.Counts, func(n session.Count) bool {
			return slices.Contains(r.homes, s.homeOfCount(&d.Reading, n)) && s.isAwaited(d, n)
		}) {
			s.sendHome(d)
		}
		if r.doing.ages {
			s.age(d)
		}
		return len(d.Counts) == 0
	})
	if r.Active() {
		return
	}
	for s.reckonings.answered < r.doing.reckonUpTo {
		s.answerFirstReckoning()
	}
	for i := range r.doing.barriers {
		s.answerBarrier(r.doing.barriers[i].home, &r.doing.barriers[i].Barrier)
	}
	r.doing, r.homes = draftWork{}, nil
}

// beginRound takes up the work that waits, but for the reckonings past a quota.
func (s *State) beginRound() {
	r, rs := &s.drafts.round, &s.reckonings
	r.doing, r.waiting = r.waiting, draftWork{reckonUpTo: r.waiting.reckonUpTo}
	r.doing.reckonUpTo = min(max(r.doing.reckonUpTo, rs.answered), rs.answered+uint64(quota.Rows))
	for _, asked := range rs.open[:r.doing.reckonUpTo-rs.answered] {
		r.answers(asked.home)
	}
	for _, b := range r.doing.barriers {
		r.answers(b.home)
	}
	r.Begin(len(s.drafts.list))
}

func (r *draftRound) answers(home session.ShardID) {
	if !slices.Contains(r.homes, home) {
		r.homes = append(r.homes, home)
	}
}

func (r *draftRound) wantBarrier(b homeBarrier) {
	r.waiting.barriers = append(slices.DeleteFunc(r.waiting.barriers, func(earlier homeBarrier) bool { return earlier.home == b.home }), b)
}

func (w *draftWork) code(c *wire.Codec) {
	c.Bool(&w.ages)
	wire.Int(c, &w.reckonUpTo)
	wire.List(c, &w.barriers, func(b *homeBarrier, c *wire.Codec) {
		wire.Int(c, &b.home)
		b.Code(c)
	})
}

func (r *draftRound) code(c *wire.Codec) {
	r.Code(c)
	r.doing.code(c)
	r.waiting.code(c)
	wire.Ints(c, &r.homes)
}
