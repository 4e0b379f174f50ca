package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"time"

	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// layout says what a world is made of.
type layout struct {
	cores        []federationtest.Core // numbered from 1; a gateway is added last
	edges        []session.CoreID      // an edge is added in front of each
	wholeEdges   bool                  // those run whole, and not only their proxies
	troubledGNBs bool                  // each of those has two, and they and their links fail
	pool         uint32                // addresses at each ground core
	lease        time.Duration
	logBytes     int
	maxTasks     int
	viaHome      bool
	history      shard.History // that all the homes' replicas share, or nil
	renewOnce    bool
	retune       time.Duration
	keepAlive    time.Duration
	stretch      float64 // of the delays between cores
	mnc          string
	spareGateway bool                    // a second gateway node has the same route
	thirdGateway bool                    // and so has a third
	gatewaySite  bool                    // they are all at one site, and so mirror their counts
	anyIngress   bool                    // the data network gives each packet to any gateway node, and not to the first
	routed       bool                    // the data network sends nothing to a gateway node that has withdrawn its route
	weight       int                     // how many real phones each stands for, or zero if work takes no time: see host.go
	capacity     federation.Capacity     // of the last core
	transit      map[federation.Kind]int // the transit_calls of each core of that kind
	destinations bool                    // its file lists those of exempt.go
	sites        int                     // over which the ground shards are spread, or zero for a site to each core
}

func coreOf(kind federation.Kind, shards, replicas int) federationtest.Core {
	return federationtest.Core{Kind: kind, Shards: shards, Replicas: replicas}
}

// Violation is a broken promise, or one of the simulation's own demands: "progress", "agreement" or "crash".
type Violation struct {
	Promise string
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Promise, v.At, v.Detail) }

// onlooker is shown what a transcript tells of.
type onlooker interface {
	held(l *life, h *session.Held)
	// onAir is shown a datagram that leaves a phone, or a node, and must not change it.
	onAir(h *handset, n *node, uplink bool, datagram []byte)
	event(h *handset, e phone.Event)
}

// world is one federation with its phones, its operator and the data network.
type world struct {
	agenda
	layout         layout
	topology       *federation.Topology
	firstLevel     level.Level // at which it is built; zero is the newest
	anyDestination bool        // each stream with the data network draws its address there, and each plan its FreeDestinations
	published      *published  // nil unless documents are published in it
	entropy        *rand.ChaCha8
	random         *rand.Rand
	trace          io.Writer // may be nil
	onlooker       onlooker  // likewise
	marks          map[string]int
	byLiar         *Violation // fails the run once every other check has held: see checkBalances
	texting        *texting   // nil unless texts are sent in it
	fixings        int        // requests to fix an address
	deletions      int        // requests to delete a subscriber

	network
	nodes       []*node
	gateways    []*gatewayNode
	edges       []*edgeNode
	ran         ran
	lingers     time.Duration           // the longest that a whole edge's UE stays after its Handover Command
	radios      *radioNetwork           // nil unless the edges are whole
	contexts    []*ueContext            // every one that any edge has had
	sealers     map[session.Ref]*sealer // who has sealed under each epoch
	nodeByID    map[session.NodeID]*node
	subscribers []*subscriber
	handsets    []*handset
	packets     []packet
	operator
	checker
	growth
}

// deal is added to every seed's key, so that each value of it changes all runs as a change to a message does.
var deal uint64

func newWorld(seed uint64, trace io.Writer) *world {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], deal)
	w := &world{entropy: rand.NewChaCha8(key), trace: trace, marks: map[string]int{}, nodeByID: map[session.NodeID]*node{}}
	w.random, w.patience = rand.New(w.entropy), 1
	w.ran, w.sealers = ran{airTime: 10 * ms}, map[session.Ref]*sealer{}
	w.operator, w.checker = newOperator(), newChecker()
	return w
}

// play runs a script, and returns the first violation, or nil.
func (w *world) play(script func()) (v *Violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			v = cause
		default:
			v = &Violation{"crash", w.now, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	script()
	return w.byLiar
}

// fail ends the run.
func (w *world) fail(promise, format string, args ...any) {
	panic(&Violation{promise, w.now, fmt.Sprintf(format, args...)})
}

// mark notes that a branch was reached.
func (w *world) mark(name string) { w.marks[name]++ }

func (w *world) log(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...)) // a lost trace changes no result
	}
}

