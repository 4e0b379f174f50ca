package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
)

const (
	// unprobedFor is how long a peer that only the other side wants counts as up without a word.
	unprobedFor = 1500 * time.Millisecond
	// staleAfter is how long after a later datagram of its class one may still be accepted, and overtakenFor after one of any class.
	staleAfter, overtakenFor = time.Second, 10 * time.Second
	// busyFor is how long after its last frame a peer may have calls that wait for it.
	busyFor = time.Second
	// strandedAfter is longer than a shard's replicas go without a word.
	strandedAfter = 120 * time.Millisecond
	// doubtedFor is how long a peer that was given up may only have stalled.
	doubtedFor = 500 * time.Millisecond

	reachedHeader = 6
)

// liveness is what a peer has said of itself, and what it is owed.
type liveness struct {
	ready      bool
	lagging    bool     // see Mesh.lags
	leftAsSlow bool     // that is why: see Mesh.isLeftAsSlow
	latest     sighting // of all the peer's datagrams
	latestBy   [classes]sighting
	heardAt    mono.Time
	// doubtedUntil is when a peer that was given up counts as down, unless it has answered.
	doubtedUntil mono.Time

	arrivals  arrivals
	overtakes bool // it is in Mesh.overtakers
	// When a report must leave by the primary, and by the alternate. The second is for a peer that sends frames or
	// doubts: if the way back is cut, it must not take its own detours for silent.
	answerAt, alsoAt mono.Time
	framesAt         mono.Time // when it last sent a frame

	questioned bool // its primary is to be pinged in its next turn
	excused    bool // this silence has already been put down to a stall of this process
	graceEnds  mono.Time
}

// sighting is the latest stamp of some datagrams, and when it arrived.
type sighting struct {
	seen  bool
	stamp stamp
	at    mono.Time
}

// take reports whether a stamp is the latest, or else whether it has come as late as limit. Stamps wrap, so they are compared only while the last is recent.
func (g *sighting) take(now mono.Time, s stamp, limit time.Duration) (latest, tooLate bool) {
	behind, since := g.stamp.sub(s), now.Sub(g.at)
	if !g.seen || behind <= 0 || since >= wantedFor {
		*g = sighting{true, s, now}
		return true, false
	}
	return false, behind+since >= limit
}

// hear notes the head of an authentic datagram. It returns false for one so late that
// somebody must have held it back.
func (m *Mesh) hear(now mono.Time, p *peer, c class, flags byte, s stamp, number uint16) bool {
	_, stale := p.latestBy[c.index()].take(now, s, staleAfter)
	latest, overtaken := p.latest.take(now, s, overtakenFor)
	if stale || overtaken {
		return false
	}
	if latest {
		if now.Sub(p.heardAt) > unprobedFor {
			p.seeker = seeker{} // it is back, so the likeliest detours are worth trying again
			m.touch(p)
		}
		p.heardAt = now
		ready := flags&flagReady != 0
		if ready != p.ready {
			p.ready = ready
			m.choose(p.shard)
		}
	}
	if flags&flagDoubt != 0 {
		m.want(now, p.id, visitFor)
		r := p.table.primary
		if r.state == live && r.marks.len < marksToLose && now.Sub(r.askedAt) >= pingEvery {
			m.ping(p)
		}
	}
	p.arrivals[flags>>routeShift].markAt[markIndex(c.mark())] = now
	if flags&flagStray == 0 {
		m.noteInOrder(now, p, head{flags, s, number, m.arrivedAt})
	}
	return true
}

// noteArrival puts a datagram in the next report, and has that sent if it is asked for.
func (m *Mesh) noteArrival(now mono.Time, p *peer, h head) {
	route, flags := int(h.flags>>routeShift), h.flags
	p.arrivals.note(now, h.arrivedAt, route, h.stamp, h.number)
	if flags&flagAnswer == 0 {
		return
	}
	due := now.Add(answerDelay)
	if flags&flagPing != 0 {
		due = now
	}
	p.answerAt = min(p.answerAt, due)
	if flags&flagDoubt != 0 || route != 0 && now.Sub(p.framesAt) < busyFor {
		p.alsoAt = min(p.alsoAt, due)
	}
	m.wake(p, min(p.answerAt, p.alsoAt))
}

