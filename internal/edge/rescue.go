package edge

import (
	"slices"
	"time"

	nas "github.com/free5gc/nas/message"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/nassec"
	"baton/internal/protocol/peer"
)

// Only one edge at a time seals under a UE's NAS key, but for probe.go, so no NAS COUNT is used twice. An edge whose copy of the context may not be the
// latest only opens messages with it. That is a dormant record of an edge that does not answer, or a UE of its own that it has lent to one.
// When no other edge has the UE, it is rescued from such a copy, with a new epoch and a new key. spec/contexts.pml is the model.
//
//	UE                            edge                 home
//	its first message        ->   AskVector       ->   refuses a copy that the session has outrun
//	Authentication Request   <-                   <-   Vector
//	Authentication Response  ->   proxy.Rescue    ->   from here it refuses every other copy
//	Security Mode Command    <-                   <-   an epoch
//	Security Mode Complete   ->   answers the first message
//
// With a keeper's copy the edge has no key until the SIM has answered. The home verifies the first message, and reads the answer if that is ciphered.
//
// The UE keeps its session and its address. Afterwards no old copy can verify what it says, so its old edge takes it for a stranger.

// rescue is the authentication of a UE from a copy of its context that may be stale. It is part of a fetch.
type rescue struct {
	from    proxy.Copy
	seal    proxy.Seal // of that copy. While it has one the context is an outline, and while that is Sealed the next two are zero.
	first   nas.Message
	after   security // the context that verifies that message, as it left it
	number  uint64   // of the request for a vector
	context context
	service session.Service
	ksi     uint8 // of the new key

	vector   *peer.KeeperVector // once the UE has been challenged
	endsAt   mono.Time          // likewise
	visit    *visit             // of a roamer: see roamerrescue.go
	ue       *ue                // once it has answered rightly
	kamf     [32]byte           // likewise
	copyKey  session.Key        // likewise
	readings int                // of its messages, by the home
	ciphered []byte             // the last of those, until the home has answered
	keyed    bool               // it has been sent Security Mode Command
}

const (
	// proofWait is how long a UE has to answer.
	proofWait = 3 * time.Second
	// maxCiphered bounds a stranger's messages that its home is asked to read.
	maxCiphered = 4
)

// maySeal reports whether no other edge can have sealed under a UE's key since this copy of it was made.
func (u *ue) maySeal() bool { return !u.shared && u.lentTo == 0 || flaw.On(flaw.EdgeCopies) }

// verifier returns the one of a UE's security contexts that verifies a message, or nil. The message's count is not taken.
func (x *context) verifier(pdu []byte) *security {
	for _, s := range [...]*security{&x.security, x.former} {
		if s == nil {
			continue
		}
		trial := *s
		if _, verified := trial.open(pdu); verified && !trial.usedUp() {
			return s
		}
	}
	return nil
}

// opensWith reports whether a UE may open a connection with a message. The message's count is not taken.
func (x *context) opensWith(pdu []byte) bool {
	s := x.verifier(pdu)
	return s != nil && new(*s).openFirst(pdu) != nil
}

// nextKeySet returns the ngKSI for a challenge. A UE refuses that of its keys, and some that of their last challenge.
func (x *context) nextKeySet(inUse uint8) uint8 {
	x.challenges++
	return (inUse + 1 + x.challenges%(noKeySet-1)) % noKeySet
}

// nextKeySetOfEither is nextKeySet for a UE that may have either of its security contexts.
func (x *context) nextKeySetOfEither() uint8 {
	for {
		if ksi := x.nextKeySet(x.security.ksi); x.former == nil || ksi != x.former.ksi {
			return ksi
		}
	}
}

// startRescue asks the home for a challenge, if some copy may be of a stranger. It reports whether one may.
func (e *Edge) startRescue(f *fetch) bool {
	r, x := e.copyFor(f)
	if r == nil {
		return false
	}
	if old := f.rescue; old == nil || old.vector == nil && (old.from != r.from || old.seal != r.seal) {
		x.challenges += uint8(f.challenges) // other edges' copies have counted those
		if r.seal == proxy.Sealed {
			r.ksi = x.nextKeySetOfEither()
			r.context = *x
		} else {
			r.ksi = x.nextKeySet(x.verifier(f.message.NAS).ksi)
			r.context = *x
			r.readFirst(f.message.NAS)
		}
		f.rescue, r.number = r, e.newRequestNumber(f.conn)
	}
	if r = f.rescue; r.seal == proxy.Sealed {
		e.proxy.AskRescue(e.now, r.from, r.number, f.message.NAS, nil)
	} else {
		e.proxy.AskVector(e.now, r.from, r.number, 0)
	}
	return true
}

// readFirst takes the message with which the UE has opened its connection, which the context must verify.
func (r *rescue) readFirst(pdu []byte) {
	r.after = *r.context.verifier(pdu)
	r.first = r.after.openFirst(pdu)
}

// isUnderWay reports whether a rescue, which may be nil, has challenged its UE and may yet succeed.
func (r *rescue) isUnderWay(now mono.Time) bool {
	return r != nil && r.vector != nil && now < r.endsAt && (r.ue == nil || !r.ue.gone)
}

