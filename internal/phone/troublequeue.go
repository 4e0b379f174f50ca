package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/protocol/radio"
)

// troubleQueue repeats a phone's troubles until a core has noted each.
//
// Invariant: it has at most maxTroubles, the latest.
type troubleQueue struct {
	unreported []trouble
	numbers    uint8
	tries      uint8
	reportAt   mono.Time
}

// troubleHost is all that a troubleQueue needs of its phone.
type troubleHost interface {
	waker
	signalLegs(both bool, m wire.Coder)
}

// add numbers a trouble, and returns when it is to be reported.
func (q *troubleQueue) add(now mono.Time, news trouble) mono.Time {
	q.numbers = max(q.numbers+1, 1) // a core's own reports have none
	news.Number = q.numbers
	q.unreported, q.tries = append(q.unreported[max(len(q.unreported)+1-maxTroubles, 0):], news), 0
	q.reportAt = max(q.reportAt, now.Add(suspectAfter)) // the call's own signals go first
	return q.reportAt
}

func (q *troubleQueue) noted(number uint8) {
	q.unreported = slices.DeleteFunc(q.unreported, func(m trouble) bool { return m.Number == number })
}

// step reports the troubles when they are due. The phone must be served.
func (q *troubleQueue) step(host troubleHost) {
	if len(q.unreported) == 0 {
		return
	}
	if now := host.clock(); now >= q.reportAt {
		for i := range q.unreported {
			m := &q.unreported[i]
			m.Ago = now.Sub(m.from)
			if m.Epoch != 0 || m.Symptom.OfData() { // a node of 0.7.0 would take a Trouble for a refusal
				host.signalLegs(false, &radio.Stay{Trouble: m.Trouble})
			} else {
				host.signalLegs(false, &m.Trouble)
			}
		}
		q.reportAt = now.Add(troubleRetry << (q.tries / 2))
		q.tries = min(q.tries+1, troubleTries)
	}
	host.wake(q.reportAt)
}
