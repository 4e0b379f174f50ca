package mesh

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A search sends one sealed scout by many paths at once. The peer's replay
// window admits only the first copy, so the quickest path wins.
//
// The quick rounds go through one relay each. The deep rounds that follow are
// passed on from core to core, but only to cores that did not answer this node's
// last roll call: the others get the search at first hand. So the search for a
// core that is really dead costs a few datagrams per core, not one per pair.
var roundGaps = [...]time.Duration{
	40 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond,
	200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

const (
	quickRounds = 3
	wideRound   = 64 // relays tried in the first round
	narrowRound = 8  // and in the other quick ones
	// Below quickReserve all rounds are narrow, so false alarms leave enough for a real cut.
	quickReserve = 1000
	maxHedges    = 2
	rollCallGap  = 150 * time.Millisecond
	rollCallLife = 5 * time.Second
	// unreachedBytes bounds the bitmap of cores. Beyond it, cores share bits.
	unreachedBytes = 255
	searchFixed    = 10
	scoutHeader    = 6
)

// search is the state of one route's search.
type search struct {
	troubleAt mono.Time // when the first unanswered datagram left
	startedAt mono.Time
	active    bool
	round     int
	roundAt   mono.Time
	recent    []sentBundle // the last frames sent while searching, oldest first
	hedges    path         // relays that each get a copy of the frames, until a path is found
	lead      path         // a path to try that was found to another core
}

// explorer is what all of a node's searches share.
type explorer struct {
	troubled []*route         // those searching or on a detour
	others   []session.CoreID // the cores that may relay
	hint     session.CoreID   // the first relay of the last detour found

	// In datagrams. The deep rounds of a long search cannot use up what the next cut will need.
	quick, deep, hedging bucket
	// For others' searches. A flood cannot use up the answers to roll calls: that would widen the next flood.
	helping, passing bucket

	salt, lastID         uint64
	called, calledBefore mono.Time   // the last two roll calls
	present              []mono.Time // by core: the last roll call that it answered
	passed               []uint64    // ids of others' searches, each in the one place that it can be
	relays               [maxPath + 1]session.NodeID
}

func newExplorer(salt uint64) explorer {
	return explorer{
		salt:    salt,
		quick:   bucket{burst: 3500, perSecond: 150},
		deep:    bucket{burst: 2000, perSecond: 500},
		hedging: bucket{burst: 4000, perSecond: 100},
		helping: bucket{burst: 10000, perSecond: 5000},
		passing: bucket{burst: 5000, perSecond: 500},
	}
}

func (m *Mesh) listRelays() {
	m.others, m.present = m.others[:0], grow(m.present, len(m.topology.Cores)+1)
	for i := range m.topology.Cores {
		if id := m.topology.Cores[i].ID; m.mayDetour(m.self.Core(), id) {
			m.others = append(m.others, id)
		}
	}
}

func (r *route) searching() bool {
	return r.active && r.provedAt < r.troubleAt.Add(alibi)
}

// slow reports whether the core is still heard, and has not long been deaf: more likely it is behind than cut off.
func (r *route) slow(now mono.Time) bool {
	heard := func(p *peer) bool { return now.Sub(p.directAt) < lostAfter }
	return len(r.via) == 0 && now.Sub(r.troubleAt) < time.Second && slices.ContainsFunc(r.peers, heard)
}

// suspect starts a search for a silent peer's core, unless another of its nodes shows that the route works.
func (m *Mesh) suspect(now mono.Time, p *peer) {
	r, since := p.route, p.silentSince(now)
	if r.provedAt >= since.Add(alibi) && r.upPeer() != nil || r.searching() && r.roundAt <= now.Add(roundGaps[quickRounds-1]) {
		return
	}
	// The replicas that frames now turn to may be just as cut.
	for _, sibling := range r.peers {
		if sibling.up && now.Sub(sibling.askedAt) > answerDelay {
			m.ping(sibling)
		}
	}
	if !m.mayDetour(m.self.Core(), r.core) {
		return
	}
	m.count[searches]++
	r.failed = r.failed || p.current != nil
	r.search = search{troubleAt: max(since, r.provedAt), startedAt: now, active: true, roundAt: now}
	if now >= r.busyUntil && p.current != nil {
		// No call is waiting, so the siblings have time to answer. Otherwise every plane
		// would search at once when one node of a home stalls, and swamp the rest of it.
		r.roundAt = now.Add(p.roundTrip + lostAfter)
	}
	for _, core := range m.sample(narrowRound) {
		// A cut from one ground core is usually a cut from all, so the bet is on planes.
		if len(r.hedges) < maxHedges && core != r.core && m.topology.Is(core, federation.Plane) {
			r.hedges = append(r.hedges, m.relayIn(core, m.self, 1))
		}
	}
	m.watch(r)
}

// hedge bets on a few relays while the search is out. If one of them works, calls
// are heard again a round trip before the search can answer.
func (m *Mesh) hedge(now mono.Time, p *peer, sealed []byte) {
	r := p.route
	if now.Sub(r.startedAt) > 2*p.roundTrip+hopGuess || r.changedAt >= r.startedAt && !r.guessed {
		return
	}
	for i, relay := range r.hedges {
		if m.hedging.take(now) {
			m.count[searchDatagramsSent]++
			m.sendTo(relay, m.wrap(&envelope{kindRelay, partHedge, m.self, p.id, r.hedges[i : i+1]}, sealed))
		}
	}
}

// share offers a path that has just been found to the other searches.
func (m *Mesh) share(found *route) {
	m.hint = found.via[0].Core()
	for _, r := range m.troubled {
		if r != found && r.searching() && r.round > quickRounds && !found.via.crosses(r.core) {
			r.lead = found.via
		}
	}
}

// explore runs the searches and trials that are due, and returns when more are.
func (m *Mesh) explore(now mono.Time) mono.Time {
	if len(m.troubled) == 0 {
		return mono.Never
	}
	next := mono.Never
	var longest *route // of those that wait for a deep round
	m.troubled = slices.DeleteFunc(m.troubled, func(r *route) bool {
		r.active = r.searching() && slices.ContainsFunc(r.peers, func(p *peer) bool { return now < p.wantedUntil })
		if len(r.via) > 0 {
			next = min(next, m.tryDirect(now, r))
		}
		if !r.active {
			r.recent = nil
			return len(r.via) == 0
		}
		if r.lead != nil {
			m.scoutAlong(now, r.targets()[0], r.lead)
			r.lead = nil
		}
		if r.round < quickRounds && now >= r.roundAt {
			m.searchRound(now, r)
		}
		if r.round < quickRounds {
			next = min(next, r.roundAt)
		} else if longest == nil || r.roundAt < longest.roundAt {
			longest = r
		}
		return false
	})
	if longest != nil {
		at := max(longest.roundAt, m.deep.readyAt())
		if now >= at {
			m.searchRound(now, longest)
		}
		next = min(next, at)
	}
	return next
}

// targets picks the peers for a round. There are two, and they take turns,
// because one may be dead as well as cut off.
func (r *route) targets() []*peer {
	peers := slices.Clone(r.peers)
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(b.heardAt, a.heardAt) })
	first := 2 * r.round % len(peers)
	return append(peers[first:], peers[:first]...)[:min(2, len(peers))]
}

