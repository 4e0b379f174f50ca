// Package mesh is the authenticated, encrypted network between nodes. It carries
// unreliable frames and reliable messages, keeps two measured routes to each peer
// where it can, and finds a way round links that are cut, lossy or full.
//
// A Mesh is a pure state machine for one goroutine: it is told the time, and
// touches nothing but its Sender, its Handler and Config.Rand. It is layered:
//
//	outbox.go inbox.go pace.go     messages: segments, acknowledgements, pacing
//	priority.go                    how they pass the frames that wait for a busy node
//	bundle.go liveness.go          one peer's datagrams, and whether it hears them
//	report.go route.go meter.go    what the traffic shows of each route
//	lateness.go                    how long to wait for a peer
//	transient.go, stalling.go      hosts that hold their datagrams
//	steal.go                       hosts that lose much of their time
//	table.go steer.go probation.go which route each leg takes
//	gate.go                        when leg 1 is shed
//	throttle.go overflow.go        when leg 0 is, so that messages keep their room
//	room.go                        how many calls a link has room for
//	marks.go                       which marks the network lets through
//	chart.go seek.go               the likely detours
//	search.go flood.go             any other detour
//	keys.go handshake.go           Noise IX, then AES-GCM with a replay window
//	courier.go                     envelopes, and relaying for others
//	cards.go envelopekey.go        the keys that show who sent an envelope
//	relayedcard.go                      how they are had over a one-way link
//	record.go                      what the flight recorder is told
//
// format.go lays out every datagram.
package mesh

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flynn/noise"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	flightrec "baton/internal/network/flight"
	"baton/internal/network/pki"
)

// Limits on what callers hand over.
const (
	MaxFrame   = maxBody - chunkHeader
	MaxMessage = 4 << 20
)

// Lane is a class of messages. Each keeps its own order.
type Lane uint8

// The lanes.
const (
	Urgent Lane = iota // never waits behind Bulk
	Bulk
	lanes
)

// Config says who a Mesh is.
type Config struct {
	Topology    *federation.Topology
	Credentials *pki.Credentials
	// Rand makes keys. It must never yield the same bytes to two runs of a node.
	Rand io.Reader
	// Asymmetric is nil in a real node. The simulation gives a cheap stand-in, as handshakes would be half its cost.
	Asymmetric Asymmetric
	Flight     *flightrec.Recorder // may be nil
	// HeldFor is nil unless datagrams wait to leave after their Flush, as an edge's do for its mirror. See udp.Departures.
	HeldFor func(queuedAt mono.Time) time.Duration
}

// Handler receives what peers send. It may call any method of the Mesh but Receive and Flush.
type Handler interface {
	// Frame delivers a frame, which lies in the datagram that Receive was given.
	Frame(now mono.Time, from session.NodeID, frame []byte)
	// Message delivers a message, which the handler may keep.
	Message(now mono.Time, from session.NodeID, msg []byte)
}

