package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
)

// edgeNode is a machine that runs an edge's proxy. ue.go plays the rest of the edge, its gNBs and their UEs,
// unless the whole edge runs: see nr_edge.go.
type edgeNode struct {
	w        *world
	id       session.NodeID
	serial   uint32 // of the credentials that it starts with
	core     session.CoreID
	site     *site // nil unless it is whole
	place    int
	clock    clock
	host     host
	*loop                 // of its latest life
	proxy    *proxy.Proxy // nil while it is down
	contexts map[proxy.UE]*ueContext
	all      []*ueContext // of its latest life, in the order in which they began
	waiting  []func()     // what its gNBs have said while it was paused
	slate    slate
	dormant  map[session.ID]*handset
	former   []*ueContext     // of its last life, which its gNBs still have
	counted  []*counter       // of every context since the machine was last lost
	up, down link             // its radio, to and from its core
	refuges  []session.CoreID // the cores that its UEs have been due at or from, whose radios it may use too

	sparesEndBy time.Duration // those of the handovers that it had prepared when it was last lost
}

// ueContext is one UE at one edge.
type ueContext struct {
	h       *handset
	edge    *edgeNode
	ue      proxy.UE
	number  int // its place in world.contexts, which is all the data that edges exchange or remember
	counter *counter
	gone    bool // the edge no longer has it
	holds   bool // its downlink is held
	standby *edgeNode
	rescued bool // and not yet served
	target  *ueContext
	source  *ueContext
	asking  bool // a handover from it is under way
	idle    bool // that is an idle UE's
}

func (c *ueContext) String() string { return fmt.Sprintf("%v at edge %v as %x", c.h, c.edge.id, c.ue) }

// do calls the edge's proxy, unless it no longer has the UE. A paused edge is called when it runs again.
func (c *ueContext) do(act func(p *proxy.Proxy, now mono.Time)) {
	switch e := c.edge; {
	case c.gone:
	case e.stalls > 0 || len(e.waiting) > 0:
		e.waiting = append(e.waiting, func() { c.do(act) })
	default:
		act(e.proxy, e.clock.read())
		if !e.turning {
			e.proxy.EndTurn()
		}
		e.alarm.wake()
	}
}

func (e *edgeNode) start() {
	e.loop, e.contexts, e.all = e.host.newLoop(e.clock, e.turn), map[proxy.UE]*ueContext{}, nil
	e.hasPriority = true
	cfg := mesh.Config{Topology: e.w.topology, Credentials: renewedCredentials(e.id, e.serial), Rand: e.w.entropy, Asymmetric: cheapKeys{}}
	start := e.startProxy
	if e.site != nil {
		start = e.site.startWhole
	}
	if err := start(cfg); err != nil {
		e.w.fail("crash", "%v does not start: %v", e.id, err)
	}
	e.alarm.wake()
}

func (e *edgeNode) startProxy(cfg mesh.Config) (err error) {
	e.proxy, err = proxy.New(cfg, e, func(mono.Time, proxy.UE, session.Network, []byte) {})
	if err != nil {
		return err
	}
	e.proxy.SetWitness(e)
	e.dormant = map[session.ID]*handset{}
	e.proxy.KeepUEsIn(e.clock.read(), records.Open(&e.slate), e)
	e.proxy.RestoreAll(e.clock.read())
	e.takeEvents()
	for _, c := range e.former {
		if e.contexts[c.ue] != c {
			c.lose()
		}
	}
	return nil
}

// twin returns another edge of the same core, or nil.
func (e *edgeNode) twin() *edgeNode {
	for _, other := range e.w.edges {
		if other.core == e.core && other != e {
			return other
		}
	}
	return nil
}

func (e *edgeNode) tookStep() {
	if e.w.ran.onStep != nil {
		e.w.ran.onStep(e)
	}
}

// kill ends the process with its machine's memory. Each of its UEs loses as much as a phone that is switched off.
func (e *edgeNode) kill() {
	e.w.log("edge %v is killed", e.id)
	e.w.mark("an edge dies")
	e.sparesEndBy = e.w.now + spareLimit
	for _, s := range e.w.subscribers {
		if e.proxy.Holds(s.handset.session) {
			s.lostWithEdge = s.handset.session
		}
	}
	e.stop()
	for _, c := range e.counted {
		c.lostAt, c.lastRan = e.w.now, e.loop.ranSince(c.unbilled)
	}
	for _, c := range e.former {
		c.lose()
	}
	e.slate, e.former, e.counted = nil, nil, nil
}

