package mesh

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"baton/internal/base/mono"
)

// Every sealed datagram has a stamp, the sender's clock, and echoes the latest
// stamp that it has heard. An echo proves both directions at once, so traffic is
// its own probe. A peer is lost when several datagrams, spread over time, have
// all gone without an echo; one loss is never enough.
const (
	answerDelay = 15 * time.Millisecond // an echo waits this long for a datagram to ride on
	markEvery   = 5 * time.Millisecond  // datagrams closer together count as one
	pingEvery   = 10 * time.Millisecond // while too few are unanswered to judge by
	marksToLose = 3
	doubtAfter  = 35 * time.Millisecond            // past the round trip, from the first unanswered datagram: a search starts
	lostAfter   = 55 * time.Millisecond            // likewise: frames turn to another replica
	overdue     = answerDelay + 5*time.Millisecond // past the round trip, for any one datagram
	maxMarks    = 64

	quietProbe = 500 * time.Millisecond // rounded up to probeTick, so that an idle node wakes seldom
	probeTick  = 250 * time.Millisecond
	// A lost peer is probed at an eighth of the time that it has been lost, within these bounds.
	minLostProbe = 25 * time.Millisecond
	maxLostProbe = 250 * time.Millisecond
	// unprobedFor is how long a peer that only the other side wants counts as up without a word.
	unprobedFor = 1500 * time.Millisecond
	// firstContact is how long a new peer may take to answer before a detour is sought.
	firstContact = 120 * time.Millisecond
	// maxRoundTrip is the age beyond which an answer proves nothing.
	maxRoundTrip = 3 * time.Second

	// staleAfter is how long after a later datagram one may still be accepted.
	staleAfter = time.Second

	stampUnit = time.Microsecond
	heldUnit  = 64 * time.Microsecond
	noEcho    = math.MaxUint16
)

// liveness is whether a peer hears this node and is heard.
type liveness struct {
	up, ready bool
	pingDue   bool
	echoing   bool // stamp is valid
	excused   bool // this silence has already been put down to a stall of this process
	doubted   bool // and has already started a search
	awaited   bool // it is new, and no search has been started for it

	stamp     uint32    // the latest of the peer's
	stampAt   mono.Time // when that arrived
	heardAt   mono.Time
	directAt  mono.Time // when it was last heard with no relay
	answerAt  mono.Time // when an echo must leave
	askedAt   mono.Time // when the last datagram that expects an echo left
	echoed    mono.Time // when the latest datagram that was echoed left
	lostAt    mono.Time // if not up: when the first unanswered datagram left
	graceEnds mono.Time

	roundTrip, lastSample time.Duration
	marks                 queue[mono.Time] // when unanswered datagrams left
}

func newLiveness(now mono.Time) liveness {
	return liveness{awaited: true, lostAt: now, answerAt: mono.Never}
}

func stampOf(t mono.Time) uint32 { return uint32(t / mono.Time(stampUnit)) }

// timeOf returns the end of the moment that one of this node's past stamps names.
func timeOf(now mono.Time, stamp uint32) mono.Time {
	unit := mono.Time(stampUnit)
	return min((now/unit-mono.Time(stampOf(now)-stamp)+1)*unit-1, now)
}

// putStamps fills in the head of a sealed datagram.
func (l *liveness) putStamps(b []byte, now mono.Time, flags byte) {
	held := noEcho
	if l.echoing {
		held = int(min(now.Sub(l.stampAt)/heldUnit, noEcho))
	}
	b[0] = flags
	binary.BigEndian.PutUint32(b[1:], stampOf(now))
	binary.BigEndian.PutUint32(b[5:], l.stamp)
	binary.BigEndian.PutUint16(b[9:], uint16(held))
}

// sent notes a datagram that left along the route.
func (l *liveness) sent(now mono.Time, flags byte) {
	l.answerAt, l.pingDue = mono.Never, false
	if flags&flagAnswer == 0 {
		return
	}
	l.askedAt = now
	if l.marks.len == maxMarks && !l.up {
		l.marks.pop()
	}
	if n := l.marks.len; n == 0 || n < maxMarks && (flags&flagPing != 0 || now.Sub(*l.marks.at(n - 1)) >= markEvery) {
		l.marks.push(now)
	}
}

// expect replaces the round trip with a guess, until the next sample.
func (l *liveness) expect(roundTrip time.Duration) {
	l.roundTrip, l.lastSample = roundTrip, 0
}

func (m *Mesh) ping(p *peer) {
	p.pingDue = true
	m.touch(p)
}

