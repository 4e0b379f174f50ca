package home

import (
	"cmp"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Uplink that a session leaves open may have been taken by any gateway node, or by a phone at any core, and the home cannot tell which.
// Most is soon billed. The rest comes back after a round of reckonings with them all. One round serves every hold that is old enough.
// A gateway node that dies in a round leaves its counts with an anchor. So the gateway nodes are asked first, and the cores once those have had time.

// roundAfter is how old a hold is when its round begins. The cores are asked when a phone's count has had time too.
const roundAfter = session.PhoneCountTakes - session.GatewayCountTakes

// ReckonCores asks some cores for a reckoning.
type ReckonCores struct{ Shards []session.ShardID }

// Code implements wire.Coder.
func (m *ReckonCores) Code(c *wire.Codec) { wire.Ints(c, &m.Shards) }

// ReckonCores applies the command.
func (fs *feeds) ReckonCores(m *ReckonCores) {
	for _, shard := range m.Shards {
		fs.reckon(shard, false)
	}
}

// AllReckoned records that every receiver's counts are logged, for the sessions of the first so many holds ever.
type AllReckoned struct{ Holds uint64 }

// Code implements wire.Coder.
func (m *AllReckoned) Code(c *wire.Codec) { wire.Int(c, &m.Holds) }

// AllReckoned gives back what has waited only for that.
func (hs *holds) AllReckoned(m *AllReckoned) {
	before := hs.reckoned
	hs.reckoned = max(before, m.Holds)
	hs.wantHolds(holdWork{reckoned: true, reckonedBefore: before})
}

// rounds is a leader's view of the holds that wait for a round of reckonings, and of the round that is open.
type rounds struct {
	seen   uint64      // holds
	recent []seenHolds // for less than roundAfter
	ripe   uint64      // how many it has seen for longer
	open   *round
}

type seenHolds struct {
	holds uint64
	at    mono.Time
}

// round lists those who have yet to answer.
type round struct {
	holds    uint64
	beganAt  mono.Time
	gateways []session.NodeID
	coresAt  mono.Time // from when on the cores must reckon; zero until the gateways have
}

// tendRound begins a round if a hold needs one, and ends it once all who are still in service have answered.
func (b *Bookkeeper) tendRound(now mono.Time, t *federation.Topology) {
	rs, st := &b.rounds, b.state
	if made := st.Holds.made; made > rs.seen {
		rs.seen, rs.recent = made, append(rs.recent, seenHolds{made, now})
	}
	for ; len(rs.recent) > 0 && now.Sub(rs.recent[0].at) >= roundAfter; rs.recent = rs.recent[1:] {
		rs.ripe = rs.recent[0].holds
	}
	waits := func(h *hold) bool {
		return h.number <= rs.ripe && h.guess > h.known() && st.Holds.unconfirmed(h) > h.known()
	}
	if rs.open == nil && slices.ContainsFunc(st.Holds.list, waits) {
		rs.open = &round{holds: rs.ripe, beganAt: now, gateways: slices.Clone(t.GatewaysInService())}
	}
	r := rs.open
	if r == nil {
		return
	}
	r.gateways = slices.DeleteFunc(r.gateways, func(g session.NodeID) bool {
		return !slices.Contains(t.GatewaysInService(), g) || b.gatewayReckonedSince(now, r.beganAt, g)
	})
	if !b.forwardedSince(r.beganAt, st.Rehoming.forwarders, t.GatewaysInService()) || len(r.gateways) > 0 {
		return
	}
	r.coresAt = cmp.Or(r.coresAt, now.Add(session.GatewayCountTakes))
	if now < r.coresAt {
		return
	}
	forwarded := b.forwardedSince(r.coresAt, st.Rehoming.forwarders, partiesOf(coresOf(t)))
	if b.reckonedSince(now, r.coresAt, coresOf(t)) && forwarded {
		b.post.Propose(&AllReckoned{r.holds}, true)
		rs.open = nil
	}
}