// Mesh is one node's end of the network.
type Mesh struct {
	self        session.NodeID
	credentials *pki.Credentials
	entropy     io.Reader
	asymmetric  Asymmetric
	rand        *rand.Rand
	chart       *chart
	courier     *courier
	flood       *flood
	handler     Handler
	recorder    *flightrec.Recorder
	recorded    selfState
	heldFor     func(mono.Time) time.Duration // or nil

	shards [][]*shard // by core and index; nil for those not talked to
	sought []*shard   // those that are being searched for
	peers  []*peer
	recent [256]*peer  // some of those, by recentPlace
	dues   []mono.Time // when each of peers next needs a turn
	due    mono.Time   // the earliest of dues
	first  int         // the peer that a Flush begins with

	level            uint8 // of overload
	full             bool
	steal            mono.Steal
	leftAsSlow       bool // see ShouldBeLeft
	rechosen         bool // see Rechosen
	ready            bool
	announced        bool      // the readiness that peers are being told
	unsureUntil      mono.Time // see longStall
	promised         mono.Time // what the last Flush returned
	floodedAt        mono.Time // when a link was last flooded
	siblingFloodedAt mono.Time // and when another replica of this shard last said so
	spilledAt        mono.Time // when a full link last lost datagrams for any peer
	stalledFor       time.Duration
	stalledUntil     mono.Time
	stalls           [starvedStalls]mono.Time // when the last few ended, oldest first

	discardedAt mono.Time  // see Discarded
	budget      [lanes]int // bytes of messages that this Flush may still send
	greetings   int        // handshakes that it may still start
	queuedBytes int
	handshakes  bucket
	visitors    []visitor
	count       tally

	arrivedAt      mono.Time     // when the datagram in hand reached the machine
	overtaking     bool          // it has been read ahead of the ordinary queue
	overtakers     []*peer       // whose datagrams have been, and are not reported yet
	readAt         mono.Time     // when the ordinary queue was last read
	waited         time.Duration // by that datagram
	sealing, spare [udp.MaxPayload]byte
}

// New returns a Mesh that talks to nobody yet and is not ready.
func New(cfg Config, out udp.Sender, h Handler) (*Mesh, error) {
	if cfg.Topology == nil || cfg.Credentials == nil || cfg.Rand == nil {
		return nil, errors.New("a mesh needs a topology, credentials and a source of randomness")
	}
	if cfg.Topology.Node(cfg.Credentials.Node) == nil {
		return nil, fmt.Errorf("the credentials are for node %v, which is not in the federation file", cfg.Credentials.Node)
	}
	if !cfg.Topology.Admits(cfg.Credentials.Node, cfg.Credentials.Serial) {
		return nil, fmt.Errorf("these credentials of %s are revoked; `baton credentials renew` issues new ones", cfg.Topology.NodeName(cfg.Credentials.Node))
	}
	var seed [32]byte
	if _, err := io.ReadFull(cfg.Rand, seed[:]); err != nil {
		return nil, fmt.Errorf("seed the mesh: %w", err)
	}
	m := &Mesh{
		self:        cfg.Credentials.Node,
		credentials: cfg.Credentials,
		entropy:     cfg.Rand,
		asymmetric:  cmp.Or[Asymmetric](cfg.Asymmetric, x25519{noise.DH25519, cfg.Credentials}),
		rand:        rand.New(rand.NewChaCha8(seed)),
		chart:       &chart{self: cfg.Credentials.Node},
		handler:     h,
		recorder:    cfg.Flight,
		heldFor:     cfg.HeldFor,
		promised:    mono.Never,
		handshakes:  bucket{burst: handshakeBurst, perSecond: handshakesPerSecond},
	}
	m.courier = &courier{cards: newCards(m.chart, m.credentials, m.asymmetric, seed[:]), out: out, count: &m.count}
	m.flood = newFlood(m.courier, m.rand)
	m.SetTopology(cfg.Topology)
	return m, nil
}

// SetTopology adopts a new federation file. Links to nodes that it still admits carry on.
func (m *Mesh) SetTopology(t *federation.Topology) {
	m.chart.setTopology(t)
	m.courier.review()
	m.shards = grow(m.shards, len(t.Cores)+1)
	for _, p := range slices.Clone(m.peers) {
		if slices.ContainsFunc(p.all, func(k *keys) bool { return !t.Admits(p.id, k.serial) }) {
			m.forget(p)
		}
	}
	for _, p := range m.peers {
		p.survey(m.chart)
		m.touch(p)
	}
	for _, shards := range m.shards {
		for _, s := range shards {
			if s != nil {
				s.replicas, s.warmUntil = t.Replicas(s.id), 0
				clear(m.recent[:])
				m.choose(s)
			}
		}
	}
}

func grow[T any](s []T, n int) []T {
	return append(s, make([]T, max(n-len(s), 0))...)
}

