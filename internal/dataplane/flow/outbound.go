package flow

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// maxFlows bounds the flows, and the peers, that an origin remembers. The one used least lately goes first, unless it is a gateway in use.
	maxFlows = 64
	// While it knows no receiver, an origin holds maxHeld packets for HeldFor, and asks at most every AskEvery.
	maxHeld  = 256
	HeldFor  = time.Second
	AskEvery = 50 * time.Millisecond
	// TrustedFor is how long an unused stamp for a phone is good. Asking again is cheap, and its address may have a new session.
	TrustedFor = 5 * time.Second
	// settleFor is how long an origin stays with a receiver that it was sent to, though another would even out the load.
	settleFor = 2 * time.Second
	// dataStaysFor is how long data must have been idle to follow such advice. Its connections may be behind the node's address translation.
	dataStaysFor = 30 * time.Second
	// Asks for phones that nobody answers may use half of a phone's ration of notes, which its gateways need too.
	vainAskCost  = 2 * AskEvery
	vainAskBurst = 32 * vainAskCost
)

// Flow is an origin's end of its two flows, one of each class, to one incarnation of a receiver.
type Flow struct {
	To frame.Incarnation
	// Far is an address that leads to the receiver. A phone's incarnation means nothing without it.
	Far    session.Address
	UsedAt mono.Time
	// Last is the latest number of each class. Both begin at Base, which is zero unless the origin has forgotten a flow.
	Last [frame.Classes]frame.Number
	Base frame.Number
	// Closed is the latest number of each class that must not be sent again.
	Closed [frame.Classes]frame.Number
}

// Stamp packs a valid packet as the next of its class. It uses the room that into.Bytes has.
func (f *Flow) Stamp(now mono.Time, into *frame.Packet, class frame.Class, ip session.Packet) {
	f.UsedAt = now
	f.Last[class]++
	into.Pack(into.Bytes, f.To, class, f.Last[class], ip)
}

// way is how an origin reaches one peer.
type way struct {
	peer   federation.Peer
	flow   *Flow     // nil until a receiver is known
	sentAt mono.Time // when it was last sent to another receiver, or last asked for one
	// left, unless it is nil, is the gateway node that data stays with, though flow has moved on.
	left    *Flow
	standIn bool      // flow has moved only because that node was silent
	dataAt  mono.Time // of the last packet that was not marked as voice
	waiting []waiting
}

type waiting struct {
	at mono.Time
	ip session.Packet
}

// Outbound is an origin's end of all the flows of one address. It knows which receiver each packet is for.
type Outbound struct {
	ways  []way
	flows []*Flow
	base  frame.Number // above every number of a flow that has been forgotten, which may be taken up again
	asks  Rate
}

func (o *Outbound) find(peer federation.Peer) *way {
	for i := range o.ways {
		if o.ways[i].peer == peer {
			return &o.ways[i]
		}
	}
	return nil
}

func (o *Outbound) need(peer federation.Peer) *way {
	w := o.find(peer)
	if w != nil {
		return w
	}
	if len(o.ways) >= maxFlows {
		idlest := slices.MinFunc(o.ways, func(a, b way) int { return cmp.Compare(a.usedAt(), b.usedAt()) })
		o.ways = slices.DeleteFunc(o.ways, func(w way) bool { return w.peer == idlest.peer })
	}
	o.ways = append(o.ways, way{peer: peer})
	return &o.ways[len(o.ways)-1]
}

// usedAt orders the ways for forgetting. Those to the data network come last, so no number of phones crowds them out.
func (w *way) usedAt() mono.Time {
	switch {
	case !w.peer.Phone():
		return mono.Never
	case w.flow == nil:
		return w.sentAt
	}
	return w.flow.UsedAt
}

// FlowTo returns the flow for a packet to a peer, or nil if its receiver has to be asked for.
// Packets that are marked as voice turn to a new gateway node at once. Others stay with the old one, which may translate their
// addresses, until it is given up for dead or, if the move was to even out load, until they have paused for dataStaysFor.
// Marked packets beyond the voice allowance are of the data class, so going by class would split a call between two nodes.
func (o *Outbound) FlowTo(now mono.Time, peer federation.Peer, marked bool) *Flow {
	w := o.find(peer)
	if w == nil {
		return nil
	}
	if w.flow != nil && w.flow.To.Phone() && now.Sub(w.flow.UsedAt) > TrustedFor {
		w.flow = nil
	}
	if marked {
		return w.flow
	}
	if w.left != nil && !w.standIn && now.Sub(w.dataAt) >= dataStaysFor {
		w.left = nil
	}
	w.dataAt = now
	return cmp.Or(w.left, w.flow)
}

// Receiver returns the one that voice for a peer goes to, or zero.
func (o *Outbound) Receiver(peer federation.Peer) frame.Incarnation {
	if w := o.find(peer); w != nil && w.flow != nil {
		return w.flow.To
	}
	return 0
}

