package mesh

import (
	"container/heap"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

const (
	ms       = time.Millisecond
	replicas = 3
	tick     = ms // a node takes at most one turn in this time
)

// network is a simulated federation. Cores are numbered grounds first, then planes, then one gateway, and then any edges.
type network struct {
	t               testing.TB
	now             mono.Time
	rand            *rand.Rand
	entropy         *rand.ChaCha8
	topology        *federation.Topology
	authority       *pki.Authority
	grounds, planes []session.CoreID
	edges           []session.CoreID
	gateway         session.NodeID
	nodes           map[session.NodeID]*node
	at              map[netip.AddrPort]session.NodeID
	events          events
	serial          int
	links           map[[2]session.CoreID]*simLink
	feeder          time.Duration
	jitter          time.Duration
	loss            float64
	slowTurn        time.Duration // one turn in twenty takes this long to send
	card            time.Duration // what a host takes to pass on each datagram that it is sent
	overtaken       float64       // the share of datagrams that come 2 ms late, behind later ones
	datagrams       int
	trace           uint64
	tap             func(from, to session.NodeID, data []byte)
	drop            func(from, to session.NodeID) bool
	intercept       func(to session.NodeID, data []byte) (taken bool)
}

type simLink struct {
	cut        bool
	loss       float64
	bytes      int
	extra      time.Duration
	bitsPerS   int
	queue      time.Duration
	dropsMarks []udp.Mark
	policer    *bucket // in bytes
	favours    bool    // marked datagrams pass the queue
	busyUntil  mono.Time
	lastDue    map[[3]session.NodeID]mono.Time // by the two nodes, and 1 for those that pass the queue
}

type event struct {
	at     mono.Time
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

type arrival struct {
	at   mono.Time
	data []byte
}

type node struct {
	*Mesh
	net                          *network
	id                           session.NodeID
	credentials                  *pki.Credentials
	paused                       bool
	hostStalledUntil, cardFreeAt mono.Time
	behind                       time.Duration // with its socket
	inbox                        []arrival
	hasPriority                  bool // that queue is never behind
	priority                     []arrival
	turnAt                       mono.Time
	took                         time.Duration // by this turn, to send
	gateShutUntil                mono.Time     // its turns leave no sooner
	departures                   udp.Departures
	lastTurn                     mono.Time
	turns                        int
	onFrame                      func(from session.NodeID, frame []byte)
	onMessage                    func(from session.NodeID, msg []byte)
}

func testTopology(t testing.TB, grounds, planes int, edgesBehind ...session.CoreID) *federation.Topology {
	f := federation.File{Format: federation.Format, Level: level.Newest, MCC: "001", MNC: "01", Lease: time.Minute, HomePublicKey: strings.Repeat("00", 32)}
	for i := range grounds + planes + 1 {
		c := federation.Core{ID: session.CoreID(i + 1), Name: fmt.Sprint("core-", i+1), Kind: federation.Plane, Shards: make([]federation.Shard, 1)}
		for r := range replicas {
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(i >> 8), byte(i), byte(r + 1)}), 7000)
			c.Shards[0].Nodes = append(c.Shards[0].Nodes, federation.Node{Address: address})
		}
		if i < grounds {
			c.Kind, c.Pool = federation.Ground, federation.Pool{First: netip.AddrFrom4([4]byte{10, byte(i), 0, 1}), Size: 1000}
		} else if i == grounds+planes {
			c.Kind, c.Shards[0].Nodes = federation.Gateway, c.Shards[0].Nodes[:1]
		}
		f.Cores = append(f.Cores, c)
	}
	for i, core := range edgesBehind {
		federationtest.AddEdge(&f, core, uint32(i+1))
	}
	return must(federation.New(f))(t)
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

var deal = flag.Uint64("deal", 0, "plays every test under other seeds")

