package home

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Time says nothing of whether saved usage is still to come: the core that has it may be away for a month. So once an hour a home
// raises a barrier, and sends it to every core. Each answers behind all the usage that it has saved for this home. When they
// all have, and every gateway node has reckoned, the barrier is passed, and the minute in which it was raised is the new horizon.
// Whatever a home forgets of usage, it forgets by the horizon and never by the present minute. spec/barriers.pml is the model.

const (
	// barrierMinutes lie between passing one barrier and raising the next. So a core that has just come back has time to save what it could not.
	barrierMinutes = 60
	// The operator is told of a barrier that has stood for overdueMinutes.
	overdueMinutes = 24 * 60
)

// barriers is a home's replicated part of that.
type barriers struct {
	raised   uint64 // the minute of the latest, which is open while that is above horizon
	horizon  uint64
	passedAt uint64
}

func (b *barriers) open() bool { return b.raised > b.horizon }

func (b *barriers) code(c *wire.Codec) {
	wire.Int(c, &b.raised)
	wire.Int(c, &b.horizon)
	wire.Int(c, &b.passedAt)
}

// crossing is how far one core has come with the barriers.
type crossing struct {
	sent    uint64 // the minute of the last in its feed
	reached peer.BarrierReached
}

func (x *crossing) code(c *wire.Codec) {
	wire.Int(c, &x.sent)
	x.reached.Code(c)
}

// horizon returns a minute before which no usage was saved that has yet to reach this home. Level 3 takes that on trust.
func (s *State) horizon() uint64 {
	if !s.AtLevel(level.V4) {
		return s.minute
	}
	return s.books.barriers.horizon
}

// RaiseBarrier sends some cores the open barrier, which it first raises if there is none.
type RaiseBarrier struct{ Cores []session.ShardID }

// Code implements wire.Coder.
func (m *RaiseBarrier) Code(c *wire.Codec) { wire.Ints(c, &m.Cores) }

// RaiseBarrier applies the command.
func (s *State) RaiseBarrier(m *RaiseBarrier) {
	b := &s.books.barriers
	if !b.open() {
		b.raised = s.minute
	}
	for _, core := range m.Cores {
		if x := &s.holder(core).crossing; x.sent < b.raised {
			x.sent = b.raised
			s.feed(core, &peer.Barrier{Minute: b.raised}, false)
		}
	}
}

// BarrierReached applies a core's answer.
func (s *State) BarrierReached(from session.ShardID, m *peer.BarrierReached) {
	if h := s.holderOf[from]; h != nil && m.Minute == h.crossing.sent {
		h.crossing.reached = *m
	}
}

// hasCrossed reports whether the home has all that a core had saved when it reached the latest barrier.
func (s *State) hasCrossed(core session.ShardID) bool {
	h := s.holderOf[core]
	return h != nil && h.crossing.reached.Minute == s.books.barriers.raised &&
		s.streams.Next(stream.Key{Peer: core, Lane: stream.Usage}) >= stream.Position(h.crossing.reached.Records)
}

// PassBarrier records that every core and gateway node in service has crossed the barrier of some minute.
type PassBarrier struct{ Minute uint64 }

// Code implements wire.Coder.
func (m *PassBarrier) Code(c *wire.Codec) { wire.Int(c, &m.Minute) }

// PassBarrier applies the command.
func (s *State) PassBarrier(m *PassBarrier) {
	if b := &s.books.barriers; b.open() && m.Minute == b.raised {
		b.horizon, b.passedAt = b.raised, s.minute
		s.books.tabs.AgeLives(b.horizon)
	}
}

// barrierWatch is a leader's view of the open barrier.
type barrierWatch struct {
	minute   uint64
	seenAt   mono.Time // when this leader first saw it
	cores    []session.ShardID
	gateways []session.NodeID // these have yet to cross it
}

// tendBarrier raises a barrier when one is due, and passes it once all who are still in service have crossed it.
func (b *Bookkeeper) tendBarrier(now mono.Time, t *federation.Topology) {
	st, bs := b.state, &b.state.books.barriers
	if !bs.open() {
		if st.AtLevel(level.V4) && st.minute >= bs.passedAt+barrierMinutes {
			b.post.Propose(&RaiseBarrier{coresOf(t)}, false)
		}
		return
	}
	w := &b.barrier
	if w.minute != bs.raised {
		*w = barrierWatch{minute: bs.raised, seenAt: now}
	}
	w.cores = slices.DeleteFunc(coresOf(t), st.hasCrossed)
	// A gateway node that has never sent this home a count may never have run. The senders' cores report its counts too.
	w.gateways = slices.DeleteFunc(slices.Clone(t.GatewaysInService()), func(g session.NodeID) bool {
		return !st.books.tabs.HasHeard(g) || b.gatewayReckonedSince(now, w.seenAt, g)
	})
	unsent := slices.DeleteFunc(slices.Clone(w.cores), func(core session.ShardID) bool {
		return st.holderOf[core] != nil && st.holderOf[core].crossing.sent == bs.raised
	})
	heard := slices.DeleteFunc(slices.Clone(t.GatewaysInService()), func(g session.NodeID) bool { return !st.books.tabs.HasHeard(g) })
	switch {
	case len(unsent) > 0: // they have joined since
		b.post.Propose(&RaiseBarrier{unsent}, false)
	case len(w.cores)+len(w.gateways) == 0 && b.forwardedSince(w.seenAt, st.rehoming.forwarders, partiesOf(coresOf(t), heard...)):
		b.post.Propose(&PassBarrier{bs.raised}, false)
	}
}

// AwaitedUsage names those whose usage the home has been waiting for since a day ago or longer, and says for how many days.
func (b *Bookkeeper) AwaitedUsage(t *federation.Topology) (names []string, days uint64) {
	bs := &b.state.books.barriers
	waited := b.state.minute - bs.raised
	if !bs.open() || b.barrier.minute != bs.raised || waited < overdueMinutes {
		return nil, 0
	}
	for _, core := range b.barrier.cores {
		names = append(names, t.ShardName(core))
	}
	for _, gateway := range b.barrier.gateways {
		names = append(names, t.NodeName(gateway))
	}
	return names, waited / overdueMinutes
}