func (m *Mesh) ping(p *peer) {
	p.table.primary.pingDue = true
	m.touch(p)
}

// takeReport learns how this node's routes to a peer are doing.
func (m *Mesh) takeReport(now mono.Time, p *peer, reported stamp, value []byte) bool {
	if len(value)%entrySize != 0 {
		return false
	}
	news := false
	for b := range slices.Chunk(value, entrySize) {
		e := readEntry(b)
		if m.heldFor != nil {
			e.heldHere = m.heldFor(e.stamp.time(now).Add(-stampUnit + 1)) // the start of its moment
		}
		if e.spilled {
			p.table.gate.warnedAt = now
		}
		if e.flooded && p.id.Shard() == m.self.Shard() {
			m.siblingFloodedAt = now
		}
		if !p.table.take(now, e, reported) {
			continue
		}
		news = true
		if p.streams != nil && e.route == int(p.table.primary.slot) {
			waited := now.Sub(m.arrivedAt) // for this node, which sending less would not shorten
			p.streams.noteUnread(waited+e.held, p.table.primary)
			trip := p.table.primary.lastSample - waited - e.heldHere
			if m.chart.topology.CoreOfEdge(p.id) != 0 {
				trip = p.streams.withoutWayBack(trip, e.oneWay(reported))
			}
			p.streams.sample(now, max(trip, 1))
		}
	}
	if news {
		p.excused = false
		m.steer(now, p)
		m.touch(p) // to put its timers back
	}
	return true
}

// verdictAt returns when the peer will next be judged, if it stays silent.
func (p *peer) verdictAt(now mono.Time, patience time.Duration) mono.Time {
	at := min(p.table.verdictAt(now), p.unheardAt())
	if at == mono.Never {
		return at
	}
	return max(at.Add(patience), p.graceEnds)
}

// unheardAt returns when a peer that is asked nothing will have said nothing for too long.
func (p *peer) unheardAt() mono.Time {
	if !p.up || p.table.primary.marks.len > 0 {
		return mono.Never
	}
	return p.heardAt.Add(unprobedFor)
}

// judge gives up the routes to a peer that have fallen silent.
func (m *Mesh) judge(now mono.Time, p *peer) {
	if now < p.verdictAt(now, m.patienceWith(now, p)) {
		return
	}
	if p.up && !p.excused && now.Sub(m.stalledUntil) < p.table.primary.roundTrip+silentAfter && m.stalledFor > 0 {
		// Its answers may be waiting unread, or it may have stalled with this process.
		p.excused, p.graceEnds = true, now.Add(min(m.stalledFor, p.table.primary.roundTrip+silentAfter))
		m.ping(p)
		return
	}
	p.table.judge(now, now >= p.unheardAt())
	m.steer(now, p)
}

