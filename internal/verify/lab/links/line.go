package links

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

const (
	maxHeldBytes = 256 << 20 // beyond this, arrivals are dropped
	maxBatch     = 512
	headerBytes  = 28 // IPv4 and UDP
)

// line holds the datagrams that are on their way to one socket. It is told the time.
type line struct {
	phones   Phones
	self     session.NodeID
	siteOf   func(session.NodeID) int
	rand     *rand.Rand
	peers    map[uint64]*peer // by address
	stranger peer             // any other address
	queues   map[queueKey]*queue
	shortest time.Duration // no datagram is delayed by less

	lastKey  uint64 // of lastPeer's address. Datagrams come and go in runs.
	lastPeer *peer

	hold
	priority *hold // for the datagrams that have udp.Priority, or nil if they are not set apart

	cut, lost, overflowed uint64
	bytes                 [kinds]uint64 // sent, or received from a crowd, which counts none itself
}

// peer is another process, and the two links from it. Between two nodes, nothing takes the radio link.
type peer struct {
	mesh, radio link
	crowd       bool // or an edge
}

// link is one direction of the way from one process to this one. It keeps its datagrams in order.
type link struct {
	condition
	sharers      int    // sockets among which a cap is shared out
	queue        *queue // if it is capped
	lastDue      mono.Time
	waiting      []parcel // while it is stalled
	page         *page    // that its next datagram is copied to, or nil
	priorityPage *page
}

// queueKey names the queue in front of a cap, which the nodes of one core share, as do all phones.
type queueKey struct {
	from session.CoreID
	kind kind
}

type queue struct {
	busyUntil mono.Time // when it will have sent what it holds
}

// enter returns when a datagram that takes so long will have been sent, unless the queue is full.
func (q *queue) enter(at mono.Time, takes time.Duration) (sent mono.Time, ok bool) {
	if q.busyUntil.Sub(at) > history.QueueTime {
		return 0, false
	}
	q.busyUntil = max(q.busyUntil, at).Add(takes)
	return q.busyUntil, true
}

// squeeze returns when so many bytes will have passed the link's cap, unless its queue is full.
func (k *link) squeeze(at mono.Time, bytes int) (sent mono.Time, room bool) {
	if k.rateBitsPerS == 0 {
		return at, true
	}
	return k.queue.enter(at, time.Duration(uint64(8*bytes*k.sharers)*uint64(time.Second)/k.rateBitsPerS))
}

func (k *link) loses(dice *rand.Rand) bool { return k.loss > 0 && dice.Float64() < k.loss }

// travel returns when something that is sent arrives, which is never before the last.
func (k *link) travel(sent mono.Time, dice *rand.Rand) mono.Time {
	due := sent.Add(k.delay)
	if k.jitter > 0 {
		due += mono.Time(dice.Int64N(int64(k.jitter) + 1))
	}
	k.lastDue = max(k.lastDue, due)
	return k.lastDue
}

func (p *peer) linkFor(datagram []byte) *link {
	if len(datagram) > 0 && datagram[0]&udp.ProtocolMask == udp.ProtocolRadio {
		return &p.radio
	}
	return &p.mesh
}

func newLine(cfg Config) *line {
	l := &line{
		self: cfg.Self, siteOf: cfg.SiteOf, phones: cfg.Phones,
		rand:  rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Self))),
		peers: map[uint64]*peer{}, queues: map[queueKey]*queue{},
	}
	l.configure(0, cfg.Topology, &cfg.Rules)
	return l
}

func addressKey(a netip.AddrPort) uint64 {
	ip := a.Addr().As4()
	return uint64(binary.BigEndian.Uint32(ip[:]))<<16 | uint64(a.Port())
}

// party returns what a process is at the end of a link. A crowd is one thing on the radio, and another in the mesh.
func (l *line) party(t *federation.Topology, n session.NodeID, crowdRole history.Role) history.Party {
	if n == 0 || t.Is(n.Core(), federation.Gateway) {
		return history.Party{Role: crowdRole, Node: n}
	}
	if core := t.CoreOfEdge(t.Identity(n)); core != 0 {
		return history.Party{Node: t.Identity(n), Site: l.siteOf(core.Shard(0).Node(0)), EdgeOf: core}
	}
	return history.Party{Node: n, Site: l.siteOf(n)}
}

