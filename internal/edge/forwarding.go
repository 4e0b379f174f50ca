package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// Data forwarding (TS 38.300 9.2.3.2.3). The source gNB hands back the downlink that it has not delivered, and the edges send that after
// the UE: see phone/handedback.go. An end marker follows the last, so that the target gNB knows when to start on new ones.
// Only two gNBs of one edge may forward directly. Between edges, nothing could then keep a late packet of the old epoch from the UE.
//
// A target gNB may decline that for the voice flow, whose new frames would wait for the marker. But only the source gNB knows which
// frames came too late for the UE. So the source edge asks it for those too, and they go to the target gNB as new ones.

// relay is the way from a source connection to the target side, from HandoverCommand until that connection is closed.
type relay struct {
	isLocal  bool // the target is this edge's; otherwise the proxy knows the way
	forwards bool
	tunnels  []relayed
}

// relayed joins a tunnel that ends at this edge to one that ends at the target gNB.
type relayed struct {
	here, there n2.TEID
	ended       bool
	voiceApart  bool // the target gNB takes no voice there
	network     session.Network
	queued      bool // some of its packets may have taken the bulk lane, so its end marker must
}

// drainWait is how long a source gNB is left to forward, once its UE has reached the target.
const drainWait = 500 * time.Millisecond

// takeForwarding notes the forwarding tunnels that a target gNB offers, and returns those that end at its listed address.
func (e *Edge) takeForwarding(c *connection, offered n2.Forwarding) (taken n2.Forwarding) {
	take := func(t n2.Tunnel) bool {
		if t.Addr != c.gnb.tunnel.Addr() {
			return false
		}
		c.forwards = append(c.forwards, t)
		return true
	}
	if take(offered.Tunnel) {
		taken.Tunnel, taken.Flows = offered.Tunnel, offered.Flows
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
	through := func(t n2.Tunnel, n session.Network) n2.Tunnel {
		here := e.newTEID(c, gtpu.Forwarding)
		r.tunnels = append(r.tunnels, relayed{here: here, there: t.TEID, network: n})
		return n2.Tunnel{Addr: e.network.n3, TEID: here}
	}
	for s := range sessions {
		f := &sessions[s]
		n, known := u.sessions.find(f.ID)
		if !known {
			n = session.Internet
		}
		if f.Tunnel.Exists() {
			f.Tunnel = through(f.Tunnel, n)
			if known && c.tunnels[n].flows.Has(n2.VoiceFlow) && !f.Flows.Has(n2.VoiceFlow) && len(f.DRBs) == 0 {
				f.Flows, r.tunnels[len(r.tunnels)-1].voiceApart = f.Flows.With(n2.VoiceFlow), true
			}
		}
		for i := range f.DRBs {
			f.DRBs[i].Tunnel = through(f.DRBs[i].Tunnel, n)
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
func (e *Edge) relayForwarded(c *connection, d *udp.Datagram, m gtpu.Message) {
	if d.From.Addr() != c.gnb.tunnel.Addr() {
		e.counters[WrongPeers]++
		return
	}
	tunnels := c.relay.tunnels
	t := &tunnels[slices.IndexFunc(tunnels, func(t relayed) bool { return t.here == n2.TEID(m.TEID) })]
	packet, isVoice := session.Packet(m.Payload), n2.QFI(m.QFI) == n2.VoiceFlow
	switch {
	case m.Type != gtpu.GPDU:
		e.relayWhole(c, t, d.Data)
	case e.isStale(c, isVoice, d.Waited) && e.writeOffPacket(c.gnb, c.phone, packet):
	case e.topology.AtLevel(level.V7) && !m.Numbered && packet.Valid():
		h := &phone.HandedBack{Network: t.network, Voice: isVoice, Billed: !e.writeOffPacket(c.gnb, c.phone, packet), Packet: packet}
		h.From, _ = e.topology.Allocated(packet.Source())
		t.queued = t.queued || h.Billed
		e.proxy.HandBack(e.now, c.phone, h, c.relay.isLocal)
	case isVoice && t.voiceApart:
		if !e.noteTarget(c, &missedNote{t.network, packet}) {
			e.writeOffPacket(c.gnb, c.phone, packet)
		}
	default:
		t.queued = t.queued || !isVoice
		if !e.relayWhole(c, t, d.Data) {
			e.writeOffPacket(c.gnb, c.phone, packet)
		}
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

// relayWhole passes a datagram on as it is, and reports whether it could.
func (e *Edge) relayWhole(c *connection, t *relayed, datagram []byte) bool {
	note := &forwardedNote{teid: t.there, datagram: datagram}
	if t.queued && !c.relay.isLocal && e.topology.AtLevel(level.V7) {
		return e.proxy.TellLater(e.now, c.phone, notes.Append(nil, note))
	}
	return e.noteTarget(c, note)
}

// N3Overflowed says that the edge's own socket has dropped some gtpu.Evidence, before any later one is given to FromGNBs.
// That may have been forwarded packets. If it was an answer, its request counts as lost.
func (e *Edge) N3Overflowed() {
	var sources []*connection
	for _, c := range e.byDownlink {
		if c.mayHandBack() {
			sources = append(sources, c)
		}
	}
	slices.SortFunc(sources, func(a, b *connection) int { return cmp.Compare(a.AMF, b.AMF) })
	for _, c := range sources {
		e.writeOffLeaver(c)
	}
	for _, g := range e.gnbs {
		e.writeOffFormer(g)
	}
}

// writeOffFormer is writeOffLeaver for the connections that have closed.
func (e *Edge) writeOffFormer(g *gnb) {
	for _, t := range g.path.former {
		e.proxy.WriteOff(e.now, t.phone, &g.path.Path, t.round)
	}
}

func (c *connection) mayHandBack() bool {
	return c.handedOver || c.relay != nil && len(c.relay.tunnels) > 0
}

// A packet that comes back staleAfter after the last was counted may have reached the old gNB after the target had gone on, since
// that is 100 ms after the UE has left, and the edge counts packets for seenWithin of those. A successor cannot know when that was.
const staleAfter = 50 * time.Millisecond

// isStale goes by a packet's arrival. A frame may be the only one of a pause, but is of no use once its call has had another.
func (e *Edge) isStale(c *connection, isVoice bool, waited time.Duration) bool {
	if isVoice {
		waited = min(waited, session.InCallFor)
	}
	return !c.relay.isLocal && (c.sentAt == 0 || e.now.Sub(c.sentAt)-waited > staleAfter)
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
	} else if m.TEID&gtpu.Forwarding != 0 { // an earlier process may have closed it
		e.writeOffFormer(g)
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
