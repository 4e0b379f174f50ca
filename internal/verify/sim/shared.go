package sim

import "baton/internal/model/session"

// handedOn is what each session's Held said when the log's state last gave it to the packet path. In a node the two run
// on different goroutines, so a write by either would be a data race, which one goroutine here could not otherwise show.
type handedOn map[session.ID]sharedHeld

type sharedHeld struct {
	shared *session.Held
	was    session.Held
}

func (l *life) checkUnchanged(next *session.Held) {
	last, known := l.handedOn[next.ID]
	if known && *last.shared != last.was {
		l.w.fail("single_owner", "%v wrote to the shared state of %x, epoch %d", l.id, next.ID, last.was.Epoch)
	}
	l.handedOn[next.ID] = sharedHeld{next, *next}
}
