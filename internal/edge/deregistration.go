package edge

import (
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// deregistrar is the deregistration procedure, whichever side begins it (TS 24.501 5.5.2).
type deregistrar struct{ *Edge }

// deregistered takes a UE's own Deregistration Request (TS 24.501 5.5.2.2). Its address is given up, and its bill closed.
func (e *deregistrar) deregistered(u *ue, m *nas.DeregReqUEOrig) {
	e.counters[Deregistrations]++
	if !m.DeregType.Switchoff {
		e.say(u, &nas.DeregAcceptUEOrig{})
	}
	e.forgetBecause(u, n2.Deregistered)
}

// ending is why the network deregisters a UE.
type ending struct {
	cause         uint8 // a 5GMM cause, or zero
	registerAgain bool
	superseded    bool // its subscriber has registered afresh
}

// end deregisters a UE from the network's side (TS 24.501 5.5.2.3). Its packets stop at once; an idle UE is paged to be told.
func (e *deregistrar) end(u *ue, why ending) {
	if u.ending != nil {
		return
	}
	e.stop(&u.paging)
	e.counters[Deregistrations]++
	e.failDeparture(u, n2.OtherProcedure)
	u.ending = &why
	if u.inHandover() || !u.maySeal() {
		e.forgetUnpaged(u) // it may be under another gNB
		return
	}
	e.dropPhone(u)
	e.unplanMove(u)
	e.finish(u)
	switch {
	case u.conn != nil:
		e.tellEnding(u)
	case why.registerAgain:
		e.after(&u.paging, successorWait, func() { e.page(u) })
	default:
		e.page(u)
	}
}

// barSettles is how long a bar stands before it costs its UE the session. A core that has been cut off tells of
// each profile that it has missed, also of a bar that has been lifted since.
const barSettles = 500 * time.Millisecond

// applyBar deregisters a UE that is shut out, or watches one whose emergency puts that off.
func (e *deregistrar) applyBar(u *ue) {
	if e.isShutOut(u) {
		e.ended(u, session.CauseBarred)
	}
	if !u.gone {
		e.watchBar(u)
	}
}

// shutOut deregisters a barred UE, or calls it to that end. Its core stops its packets. Its session lasts until the UE has been told,
// so that nobody else gets an address which it believes it has. Until then it moves and is restored as any other.
func (e *deregistrar) shutOut(u *ue) {
	if u.ending != nil {
		return
	}
	if u.mayBePaged() {
		e.stop(&u.paging)
		e.page(u)
		return
	}
	if u.conn == nil {
		return
	}
	if e.now < u.barStandsAt {
		e.promptly(&u.barWatch, u.barStandsAt.Sub(e.now), func() { e.applyBar(u) })
		return
	}
	e.failDeparture(u, n2.OtherProcedure)
	if d := u.departure; d != nil && !d.frozen {
		e.promptly(&u.barWatch, recallAfter, func() { e.recallBarred(u, d) })
	}
	if !u.inHandover() && u.maySeal() { // or else it is told when it has arrived or come back
		e.noteBar(u)
		e.tellEnding(u)
	}
}

// noteBar makes a UE's bar the reason for its end, if it is shut out and has no other.
// The bar may have been lifted by the time that the UE hears of it, and a UE that is given its cause stays off. So the UE is told
// to register again, and it is the home that refuses it.
func (e *deregistrar) noteBar(u *ue) {
	if u.ending == nil && e.isShutOut(u) && e.now >= u.barStandsAt {
		e.counters[Deregistrations]++
		u.ending = &ending{registerAgain: true}
	}
}

func (e *deregistrar) isToBeDismissed(u *ue) bool { return u.ending != nil || e.isShutOut(u) }

func (e *deregistrar) tellEnding(u *ue) {
	const access3GPP = 1
	request := &nas.DeregReqUETerm{DeregType: &ie.DeregType{ReregRequired: u.ending.registerAgain, AccessType: access3GPP}}
	if u.ending.cause != 0 {
		request.Cause5GMM = mmCause(u.ending.cause)
	}
	e.begin(u, deregistering, func() { e.say(u, request) }, func() { e.release(u.conn, n2.Deregistered) })
}