// steer chooses a peer's routes anew, and acts on whatever has changed.
func (m *Mesh) steer(now mono.Time, p *peer) {
	t := &p.table
	old, hadAlternate := t.primary, t.alternate != nil
	t.gate.warnedAt = max(t.gate.warnedAt, m.spilledAt)
	t.steer(now)
	m.recordSteering(now, p, old)
	ofLink := !m.endsAreSlow(p) // or its troubles are no warning for the ways to other peers
	if t.throttle != nil && ofLink {
		m.shareFlood(&t.throttle.overflow)
	}
	if t.spills() && ofLink {
		m.spilledAt = now
	}
	if hadAlternate && t.alternate == nil && t.up() {
		p.seeker = seeker{}
	}
	if t.primary != old {
		m.salvageFrom(now, p, old)
	}
	if t.primary != old && p.streams != nil {
		p.streams.changeRoute(now, old, t.primary)
		if old != t.direct() && !t.answers(old) { // its relay may be dead, and behind a long queue the timeout outlasts a leader's patience
			p.streams.out[Urgent].findLosses(now, 0, mono.Never)
		}
	}
	if t.detoured() && !p.detoured {
		m.count[detoursTaken]++
	}
	p.detoured = t.detoured()
	failed := p.answering && !t.answering()
	if (failed || t.primary != old && old.state != live) && now < p.wantedUntil {
		m.warnSiblings(now, p)
	}
	if p.up == t.up() && p.answering == t.answering() && (!p.ready || p.lagging == m.lags(p) && p.leftAsSlow == m.isLeftAsSlow(p)) {
		return
	}
	if p.up && !t.up() {
		m.count[peersLost]++
		p.doubtedUntil = now.Add(doubtedFor)
	}
	if failed {
		p.seeker = seeker{}
	}
	found := !p.answering && t.answering()
	p.up, p.answering = t.up(), t.answering()
	if found {
		m.lendToLostSiblings(now, p, t.primary.via)
	}
	if failed && now < p.busyUntil && !m.overloaded(now) {
		m.suspect(now, p)
	}
	m.choose(p.shard)
	m.touch(p)
}

// warnSiblings tests the replicas that frames turn to when p fails, since they may be just as cut.
func (m *Mesh) warnSiblings(now mono.Time, p *peer) {
	via, since := p.table.first().via, p.table.troubleAt.Add(alibi)
	for _, q := range p.shard.peers {
		if q == nil || q == p || !q.up || q.table.primary.echoed >= since {
			continue
		}
		q.table.pingLive(now)
		m.touch(q)
		// One that answers by a detour has already found its own way, unless that may cross a cut which p's does not.
		settled := q.answering && q.table.primary != q.table.direct() && (!p.table.first().standsBy || !m.sharesCuts(q))
		// With no alternate the detour is a guess, whose relay may have died with p. It displaces no route that has outlasted p's.
		outlasted := p.thirdCores == 0 && p.table.first().state == untried && q.table.primary.echoed >= p.table.troubleAt
		if !settled && !outlasted && p.table.direct().state == silent && now.Sub(since) < maxRoundTrip {
			m.lend(now, q, now.Add(-markEvery), via)
		}
	}
}

// sharesCuts reports whether a peer's primary is a detour that a cut of the direct link is likely to take too, as a plane's through another ground core is.
func (m *Mesh) sharesCuts(p *peer) bool {
	r := p.table.primary
	return !r.standsBy && !r.via.crosses(m.self.Core()) && !r.via.crosses(p.id.Core())
}

// lendToLostSiblings passes on a path that has just reached p, to the replicas that frames are waiting for.
func (m *Mesh) lendToLostSiblings(now mono.Time, p *peer, via path) {
	for _, q := range p.shard.peers {
		if q != nil && !q.up && now < q.busyUntil {
			m.lend(now, q, q.table.troubleAt, via)
		}
	}
}

// lend has a peer use another's detour, until one of its own routes answers a datagram sent since then.
func (m *Mesh) lend(now mono.Time, p *peer, since mono.Time, via path) {
	if len(via) > 0 && p.current != nil && m.chart.allows(p.id, via) {
		p.table.borrow(now, since, via, m.chart.standing(p.id, via))
		m.touch(p)
	}
}

// reached is the path by which a peer's scout last arrived.
type reached struct {
	at    mono.Time
	stamp stamp
	via   []byte // encoded
}

// stray seals a datagram to be sent off the routes. It says how the peer's last scout arrived, if that was lately.
func (m *Mesh) stray(now mono.Time, p *peer, flags byte) []byte {
	plain := m.spare[:plainHeader]
	r, held := &p.reached, now.Sub(p.reached.at)
	if r.via != nil && held < maxRoundTrip {
		plain = binary.BigEndian.AppendUint32(appendChunkHeader(plain, chunkReached, reachedHeader+len(r.via)), uint32(r.stamp))
		plain = append(binary.BigEndian.AppendUint16(plain, uint16(held/heldUnit)), r.via...)
	}
	return m.seal(now, p, class(m.markFor(now, p, p.table.direct(), udp.MarkControl)), flagStray|flags, 0, plain)
}

