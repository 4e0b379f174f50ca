package gateway

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// A node sends a packet out before anybody else knows of it. If its machine is then lost, the bill lacks all that had yet to
// reach an anchor, which behind a slow or lossy link is much. So a node mirrors its counts to another at its site, which hands
// them in if it dies (sibling.go), and holds its packets while 100 ms of them are unconfirmed. The model is spec/mirrors.pml.
//
// Holding helps only if the trouble is this node's own. So it goes on alone, under the rule of unheard.go, while the trouble is
// the sibling's: that has fallen silent, or the anchor has had later datagrams than the batch which the sibling lacks.

const (
	mirrorEvery = 40 * time.Millisecond
	// An anchor is ahead of the sibling once it has had a datagram that left so much later than the unconfirmed batch.
	aheadBy = 20 * time.Millisecond
	// A sibling is dead or stalled once nothing has come from it for so long. That bounds the hold, however far the anchors are.
	siblingSilentAfter = 200 * time.Millisecond
	// A batch that is unconfirmed for so long may be lost. The next has every count, and goes to the next sibling.
	mirrorLostAfter = time.Second
	// maxMirrored is the most counts in a batch, which must fit a message.
	maxMirrored = 1 << 16
)

// mirror is a node's standing with the sibling that keeps its counts.
//
// Invariant: a packet that has been counted and arrived before both sentSince and risenSince is confirmed by that sibling, or logged.
type mirror struct {
	siblings []session.NodeID  // the first has the counts
	process  frame.Incarnation // of that sibling, which has had them all; zero if none has
	heardAt  mono.Time         // when its last datagram arrived; zero until it has confirmed a batch
	readAt   mono.Time         // and when that was read

	sentAt      mono.Time // the last batch
	unconfirmed bool
	// When the oldest packet arrived that the unconfirmed batch counts, and the oldest that has been counted since; or mono.Never.
	sentSince, risenSince mono.Time

	held      leg.Ring
	heldSince mono.Time         // when the oldest arrived that waits there, or mono.Never
	heldFor   []session.ShardID // the anchors that those came from
}

func newMirror() mirror {
	return mirror{sentSince: mono.Never, risenSince: mono.Never, heldSince: mono.Never, held: leg.Ring{KeepFor: StaleAfter}}
}

// findSiblings follows a change of the federation.
func (g *Gateway) findSiblings() {
	siblings := g.links.Topology.GatewaySiblings(g.links.Self)
	m := &g.mirror
	if !slices.Equal(slices.Sorted(slices.Values(siblings)), slices.Sorted(slices.Values(m.siblings))) {
		m.siblings, m.heardAt, m.sentSince, m.risenSince = siblings, 0, mono.Never, mono.Never
		g.counts.mirrors = len(siblings) > 0
		g.mirrorAll()
	}
}

// mirrorAll gives up the unconfirmed batch, and has the next hold every count that is not logged.
func (g *Gateway) mirrorAll() {
	m := &g.mirror
	m.process, m.unconfirmed = 0, false
	g.counts.unmirrorAll()
}

// counted follows the counting of a packet that arrived at that time.
func (m *mirror) counted(arrivedAt mono.Time) { m.risenSince = min(m.risenSince, arrivedAt) }

// flushMirror sends the batch that is due, and returns when to call it again. An idle node sends empty ones, to show that it runs.
func (g *Gateway) flushMirror(now mono.Time) mono.Time {
	m := &g.mirror
	if len(m.siblings) == 0 {
		return mono.Never
	}
	if m.unconfirmed && now.Sub(m.sentAt) >= mirrorLostAfter {
		if len(m.siblings) > 1 {
			m.siblings, m.heardAt = append(m.siblings[1:], m.siblings[0]), 0
		}
		g.mirrorAll()
	}
	if !m.unconfirmed {
		if due := max(min(m.sentAt, m.risenSince).Add(mirrorEvery), m.sentAt+1); now < due {
			return due
		}
		batch, complete := g.counts.mirror(now, g.phones.current)
		g.mesh.Send(now, m.siblings[0], mesh.Urgent, peer.GatewayMessage(batch))
		m.sentAt, m.unconfirmed, m.sentSince = now, true, min(m.sentSince, m.risenSince)
		if m.risenSince = m.sentSince; complete {
			m.risenSince = mono.Never
		}
	}
	return m.sentAt.Add(mirrorLostAfter)
}

// mirrored takes a sibling's confirmation.
func (g *Gateway) mirrored(now mono.Time, from session.NodeID, c *peer.Mirrored) {
	m := &g.mirror
	if len(m.siblings) == 0 || from != m.siblings[0] || c.Of != g.phones.current {
		return
	}
	m.heardAt = now.Add(-g.waited)
	switch {
	case !m.unconfirmed || c.At != m.sentAt:
	case m.process != 0 && c.By != m.process: // it has restarted, and lacks the earlier batches
		g.mirrorAll()
	default:
		m.process, m.unconfirmed, m.sentSince = c.By, false, mono.Never
		for _, h := range g.unheard.all {
			h.atMirror = g.passageTo(h.shard)
		}
	}
}

// noteSibling follows each datagram. A sibling that cannot hear this node sends only the mesh's probes, which show that it runs.
func (g *Gateway) noteSibling(now mono.Time) {
	if m := &g.mirror; m.heardAt != 0 {
		if readAt := g.mesh.Confirmations(m.siblings[0]).Heard; readAt != m.readAt {
			m.heardAt, m.readAt = now.Add(-g.waited), readAt
		}
	}
}

// passage counts the datagrams that an anchor's replicas have reported on, and those of them that arrived.
type passage struct{ reported, arrived uint64 }

