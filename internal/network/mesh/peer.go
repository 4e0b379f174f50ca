package mesh

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// A peer is probed for wantedFor after its last use, which spans a
	// satellite's pass. After that it is kept until it has been silent for keptFor.
	wantedFor = 10 * time.Minute
	keptFor   = 30 * time.Second
	// visitFor is how long a peer is probed because it tried to make contact.
	visitFor = 3 * time.Second
	// warmEvery is how often use of a shard is passed on to its peers.
	warmEvery = 10 * time.Second
	// Among replicas that are all unusable, those heard within guessSpan of the latest count as equally alive.
	guessSpan = 60 * time.Millisecond
)

// peer is another node that this one talks to.
type peer struct {
	id    session.NodeID
	slot  int // in Mesh.peers
	shard *shard

	// What the table said when it was last steered.
	up, answering, detoured bool
	thirdCores              int // that could hold a standing alternate

	recorded recorded

	wantedUntil, busyUntil mono.Time
	liveness
	keyring
	table   table
	seeker  seeker
	streams *streams // nil until there is a message either way
	reached reached
	room    room   // as it last said
	half    []byte // the first part of a datagram that was split for a long path

	held    []heldBundle
	salvage salvage
	bundles [bundleKinds]*bundle // each is nil until it is needed
}

// shard caches the choice among one shard's replicas.
type shard struct {
	id        session.ShardID
	replicas  int
	warmUntil mono.Time
	choice    [federation.MaxReplicas]session.NodeID // by preferred replica
	peers     [federation.MaxReplicas]*peer
	search    search
	joined    uint8 // a bit for each replica that has ever been up and ready
}

func (m *Mesh) shard(id session.ShardID) *shard {
	core := int(id.Core())
	if core < len(m.shards) && id.Index() < len(m.shards[core]) {
		return m.shards[core][id.Index()]
	}
	return nil
}

// peer is asked several times for each frame.
func (m *Mesh) peer(id session.NodeID) *peer {
	if p := m.recent[recentPlace(id)]; p != nil && p.id == id {
		return p
	}
	return m.findPeer(id)
}

func recentPlace(id session.NodeID) uint8 { return uint8(uint32(id) * 0x9e3779b1 >> 24) }

func (m *Mesh) findPeer(id session.NodeID) *peer {
	s := m.shard(id.Shard())
	if s == nil || id.Replica() >= s.replicas {
		return nil
	}
	m.recent[recentPlace(id)] = s.peers[id.Replica()]
	return s.peers[id.Replica()]
}

// needShard returns a shard that must be in the topology.
func (m *Mesh) needShard(id session.ShardID) *shard {
	if s := m.shard(id); s != nil {
		return s
	}
	s := &shard{id: id, replicas: m.chart.topology.Replicas(id)}
	m.shards[id.Core()] = grow(m.shards[id.Core()], id.Index()+1)
	m.shards[id.Core()][id.Index()] = s
	m.choose(s)
	return s
}

// want returns the peer, which it keeps in touch with for at least that long.
// It returns nil for this node and for one that does not exist.
func (m *Mesh) want(now mono.Time, id session.NodeID, span time.Duration) *peer {
	p := m.peer(id)
	if p == nil {
		if m.chart.topology.Node(id) == nil || id == m.self {
			return nil
		}
		p = &peer{id: id, slot: len(m.peers), shard: m.needShard(id.Shard())}
		p.life, p.answerAt, p.alsoAt = m.rand.Uint64(), mono.Never, mono.Never
		p.table.reset(now)
		p.survey(m.chart)
		p.shard.peers[id.Replica()] = p
		m.peers, m.dues = append(m.peers, p), append(m.dues, 0)
	}
	if p.wantedUntil <= now {
		m.touch(p)
	}
	p.wantedUntil = max(p.wantedUntil, now.Add(span))
	return p
}

// touch gives the peer a turn in the next Flush.
func (m *Mesh) touch(p *peer) { m.dues[p.slot], m.due = 0, 0 }

// wake gives the peer a turn no later than then.
func (m *Mesh) wake(p *peer, then mono.Time) {
	m.dues[p.slot], m.due = min(m.dues[p.slot], then), min(m.due, then)
}

func (p *peer) keptUntil() mono.Time {
	if p.current == nil {
		return p.wantedUntil
	}
	return max(p.wantedUntil, p.heardAt.Add(keptFor))
}

func (m *Mesh) isUnused(now mono.Time, p *peer) bool {
	return now >= p.keptUntil() || m.chart.topology.Node(p.id) == nil
}

func (m *Mesh) forget(p *peer) {
	m.dropMessages(p, mono.Never)
	m.dropHeld(p, mono.Never)
	last := len(m.peers) - 1
	m.peers[last].slot = p.slot
	m.peers[p.slot], m.dues[p.slot] = m.peers[last], m.dues[last]
	m.peers, m.dues = slices.Delete(m.peers, last, last+1), m.dues[:last]
	p.shard.peers[p.id.Replica()], m.recent[recentPlace(p.id)] = nil, nil
	m.choose(p.shard)
}

// bestReached returns whichever of best and the shard's replicas is reached best. It may be nil.
func (s *shard) bestReached(best *peer) *peer {
	for _, p := range s.peers {
		if p != nil && (best == nil || p.up && (!best.up || best.detoured && !p.detoured)) {
			best = p
		}
	}
	return best
}

// reached returns a bit for each of the shard's replicas that is up and ready.
func (s *shard) reached() (bits uint8) {
	for i, p := range s.peers {
		if p != nil && p.up && p.ready {
			bits |= 1 << i
		}
	}
	return bits
}

