package mesh

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"baton/internal/base/mono"
	hashed "baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// escortEvery is how often an escort goes by each leg that a branch uses.
const escortEvery = mono.Time(8 * time.Millisecond)

// Branch carries frames for one goroutine, beside the one that runs the Mesh. It takes no lock: it reads what
// the Mesh publishes (view.go), and seals sliced datagrams with nonces of its own (sliced.go).
//
// Branches send out of step with each other, so their datagrams cannot measure a route. Instead each
// has the Mesh send an escort now and then: an empty frame that goes the ordinary way, and is measured.
// The Mesh also sends the frames that need a handshake, or a route through several relays.
type Branch struct {
	self    session.NodeID
	index   uint32
	trunk   *trunk
	courier *courier
	handler Handler
	count   tally

	outlets hashed.Table[session.NodeID, *outlet]
	filling []*slicedBundle
	errands *Errands

	nonce            [12]byte
	sealing, opening [udp.MaxPayload]byte
}

// outlet is a branch's traffic for one peer.
type outlet struct {
	bundles  [session.Legs][session.Slices][2]*slicedBundle // by way, slice, and whether for voice
	owed     [session.Legs]float64                          // as in a gate
	escortAt [session.Legs]mono.Time
}

type slicedBundle struct {
	to     session.NodeID
	listed bool // in Branch.filling
	session.Carriage
	bundle
}

// Errands is what a Branch asks of its Mesh.
type Errands struct {
	frames []errand
	warm   []session.ShardID
}

type errand struct {
	to session.NodeID
	session.Carriage
	frame []byte // empty for an escort
}

// Branch returns a new branch, which sends by out and gives its frames to h.
func (m *Mesh) Branch(out udp.Sender, h Handler) (*Branch, error) {
	if m.trunk.branches == maxBranches {
		return nil, errors.New("the mesh has no room for another branch")
	}
	b := &Branch{self: m.self, index: m.trunk.branches, trunk: &m.trunk, handler: h}
	m.trunk.branches++
	var err error
	b.courier, err = newCourier(&chart{self: m.self}, m.credentials.MemberKey[:], out, &b.count)
	return b, err
}

// Carry returns room for one unreliable frame, as gather describes. It bundles by slice for a peer that is spread.
func (m *Mesh) Carry(now mono.Time, to session.NodeID, c session.Carriage, size int) []byte {
	if p := m.peer(to); p != nil && p.load.forwarders != 0 {
		return m.trunk.own.Carry(now, to, c, size)
	}
	return m.gather(now, to, c, size)
}

// Run does a branch's errands, which may be nil.
func (m *Mesh) Run(now mono.Time, errands *Errands) {
	if errands == nil {
		return
	}
	for _, shard := range errands.warm {
		m.Warm(now, shard)
	}
	for _, e := range errands.frames {
		if len(e.frame) > 0 || m.escortDue(now, e) {
			copy(m.gather(now, e.to, e.Carriage, len(e.frame)), e.frame)
		}
	}
}

// escortDue lets one escort do for all the branches.
func (m *Mesh) escortDue(now mono.Time, e errand) bool {
	p := m.peer(e.to)
	return p != nil && ticks(now, &p.escortAt[e.Route])
}

// ticks reports whether the time for an escort has come, and if so sets the next.
func ticks(now mono.Time, at *mono.Time) bool {
	if now < *at {
		return false
	}
	*at = (now/escortEvery + 1) * escortEvery
	return true
}

func (b *Branch) ask() *Errands {
	if b.errands == nil {
		b.errands = new(Errands)
	}
	return b.errands
}

// Usable is as for the Mesh.
func (b *Branch) Usable(_ mono.Time, id session.NodeID) bool {
	if id == b.self {
		return b.trunk.ready.Load()
	}
	return b.trunk.link(id).usable
}

// Level is as for the Mesh.
func (b *Branch) Level(id session.NodeID) uint8 { return b.trunk.link(id).load.level }

// Warm is as for the Mesh.
func (b *Branch) Warm(_ mono.Time, id session.ShardID) {
	if e := b.ask(); !slices.Contains(e.warm, id) {
		e.warm = append(e.warm, id)
	}
}

// Pick is as for the Mesh. preferred must be one of the shard's replicas.
func (b *Branch) Pick(now mono.Time, id session.ShardID, preferred int) session.NodeID {
	b.Warm(now, id)
	if s := b.trunk.shard(id); s != nil && s.choice[preferred].Load() != 0 {
		return session.NodeID(s.choice[preferred].Load())
	}
	return id.Node(preferred)
}