// answerScout tells a peer which way its scout came, both back that way and by this node's own.
func (m *Mesh) answerScout(now mono.Time, p *peer, s stamp, via path) {
	p.reached = reached{now, s, via.appendTo(p.reached.via[:0])}
	answer, back := m.stray(now, p, 0), via.reversed()
	m.courier.sendTraced(p.id, back, answer)
	if len(back) > 1 && !p.answering { // no guess would find so long a way, and frames may be going to any of the replicas
		m.lendToLostSiblings(now, p, back)
	}
	own := p.ownWay()
	if !slices.Equal(back, own) {
		m.courier.sendTraced(p.id, own, answer)
	}
}

// takeReached learns that one of this node's scouts got through.
func (m *Mesh) takeReached(now mono.Time, p *peer, value []byte) bool {
	if len(value) < reachedHeader {
		return false
	}
	via, _, ok := readPath(nil, value[reachedHeader:])
	if ok && slices.ContainsFunc(via, m.chart.lacks) { // the frames behind this chunk are still good
		return true
	}
	if !ok || !m.chart.allows(p.id, via) {
		return false
	}
	left := stamp(binary.BigEndian.Uint32(value)).time(now)
	if left < p.table.troubleAt || now.Sub(left) > maxRoundTrip {
		return true
	}
	if p.answering {
		if s := p.shard; !s.answersSince(s.search.troubleAt.Add(alibi)) { // it has only not been judged yet
			m.lendToLostSiblings(now, p, via)
		}
		return true
	}
	held := time.Duration(binary.BigEndian.Uint16(value[4:])) * heldUnit
	m.prove(now, p, left, via, max(now.Sub(left)-held, 1))
	return true
}

// prove takes a path that has been seen to work as a route to p. The other peers that are lost try it too.
func (m *Mesh) prove(now mono.Time, p *peer, left mono.Time, via path, roundTrip time.Duration) {
	p.table.prove(now, left, via, m.chart.standing(p.id, via), roundTrip)
	m.steer(now, p)
	m.touch(p)
	if len(via) == 0 {
		return
	}
	for _, q := range m.peers {
		if !q.answering && now < q.wantedUntil && (q.shard == p.shard || q.shard.search.active) {
			m.lend(now, q, left, via)
		}
	}
}

// try has a detour to a peer measured.
func (m *Mesh) try(now mono.Time, p *peer, via path) {
	if len(via) > 0 && p.current != nil && m.chart.allows(p.id, via) {
		p.table.try(now, via, m.chart.standing(p.id, via))
		m.steer(now, p)
		m.touch(p)
	}
}

// strandedFrom reports whether p is a gateway, and this node is cut off with its site: frames wait for another core that does not
// answer, and nothing is heard from a sibling or from beyond the site. A gateway relays for nobody, so the downlink
// that it sent here would be lost until the forwarding lease ended.
func (m *Mesh) strandedFrom(now mono.Time, p *peer) bool {
	c := m.chart
	if len(m.sought) == 0 || !c.is(p.id, federation.Gateway) {
		return false
	}
	site, waiting := c.topology.Site(m.self), false
	for _, q := range m.peers {
		switch {
		case c.is(q.id, federation.Gateway):
		case now.Sub(q.heardAt) < strandedAfter && (q.id.Shard() == m.self.Shard() || c.topology.Site(q.id) != site):
			return false
		case !q.answering && now < q.busyUntil && q.id.Core() != m.self.Core():
			waiting = true
		}
	}
	return waiting && c.topology.Replicas(m.self.Shard()) > 1
}