// SetReady says whether this node may be given frames. Peers learn of a change at once.
func (m *Mesh) SetReady(ready bool) {
	if ready == m.ready {
		return
	}
	m.ready = ready
	if s := m.shard(m.self.Shard()); s != nil {
		m.choose(s)
	}
}

// SetLevel says how overloaded this node is. The mesh only tells the peers that send to it.
func (m *Mesh) SetLevel(level uint8) { m.level = level }

// Level returns how overloaded another node last said that it was, or that its link to this one is.
func (m *Mesh) Level(id session.NodeID) uint8 {
	if p := m.peer(id); p != nil {
		return p.room.level
	}
	return 0
}

// Relays reports whether a datagram is one that Receive would only pass on.
func Relays(datagram []byte) bool {
	return len(datagram) > 1 && datagram[0] == version && kindOf(datagram) == kindHop
}

// Receive takes a datagram of udp.ProtocolMesh. It changes d.Data, and does not keep it.
func (m *Mesh) Receive(now mono.Time, d udp.Datagram) {
	m.readAt, m.waited = now, d.Waited
	m.receive(now, d)
}

func (m *Mesh) receive(now mono.Time, d udp.Datagram) {
	m.noticeStall(now)
	m.arrivedAt = now.Add(-d.Waited)
	switch {
	case len(d.Data) < 2 || len(d.Data) > udp.MaxPayload:
		m.count[malformed]++
	case d.Data[0] != version:
		m.count[unknownFormat]++
	case kindOf(d.Data) == kindHop:
		m.courier.relayHop(now, d.Data)
	case kindOf(d.Data) > kindHop:
		m.takeEnvelope(now, d.Data)
	default:
		m.deliver(now, d.Data, nil)
	}
}

func (m *Mesh) takeEnvelope(now mono.Time, data []byte) {
	e, body, ok := m.courier.unwrap(now, data)
	switch {
	case !ok:
		return
	case e.kind == kindTraced && e.target == m.self:
		ok = m.arrive(now, &e, body)
	case e.kind == kindTraced:
		ok = m.courier.relayTraced(&e, data)
	case e.kind == kindSearch:
		ok = m.flood.passOn(now, &e, body, m.overloaded(now))
	case e.kind == kindPresent:
		ok = m.flood.takePresent(now, &e, body)
	case e.isCard():
		ok = m.courier.takeCard(now, &e, body)
	case e.isRelayedCard():
		ok = m.flood.takeRelayedCard(now, &e, body, m.overloaded(now))
	case e.kind == kindCard:
		ok = m.courier.takeHearsay(now, &e, body)
	default:
		ok = false
	}
	switch {
	case ok:
	case m.chart.lacks(e.origin) || m.chart.lacks(e.target) || slices.ContainsFunc(e.via, m.chart.lacks):
		m.count[unknownNode]++
	default:
		m.count[malformed]++
	}
}

// arrive takes what a traced envelope has brought for this node.
func (m *Mesh) arrive(now mono.Time, e *envelope, inner []byte) bool {
	if e.detail != partWhole {
		p := m.peer(e.origin)
		if p != nil && e.detail == partFirst {
			p.half = append(p.half[:0], inner...)
			return true
		}
		if p == nil || len(p.half) == 0 {
			return true
		}
		inner = append(p.half, inner...)
		p.half = nil // its frames may be in use after the next part has come
	}
	if len(inner) < linkHeader || len(inner) > maxInner || binary.BigEndian.Uint32(inner[2:]) != uint32(e.origin) {
		return false
	}
	m.deliver(now, inner, e)
	return true
}