// challengeStranger takes the home's answer, if it is for a rescue.
func (e *Edge) challengeStranger(v *peer.KeeperVector) {
	c := e.requester(v.Number)
	if c == nil || c.fetch == nil {
		return
	}
	switch f, r := c.fetch, c.fetch.rescue; {
	case r == nil || r.number != v.Number || r.from.Session != v.Held.ID || r.vector != nil:
	case v.Cause != session.CauseNone:
		f.rescue, f.refused = nil, append(f.refused, r.from)
		e.concludeFetch(f)
	case f.coming && !f.overrules(): // its holder has answered after all
		f.rescue = nil
	case r.context.unauthenticated(): // the home has vouched for the copy, and there is no SIM to ask
		r.vector, r.endsAt = v, e.now.Add(coreWait)
		e.takeOver(f)
	case r.context.roamer:
		r.vector = v
		e.askPartnerForChallenge(f)
	default:
		r.vector, r.endsAt = v, e.now.Add(proofWait)
		e.putChallenge(f, r.ksi, v.RAND, v.AUTN)
	}
}

// rescueAnswered takes a later message of a stranger that has been challenged.
func (e *Edge) rescueAnswered(f *fetch, pdu []byte) {
	switch r := f.rescue; {
	case r.ue != nil:
		e.keyTaken(f, pdu)
	case r.seal != proxy.Sealed:
		e.judgeAnswer(f, answerIn(r.after, pdu))
	case !isCiphered(pdu):
		e.judgeAnswer(f, nassec.AnswerIn(unverified(pdu)))
	case r.readings < maxCiphered && len(pdu) <= maxFirstMessage:
		r.readings, r.ciphered, r.endsAt = r.readings+1, slices.Clone(pdu), e.now.Add(proofWait)
		e.askToDecipher(f)
	}
}

// askToDecipher is repeated in each round, since the UE does not repeat its answer.
func (e *Edge) askToDecipher(f *fetch) {
	if r := f.rescue; r.ue == nil && len(r.ciphered) > 0 {
		e.proxy.AskRescue(e.now, r.from, r.number, f.message.NAS, r.ciphered)
	}
}

func (e *Edge) answerDeciphered(m *peer.Deciphered) {
	c := e.requester(m.Number)
	if c == nil || c.fetch == nil {
		return
	}
	if r := c.fetch.rescue; r.isUnderWay(e.now) && r.number == m.Number && r.from.Session == m.Session && r.ue == nil {
		r.ciphered = nil
		e.judgeAnswer(c.fetch, m.Answer)
	}
}

func (e *Edge) judgeAnswer(f *fetch, a nassec.Answer) {
	switch r := f.rescue; {
	case r.context.roamer:
		e.roamerAnswered(f, a)
	case isRight(a, &r.vector.Vector):
		r.kamf, r.endsAt = aka.LockKAMF(r.vector.LockedKAMF, *a.RESStar), e.now.Add(coreWait)
		r.copyKey = r.vector.LockedKey.LockedBy(r.kamf)
		e.takeOver(f)
	case !a.Given || f.isAmbiguous():
		e.counters[NASRefused]++
	default:
		e.answeredWrongly(f)
	}
}

// takeOver makes a UE whose SIM has answered this edge's.
func (e *Edge) takeOver(f *fetch) {
	r := f.rescue
	e.touchConn(f.conn)
	var phone proxy.UE
	if r.seal == proxy.Unsealed || e.unseal(f) {
		phone = e.proxy.Rescue(e.now, r.from)
	}
	if phone == 0 {
		e.release(f.conn, n2.NASUnspecified) // its next try fetches it, or has it register again
		return
	}
	r.ue = e.byPhone[phone]
	if r.ue == nil {
		e.counters[Rescues]++
		r.ue = &ue{context: r.context, sessionID: r.from.Session, service: r.service, idleSince: e.now}
		r.ue.shared = true
		e.setPhone(r.ue, phone)
		e.enrol(r.ue)
		e.rest(r.ue, proofWait)
	}
	e.adoptName(r.ue, f.name)
	e.changeKey(f)
}

// changeKey sends Security Mode Command, once the core serves the UE. So a rescue that the home refuses leaves the UE its old key.
func (e *Edge) changeKey(f *fetch) {
	r, u := f.rescue, f.rescue.ue
	if r.keyed || !u.attached || u.gone || u.lentTo != 0 {
		return
	}
	if u.conn != nil {
		e.release(u.conn, n2.CoreDetectedMobility)
	}
	e.abandonDeparture(u)
	r.keyed, r.endsAt = true, e.now.Add(proofWait)
	if u.unauthenticated() { // null algorithms have no key to change
		u.security, u.shared = r.after, false
		e.endFetch(f.conn)
		e.returned(u, f.conn, f.message.Cell, r.first)
		return
	}
	u.former, u.shared = new(r.after), false
	u.security = security{kamf: r.kamf, ksi: r.ksi, nea: r.after.nea, nia: r.after.nia}
	e.transport(f.conn, e.sealedAs(u, nas.SecHdrTypeIntegrityProtectedWithNew5gNasSecCtx, u.securityModeCommand()))
	e.rest(u, proofWait)
}

// keyTaken takes Security Mode Complete, from whose count the gNB's key is derived (TS 33.501 6.8.1.2.2).
func (e *Edge) keyTaken(f *fetch, pdu []byte) {
	r, u := f.rescue, f.rescue.ue
	after := u.security
	plain, _ := after.open(pdu)
	m, _ := parseMM(plain)
	if _, complete := m.(*nas.SecModeComplete); !complete || !r.keyed || u.gone || !u.maySeal() {
		e.counters[NASRefused]++
		return
	}
	u.security, u.former = after, nil
	e.endFetch(f.conn)
	e.returned(u, f.conn, f.message.Cell, r.first)
}
