// Package servingpath is a serving replica's share of the packet path: the phones' end of a core.
//
//	call.go      the short way, for the frames of a settled call; all else follows
//	radio.go     a record arrives, and is opened and fenced
//	uplink.go    a packet goes to its anchor, or onboard.go switches it to another phone here
//	downlink.go  a packet goes to its phone, is kept for it, or follows it to the next core
//	notes.go     the ends of a flow talk to each other, free but rationed
//	gateways.go  it tells phones of the gateway nodes that it has heard of
//	handover.go  the steps of a handover that lie inside the gap, which therefore wait for no disk
//	spare.go     a phone wakes a grant by itself, having lost its core
//	readings.go  the phones' counts, on their way to the log
//	overload.go  what is shed when this replica, or an anchor, has no room
//	bearer.go    one session, following the replicated state
//
// Every replica that holds a session may carry it, with no word to the others. That is safe because
// copies are harmless: see package flow. A Path is a pure state machine for one goroutine.
package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// Control is the side of the node that has the log. It keeps what it is given.
// All but Save may be lost on the way, and are then repeated.
type Control interface {
	// Relay passes a phone's clear message towards its home.
	Relay(r *peer.Relay)
	// Heard is a phone's wish to move. partner is the other end of its on-board call, if that is in this shard.
	Heard(r session.Ref, m radio.Heard, partner session.ID)
	// Prepare asks for a way back for a call that is about to move.
	Prepare(r session.Ref, m radio.Prepare)
	// Renounced is Activated for a grant that the phone has woken by itself.
	Renounced(r session.Ref, ticket session.Ticket, at session.Endpoint, spent session.Spend)
	// Activated says that this replica has been shown the ticket, or hears the phone at a new address.
	Activated(r session.Ref, ticket session.Ticket, at session.Endpoint, spent session.Spend)
	// Here says that the phone is in cover, and how long a handover kept its call waiting, if one did.
	Here(r session.Ref, waited time.Duration)
	// Leave asks for a surrender.
	Leave(r session.Ref, detach bool)
	Submit(b peer.Bill)
	Save(r session.Reading)
}

// Path is made by New.
type Path struct {
	// TellAny is Tell for a phone of any slice.
	TellAny func(a session.Address, id session.ID, m wire.Coder)

	links       *leg.Links
	counts      *stats.Counts
	control     Control
	incarnation uint64
	writer      *radio.Writer

	forwardUntil mono.Time
	caughtUp     bool                           // it has had a forwarding lease
	leases       map[session.ShardID]*mono.Time // when each home's lease ends

	bearers   index[session.ID]
	byAddress index[session.Address]
	calls     table.Table[session.ID, *call]
	callsAt   table.Table[session.Address, *call]
	gateways  map[session.NodeID]overheard

	notices, readings, drops queue
	expected                 expected
}

// New returns a Path that holds nothing and may not forward yet. It needs a SetWriter before it is used.
func New(links *leg.Links, counts *stats.Counts, incarnation uint64, control Control) *Path {
	p := &Path{
		links: links, counts: counts, control: control, incarnation: incarnation,
		leases: map[session.ShardID]*mono.Time{}, gateways: map[session.NodeID]overheard{},
	}
	p.bearers.path, p.byAddress.path = p, p
	return p
}

// SetWriter says what bundles its records from now on. The writer's stream is the incarnation, and its owner flushes it.
func (p *Path) SetWriter(w *radio.Writer) { p.writer = w }

func (p *Path) now() mono.Time { return p.links.Now }

// within reports whether something happened, and did so less than span ago.
func (p *Path) within(span time.Duration, at mono.Time) bool {
	return at != 0 && p.now().Sub(at) < span
}

// SetForwardUntil sets the end of the forwarding lease.
func (p *Path) SetForwardUntil(until mono.Time) {
	p.forwardUntil = until
	p.caughtUp = p.caughtUp || until > p.now()
}

// Forwarding reports whether the forwarding lease holds.
func (p *Path) Forwarding() bool { return p.now() < p.forwardUntil }

// SetLease sets the end of the lease from a home shard.
func (p *Path) SetLease(home session.ShardID, until mono.Time) { *p.lease(home) = until }

func (p *Path) lease(home session.ShardID) *mono.Time {
	if p.leases[home] == nil {
		p.leases[home] = new(mono.Time)
	}
	return p.leases[home]
}

// Flush runs the timers, and returns when to call it again.
func (p *Path) Flush() mono.Time {
	next := min(p.notices.run(p, p.notify), p.readings.run(p, p.readingDue))
	next = min(next, p.drops.run(p, func(t timer) { p.forget(t.b) }))
	return next
}

// timerBatch bounds the timers that one Flush runs, so that frames never wait long behind them.
const timerBatch = 128 / session.Slices

// queue holds bearers in the order of their deadlines. A bearer is in it at most once for each change or reading.
type queue []timer

type timer struct {
	b     *bearer
	at    mono.Time
	tries uint8
}

// run calls due for the timers that have come, and returns when the next does.
func (q *queue) run(p *Path, due func(timer)) mono.Time {
	for i := 0; i < timerBatch && len(*q) > 0 && (*q)[0].at <= p.now(); i++ {
		t := (*q)[0]
		(*q)[0], *q = timer{}, (*q)[1:]
		p.unsettle(t.b)
		due(t)
	}
	if len(*q) == 0 {
		return mono.Never
	}
	return (*q)[0].at
}