// survey notes what the federation file allows.
func (p *peer) survey(c *chart) {
	fit, _ := c.thirdCores(p.id)
	p.thirdCores = len(fit)
	for i := range p.table.routes {
		if r := &p.table.routes[i]; !c.allows(p.id, r.via) { // its relay has been retired, so it will fall silent
			r.standing = standing{}
		}
	}
	if c.is(p.id, federation.Gateway) && len(c.topology.GatewayPeers(p.id)) > 1 {
		p.table.leastSilence = gatewaySilence
	}
	p.table.sibling = p.id.Shard() == c.self.Shard()
}

// Warm sets up links to all of a shard's replicas, ahead of need. They are kept
// for ten minutes after the last Warm or Pick.
func (m *Mesh) Warm(now mono.Time, id session.ShardID) { m.Pick(now, id, 0) }

// Pick returns the shard's first usable replica from preferred on, wrapping
// round, or else the best guess. That may be this node. It warms the shard.
// For a shard that does not exist it returns a node that does not either.
func (m *Mesh) Pick(now mono.Time, id session.ShardID, preferred int) session.NodeID {
	if s := m.shard(id); s != nil && now < s.warmUntil && uint(preferred) < uint(s.replicas) {
		return s.choice[preferred]
	}
	return m.warm(now, id, preferred)
}

func (m *Mesh) warm(now mono.Time, id session.ShardID, preferred int) session.NodeID {
	replicas := m.chart.topology.Replicas(id)
	if replicas == 0 {
		return id.Node(0)
	}
	s := m.needShard(id)
	if now >= s.warmUntil {
		s.warmUntil = now.Add(warmEvery)
		for i := range replicas {
			if !m.chart.topology.Node(id.Node(i)).Retire {
				m.want(now, id.Node(i), wantedFor+warmEvery)
			}
		}
	}
	return s.choice[uint(preferred)%uint(replicas)]
}

// Usable reports whether a node hears this one, is heard, does not lag, and last said that it
// was ready. It is false for a node that nothing has been sent to or warmed.
func (m *Mesh) Usable(_ mono.Time, id session.NodeID) bool {
	if id == m.self {
		return m.ready
	}
	p := m.peer(id)
	return p != nil && p.answering && p.ready && !p.lagging
}

// Gone reports whether a node has said that it is not ready, or has been silent for longer than a stall lasts.
func (m *Mesh) Gone(now mono.Time, id session.NodeID) bool {
	const longestStall = 2 * time.Second
	p := m.peer(id)
	return p != nil && (p.latest.seen && !p.ready || !p.up && now.Sub(p.table.troubleAt) >= longestStall)
}

// Confirmations is what a node has said of the datagrams that were sent to it. It is a measurement, and no verdict.
type Confirmations struct {
	Latest    mono.Time // when the latest datagram left that it has had, or zero
	Awaited   mono.Time // when the oldest left that it has yet to answer, or mono.Never
	RoundTrip time.Duration
	// Reported counts the datagrams up to its latest report, and Arrived those that it has had. Both only rise.
	Reported, Arrived uint64
	Heard             mono.Time // when anything from it was last read
}

// Confirmations returns those of a node.
func (m *Mesh) Confirmations(id session.NodeID) Confirmations {
	c := Confirmations{Awaited: mono.Never}
	if p := m.peer(id); p != nil {
		r := p.table.primary
		c.Latest, c.RoundTrip = p.table.echoed, r.roundTrip
		c.Reported, c.Arrived, c.Heard = p.table.covered, p.table.arrived, p.heardAt
		if r.marks.len > 0 {
			c.Awaited = *r.marks.at(0)
		}
	}
	return c
}

// Reachable reports whether some route to a node has not fallen silent, whether or not the node is ready.
func (m *Mesh) Reachable(id session.NodeID) bool {
	p := m.peer(id)
	return id == m.self || p != nil && p.up
}

// Rechosen reports whether any node may have ceased to be Usable since it was last called.
func (m *Mesh) Rechosen() (was bool) {
	was, m.rechosen = m.rechosen, false
	return was
}

// choose works out Pick's answers for a shard whose replicas have changed.
func (m *Mesh) choose(s *shard) {
	m.rechosen = true
	s.joined |= s.reached()
	var latest mono.Time
	for _, p := range s.peers[:s.replicas] {
		if p != nil && p.ready {
			latest = max(latest, p.heardAt)
			m.judgeLag(p)
		}
	}
	var ranks [federation.MaxReplicas]int
	for i, p := range s.peers[:s.replicas] {
		switch id := s.id.Node(i); {
		case m.Usable(0, id):
			ranks[i] = 3
		case p != nil && p.ready && latest.Sub(p.heardAt) < guessSpan:
			ranks[i] = 2
		case m.Reachable(id):
			ranks[i] = 1
		}
	}
	for preferred := range s.replicas {
		best := preferred
		for step := range s.replicas {
			if i := (preferred + step) % s.replicas; ranks[i] > ranks[best] {
				best = i
			}
		}
		s.choice[preferred] = s.id.Node(best)
	}
}

// turn does whatever is due for one peer, and returns when more will be.
func (m *Mesh) turn(now mono.Time, p *peer) mono.Time {
	m.judge(now, p)
	if !p.up { // it may have restarted with a file by which it sees no need for cards
		m.courier.ask(p.id)
	}
	next := min(m.shakeHands(now, p), m.sendHeld(now, p))
	if !p.up || m.patienceWith(now, p) < minSilence || now < p.busyUntil && !p.table.standsBy() {
		next = min(next, m.seek(now, p))
	}
	if p.streams != nil {
		next = min(next, m.sendMessages(now, p))
	}
	next = min(next, m.sendBundles(now, p))
	return min(next, p.verdictAt(now, m.patienceWith(now, p)), p.keptUntil())
}
