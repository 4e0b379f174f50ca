package edge

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// Data forwarding (TS 38.300 9.2.3.2.3). The source gNB sends the downlink that it has not delivered to the target gNB:
// straight there if it says that it can, and otherwise through the edges. Those packets were billed when they were first
// sent on N3, and are not billed again. An end marker follows the last, so that the target knows when to start on new ones.
//
// A target gNB may decline that for the voice flow, whose new frames would wait for the marker. But only the source gNB knows which
// frames came too late for the UE. So the source edge asks it for those too, and they go to the target gNB as new ones.

// relay is the way from a source connection to the target side, from HandoverCommand until that connection is closed.
type relay struct {
	isLocal   bool // the target is this edge's; otherwise the proxy knows the way
	forwards  bool
	tunnels   []relayed
	lastFrame mono.Time // when that was counted for its UE
}

// relayed joins a tunnel that ends at this edge to one that ends at the target gNB.
type relayed struct {
	here, there n2.TEID
	ended       bool
	voiceApart  bool            // the target gNB takes no voice there
	network     session.Network // if so
}

// drainWait is how long a source gNB is left to forward, once its UE has reached the target.
const drainWait = 500 * time.Millisecond

// takeForwarding notes the forwarding tunnels that a target gNB offers, and returns those that end at its listed address.
func (e *Edge) takeForwarding(c *connection, n session.Network, offered n2.Forwarding) (taken n2.Forwarding) {
	take := func(t n2.Tunnel) bool {
		if t.Addr != c.gnb.tunnel.Addr() {
			return false
		}
		c.forwards = append(c.forwards, t)
		return true
	}
	if take(offered.Tunnel) {
		taken.Tunnel, taken.Flows = offered.Tunnel, offered.Flows
		c.awaitForwarded(n, offered.Tunnel)
	}
	for _, d := range offered.DRBs {
		if take(d.Tunnel) {
			taken.DRBs = append(taken.DRBs, d)
		}
	}
	return taken
}

// openRelay returns the forwarding tunnels that the source gNB is to use, given the target's.
func (e *Edge) openRelay(c *connection, u *ue, sessions []n2.SessionForwarding) []n2.SessionForwarding {
	r := &relay{isLocal: u.departure.local, forwards: len(sessions) > 0}
	c.relay = r
	if u.departure.direct {
		return sessions
	}
	through := func(t n2.Tunnel) n2.Tunnel {
		here := e.newTEID(c, gtpu.Forwarding)
		r.tunnels = append(r.tunnels, relayed{here: here, there: t.TEID})
		return n2.Tunnel{Addr: e.network.n3, TEID: here}
	}
	for s := range sessions {
		f := &sessions[s]
		if f.Tunnel.Exists() {
			f.Tunnel = through(f.Tunnel)
			n, known := u.sessions.find(f.ID)
			if known && c.tunnels[n].flows.Has(n2.VoiceFlow) && !f.Flows.Has(n2.VoiceFlow) && len(f.DRBs) == 0 {
				t := &r.tunnels[len(r.tunnels)-1]
				f.Flows, t.voiceApart, t.network = f.Flows.With(n2.VoiceFlow), true, n
			}
		}
		for i := range f.DRBs {
			f.DRBs[i].Tunnel = through(f.DRBs[i].Tunnel)
		}
	}
	return sessions
}

// forwardsAll reports whether a source gNB is told to forward every flow of a connection.
func forwardsAll(c *connection, u *ue, sessions []n2.SessionForwarding) bool {
	var covered session.Networks
	for _, f := range sessions {
		if n, ok := u.sessions.find(f.ID); ok && f.Tunnel.Exists() && c.tunnels[n].flows&^f.Flows == 0 {
			covered |= n.Set()
		}
	}
	return c.tunnels.active()&^covered == 0
}

// closedRelay is a forwarding tunnel that has been closed before its end marker, while its gNB may still hand back unproven packets.
type closedRelay struct {
	teid  n2.TEID
	phone proxy.UE
	round uint64 // the last of those
}

func (e *Edge) closeRelay(c *connection) {
	if c.relay == nil {
		return
	}
	for _, t := range c.relay.tunnels {
		e.tunnels.Delete(t.here)
		if p := &c.gnb.path; !t.ended && p.owes() {
			p.closedRelays = append(p.closedRelays, closedRelay{t.here, c.phone, p.usedIn})
		}
	}
	c.relay = nil
	e.touchConn(c)
}

