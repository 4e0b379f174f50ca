package stream

import "baton/internal/model/session"

// A report with a barrier may have to wait for seconds, until a dead replica's lease has run out. In the Report stream it would hold up
// every other session's request for a grant. So it waits in a lane of its own, which is never sent, and the log moves it on.

// Passable returns the end of the entries from a position on whose barriers have been reached.
func (o *Outbox) Passable(from Position, settled uint64) Position {
	p := max(from, o.first)
	for p < o.End() && o.marks[p-o.first].barrier <= settled {
		p++
	}
	return p
}

// Pass moves the Waiting reports for a home that lie before a position to the end of its Report stream.
func (s *Set) Pass(home session.ShardID, before Position) {
	waiting, reports := s.To(Key{home, Waiting}), s.To(Key{home, Report})
	if before <= waiting.first || before > waiting.End() {
		return
	}
	passing := Batch{Data: waiting.data[:waiting.start(before)]}
	for _, entry := range passing.Entries() {
		reports.Append(entry, Options{Urgent: true})
	}
	waiting.Trim(before)
}