func newNetwork(t testing.TB, seed uint64, grounds, planes int, edgesBehind ...session.CoreID) *network {
	n := &network{
		t:        t,
		rand:     rand.New(rand.NewPCG(seed, 1+*deal)),
		entropy:  rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}),
		topology: testTopology(t, grounds, planes, edgesBehind...),
		nodes:    map[session.NodeID]*node{},
		at:       map[netip.AddrPort]session.NodeID{},
		links:    map[[2]session.CoreID]*simLink{},
		feeder:   25 * ms,
		jitter:   ms,
	}
	// Odd seeds cross the wrap of the 32-bit stamps three seconds in; even ones start at time zero.
	n.now = mono.Time(seed%2) * mono.Time((1<<32)*stampUnit-3*time.Second)
	n.authority = must(pki.NewAuthority(n.entropy))(t)
	for _, c := range n.topology.Cores {
		switch c.Kind {
		case federation.Ground:
			n.grounds = append(n.grounds, c.ID)
		case federation.Plane:
			n.planes = append(n.planes, c.ID)
		case federation.Edge:
			n.edges = append(n.edges, c.ID)
		default:
			n.gateway = c.ID.Shard(0).Node(0)
		}
	}
	for _, id := range n.topology.Nodes() {
		n.at[n.topology.Node(id).Address] = id
		n.nodes[id] = &node{net: n, id: id, credentials: must(n.authority.Issue(id))(t), turnAt: mono.Never}
		n.nodes[id].start(true)
	}
	return n
}

// spread puts each ground shard's replicas at different sites.
func (n *network) spread() {
	file := n.topology.File
	file.Spread(len(n.grounds))
	n.topology = must(federation.New(file))(n.t)
	for _, d := range n.nodes {
		d.SetTopology(n.topology)
	}
}

func (n *network) node(core session.CoreID, replica int) *node {
	return n.nodes[core.Shard(0).Node(replica)]
}

func (n *network) after(d time.Duration, do func()) {
	n.serial++
	heap.Push(&n.events, event{n.now.Add(d), n.serial, do})
}

func (n *network) every(d time.Duration, do func()) {
	n.after(d, func() { do(); n.every(d, do) })
}

func (n *network) run(d time.Duration) {
	end := n.now.Add(d)
	for len(n.events) > 0 && n.events[0].at <= end {
		e := heap.Pop(&n.events).(event)
		n.now = e.at
		e.do()
	}
	n.now = end
}

// until runs until done, and returns how long that took. It fails the test after limit.
func (n *network) until(limit time.Duration, what string, done func() bool) time.Duration {
	n.t.Helper()
	start := n.now
	for ; !done(); n.run(ms) {
		if n.now.Sub(start) > limit {
			n.t.Fatalf("%s: not within %v", what, limit)
		}
	}
	return n.now.Sub(start)
}

func (n *network) link(from, to session.CoreID) *simLink {
	key := [2]session.CoreID{from, to}
	if n.links[key] == nil {
		n.links[key] = &simLink{lastDue: map[[3]session.NodeID]mono.Time{}}
	}
	return n.links[key]
}

func (n *network) cutOneWay(from, to []session.CoreID, cut bool) {
	for _, a := range from {
		for _, b := range to {
			n.link(a, b).cut = cut && a != b
		}
	}
}

func (n *network) cut(a, b []session.CoreID, cut bool) {
	n.cutOneWay(a, b, cut)
	n.cutOneWay(b, a, cut)
}

func (n *network) cores() []session.CoreID { return slices.Concat(n.grounds, n.planes) }

func (n *network) delay(from, to session.NodeID) time.Duration {
	a, b := from.Core(), to.Core()
	switch aFlies, bFlies := n.topology.Is(a, federation.Plane), n.topology.Is(b, federation.Plane); {
	case aFlies && a == b:
		return 3 * ms
	case aFlies && bFlies:
		return 15 * ms
	case aFlies || bFlies:
		return n.feeder
	case n.topology.Site(from) == n.topology.Site(to) || a == n.gateway.Core() || b == n.gateway.Core():
		return 0
	default:
		return 10 * ms
	}
}

