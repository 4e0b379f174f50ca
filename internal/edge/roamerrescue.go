package edge

import (
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/nassec"
	"baton/internal/protocol/peer"
)

// Only its partner has a roamer's keys. So in a roamer's rescue the home's vector only shows that the copy is current. A ground node
// then has the partner challenge the SIM, by the steps of a registration, and the partner gives the new K_AMF. That node then answers
// the home's challenge in the SIM's place, if a keeper's copy is to be unlocked.

// askPartnerForChallenge follows the home's answer.
func (e *Edge) askPartnerForChallenge(f *fetch) {
	r := f.rescue
	name, identity := e.proxy.RoamerOf(r.from)
	partner, node := e.topology.PartnerNamed(name), e.proxy.AnyGroundNode(e.now)
	switch {
	case partner == nil || partner.AUSF == "": // the agreement has ended
		e.notFetched(f)
	case node != 0: // or else the rescue has failed when this round ends
		r.visit = &visit{partner: partner.Name, node: node, number: e.newRequestNumber(f.conn)}
		e.askPartner(r, peer.AskRoaming{Step: peer.PartnerChallenge, SUCI: identity})
	}
}

func (e *Edge) askPartner(r *rescue, m peer.AskRoaming) {
	m.Partner, m.Number = r.visit.partner, r.visit.number
	r.visit.awaits, r.endsAt = m.Step, e.now.Add(groundWait)
	e.proxy.AskRoaming(e.now, r.visit.node, &m)
}

// roamerAnswered takes a message of a roamer that is being rescued. Only the partner can judge its RES*.
func (e *Edge) roamerAnswered(f *fetch, a nassec.Answer) {
	switch r := f.rescue; {
	case !a.Given || r.visit == nil || r.visit.awaits != 0:
		e.counters[NASRefused]++
	case a.RESStar == nil:
		e.roamerFailed(f)
	default:
		e.askPartner(r, peer.AskRoaming{Step: peer.PartnerConfirm, RESStar: *a.RESStar})
	}
}

// partnerAnswered takes a ground node's answer, if it is for a rescue.
func (e *Edge) partnerAnswered(f *fetch, from session.NodeID, m *peer.Roaming) {
	r := f.rescue
	if !r.isUnderWay(e.now) || r.visit == nil || r.visit.node != from || r.visit.number != m.Number || r.visit.awaits != m.Step {
		return
	}
	r.visit.awaits = 0
	switch {
	case m.Cause == session.CauseHomeBusy: // it could not register either, so it keeps its session and tries again
		r.endsAt = e.now
	case m.Cause == session.CauseNone && m.Step == peer.PartnerChallenge:
		r.endsAt = e.now.Add(proofWait)
		e.putChallenge(f, r.ksi, m.RAND, m.AUTN)
	case m.Cause == session.CauseNone && m.Step == peer.HomeChallenge:
		r.copyKey, r.endsAt = r.vector.LockedKey.LockedBy(aka.LockKAMF(r.vector.LockedKAMF, m.RESStar)), e.now.Add(coreWait)
		e.takeOver(f)
	case m.Cause == session.CauseNone && r.seal == proxy.Sealed: // another subscriber's answer would unlock nothing
		r.kamf = m.KAMF
		e.askPartner(r, peer.AskRoaming{Step: peer.HomeChallenge, RAND: r.vector.RAND})
	case m.Cause == session.CauseNone && m.IMSI == e.proxy.SubscriberOf(r.from):
		r.kamf, r.endsAt = m.KAMF, e.now.Add(coreWait)
		e.takeOver(f)
	default:
		e.roamerFailed(f)
	}
}

// roamerFailed gives its copy up, unless the UE may have answered another challenge.
func (e *Edge) roamerFailed(f *fetch) {
	if f.isAmbiguous() {
		f.rescue.endsAt = e.now
		return
	}
	e.answeredWrongly(f)
}
