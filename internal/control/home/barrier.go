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
	"baton/internal/usage/billing"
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

// barriers is the hourly barriers that tell a home how far all saved usage has reached it.
//
// Invariant: horizon <= raised, and all usage that was saved before the minute of horizon is in the log.
type barriers struct {
	*env
	tabs  *billing.Tabs
	feeds *feeds

	raised   uint64 // the minute of the latest, which is open while that is above horizon
	horizon  uint64
	passedAt uint64
}

func (br *barriers) open() bool { return br.raised > br.horizon }

func (br *barriers) code(c *wire.Codec) {
	wire.Int(c, &br.raised)
	wire.Int(c, &br.horizon)
	wire.Int(c, &br.passedAt)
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

// safeMinute returns a minute before which no usage was saved that has yet to reach this home. Level 3 takes that on trust.
func (br *barriers) safeMinute() uint64 {
	if !br.AtLevel(level.V4) {
		return br.minute
	}
	return br.horizon
}

// RaiseBarrier sends some cores the open barrier, which it first raises if there is none.
type RaiseBarrier struct{ Cores []session.ShardID }

// Code implements wire.Coder.
func (m *RaiseBarrier) Code(c *wire.Codec) { wire.Ints(c, &m.Cores) }

// Raise applies the command.
func (br *barriers) Raise(m *RaiseBarrier) {
	if !br.open() {
		br.raised = br.minute
	}
	for _, core := range m.Cores {
		if x := &br.feeds.holder(core).crossing; x.sent < br.raised {
			x.sent = br.raised
			br.feeds.feed(core, &peer.Barrier{Minute: br.raised}, false)
		}
	}
}

// Reached applies a core's answer.
func (br *barriers) Reached(from session.ShardID, m *peer.BarrierReached) {
	if h := br.feeds.holderOf[from]; h != nil && m.Minute == h.crossing.sent {
		h.crossing.reached = *m
	}
}

// hasCrossed reports whether the home has all that a core had saved when it reached the latest barrier.
func (br *barriers) hasCrossed(core session.ShardID) bool {
	h := br.feeds.holderOf[core]
	return h != nil && h.crossing.reached.Minute == br.raised &&
		br.feeds.streams.Next(stream.Key{Peer: core, Lane: stream.Usage}) >= stream.Position(h.crossing.reached.Records)
}

// PassBarrier records that every core and gateway node in service has crossed the barrier of some minute.
type PassBarrier struct{ Minute uint64 }

// Code implements wire.Coder.
func (m *PassBarrier) Code(c *wire.Codec) { wire.Int(c, &m.Minute) }

// Pass applies the command.
func (br *barriers) Pass(m *PassBarrier) {
	if br.open() && m.Minute == br.raised {
		br.horizon, br.passedAt = br.raised, br.minute
		br.tabs.AgeLives(br.horizon)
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
	st, bs := b.state, b.state.Barriers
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
	w.cores = slices.DeleteFunc(coresOf(t), st.Barriers.hasCrossed)
	// A gateway node that has never sent this home a count may never have run. The senders' cores report its counts too.
	w.gateways = slices.DeleteFunc(slices.Clone(t.GatewaysInService()), func(g session.NodeID) bool {
		return !st.tabs.HasHeard(g) || b.gatewayReckonedSince(now, w.seenAt, g)
	})
	unsent := slices.DeleteFunc(slices.Clone(w.cores), func(core session.ShardID) bool {
		return st.Feeds.holderOf[core] != nil && st.Feeds.holderOf[core].crossing.sent == bs.raised
	})
	heard := slices.DeleteFunc(slices.Clone(t.GatewaysInService()), func(g session.NodeID) bool { return !st.tabs.HasHeard(g) })
	switch {
	case len(unsent) > 0: // they have joined since
		b.post.Propose(&RaiseBarrier{unsent}, false)
	case len(w.cores)+len(w.gateways) == 0 && b.forwardedSince(w.seenAt, st.Rehoming.forwarders, partiesOf(coresOf(t), heard...)):
		b.post.Propose(&PassBarrier{bs.raised}, false)
	}
}

// AwaitedUsage names those whose usage the home has been waiting for since a day ago or longer, and says for how many days.
func (b *Bookkeeper) AwaitedUsage(t *federation.Topology) (names []string, days uint64) {
	bs := b.state.Barriers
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