func (n *network) count(c counter) (sum int) {
	for _, d := range n.nodes {
		if d.Mesh != nil {
			sum += int(d.count[c])
		}
	}
	return sum
}

// simSocket and simHandler keep a node's two roles apart from the methods of its Mesh.
type (
	simSocket  struct{ *node }
	simHandler struct{ *node }
)

func (s simSocket) Send(address netip.AddrPort, data []byte) {
	n, from, to := s.net, s.id, s.net.at[address]
	if len(data) > udp.MaxPayload || data[0]&udp.ProtocolMask != udp.ProtocolMesh || from == to {
		n.t.Fatalf("%v sent %v a datagram of %d bytes that begins %#x", from, to, len(data), data[0])
	}
	if (kindOf(data) == kindSearch || kindOf(data) == kindPresent) && (to == n.gateway || from == n.gateway) || kindOf(data) == kindHop && to == n.gateway || s.id == n.gateway && s.count[relayed] > 0 {
		n.t.Fatalf("%v involved the gateway in a search, or made it a relay", from)
	}
	n.datagrams++
	h := fnv.New64a()
	_, _ = h.Write(append(binary.BigEndian.AppendUint64(nil, n.trace^uint64(n.now)), data[max(len(data)-16, 0):]...))
	n.trace = h.Sum64()
	data = slices.Clone(data)
	if n.tap != nil {
		n.tap(from, to, data)
	}
	if n.intercept != nil && n.intercept(to, data) || n.drop != nil && n.drop(from, to) {
		return
	}
	k, due := n.link(from.Core(), to.Core()), max(n.now, s.hostStalledUntil, s.gateShutUntil)
	k.bytes += len(data)
	favoured := k.favours && udp.MarkOf(data) != udp.MarkNone
	if slices.Contains(k.dropsMarks, udp.MarkOf(data)) || k.policer != nil && k.policer.tokens(n.now) < len(data) {
		return
	}
	if k.policer != nil {
		k.policer.spend(n.now, len(data))
	}
	if k.cut || k.bitsPerS > 0 && !favoured && k.busyUntil.Sub(n.now) > k.queue {
		return
	}
	if k.bitsPerS > 0 {
		k.busyUntil = max(k.busyUntil, n.now, s.gateShutUntil).Add(time.Duration(8*(len(data)+28)) * time.Second / time.Duration(k.bitsPerS))
		due = k.busyUntil
	}
	pair := [3]session.NodeID{from, to}
	if favoured {
		due, pair[2] = n.now, 1
	}
	if delay := n.delay(from, to); delay > 0 {
		if n.rand.Float64() < n.loss+k.loss {
			return
		}
		due = due.Add(delay + time.Duration(n.rand.Int64N(int64(n.jitter))))
	}
	k.lastDue[pair] = max(k.lastDue[pair], due.Add(k.extra+s.took))
	wait := k.lastDue[pair].Sub(n.now)
	if n.overtaken > 0 && n.rand.Float64() < n.overtaken {
		wait += 2 * ms
	}
	n.after(wait, func() { n.nodes[to].arrive(data) })
}

func (h simHandler) Frame(_ mono.Time, from session.NodeID, frame []byte) {
	if h.onFrame != nil {
		h.onFrame(from, frame)
	}
}

func (h simHandler) Message(_ mono.Time, from session.NodeID, msg []byte) {
	if h.onMessage != nil {
		h.onMessage(from, msg)
	}
}

func (d *node) start(ready bool) {
	d.Mesh = must(New(Config{Topology: d.net.topology, Credentials: d.credentials, Rand: d.net.entropy, HeldFor: d.departures.HeldFor}, simSocket{d}, simHandler{d}))(d.net.t)
	d.SetReady(ready)
	d.wakeAt(d.net.now)
}

func (d *node) kill() { d.Mesh, d.inbox = nil, nil }

func (d *node) resume() {
	d.paused = false
	d.wakeAt(d.net.now)
}

func (d *node) running() bool { return d.Mesh != nil && !d.paused }