// Carry is as for the Mesh.
func (b *Branch) Carry(now mono.Time, to session.NodeID, c session.Carriage, size int) []byte {
	l := b.trunk.link(to)
	if l.current == nil || !l.ways[0].open || size > MaxFrame {
		e := b.ask()
		e.frames = append(e.frames, errand{to, c, make([]byte, size)})
		return e.frames[len(e.frames)-1].frame
	}
	o := b.outlets.Get(to)
	if o == nil {
		o = new(outlet)
		b.outlets.Put(to, o)
	}
	if ticks(now, &o.escortAt[c.Route]) {
		e := b.ask()
		e.frames = append(e.frames, errand{to: to, Carriage: c})
	}
	switch {
	case c.Route == 0, l.ways[1].open && o.admits(l, 1):
	case o.admits(l, 0):
		c.Route = 0
	default:
		b.count[framesShed]++
		return b.sealing[:size]
	}
	c.Slice %= session.Slice(max(l.load.forwarders, 1)) // the slices of one forwarder share datagrams
	bundle := o.bundleFor(to, c)
	if !bundle.fits(chunkFrame, size) {
		if l.ways[0].shed+l.ways[1].shed == 0 {
			bundle.pad()
		}
		b.emit(now, bundle)
	}
	if !bundle.listed {
		bundle.listed, b.filling = true, append(b.filling, bundle)
	}
	bundle.frames++
	return bundle.add(chunkFrame, size)
}

// admits reports whether one more frame of leg 1 may take a way.
func (o *outlet) admits(l *link, way session.Leg) bool {
	if o.owed[way] += l.ways[way].shed; o.owed[way] < 1 {
		return true
	}
	o.owed[way]--
	return false
}

func (o *outlet) bundleFor(to session.NodeID, c session.Carriage) *slicedBundle {
	place := &o.bundles[c.Route][c.Slice][0]
	if c.Voice {
		place = &o.bundles[c.Route][c.Slice][1]
	}
	if *place == nil {
		*place = &slicedBundle{to: to, Carriage: c}
	}
	return *place
}

// emit sends a bundle by its way, or by the primary if that has closed meanwhile.
func (b *Branch) emit(now mono.Time, bundle *slicedBundle) {
	defer bundle.clear()
	l := b.trunk.link(bundle.to)
	w := l.ways[bundle.Route]
	if !w.open {
		w = l.ways[0]
	}
	plain := bundle.plain[plainHeader-slicedHeader : plainHeader+bundle.size]
	binary.BigEndian.PutUint32(plain, uint32(stampOf(now)))
	sealed := b.seal(l.current, bundle.Carriage, plain)
	if sealed == nil {
		b.count[framesDropped] += uint64(bundle.frames)
		return
	}
	b.followTopology()
	if w.twice {
		b.courier.send(bundle.to, nil, sealed)
	}
	var via path
	if w.relay != 0 {
		via = append(b.courier.relays[:0], w.relay)
	}
	b.courier.send(bundle.to, via, sealed)
	b.count[framesSent] += uint64(bundle.frames)
	b.count[frameDatagramsSent]++
}

func (b *Branch) followTopology() {
	if t := b.trunk.view.Load().topology; t != b.courier.topology {
		b.courier.setTopology(t)
	}
}

// Flush sends what has gathered. It returns what the Mesh is to Run, or nil.
func (b *Branch) Flush(now mono.Time) *Errands {
	for _, bundle := range b.filling {
		b.emit(now, bundle)
		bundle.listed = false
	}
	errands := b.errands
	b.filling, b.errands = b.filling[:0], nil
	return errands
}

// Relays reports whether a datagram is one that any branch can Receive, and pass on.
func Relays(datagram []byte) bool {
	return len(datagram) > 1 && len(datagram) <= udp.MaxPayload && datagram[0] == version && kindOf(datagram) == kindHop
}

// SliceOf returns the slice of a sliced datagram. Only the goroutine that runs that slice may Receive it.
func SliceOf(datagram []byte) (s session.Slice, sliced bool) {
	slot := udp.SlotOf(datagram)
	if slot == 0 || slot > session.Slices || len(datagram) > udp.MaxPayload || datagram[0] != version || kindOf(datagram) != kindSliced {
		return 0, false
	}
	return session.Slice(slot - 1), true
}

// Receive takes a datagram for which Relays or SliceOf holds. It neither keeps nor changes d.Data.
func (b *Branch) Receive(now mono.Time, d udp.Datagram) {
	if Relays(d.Data) {
		b.followTopology()
		b.courier.relayHop(d.Data)
		return
	}
	from, body := b.open(now, d.Data)
	for len(body) > 0 {
		kind, frame, rest, ok := readChunk(body)
		if kind == chunkPadding {
			return
		}
		if !ok || kind != chunkFrame {
			b.count[malformed]++
			return
		}
		b.handler.Frame(now, from, frame)
		body = rest
	}
}

// Counters adds the branch's counts to the Mesh's.
func (b *Branch) Counters(into map[string]uint64) { b.count.addTo(into) }
