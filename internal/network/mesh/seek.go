package mesh

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Likely detours are tried a few at a time, at gaps of a quarter of the time that this has gone on.
const (
	minSeekGap  = 100 * time.Millisecond
	maxLostGap  = time.Second      // while there is no route
	maxSeekGap  = 8 * time.Second  // while there is one
	seekAnewGap = 20 * time.Second // after so long, the likeliest come first again
)

// seeker goes through the likely detours to one peer. They are of two kinds. A near one is
// through a sibling of either end, and gets round a fault of one node's links. A far one
// is through a third core, and gets round a fault of all the links between two cores.
type seeker struct {
	near, far       int // how many of each have been gone through
	tries           int // of far ones, since there was last an alternate
	beganAt, nextAt mono.Time
}

// step reports whether it is time for another try, and if so schedules the next.
func (s *seeker) step(now mono.Time, maxGap time.Duration) bool {
	if now < s.nextAt {
		return false
	}
	if s.nextAt == 0 || now.Sub(s.nextAt) > seekAnewGap {
		*s = seeker{beganAt: now}
	}
	s.nextAt = now.Add(min(max(now.Sub(s.beganAt)/4, minSeekGap), maxGap))
	return true
}

// nextFar returns a detour through one of those cores, or nil. It passes over those that the
// table has, and those in the primary's core while there is another.
func (s *seeker) nextFar(c *chart, p *peer, cores []session.CoreID) path {
	s.tries++
	primary := p.table.primary
	if r := p.table.foreignRoute(); r != nil && p.up && s.tries%3 == 1 {
		return path{c.relayIn(r.via[0].Core(), p.id, 0)}
	}
	if p.up && primary.standsBy && p.table.alternate == nil && s.tries%3 == 0 {
		// Few cores seem to have a link, so settle for another node of the one that does.
		others := c.topology.Siblings(primary.via[0])
		if len(others) > 0 {
			return path{others[(s.tries/3-1)%len(others)]}
		}
	}
	for range 2 * len(cores) {
		core, turn := cores[s.far%len(cores)], s.far/len(cores)
		s.far++
		via := path{c.relayIn(core, p.id, turn)}
		r := p.table.find(via)
		fresh := r == nil || r.state == silent && s.far > len(cores)
		if fresh && (len(cores) == 1 || !p.up || !primary.via.crosses(core)) {
			return via
		}
	}
	return nil
}

// siblingsWays lists the ways to a peer that its siblings show to work: the path to each
// that answers, and the same path and on through that sibling. Some may be empty.
func (p *peer) siblingsWays() (ways []path) {
	for step := range len(p.shard.peers) {
		q := p.shard.peers[(p.id.Replica()+step)%len(p.shard.peers)]
		if q == nil || q == p || !q.answering || q.table.primary.poor() || q.table.echoed < p.table.troubleAt.Add(alibi) {
			continue
		}
		via := q.table.primary.via
		through := slices.Index(via, p.id)
		if through >= 0 {
			ways = append(ways, via[:through])
		} else {
			ways = append(ways, via, append(slices.Clone(via), q.id))
		}
	}
	return ways
}

// ownWay returns the path most likely to reach a peer: its primary's while that is live, or else a sibling's, or else the direct link.
func (p *peer) ownWay() path {
	if p.up {
		return p.table.primary.via
	}
	ways := p.siblingsWays()
	if len(ways) == 0 {
		return nil
	}
	return ways[0]
}

// nextNear returns a detour through a sibling, or nil. If the peer's own siblings
// answer, it is the way to one of them. If not, this node's links may be at fault.
// Frames take such a guess before it has answered, so none begins at a node that is lost.
func (s *seeker) nextNear(c *chart, p *peer, lost func(session.NodeID) bool) path {
	ways := p.siblingsWays()
	own, theirs := c.topology.Siblings(c.self), c.topology.Siblings(p.id)
	for i := range max(len(own), len(theirs)) {
		for _, ids := range [...][]session.NodeID{own, theirs} {
			if i < len(ids) {
				ways = append(ways, path{ids[i]})
			}
		}
	}
	ways = slices.DeleteFunc(ways, func(via path) bool { return len(via) == 0 || !c.allows(p.id, via) || lost(via[0]) })
	if len(ways) == 0 {
		return nil
	}
	// Every other try is of the likeliest, which changes as more is known.
	s.near++
	return ways[s.near/2*(1-s.near%2)%len(ways)]
}

// lost reports whether a node is a peer whose routes have all fallen silent.
func (m *Mesh) lost(id session.NodeID) bool { return m.peer(id) != nil && !m.Reachable(id) }

// seek tries more detours to a peer that needs them, and returns when it will again.
func (m *Mesh) seek(now mono.Time, p *peer) mono.Time {
	t := &p.table
	rescue := !p.up || now < p.busyUntil && t.primary.poor()
	lacking := p.thirdCores > 0 && p.answering && t.lacksAlternate(p.thirdCores)
	if now >= p.wantedUntil || !rescue && !lacking || p.up && (t.gate.state != open || t.primary.full() && !t.roomy()) {
		if t.alternate != nil {
			p.seeker.tries = 0
		}
		return mono.Never
	}
	if p.current == nil && now < t.troubleAt.Add(firstContact) {
		return t.troubleAt.Add(firstContact)
	}
	maxGap := maxSeekGap
	if !p.up {
		maxGap = maxLostGap
	}
	if !p.seeker.step(now, maxGap) {
		return p.seeker.nextAt
	}
	cores, others := m.chart.thirdCores(p.id)
	if rescue {
		cores = append(cores, others...)
		m.sound(now, p, p.seeker.nextNear(m.chart, p, m.lost))
	}
	m.sound(now, p, p.seeker.nextFar(m.chart, p, cores))
	if !p.up {
		m.suspect(now, p)
	}
	return p.seeker.nextAt
}

// sound tries a detour: as a route, or with a handshake if there are no keys yet.
func (m *Mesh) sound(now mono.Time, p *peer, via path) {
	switch {
	case via == nil:
	case p.current != nil:
		m.try(now, p, via)
	case p.hello != nil:
		m.courier.sendTraced(p.id, via, p.hello.datagram)
	}
}
