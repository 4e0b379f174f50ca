// Package servingpath is a serving replica's share of the packet path: the phones' end of a core.
//
//	uplink.go    follows a batch of records from the phones to the anchors
//	downlink.go  follows a batch of frames from the mesh to the phones
//	signals.go   what phones ask of their core, and what they are told
//	claims.go    it tells the anchor and its siblings how a phone is served
//	reanchor.go  its address moves to another anchor
//	onboard.go   a packet is switched to another phone here
//	notes.go     the ends of a flow talk to each other, free but rationed
//	gateways.go  it tells phones of the gateway nodes that it has heard of
//	handover.go  the steps of a handover that lie inside the gap, which therefore wait for no disk
//	spare.go     a phone wakes a grant by itself, having lost its core
//	renounced.go the core that it has left is told, and stops
//	readings.go  the phones' counts, on their way to the log
//	admit.go     a call is given a place, or refused
//	exempt.go    free and emergency packets pass the meter by
//	emergency.go each use of the emergency service is recorded
//	detour.go    an emergency call goes round an anchor that is away
//	overload.go  what is shed when this replica, or an anchor, has no room
//	lostedge.go  the sessions of an edge that has fallen silent are reported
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
	"baton/internal/dataplane/admission"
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
	// Relocated says that the phone is in another cell than the log has.
	Relocated(r session.Ref, cell session.Cell)
	// Leave asks for a surrender.
	Leave(r session.Ref, detach bool, spent session.Spend, open session.OpenUplink)
	// Troubled is a report for a session's history.
	Troubled(id session.ID, m *radio.Trouble)
	// Text is given a text.Handed or a text.Acknowledgement.
	Text(m wire.Coder)
	Submit(b peer.Bill)
	Save(r session.Reading)
}

// Path is made by New.
type Path struct {
	links   *leg.Links
	counts  *stats.Counts
	control Control
	writer  *radio.Writer
	book    *admission.Book

	forwardUntil mono.Time
	caughtUp     bool                           // it has had a forwarding lease
	caughtUpAt   mono.Time                      // since when
	leases       map[session.ShardID]*mono.Time // when each home's lease ends
	renewedAt    map[session.ShardID]mono.Time  // and when it last grew

	bearers   table.Table[session.ID, *bearer]
	byAddress table.Table[session.Address, *bearer]
	gateways  map[session.NodeID]overheard

	notices, readings, drops, partners queue
	justFenced                         []justFenced // oldest first

	callers queue // see detour.go
	uses    useRecords
	lap     claimLap

	lostEdges lostEdges

	// These are the keys of the batch in hand.
	byID          table.Batch[session.ID, *bearer]
	byDestination table.Batch[session.Address, *bearer]
}

// New returns a Path that holds nothing and may not forward yet. The caller flushes the writer, whose stream is the incarnation.
func New(links *leg.Links, counts *stats.Counts, writer *radio.Writer, control Control) *Path {
	return &Path{
		links: links, counts: counts, control: control, writer: writer,
		leases: map[session.ShardID]*mono.Time{}, renewedAt: map[session.ShardID]mono.Time{}, gateways: map[session.NodeID]overheard{},
	}
}

func (p *Path) now() mono.Time { return p.links.Now }

// within reports whether something happened, and did so less than span ago.
func (p *Path) within(span time.Duration, at mono.Time) bool {
	return at != 0 && p.now().Sub(at) < span
}

// SetForwardUntil sets the end of the forwarding lease.
func (p *Path) SetForwardUntil(until mono.Time) {
	p.forwardUntil = until
	if !p.caughtUp && until > p.now() {
		p.caughtUp, p.caughtUpAt = true, p.now()
	}
}

// ForwardUntil returns the end of the forwarding lease.
func (p *Path) ForwardUntil() mono.Time { return p.forwardUntil }

// Forwarding reports whether the forwarding lease holds.
func (p *Path) Forwarding() bool { return p.now() < p.forwardUntil }

// SetLease sets the end of the lease from a home shard.
func (p *Path) SetLease(home session.ShardID, until mono.Time) {
	lease := p.lease(home)
	if until > *lease {
		p.renewedAt[home] = p.now()
	}
	*lease = until
}

func (p *Path) lease(home session.ShardID) *mono.Time {
	if p.leases[home] == nil {
		p.leases[home] = new(mono.Time)
	}
	return p.leases[home]
}

// Flush runs the timers, and returns when to call it again.
func (p *Path) Flush() mono.Time {
	next := min(p.notices.run(p, p.notify), p.readings.run(p, p.readingDue), p.partners.run(p, p.tellPartner))
	next = min(next, p.drops.run(p, func(t timer) { p.forget(t.b) }), p.repeatRecords(), p.callers.run(p, p.renewDetour), p.claimAtNewAnchors())
	return min(next, p.reportUnserved())
}

// timerBatch bounds the timers that one Flush runs, so that frames never wait long behind them.
const timerBatch = 128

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
		fetchForTimer(*q)
		t := (*q)[0]
		(*q)[0], *q = timer{}, (*q)[1:]
		due(t)
	}
	if len(*q) == 0 {
		return mono.Never
	}
	return (*q)[0].at
}
