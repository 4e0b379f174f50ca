package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Links are cut between cores, so all of a core's nodes share one route: the
// detour that is found for one serves the replicas that frames would turn to.
// Each direction has its own route, which is what gets round a one-way cut.
const (
	// A route is cleared of suspicion by the echo of a datagram sent at least
	// alibi after the first that went unanswered.
	alibi = answerDelay + pingEvery
	// The frames of the last resendSpan, up to maxResend datagrams, are sent again
	// on a new path, so that each call is heard without waiting for its next frame.
	resendSpan = 25 * time.Millisecond
	maxResend  = 256
	// busyFor is how long after its last frame a route may have calls that wait for it.
	busyFor = time.Second
	// hopGuess is what a relay is assumed to add to a round trip, until measured.
	hopGuess = 50 * time.Millisecond

	// On a detour, the direct link is tried every trialEvery. It is taken again
	// when it has answered for trialSpan, with no gap above trialGap, and was no
	// more than trialSlack slower than the detour.
	trialEvery = 50 * time.Millisecond
	trialSpan  = 2 * time.Second
	trialGap   = 3 * trialEvery
	trialSlack = 20 * time.Millisecond
	// While it does not answer at all, it is tried less often.
	idleTrialEvery = 250 * time.Millisecond
)

// route is the way to one core, and what this node knows of that core.
type route struct {
	core   session.CoreID
	shards []*shard // by index; nil for those not talked to
	peers  []*peer

	via       path
	changedAt mono.Time
	guessed   bool      // via is the reverse of the peer's path, and has not been tried
	provedAt  mono.Time // when the latest datagram that was echoed left along via
	busyUntil mono.Time // until when it counts as carrying frames
	failed    bool      // a peer has been lost on the direct link

	search
	trialAt             mono.Time
	goodSince, goodUpTo mono.Time // the run of trials that were answered
}

// reached is the path by which a peer's scout last arrived.
type reached struct {
	at    mono.Time
	stamp uint32
	via   []byte // encoded
}

func (r *route) upPeer() *peer {
	for _, p := range r.peers {
		if p.up && p.vouches() {
			return p
		}
	}
	return nil
}

// vouches reports whether p's answers show that the route works. One that is not ready
// leaves that to any sibling that was, since it may be on this side of a partition of its shard.
func (p *peer) vouches() bool {
	return p.ready || !slices.ContainsFunc(p.route.peers, func(q *peer) bool { return q.ready })
}

// watch has explore look after a route.
func (m *Mesh) watch(r *route) {
	if !slices.Contains(m.troubled, r) {
		m.troubled = append(m.troubled, r)
	}
}

type sentBundle struct {
	at     mono.Time
	to     *peer
	sealed []byte
}

// remember keeps a datagram of frames that was sent along a route in doubt.
func (r *route) remember(now mono.Time, p *peer, sealed []byte) {
	var spare []byte
	for len(r.recent) == maxResend || len(r.recent) > 0 && now.Sub(r.recent[0].at) > resendSpan {
		spare, r.recent = r.recent[0].sealed, r.recent[1:]
	}
	r.recent = append(r.recent, sentBundle{now, p, append(spare[:0], sealed...)})
}

// adopt sends a core's traffic along a new path, on the word of one of its
// nodes. The round trip is zero if the path is a guess.
func (m *Mesh) adopt(now mono.Time, witness *peer, via path, roundTrip time.Duration) {
	r := witness.route
	if slices.Equal(via, r.via) {
		return
	}
	added := time.Duration(max(len(via)-len(r.via), 1)) * hopGuess
	r.via, r.changedAt, r.guessed = slices.Clone(via), now, roundTrip == 0
	r.goodSince, r.goodUpTo, r.trialAt = 0, 0, now.Add(trialEvery)
	for _, p := range r.peers {
		// The cut may have hidden a death, so those that were silent must speak before they are picked.
		if p != witness && p.up && p.marks.len > 0 && r.searching() {
			m.lose(now, p)
		}
		p.marks, p.doubted = queue[mono.Time]{}, false
		if r.guessed {
			p.expect(p.roundTrip + added)
		} else {
			p.expect(roundTrip)
		}
		if p.streams != nil {
			p.streams.forgetBase()
		}
		m.ping(p)
	}
	if !r.guessed {
		m.regain(witness)
	}
	m.choose(witness.shard)
	for _, b := range r.recent {
		m.transmit(b.to, r.via, b.sealed) // the replay window drops what did arrive
	}
	if len(via) > 0 {
		m.count[detoursTaken]++
		m.watch(r)
		m.share(r)
	}
}

