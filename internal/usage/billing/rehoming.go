package billing

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Statement is all that keeps a subscriber from being billed twice. It goes with the subscriber to another home. The records stay.
type Statement struct {
	tabs []*Tab // oldest first
	seen []span
}

// Code implements wire.Coder.
func (st *Statement) Code(c *wire.Codec) {
	wire.List(c, &st.tabs, func(t **Tab, c *wire.Codec) {
		if c.Reading() {
			*t = &Tab{}
		}
		(*t).code(c)
		if len((*t).accounts) == 0 {
			c.Fail()
		}
	})
	wire.List(c, &st.seen, (*span).code)
}

// Sessions lists those that it has tabs of.
func (st *Statement) Sessions() []session.ID {
	ids := make([]session.ID, len(st.tabs))
	for i, t := range st.tabs {
		ids[i] = t.Session
	}
	return ids
}

// Withdraw records what a subscriber's tabs have billed, and removes them: those of its ended sessions, and any of its live one.
// The archive keeps stale copies, so the row must never have a tab again.
func (s *Tabs) Withdraw(row uint32, live session.ID, to Recorder) Statement {
	st := Statement{seen: to.Ledger.seen.of(row)}
	for _, id := range append(slices.Sorted(slices.Values(s.endedOf[row])), live) {
		t := s.Peek(id)
		switch {
		case t == nil:
			continue
		case s.Get(id) == nil:
			s.archive.unlist(id)
		default:
			s.recordAll(t, to)
			s.remove(t)
			s.unlistEnded(t)
		}
		s.noteClosedLives(t)
		st.tabs = append(st.tabs, t)
	}
	delete(s.endedOf, row)
	return st
}

func (s *Tabs) recordAll(t *Tab, to Recorder) {
	for i := len(s.unrecorded) - 1; i >= 0 && t.ims != nil && t.ims.waitingUp+t.ims.waitingDown > 0; i-- {
		if s.unrecorded[i].Session == t.Session {
			s.record(i, to)
		}
	}
	for i := range t.accounts {
		if t.accounts[i].place != 0 {
			s.record(t.accounts[i].place-1, to)
		}
	}
}

// noteClosedLives has a tab that has dropped the rows of closed lives refuse those wherever it goes.
func (s *Tabs) noteClosedLives(t *Tab) {
	if !t.droppedRows {
		return
	}
	for _, h := range s.lives.order {
		if s.lives.closed(h.life) && !slices.Contains(t.closedLives, h.life) {
			t.closedLives = append(t.closedLives, h.life)
		}
	}
}

func (t *Tab) codeClosedLives(c *wire.Codec) {
	c.Bool(&t.droppedRows)
	wire.List(c, &t.closedLives, (*frame.Incarnation).Code)
}

// Deposit gives a row the Statement of a subscriber, whose other sessions have ended. Minutes are each home's own, so all their weeks begin again.
func (s *Tabs) Deposit(row uint32, live session.ID, st *Statement, minute uint64, ledger *Ledger) {
	ledger.seen.join(row, st.seen)
	for _, t := range st.tabs {
		t.Row = row
		for i := range t.accounts {
			t.accounts[i].minute = minute
		}
		s.Open(t)
		if t.Session != live {
			s.countEnded(row, t.Session)
			s.listEnded(t, minute)
		}
	}
}

// ShareSeen has the ledger refuse for one row every record that it would refuse for another.
func (l *Ledger) ShareSeen(from, to uint32) { l.seen.join(to, l.seen.of(from)) }

// of returns a copy of a row's spans, in order.
func (s *seen) of(row uint32) []span {
	if int(row) >= len(s.top) || s.top[row].last == 0 {
		return nil
	}
	return append(slices.Clone(s.below[row]), s.top[row])
}

// join adds spans to a row's.
func (s *seen) join(row uint32, more []span) {
	if len(more) == 0 {
		return
	}
	all := append(s.of(row), more...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	joined := all[:1]
	for _, p := range all[1:] {
		if last := &joined[len(joined)-1]; p.first-1 <= last.last {
			last.last = max(last.last, p.last)
		} else {
			joined = append(joined, p)
		}
	}
	s.reach(row)
	s.keep(row, joined, max(len(joined)-maxSpans, 0))
}