// build makes the federation and starts every node for the first time.
func (w *world) build(l layout) {
	w.layout = l
	w.revocationLimit = w.leaseLimit()
	w.log("layout %+v", l)
	file := federationtest.File(l.pool, l.cores...)
	file.MNC, file.Lease = l.mnc, l.lease
	file.Cores[len(l.cores)-1].Capacity = l.capacity
	for i := range file.Cores {
		file.Cores[i].Capacity.TransitCalls = l.transit[file.Cores[i].Kind]
	}
	if l.destinations {
		file.Destinations = destinations
	}
	file.Level = cmp.Or(w.firstLevel, file.Level)
	if l.sites > 0 {
		file.Spread(l.sites)
	}
	for i, added := range []bool{l.spareGateway, l.thirdGateway} {
		if shard := &file.Cores[len(l.cores)].Shards[0]; added {
			shard.Nodes = append(shard.Nodes, federation.Node{Address: netip.AddrPortFrom(shard.Nodes[0].Address.Addr(), uint16(2+i))})
		}
	}
	for i := range file.Cores[len(l.cores)].Shards[0].Nodes {
		if l.gatewaySite {
			file.Cores[len(l.cores)].Shards[0].Nodes[i].Site = "gateways"
		}
	}
	for i, core := range l.edges {
		federationtest.AddEdge(&file, core, uint32(1+i))
		if settings := file.Cores[len(file.Cores)-1].Edge; l.troubledGNBs {
			settings.GNBs = append(settings.GNBs, federation.GNB{ID: uint32(101 + i), Address: settings.GNBs[0].Address.Next()})
		}
	}
	t, err := federation.New(file)
	if err != nil {
		w.fail("crash", "%v", err)
	}
	w.topology = t
	for _, id := range t.Nodes() {
		if core := t.CoreOfEdge(id); core != 0 {
			e := &edgeNode{w: w, id: id, core: core, clock: w.newClock(), host: w.newHost(), up: link{delay: edgeDelay}, down: link{delay: edgeDelay}}
			e.place = w.plugIn(id, e.arrive)
			w.edges = append(w.edges, e)
		} else if t.Is(id.Core(), federation.Gateway) {
			g := &gatewayNode{w: w, id: id, clock: w.newClock(), host: w.newHost()}
			g.place = w.plugIn(id, g.arrive)
			w.gateways = append(w.gateways, g)
		} else {
			w.addNode(id)
		}
	}
	w.connect()
	if l.wholeEdges {
		w.buildSites()
	}
	for _, n := range w.nodes {
		n.start()
	}
	for _, g := range w.gateways {
		g.start()
	}
	for _, e := range w.edges {
		e.start()
	}
}

func (w *world) addNode(id session.NodeID) *node {
	n := &node{w: w, id: id, clock: w.newClock(), host: w.newHost()}
	n.place = w.plugIn(id, n.arrive)
	w.nodes, w.nodeByID[id] = append(w.nodes, n), n
	return n
}

// newClock returns a clock whose rate is within the one part in a thousand that two may differ by.
func (w *world) newClock() clock {
	return clock{&w.agenda, &setting{w.between(second, 100*time.Hour), w.between(-490, 490)}}
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func oneOf[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) anyCore() session.CoreID {
	return session.CoreID(1 + w.random.IntN(len(w.layout.cores)))
}

func (w *world) nodesWhere(match func(*node) bool) (nodes []*node) {
	for _, n := range w.nodes {
		if match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (w *world) nodesOfCore(c session.CoreID) []*node {
	return w.nodesWhere(func(n *node) bool { return n.id.Core() == c })
}

func (w *world) nodesAt(site federation.SiteID) []*node {
	return w.nodesWhere(func(n *node) bool { return w.topology.Site(n.id) == site })
}

func (w *world) nodesOfShard(s session.ShardID) []*node {
	return w.nodesWhere(func(n *node) bool { return n.id.Shard() == s })
}
