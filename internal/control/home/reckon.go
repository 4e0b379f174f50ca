package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Time says nothing of whether a count is still to come: the core or the gateway node that has it may be cut off, or have been
// back for only a moment. So the home asks for a reckoning, and a hold waits for the answer, which comes behind the counts.

// reckoning is a request to a core. Its number is its place in that core's feed.
type reckoning struct {
	shard  session.ShardID
	number uint64
}

func (r *reckoning) code(c *wire.Codec) {
	wire.Int(c, &r.shard)
	wire.Int(c, &r.number)
}

// reckon asks a core for the counts of all the epochs that its feed has ended so far.
func (s *State) reckon(shard session.ShardID) reckoning {
	r := reckoning{shard, uint64(s.streams.End(feedKey(shard))) + 1}
	s.feed(shard, &peer.Reckon{Number: r.number}, true)
	return r
}

// Reckoned applies a core's answer.
func (s *State) Reckoned(from session.ShardID, m *peer.Reckoned) {
	if h := s.holderOf[from]; h != nil && m.Number <= uint64(s.streams.End(feedKey(from))) {
		h.reckoned = max(h.reckoned, m.Number)
	}
}

func (s *State) unanswered(r reckoning) bool { return s.holderOf[r.shard].reckoned < r.number }

// unheard is the cores that may have carried a prepaid session, without the home's knowing how much.
// It is empty again once the phone has stated its spend to an owner.
type unheard struct {
	owners   []reckoning       // that it was taken from, by a recall or when their leases had ended
	grantees []session.ShardID // while it is parked: whose grants its phone may have woken
}

func (u *unheard) code(c *wire.Codec) {
	wire.List(c, &u.owners, (*reckoning).code)
	wire.Ints(c, &u.grantees)
}

func (s *State) mayHaveSpent(l *live) bool { return !s.old && s.subscribers.at(l.row).prepaid }

// noteFormerOwner follows the taking of a session from an owner, to which its phone may not have stated its spend.
func (s *State) noteFormerOwner(l *live, owner session.ShardID) {
	if s.mayHaveSpent(l) {
		others := slices.DeleteFunc(l.unheard.owners, func(r reckoning) bool { return r.shard == owner })
		l.unheard.owners = append(others, s.reckon(owner))
	}
}

// noteGrantees precedes the withdrawal of the grants of a session that is being parked or replaced.
func (s *State) noteGrantees(l *live) {
	for _, target := range [...]session.ShardID{l.grant.Target, l.spare.Target} {
		if target != 0 && s.mayHaveSpent(l) && !slices.Contains(l.unheard.grantees, target) {
			l.unheard.grantees = append(l.unheard.grantees, target)
		}
	}
}

// silentCores returns the answers that the hold of a session must wait for. A grantee in reach would have told of a waking.
func (s *State) silentCores(l *live, how ending) []reckoning {
	silent := slices.DeleteFunc(l.unheard.owners, func(r reckoning) bool { return !s.unanswered(r) })
	for _, grantee := range l.unheard.grantees {
		if how == displaced && s.holder(grantee).expired {
			silent = append(silent, s.reckon(grantee))
		}
	}
	return silent
}

// GatewaysReckoned records that every gateway node's counts are logged, for the sessions of the first so many holds ever.
type GatewaysReckoned struct{ Holds uint64 }

// Code implements wire.Coder.
func (m *GatewaysReckoned) Code(c *wire.Codec) { wire.Int(c, &m.Holds) }

// GatewaysReckoned gives back what has waited only for that.
func (s *State) GatewaysReckoned(m *GatewaysReckoned) {
	hs := &s.books.holds
	before := hs.reckoned
	hs.reckoned = max(before, m.Holds)
	for _, h := range hs.list {
		if h.number > before && h.beats == holdBeats {
			s.revise(h, func() { h.guess = s.stillOpen(h) })
		}
	}
}

func (s *State) awaitsGateways(h *hold) bool {
	return h.number > s.books.holds.reckoned && h.guess > h.known() && s.unconfirmed(h) > h.known()
}

// packetsTake is longer than a packet may be on its way to a gateway node, or wait there.
const packetsTake = time.Second

// round is a leader's request to all gateway nodes. The time from which it asks is also its number.
type round struct {
	holds    uint64
	from     mono.Time // zero if there is no round
	answered []session.NodeID
}

// reckonGateways begins a round if a hold needs one, and asks the nodes that have not answered.
func (b *Bookkeeper) reckonGateways(now mono.Time, gateways []session.NodeID) {
	r, hs := &b.round, &b.state.books.holds
	if r.from == 0 && slices.ContainsFunc(hs.list, b.state.awaitsGateways) {
		*r = round{holds: hs.made, from: now.Add(packetsTake)}
	}
	if r.from == 0 || now < r.from {
		return
	}
	all := true
	for _, gateway := range gateways {
		if !slices.Contains(r.answered, gateway) {
			all = false
			b.post.ToNode(gateway, &peer.Reckon{Number: uint64(r.from)})
		}
	}
	if all {
		b.post.Propose(&GatewaysReckoned{r.holds}, true)
		*r = round{}
	}
}

// GatewayReckoned takes a gateway node's answer.
func (b *Bookkeeper) GatewayReckoned(from session.NodeID, m *peer.Reckoned) {
	if r := &b.round; r.from != 0 && m.Number == uint64(r.from) && !slices.Contains(r.answered, from) {
		r.answered = append(r.answered, from)
	}
}
