package gossip

import (
	"errors"
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/signed"
)

// Each process polls a sibling and a node of another shard. Both ends of a poll fetch what they lack:
//
//	A -- Index, Poll --> B
//	  <-- Index --------
//	  -- Fetch -------->
//	  <-- Document -----

const (
	// PollEvery is the time between two polls. A gateway or an edge that has yet to catch up polls sooner, and so does a process that takes a document.
	PollEvery  = time.Second
	eagerEvery = PollEvery / 4
	// AwayAfter is how long a gateway may be paused, or hear no ground node, before it must catch up again.
	AwayAfter = 2 * PollEvery
	// BehindFor is how long after the homes have a revision a gateway that nobody hears may lack it, and yet be ready.
	BehindFor = AwayAfter + 2*PollEvery
	// fetchPatience is how long a process waits for a document before it asks again, so that it is not sent a copy by every peer.
	fetchPatience = 3 * time.Second
	// heardFor is how long a peer's word of its file holds.
	heardFor = 3500 * time.Millisecond
	// maxFetches bounds the fetches under way of each origin. A Set has about four documents.
	maxFetches = 16
)

// Config joins a Peer to its process.
type Config struct {
	Self session.NodeID
	// ToNode and ToShard send a mesh message, which may be lost. ToShard picks another replica if the preferred one is down.
	ToNode  func(to session.NodeID, msg []byte)
	ToShard func(to session.ShardID, preferred int, msg []byte)
	// Fetched is given each document that arrives, unchecked. It must not wait. The process calls SetState if it takes the document.
	Fetched func(signed.Document)
}

// Heard is a peer's word of the federation file that it goes by.
type Heard struct {
	Node   session.NodeID
	Digest string
	// Forked says that it has the same revision and revocations as this process, and yet another file.
	Forked bool

	revision uint64
	at       mono.Time
}

// Peer is one process's end of the gossip. It is a pure state machine for one goroutine.
type Peer struct {
	cfg   Config
	state State

	sources  []session.ShardID // that it may poll
	turn     int               // picks among sources
	polls    int               // picks among siblings
	polled   session.ShardID   // the source that has yet to answer, or zero
	pollAt   mono.Time
	caughtUp bool

	// asked and told hold the deadlines of fetches that followed this process's polls, and those of others.
	// They are apart so that a peer which keeps naming a document and never sends it holds up only the second kind.
	asked, told map[signed.Version]mono.Time
	heard       map[session.NodeID]Heard
}

// NewPeer returns a Peer that is due a Flush.
func NewPeer(cfg Config, s State) *Peer {
	p := &Peer{cfg: cfg, asked: map[signed.Version]mono.Time{}, told: map[signed.Version]mono.Time{}, heard: map[session.NodeID]Heard{}}
	p.turn = int(uint32(cfg.Self) * 2654435761 >> 8) // spreads the processes over the sources
	p.SetState(s)
	return p
}

// SetState tells the Peer what its process has.
func (p *Peer) SetState(s State) {
	if s.Topology != p.state.Topology {
		p.sources = sourcesOf(s.Topology, p.cfg.Self.Shard())
		clear(p.heard)
	}
	p.state, p.pollAt = s, 0
}

// Documents returns those of the last SetState.
func (p *Peer) Documents() signed.Set { return p.state.Documents }

// sourcesOf returns the shards that a shard has links to anyway: the homes, or for a home all that have logs.
func sourcesOf(t *federation.Topology, self session.ShardID) []session.ShardID {
	if !t.IsHome(self) {
		return t.Homes
	}
	var others []session.ShardID
	for _, id := range t.Nodes() {
		if id.Replica() == 0 && !t.Stateless(id) && id.Shard() != self {
			others = append(others, id.Shard())
		}
	}
	return others
}

// ErrNotCaughtUp is why a process is not ready until Peer.CaughtUp holds.
var ErrNotCaughtUp = errors.New("it has yet to get the federation file in force from a ground node")

// CaughtUp reports whether the process has, since it started or last came back, had all that a source had.
func (p *Peer) CaughtUp() bool { return p.caughtUp }

// FallBehind ends CaughtUp, for a process that may have missed a revision.
func (p *Peer) FallBehind() {
	if p.caughtUp {
		p.caughtUp, p.pollAt = false, 0
	}
}

