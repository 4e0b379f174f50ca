package home

import (
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// What the log does to a subscriber is also told to this replica's history. Nothing here changes or reads back replicated state.

// SetHistory says where events go. Without it there is no history.
func (s *State) SetHistory(r event.Recorder) { s.history = r }

func (s *State) note(sub *subscriber, e event.Event) {
	if s.history != nil {
		e.IMSI, e.UnixMs = sub.imsi, s.books.unixMs
		s.history.Record(e)
	}
}

// noteMove precedes a change of owner.
func (s *State) noteMove(l *live, to session.ShardID, e session.Epoch, how admin.How) {
	s.note(s.subscribers.at(l.row), event.Event{
		Kind: event.Moved, How: how, Core: to.Core(), Other: l.owner.Core(), Cell: l.whereabouts.Cell, Epoch: e, Address: l.address,
	})
}

// notePut follows the creation or the update of a subscriber.
func (s *State) notePut(sub *subscriber, kind event.Kind) {
	s.note(sub, event.Event{Kind: kind, Version: sub.version, Plan: s.plans[sub.plan].Name})
}

// noteChange follows a change that has had an effect.
func (s *State) noteChange(sub *subscriber, ch *admin.Change) {
	s.note(sub, event.Event{Kind: event.Changed, Action: ch.Action, Version: sub.version, Plan: ch.Plan, Bytes: ch.Bytes, Address: sub.fixed})
}

// noteCharge follows the taking of some bytes from a prepaid balance.
func (s *State) noteCharge(sub *subscriber, bytes uint64) {
	if left := sub.balance(); left >= session.MTU || left+int64(bytes) < session.MTU {
		return
	}
	out := event.Event{Kind: event.CreditOut}
	s.Identify(sub.latest, &out)
	s.note(sub, out)
}

// Identify gives an event the subscriber of a session, and that session's place at the time unless the event has one.
// It reports false if the session is unknown, or ended long ago.
func (s *State) Identify(id session.ID, e *event.Event) bool {
	l := s.sessions.Get(id)
	if l == nil {
		t := s.books.tabs.Get(id)
		if t != nil {
			e.IMSI = s.subscribers.at(Row(t.Row)).imsi
		}
		return t != nil
	}
	e.IMSI = s.subscribers.at(l.row).imsi
	if e.Core != 0 {
		return true
	}
	e.Cell = l.whereabouts.Cell
	for _, moved := range l.recent {
		if moved.To != 0 && (e.Core == 0 || e.UnixMs == 0 || moved.UnixMs <= e.UnixMs) {
			e.Core = moved.To
		}
	}
	return true
}

// Challenged returns the subscriber who was challenged for a session, if this leader did that.
func (l *Leader) Challenged(id session.ID) (imsi session.IMSI) {
	if c := l.challenges.bySession[id]; c != nil {
		return l.state.subscribers.at(c.row).imsi
	}
	return imsi
}