// scout returns a datagram that the peer will answer, or nil.
func (m *Mesh) scout(now mono.Time, p *peer) []byte {
	k := p.unusedKeys(now)
	switch {
	case k != nil && (p.current == nil || p.current.life != k.life) && p.route.round%2 == 1:
		return k.welcome
	case p.current != nil:
		return m.stray(now, p, flagScout)
	case m.startHello(now, p):
		return p.hello.datagram
	default:
		return nil
	}
}

func (m *Mesh) scoutAlong(now mono.Time, p *peer, via path) {
	if inner := m.scout(now, p); inner != nil {
		m.count[searchDatagramsSent]++
		m.transmit(p, via, inner)
	}
}

// relayIn returns the node of a core that relays for that origin in that turn.
// Everybody picks the same one, so that it can tell copies of a search apart.
func (m *Mesh) relayIn(core session.CoreID, origin session.NodeID, turn byte) session.NodeID {
	shards := m.topology.Core(core).Shards
	spread := int(origin.Core()) + origin.Shard().Index() + int(turn)
	shard := spread % len(shards)
	return core.Shard(shard).Node((spread/len(shards) + origin.Replica()) % len(shards[shard].Nodes))
}

func (m *Mesh) searchRound(now mono.Time, r *route) {
	if r.round > 0 && r.slow(now) {
		r.roundAt = now.Add(roundGaps[quickRounds-1])
		return
	}
	cores, unreached := m.scope(now, r)
	m.lastID = max(m.lastID+1, uint64(now))
	body := binary.BigEndian.AppendUint64(nil, m.salt+m.lastID)
	body = append(append(body, 0, byte(len(unreached))), unreached...)
	if len(cores) == len(m.others) && now.Sub(m.called) >= rollCallGap {
		m.called, m.calledBefore, body[8] = now, m.called, 1
	}
	targets := r.targets()
	for _, p := range targets {
		if len(r.via) > 0 {
			m.scoutAlong(now, p, nil)
		}
		inner := m.scout(now, p)
		if inner == nil || envelopeFixed+4*maxPath+len(body)+scoutHeader+len(inner) > udp.MaxPayload {
			continue
		}
		body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(body, uint32(p.id)), uint16(len(inner)))
		body = append(body, inner...)
		m.tryNeighbours(p, inner)
	}
	turn := byte(r.round)
	data := m.wrap(&envelope{kindSearch, turn, m.self, targets[0].id, nil}, body)
	for _, core := range cores {
		if core != r.core {
			m.count[searchDatagramsSent]++
			m.sendTo(m.relayIn(core, m.self, turn), data)
		}
	}
	r.round, r.roundAt = r.round+1, now.Add(roundGaps[min(r.round, len(roundGaps)-1)])
}

