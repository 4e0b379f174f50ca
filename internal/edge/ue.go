package edge

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// context is all that must last of a registered UE. Another edge, or another process, can serve the UE from it.
type context struct {
	security security
	// former is the security context before, while the UE may not have taken the newest. It only verifies, and is never changed.
	former *security
	// shared says that another edge may have sealed under the key of security. Nothing more is: see rescue.go.
	shared       bool
	capabilities capabilities
	// tmsi is the UE's newest temporary name. formerTMSI is the one before, until the UE has confirmed the newest
	// (TS 24.501 5.4.4.6); from then on they are the same. Zero is none.
	tmsi, formerTMSI n2.TMSI
	address          session.Address
	cell             session.Cell // where a gNB last said that it was
	challenges       uint8        // how many it has had since it registered
	sessions         pduSessions
	grants           session.VoiceGrants
	emergencyOnly    bool // it is registered for emergency services
	sms              smsContext
	roamer           bool // only a partner has its keys, so it can answer no challenge of a home
}

// Code implements wire.Coder.
func (x *context) Code(c *wire.Codec) {
	x.security.Code(c)
	if wire.Optional(c, &x.former) {
		x.former.Code(c)
	}
	c.Bool(&x.shared)
	c.Bytes((*[]byte)(&x.capabilities))
	wire.Int(c, &x.tmsi)
	wire.Int(c, &x.formerTMSI)
	wire.Int(c, &x.address)
	wire.Int(c, &x.cell)
	wire.Int(c, &x.challenges)
	x.sessions.Code(c)
	x.grants.Code(c)
	c.Bool(&x.emergencyOnly)
	x.sms.Code(c)
	c.Bool(&x.roamer)
	if c.Reading() {
		x.capabilities = slices.Clone(x.capabilities)
	}
	if c.Reading() && x.unauthenticated() && !x.emergencyOnly {
		c.Fail()
	}
}

// ue is a UE that this edge serves, or that is registering or being handed over to it.
type ue struct {
	phone     proxy.UE    // its stand-in towards the core, if hasPhone
	conn      *connection // nil while it is idle
	departure *departure  // this edge is a handover's source
	service   session.Service
	sessionID session.ID
	voice     voiceWatch
	turn      turn

	granted grantWatch

	context
	hasPhone    bool
	imsi        session.IMSI // if it has registered with this process
	attached    bool         // its core has served it, since it came to this process
	noCredit    bool
	barred      bool
	barStandsAt mono.Time // see barSettles
	// knownToLack is the networks for which the UE has shown that it has no PDU session. Until then it may have missed the release, and is paged for packets.
	knownToLack session.Networks
	waiting     session.Networks // of which the proxy keeps packets for it

	registered bool
	place      int  // in Edge.residents, if it is registered
	gone       bool // the edge has forgotten it
	renamed    bool // by this edge
	lastGNB    *gnb // where it is paged first

	// A UE is in one procedure at a time, or in one handover.
	procedure    procedure
	about        n2.SessionID     // the PDU session that is being modified or released
	releasing    session.Networks // that one's network
	releaseAs    sessionRelease
	timer        timer
	registration *registration // until it is registered
	arrival      *arrival      // this edge is a handover's target; one between two of its own gNBs has both

	// ending is set once the core has ended its session, or it is connected and barred, until the UE has been told.
	ending          *ending
	recall          recall
	barWatch        timer // runs while a bar waits for the end of an emergency
	radioCapability []byte

	counted census  // its part of the edge's
	touched bool    // its record may have changed
	kept    digests // of the last that the proxy was given
	copied  copied  // likewise
	keptAs  n2.TMSI // the id of its record of kind Dismissed, or zero
	window  window  // by which it has to leave

	awaitsPage     bool // it is in Edge.openings
	awaitsDelivery bool // it is in smsFunction.deliveries
	pagedForSMS    bool // it has had its turn there, and not yet its SMS

	inquiries inquiries
	lentTo    session.NodeID // the target of a handover, while that may be using its context
	probing   timer          // see probe.go

	// These matter while it is idle.
	idleSince          mono.Time
	hereSince          mono.Time      // when it last opened a connection here, or its context came
	cameFrom           session.NodeID // the edge that its context came from, or came back from, unless it has connected since
	unheard, moveTimer timer
	paging             timer
	moveFailed         bool // since it was last connected
	inLine             bool // its moveTimer has expired, and it waits for room to move
}