// followBack takes the reverse of a path that a peer's datagram came by, if the
// route to the peer has evidently failed. That saves a round trip on waiting for
// this node's own search, which goes on: after a one-way cut the guess may be wrong.
func (m *Mesh) followBack(now mono.Time, p *peer, via path) {
	r := p.route
	if now.Sub(r.changedAt) < p.roundTrip+lostAfter {
		return
	}
	if !r.searching() {
		if p.up && now < p.silentAt(doubtAfter) || r.provedAt >= p.silentSince(now).Add(alibi) {
			return
		}
		m.suspect(now, p)
	}
	if r.changedAt <= r.troubleAt.Add(alibi) { // one guess for each search
		m.adopt(now, p, via.reversed(), 0)
	}
}

// stray seals a datagram to be sent off the route. It says how the peer's last scout arrived, if that was lately.
func (m *Mesh) stray(now mono.Time, p *peer, flags byte) []byte {
	plain := m.spare[:stampsSize]
	if r, held := &p.reached, now.Sub(p.reached.at); r.via != nil && held < maxRoundTrip {
		plain = binary.BigEndian.AppendUint32(appendChunkHeader(plain, chunkReached, reachedHeader+len(r.via)), r.stamp)
		plain = append(binary.BigEndian.AppendUint16(plain, uint16(held/heldUnit)), r.via...)
	}
	return m.seal(now, p, flagStray|flags, plain)
}

// answerScout tells a peer which way its scout came, both back that way and along the route.
func (m *Mesh) answerScout(now mono.Time, p *peer, stamp uint32, via path) {
	p.reached = reached{now, stamp, via.appendTo(p.reached.via[:0])}
	answer, back := m.stray(now, p, 0), via.reversed()
	m.transmit(p, back, answer)
	if !slices.Equal(back, p.route.via) {
		m.transmit(p, p.route.via, answer)
	}
}

// takeReached learns that one of this node's scouts got through.
func (m *Mesh) takeReached(now mono.Time, p *peer, value []byte) bool {
	if len(value) < reachedHeader {
		return false
	}
	via, _, ok := readPath(nil, value[reachedHeader:])
	r, left := p.route, timeOf(now, binary.BigEndian.Uint32(value))
	if !ok || len(via) > 0 && !m.mayDetour(m.self.Core(), r.core) {
		return false
	}
	roundTrip := max(now.Sub(left)-time.Duration(binary.BigEndian.Uint16(value[4:]))*heldUnit, 1)
	switch {
	case now.Sub(left) > maxRoundTrip:
	case r.searching() && left >= r.startedAt && (r.guessed || left > r.changedAt):
		m.adopt(now, p, via, roundTrip)
		r.guessed = false
	case p.up && len(via) == 0 && len(r.via) > 0 && left > r.goodUpTo && roundTrip <= p.roundTrip+trialSlack:
		if left.Sub(r.goodUpTo) > trialGap+trialEvery/2 {
			r.goodSince, r.trialAt = left, now
		}
		r.goodUpTo = left
		if span := left.Sub(r.goodSince); span >= trialSpan || !r.failed && span >= trialGap {
			m.adopt(now, p, nil, roundTrip)
		}
	}
	return true
}

// tryDirect sends a scout over the direct link if it is time, and returns when it next is.
func (m *Mesh) tryDirect(now mono.Time, r *route) mono.Time {
	if now < r.trialAt {
		return r.trialAt
	}
	r.trialAt = now.Add(trialEvery)
	if now.Sub(r.goodUpTo) > time.Second {
		r.trialAt = now.Add(idleTrialEvery)
	}
	if p := r.upPeer(); p != nil {
		m.transmit(p, nil, m.stray(now, p, flagScout))
	}
	return r.trialAt
}