// deliver takes a datagram for this node, and its envelope if it had one.
// Without one it may be an outsider's, so it can start no handshake.
func (m *Mesh) deliver(now mono.Time, data []byte, e *envelope) {
	if len(data) < linkHeader || data[0] != version {
		m.count[malformed]++
		return
	}
	from, id := session.NodeID(binary.BigEndian.Uint32(data[2:])), keysID(binary.BigEndian.Uint32(data[6:]))
	switch {
	case from == m.self || m.chart.topology.Node(from) == nil || m.chart.topology.Revoked(from):
		m.count[unknownNode]++
	case e == nil && kindOf(data) == kindSealed:
		m.open(now, from, id, data, nil)
	case e != nil && kindOf(data) == kindSealed:
		if !m.open(now, from, id, data, e.via) {
			m.reintroduce(now, from, e.via)
		}
	case e != nil && kindOf(data) == kindHello:
		m.takeHello(now, from, id, data, e.via)
	case e != nil && kindOf(data) == kindWelcome:
		m.takeWelcome(now, from, id, data, e.via)
	default:
		m.count[malformed]++
	}
}

func (m *Mesh) claimsReady(now mono.Time) bool { return m.ready && now >= m.unsureUntil }

// Flush sends what has gathered and runs the timers. Call it after anything
// else has been called, and no later than the time that it returns.
func (m *Mesh) Flush(now mono.Time) (next mono.Time) {
	m.noticeStall(now)
	m.recordSelf(now)
	if ready := m.claimsReady(now); ready != m.announced {
		m.announced = ready
		for _, p := range m.peers {
			p.answerAt = now // a probe may be put off
			m.ping(p)
		}
	}
	if len(m.visitors) > 0 {
		m.answerVisitors(now)
	}
	if m.due <= now {
		m.serve(now)
	}
	next = m.explore(now)
	m.flood.runRelayedCards(now, m.overloaded(now))
	next = min(next, m.courier.sendCards(now))
	next = min(next, m.courier.relayedCardAt)
	if len(m.visitors) > 0 {
		next = now
	}
	if m.unsureUntil > now {
		next = min(next, m.unsureUntil)
	}
	m.promised = max(min(next, m.due), now)
	if len(m.overtakers) > 0 {
		return now
	}
	return m.promised
}

// serve gives a turn to each peer that is due. They take turns to be first, so that none starves.
func (m *Mesh) serve(now mono.Time) {
	m.due, m.budget, m.greetings = mono.Never, m.nextBudget(now), handshakesPerFlush
	m.first = (m.first + 1) % max(len(m.peers), 1)
	var unused []*peer
	for n := range m.dues {
		i := m.first + n
		if i >= len(m.dues) {
			i -= len(m.dues)
		}
		if m.dues[i] <= now {
			if p := m.peers[i]; m.isUnused(now, p) {
				unused = append(unused, p)
			} else {
				m.dues[i] = m.turn(now, p)
			}
		}
		m.due = min(m.due, m.dues[i])
	}
	for _, p := range unused {
		m.forget(p)
	}
}

// Link is how this node reaches a core that it talks to.
type Link struct {
	Core session.CoreID
	Up   bool
	Via  session.CoreID // the first core of a detour, or zero if direct
	// Heard has a bit for each node of a gateway core that is reached, and ready. Joined has one for each that has ever been.
	Heard, Joined uint8
}

// Links describes the way to each other core that this node talks to, in order of core.
func (m *Mesh) Links(now mono.Time) []Link {
	var links []Link
	for core, shards := range m.shards {
		var best *peer
		for _, s := range shards {
			if s != nil {
				best = s.bestReached(best)
			}
		}
		if best == nil || session.CoreID(core) == m.self.Core() {
			continue
		}
		if !best.up && !wantsAny(now, shards) && !m.chart.topology.Stateless(best.id) { // it has only fallen out of use
			continue
		}
		link := Link{Core: session.CoreID(core), Up: best.up}
		if best.detoured {
			link.Via = best.table.primary.via[0].Core()
		}
		if m.chart.is(best.id, federation.Gateway) {
			link.Heard, link.Joined = best.shard.reached(), best.shard.joined
		}
		links = append(links, link)
	}
	return links
}
