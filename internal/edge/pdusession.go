package edge

import (
	"github.com/free5gc/nas/ie"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// A UE has at most one PDU session for each network. To its core they are one session, with one epoch, so they move in one
// handover. Each has its own N3 tunnel, and is set up, paged for, changed and released by itself.

// pduSession is a PDU session, as the UE was last told of it.
type pduSession struct {
	bitsPerS   uint64
	flows      n2.Flows
	filters    uint32 // of its voice flow: see filtersOf
	address    session.Address
	id         n2.SessionID // zero if there is none
	signalling bool         // its default flow is for SIP
}

// pduSessions is a UE's, by network.
type pduSessions [session.NetworkCount]pduSession

const (
	onlyData     = n2.Flows(1 << n2.DataFlow)
	maxSessionID = 15 // TS 24.007 11.2.3.1b
)

// Code implements wire.Coder.
func (s *pduSession) Code(c *wire.Codec) {
	wire.Int(c, &s.id)
	if c.Reading() && s.id > maxSessionID {
		c.Fail()
	}
	if s.exists() {
		wire.Int(c, &s.bitsPerS)
		wire.Int(c, &s.flows)
		wire.Int(c, &s.filters)
		wire.Int(c, &s.address)
		c.Bool(&s.signalling)
	}
}

func (s *pduSession) exists() bool { return s.id != 0 }

func (s *pduSession) qos(n session.Network) n2.QoS {
	return n2.QoS{Emergency: n == session.SOS, Signalling: s.signalling}
}

// Code implements wire.Coder.
func (all *pduSessions) Code(c *wire.Codec) {
	for n := range all {
		all[n].Code(c)
	}
}

// where returns the networks of the sessions that exist and pass a test.
func (all *pduSessions) where(test func(*pduSession) bool) (set session.Networks) {
	for n := range session.NetworkCount {
		if all[n].exists() && test(&all[n]) {
			set |= n.Set()
		}
	}
	return set
}

func (all *pduSessions) existing() session.Networks {
	return all.where(func(*pduSession) bool { return true })
}

// find returns the network of the session that has an ID.
func (all *pduSessions) find(id n2.SessionID) (session.Network, bool) {
	for n := range session.NetworkCount {
		if all[n].exists() && all[n].id == id {
			return n, true
		}
	}
	return 0, false
}

// listed returns the sessions for which the UE has uplink waiting.
func (all *pduSessions) listed(waiting *ie.UplinkDataStatus) session.Networks {
	return all.where(func(s *pduSession) bool { return waiting != nil && waiting.PSI[s.id] })
}

// status returns the sessions' IDs as NAS lists them (TS 24.501 9.11.3.44).
func (all *pduSessions) status() (list ie.Psi) {
	for n := range all.existing().All() {
		list.PSI[all[n].id] = true
	}
	return list
}

// notReactivated lists the sessions that the UE asked for and does not get (TS 24.501 9.11.3.42). It returns nil if it asked for none.
func (all *pduSessions) notReactivated(waiting *ie.UplinkDataStatus) *ie.PDUSessReactivationResult {
	if waiting == nil {
		return nil
	}
	failed := &ie.PDUSessReactivationResult{Psi: waiting.Psi}
	for n := range all {
		failed.PSI[all[n].id] = false
	}
	return failed
}

// tunnel is the N3 tunnel of one PDU session on one connection.
type tunnel struct {
	// teid is where the edge takes the uplink, from when the gNB is asked for the session's resources. Otherwise it is zero.
	teid n2.TEID
	// address is the session's. It outlasts the connection's UE, for packets that a handover's source sends late.
	address session.Address
	// downlink is where the gNB takes the session's packets, once it has said so. flows are those it has resources for.
	downlink n2.Tunnel
	path     *path // to that gNB, which an Xn handover leaves before the tunnel
	flows    n2.Flows
}

// tunnels is a connection's, by network.
type tunnels [session.NetworkCount]tunnel

// Code implements wire.Coder.
func (t *tunnel) Code(c *wire.Codec) {
	wire.Int(c, &t.teid)
	if t.teid != 0 {
		wire.Int(c, &t.address)
		codeTunnel(c, &t.downlink)
		wire.Int(c, &t.flows)
	}
}

// open returns the networks whose resources the gNB has been asked for.
func (all *tunnels) open() (set session.Networks) {
	for n := range session.NetworkCount {
		if all[n].teid != 0 {
			set |= n.Set()
		}
	}
	return set
}

// active returns those that it has set up.
func (all *tunnels) active() (set session.Networks) {
	for n := range session.NetworkCount {
		if all[n].downlink.Exists() {
			set |= n.Set()
		}
	}
	return set
}

// pending returns those for which its answer is awaited.
func (all *tunnels) pending() session.Networks { return all.open() &^ all.active() }

// find returns the network whose uplink comes by a TEID.
func (all *tunnels) find(teid n2.TEID) (session.Network, bool) {
	for n := range session.NetworkCount {
		if all[n].teid == teid && teid != 0 {
			return n, true
		}
	}
	return 0, false
}