func (l *line) configure(now mono.Time, t *federation.Topology, rules *Rules) {
	nodes := t.Nodes()
	l.lastPeer = nil
	set := func(k *link, sender session.NodeID, crowdRole history.Role) {
		from, to := l.party(t, sender, crowdRole), l.party(t, l.self, crowdRole)
		k.condition, k.sharers = rules.between(from, to), 0
		if crowdRole == history.OfPhones && (from.EdgeOf != 0 || to.EdgeOf != 0) {
			k.condition = rules.relayed(from, to)
		}
		if !k.stalled {
			l.release(now, k)
		}
		if k.rateBitsPerS == 0 {
			return
		}
		k.queue = l.queue(from, k.kind)
		for _, n := range nodes {
			other := l.party(t, n, crowdRole)
			alike := other.Core() == to.Core() && other.EdgeOf == to.EdgeOf || to.Role != history.OfCore && other.Role == to.Role
			if alike && t.Identity(n) == n && rules.between(from, other).rateBitsPerS != 0 {
				k.sharers++
			}
		}
		k.sharers = max(k.sharers, 1)
	}
	set(&l.stranger.mesh, 0, history.OfPhones)
	set(&l.stranger.radio, 0, history.OfPhones)
	l.stranger.crowd, l.shortest = true, l.stranger.radio.delay
	for _, n := range nodes {
		key := addressKey(t.MeshAddress(n))
		if l.peers[key] == nil {
			l.peers[key] = &peer{crowd: t.Stateless(n)}
		}
		p := l.peers[key]
		if t.Is(n.Core(), federation.Gateway) && n.Replica() == 0 {
			if radio := addressKey(l.phones.RadioAddress(t, n)); l.peers[radio] == nil {
				l.peers[radio] = p
			}
		}
		l.peers[addressKey(t.Node(n).Address)] = p // a member asks its witnesses from there
		set(&p.mesh, n, history.OfGateway)
		set(&p.radio, n, history.OfPhones)
		l.shortest = min(l.shortest, p.mesh.delay, p.radio.delay)
	}
	if t.CoreOfEdge(l.self) != 0 {
		l.shortest = 0 // an edge's socket also wakes for N3, which is not delayed
	}
}

func (l *line) queue(from history.Party, k kind) *queue {
	key := queueKey{kind: k}
	if from.Role == history.OfCore {
		key.from = from.Node.Core()
	}
	if l.queues[key] == nil {
		l.queues[key] = new(queue)
	}
	return l.queues[key]
}

// release lets go of what a stall has held.
func (l *line) release(now mono.Time, k *link) {
	for _, p := range k.waiting {
		p.due = max(p.due, now)
		k.lastDue = max(k.lastDue, p.due)
		p.page.of.add(p)
	}
	k.waiting = nil
}

func (l *line) peerAt(address netip.AddrPort) *peer {
	if key := addressKey(address); key != l.lastKey || l.lastPeer == nil {
		l.lastKey, l.lastPeer = key, cmp.Or(l.peers[key], &l.stranger)
	}
	return l.lastPeer
}

// countSent counts a datagram that this socket sends.
func (l *line) countSent(to netip.AddrPort, data []byte) {
	l.bytes[l.peerAt(to).linkFor(data).kind] += uint64(len(data))
}

// nextPriority returns when the earliest datagram of the priority queue is due.
func (l *line) nextPriority() mono.Time {
	if l.priority == nil {
		return mono.Never
	}
	return l.priority.next()
}

// admit copies a datagram that was sent at that time onto its link.
func (l *line) admit(sent mono.Time, d udp.Datagram) {
	from := l.peerAt(d.From)
	k := from.linkFor(d.Data)
	if from.crowd {
		l.bytes[k.kind] += uint64(len(d.Data))
	}
	to, page := &l.hold, &k.page
	if l.priority != nil && udp.HasPriority(d.Data) {
		to, page = l.priority, &k.priorityPage
	}
	switch {
	case k.cut:
		l.cut++
		return
	case to.heldBytes > maxHeldBytes || len(d.Data) > udp.MaxPayload:
		l.overflowed++
		return
	}
	sent, room := k.squeeze(sent, len(d.Data)+headerBytes)
	if !room {
		l.overflowed++
		return
	}
	if k.loses(l.rand) {
		l.lost++
		return
	}
	due := k.travel(sent, l.rand)
	if k.reorder > 0 && l.rand.Float64() < k.reorder {
		due = due.Add(history.StraggleBy)
	}
	p := to.wrap(page, d.From, d.Data)
	p.due = due
	if k.stalled {
		k.waiting = append(k.waiting, p)
	} else {
		to.add(p)
	}
}
