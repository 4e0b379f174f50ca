package edge

import (
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// N2 loses nothing when a successor takes over, and the mesh and the radio lose whatever was on its way. So a procedure that awaited a
// gNB or a UE only needs its timer again. One that awaited a core, a home or another edge asks again at once.

// resumeUE goes on with a registered UE. conn is its connection, unless it had none or that has been lost.
func (e *Edge) resumeUE(u *ue, r *record, conn *connectionRecord) {
	e.enrol(u)
	e.recall(u, r)
	e.recallHandover(u, &r.handover)
	switch {
	case conn != nil:
		e.resumeConn(u, conn)
		e.followPlan(u)
		e.resumeCall(u, min(e.records().Clock().Recall(r.since), e.now))
		e.steer(u)
		e.awaitAnswer(u)
	case r.conn != 0 || u.departure != nil && !u.isMovingIdle():
		e.disconnected(u)
	default:
		e.rest(u, 0)
		if u.ending != nil {
			e.page(u)
		}
	}
	e.resumeHandover(u, &r.handover)
	if conn != nil {
		e.checkConn(conn.conn)
	}
}

func (e *Edge) resumeConn(u *ue, r *connectionRecord) {
	c := r.conn
	u.conn, u.lastGNB, c.ue = c, c.gnb, u
	if u.hasPhone {
		e.proxy.Locate(u.phone, u.cell)
	}
	if r.awaitsGNB {
		c.securing = len(c.setups) == 0 && u.putOff() == 0
		e.awaitGNB(c)
		e.awaitRepeat(u)
	}
	if c.settling {
		e.awaitSettling(c)
	}
	if c.inactive {
		e.releaseIfQuiet(c)
	}
}

// checkConn releases a connection that has been restored, if its tunnels no longer stand.
func (e *Edge) checkConn(c *connection) {
	lost := e.inherited.readdressed && c.tunnels.open() != 0
	for n := range c.tunnels.active().All() {
		other := e.byDownlink[c.tunnels[n].downlink] // its gNB may have given that to another UE since
		lost = lost || other != nil && other.gnb == c.gnb && other.ue != c.ue
	}
	if lost && c.ue != nil {
		e.closeTunnels(c, session.AllNetworks)
		e.release(c, n2.TransportUnavailable)
	}
}

// resumeCall gives a call its place among the others again, by which a shortage spares it. One whose record has none counts among the oldest.
// A takeover may well look like a shortage, so each is made old enough not to be taken for its cause.
func (e *Edge) resumeCall(u *ue, since mono.Time) {
	e.keepCall(u)
	if v := &u.voice; since != 0 && !v.inCall { // it has no voice flow
		e.setInCall(u, true)
		v.heard = e.now
		e.after(&v.timer, voiceQuiet, func() { e.watchVoice(u) })
	}
	u.voice.since = max(since.Add(-surgeTakes), min(since, 1))
}

// awaitAnswer starts the timer of the procedure in which a UE has been asked something. When that runs out, it is asked anew.
func (e *Edge) awaitAnswer(u *ue) {
	p := u.procedure
	if p == noProcedure {
		return
	}
	e.after(&u.timer, p.wait(), func() {
		e.finish(u)
		switch p {
		case identifying:
			e.registrar.identify(u)
		case authenticating:
			e.authenticator.authenticate(u, u.registration.challenge.rand, u.registration.challenge.autn)
		case securing:
			e.registrar.secure(u)
		case accepting:
			e.registrar.accept(u, &nas.RegAccept{}, 0)
		case releasingSession:
			command := e.smf.releaseCommand(u.about, u.releaseAs)
			e.begin(u, p, func() { e.say(u, command) }, func() { e.resume(u) })
		default: // whatever is still due
			e.resume(u)
		}
	})
}

// resumeUnowned goes on with a connection that serves no UE of the proxy's.
func (e *Edge) resumeUnowned(r *connectionRecord) {
	switch c := r.conn; {
	case r.ue != nil && r.registration == nil:
		e.resumeUE(&ue{context: r.ue.context}, r.ue, r)
		return
	case r.ue != nil:
		e.resumeRegistration(r)
	case c.applicant != nil:
		c.applicant.conn = c
		e.entrance.queue = append(e.entrance.queue, c.applicant)
	case c.fetch != nil:
		e.resumeFetch(r)
	case c.released:
		e.awaitRelease(c)
	case c.handedOver:
		e.awaitDrain(c)
	default:
		e.release(c, n2.ReleasedByCore)
	}
	e.checkConn(r.conn)
}

// resumeRegistration goes on with a UE whose attach has been lost with its phone.
func (e *Edge) resumeRegistration(r *connectionRecord) {
	u := &ue{context: r.ue.context, registration: r.registration}
	u.address = 0
	e.registrar.registering++
	e.recall(u, r.ue)
	e.resumeConn(u, r)
	e.touch(u)
	v := u.registration.visit
	if v != nil {
		e.registrar.visits[v.partner]++
	}
	switch {
	case u.procedure == identifying, u.procedure == authenticating && v != nil:
		e.awaitAnswer(u)
	case u.procedure == securing: // a challenge would cross its answer, so that is what calls attachAgain
		e.awaitAnswer(u)
	default:
		e.attachAgain(u)
	}
}

// attachAgain begins the core's part of a registration anew. The UE hears no more of that than a second challenge.
func (e *Edge) attachAgain(u *ue) {
	r := u.registration
	if r.challenge.rand != [16]byte{} && (!r.keyed || r.rekeying) { // a UE may refuse the ngKSI of its last challenge
		u.security.ksi = (u.security.ksi + 1) % noKeySet
	}
	switch v := r.visit; {
	case r.standIns > 0: // its home may still be lending the last
		r.standIns--
		if !e.lendStandIn(u) {
			e.registrar.reject(u, tryLater)
		}
	case v != nil && r.identity.IMSI == session.IMSI{}:
		v.number = e.newRequestNumber(u.conn)
		e.askGround(u, peer.AskRoaming{Step: peer.PartnerChallenge, SUCI: v.suci})
	default:
		e.registrar.awaitCore(u)
		e.registrar.attach(u, r.identity)
	}
}

// resumeFetch goes on with a rescue that has challenged its UE, or else asks the other edges again.
func (e *Edge) resumeFetch(r *connectionRecord) {
	f := r.conn.fetch
	f.conn = r.conn
	if f.challenger != 0 {
		f.challengers = []challenger{{edge: f.challenger, rand: f.relayed}}
	}
	e.addFetch(f)
	if f.rescue != nil && !e.resumeRescue(f, r) {
		f.rescue = nil
	}
	e.beginRound(f)
	e.takeUp(f)
	if f.conn.fetch != f || f.rescue.isUnderWay(e.now) {
		return
	}
	if len(f.answer) > 0 {
		e.passAnswerOn(f)
	}
	e.askAround(f)
}

// resumeRescue reports whether a rescue can go on.
func (e *Edge) resumeRescue(f *fetch, kept *connectionRecord) bool {
	r := f.rescue
	if r.context.verifier(f.message.NAS) == nil || r.vector == nil {
		return false
	}
	r.from, r.endsAt = e.proxy.LatestCopy(r.from.Session), e.now.Add(proofWait)
	r.readFirst(f.message.NAS)
	if kept.rescued != 0 {
		r.ue = e.byPhone[e.proxy.Restore(e.now, kept.rescued)]
		r.endsAt = e.now.Add(coreWait)
	}
	return kept.rescued == 0 || r.ue != nil
}

func (e *Edge) resumeSearch(r *untold) {
	u := e.addUntold(r.name, r.formerName)
	if u == nil {
		return
	}
	u.ending, u.answered, u.wait = r.ending, r.answered, max(r.wait, firstSearchWait)
	if r.wait == 0 { // it has never been paged
		e.makeDue(u)
	} else {
		e.awaitNextPage(u)
	}
}
