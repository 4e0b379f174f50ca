package judge

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// followMoves notes the subscriber's homes. Its epochs and versions must rise through them all.
func (l *life) followMoves() {
	l.homes = []*record.Event{l.Event}
	for _, e := range l.of(record.Change) {
		if e.Text == record.Create && e.Core != 0 && e.Core != l.homes[len(l.homes)-1].Core {
			l.homes = append(l.homes, &record.Event{At: e.Since, Core: e.Core})
		}
	}
}

// homedAt reports whether the core was the subscriber's home during s, or the home of the session that the phone then had.
func (l *life) homedAt(core session.CoreID, s span) bool {
	for _, e := range slices.Backward(l.attaches) {
		if e.At <= s.from {
			s.from = e.At
			break
		}
	}
	return lastOrDuring(l.homes, core, s)
}