// procedure is what the edge awaits for a UE.
type procedure uint8

const (
	noProcedure procedure = iota
	identifying
	awaitingCore // for a challenge, keys or an address
	authenticating
	securing
	accepting // Registration Complete
	renaming  // Configuration Update Complete
	modifying // PDU Session Modification Complete
	releasingSession
	deregistering
)

// Each NAS message is sent five times (TS 24.501 10.2, 10.3). Its timer is the standard's, which holds for satellites in low orbit too.
const nasTries = 5

// isOfSession reports whether a procedure is about one PDU session, and so holds up nothing but another of those.
func (p procedure) isOfSession() bool { return p == modifying || p == releasingSession }

// wait returns a procedure's timer: T3591 or T3592 for a session, and otherwise one of T3522 to T3570.
func (p procedure) wait() time.Duration {
	if p.isOfSession() {
		return 16 * time.Second
	}
	return 6 * time.Second
}

// begin starts a procedure: it calls send now, and again while there is no answer, and at last giveUp.
func (e *Edge) begin(u *ue, p procedure, send, giveUp func()) {
	u.procedure = p
	e.touch(u)
	tries := 0
	var try func()
	try = func() {
		if tries == nasTries {
			e.counters[ProceduresTimedOut]++
			e.finish(u)
			giveUp()
			return
		}
		tries++
		e.after(&u.timer, p.wait(), try)
		send()
	}
	try()
}

// finish ends a UE's procedure, if it has one.
func (e *Edge) finish(u *ue) {
	u.procedure = noProcedure
	e.touch(u)
	e.stop(&u.timer)
}

func (u *ue) inHandover() bool { return u.departure != nil || u.arrival != nil }

// A UE registers again after periodicUpdate without a connection (T3512). One that is not heard by implicitAfter is taken
// to be off (TS 24.501 5.3.7), and its address is given up.
const (
	periodicUpdate = time.Hour
	implicitAfter  = 2*periodicUpdate + 4*time.Minute
)

// connect makes c the UE's connection. The UE has left any other.
func (e *Edge) connect(u *ue, c *connection) {
	if former := u.conn; former != nil {
		former.ue = nil
		e.release(former, n2.CoreDetectedMobility)
	}
	if u.lastGNB != c.gnb {
		e.leaveGNB(u)
	}
	u.conn, u.lastGNB, c.ue = c, c.gnb, u
	u.hereSince, u.cameFrom, u.moveFailed = e.now, 0, false
	e.touch(u)
	e.stop(&u.unheard)
	e.stop(&u.paging)
	e.unplanMove(u)
	if u.registered {
		e.proxy.Locate(u.phone, u.cell)
		e.followPlan(u)
	}
}

// relocate takes a gNB's word of where a connected UE is. Emergency records name that cell, and the UE follows that cell's plan.
func (e *Edge) relocate(u *ue, at n2.Location) {
	if !at.HasCell || session.Cell(at.Cell) == u.cell {
		return
	}
	u.cell = session.Cell(at.Cell)
	e.touch(u)
	e.proxy.Locate(u.phone, u.cell)
	if u.registered && !u.inHandover() {
		e.followPlan(u)
	}
}

// disconnected follows the loss of a UE's connection.
func (e *Edge) disconnected(u *ue) {
	switch {
	case u.gone:
	case u.ending != nil && u.hasPhone: // it may not have heard of its bar
		u.ending = nil
		e.idle(u)
	case !u.registered || u.ending != nil:
		e.forgetUnpaged(u)
	case u.departure != nil && u.departure.commanded:
		e.freeze(u) // it may be at the target by now, so the handover runs its course
	default:
		e.abandonDeparture(u)
		e.idle(u)
	}
}

// idle puts a registered UE that has no connection in CM-IDLE. Its session stays.
func (e *Edge) idle(u *ue) {
	e.finish(u)
	u.idleSince = e.now
	e.rest(u, 0)
}