// killProcess leaves the machine running, and its gNBs keep their UEs. That excuses no unbilled byte, and no lost session.
func (e *edgeNode) killProcess() {
	e.w.log("the process of edge %v is killed", e.id)
	e.w.mark("an edge's process is killed")
	e.stop()
}

func (e *edgeNode) stop() {
	e.markCounters()
	e.proxy, e.dead, e.waiting, e.former = nil, true, nil, e.all
	for _, c := range e.all {
		c.gone = true
	}
}

// lose follows the loss of a context with its edge.
func (c *ueContext) lose() {
	if c == c.h.ue.at {
		c.h.loseContext()
	}
}

func (e *edgeNode) markCounters() {
	counters := map[string]uint64{}
	e.proxy.Counters(counters)
	if e.site != nil {
		own := e.site.whole.Status().Counters
		counters["idle moves"], counters["fetches"], counters["path switches"] = own[edge.IdleMovesIn], own[edge.Fetches], own[edge.PathSwitches]
		if own[edge.CodingFaults]+own[edge.DownlinkLost] > 0 {
			e.w.fail("usage_exactly_once", "edge %v has miscoded a message, or billed a packet that it could not send: %v", e.id, own)
		}
	}
	for name, n := range counters {
		if n > 0 {
			e.w.marks[name] += int(n)
		}
	}
}

func (e *edgeNode) add(h *handset, ue proxy.UE) *ueContext {
	c := &ueContext{h: h, edge: e, ue: ue, holds: true}
	c.counter = newCounter(c.String(), e.w.unbilledPerPhone)
	c.counter.fences = h.counter.fences
	e.contexts[ue], e.all, e.counted = c, append(e.all, c), append(e.counted, c.counter)
	c.number, e.w.contexts = len(e.w.contexts), append(e.w.contexts, c)
	return c
}

func (e *edgeNode) turn(datagrams []udp.Datagram) (notBefore, next mono.Time) {
	now, waiting := e.now(), e.waiting
	e.waiting = nil
	for _, do := range waiting {
		do()
	}
	e.proxy.ReceivePriority(now, e.ReadPriority())
	for _, d := range datagrams {
		e.proxy.Receive(now, d)
	}
	e.proxy.ReadUpTo(now, datagrams)
	next = e.finishTurn(now)
	e.proxy.EndTurn()
	return now, next
}

func (e *edgeNode) finishTurn(now mono.Time) (next mono.Time) {
	if e.site != nil {
		return e.site.whole.Flush(now)
	}
	for more := true; more; {
		next = e.proxy.Flush(now)
		more = e.takeEvents()
	}
	return next
}

func (e *edgeNode) takeEvents() (some bool) {
	for event, ok := e.proxy.Next(); ok; event, ok = e.proxy.Next() {
		e.take(&event)
		some = true
	}
	return some
}

func (c *ueContext) data() []byte { return binary.BigEndian.AppendUint32(nil, uint32(c.number)) }

func (w *world) contextIn(data []byte) *ueContext { return w.contexts[binary.BigEndian.Uint32(data)] }

func (e *edgeNode) arrive(from netip.AddrPort, data []byte) {
	if e.proxy != nil {
		e.put(from, data)
	}
}

// Send implements udp.Sender.
func (e *edgeNode) Send(to netip.AddrPort, data []byte) {
	data = slices.Clone(data)
	if data[0]&udp.ProtocolMask == udp.ProtocolMesh {
		e.send(weighed(data), func() { e.w.sendOnMesh(e.place, to, data) })
		return
	}
	n := e.w.nodeByID[e.w.stations[e.w.places[to]].id]
	if core := n.id.Core(); core != e.core && !slices.Contains(e.refuges, core) {
		e.w.fail("single_owner", "edge %v uses the radio of %v, where none of its UEs has been due", e.id, n.id)
	}
	e.w.checkNonces(e, data)
	e.send(weighed(data), func() {
		up, _ := e.linksTo(n)
		e.w.sendOnAir(up, &n.fromPhones, data, func() { n.arrive(e.w.stations[e.place].address, data) })
	})
}

// linksTo returns the links that carry the radio's protocol between an edge and a node. To another core those are the mesh's.
func (e *edgeNode) linksTo(n *node) (up, down *link) {
	if n.id.Core() == e.core {
		return &e.up, &e.down
	}
	return &e.w.links[e.place][n.place], &e.w.links[n.place][e.place]
}

