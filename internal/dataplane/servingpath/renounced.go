package servingpath

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// An owner that its phone has renounced would go on switching packets to it on board, where no anchor fences them.
// The home may be down, so a Fence tells it:
//
//   - from the target, which passes on the phone's farewell to the core that it has left;
//   - from the anchor, when the target first shows it the ticket, and before it copies voice to any core;
//   - from the anchor again, if those were lost: an owner asks it whenever it has to ask a silent phone for a report.
//
// The owner only stops sending. It keeps the session, and its counts, until the home's Drop.

// noLease is the lease of every bearer that has been fenced.
var noLease mono.Time

// The anchor's fence can overtake the last data that it has sent, which no other core has. An owner passes that on for overtakenFor.
// A phone that has left rejects it, but an edge forwards it to the UE's next.
const overtakenFor = 50 * time.Millisecond

// justFenced is an epoch whose data is still passed on.
type justFenced struct {
	session.Ref
	until mono.Time
}

func (p *Path) noteFenced(b *bearer) {
	for len(p.justFenced) > 0 && p.justFenced[0].until <= p.now() {
		p.justFenced = p.justFenced[1:]
	}
	p.justFenced = append(p.justFenced, justFenced{b.Ref(), min(p.now().Add(overtakenFor), *b.lease)})
}

// wasOvertaken reports whether a packet for a bearer with no lease is such data.
func (p *Path) wasOvertaken(b *bearer, from session.ShardID, f *frame.Frame) bool {
	isData := p.isAnchor(from, b) && f.Packet.Class == frame.Data && !f.Packet.Note()
	return isData && p.Forwarding() && slices.ContainsFunc(p.justFenced, func(j justFenced) bool { return j.Ref == b.Ref() && p.now() < j.until })
}

func fenceOf(b *bearer) *frame.Frame {
	return &frame.Frame{Kind: frame.Fence, Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch}, Address: b.Address}
}

// passFarewell follows a renunciation.
func (p *Path) passFarewell(b *bearer, m radio.Farewell) {
	f := fenceOf(b)
	f.Ticket = session.Ticket(m.Tag)
	p.links.SendToAll(m.To, f)
}

// askAnchor asks whether a later epoch is awake.
func (p *Path) askAnchor(b *bearer) {
	p.links.Send(p.links.Pick(b.anchor, b.Address, 0, 0), fenceOf(b))
}

// Fence takes word that a later epoch is awake. A spare beside the bearer is not affected.
func (p *Path) Fence(from session.ShardID, f *frame.Frame) {
	b := p.bearers.Get(session.ID(f.Origin.ID))
	if b == nil || b.Phase > session.Serving || f.Origin.Epoch <= b.Epoch {
		return
	}
	if p.isAnchor(from, b) || session.Same(session.Tag(f.Ticket), b.Key.Farewell()) {
		if p.isAnchor(from, b) && p.leased(b) {
			p.noteFenced(b)
		}
		b.lease = &noLease
	}
}
