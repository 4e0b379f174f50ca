package edge

import (
	"time"

	"baton/internal/base/mono"
)

// A text is safe at its home until its UE has acknowledged it, so its delivery can wait for calls and handovers.
// Each SMS takes a turn, which includes the page for it. A busy edge gives out few turns, and never none.
const (
	deliverEvery     = time.Second / 4000
	busyDeliverEvery = time.Second / 50
	// busyFor outlasts the answers to the pages that an edge has sent, which are most of their cost.
	busyFor = 200 * time.Millisecond
)

// deliveries is the queue of UEs that wait for a turn. It has each at most once.
type deliveries struct {
	pace
	queue     []*ue // oldest first
	busyUntil mono.Time
}

func (d *deliveries) holdBack(now mono.Time) { d.busyUntil = now.Add(busyFor) }

func (d *deliveries) every(now mono.Time) time.Duration {
	if now < d.busyUntil {
		return busyDeliverEvery
	}
	return deliverEvery
}

// deliverInTurn takes a UE that is due a page or an SMS.
func (e *smsFunction) deliverInTurn(u *ue) {
	switch d := &e.deliveries; {
	case u.pagedForSMS && u.conn != nil:
		u.pagedForSMS = false
		e.deliverSMS(u)
	case u.awaitsDelivery:
	case len(d.queue) == 0 && d.allows(e.now):
		e.takeTurn(u)
	default:
		e.counters[SMSQueued]++
		u.awaitsDelivery = true
		d.queue = append(d.queue, u)
	}
}

func (e *smsFunction) takeTurn(u *ue) {
	e.deliveries.take(e.now, e.deliveries.every(e.now)*e.sharers())
	u.pagedForSMS = u.conn == nil
	e.deliverSMS(u)
}

// tendDeliveries gives out the turns that are due.
func (e *smsFunction) tendDeliveries() {
	d := &e.deliveries
	if e.proxy.Yields() || e.timers.next() <= e.now {
		d.holdBack(e.now)
	}
	for left := dismissedPerFlush; left > 0 && len(d.queue) > 0 && d.allows(e.now); left-- {
		u := d.queue[0]
		d.queue[0] = nil
		d.queue = d.queue[1:]
		u.awaitsDelivery = false
		if e.isDueSMS(u) {
			e.takeTurn(u)
		}
	}
}

func (d *deliveries) dueAt(now mono.Time) mono.Time {
	if len(d.queue) == 0 {
		return mono.Never
	}
	return max(d.nextAt, now.Add(shortTurn))
}
