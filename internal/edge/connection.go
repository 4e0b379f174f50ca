package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// connection is a UE-associated logical NG-connection (TS 38.413 3.1), with the N3 tunnels of its UE's sessions.
//
// A connected UE has one, and a second during a handover. A connection that is being released has no UE, so that a gNB
// that is slow to answer holds up nobody.
type connection struct {
	gnb     *gnb
	ue      *ue
	phone   proxy.UE // whose uplink its tunnels take. It outlasts ue, for packets that a handover's source sends late.
	xn      *xnSwitch
	sentAt  mono.Time // its last packet of downlink
	tunnels tunnels

	n2.IDs
	hasRANID  bool // false at a handover's target, until it acknowledges
	guessedID bool // see serials.guessed
	secured   bool // the gNB has been given a key
	// onlyUpdates says that the UE has opened it for a registration with no follow-on request, and has said nothing since.
	onlyUpdates bool
	// inContext is the sessions that the request which gave it the key also asked for.
	inContext    session.Networks
	notAdmitted  session.Networks                      // by its gNB, as a handover's target
	establishing [session.NetworkCount]*sessionRequest // the UE's request for a new session, until the gNB has set that up
	setups       []n2.SessionID                        // of the PDU Session Resource Setup Requests that the gNB has yet to answer
	timer        timer
	// securing says that its gNB has yet to answer the request which gave it the key. Some take no other until they have.
	securing bool
	// setups that its gNB has put off are repeated at repeatAt. repeats counts that, since the last one that it took.
	repeatAt timer
	repeats  uint8
	// settling holds the downlink of a UE that has answered a page, until settleBy at the latest.
	settling bool
	settleBy timer
	// inactive says that its gNB has asked for its release, which waits until releaseAt. Downlink is held meanwhile, unless the UE is in a call.
	inactive  bool
	releaseAt timer

	refusals refusals

	fetch       *fetch      // until another edge has said whose it is
	applicant   *applicant  // while its first message is in the entrance
	released    bool        // its gNB has been told to end it
	handedOver  bool        // its UE has reached a handover's target
	relay       *relay      // at a handover's source, if forwarded packets go through the edge
	forwards    []n2.Tunnel // at its target, where those go, until their end markers
	arrivedAt   mono.Time   // its UE there, or zero
	forwardedBy timer       // see awaitForwarded

	touched bool // its record may have changed
	closed  bool
	kept    digest // of that record
}

// releaseWait is how long a gNB has to confirm a release. Its ID for the connection is then free.
const releaseWait = 5 * time.Second

// lateUplinkWait is how long the tunnel of a handover's source outlasts its connection. N3 can be slower than N2.
const lateUplinkWait = 500 * time.Millisecond

func (e *Edge) newConnection(g *gnb, u *ue) *connection {
	id, guessed := e.newID()
	c := e.addConnection(g, id)
	c.ue, c.guessedID = u, guessed
	return c
}

func (e *Edge) addConnection(g *gnb, id n2.AMFID) *connection {
	c := &connection{IDs: n2.IDs{AMF: id}, gnb: g}
	e.connections[id], g.unnamed[id] = c, c
	e.serials.use(id, e.number)
	e.touchConn(c)
	return c
}

func (e *Edge) send(c *connection, m n2.Message) {
	e.touchConn(c)
	e.tellAbout(c.gnb, c.AMF, m)
}

// find returns the connection of g that a message names. If there is none, it tells the gNB (TS 38.413 10.6).
func (e *Edge) find(g *gnb, ids n2.IDs, m n2.Message) *connection {
	c := e.connection(ids.AMF)
	cause := n2.InconsistentRemoteID
	switch {
	case c == nil || c.gnb != g:
		cause = n2.UnknownLocalID
	case !c.hasRANID || c.RAN == ids.RAN:
		return c
	}
	if _, last := m.(*n2.UEContextReleaseComplete); !last && !e.pathSwitcher.takeFromSource(c, m) {
		e.counters[BadMessages]++
		e.tellAbout(g, ids.AMF, &n2.ErrorIndication{PartialIDs: n2.PartialIDs{AMF: new(ids.AMF), RAN: new(ids.RAN)}, Cause: cause})
	}
	return nil
}

// unexpected answers a message that does not fit its connection's state (TS 38.413 10.4).
func (e *Edge) unexpected(c *connection, ids n2.IDs) {
	e.counters[BadMessages]++
	e.send(c, &n2.ErrorIndication{PartialIDs: n2.PartialIDs{AMF: &ids.AMF, RAN: &ids.RAN}, Cause: n2.NotCompatibleWithState})
}

