package home

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// A count of an adopted session may come by way of its issuer, and so after the answer to this home's own request for a reckoning.
// So the leader also asks each such forwarder. That asks the same cores and gateway nodes, and attests their answers in its
// feed, behind the counts. A core is named here by its first node. spec/attestations.pml is the model.

// AskToAttest asks a home how lately some cores and gateway nodes have reckoned with it, and has it ask them again.
type AskToAttest struct {
	Term    uint64
	AskedAt mono.Time // on the clock of that term's leader
	Parties []session.NodeID
}

// Code implements wire.Coder.
func (m *AskToAttest) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.AskedAt)
	wire.Ints(c, &m.Parties)
}

// attestation answers an AskToAttest, for the parties that have reckoned. Each had been asked at most its age before the question arrived.
type attestation struct {
	AskToAttest
	ages []time.Duration
}

func (m *attestation) Code(c *wire.Codec) {
	m.AskToAttest.Code(c)
	wire.Ints(c, &m.ages)
	if len(m.ages) != len(m.Parties) {
		c.Fail()
	}
}

// Attest puts an attestation in a home's feed.
type Attest struct {
	to     session.ShardID
	answer attestation
}

// Code implements wire.Coder.
func (m *Attest) Code(c *wire.Codec) {
	wire.Int(c, &m.to)
	m.answer.Code(c)
}

// Attest applies the command.
func (fs *feeds) Attest(m *Attest) { fs.send(m.to, &m.answer, true) }

// attester is what a leader has asked one forwarder, and been told.
type attester struct {
	reckonedAt map[session.NodeID]mono.Time
	wanted     map[session.NodeID]struct{} // since it last asked
}

func (b *Bookkeeper) attester(home session.ShardID) *attester {
	if b.attesters[home] == nil {
		b.attesters[home] = &attester{map[session.NodeID]mono.Time{}, map[session.NodeID]struct{}{}}
	}
	return b.attesters[home]
}

// secondHops holds attestations back once a session may have moved twice. Its issuer has then sent some counts by way of
// a giver, in whose feed they may still wait. So an attestation counts only when every other home's feed has answered a later question.
type secondHops struct {
	waiting, flushing map[attested]mono.Time // when each party was asked to reckon
	askedAt           mono.Time              // for the answers that flushing waits for
	awaited           []session.ShardID
	needed            bool // somebody has lacked an attestation since askedAt. The answers themselves call for no more.
}

type attested struct {
	by    session.ShardID
	party session.NodeID
}

func (b *Bookkeeper) flushSecondHops(now mono.Time, t *federation.Topology) {
	h := &b.secondHops
	if len(h.flushing) == 0 && len(h.waiting) > 0 && h.needed {
		*h = secondHops{flushing: h.waiting, askedAt: now, awaited: slices.Clone(t.Homes)}
	}
	b.stopAwaiting(func(home session.ShardID) bool { return home == b.state.self || !slices.Contains(t.Homes, home) })
	for _, home := range h.awaited {
		b.attester(home).wanted[home.Node(0)] = struct{}{}
	}
}

func (b *Bookkeeper) stopAwaiting(done func(home session.ShardID) bool) {
	h := &b.secondHops
	h.awaited = slices.DeleteFunc(h.awaited, done)
	if len(h.awaited) > 0 {
		return
	}
	for of, at := range h.flushing { // the order does not matter
		b.attester(of.by).reckonedAt[of.party] = at
	}
	h.flushing = nil
}

func partiesOf(cores []session.ShardID, gateways ...session.NodeID) []session.NodeID {
	parties := slices.Clone(gateways)
	for _, core := range cores {
		parties = append(parties, core.Node(0))
	}
	return parties
}

// forwardedSince reports whether this home has all that some parties had counted at some time for the issuers of some prefixes. It asks if not.
func (b *Bookkeeper) forwardedSince(since mono.Time, prefixes []session.ShardID, parties []session.NodeID) bool {
	s := b.state
	// In a later round a count may go by its issuer and then by a giver, and neither could attest the whole way.
	all := !s.layout.Open || s.layout.Finished == 0
	for _, prefix := range prefixes {
		home := s.layout.Issuers.OfPrefix(prefix)
		if home == s.self {
			continue
		}
		for _, party := range parties {
			if at, told := b.attester(home).reckonedAt[party]; !told || at < since {
				b.attester(home).wanted[party] = struct{}{}
				b.secondHops.needed = true
				all = false
			}
		}
	}
	return all
}

