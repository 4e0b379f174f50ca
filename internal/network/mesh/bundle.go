package mesh

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Bundles wait for a handshake up to these limits. Then the oldest are dropped.
const (
	maxHeld = 32
	heldFor = 400 * time.Millisecond
)

// The bundles of one peer, in the order that they are sent. Routers may treat each class of traffic differently, so
// no datagram mixes two. Only reports and acks ride on voice.
const (
	forUrgent = iota // and for probes, and the reports and acks that have nothing to ride on
	forVoice
	forSecond // the frames that take the alternate
	forBulk
	forData
	bundleKinds
)

var bundleMarks = [bundleKinds]udp.Mark{udp.MarkSignalling, udp.MarkVoice, udp.MarkVoice, udp.MarkNone, udp.MarkNone}

// bundle is a datagram that is being filled.
type bundle struct {
	mark     udp.Mark
	size     int
	frames   int
	segments bool
	full     bool // more frames follow it at once
	run      run
	plain    [plainHeader + maxBody]byte
}

type heldBundle struct {
	at mono.Time
	bundle
}

func (b *bundle) fits(kind, size int) bool { return b.size+chunkSize(kind, size) <= maxBody }

// add adds a chunk that fits, and returns the room for its value.
func (b *bundle) add(kind, size int) []byte {
	start := len(appendChunkHeader(b.plain[:plainHeader+b.size], kind, size))
	b.size = start + size - plainHeader
	return b.plain[start : start+size : start+size]
}

// run is a bundle's full datagrams of one turn. They cross the kernel together only while they have one size: see udp.MaxPadding.
type run struct {
	at             mono.Time
	count, largest int
	size           int // the largest of the last turn's, or zero if it had too few for padding to be worth its bytes
}

// A run is worth padding from leastRun datagrams, and from leastRoomyRun where the bytes are to spare.
const leastRun, leastRoomyRun = 4, 2

// pad gives a bundle that is full the size of its run.
func (b *bundle) pad(now mono.Time, t *table) {
	r := &b.run
	if r.at != now {
		last := *r
		*r = (run{at: now})
		if last.count >= leastRun || last.count >= leastRoomyRun && t.sparesBytes(now) {
			r.size = last.largest
		}
	}
	r.count, r.largest = r.count+1, max(r.largest, min(b.size+chunkHeader, maxBody))
	if room := max(r.size, r.largest) - b.size - chunkHeader; r.size > 0 && room >= 0 && room <= udp.MaxPadding {
		clear(b.add(chunkPadding, room))
	}
}

func (b *bundle) clear() { b.size, b.frames, b.segments, b.full = 0, 0, false, false }

func (p *peer) bundle(kind int) *bundle {
	if p.bundles[kind] == nil {
		p.bundles[kind] = &bundle{mark: bundleMarks[kind]}
	}
	return p.bundles[kind]
}

func (p *peer) gathers(kind int) bool { return p.bundles[kind] != nil && p.bundles[kind].size > 0 }

// Carry returns room for one unreliable frame to another node, to be filled before the
// next call to the Mesh. Leg 0 takes the primary route. Leg 1 takes the alternate, or the
// primary if there is none or it is full, as far as the gate admits it. A frame longer
// than MaxFrame, or for a node that does not exist, is dropped and counted. It returns nil
// for a frame of leg 0 that the throttle sheds.
func (m *Mesh) Carry(now mono.Time, to session.NodeID, c session.Carriage, size int) []byte {
	p := m.peer(to)
	if p == nil || p.busyUntil < now.Add(busyFor) {
		p = m.want(now, to, wantedFor)
	}
	if p == nil || size > MaxFrame {
		m.count[framesDropped]++
		return slices.Grow(m.spare[:0], size)[:size]
	}
	p.busyUntil = now.Add(busyFor)
	if c.Copy {
		p.table.copiedAt = now
	}
	kind := forData
	if c.Voice {
		kind = forVoice
	}
	switch t := &p.table; {
	case c.Route == 0 && t.throttle != nil && !t.throttle.admit(now, c, size, p.room.level):
		m.count[framesThrottled]++
		return nil
	case c.Route == 0:
	case !t.gate.admit(now), t.crowdsOut(now):
		m.count[framesShed]++
		return m.spare[:size]
	default:
		apart := t.second(now) != nil && !t.gate.staysOnPrimary(now)
		if apart {
			kind = forSecond
		}
		if t.throttle != nil && (!apart || t.secondTwice()) {
			t.throttle.mixed += size
		}
	}
	b := p.bundle(kind)
	room := m.chunk(now, p, b, chunkFrame, size)
	b.frames++
	return room
}

