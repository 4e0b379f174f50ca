package edge

import (
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// The UPF. Packets are not copied or queued here: the proxy keeps a UE's downlink, unbilled, whenever no gNB can take it.
//
//	N3 ── N3() ── the tunnel's peer? ── proxy.Send
//	N3 ── downlink() ────────────────── the proxy, once steer has released it

// N3 takes a GTP-U datagram, which it may change, and does not keep.
func (e *Edge) N3(now mono.Time, from netip.AddrPort, datagram []byte) {
	e.takeN3(now, &udp.Datagram{From: from, Data: datagram}, nil)
}

// takeN3 is given the connection that had the datagram's tunnel a moment ago, or nil.
func (e *Edge) takeN3(now mono.Time, d *udp.Datagram, c *connection) {
	e.now = now
	from := d.From
	m, ok := gtpu.Parse(d.Data)
	if !ok {
		e.counters[BadDatagrams]++
		return
	}
	n, isUplink := c.findTunnel(n2.TEID(m.TEID))
	if !isUplink {
		c = e.withTunnel(n2.TEID(m.TEID))
		n, isUplink = c.findTunnel(n2.TEID(m.TEID))
	}
	if c == nil || m.Unsupported || (m.Type != gtpu.GPDU && m.Type != gtpu.EndMarker) {
		e.signalled(from, m)
		return
	}
	switch {
	case !isUplink:
		e.relayForwarded(c, d, m)
	case m.Type != gtpu.GPDU:
	case from.Addr() == c.gnb.tunnel.Addr():
		c.gnb.path.heardUplink = true
		e.pathSwitcher.ueHeard(c)
		e.uplink(c, n, m.Payload)
	default:
		e.pathSwitcher.uplinkFromAnother(c, n, from.Addr(), m.Payload)
	}
}

// findTunnel returns the network of an uplink tunnel. c may be nil.
func (c *connection) findTunnel(teid n2.TEID) (_ session.Network, found bool) {
	if c == nil {
		return 0, false
	}
	return c.tunnels.find(teid)
}

func (e *Edge) uplink(c *connection, n session.Network, packet []byte) {
	e.counters[UplinkPackets]++
	e.counters[UplinkBytes] += uint64(len(packet))
	if len(packet) > session.MTU {
		e.tooBig(c, n, packet)
	} else {
		e.carryUplink(c, n, packet)
	}
}

func (e *Edge) carryUplink(c *connection, n session.Network, packet session.Packet) {
	if !packet.Valid() || !e.enters(&c.tunnels[n], n, packet) {
		e.counters[UplinkRefused]++
		return
	}
	e.markUplink(c.ue, n, packet)
	if c.ue != nil && isVoice(packet) {
		e.setPeer(c.ue, packet.Destination())
		if !e.voiceHeard(c.ue, n, c.ue.voice.peer) {
			e.renewRefusal(c.ue, c.tunnels[n].teid, c.ue.voice.peer)
			return
		}
	}
	if c.ue == nil && !c.handedOver && isVoice(packet) {
		e.expectCaller(c)
	}
	e.budget.current.carried++
	e.proxy.Send(e.now, c.phone, packet)
	if c.ue != nil && isVoice(packet) {
		e.spoke(c.ue)
	}
}

// enters gives a UE's packet the form that it has in the federation, and reports whether its session may carry it.
// An emergency session comes first on the radio, so it carries nothing but what is for the emergency destinations.
func (e *Edge) enters(t *tunnel, n session.Network, ip session.Packet) bool {
	if n != session.Internet && ip.Source() != t.address {
		return false
	}
	if n == session.SOS && e.topology.AnchorOf(t.address) != 0 { // it shares the usual address
		return !ip.Tagged() && e.topology.ExemptionOf(ip.Destination()) == session.Emergency
	}
	of, ok := e.topology.Enter(ip)
	return ok && of == n
}

// downlink sends a packet that the proxy has counted. steer sees to it that there is a tunnel for it.
func (e *Edge) downlink(now mono.Time, phone proxy.UE, n session.Network, packet []byte) {
	e.now = now
	u := e.receiver(phone)
	if u == nil || u.conn == nil || !u.conn.tunnels[n].downlink.Exists() {
		e.counters[DownlinkLost]++
		return
	}
	c, t, flow := u.conn, &u.conn.tunnels[n], n2.DataFlow
	if e.isVoiceFor(u, n, packet) {
		e.listened(u)
		e.thinDownlink(u)
		if far := session.Packet(packet).Source(); !e.voiceHeard(u, n, far) {
			e.stopDownlink(u, far) // its voice flow is about to go, and that message may overtake this packet
		} else if t.flows.Has(n2.VoiceFlow) {
			flow = n2.VoiceFlow
		}
	}
	e.usePath(c.gnb)
	c.sentAt = now
	e.budget.current.carried++
	e.counters[DownlinkPackets]++
	e.counters[DownlinkBytes] += uint64(len(packet))
	datagram := gtpu.AppendDownlink(e.datagram[:0], uint32(t.downlink.TEID), uint8(flow), packet)
	e.topology.Leave(datagram[len(datagram)-len(packet):], n)
	e.sendN3(c.gnb.tunnel, datagram)
}

// receiver returns the UE for which steer has released a phone's downlink, or nil.
func (e *Edge) receiver(phone proxy.UE) *ue {
	if slot := phone.Slot(); slot >= 0 && slot < len(e.receivers) && e.receivers[slot] != nil && e.receivers[slot].phone == phone {
		return e.receivers[slot]
	}
	return nil
}

func (e *Edge) sendN3(to netip.AddrPort, datagram []byte) {
	e.datagram = datagram
	e.out.N3(to, datagram)
}

// steer has the proxy deliver a UE's downlink exactly while a gNB can take it. Every change of that calls steer.
func (e *Edge) steer(u *ue) {
	e.touch(u)
	e.steerDownlink(u)
}

// steerDownlink is steer for a change that is not in the UE's record.
func (e *Edge) steerDownlink(u *ue) {
	if !u.hasPhone {
		return
	}
	e.proxy.ShareAddress(u.phone, u.sessions[session.SOS].exists() && u.sessions[session.SOS].address == u.address)
	if u.conn == nil || u.conn.tunnels.active() == 0 || u.conn.settling || u.conn.inactive && !u.voice.inCall || u.conn.gnb.path.down || e.holdsDownlink(u.departure) {
		e.proxy.Hold(u.phone)
		return
	}
	u.waiting &^= u.conn.tunnels.active()
	e.receivers = append(e.receivers, make([]*ue, max(u.phone.Slot()+1-len(e.receivers), 0))...)
	e.receivers[u.phone.Slot()] = u
	e.proxy.SetPath(u.phone, &u.conn.gnb.path.Path)
	e.proxy.Release(e.now, u.phone, u.conn.tunnels.active())
}

// packetWaits gets tunnels for the packets that the proxy keeps, unless those are on their way.
func (e *Edge) packetWaits(u *ue) {
	if u.inHandover() && !u.mayBePaged() {
		return
	}
	wanted := u.sessions.existing()
	if u.conn == nil && !wanted.Has(session.SOS) {
		wanted |= session.AllNetworks &^ u.knownToLack
	}
	e.discardWaiting(u, u.waiting&^wanted)
	switch {
	case u.waiting == 0:
	case u.conn == nil:
		e.pageInTurn(u)
	default:
		e.steer(u)
		e.resume(u)
	}
}

func (e *Edge) discardWaiting(u *ue, which session.Networks) {
	u.waiting &^= which
	if u.hasPhone && which != 0 {
		e.proxy.Discard(u.phone, which)
	}
}

// newTEID draws the name of a tunnel that ends here. It is random, since it and the gNB's address are all that guard the tunnel.
// kind is gtpu.Forwarding or zero.
func (e *Edge) newTEID(c *connection, kind uint32) n2.TEID {
	var teid n2.TEID
	for teid == 0 || e.withTunnel(teid) != nil {
		teid = n2.TEID(e.inLane(e.random())&^gtpu.Forwarding | kind)
	}
	e.tunnels.Put(teid, c)
	return teid
}

func (e *Edge) gnbAt(n3 netip.Addr) *gnb {
	if i := slices.IndexFunc(e.gnbs, func(g *gnb) bool { return g.tunnel.Addr() == n3 }); i >= 0 {
		return e.gnbs[i]
	}
	return nil
}

// signalled takes a datagram that is for no tunnel. Only a listed gNB is answered, so the edge reflects nothing at others.
func (e *Edge) signalled(from netip.AddrPort, m gtpu.Message) {
	switch g := e.gnbWith(from); {
	case g == nil:
		e.counters[WrongPeers]++
	case m.Unsupported:
		e.counters[BadDatagrams]++
		e.sendN3(g.tunnel, gtpu.AppendSupportedExtensions(e.datagram[:0]))
	case m.Type == gtpu.EchoRequest:
		e.sendN3(from, gtpu.AppendEchoResponse(e.datagram[:0], m.Sequence))
	case m.Type == gtpu.EchoResponse:
		e.echoed(g, m.Sequence)
	case m.Type == gtpu.GPDU && m.TEID != 0:
		e.counters[UnknownTunnels]++
		e.forwardedInVain(g, m)
		e.sendN3(g.tunnel, gtpu.AppendErrorIndication(e.datagram[:0], m.TEID, e.network.n3))
	case m.Type == gtpu.ErrorIndication:
		if teid, ok := m.LostTunnel(); ok {
			e.tunnelLost(g, n2.Tunnel{Addr: from.Addr(), TEID: n2.TEID(teid)})
		}
	}
}
