package sim

import (
	"hash/crc32"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// One-way delays, as in the lab.
const (
	radioDelay       = 4 * ms
	feederDelay      = 25 * ms
	crosslinkDelay   = 15 * ms
	terrestrialDelay = 10 * ms
	inPlaneDelay     = 3 * ms
	inGroundDelay    = ms / 10
)

// weather is how badly a kind of link behaves. The zero weather delivers everything once and in order.
type weather struct {
	loss, repeat float64
	late         float64       // the share that is held back,
	lateBy       time.Duration // by up to this much
	shuffle      time.Duration // any may be overtaken by what is sent this much later
}

// link is one direction between two parties.
type link struct {
	delay time.Duration
	cuts  int
	last  time.Duration // when the last thing sent in order arrives

	// The sender's view of whether the receiver is usable follows the truth after network.viewLag.
	unusable bool
	doubted  time.Duration
}

// network stands in for the mesh and the air.
type network struct {
	links   [][]link // by node.place; the gateway is last
	mesh    weather
	air     weather
	viewLag time.Duration

	recorded    []func() // a sample of past deliveries, to replay
	recordLimit int
	digest      uint32 // of all that was sent, and when
}

func (w *world) connect() {
	w.viewLag, w.recordLimit = 60*ms, 512
	w.links = make([][]link, len(w.nodes)+1)
	for i := range w.links {
		w.links[i] = make([]link, len(w.nodes)+1)
		for j := range w.links[i] {
			w.links[i][j].delay = inGroundDelay
			if i < len(w.nodes) && j < len(w.nodes) {
				w.links[i][j].delay = w.delay(w.nodes[i].id.Core(), w.nodes[j].id.Core())
			}
		}
	}
}

func (w *world) delay(a, b session.CoreID) time.Duration {
	aFlies, bFlies := w.topology.Is(a, federation.Plane), w.topology.Is(b, federation.Plane)
	d := terrestrialDelay
	switch {
	case a == b && aFlies:
		return inPlaneDelay
	case a == b:
		return inGroundDelay
	case aFlies && bFlies:
		d = crosslinkDelay
	case aFlies || bFlies:
		d = feederDelay
	}
	return time.Duration(float64(d) * w.layout.stretch)
}

func (w *world) gatewayPlace() int { return len(w.nodes) }

func (w *world) gateway() session.NodeID {
	return session.CoreID(len(w.topology.Cores)).Shard(0).Node(0)
}

// carry sends data over a link once. deliver runs when it arrives.
func (w *world) carry(l *link, sky *weather, data []byte, deliver func()) {
	w.digest = crc32.Update(w.digest+uint32(w.now), crc32.IEEETable, data)
	if l.cuts > 0 || w.chance(sky.loss) {
		return
	}
	l.last = max(l.last, w.now+l.delay+w.between(0, min(l.delay, ms)))
	wait := l.last - w.now
	if sky.shuffle > 0 {
		wait += w.between(0, sky.shuffle)
	}
	if w.chance(sky.late) {
		wait += w.between(0, sky.lateBy)
	}
	w.after(wait, deliver)
}

// carryRepeatable is carry for what may also arrive twice, or be replayed long afterwards.
// Frames are not: the mesh's own replay window drops their copies.
func (w *world) carryRepeatable(l *link, sky *weather, data []byte, deliver func()) {
	if w.carry(l, sky, data, deliver); w.chance(sky.repeat) {
		w.carry(l, sky, data, deliver)
	}
	if l.cuts > 0 {
		return
	}
	if len(w.recorded) < w.recordLimit {
		w.recorded = append(w.recorded, deliver)
	} else if i := w.random.IntN(8 * w.recordLimit); i < w.recordLimit {
		w.recorded[i] = deliver
	}
}

// replay delivers old messages and radio datagrams again.
func (w *world) replay() {
	for _, deliver := range w.recorded {
		w.after(w.between(0, 200*ms), deliver)
	}
}

// cut loses what one set of nodes sends to another, and returns what heals that.
func (w *world) cut(from, to []*node) (heal func()) {
	change := func(by int) {
		for _, a := range from {
			for _, b := range to {
				if a != b {
					w.links[a.place][b.place].cuts += by
				}
			}
		}
	}
	change(1)
	return func() { change(-1) }
}

// sever is cut in both directions.
func (w *world) sever(a, b []*node) (heal func()) {
	there, back := w.cut(a, b), w.cut(b, a)
	return func() { there(); back() }
}

// losePhones cuts a node's way to the phones and, if deaf is 1, theirs to it.
func (n *node) losePhones(deaf int) (heal func()) {
	n.mute, n.deaf = n.mute+1, n.deaf+deaf
	return func() { n.mute, n.deaf = n.mute-1, n.deaf-deaf }
}

// isolate cuts a core off from all the others.
func (w *world) isolate(c session.CoreID) (heal func()) {
	return w.sever(w.nodesOfCore(c), w.nodesWhere(func(n *node) bool { return n.id.Core() != c }))
}

// pick is the mesh's Pick for the party in that place.
func (w *world) pick(place int, shard session.ShardID, preferred int) session.NodeID {
	if shard == w.gateway().Shard() {
		return w.gateway()
	}
	replicas := w.topology.Replicas(shard)
	for i := range replicas {
		if n := w.nodeByID[shard.Node((preferred+i)%replicas)]; w.seemsUsable(place, n.place, n.ready()) {
			return n.id
		}
	}
	return shard.Node(preferred % max(replicas, 1))
}

func (w *world) seemsUsable(place, other int, ready bool) bool {
	l := &w.links[place][other]
	usable := ready && l.cuts == 0 && w.links[other][place].cuts == 0
	switch {
	case place == other || usable != l.unusable:
		l.unusable, l.doubted = !usable, 0
	case l.doubted == 0:
		l.doubted = w.now
	case w.now-l.doubted >= 2*l.delay+w.viewLag:
		l.unusable, l.doubted = !usable, 0
	}
	return !l.unusable
}
