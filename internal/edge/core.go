package edge

import (
	"slices"
	"strconv"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
)

// hearCore acts on the proxy's events, and reports whether there were any.
func (e *Edge) hearCore() (heard bool) {
	for event, ok := e.proxy.Next(); ok; event, ok = e.proxy.Next() {
		heard = true
		switch u := e.byPhone[event.UE]; {
		case event.Kind == proxy.Incoming:
			e.incoming(&event)
		case event.Kind == proxy.Dormant:
			e.keepDormant(&event)
		case event.Kind == proxy.DormantDropped:
			e.dropDormant(event.Copy())
		case event.Kind == proxy.Afresh:
			e.nameCopiesFrom(event.Edge)
		case event.Kind == proxy.Deciphered:
			e.answerDeciphered(event.Deciphered)
		case event.Kind == proxy.Heard:
			e.heard(event.Edge, notes.Decode(event.Data))
		case event.Kind == proxy.Planned:
			e.planned(event.Plan)
		case event.Kind == proxy.Serials:
			e.serialsGiven(event.Serials)
		case event.Kind == proxy.Roaming:
			e.groundAnswered(event.Edge, event.Roaming)
		case event.Kind == proxy.Vector:
			e.challengeStranger(event.Vector)
			e.vectorGiven(u, &event.Vector.Vector)
			e.vectorGivenForCopy(&event.Vector.Vector)
		case event.Kind == proxy.Sought:
			e.sought(event.Session)
		case u != nil:
			e.hear(u, &event)
		}
	}
	return heard
}

func (e *Edge) hear(u *ue, event *proxy.Event) {
	switch event.Kind {
	case proxy.Challenged:
		e.authenticator.challenged(u, event.RAND, event.AUTN)
	case proxy.Authenticated:
		e.noteSubscriber(u, event.IMSI)
		e.registrar.keyed(u, event.KAMF)
	case proxy.Attached, proxy.Changed:
		e.profileChanged(u, event)
	case proxy.Ended:
		e.unsetPhone(u)
		mayHaveSuccessor := u.registered && event.Cause == session.CauseSessionGone
		e.ended(u, event.Cause)
		if mayHaveSuccessor {
			e.lookForSuccessor(u, event.IMSI)
		}
	case proxy.Waiting:
		u.waiting = e.proxy.Waiting(u.phone)
		e.packetWaits(u)
	case proxy.Unproven:
		e.endRoundNow(u.lastGNB)
	case proxy.VoiceOrdered:
		e.voiceOrdered(u, event.Edge, event.Voice)
	case proxy.Texts:
		e.smsf.tendSMS(u)
	case proxy.Prepared:
		if u.isMovingIdle() {
			e.sendIdle(u)
		} else {
			e.noted(u, notes.Decode(event.Data))
		}
	case proxy.Told:
		e.noted(u, notes.Decode(event.Data))
	case proxy.Frozen:
		if u.arrival != nil && u.arrival.conn == nil {
			e.arrivedIdle(u)
		}
	case proxy.Failed:
		e.targetFailed(u, event)
	case proxy.Returned:
		u.lentTo = e.proxy.LentTo(u.phone)
		e.fetched(u)
		e.resume(u)
	case proxy.Awaited:
		e.stillAwaited(u)
	case proxy.Left:
		e.left(u)
	}
}

func (e *Edge) setPhone(u *ue, phone proxy.UE) {
	u.phone, u.hasPhone = phone, true
	e.byPhone[phone] = u
	e.touch(u)
}

// unsetPhone notes that the proxy no longer has the UE.
func (e *Edge) unsetPhone(u *ue) {
	if u.hasPhone {
		delete(e.byPhone, u.phone)
	}
	if e.receiver(u.phone) == u {
		e.receivers[u.phone.Slot()] = nil
	}
	u.hasPhone = false
	e.touch(u)
}

// dropPhone ends a UE's session at the core, if it has one.
func (e *Edge) dropPhone(u *ue) {
	if u.hasPhone {
		e.proxy.Detach(e.now, u.phone)
	}
	e.unsetPhone(u)
}

// profileChanged takes what the core says of a UE's address, plan and credit.
func (e *Edge) profileChanged(u *ue, event *proxy.Event) {
	if event.Barred && !u.barred {
		u.barStandsAt = e.now.Add(barSettles)
	}
	u.address, u.service, u.noCredit, u.barred = event.Address, event.Service, event.NoCredit, event.Barred
	if !u.barred && u.ending != nil { // it has not answered, so it may never have heard of its bar
		u.ending = nil
		e.finish(u)
	}
	e.deregistrar.applyBar(u)
	if u.gone {
		return
	}
	e.touch(u)
	if event.Kind == proxy.Attached {
		e.chooseStandby(u)
		u.sessionID, u.attached = event.Session, true
		e.fetched(u)
	}
	e.registrar.acceptOnceReady(u)
	e.resume(u)
}

// ended tells a UE, with the standard's cause, that the core has refused it or has ended its session.
func (e *Edge) ended(u *ue, cause session.Cause) {
	switch {
	case cause == session.CauseMovedOn: // the UE is another edge's, so it is told nothing
		e.searchIfRenamed(u)
		e.forget(u)
	case u.registered && u.hasPhone && cause == session.CauseBarred:
		e.deregistrar.shutOut(u)
	case u.registered && (cause == session.CauseBarred || cause == session.CauseUnknownSubscriber):
		e.deregistrar.end(u, ending{cause: e.denial(u, cause)})
	case u.registered:
		e.deregistrar.end(u, ending{registerAgain: true})
	case u.registration == nil:
		e.forget(u) // a handover to this edge is off
	case cause == session.CauseAuthentication:
		e.authenticator.rejectAuthentication(u)
	case cause == session.CauseBarred || cause == session.CauseUnknownSubscriber:
		e.registrar.reject(u, refusal{cause: e.denial(u, cause)})
	case cause == session.CauseBadSUCI && !u.roamer:
		e.registrar.reject(u, refusal{cause: ie.Cause5GMM_IllegalUE})
	default:
		e.registrar.reject(u, tryLater)
	}
}

// readSUCI returns what the home needs of a SUCI (TS 24.501 9.11.3.4), or the 5GMM cause for which it is refused.
func readSUCI(id *ie.MobileId5GS) (proxy.Identity, uint8) {
	const imsiFormat, outputAt = 0, 8
	if id.TypeOfId != ie.IdType_5GS_SUCI || id.SUPIFormat != imsiFormat {
		return proxy.Identity{}, ie.Cause5GMM_IllegalUE
	}
	coded, err := id.MarshalBinary()
	if err != nil {
		return proxy.Identity{}, ie.Cause5GMM_InvalidMandatoryInfo
	}
	return proxy.Identity{Scheme: aka.Scheme(id.ProtectionSchemeId), Output: coded[outputAt:], Home: homeOf(id.RoutingIndDigit)}, 0
}

func routingIndicator(digits [4]uint8) string {
	var text []byte
	for _, d := range slices.DeleteFunc(digits[:], func(d uint8) bool { return d > 9 }) {
		text = append(text, '0'+d)
	}
	return string(text)
}

// homeOf reads a SUCI's routing indicator as the number of the subscriber's home core. Zero is none.
func homeOf(digits [4]uint8) session.CoreID {
	core, err := strconv.ParseUint(routingIndicator(digits), 10, 16)
	if err != nil {
		return 0
	}
	return session.CoreID(core)
}
