package sim

import (
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// One-way delays, as in the lab.
const (
	radioDelay       = 4 * ms
	feederDelay      = 25 * ms
	crosslinkDelay   = 15 * ms
	terrestrialDelay = 10 * ms
	inPlaneDelay     = 3 * ms
	edgeDelay        = ms // between an edge and the radios of its core
	inGroundDelay    = ms / 10
)

// weather is how badly a kind of link behaves. The zero weather delivers everything once and in order.
type weather struct {
	loss, repeat float64
	late         float64       // the share that is held back,
	lateBy       time.Duration // by up to this much
	shuffle      time.Duration // any may be overtaken by what is sent this much later
}

// link is one direction between two parties. Each fault adds to its fields, and takes that away when it heals.
type link struct {
	delay     time.Duration
	skewed    bool          // its delay has been raised for good
	straggle  time.Duration // one datagram in 20 comes this much later, out of order
	cuts      int
	lossPct   int
	pipe      *pipe         // nil unless its rate is capped
	heldUntil time.Duration // nothing arrives before this
	last      time.Duration // when the last thing sent in order arrives
}

// station is a node or a gateway, as the links see it.
type station struct {
	id      session.NodeID
	address netip.AddrPort
	arrive  func(from netip.AddrPort, data []byte)
}

// phonesAddress is every phone's. Its port is its place in world.handsets, from 1.
var phonesAddress = netip.AddrFrom4([4]byte{192, 0, 2, 1})

// network is the links between machines, and the air.
type network struct {
	stations []station // by place: the first nodes, the gateways, the edges, and nodes that were added
	places   map[netip.AddrPort]int
	links    [][]link // by place
	mesh     weather
	air      weather
	oneLeg   bool // the mesh sheds all of leg 1, as it does where every link is thin
	// intercept, if set, is shown each message that the mesh delivers, and reports whether it has taken it.
	intercept func(from, to session.NodeID, msg []byte) bool

	recorded    []func() // a sample of past deliveries, to replay
	recordLimit int
	sent        work
	digest      uint32         // of all that was sent, and when
	datagrams   []udp.Datagram // of the turn under way
}

// plugIn returns the place of a new station.
func (w *world) plugIn(id session.NodeID, arrive func(netip.AddrPort, []byte)) int {
	w.stations = append(w.stations, station{id, w.topology.Node(id).Address, arrive})
	return len(w.stations) - 1
}

// spareStations is how many may be added to a world. Faults point at links, so those must stay in place.
const spareStations = 64

// layLinks links the stations that are new to all.
func (w *world) layLinks() {
	had := len(w.links)
	w.probes += maxPerLink * (len(w.stations)*len(w.stations) - had*had)
	for i, from := range w.stations {
		if i >= had {
			w.places[from.address] = i
			w.links = append(w.links, make([]link, 0, len(w.stations)+spareStations))
		}
		for j := len(w.links[i]); j < len(w.stations); j++ {
			w.links[i] = w.links[i][:j+1]
			w.links[i][j].delay = w.delay(from.id, w.stations[j].id)
		}
	}
}

func (w *world) connect() {
	w.recordLimit, w.places = 512, map[netip.AddrPort]int{}
	w.layLinks()
	for _, n := range w.nodes {
		if w.topology.Site(n.id) != w.topology.CoreSite(n.id.Core()) { // its phones are at the core's own site
			w.afflict(n.radioLinks(), trouble{delay: w.stretched(terrestrialDelay)})
		}
	}
}

func (w *world) delay(a, b session.NodeID) time.Duration {
	t := w.topology
	a, b = w.beside(a), w.beside(b)
	aFlies, bFlies := t.Is(a.Core(), federation.Plane), t.Is(b.Core(), federation.Plane)
	switch {
	case aFlies && a.Core() == b.Core():
		return inPlaneDelay
	case aFlies && bFlies:
		return w.stretched(crosslinkDelay)
	case aFlies || bFlies:
		return w.stretched(feederDelay)
	case t.Site(a) == t.Site(b) || t.Is(a.Core(), federation.Gateway) || t.Is(b.Core(), federation.Gateway):
		return inGroundDelay
	}
	return w.stretched(terrestrialDelay)
}

// beside returns a node of an edge's core, or any other node itself.
func (w *world) beside(n session.NodeID) session.NodeID {
	if core := w.topology.CoreOfEdge(n); core != 0 {
		return core.Shard(0).Node(0)
	}
	return n
}

func (w *world) stretched(d time.Duration) time.Duration {
	return time.Duration(float64(d) * w.layout.stretch)
}

// carry sends data over a link. deliver runs each time that it arrives.
func (w *world) carry(l *link, sky *weather, data []byte, deliver func()) {
	w.digest = crc32.Update(w.digest+uint32(w.now), crc32.IEEETable, data)
	w.carryOnce(l, sky, deliver)
	if w.chance(sky.repeat) {
		w.carryOnce(l, sky, deliver)
	}
}

func (w *world) carryOnce(l *link, sky *weather, deliver func()) {
	if l.cuts > 0 || w.chance(sky.loss) || w.chance(float64(l.lossPct)/100) {
		return
	}
	l.last = max(l.last, l.heldUntil, w.now+l.delay+w.between(0, min(l.delay, ms)))
	wait := l.last - w.now
	if sky.shuffle > 0 {
		wait += w.between(0, sky.shuffle)
	}
	if l.straggle > 0 && w.chance(0.05) {
		wait += l.straggle
	}
	if w.chance(sky.late) {
		wait += w.between(0, sky.lateBy)
	}
	w.after(wait, deliver)
}

// sendOnMesh sends a datagram from the station in one place to another. It keeps data.
func (w *world) sendOnMesh(from int, address netip.AddrPort, data []byte) {
	const recordedShare = 0.05 // the rest of the sample is messages and the radio, which have more to fear
	to := w.places[address]
	deliver := func() { w.stations[to].arrive(w.stations[from].address, data) }
	l := &w.links[from][to]
	if l.pipe == nil {
		w.carry(l, &w.mesh, data, deliver)
	} else if wait, fits := l.pipe.enter(w.now, data); fits {
		w.after(wait, func() { w.carry(l, &w.mesh, data, deliver) })
	}
	if w.links[from][to].cuts == 0 && w.chance(recordedShare) {
		w.record(deliver)
	}
}

// sendOnAir sends a datagram over a phone's link and a node's.
func (w *world) sendOnAir(own, node *link, data []byte, deliver func()) {
	w.carry(own, &w.air, data, func() { w.carryOnce(node, &weather{}, deliver) })
	if own.cuts+node.cuts == 0 {
		w.record(deliver)
	}
}

func (l *life) sendToPhone(h *handset, data []byte) {
	l.w.checkRadio(l, slices.Clone(data))
	if l.w.onlooker != nil {
		l.w.onlooker.onAir(h, l.node, false, data)
	}
	l.w.countRecords(data)
	l.loop.send(weighed(data), func() {
		l.w.sendOnAir(&h.down, &l.toPhones, data, func() {
			h.do(func(b *phone.Beam, now mono.Time) { b.Receive(now, slices.Clone(data)) })
		})
	})
}

// record keeps a sample of deliveries.
func (w *world) record(deliver func()) {
	if len(w.recorded) < w.recordLimit {
		w.recorded = append(w.recorded, deliver)
		return
	}
	i := w.random.IntN(8 * w.recordLimit)
	if i < w.recordLimit {
		w.recorded[i] = deliver
	}
}

// replay delivers old messages and datagrams again.
func (w *world) replay() {
	const eventsEach = 5
	w.replayed = eventsEach * len(w.recorded)
	for _, deliver := range w.recorded {
		w.after(w.between(0, 200*ms), deliver)
	}
}