// Hold keeps a copy of a packet for which there is no flow, and reports whether to send an Ask now.
func (o *Outbound) Hold(now mono.Time, peer federation.Peer, ip session.Packet) (ask bool) {
	w := o.need(peer)
	w.expire(now)
	if len(w.waiting) < maxHeld {
		w.waiting = append(w.waiting, waiting{now, slices.Clone(ip)})
	}
	if len(w.waiting) > 1 && now.Sub(w.sentAt) < AskEvery || peer.Phone() && !o.asks.Allows(now, vainAskCost, vainAskBurst) {
		return false
	}
	w.sentAt = now
	return true
}

func (w *way) expire(now mono.Time) {
	for len(w.waiting) > 0 && now.Sub(w.waiting[0].at) >= HeldFor {
		w.waiting[0], w.waiting = waiting{}, w.waiting[1:]
	}
}

// Unanswered drops the packets that have been held too long, and returns an address of each peer for which others still wait.
func (o *Outbound) Unanswered(now mono.Time) (far []session.Address) {
	for i := range o.ways {
		w := &o.ways[i]
		w.expire(now)
		if len(w.waiting) > 0 {
			far = append(far, w.waiting[0].ip.Destination())
		}
	}
	return far
}

// Told takes the answer to an Ask about a peer's address far. It returns the packets that have waited for it.
// An answer that is about another receiver than the one in use has been overtaken, and changes nothing.
func (o *Outbound) Told(now mono.Time, peer federation.Peer, far session.Address, m *frame.Use) (released []session.Packet) {
	w := o.find(peer)
	switch {
	case w == nil || m.To == 0:
		return nil
	case w.flow == nil:
		o.asks -= Rate(vainAskCost)
	case !w.leaves(now, m):
		return nil
	}
	w.flow, w.sentAt = o.flowFor(now, far, m.To), now
	if w.left == w.flow {
		w.left = nil
	}
	w.expire(now)
	for _, held := range w.waiting {
		released = append(released, held.ip)
	}
	w.waiting = nil
	return released
}

// leaves reports whether to turn to the receiver that a Use names, and settles whether data stays behind.
func (w *way) leaves(now mono.Time, m *frame.Use) bool {
	data := cmp.Or(w.left, w.flow)
	switch {
	case m.Why == frame.Ended && data.To == m.Instead:
		w.left = nil
	case m.Why == frame.Uneven && now.Sub(w.sentAt) < settleFor:
		return false
	case w.flow.To == m.Instead || m.Why == frame.Uneven && data.To == m.Instead:
		w.left, w.standIn = data, m.Why != frame.Uneven
	default:
		return false
	}
	return true
}

// Learn takes a receiver that is known without an Ask, such as a phone that has just sent a packet. It returns the flow
// to it, or nil if packets are already waiting for the answer, since this one must not overtake them.
func (o *Outbound) Learn(now mono.Time, peer federation.Peer, far session.Address, to frame.Incarnation) *Flow {
	w := o.need(peer)
	w.expire(now)
	if len(w.waiting) == 0 && w.flow == nil {
		w.flow = o.flowFor(now, far, to)
	}
	return w.flow
}

// Doubt stops using the stamp for a phone's address, unless it is of the session that has just been heard from there.
func (o *Outbound) Doubt(far session.Address, heard frame.Incarnation) {
	w := o.find(federation.PhonePeer(far))
	if w != nil && w.flow != nil && !w.flow.To.SameReceiver(heard) {
		w.flow = nil
	}
}

// HasFlows reports whether any receiver has ever been known.
func (o *Outbound) HasFlows() bool { return len(o.flows) > 0 }

// Find returns the flow to a receiver at an address, or nil.
func (o *Outbound) Find(far session.Address, to frame.Incarnation) *Flow {
	for _, f := range o.flows {
		if f.To == to && (f.Far == far || !to.Phone()) {
			return f
		}
	}
	return nil
}

// flowFor goes on with the flow to a receiver, or begins one.
func (o *Outbound) flowFor(now mono.Time, far session.Address, to frame.Incarnation) *Flow {
	f := o.Find(far, to)
	if f == nil {
		if len(o.flows) == maxFlows {
			o.forget(slices.MinFunc(o.flows, func(a, b *Flow) int { return cmp.Compare(o.usedAt(a), o.usedAt(b)) }))
		}
		f = &Flow{To: to, Far: far, Base: o.base, Last: [frame.Classes]frame.Number{o.base, o.base}}
		o.flows = append(o.flows, f)
	}
	f.UsedAt = now
	return f
}

// usedAt orders the flows for forgetting. Those to the gateway nodes in use come last.
func (o *Outbound) usedAt(f *Flow) mono.Time {
	if !f.To.Phone() && slices.ContainsFunc(o.ways, func(w way) bool { return w.flow == f || w.left == f }) {
		return mono.Never
	}
	return f.UsedAt
}

func (o *Outbound) forget(f *Flow) {
	o.base = max(o.base, slices.Max(f.Last[:]))
	o.flows = slices.DeleteFunc(o.flows, func(other *Flow) bool { return other == f })
	for i := range o.ways {
		if w := &o.ways[i]; w.flow == f || w.left == f {
			w.flow, w.left = nil, nil
		}
	}
}