func (w *world) edgeAt(address netip.AddrPort) *edgeNode {
	return w.edges[w.places[address]-w.edges[0].place]
}

// sendToEdge sends a datagram of the radio.
func (l *life) sendToEdge(e *edgeNode, data []byte) {
	l.w.checkRadio(l, slices.Clone(data))
	l.loop.send(weighed(data), func() {
		_, down := e.linksTo(l.node)
		l.w.sendOnAir(down, &l.toPhones, data, func() { e.arrive(l.w.stations[l.place].address, data) })
	})
}

// Event implements proxy.Witness. The checker follows the context that the UE's radio is at.
func (e *edgeNode) Event(now mono.Time, ue proxy.UE, event phone.Event) {
	c := e.contexts[ue]
	switch {
	case c == nil:
	case c == c.h.ue.at && c.h.ue.inAir && event.Kind == phone.Told: // a source that has thawed tells nobody, unless the UE comes back
		c.h.barred, c.h.noCredit = event.Barred, event.NoCredit
	case c == c.h.ue.at && c.rescued && event.Kind == phone.Ended:
		e.w.mark("a checkpoint is too old for a rescue")
	case c == c.h.ue.at:
		c.rescued = c.rescued && event.Kind != phone.Arrived
		c.h.Event(now, 0, event)
	case event.Renounced:
		e.w.mark("an edge renounces for a UE that is elsewhere")
		c.h.sub.renouncedBelow = max(c.h.sub.renouncedBelow, event.NextEpoch)
		c.h.sub.mayLoseSession = c.h.sub.mayLoseSession || !c.gone
	}
}

// Packet implements proxy.Witness. What is sent on N3 is billed, even if the UE's radio is elsewhere.
func (e *edgeNode) Packet(now mono.Time, ue proxy.UE, from phone.Stamp, carried session.Epoch, ip []byte) {
	c := e.contexts[ue]
	if c == nil || c.holds {
		e.w.fail("usage_exactly_once", "edge %v counts a packet for %x, which has no tunnel", e.id, ue)
		return
	}
	if c == c.h.ue.at && !c.h.ue.inAir {
		c.h.Packet(now, 0, from, carried, ip)
		return
	}
	e.w.strand(c.h.sub, c.counter, ip)
}

// strand books a packet that an edge has sent to a gNB which its UE has left.
func (w *world) strand(to *subscriber, c *counter, ip []byte) {
	w.mark("a packet is sent to a gNB that the UE has left")
	p := w.packetIn(ip)
	w.log("%v is sent by %s to a gNB that the UE has left", p, c.name)
	to.down.take(delivery{packet: p.number, at: w.now, bytes: uint64(p.bytes), receiver: c, by: to})
	if p.takenBy != nil || p.stranded {
		w.countedTwice(p)
	} else if p.from != nil {
		p.stranded = true
		p.from.up.stranded += uint64(p.bytes)
	}
}

// countedTwice fails if a packet that two edges have counted is a phone's. They may have counted it under two of that one's balances.
func (w *world) countedTwice(p *packet) {
	if p.from != nil && !p.from.lies {
		w.fail("usage_exactly_once", "two edges count %v for its sender's bill", p)
	}
}

// sealer is the edge that seals under an epoch, with the highest counters that its present life and its earlier ones have used.
type sealer struct {
	edge             *edgeNode
	life             *loop
	highest, earlier uint32
}

// checkNonces demands that only one edge ever seals under an epoch's key, and that none of its lives uses the counters of another.
func (w *world) checkNonces(e *edgeNode, datagram []byte) {
	var r radio.Reader
	for r.Reset(datagram); r.Next(); {
		if r.Kind == radio.KindClear {
			continue
		}
		ref := session.Ref{ID: r.Session, Epoch: r.Epoch}
		s := cmp.Or(w.sealers[ref], &sealer{edge: e})
		if s.life != e.loop {
			s.life, s.earlier = e.loop, s.highest
		}
		if s.edge != e || r.Counter <= s.earlier {
			w.fail("single_owner", "edge %v seals record %d under epoch %d of %x, as another has", e.id, r.Counter, r.Epoch, r.Session)
		}
		s.highest, w.sealers[ref] = max(s.highest, r.Counter), s
	}
}

// meshLinks returns both directions of the mesh between an edge and every other station.
func (e *edgeNode) meshLinks() (links []*link) {
	for other := range e.w.stations {
		links = append(links, &e.w.links[other][e.place], &e.w.links[e.place][other])
	}
	return links
}