// Flush polls when that is due, and returns when to call it again.
// A process that roams polls another source each time. Any other keeps to one while it answers, and so opens few links.
func (p *Peer) Flush(now mono.Time, roams bool) mono.Time {
	t := p.state.Topology
	if now < p.pollAt {
		return p.pollAt
	}
	maps.DeleteFunc(p.heard, func(_ session.NodeID, h Heard) bool { return now.Sub(h.at) > heardFor })
	p.polls++
	if siblings := t.Siblings(p.cfg.Self); len(siblings) > 0 && !t.Stateless(p.cfg.Self) {
		p.cfg.ToNode(siblings[p.polls%len(siblings)], p.index(true))
	}
	p.pollAt = now.Add(PollEvery)
	if len(p.sources) == 0 {
		return p.pollAt
	}
	if roams || p.polled != 0 {
		p.turn++
	}
	p.polled = p.sources[p.turn%len(p.sources)]
	p.cfg.ToShard(p.polled, p.turn/len(p.sources)%t.Replicas(p.polled), p.index(true))
	if !p.caughtUp && t.Stateless(p.cfg.Self) {
		p.pollAt = now.Add(eagerEvery)
	}
	return p.pollAt
}

func (p *Peer) index(poll bool) []byte {
	m := &signed.Index{Poll: poll, Revision: p.state.Topology.Revision, Digest: p.state.digest}
	for _, d := range p.state.Documents {
		m.Versions = append(m.Versions, d.Version)
	}
	return signed.Message(m)
}

// Receive takes a message for which signed.IsMessage holds.
func (p *Peer) Receive(now mono.Time, from session.NodeID, msg []byte) {
	switch m := signed.ReadMessage(msg).(type) {
	case *signed.Index:
		p.compare(now, from, m)
	case *signed.Fetch:
		if d, has := p.state.Documents.Find(m.Version); has && p.mayHave(from, d.Kind) {
			p.cfg.ToNode(from, signed.Message(&d))
		}
	case *signed.Document:
		if p.lacks(m.Version) {
			p.cfg.Fetched(*m)
		}
	}
}

// mayHave keeps the tokens' hashes from gateways and edges, since passes can be made of them.
func (p *Peer) mayHave(id session.NodeID, kind signed.Kind) bool {
	return kind == signed.File || kind == signed.Revocations || !p.state.Topology.Stateless(id)
}

func (p *Peer) lacks(v signed.Version) bool {
	return p.mayHave(p.cfg.Self, v.Kind) && p.state.Documents.Lacks(v)
}

func (p *Peer) compare(now mono.Time, from session.NodeID, theirs *signed.Index) {
	if theirs.Poll {
		p.cfg.ToNode(from, p.index(false))
	}
	fetches := p.told
	if !theirs.Poll && from.Shard() == p.polled {
		fetches, p.polled = p.asked, 0
	}
	maps.DeleteFunc(fetches, func(_ signed.Version, until mono.Time) bool { return now >= until })
	for _, v := range theirs.Versions {
		if _, underWay := fetches[v]; !underWay && p.lacks(v) && len(fetches) < maxFetches {
			fetches[v] = now.Add(fetchPatience)
			p.cfg.ToNode(from, signed.Message(&signed.Fetch{Version: v}))
		}
	}
	if !theirs.Poll && from.Shard() != p.cfg.Self.Shard() && !slices.ContainsFunc(theirs.Versions, p.lacks) {
		p.caughtUp = true
	}
	forked := theirs.Revision == p.state.Topology.Revision && theirs.Digest != p.state.digest && p.hasSameRevocations(theirs)
	p.heard[from] = Heard{Node: from, Digest: theirs.Digest, Forked: forked, revision: theirs.Revision, at: now}
}

func (p *Peer) hasSameRevocations(theirs *signed.Index) bool {
	onlyTheirs := func(v signed.Version) bool { return v.Kind == signed.Revocations && p.lacks(v) }
	onlyOurs := func(d signed.Document) bool {
		return d.Kind == signed.Revocations && !slices.Contains(theirs.Versions, d.Version)
	}
	return !slices.ContainsFunc(theirs.Versions, onlyTheirs) && !slices.ContainsFunc(p.state.Documents, onlyOurs)
}

// Heard returns the word of the peers that have spoken in the last few seconds, in order.
func (p *Peer) Heard() (heard []Heard) {
	for _, id := range slices.Sorted(maps.Keys(p.heard)) {
		heard = append(heard, p.heard[id])
	}
	return heard
}

// MayBeSuperseded reports whether a majority of this node's shard may go by a later file than a document. Such a one was published while
// their log stood still, and may lack what the document adds. A process that took the document would then refuse it for ever.
// Only the first ground shard logs a file that no process has taken yet.
func (p *Peer) MayBeSuperseded(now mono.Time, v signed.Version) bool {
	t := p.state.Topology
	if v.Kind != signed.File || v.Revision <= t.Revision || p.cfg.Self.Shard() != t.GroundShards[0] {
		return false
	}
	mayHaveLater := 0
	for _, sibling := range t.Siblings(p.cfg.Self) {
		if h, heard := p.heard[sibling]; !heard || now.Sub(h.at) > heardFor || h.revision > v.Revision {
			mayHaveLater++
		}
	}
	return 2*mayHaveLater > t.Replicas(p.cfg.Self.Shard())
}
