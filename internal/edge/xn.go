package edge

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// An Xn handover is the gNBs' own business, until the target asks for the path to be switched (TS 23.502 4.9.1.2). It needs
// both gNBs at one edge. The connection keeps its AMF ID and its uplink tunnels, and changes gNB. No other edge knows that ID: see ids.go.

// xnSwitch is the uplink that crosses a path switch. The target sends on the tunnel before the edge has heard of the move, and
// the source after.
type xnSwitch struct {
	early []earlyPacket // the last maxEarly from other listed gNBs, kept until one of those shows that it has the UE
	// former is the source's address, from which packets are taken until xnOverlap after the switch.
	former   netip.Addr
	switched mono.Time
	// source names the connection as it was, until the UE has been heard through the target. See releaseAtSource.
	source connectionName
	left   [session.NetworkCount]n2.TEID // its downlink tunnels there
}

type connectionName struct {
	gnb n2.GNBID
	n2.IDs
}

type earlyPacket struct {
	network session.Network
	from    netip.Addr
	at      mono.Time
	packet  []byte
}

const (
	maxEarly  = 32
	xnOverlap = time.Second
)

// pathSwitcher is the path switch that follows an Xn handover (TS 38.413 8.4.4).
type pathSwitcher struct{ *Edge }

// uplinkFromAnother takes a packet on a connection's tunnel that is not from its gNB.
func (e *pathSwitcher) uplinkFromAnother(c *connection, n session.Network, from netip.Addr, packet []byte) {
	if c.xn != nil && from == c.xn.former && e.now.Sub(c.xn.switched) < xnOverlap {
		e.uplink(c, n, packet)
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
	c.xn.early = append(c.xn.early, earlyPacket{n, from, e.now, slices.Clone(packet)})
}

// switchPath takes PathSwitchRequest (TS 38.413 8.4.4).
func (e *pathSwitcher) switchPath(g *gnb, m *n2.PathSwitchRequest) {
	refuse := func(cause n2.Cause) {
		failure := &n2.PathSwitchRequestFailure{IDs: m.IDs, Cause: cause}
		for _, s := range m.Ready {
			failure.Sessions = append(failure.Sessions, s.ID)
		}
		e.counters[HandoversFailed]++
		e.tellAbout(g, m.AMF, failure)
	}
	c := e.connection(m.AMF)
	if c == nil || e.mayShareID(c) || c.ue == nil || c.ue.conn != c || c.tunnels.active() == 0 {
		refuse(n2.UnknownLocalID)
		return
	}
	u := c.ue
	ready, taken := e.admitted(g, u, m.Ready, c.tunnels.open())
	if taken == 0 {
		refuse(n2.UnknownSession)
		return
	}
	e.counters[PathSwitches]++
	e.abandonDeparture(u)
	e.markEnd(c)
	e.leaveGNB(u)
	before := c.xn
	c.xn = &xnSwitch{former: c.gnb.tunnel.Addr(), switched: e.now, source: connectionName{n2.GNBID(c.gnb.ID), c.IDs}}
	for n := range c.tunnels {
		c.xn.left[n] = c.tunnels[n].downlink.TEID
	}
	delete(c.gnb.connections, c.RAN)
	c.gnb, u.lastGNB = g, g
	e.name(c, m.RAN)
	// The source will answer for nothing more. The target is asked for what the source had yet to set up.
	c.notAdmitted |= c.tunnels.active() &^ taken
	overtaken, requests := c.tunnels.pending()&^taken, c.establishing
	e.closeTunnels(c, session.AllNetworks&^taken)
	c.setups, c.securing, c.repeats = nil, false, 0
	clear(c.establishing[:])
	e.stop(&c.timer)
	e.stop(&c.repeatAt)
	for n := range taken.All() {
		e.setDownlink(c, n, ready[n].Downlink, ready[n].Flows)
	}
	e.relocate(u, m.Location)

	done := &n2.PathSwitchRequestAcknowledge{IDs: c.IDs, Slice: e.network.slice, NextHop: u.security.switched()}
	for _, s := range m.Ready {
		if n, ok := u.sessions.find(s.ID); ok && taken.Has(n) {
			done.Switched = append(done.Switched, n2.SessionUplink{ID: s.ID, Uplink: n2.Tunnel{Addr: e.network.n3, TEID: c.tunnels[n].teid}})
		} else {
			done.Released = append(done.Released, s.ID)
		}
	}
	if theirs := e.admission(u).Algorithms; theirs != m.Algorithms {
		done.Algorithms = &theirs
	}
	e.send(c, done)
	if before != nil {
		for _, p := range before.early {
			if p.from == g.tunnel.Addr() && e.now.Sub(p.at) < xnOverlap && taken.Has(p.network) {
				e.uplink(c, p.network, p.packet)
			}
		}
	}
	e.modifyAfresh(c)
	e.repeatSetups(u, overtaken, requests)
	e.stay(u)
}

// lateNASWithin is how long after a path switch a NAS message is taken under the connection's earlier names. Its MAC says whose it is.
const lateNASWithin = 10 * time.Second

func (e *pathSwitcher) hasJustSwitched(c *connection) bool {
	return c.xn != nil && c.xn.switched != 0 && e.now.Sub(c.xn.switched) < lateNASWithin
}

// awaitSource follows the completed release of a connection whose UE's answer to an SMS may still come from an Xn source.
// The edge's ID goes on naming that UE for a while, and the gNB's does not.
func (e *pathSwitcher) awaitSource(ended *connection) {
	if u := e.byPhone[ended.phone]; u != nil && e.hasJustSwitched(ended) && e.smsf.isAnswering(u) {
		c := e.addConnection(ended.gnb, ended.AMF)
		c.phone, c.released, c.xn = ended.phone, true, &xnSwitch{switched: ended.xn.switched}
		e.awaitRelease(c)
	}
}

// takeFromSource takes a NAS message that a path switch has passed on N2, and reports whether m is one. c may be nil.
func (e *pathSwitcher) takeFromSource(c *connection, m n2.Message) bool {
	late, isNAS := m.(*n2.UplinkNASTransport)
	switch {
	case !isNAS || !isProtected(late.NAS) || c == nil || !e.hasJustSwitched(c):
		return false
	case c.ue == nil:
		e.smsf.hearAfterRelease(c, late.NAS)
	case c.ue.registration == nil:
		e.touch(c.ue)
		e.uplinkMessage(c.ue, late.NAS)
	}
	return true
}

// ueHeard follows a packet or a NAS message that has come through a connection's own gNB.
func (e *pathSwitcher) ueHeard(c *connection) {
	if c.xn != nil && c.xn.source.AMF != 0 {
		c.xn.source = connectionName{}
		e.touchConn(c)
	}
}

// releaseAtSource follows the end of a connection. Two gNBs' requests can pass each other, so a UE that was never heard through the
// last target may have been at the source all along. It would take itself for connected there, and hear no page.
// The source has most likely freed its RAN ID, and may have given it to another UE. So it is sent a reset, which needs only the edge's ID.
func (e *pathSwitcher) releaseAtSource(c *connection) {
	if c.xn == nil || c.xn.source.AMF == 0 || c.handedOver {
		return
	}
	if g := e.findGNB(c.xn.source.gnb); g != nil && g != c.gnb {
		e.tell(g, &n2.NGReset{Some: []n2.PartialIDs{{AMF: new(c.AMF)}}})
	}
}