// rest sets an idle UE's timers, also after its context has come here or has failed to leave. It stays for wait at least.
func (e *Edge) rest(u *ue, wait time.Duration) {
	e.noteUnclaimed(u)
	e.followPlan(u)
	patience := implicitAfter
	if u.unauthenticated() {
		patience = standInIdle
	}
	e.after(&u.unheard, u.idleSince.Add(patience).Sub(e.now), func() { e.forget(u) })
	e.planMove(u, wait)
	e.steer(u)
	if u.waiting != 0 {
		e.packetWaits(u)
	}
	if e.isShutOut(u) && wait == 0 {
		e.page(u)
	}
}

// forget drops a UE, ends its session at the core, and releases whatever connections it has.
func (e *Edge) forget(u *ue) { e.forgetBecause(u, n2.NormalRelease) }

func (e *Edge) forgetBecause(u *ue, cause n2.Cause) {
	if u.gone {
		return
	}
	u.gone = true
	e.forgetSubscriber(u)
	if u.registered && u.ending != nil && !u.ending.superseded {
		e.searchFor(&u.context)
	}
	e.abandonDeparture(u)
	e.abandonArrival(u)
	e.finish(u)
	e.stop(&u.unheard)
	e.stop(&u.paging)
	e.stop(&u.barWatch)
	e.stop(&u.recall.timer)
	e.stop(&u.probing)
	e.unplanMove(u)
	e.stop(&u.voice.timer)
	e.stop(&u.granted.timer)
	e.setInCall(u, false)
	if u.conn != nil {
		e.release(u.conn, cause)
	}
	e.dropPhone(u)
	e.registrar.endRegistration(u)
	e.disenrol(u)
}

// enrol makes a UE registered here, under its names.
func (e *Edge) enrol(u *ue) {
	for _, name := range u.names() {
		e.byTMSI[name] = append(e.byTMSI[name], u)
		e.endSearch(name)
	}
	e.residents = append(e.residents, u)
	u.registered, u.place, u.hereSince = true, len(e.residents)-1, e.now
	e.touch(u)
}

func (e *Edge) disenrol(u *ue) {
	if !u.registered {
		return
	}
	for _, name := range u.names() {
		remove(e.byTMSI, name, u)
	}
	last := len(e.residents) - 1
	e.residents[u.place], e.residents[last].place = e.residents[last], u.place
	e.residents[last], e.residents = nil, e.residents[:last]
	e.listNames(u.place)
	u.registered = false
	e.touch(u)
}

// All edges are one AMF to a UE, so that no move causes a registration, and a UE keeps its 5G-TMSI as it moves. Edges
// make TMSIs at random and agree on nothing, so two UEs can have the same. The MAC of a UE's first message tells them apart.

// rename gives a UE a new 5G-TMSI, unless it has yet to confirm the last.
func (e *Edge) rename(u *ue) {
	if u.formerTMSI != u.tmsi {
		return
	}
	u.tmsi = e.nameAfter(u.tmsi, &u.security)
	for u.tmsi == 0 || u.tmsi == ^n2.TMSI(0) || e.withName(u.tmsi) != nil {
		u.tmsi = e.nameAfter(0, nil)
	}
	e.byTMSI[u.tmsi], u.renamed = []*ue{u}, true
	e.chooseStandby(u)
	e.touch(u)
}

// confirmName notes that the UE has its newest 5G-TMSI.
func (e *Edge) confirmName(u *ue) {
	if u.formerTMSI != u.tmsi {
		remove(e.byTMSI, u.formerTMSI, u)
	}
	u.formerTMSI = u.tmsi
	e.touch(u)
}

// names returns the 5G-TMSIs that a UE may be using.
func (x *context) names() []n2.TMSI {
	names := make([]n2.TMSI, 0, 2) // on the caller's stack
	if x.tmsi != 0 {
		names = append(names, x.tmsi)
	}
	if x.formerTMSI != 0 && x.formerTMSI != x.tmsi {
		names = append(names, x.formerTMSI)
	}
	return names
}

// remove takes v from those that have a name.
func remove[T comparable](byName map[n2.TMSI][]T, name n2.TMSI, v T) {
	byName[name] = slices.DeleteFunc(byName[name], func(other T) bool { return other == v })
	if len(byName[name]) == 0 {
		delete(byName, name)
	}
}

func (e *Edge) random() uint32 {
	var b [4]byte
	_, _ = e.rand.Read(b[:]) // Config.Rand does not fail
	return binary.BigEndian.Uint32(b[:])
}