const (
	// lastPacketWait is how long the release of an inactive UE waits for downlink that is on its way.
	lastPacketWait = 100 * time.Millisecond
	// A UE is talking for talkLasts after a frame, since a silent caller has one every 160 ms. Its release waits twice as long.
	talkLasts = 200 * time.Millisecond
)

// releaseRequested takes a UE Context Release Request. One for inactivity may have crossed a packet, an SMS or the start of a call.
// N2 can overtake N3, and a gNB drops what it has yet to transmit when the command comes, so that packet would be lost, and billed.
func (e *Edge) releaseRequested(c *connection, cause n2.Cause) {
	switch u := c.ue; {
	case cause != n2.UserInactivity || u == nil || u.conn != c:
		e.release(c, cause)
	case c.inactive:
	case e.mayBeForwardedMore(c): // its other downlink goes on meanwhile
		e.after(&c.releaseAt, lastPacketWait, func() { e.releaseRequested(c, cause) })
	case e.isTalking(u) || e.smsf.isAnswering(u) || u.hasPhone && e.proxy.HasUnproven(u.phone):
		e.releaseIfQuiet(c)
		e.steer(u)
	default:
		e.release(c, cause)
	}
}

func (e *Edge) isTalking(u *ue) bool { return u.voice.inCall && e.now.Sub(u.voice.heard) < talkLasts }

// releaseIfQuiet releases a connection after a wait, unless it then carries a call (TS 38.413 8.3.2.2).
func (e *Edge) releaseIfQuiet(c *connection) {
	c.inactive = true
	wait := lastPacketWait
	if e.isTalking(c.ue) {
		wait = 2 * talkLasts
	}
	e.after(&c.releaseAt, wait, func() {
		switch u := c.ue; {
		case u != nil && e.isTalking(u):
			c.inactive = false
			e.touchConn(c)
			e.steer(u)
		case u != nil && e.smsf.isAnswering(u):
			e.releaseIfQuiet(c)
		default:
			e.release(c, n2.UserInactivity)
		}
	})
}

// expectCaller follows voice on a connection that is being released. That call is silent until its UE has another, so it need not queue for one.
func (e *Edge) expectCaller(c *connection) {
	if u := e.byPhone[c.phone]; u != nil && u.conn == nil {
		e.openings.seek(u.tmsi, 0)
	}
}

// release has the gNB end a connection (TS 38.413 8.3.3). Its UE is at once without it.
func (e *Edge) release(c *connection, cause n2.Cause) {
	e.endFetch(c)
	e.send(c, &n2.UEContextReleaseCommand{IDs: c.IDs, OnlyAMF: !c.hasRANID, Cause: cause})
	c.released, c.inactive = true, false
	if u := c.ue; u != nil && u.hasPhone {
		c.phone = u.phone
	}
	e.stop(&c.releaseAt)
	e.awaitRelease(c)
	e.part(c)
}

func (e *Edge) awaitRelease(c *connection) {
	e.after(&c.timer, releaseWait, func() { e.closed(c) })
}

// closed forgets a connection that its gNB no longer has.
func (e *Edge) closed(c *connection) {
	e.endFetch(c)
	e.stop(&c.timer)
	e.stop(&c.settleBy)
	e.stop(&c.forwardedBy)
	e.stop(&c.repeatAt)
	e.stop(&c.releaseAt)
	e.unkeepConn(c)
	delete(e.connections, c.AMF)
	e.serials.free(c.AMF)
	delete(c.gnb.unnamed, c.AMF)
	if c.gnb.connections[c.RAN] == c {
		delete(c.gnb.connections, c.RAN)
	}
	e.pathSwitcher.releaseAtSource(c)
	e.part(c)
	e.closeRelay(c)
	if c.handedOver {
		e.after(&c.timer, lateUplinkWait, func() { e.closeTunnels(c, session.AllNetworks) })
	} else {
		e.closeTunnels(c, session.AllNetworks)
	}
}

// part takes a connection from its UE.
func (e *Edge) part(c *connection) {
	c.applicant = nil
	u := c.ue
	if u == nil {
		return
	}
	c.ue = nil
	e.touch(u)
	if u.conn == c {
		u.conn = nil
		e.disconnected(u)
	} else {
		e.targetLost(u)
	}
}
