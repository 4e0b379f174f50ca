package edge

import (
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// A PDU session's resources at a gNB: its radio bearer and its tunnel. A session outlasts them, and gets new ones for its next packet.

// openTunnel opens the uplink of a UE's session on a connection, and returns what its gNB is to be asked for.
func (e *Edge) openTunnel(c *connection, u *ue, n session.Network) n2.SessionSetup {
	s := &u.sessions[n]
	c.tunnels[n], c.phone = tunnel{teid: e.newTEID(c, 0), address: s.address}, u.phone
	return n2.SessionSetup{
		ID: s.id, Slice: e.network.slice, BitsPerS: s.bitsPerS, Flows: s.flows, QoS: s.qos(n),
		Uplink: n2.Tunnel{Addr: e.network.n3, TEID: c.tunnels[n].teid},
	}
}

func (e *Edge) openTunnels(c *connection, u *ue, which session.Networks) (asked []n2.SessionSetup) {
	for n := range which.All() {
		asked = append(asked, e.openTunnel(c, u, n))
	}
	return asked
}

func (e *Edge) closeTunnels(c *connection, which session.Networks) {
	for n := range (which & c.tunnels.open()).All() {
		e.tunnels.Delete(c.tunnels[n].teid)
		e.setDownlink(c, n, n2.Tunnel{}, 0)
		c.tunnels[n], c.establishing[n] = tunnel{}, nil
	}
	c.inContext &^= which
	e.touchConn(c)
}

// setDownlink notes where a connection's gNB takes a session's packets. The zero Tunnel is nowhere.
func (e *Edge) setDownlink(c *connection, n session.Network, to n2.Tunnel, flows n2.Flows) {
	t := &c.tunnels[n]
	if e.byDownlink[t.downlink] == c {
		delete(e.byDownlink, t.downlink)
	}
	if t.downlink.Exists() {
		e.retireTunnel(t.path, t.downlink, c.phone)
	}
	t.downlink, t.path, t.flows = to, &c.gnb.path, flows
	if !to.Exists() {
		return
	}
	e.loseDownlink(to, c)
	if e.byDownlink[to] = c; e.isLane() {
		e.errands.downlinks = append(e.errands.downlinks, to)
	}
}

// loseDownlink follows a gNB's giving a tunnel to a connection, perhaps of another lane. It has lost any other UE's that had that.
func (e *Edge) loseDownlink(t n2.Tunnel, to *connection) {
	if lost := e.byDownlink[t]; lost != nil && lost.gnb.ID == to.gnb.ID && lost.ue != nil && lost.ue != to.ue {
		e.closeTunnels(lost, session.AllNetworks)
		e.release(lost, n2.TransportUnavailable)
	}
}

// mostSetups bounds the requests that a connection remembers as unanswered. A UE can cause any number, and a gNB may answer none.
const mostSetups = 64

// activate asks the gNB of a connected UE for a session's resources (TS 38.413 8.2.1), with a NAS message or none.
func (e *Edge) activate(u *ue, n session.Network, pdu []byte) {
	c := u.conn
	if c.setups = append(c.setups, u.sessions[n].id); len(c.setups) > mostSetups {
		c.setups = slices.Delete(c.setups, 0, 1)
	}
	e.send(c, &n2.PDUSessionResourceSetupRequest{IDs: c.IDs, Session: e.openTunnel(c, u, n), NAS: pdu})
	e.awaitGNB(c)
}

// withoutResources returns the sessions of a connected UE for which its gNB has not been asked.
func (u *ue) withoutResources() session.Networks {
	return u.sessions.existing() &^ u.conn.tunnels.open()
}

// setupAnswered takes PDU Session Resource Setup Response. One that names no session answers the oldest request.
func (e *Edge) setupAnswered(u *ue, m *n2.PDUSessionResourceSetupResponse) {
	c := u.conn
	var ids []n2.SessionID
	var putOff session.Networks
	for _, s := range m.Failed {
		ids = append(ids, s.ID)
		if n, ok := u.sessions.find(s.ID); ok && s.Cause.IsHandoverTriggered() && c.repeats < mostRepeats {
			putOff |= n.Set()
		}
	}
	for _, s := range m.Ready {
		ids = append(ids, s.ID)
	}
	if len(ids) == 0 && len(c.setups) > 0 {
		ids = append(ids, c.setups[0])
	}
	var answered session.Networks
	for _, id := range ids {
		if i := slices.Index(c.setups, id); i >= 0 {
			c.setups = slices.Delete(c.setups, i, i+1)
		}
		if n, ok := u.sessions.find(id); ok && !slices.Contains(c.setups, id) { // or the tunnel in this answer has since been released
			answered |= n.Set()
		}
	}
	if len(m.Ready) > 0 {
		c.repeats = 0
	}
	e.activated(u, m.Ready, answered&^putOff)
	if u.conn == c {
		e.awaitRepeat(u)
	}
}

// A gNB that is handing a UE over puts its setups off. They are repeated when the path is switched (TS 23.502 4.9.1.2.1), or else after
// repeatWait and then ever twice as long, since no edge is told of an Xn handover that fails. An N2 handover has been refused: see depart.
// Each repeat leaves out a NAS COUNT, so they are few.
const repeatWait, mostRepeats = 25 * time.Millisecond, 8

// putOff returns the sessions whose setup a connected UE's gNB has put off.
func (u *ue) putOff() session.Networks {
	c := u.conn
	return c.tunnels.pending() &^ c.inContext & u.sessions.where(func(s *pduSession) bool { return !slices.Contains(c.setups, s.id) })
}

func (e *Edge) awaitRepeat(u *ue) {
	c := u.conn
	if u.putOff() == 0 || c.repeatAt.runs() {
		return
	}
	e.promptly(&c.repeatAt, repeatWait<<c.repeats, func() {
		if u.conn != c {
			return
		}
		c.repeats++
		requests, which := c.establishing, u.putOff()
		e.closeTunnels(c, which)
		if c.tunnels.pending() == 0 {
			e.stop(&c.timer)
		}
		e.repeatSetups(u, which, requests)
	})
}

// repeatSetups asks again for sessions that have no tunnel. A new one's accept goes along, since the UE has not had it.
func (e *Edge) repeatSetups(u *ue, which session.Networks, requests [session.NetworkCount]*sessionRequest) {
	for n := range which.All() {
		switch {
		case requests[n] == nil:
			e.activate(u, n, nil)
		case u.maySeal():
			e.smf.acceptSession(u, n, requests[n])
		default:
			u.conn.notAdmitted |= n.Set()
		}
	}
}

// activated takes a gNB's answer to a request that secured the radio, set up sessions, or both. Those that are not ready have failed.
func (e *Edge) activated(u *ue, ready []n2.SessionReady, answered session.Networks) {
	c := u.conn
	c.securing = false
	answered &= c.tunnels.pending()
	if answered == c.tunnels.pending() {
		e.stop(&c.timer)
	}
	usable, _ := e.usable(c.gnb, u, ready)
	for n := range answered.All() {
		if s := usable[n]; s != nil {
			c.establishing[n] = nil
			e.setDownlink(c, n, s.Downlink, s.Flows)
		}
	}
	if answered&c.tunnels.active() != 0 {
		e.steer(u)
	}
	for n := range (answered & c.tunnels.pending()).All() {
		if u.conn == c {
			e.notActivated(u, n)
		}
	}
	e.resume(u)
}

// notActivated follows a gNB's refusal of a session's resources. One that the UE already has stays, for its next packet
// (TS 23.502 4.2.3.2). A new one is rejected, since the gNB has not passed the accept on (4.3.2.2.1), and released in case it has.
func (e *Edge) notActivated(u *ue, n session.Network) {
	const cause = ie.Cause5GSM_InsufRsrc
	c, id := u.conn, uint8(u.sessions[n].id)
	request := c.establishing[n]
	e.counters[SessionsRejected]++
	e.proxy.NoteRefusal(e.now, u.phone, session.CauseGNBResources)
	e.closeTunnels(c, n.Set())
	if request != nil {
		e.say(u, e.smf.wrapped(id, &nas.PDUSessEstRej{PDUSessId: id, PTI: request.transaction, Cause5GSM: smCause(cause), BackoffTimerValue: retryAfter(cause)}))
		e.smf.releaseSession(u, n, 0, cause)
		return
	}
	e.discardWaiting(u, n.Set()) // or the gNB would be asked again at once
	if c.tunnels.open() == 0 {
		e.release(c, n2.ReleasedByCore)
	}
}

// usable returns the UE's sessions among those that a gNB has set up, by network. A tunnel must end at the gNB's listed address, or a gNB
// could have the edge send packets to any machine. It reports false if one does not.
func (e *Edge) usable(g *gnb, u *ue, ready []n2.SessionReady) (found [session.NetworkCount]*n2.SessionReady, ok bool) {
	ok = true
	for i, s := range ready {
		switch n, has := u.sessions.find(s.ID); {
		case !has:
		case s.Downlink.Addr == g.tunnel.Addr():
			found[n] = &ready[i]
		default:
			ok = false
			e.counters[WrongPeers]++
			e.refusal = &Refusal{GNB: g.ID, Address: g.Address, Why: "its tunnels end at " + s.Downlink.Addr.String() + ": list that as its n3"}
		}
	}
	return found, ok
}

// admitted returns the networks, among those that were to move, which a handover's target has taken. Any other is released after the move.
func (e *Edge) admitted(g *gnb, u *ue, ready []n2.SessionReady, moving session.Networks) (found [session.NetworkCount]*n2.SessionReady, taken session.Networks) {
	found, ok := e.usable(g, u, ready)
	for n := range moving.All() {
		if ok && found[n] != nil {
			taken |= n.Set()
		}
	}
	return found, taken
}

// resourcesLost takes a gNB's word that it has given up flows or sessions (TS 38.413 8.2.4). Voice goes on, on the default flow.
func (e *Edge) resourcesLost(u *ue, m *n2.PDUSessionResourceNotify) {
	c := u.conn
	var gone, useless session.Networks
	for _, lost := range m.LostFlows {
		if n, ok := u.sessions.find(lost.ID); ok {
			c.tunnels[n].flows &^= lost.Flows
			if lost.Flows.Has(n2.DataFlow) {
				useless |= n.Set()
			}
		}
	}
	for _, id := range m.LostSessions {
		if n, ok := u.sessions.find(id); ok {
			gone |= n.Set()
		}
	}
	if gone|useless != 0 {
		e.deactivate(u, gone|useless, useless&^gone, n2.ReleasedByCore)
	}
	e.resume(u)
}

// deactivate gives up some sessions' resources, of which the gNB still has those that are held. With the last goes the connection.
func (e *Edge) deactivate(u *ue, which, held session.Networks, cause n2.Cause) {
	c := u.conn
	if c.tunnels.active()&^which == 0 {
		e.release(c, cause)
		return
	}
	for n := range which.All() {
		if u.procedure == modifying && u.about == u.sessions[n].id {
			e.finish(u)
		}
		if held.Has(n) {
			e.releaseResources(u, n, cause, nil)
		}
	}
	e.closeTunnels(c, which)
	e.steer(u)
}

// releaseResources has a connected UE's gNB give up a session's resources, if it has been asked for them (TS 38.413 8.2.2).
func (e *Edge) releaseResources(u *ue, n session.Network, cause n2.Cause, pdu []byte) {
	if c := u.conn; c != nil && c.tunnels[n].teid != 0 {
		e.send(c, &n2.PDUSessionResourceReleaseCommand{IDs: c.IDs, Session: u.sessions[n].id, Cause: cause, NAS: pdu})
		e.closeTunnels(c, n.Set())
	}
}

// tunnelLost follows a gNB's loss of a tunnel. The session's next packet gets it a new one (TS 23.527 5.3.2).
func (e *Edge) tunnelLost(g *gnb, t n2.Tunnel) {
	e.packetRefused(g, t)
	switch c := e.byDownlink[t]; {
	case c == nil:
		e.strayRefused(g, t.TEID)
	case c.ue != nil && c.ue.conn == c && !c.ue.inHandover():
		lost := session.Network(slices.IndexFunc(c.tunnels[:], func(own tunnel) bool { return own.downlink == t })).Set()
		e.deactivate(c.ue, lost, lost, n2.TransportUnavailable)
	}
}