func (g *Gateway) passageTo(anchor session.ShardID) (p passage) {
	for replica := range g.links.Topology.Replicas(anchor) {
		c := g.mesh.Confirmations(anchor.Node(replica))
		p.reported, p.arrived = p.reported+c.Reported, p.arrived+c.Arrived
	}
	return p
}

// isAhead reports whether an anchor is a better witness than the sibling. Under heavy loss, a later datagram says nothing of the earlier Acks.
func (g *Gateway) isAhead(anchor session.ShardID) bool {
	m := &g.mirror
	if !m.unconfirmed || g.confirmedBy(anchor) < m.sentAt.Add(aheadBy) {
		return false
	}
	p, before := g.passageTo(anchor), g.unheard.anchors[anchor].atMirror
	return 4*int64(p.arrived-before.arrived) >= 3*int64(p.reported-before.reported)
}

// awaitsMirror reports whether a packet that arrived from an anchor at that time must wait for the sibling.
func (g *Gateway) awaitsMirror(now, arrivedAt mono.Time, anchor session.ShardID) bool {
	m := &g.mirror
	if m.heardAt == 0 || now.Add(-g.waited).Sub(m.heardAt) >= siblingSilentAfter {
		return false
	}
	since := min(m.sentSince, m.risenSince, arrivedAt)
	if len(g.unwritten) > 0 {
		since = min(since, g.unwritten[0].arrivedAt)
	}
	span := arrivedAt.Sub(since)
	return span >= session.UnbilledPerGateway && span >= g.mirrorWindow() && !g.isAhead(anchor)
}

// mirrorWindow returns how long a packet may be unconfirmed. It waits for the last batch's confirmation and then for its own.
// So if the way to the sibling is long, as behind this node's own queue, a fixed window would drop calls with nothing broken.
func (g *Gateway) mirrorWindow() time.Duration {
	return max(session.UnbilledPerGateway, mirrorEvery+2*g.mesh.Confirmations(g.mirror.siblings[0]).RoundTrip)
}

// holdForMirror keeps a packet. No Ack then goes to its anchor, which is asked instead whether it hears this node.
func (g *Gateway) holdForMirror(now, arrivedAt mono.Time, anchor session.ShardID, f *frame.Frame) {
	g.figures.held++
	g.mirror.held.Keep(arrivedAt, f, [session.Legs]session.NodeID{anchor.Node(0)})
	g.mirror.holds(arrivedAt, anchor)
	g.mesh.Question(now, anchor, aheadBy)
}

// releaseMirrored follows a datagram, and sends out the packets that need wait no longer.
func (g *Gateway) releaseMirrored(now mono.Time) {
	m := &g.mirror
	oldest := max(m.heldSince, now.Add(-StaleAfter))
	mayGo := func(anchor session.ShardID) bool { return !g.awaitsMirror(now, oldest, anchor) }
	if m.heldSince == mono.Never || !slices.ContainsFunc(m.heldFor, mayGo) {
		return
	}
	m.heldSince, m.heldFor = mono.Never, m.heldFor[:0]
	var f frame.Frame
	for kept, b := range m.held.All(now) {
		switch anchor := kept.By[0].Shard(); {
		case kept.By[0] == 0:
		case g.awaitsMirror(now, kept.At, anchor):
			m.holds(kept.At, anchor)
		case f.Parse(b):
			kept.By[0] = 0
			g.sendOut(now, g.phones.at(now, f.Packet.Source, nil), &f, arrival{at: kept.At, anchor: anchor, heard: true})
		}
	}
	if m.heldSince == mono.Never {
		m.held.Clear()
	}
}

func (m *mirror) holds(arrivedAt mono.Time, anchor session.ShardID) {
	m.heldSince = min(m.heldSince, arrivedAt)
	if !slices.Contains(m.heldFor, anchor) {
		m.heldFor = append(m.heldFor, anchor)
	}
}

// unmirror has a tally's present value go in the next batch to the sibling.
func (c *counts) unmirror(t *tally) {
	if c.mirrors && !t.unmirrored && !t.foreign {
		t.unmirrored, c.unmirrored = true, append(c.unmirrored, t)
	}
}

// unmirrorAll does so for just those that are not logged.
func (c *counts) unmirrorAll() {
	for _, t := range c.unmirrored {
		t.unmirrored = false
	}
	c.unmirrored = nil
	for _, h := range c.homes {
		for _, t := range slices.Concat(h.sent, h.waiting) {
			c.unmirror(t)
		}
	}
}

// mirror cuts a batch for the sibling, and reports whether it has every count that has risen.
func (c *counts) mirror(now mono.Time, latest frame.Incarnation) (batch *peer.Mirror, complete bool) {
	batch = &peer.Mirror{Latest: latest, At: now, Homes: make([]peer.MirroredHome, len(c.homes))}
	parts := make(map[session.ShardID]*peer.MirroredHome, len(c.homes))
	for i, h := range c.homes {
		batch.Homes[i] = peer.MirroredHome{Shard: h.shard, LoggedBefore: min(now, h.unloggedSince())}
		parts[h.shard] = &batch.Homes[i]
	}
	n := min(len(c.unmirrored), maxMirrored)
	for _, t := range c.unmirrored[:n] {
		t.unmirrored = false
		if part := parts[t.home]; part != nil { // or else it was logged before its home went
			part.Uplinks = append(part.Uplinks, t.uplink(t.home, latest, t.present()))
		}
	}
	c.unmirrored = slices.Delete(c.unmirrored, 0, n)
	return batch, len(c.unmirrored) == 0
}