func (d *node) arrive(data []byte) {
	if d.net.card == 0 {
		d.enqueue(data)
		return
	}
	d.cardFreeAt = max(d.cardFreeAt, d.hostStalledUntil, d.net.now).Add(d.net.card)
	d.net.after(d.cardFreeAt.Sub(d.net.now), func() { d.enqueue(data) })
}

func (d *node) enqueue(data []byte) {
	a := arrival{d.net.now, slices.Clone(data)}
	if d.hasPriority && udp.HasPriority(data) {
		d.priority = append(d.priority, a)
		d.wakeAt(d.net.now)
	} else if d.behind > 0 {
		d.net.after(d.behind, func() { d.read(a) })
	} else {
		d.read(a)
	}
}

func (d *node) read(a arrival) {
	if d.Mesh != nil && len(d.inbox) < 4096 {
		d.inbox = append(d.inbox, a)
		d.wakeAt(d.net.now)
	}
}

func (d *node) wakeAt(at mono.Time) {
	n := d.net
	if at = max(at, d.lastTurn.Add(tick), n.now); at >= d.turnAt {
		return
	}
	d.turnAt = at
	n.after(at.Sub(n.now), func() {
		if d.turnAt != at {
			return
		}
		if d.turnAt = mono.Never; !d.running() {
			return
		}
		if n.now < d.hostStalledUntil {
			d.wakeAt(d.hostStalledUntil.Add(1))
			return
		}
		d.lastTurn = n.now
		d.turns++
		if d.took = 0; n.slowTurn > 0 && n.rand.IntN(20) == 0 {
			d.took = n.slowTurn
		}
		if d.gateShutUntil != 0 {
			d.departures.Note(n.now, max(n.now, d.gateShutUntil))
		}
		inbox, priority := d.inbox, d.priority
		d.inbox, d.priority = nil, nil
		for _, a := range priority {
			d.ReceivePriority(n.now, udp.Datagram{Data: a.data, Waited: n.now.Sub(a.at)})
		}
		for _, a := range inbox {
			d.Receive(n.now, udp.Datagram{Data: a.data, Waited: n.now.Sub(a.at)})
		}
		d.ReadUpTo(n.now, n.now.Add(-d.behind))
		d.wakeAt(d.Flush(n.now))
	})
}

// Frame returns room for a frame of voice.
func (m *Mesh) Frame(now mono.Time, to session.NodeID, leg session.Leg, size int) []byte {
	return m.Carry(now, to, session.Carriage{Route: leg, Voice: true, Rank: session.NeverShed}, size)
}

func (d *node) frame(to session.NodeID, frame []byte) {
	copy(d.Frame(d.net.now, to, 0, len(frame)), frame)
	d.wakeAt(d.net.now)
}

func (d *node) send(to *node, lane Lane, msg []byte) {
	d.Send(d.net.now, to.id, lane, msg)
	d.wakeAt(d.net.now)
}

func (d *node) warm(core session.CoreID) {
	d.Warm(d.net.now, core.Shard(0))
	d.wakeAt(d.net.now)
}

func (d *node) usable(other *node) bool { return d.Usable(d.net.now, other.id) }

// settled reports whether the node has nothing queued, and no search or detour.
func (d *node) settled() bool {
	return len(d.sought) == 0 && d.queuedBytes == 0 && !slices.ContainsFunc(d.peers, func(p *peer) bool { return p.detoured })
}

func (d *node) via(to *node) path { return d.peer(to.id).table.primary.via }

// worst plays a fault once per seed, and checks the longest silence that any of them caused.
func worst(t *testing.T, seeds int, limit time.Duration, play func(seed uint64) time.Duration) {
	t.Helper()
	var longest time.Duration
	for seed := range uint64(seeds) {
		silence := play(seed)
		if silence > limit {
			t.Errorf("seed %d: %v, more than %v", seed, silence, limit)
		}
		longest = max(longest, silence)
	}
	t.Logf("worst of %d seeds: %v", seeds, longest.Round(ms))
}