// chunk adds a chunk to one of the peer's bundles and returns the room for its value.
func (m *Mesh) chunk(now mono.Time, p *peer, b *bundle, kind, size int) []byte {
	if !b.fits(kind, size) {
		b.full = kind == chunkFrame
		m.emit(now, p, b)
	}
	if b.size == 0 {
		m.touch(p)
	}
	return b.add(kind, size)
}

// emit sends one of the peer's bundles along its route, or holds it until there are keys.
func (m *Mesh) emit(now mono.Time, p *peer, b *bundle) {
	if p.current != nil && b == p.bundles[forVoice] && p.table.triesDirect(now) {
		m.transmitPadding(now, p, b)
	}
	if p.current != nil && b == p.bundles[forVoice] && b.frames > 0 && m.copiesDirect(now, p) {
		m.courier.send(p.id, nil, m.seal(now, p, class(m.markFor(now, p, p.table.direct(), b.mark)), flagStray, 0, b.plain[:plainHeader+b.size]))
	}
	switch {
	case p.current != nil && b == p.bundles[forSecond] && p.table.secondTwice():
		m.transmitTwice(now, p, b)
	case p.current != nil && b == p.bundles[forSecond]:
		m.transmit(now, p, cmp.Or(p.table.second(now), p.table.first()), b)
	case p.current != nil && m.transmitKept(now, p, b):
	case p.current != nil && b.frames == 0:
		m.transmit(now, p, cmp.Or(p.table.messageRoute(now), p.table.first()), b)
	case p.current != nil:
		m.transmit(now, p, p.table.first(), b)
	case b.frames > 0:
		if len(p.held) == maxHeld {
			m.count[framesDropped] += uint64(p.held[0].frames)
			p.held = p.held[1:]
		}
		p.held = append(p.held, heldBundle{now, *b})
		m.touch(p)
	}
	b.clear()
}

// copiesDirect reports whether frames that take a detour are to try the direct link too. Those between two edges are few, each is
// taken any number of times, and a call is silent until one comes. A stall is enough to put that link on probation for seconds.
func (m *Mesh) copiesDirect(now mono.Time, p *peer) bool {
	t, edges := &p.table, m.chart.topology
	return t.first() != t.direct() && edges.CoreOfEdge(p.id) != 0 && edges.CoreOfEdge(m.self) != 0 && !t.direct().wasThin(now)
}

// transmit sends a bundle, even an empty one, by a route. It adds a report if one is due and fits.
func (m *Mesh) transmit(now mono.Time, p *peer, r *route, b *bundle) {
	flags, bare := r.slot<<routeShift, b.size == 0
	switch {
	case r.pingDue && (bare || !r.needsBareProbe()):
		flags |= flagAnswer | flagPing
	case b.frames > 0 || b.segments:
		flags |= flagAnswer
	}
	if b.frames == 0 || now >= min(p.answerAt, p.alsoAt) || now.Sub(r.reportedAt) >= reportEvery && !p.table.cramped() {
		p.addReport(now, r, b, m.troubles(now), m.roomFor(now, p))
	}
	if b.full {
		b.pad(now, &p.table)
	}
	// A peer that has lost its keys, or its own route, can act only on a traced probe.
	traced := bare && r.pingDue && r.late(now) && (!p.answering || r.state != untried)
	mark := b.mark
	if bare {
		mark = udp.MarkControl
	}
	mark = m.useMark(now, p, r, mark, flags)
	sealed := m.seal(now, p, m.classFor(b, mark), flags, p.table.sent(now, r, flags), b.plain[:plainHeader+b.size])
	if traced {
		m.courier.sendTraced(p.id, r.via, sealed)
	} else {
		m.courier.send(p.id, r.via, sealed)
	}
	if b.frames > 0 {
		r.framesAt = now
		if !m.overloaded(now) {
			p.table.keepReserves(now, r)
		}
		m.count[framesSent] += uint64(b.frames)
		m.count[frameDatagramsSent]++
	}
	b.clear()
}

// transmitPadding sends a probe as large as a bundle by the direct link.
func (m *Mesh) transmitPadding(now mono.Time, p *peer, like *bundle) {
	padding, direct := bundle{mark: like.mark}, p.table.direct()
	padding.add(chunkPadding, max(like.size-chunkHeader, 0))
	direct.pingDue, direct.framesAt = true, now
	m.transmit(now, p, direct, &padding)
}

// transmitTwice sends one datagram of frames by the primary and by the alternate. The peer takes the first
// to arrive, so it can say nothing of either route, and both are probed.
func (m *Mesh) transmitTwice(now mono.Time, p *peer, b *bundle) {
	if b.full {
		b.pad(now, &p.table)
	}
	sealed := m.seal(now, p, class(m.markFor(now, p, p.table.primary, b.mark)), flagStray, 0, b.plain[:plainHeader+b.size])
	m.courier.send(p.id, p.table.primary.via, sealed)
	m.courier.send(p.id, p.table.alternate.via, sealed)
	p.table.keepReserves(now, nil)
	m.count[framesSent] += uint64(b.frames)
	m.count[frameDatagramsSent]++
}