func (b *Bookkeeper) askToAttest(now mono.Time, t *federation.Topology) {
	b.flushSecondHops(now, t)
	for _, home := range slices.Sorted(maps.Keys(b.attesters)) {
		if v := b.attesters[home]; len(v.wanted) > 0 {
			b.post.ToLeader(home, &AskToAttest{b.Term, now, slices.Sorted(maps.Keys(v.wanted))})
			clear(v.wanted)
		}
	}
}

// AskedToAttest takes another home's question. A full ledger holds up records, so that home then gets no answer.
func (b *Bookkeeper) AskedToAttest(now mono.Time, t *federation.Topology, from session.ShardID, m *AskToAttest) {
	cores := slices.DeleteFunc(coresOf(t), func(core session.ShardID) bool { return !slices.Contains(m.Parties, core.Node(0)) })
	b.reckonedSince(now, now, cores)
	answer := attestation{AskToAttest: AskToAttest{Term: m.Term, AskedAt: m.AskedAt}}
	for _, party := range m.Parties {
		at := b.inquiries[party.Shard()].reckonedAt
		if slices.Contains(t.GatewaysInService(), party) {
			b.gatewayReckonedSince(now, now, party)
			at = b.gateways[party].reckonedAt
		}
		if at != 0 {
			answer.Parties, answer.ages = append(answer.Parties, party), append(answer.ages, now.Sub(at))
		}
	}
	if len(answer.Parties) > 0 && !b.state.ledger.Full() && len(b.firstHops) < firstHopsPerHome*len(t.Homes) {
		b.firstHops = append(b.firstHops, firstHop{&Attest{from, answer}, b.endsAtGivers(t, from)})
	}
	b.attestPastFirstHops(t)
}

// firstHop is an attestation that waits until the counts which it covers have reached the givers that they were sent by way of.
type firstHop struct {
	attest *Attest
	ends   map[session.ShardID]stream.Position // of the feeds, when it was made
}

// firstHopsPerHome bounds those that wait. A question past that is not answered, and is asked again.
const firstHopsPerHome = 8

// endsAtGivers returns the end of each feed that may have counts on their way to a taker. Before the second round, none has.
func (b *Bookkeeper) endsAtGivers(t *federation.Topology, taker session.ShardID) map[session.ShardID]stream.Position {
	s := b.state
	if s.layout.Finished == 0 || s.layout.Finished == 1 && !s.layout.Open {
		return nil
	}
	ends := map[session.ShardID]stream.Position{}
	for _, home := range t.Homes {
		if home != taker && home != s.self {
			ends[home] = s.Feeds.end(home)
		}
	}
	return ends
}

func (b *Bookkeeper) attestPastFirstHops(t *federation.Topology) {
	fs := b.state.Feeds
	behind := func(giver session.ShardID) bool {
		h := fs.holderOf[giver]
		return h != nil && fs.dropped(h) < b.firstHops[0].ends[giver]
	}
	for len(b.firstHops) > 0 && !slices.ContainsFunc(t.Homes, behind) {
		b.post.Propose(b.firstHops[0].attest, false)
		b.firstHops = b.firstHops[1:]
	}
}

func (b *Bookkeeper) takeAttestation(from session.ShardID, m *attestation) {
	if b == nil || m.Term != b.Term || b.attesters[from] == nil {
		return
	}
	h := &b.secondHops
	b.stopAwaiting(func(home session.ShardID) bool { return home == from && m.AskedAt >= h.askedAt })
	if h.waiting == nil {
		h.waiting = map[attested]mono.Time{}
	}
	for i, party := range m.Parties {
		at := m.AskedAt.Add(-m.ages[i] - m.ages[i]/driftDivisor)
		if b.state.layout.Finished < 2 {
			b.attesters[from].reckonedAt[party] = at
		} else {
			h.waiting[attested{from, party}] = at
		}
	}
}
