package edge

import (
	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/protocol/peer"
)

// 5G-AKA in a registration (TS 24.501 5.4.1.3).
//
// Invariant: a UE gets Authentication Reject only if its key is wrong, since it then holds its SIM invalid until it is switched off.
// After any other failure it is released, and registers again by itself.

// challenge is the latest that a registering UE has been put.
//
// An answer does not name its challenge, and a UE answers each copy of a request that was repeated. So answers are matched by their order.
type challenge struct {
	rand, autn [16]byte
	unanswered int // Authentication Requests on this connection
	outdated   int // how many of those were for an earlier challenge or ngKSI
	refusals   int // of an SQN or an ngKSI
}

// maxRefusals is how many are mended in one registration. A UE takes a cell for false after three in a row (TS 24.501 5.4.1.3.7).
const maxRefusals = 2

// authenticator is the authentication procedure (TS 24.501 5.4.1).
type authenticator struct{ *Edge }

// challenged takes the home's challenge.
func (e *authenticator) challenged(u *ue, rand, autn [16]byte) {
	switch r := u.registration; {
	case r == nil:
	case r.secured && r.standIns == 0 && r.visit == nil: // the attach has begun again. Its last keys protect the new challenge.
		if !r.rekeying {
			u.security.ksi = (u.security.ksi + 1) % noKeySet
		}
		r.rekeying = true
		e.authenticate(u, rand, autn)
	case r.keyed && r.standIns == 0 && !r.secured:
		e.forget(u) // it registers again
	case r.standIns > 0:
		e.proxy.Answer(e.now, u.phone, [16]byte{})
	case r.visit != nil:
		e.askGround(u, peer.AskRoaming{Step: peer.HomeChallenge, RAND: rand})
	default:
		e.authenticate(u, rand, autn)
	}
}

// authenticate puts a challenge to the UE.
func (e *authenticator) authenticate(u *ue, rand, autn [16]byte) {
	c := &u.registration.challenge
	c.rand, c.autn, c.outdated = rand, autn, c.unanswered
	ask := func() {
		c.unanswered++
		e.say(u, authenticationRequest(u.security.ksi, rand, autn))
	}
	e.begin(u, authenticating, ask, func() { e.forget(u) })
}

// answersChallenge counts an Authentication Response or Failure, and reports whether it is the one that is awaited.
func (u *ue) answersChallenge() bool {
	c := &u.registration.challenge
	c.unanswered = max(c.unanswered-1, 0)
	if c.outdated > 0 {
		c.outdated--
		return false
	}
	return u.procedure == authenticating
}

// rechallengeAnswered takes a message of a UE that has yet to get an address. Any other is a repeat of Security Mode Complete.
func (e *authenticator) rechallengeAnswered(u *ue, m nas.Message) {
	switch m := m.(type) {
	case *nas.AuthRsp:
		if u.answersChallenge() {
			e.authenticationAnswered(u, m)
		}
	case *nas.AuthFailure:
		if u.answersChallenge() {
			e.authenticationFailed(u, m)
		}
	}
}

func (e *authenticator) authenticationAnswered(u *ue, m *nas.AuthRsp) {
	if m.AuthRspParam == nil || len(m.AuthRspParam.Res) != 16 {
		e.rejectAuthentication(u)
		return
	}
	if u.roamer {
		e.askGround(u, peer.AskRoaming{Step: peer.PartnerConfirm, RESStar: [16]byte(m.AuthRspParam.Res)})
		return
	}
	e.registrar.awaitCore(u)
	e.proxy.Answer(e.now, u.phone, [16]byte(m.AuthRspParam.Res))
}

// authenticationFailed takes the UE's refusal of a challenge (TS 24.501 5.4.1.3.7).
func (e *authenticator) authenticationFailed(u *ue, m *nas.AuthFailure) {
	c := &u.registration.challenge
	c.refusals++
	switch cause, mendable := m.Cause5GMM.Value, c.refusals <= maxRefusals; {
	case cause == ie.Cause5GMM_MACFailure:
		e.rejectAuthentication(u)
	case mendable && cause == ie.Cause5GMM_NgksiAlreadyInUse: // by the partial context of a registration that was cut short
		u.security.ksi = (u.security.ksi + 1) % noKeySet
		e.authenticate(u, c.rand, c.autn)
	case mendable && cause == ie.Cause5GMM_SynchFailure && m.AuthFailureParam != nil && len(m.AuthFailureParam.Value) == 14:
		e.resynchronise(u, [14]byte(m.AuthFailureParam.Value))
	default:
		e.counters[AuthenticationsFailed]++
		if !e.lendStandIn(u) {
			e.forgetBecause(u, n2.NASUnspecified)
		}
	}
}

// resynchronise asks for a challenge whose SQN the SIM will take (TS 33.501 6.1.3.3).
func (e *authenticator) resynchronise(u *ue, auts [14]byte) {
	e.counters[Resynchronisations]++
	if u.roamer {
		e.askGround(u, peer.AskRoaming{Step: peer.PartnerResync, AUTS: auts})
		return
	}
	e.registrar.awaitCore(u)
	e.proxy.Resync(e.now, u.phone, auts)
}

func (e *authenticator) rejectAuthentication(u *ue) {
	e.counters[AuthenticationsFailed]++
	if e.lendStandIn(u) {
		return
	}
	e.say(u, &nas.AuthRej{})
	e.forgetBecause(u, n2.AuthenticationFailure)
}
