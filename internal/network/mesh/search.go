package mesh

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A search is the last resort, for a shard of which no replica answers by any route. It
// sends one sealed scout by many paths at once. The peer's replay window admits only the
// first copy, so the quickest path wins.
//
// The quick rounds go through one relay each. The deep rounds that follow are
// passed on from core to core, but only to cores that did not answer this node's
// last roll call: the others get the search at first hand. So the search for a
// core that is really dead costs a few datagrams per core, not one per pair.
//
// A call cannot wait for that. So one deep round goes early from a plane whose roll call
// has already shown that the fault is in its own links, and not at the far end.
var roundGaps = [...]time.Duration{
	40 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond,
	200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

const quickRounds = 3

// search is the state of the search for one shard.
type search struct {
	active    bool
	troubleAt mono.Time // when the first unanswered datagram left
	round     int
	roundAt   mono.Time
	// witness is the core through which the alternate went, or zero. It takes witnessTrip to answer.
	witness     session.CoreID
	witnessTrip time.Duration
}

// answersSince reports whether a replica has answered a datagram that left after then. One that is not
// ready leaves that to any sibling that was, since it may be on this side of a partition of its shard.
func (s *shard) answersSince(then mono.Time) bool {
	anyReady := slices.ContainsFunc(s.peers[:], func(p *peer) bool { return p != nil && p.ready })
	return slices.ContainsFunc(s.peers[:], func(p *peer) bool {
		return p != nil && p.answering && (p.ready || !anyReady) && p.table.echoed >= then
	})
}

// slow reports whether the shard is still heard, and has not long been deaf: more likely it is behind than cut off.
func (s *shard) slow(now mono.Time) bool {
	heard := func(p *peer) bool { return p != nil && now.Sub(p.table.directAt) < minSilence }
	return now.Sub(s.search.troubleAt) < time.Second && slices.ContainsFunc(s.peers[:], heard)
}

// targets picks the peers for a round. There are two, and they take turns,
// because one may be dead as well as cut off.
func (s *shard) targets(now mono.Time) []*peer {
	peers := slices.DeleteFunc(slices.Clone(s.peers[:]), func(p *peer) bool { return p == nil || now >= p.wantedUntil })
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(b.heardAt, a.heardAt) })
	first := 2 * s.search.round % max(len(peers), 1)
	return append(peers[first:], peers[:first]...)[:min(2, len(peers))]
}

// suspect starts a search for a lost peer's shard, unless another of its replicas answers.
func (m *Mesh) suspect(now mono.Time, p *peer) {
	s := p.shard
	if s.search.active || !m.chart.roams(p.id) || s.answersSince(p.table.troubleAt.Add(alibi)) {
		return
	}
	s.search = search{active: true, troubleAt: p.table.troubleAt, roundAt: now}
	if r := p.table.measuredRelay(); r != nil && now < p.busyUntil {
		s.search.witness, s.search.witnessTrip = r.via[0].Core(), 2*p.table.longerBy(r)+markEvery
	}
	if now >= p.busyUntil && p.current != nil {
		// No call is waiting, so the siblings have time to answer. Otherwise every plane
		// would search at once when one node of a home stalls, and swamp the rest of it.
		s.search.roundAt = now.Add(p.table.direct().roundTrip + minSilence)
	}
	for _, q := range s.peers {
		if q != nil && q.up && q.table.primary.overdueAt() <= now.Add(alibi) {
			s.search.roundAt = max(s.search.roundAt, q.table.primary.overdueAt()) // its next report will tell
		}
	}
	m.sought = append(m.sought, s)
}

// explore runs the rounds that are due, and returns when more are.
func (m *Mesh) explore(now mono.Time) mono.Time {
	if len(m.sought) == 0 {
		return mono.Never
	}
	next := mono.Never
	var longest *shard // of those that wait for a deep round
	m.sought = slices.DeleteFunc(m.sought, func(s *shard) bool {
		wanted := slices.ContainsFunc(s.peers[:], func(p *peer) bool { return p != nil && now < p.wantedUntil })
		s.search.active = wanted && !s.answersSince(s.search.troubleAt.Add(alibi))
		if !s.search.active {
			return true
		}
		if s.search.round < quickRounds && now >= s.search.roundAt {
			m.searchRound(now, s)
		}
		if s.search.round < quickRounds {
			next = min(next, s.search.roundAt)
		} else if longest == nil || s.search.roundAt < longest.search.roundAt {
			longest = s
		}
		return false
	})
	if longest != nil {
		at := max(longest.search.roundAt, m.flood.deep.readyAt())
		if now >= at {
			m.searchRound(now, longest)
		}
		next = min(next, at)
	}
	return next
}

func (m *Mesh) searchRound(now mono.Time, s *shard) {
	round := s.search.round
	if round > 1 && s.slow(now) {
		s.search.roundAt = now.Add(roundGaps[quickRounds-1])
		return
	}
	if round == 0 {
		m.count[searches]++
	}
	var scouts []byte
	targets := s.targets(now)
	for _, p := range targets {
		inner := m.scout(now, p)
		if inner != nil && len(scouts)+scoutHeader+len(inner) <= m.flood.room() {
			scouts = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(scouts, uint32(p.id)), uint16(len(inner)))
			scouts = append(scouts, inner...)
		}
	}
	if round < quickRounds && m.nearlyCutOff(now, &s.search) {
		m.flood.calledBefore, s.search.witness = m.flood.called, 0 // no more answers are waited for
		m.flood.start(now, targets[0].id, quickRounds, scouts)
	} else {
		m.flood.start(now, targets[0].id, round, scouts)
	}
	s.search.round, s.search.roundAt = round+1, now.Add(roundGaps[min(round, len(roundGaps)-1)])
}

// nearlyCutOff reports whether this is a plane that some planes still answer, but not most, nor the witness, though that has had the time.
func (m *Mesh) nearlyCutOff(now mono.Time, s *search) bool {
	f := m.flood
	missed := s.witness != 0 && f.called >= s.troubleAt && f.present[s.witness] < f.called && now.Sub(f.called) >= s.witnessTrip
	if !missed || !m.chart.flies(m.self) || m.overloaded(now) || now < f.deep.readyAt() {
		return false
	}
	present := 0
	for _, core := range f.planes {
		if core != m.self.Core() && f.present[core] >= f.called {
			present++
		}
	}
	return present > 0 && 2*present < len(f.planes)
}

// measuredRelay returns a route that stands by and has been timed, or nil.
func (t *table) measuredRelay() *route {
	for _, r := range [...]*route{t.primary, t.alternate} {
		if r != nil && r.standsBy && r.delay.started {
			return r
		}
	}
	return nil
}

// scout returns a datagram that the peer will answer, or nil.
func (m *Mesh) scout(now mono.Time, p *peer) []byte {
	k := p.unusedKeys(now)
	switch {
	case k != nil && (p.current == nil || p.current.life != k.life) && p.shard.search.round%2 == 1:
		return k.welcome
	case p.current != nil:
		return m.stray(now, p, flagScout)
	case m.startHello(now, p):
		return p.hello.datagram
	default:
		return nil
	}
}