// scope returns the cores that a round is sent to and those that it is passed on to, and pays for it.
func (m *Mesh) scope(now mono.Time, r *route) (cores []session.CoreID, unreached []byte) {
	if r.round >= quickRounds {
		unreached, absent := m.unreached(now)
		present := len(m.others) - absent
		m.deep.spend(now, min(len(m.others)+present*(absent+2), m.deep.burst))
		return m.others, unreached
	}
	width, tokens := narrowRound, max(m.quick.tokens(now), 0)
	if r.round == 0 && tokens > quickReserve {
		width = wideRound
	}
	cores = m.sample(min(width, max(tokens, 2)))
	m.quick.spend(now, min(len(cores), tokens))
	return cores, nil
}

// tryNeighbours sends the scout along the present detour with each relay
// replaced by another replica: if a relay has died, the path is otherwise good.
func (m *Mesh) tryNeighbours(p *peer, inner []byte) {
	if len(p.route.via) == 0 || p.route.round >= quickRounds {
		return
	}
	via := slices.Clone(p.route.via)
	for range 2 {
		for i, relay := range via {
			via[i] = relay.Shard().Node((relay.Replica() + 1) % max(m.topology.Replicas(relay.Shard()), 1))
		}
		m.count[searchDatagramsSent]++
		m.transmit(p, via, inner)
	}
}

// sample returns up to n of the cores that may relay, at random but the hint first.
func (m *Mesh) sample(n int) []session.CoreID {
	cores := slices.Clone(m.others)
	m.rand.Shuffle(len(cores), func(i, j int) { cores[i], cores[j] = cores[j], cores[i] })
	if i := slices.Index(cores, m.hint); i > 0 {
		cores[0], cores[i] = cores[i], cores[0]
	}
	return cores[:min(n, len(cores))]
}

// unreached returns a bitmap, and the number, of the cores that missed the last
// roll call that they had time to answer. With no such roll call it is empty.
func (m *Mesh) unreached(now mono.Time) (bitmap []byte, count int) {
	called := m.called
	if now.Sub(called) < rollCallGap {
		called = m.calledBefore
	}
	if called == 0 || now.Sub(called) > rollCallLife {
		return nil, 0
	}
	bitmap = make([]byte, min(len(m.topology.Cores)/8+1, unreachedBytes))
	for _, core := range m.others {
		if m.present[core] < called {
			bitmap[int(core)/8%len(bitmap)] |= 1 << (core % 8)
			count++
		}
	}
	return bitmap, count
}

// takePresent notes an answer to a roll call, whose id says when it was made.
func (m *Mesh) takePresent(now mono.Time, e *envelope, body []byte) bool {
	if len(body) != 8 || e.target != m.self {
		return false
	}
	called := mono.Time(binary.BigEndian.Uint64(body) - m.salt)
	if called >= m.calledBefore && called <= now.Add(time.Millisecond) {
		m.present[e.origin.Core()] = max(m.present[e.origin.Core()], called)
	}
	return true
}
