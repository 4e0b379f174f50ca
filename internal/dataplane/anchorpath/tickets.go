package anchorpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A ticket raises a replica's fence at once, and only in memory. The home's route usually brings the same fence into the log, but
// a target that has lost the home cannot report. So a replica has the ticket logged once that route is overdue. The fence
// then outlives a restart, and reaches the siblings that were not shown the ticket.
const (
	// routeDue is longer than a report and a route wait for company in three logs, so an ordinary handover adds no entry.
	routeDue = time.Second
	// ticketsPerTurn keeps a turn short after a storm.
	ticketsPerTurn = 128
)

// tickets is the fences that may still be ahead of the log, in the order that they fall due.
type tickets struct {
	log     func(session.Ref, session.ShardID)
	waiting []shownTicket
}

type shownTicket struct {
	session.Ref
	address session.Address
	dueAt   mono.Time
}

// OnUnlogged names what to call with an epoch and its owner that the log lacks. It is called again until the log has them.
func (p *Path) OnUnlogged(log func(session.Ref, session.ShardID)) { p.tickets.log = log }

func (p *Path) followTicket(r *route, e session.Epoch, owner session.ShardID) {
	r.move(e, owner)
	r.unlogged = true
	p.awaitLog(r)
}

func (p *Path) awaitLog(r *route) {
	p.tickets.waiting = append(p.tickets.waiting, shownTicket{session.Ref{ID: r.ID, Epoch: r.Epoch}, r.Address, p.links.Now.Add(routeDue)})
}

// logTickets returns when to call it again.
func (p *Path) logTickets() mono.Time {
	t := &p.tickets
	for done := 0; len(t.waiting) > 0; t.waiting, done = t.waiting[1:], done+1 {
		shown := t.waiting[0]
		r := p.routes.at(shown.address)
		switch {
		case done == ticketsPerTurn:
			return p.links.Now
		case r == nil || r.ID != shown.ID || r.Epoch != shown.Epoch || !r.unlogged:
		case p.links.Now < shown.dueAt:
			return shown.dueAt
		default:
			t.log(shown.Ref, r.Owner)
			p.awaitLog(r)
		}
	}
	return mono.Never
}