func (p *peer) addReport(now mono.Time, r *route, b *bundle, flags byte, left room) {
	var buffer [maxRoutes*entrySize + roomSize]byte
	report := p.arrivals.appendReport(buffer[:0], now, flags)
	if len(report) > 0 {
		report = left.append(report)
		if !b.fits(chunkReport, len(report)) {
			return
		}
		copy(b.add(chunkReport, len(report)), report)
	}
	r.reportedAt = now
	if r == p.table.primary {
		p.answerAt = mono.Never
	} else if r == p.table.backup() {
		p.alsoAt = mono.Never
	}
}

// sendBundles sends what has gathered for a peer, and the reports and probes that are due. It returns when more will be.
func (m *Mesh) sendBundles(now mono.Time, p *peer) mono.Time {
	t, wanted := &p.table, now < p.wantedUntil
	patience := m.patienceWith(now, p)
	probeAt := func(r *route) mono.Time { return max(t.probeAt(r, wanted), r.testedAt().Add(patience)) }
	if p.current != nil {
		for i := range t.routes {
			r := &t.routes[i]
			r.pingDue = now >= probeAt(r) || p.questioned && r == t.primary
		}
		p.questioned = false
	}
	for kind, b := range p.bundles {
		if p.gathers(kind) {
			m.emit(now, p, b)
		}
	}
	if p.current == nil {
		return mono.Never
	}
	next := mono.Never
	for i := range t.routes {
		r := &t.routes[i]
		owesReport := r == t.primary && now >= p.answerAt || r == t.backup() && now >= p.alsoAt
		if r.pingDue || owesReport {
			m.transmit(now, p, r, p.bundle(forUrgent))
		}
		next = min(next, probeAt(r))
	}
	if now >= p.alsoAt {
		p.alsoAt = mono.Never // there is no second route
	}
	return min(next, p.answerAt, p.alsoAt)
}

// sendHeld sends the bundles that waited for keys, or returns when the oldest will have waited too long.
func (m *Mesh) sendHeld(now mono.Time, p *peer) mono.Time {
	if len(p.held) == 0 {
		return mono.Never
	}
	m.dropHeld(p, now.Add(-heldFor))
	if p.current == nil && len(p.held) > 0 {
		return p.held[0].at.Add(heldFor)
	}
	for i := range p.held {
		m.transmit(now, p, p.table.primary, &p.held[i].bundle)
	}
	p.held = nil
	return mono.Never
}

func (m *Mesh) dropHeld(p *peer, upTo mono.Time) {
	for len(p.held) > 0 && p.held[0].at <= upTo {
		m.count[framesDropped] += uint64(p.held[0].frames)
		p.held = p.held[1:]
	}
}

// unbundle acts on an authentic datagram that has not been seen before. The path is known only if it was traced.
func (m *Mesh) unbundle(now mono.Time, p *peer, c class, plain []byte, via path) {
	flags, s := plain[0], stamp(binary.BigEndian.Uint32(plain[1:]))
	if !m.hear(now, p, c, flags, s, binary.BigEndian.Uint16(plain[5:])) {
		m.count[replayed]++
		return
	}
	m.recordArrival(now, p, s)
	for body := plain[plainHeader:]; len(body) > 0; {
		kind, value, rest, ok := readChunk(body)
		if !ok || !m.takeChunk(now, p, s, kind, value) {
			m.count[malformed]++
			return
		}
		body = rest
	}
	if flags&flagStray == 0 {
		p.table.heard(now, int(flags>>routeShift), p.framesAt == now)
	}
	if flags&flagDoubt != 0 && !p.up {
		// It awaits an answer, so now is the time for a guess. The way back is wrong if a cut is one-way.
		m.try(now, p, via.reversed())
		m.try(now, p, p.ownWay())
	}
	if flags&flagScout != 0 {
		m.answerScout(now, p, s, via)
	}
}

// takeChunk reports whether the chunk was well formed.
func (m *Mesh) takeChunk(now mono.Time, p *peer, s stamp, kind int, value []byte) bool {
	switch {
	case kind == chunkFrame:
		p.framesAt = now
		m.handler.Frame(now, p.id, value)
		return true
	case kind == chunkPadding:
		return true
	case kind == chunkReport:
		return m.takeReport(now, p, s, p.takeRoom(now, s, value))
	case kind == chunkReached:
		return m.takeReached(now, p, value)
	case kind < chunkAck:
		return m.takeSegment(now, p, Lane(kind-chunkSegment), value)
	default:
		return m.takeAck(now, p, Lane(kind-chunkAck), value)
	}
}