// hear notes an authentic datagram. It returns false for one so late that
// somebody must have held it back.
func (m *Mesh) hear(now mono.Time, p *peer, flags byte, stamp uint32) bool {
	// Stamps wrap, so they are compared only while the last is recent.
	if behind, since := int32(p.stamp-stamp), now.Sub(p.stampAt); p.echoing && behind > 0 && since < wantedFor {
		return time.Duration(behind)*stampUnit+since < staleAfter
	}
	p.heardAt = now
	if ready := flags&flagReady != 0; ready != p.ready {
		p.ready = ready
		m.choose(p.shard)
	}
	if flags&flagDoubt != 0 {
		m.want(now, p.id, visitFor)
		if p.up && p.marks.len < marksToLose && now.Sub(p.askedAt) >= pingEvery {
			m.ping(p)
		}
	}
	if flags&flagStray != 0 {
		return true
	}
	p.stamp, p.stampAt, p.echoing = stamp, now, true
	switch {
	case flags&flagPing != 0:
		p.answerAt = now
	case flags&flagAnswer != 0:
		p.answerAt = min(p.answerAt, now.Add(answerDelay))
	}
	m.wake(p, p.answerAt)
	return true
}

// takeEcho notes that the peer heard a stamp, and held it that long before answering.
func (m *Mesh) takeEcho(now mono.Time, p *peer, echo uint32, held uint16) {
	left := timeOf(now, echo)
	if held == noEcho || left <= p.echoed || now.Sub(left) > maxRoundTrip {
		return
	}
	p.echoed, p.excused, p.doubted = left, false, false
	for p.marks.len > 0 && *p.marks.at(0) <= left {
		p.marks.pop()
	}
	if p.marks.len == 0 {
		m.touch(p) // to put its timers back
	}
	if left >= p.route.changedAt {
		// One slow answer is a hiccup; two are a slower link.
		sample := max(now.Sub(left)-time.Duration(held)*heldUnit, 1)
		p.roundTrip, p.lastSample = min(sample, cmp.Or(p.lastSample, sample)), sample
		if p.vouches() {
			p.route.provedAt = max(p.route.provedAt, left)
		}
		if p.streams != nil {
			p.streams.sample(now, sample)
		}
	}
	if !p.up && left >= p.lostAt && !p.route.searching() {
		m.regain(p)
	}
}

func (m *Mesh) regain(p *peer) {
	p.up, p.awaited, p.doubted = true, false, false
	m.choose(p.shard)
	m.ping(p)
}

// probeAt returns when the peer should be pinged, if nothing else is sent to it first.
func (l *liveness) probeAt(wanted bool) mono.Time {
	switch {
	case l.up && l.marks.len >= marksToLose:
		return mono.Never
	case l.up && l.marks.len > 0:
		return max(l.marks.at(0).Add(l.roundTrip+overdue), l.marks.at(l.marks.len-1).Add(pingEvery))
	case !wanted:
		return mono.Never
	case l.up:
		tick := mono.Time(probeTick)
		return (max(l.echoed, l.askedAt).Add(quietProbe)/tick + 1) * tick
	default:
		return l.askedAt.Add(min(max(l.askedAt.Sub(l.lostAt)/8, minLostProbe), maxLostProbe))
	}
}

// silentAt returns when enough datagrams will have gone unanswered, the first of them for that long past its round trip.
func (l *liveness) silentAt(margin time.Duration) mono.Time {
	if l.marks.len < marksToLose {
		return mono.Never
	}
	return max(l.marks.at(0).Add(margin), l.marks.at(marksToLose-1).Add(overdue)).Add(l.roundTrip)
}

// verdictAt returns when the peer will next be judged, if it stays silent.
func (l *liveness) verdictAt() mono.Time {
	switch {
	case l.awaited:
		return l.lostAt.Add(firstContact)
	case !l.up:
		return mono.Never
	case l.marks.len == 0:
		return max(l.heardAt.Add(unprobedFor), l.graceEnds)
	case !l.doubted:
		return max(l.silentAt(doubtAfter), l.graceEnds)
	default:
		return max(l.silentAt(lostAfter), l.graceEnds)
	}
}

// judge first doubts the way to a peer that is silent, and then gives the peer up.
func (m *Mesh) judge(now mono.Time, p *peer) {
	if now < p.verdictAt() {
		return
	}
	if p.up && !p.excused && now.Sub(m.stalledUntil) < stallSlack && m.stalledFor > 0 {
		// Its answers may be waiting unread, or it may have stalled with this process.
		p.excused, p.graceEnds = true, now.Add(min(m.stalledFor, p.roundTrip+overdue))
		m.ping(p)
		return
	}
	p.awaited, p.doubted = false, true
	if p.up && now >= p.verdictAt() {
		m.lose(now, p)
	}
	if now < p.wantedUntil {
		m.suspect(now, p)
	}
}

// silentSince returns when the first datagram that is still unanswered left.
func (l *liveness) silentSince(now mono.Time) mono.Time {
	switch {
	case !l.up:
		return l.lostAt
	case l.marks.len > 0:
		return *l.marks.at(0)
	default:
		return now
	}
}

func (m *Mesh) lose(now mono.Time, p *peer) {
	p.lostAt, p.up = p.silentSince(now), false
	p.expect(p.roundTrip)
	m.count[peersLost]++
	m.choose(p.shard)
}