// relayForwarded takes a packet or an end marker on one of a source connection's forwarding tunnels.
func (e *Edge) relayForwarded(c *connection, from netip.Addr, m gtpu.Message, datagram []byte) {
	if from != c.gnb.tunnel.Addr() {
		e.counters[WrongPeers]++
		return
	}
	tunnels := c.relay.tunnels
	t := &tunnels[slices.IndexFunc(tunnels, func(t relayed) bool { return t.here == n2.TEID(m.TEID) })]
	isFrame := m.Type == gtpu.GPDU && n2.QFI(m.QFI) == n2.VoiceFlow
	if isFrame && e.isStale(c) && e.writeOffPacket(c.gnb, c.phone, m.Payload) {
		return
	}
	var note wire.Coder = &forwardedNote{teid: t.there, datagram: datagram}
	if isFrame && t.voiceApart {
		note = &missedNote{t.network, m.Payload}
	}
	if !e.noteTarget(c, note) && m.Type == gtpu.GPDU {
		e.writeOffPacket(c.gnb, c.phone, m.Payload)
	}
	if m.Type != gtpu.EndMarker || t.ended {
		return
	}
	t.ended = true
	e.touchConn(c)
	if c.ue == nil && !slices.ContainsFunc(tunnels, func(t relayed) bool { return !t.ended }) {
		e.release(c, n2.SuccessfulHandover)
	}
}

// writeOffLeavers follows the loss of datagrams that may have been forwarded packets. Nothing tells which unproven ones those were.
func (e *Edge) writeOffLeavers() {
	var sources []*connection
	for _, c := range e.byDownlink {
		if c.handedOver || c.relay != nil && len(c.relay.tunnels) > 0 {
			sources = append(sources, c)
		}
	}
	slices.SortFunc(sources, func(a, b *connection) int { return cmp.Compare(a.AMF, b.AMF) })
	for _, c := range sources {
		e.proxy.WriteOff(e.now, c.phone, &c.gnb.path.Path, c.gnb.path.usedIn)
	}
	for _, g := range e.gnbs {
		for _, t := range g.path.former {
			e.proxy.WriteOff(e.now, t.phone, &g.path.Path, t.round)
		}
	}
}

// A frame that comes back staleAfter after the last was counted may have reached the old gNB after the target had gone on, since
// that is 100 ms after the UE has left, and the edge counts frames for seenWithin of those. Nobody could play it by then.
const staleAfter = 50 * time.Millisecond

func (e *Edge) isStale(c *connection) bool {
	c.noteLastFrame()
	r := c.relay
	return !r.isLocal && r.lastFrame != 0 && e.now.Sub(r.lastFrame) > staleAfter
}

// writeOffPacket takes one that a gNB has handed back off the bill, and reports whether it has. The answer that would prove it comes
// behind it. So one that is proven was at the gNB before its UE left, and is billed for good.
func (e *Edge) writeOffPacket(g *gnb, phone proxy.UE, packet session.Packet) bool {
	if !packet.Valid() {
		return false
	}
	from, _ := e.topology.Allocated(packet.Source())
	return e.proxy.WriteOffPacket(e.now, phone, &g.path.Path, from, len(packet))
}

// forwardedInVain takes a packet for a tunnel that the edge does not have.
func (e *Edge) forwardedInVain(g *gnb, m gtpu.Message) {
	if i := slices.IndexFunc(g.path.closedRelays, func(r closedRelay) bool { return r.teid == n2.TEID(m.TEID) }); i >= 0 {
		e.writeOffPacket(g, g.path.closedRelays[i].phone, m.Payload)
	}
}

func (c *connection) noteLastFrame() {
	if c.relay != nil && c.ue != nil {
		c.relay.lastFrame = c.ue.voice.listened
	}
}

// drain ends a source connection whose UE has reached the target. The end marker is sent only now, and not at
// HandoverCommand, since a gNB may drop whatever follows one, and until now the handover could be cancelled.
func (e *Edge) drain(c *connection) {
	c.handedOver = true
	e.touchConn(c)
	e.markEnd(c)
	if c.relay == nil || !c.relay.forwards {
		e.release(c, n2.SuccessfulHandover)
		return
	}
	e.awaitDrain(c)
}

// awaitDrain gives up on a gNB's end markers. What that has forwarded may still wait in either one's socket, and has been billed.
// So the edge first asks it once more, and reads N3 as far as the answer.
func (e *Edge) awaitDrain(c *connection) {
	e.after(&c.timer, drainWait, func() {
		if c.relay == nil || len(c.relay.tunnels) == 0 {
			e.release(c, n2.SuccessfulHandover)
			return
		}
		e.usePath(c.gnb)
		e.releaseAfterRound(c, c.gnb.path.usedIn)
	})
}

func (e *Edge) releaseAfterRound(c *connection, round uint64) {
	if p := &c.gnb.path; p.Answers && !p.down && p.Settled < round {
		e.after(&c.timer, proveAfter, func() { e.releaseAfterRound(c, round) })
	} else {
		e.release(c, n2.SuccessfulHandover)
	}
}

// markEnd says that a connection's downlink tunnels have carried their last packets (TS 29.281 7.3.2).
func (e *Edge) markEnd(c *connection) {
	for n := range c.tunnels.active().All() {
		e.sendN3(c.gnb.tunnel, gtpu.AppendEndMarker(e.datagram[:0], uint32(c.tunnels[n].downlink.TEID)))
	}
}
