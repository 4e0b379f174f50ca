package edge

import (
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// An idle UE is paged pagingTries times, pagingWait apart (T3513).
const (
	pagingWait  = 2 * time.Second
	pagingTries = 4
	// overlap is how long after its context has moved a UE is still looked for under the satellite that is setting.
	overlap = time.Minute
)

// page calls an idle UE, for a packet that waits or for a message (TS 23.502 4.2.3.3). It goes on while the UE is only offered to
// another edge, since that move may fail any number of times.
func (e *Edge) page(u *ue) {
	if u.paging.runs() {
		return
	}
	e.counters[Pages]++
	e.touch(u)
	tries := 0
	var try func()
	try = func() {
		switch {
		case !e.deregistrar.isToBeDismissed(u) && (e.isWaking(u) || e.isLateToMove(u) || e.openings.broadcasts.waiting[pageNote{u.tmsi, u.formerTMSI, false}]):
		case tries == pagingTries:
			e.unreachable(u)
			return
		default:
			tries++
			e.callFor(u, tries)
		}
		e.start(&u.paging, pagingWait, try, e.deregistrar.isToBeDismissed(u))
	}
	try()
}

// callFor is one try at paging. The first is by the gNB where the UE was last, if that is known, the next by all this edge's,
// and the last by all the federation's. So is the second, for a UE that is to be dismissed.
// Each also goes by the other satellite, while the UE's cell is between two.
func (e *Edge) callFor(u *ue, try int) {
	names := &pageNote{u.tmsi, u.formerTMSI, e.deregistrar.isToBeDismissed(u)}
	if try == 1 && u.lastGNB != nil && u.lastGNB.association != nil {
		e.pageAt(u.lastGNB, names)
	} else {
		e.pageEverywhere(names, u)
	}
	var others []session.NodeID
	switch {
	case try == pagingTries, try == 2 && names.ending:
		others = e.otherEdges()
	case u.window.to != 0 && e.plan.at(u.window.opensUnixMs) <= e.now:
		others = append(others, u.window.to)
	case u.cameFrom != 0 && e.now.Sub(u.hereSince) < overlap:
		others = append(others, u.cameFrom)
	}
	e.pageThrough(others, names)
}

func (e *Edge) pageThrough(edges []session.NodeID, names *pageNote) {
	say := e.proxy.Say
	if names.ending {
		say = e.proxy.SayAtOnce
	}
	for _, edge := range edges {
		say(e.now, edge, notes.Append(nil, names))
	}
}

func (e *Edge) pageAt(g *gnb, names *pageNote) {
	page := func(name n2.TMSI) {
		e.tell(g, &n2.Paging{GUAMI: e.network.guami, TAIs: e.network.trackingAreas(g), TMSI: name})
		if names.ending {
			e.openings.seek(name, 0)
		}
	}
	page(names.name)
	if names.formerName != names.name && names.formerName != 0 {
		page(names.formerName)
	}
}

func (e *Edge) unreachable(u *ue) {
	e.counters[PagesUnanswered]++
	e.touch(u)
	if u.ending != nil {
		e.forget(u)
		return
	}
	if e.isShutOut(u) {
		e.searchFor(&u.context)
	}
	e.discardWaiting(u, session.AllNetworks)
}

// serviceRequested takes a Service Request that the UE's context has verified (TS 24.501 5.6.1).
func (e *Edge) serviceRequested(u *ue, m *nas.SvcReq) {
	wasPaged := m.SvcType.Value == ie.SvcType_MobileTermSvc
	if u.ending != nil && !wasPaged && e.topology.HasEmergency() {
		// Its user may be dialling. A deregistration would end that call, and this cause has it register for it (5.6.1.5).
		e.say(u, &nas.SvcRej{Cause5GMM: mmCause(ie.Cause5GMM_UEIdCannotBeDerivedByTheNw)})
		e.forget(u)
		return
	}
	if u.ending != nil {
		e.deregistrar.tellEnding(u)
		return
	}
	e.counters[ServiceRequests]++
	accept := &nas.SvcAccept{PDUSessStatus: e.smf.compareSessions(u, m.PDUSessStatus)}
	accept.PDUSessReactivationResult = u.sessions.notReactivated(m.UplinkDataStatus)
	activate := u.sessions.listed(m.UplinkDataStatus) | u.waiting
	if wasPaged && activate == 0 { // another edge may have paged it, and still have the packet
		activate = session.AllNetworks
	}
	e.deliver(u, accept, activate)
	if wasPaged {
		e.rename(u) // a name that has been paged has been heard by all (TS 33.501 6.12.3)
		e.awaitSettling(u.conn)
	}
}

// settleWait is the longest that the packet which paged a UE waits for that UE to take its new name.
const settleWait = 300 * time.Millisecond

// awaitSettling holds the downlink until the UE has answered a message that follows Service Accept. Some gNBs say
// that the session is ready before the UE has acted on that, and the UE would then drop a packet that has been billed.
func (e *Edge) awaitSettling(c *connection) {
	c.settling = true
	e.after(&c.settleBy, settleWait, func() { e.settled(c) })
}

func (e *Edge) settled(c *connection) {
	if c == nil || !c.settling {
		return
	}
	c.settling = false
	e.touchConn(c)
	e.stop(&c.settleBy)
	if c.ue != nil {
		e.steer(c.ue)
	}
}

// deliver sends a message to a connected UE. It has the gNB secure the radio first, if it has not, and perhaps set up some sessions.
func (e *Edge) deliver(u *ue, m nas.Message, activate session.Networks) {
	c := u.conn
	activate &= u.withoutResources()
	if c.secured {
		e.say(u, m)
		for n := range activate.All() {
			e.activate(u, n, nil)
		}
		return
	}
	c.secured, c.securing = true, true
	request := &n2.InitialContextSetupRequest{
		IDs: c.IDs, Admission: e.admission(u), KgNB: u.security.firstKgNB(), RadioCapability: u.radioCapability, NAS: e.sealed(u, m),
	}
	if activate != 0 {
		// The others come too, behind those that are needed. Some UEs never use a session whose bearer comes later on a connection.
		c.inContext = u.withoutResources()
		request.Sessions = append(e.openTunnels(c, u, activate), e.openTunnels(c, u, c.inContext&^activate)...)
	}
	e.send(c, request)
	e.awaitGNB(c)
}

// gnbWait is how long a gNB has to set up what it was asked for. That takes it a few round trips to the UE.
const gnbWait = 10 * time.Second

func (e *Edge) awaitGNB(c *connection) {
	e.after(&c.timer, gnbWait, func() {
		e.counters[ProceduresTimedOut]++
		e.release(c, n2.ReleasedByCore)
	})
}

func (e *Edge) admission(u *ue) n2.Admission {
	a := n2.Admission{GUAMI: e.network.guami, Slice: e.network.slice}
	if !u.unauthenticated() { // or it shares no key with its gNB, which must then pick the null algorithms
		a.Algorithms = u.capabilities.forGNB()
	}
	return a
}

// resume starts whatever a connected UE is due, now that it may be free for another procedure.
func (e *Edge) resume(u *ue) {
	defer e.smsf.tendSMS(u)
	e.probe(u)
	if u.gone || !u.registered || u.conn == nil || u.inHandover() || !u.maySeal() {
		return
	}
	e.answerRecalled(u)
	if u.procedure.isOfSession() { // another session's packets do not wait for it
		e.activateWaiting(u)
	}
	if u.procedure == releasingSession && u.lacksVoiceFlow() { // nor does its call. The UE has been told once.
		e.finish(u)
	}
	if u.procedure != noProcedure {
		return
	}
	switch n, cause := e.smf.releaseDue(u); {
	case u.ending != nil:
		e.deregistrar.tellEnding(u)
	case e.isShutOut(u):
		e.ended(u, session.CauseBarred)
	case cause != 0 && e.mayBeForwardedMore(u.conn):
		e.awaitForwarded(u.conn)
	case cause != 0:
		e.smf.releaseSession(u, n, 0, cause)
	case e.activateWaiting(u):
	case u.tmsi != u.formerTMSI:
		command := e.nameCommand(u)
		e.begin(u, renaming, func() { e.say(u, command) }, func() {})
	default:
		e.modifyIfDue(u)
	}
}

// activateWaiting gets resources for a connected UE's sessions that have packets waiting, and reports whether there are any.
func (e *Edge) activateWaiting(u *ue) bool {
	wanted := u.waiting & u.withoutResources() &^ u.conn.notAdmitted
	if !u.conn.secured || u.conn.securing {
		return false
	}
	for n := range wanted.All() {
		e.activate(u, n, nil)
	}
	return wanted != 0
}
