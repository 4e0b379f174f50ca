package edge

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
)

// An Xn handover is the gNBs' own business, until the target asks for the path to be switched (TS 23.502 4.9.1.2). It needs
// both gNBs at one edge. The connection keeps its AMF ID and its uplink tunnel, and changes gNB. No other edge knows that ID: see ids.go.

// xnSwitch is the uplink that crosses a path switch. The target sends on the tunnel before the edge has heard of the move, and
// the source after.
type xnSwitch struct {
	early []earlyPacket // the last maxEarly from other listed gNBs, kept until one of those shows that it has the UE
	// former is the source's address, from which packets are taken until xnOverlap after the switch.
	former   netip.Addr
	switched mono.Time
	// source names the connection as it was, until the UE has been heard through the target. See releaseAtSource.
	source lostNote
}

type earlyPacket struct {
	from   netip.Addr
	at     mono.Time
	packet []byte
}

const (
	maxEarly  = 32
	xnOverlap = time.Second
)

// uplinkFromAnother takes a packet on a connection's tunnel that is not from its gNB.
func (e *Edge) uplinkFromAnother(c *connection, from netip.Addr, packet []byte) {
	if c.xn != nil && from == c.xn.former && e.now.Sub(c.xn.switched) < xnOverlap {
		e.uplink(c, packet)
		return
	}
	if e.gnbAt(from) == nil {
		e.counters[WrongPeers]++
		return
	}
	if c.xn == nil {
		c.xn = &xnSwitch{}
	}
	if len(c.xn.early) == maxEarly {
		e.counters[WrongPeers]++
		c.xn.early = slices.Delete(c.xn.early, 0, 1)
	}
	c.xn.early = append(c.xn.early, earlyPacket{from, e.now, slices.Clone(packet)})
}

// switchPath takes PathSwitchRequest (TS 38.413 8.4.4).
func (e *Edge) switchPath(g *gnb, m *n2.PathSwitchRequest) {
	refuse := func(cause n2.Cause) {
		failure := &n2.PathSwitchRequestFailure{IDs: m.IDs, Cause: cause}
		for _, s := range m.Ready {
			failure.Sessions = append(failure.Sessions, s.ID)
		}
		e.counters[HandoversFailed]++
		e.tellAbout(g, m.AMF, failure)
	}
	c := e.connections[m.AMF]
	if c == nil || c.ue == nil || c.ue.conn != c || !c.downlink.Exists() {
		refuse(n2.UnknownLocalID)
		return
	}
	u := c.ue
	s, ok := e.usable(g, u, m.Ready)
	if !ok {
		refuse(n2.UnknownSession)
		return
	}
	e.counters[PathSwitches]++
	e.abandonDeparture(u)
	e.markEnd(c)
	e.leaveGNB(u)
	before := c.xn
	c.xn = &xnSwitch{former: c.gnb.tunnel.Addr(), switched: e.now, source: lostNote{n2.GNBID(c.gnb.ID), c.IDs}}
	delete(c.gnb.connections, c.RAN)
	c.gnb, u.lastGNB = g, g
	e.name(c, m.RAN)
	e.setDownlink(c, s.Downlink, s.Flows)
	e.relocate(u, m.Location)

	done := &n2.PathSwitchRequestAcknowledge{
		IDs: c.IDs, Slice: e.network.slice, NextHop: u.security.switched(),
		Session: s.ID, Uplink: n2.Tunnel{Addr: e.network.n3, TEID: c.teid},
	}
	if theirs := u.capabilities.forGNB(); theirs != m.Algorithms {
		done.Algorithms = &theirs
	}
	e.send(c, done)
	if before != nil {
		for _, p := range before.early {
			if p.from == g.tunnel.Addr() && e.now.Sub(p.at) < xnOverlap {
				e.uplink(c, p.packet)
			}
		}
	}
	e.modifyAfresh(c)
	e.stay(u)
}

// ueHeard follows a packet or a NAS message that has come through a connection's own gNB.
func (c *connection) ueHeard() {
	if c.xn != nil {
		c.xn.source = lostNote{}
	}
}

// releaseAtSource follows the end of a connection. Two gNBs' requests can pass each other, so a UE that was never heard through the
// last target may have been at the source all along. It would take itself for connected there, and hear no page.
func (e *Edge) releaseAtSource(c *connection) {
	if c.xn == nil || c.handedOver {
		return
	}
	if g := e.findGNB(c.xn.source.gnb); g != nil && g != c.gnb {
		e.releaseLost(g, c.xn.source.ids, true)
	}
}
