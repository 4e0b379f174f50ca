package anchorpath

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A ticket raises a replica's fence at once, and only in memory. The home's route usually brings the same fence into the log, but
// a target that has lost the home cannot report. So a replica has the ticket logged once that route is overdue. The fence
// then outlives a restart, and reaches the siblings that were not shown the ticket. Until then, a replica that restarts has it from its siblings.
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
	// recalled is what siblings have told of, until this replica has caught up with its log.
	recalled []Fence
}

type shownTicket struct {
	session.Ref
	address session.Address
	dueAt   mono.Time
}

// OnUnlogged names what to call with an epoch and its owner that the log lacks. It is called again until the log has them.
func (p *Path) OnUnlogged(log func(session.Ref, session.ShardID)) { p.tickets.log = log }

// ticketsOf returns the ticket of an owner if its epoch was issued at level 5, and if it was issued before.
func (p *Path) ticketsOf(r *route, e session.Epoch, owner session.ShardID) [2]session.Ticket {
	return [2]session.Ticket{session.GroundTicket(&p.homeKey, session.Ref{ID: r.ID, Epoch: e}, r.Address, owner), r.TicketKey.Ticket(e, owner)}
}

// showsTicket reports whether a frame proves that its sender owns a route under the frame's epoch.
func (p *Path) showsTicket(r *route, from session.ShardID, f *frame.Frame) bool {
	tickets := p.ticketsOf(r, f.Origin.Epoch, from)
	return session.Same(f.Ticket, tickets[0]) || session.Same(f.Ticket, tickets[1])
}

func (p *Path) followTicket(r *route, e session.Epoch, owner session.ShardID) {
	r.move(e, owner)
	r.unlogged = true
	p.awaitLog(r)
	if p.links.Topology.Replicas(p.links.Self.Shard()) == 1 { // no sibling remembers it
		p.tickets.log(session.Ref{ID: r.ID, Epoch: e}, owner)
	}
}

// Fence is an epoch that a ticket has proved, and its owner.
type Fence struct {
	session.Ref
	Address session.Address
	Owner   session.ShardID
}

// Code implements wire.Coder.
func (f *Fence) Code(c *wire.Codec) {
	f.Ref.Code(c)
	wire.Int(c, &f.Address)
	wire.Int(c, &f.Owner)
}

// Unlogged returns the fences that this replica knows of, and the log may lack.
func (p *Path) Unlogged() []Fence {
	fences := slices.Clone(p.tickets.recalled)
	for _, shown := range p.tickets.waiting {
		if r := p.stillUnlogged(shown); r != nil {
			fences = append(fences, Fence{shown.Ref, shown.address, r.Owner})
		}
	}
	return fences
}

// Recall takes a sibling's Unlogged. The log may have yet to bring their sessions, so they wait for CaughtUp.
func (p *Path) Recall(fences []Fence) { p.tickets.recalled = append(p.tickets.recalled, fences...) }

// CaughtUp raises the recalled fences. Call it with each forwarding lease, before any packet is carried under that.
func (p *Path) CaughtUp() {
	for _, f := range p.tickets.recalled {
		if r := p.routes.at(f.Address); r != nil && r.ID == f.ID && f.Epoch > r.Epoch {
			p.followTicket(r, f.Epoch, f.Owner)
		}
	}
	p.tickets.recalled = nil
}

// stillUnlogged returns the route whose fence a ticket has raised, unless that has been logged or superseded.
func (p *Path) stillUnlogged(shown shownTicket) *route {
	r := p.routes.at(shown.address)
	if r == nil || r.ID != shown.ID || r.Epoch != shown.Epoch || !r.unlogged {
		return nil
	}
	return r
}

func (p *Path) awaitLog(r *route) {
	p.tickets.waiting = append(p.tickets.waiting, shownTicket{session.Ref{ID: r.ID, Epoch: r.Epoch}, r.Address, p.links.Now.Add(routeDue)})
}

// logTickets returns when to call it again.
func (p *Path) logTickets() mono.Time {
	t := &p.tickets
	for done := 0; len(t.waiting) > 0; t.waiting, done = t.waiting[1:], done+1 {
		shown := t.waiting[0]
		r := p.stillUnlogged(shown)
		switch {
		case done == ticketsPerTurn:
			return p.links.Now
		case r == nil:
		case p.links.Now < shown.dueAt:
			return shown.dueAt
		default:
			t.log(shown.Ref, r.Owner)
			p.awaitLog(r)
		}
	}
	return mono.Never
}
