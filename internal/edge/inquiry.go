package edge

import (
	"crypto/subtle"
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/nassec"
	"baton/internal/protocol/peer"
)

// Every edge that has held a UE knows its NAS keys, and could forge the message with which a fetch begins. So unless the plan or
// the UE's gNB has named the edge that asks, the holder first has the UE answer a fresh 5G-AKA challenge there. Only the SIM can.
//
//	asker                                   holder                home
//	            -- fetchNote ------------>          -- AskVector ->
//	UE <- Authentication Request <- challengeNote   <- Vector ----
//	UE -> Authentication Response -> answerNote ->  checks RES*, and moves the UE
//
// The home marks the challenge for that asker and that holder, and no edge relays any other. So an edge that has only been shown the
// UE's message cannot have the SIM answer for it. spec/keepers.pml is the model.
//
// Until then the UE is not disturbed where it is. It keeps its keys, since no Security Mode Command follows.
//
// The answer may be plain (TS 24.501 4.4.4.3). A UE that sends it so, as OpenAirInterface's does, may have dropped its old K_AMF. So
// nothing more is sealed under that, and the edge that gets the UE gives it new keys, as in a rescue.

// inquiry is the challenge of a UE under another edge. A UE has one at most for each edge, so none can crowd out another's.
type inquiry struct {
	asker  session.NodeID
	conn   n2.AMFID // the asker's
	inUse  uint8    // the ngKSI of the keys that the UE has
	number uint64
	at     mono.Time
	vector *peer.Vector // once the home has answered
	ksi    uint8        // of that challenge
	failed bool
}

// inquiryEvery bounds the SQNs and the log entries that one edge can cost a UE's home.
const inquiryEvery = 100 * time.Millisecond

// isExpectedAt reports whether this edge would hand a UE to another now, with no question.
func (e *Edge) isExpectedAt(u *ue, edge session.NodeID) bool {
	return (u.departure != nil && u.departure.to == edge) || (u.window.to == edge && e.plan.at(u.window.opensUnixMs) <= e.now)
}

// inquiries are those about one UE, or one copy.
type inquiries []*inquiry

func (all inquiries) by(asker session.NodeID) *inquiry {
	if i := slices.IndexFunc(all, func(q *inquiry) bool { return q.asker == asker }); i >= 0 {
		return all[i]
	}
	return nil
}

// awaiting returns the one that an answer is for, or nil.
func (all inquiries) awaiting(asker session.NodeID, note *answerNote) *inquiry {
	if q := all.by(asker); q != nil && q.conn == note.conn && q.vector != nil && !q.failed {
		return q
	}
	return nil
}

// inquire starts or goes on with the inquiry for a fetch, and reports whether it may still succeed.
func (e *Edge) inquire(u *ue, asker session.NodeID, note *fetchNote) bool {
	if !u.isGivenUp() {
		return e.challengeAt(asker, note, &u.inquiries, &u.context, proxy.Copy{Session: u.sessionID})
	}
	if u.inquiries.by(asker) == nil { // its next holder will challenge it
		u.inquiries = append(u.inquiries, &inquiry{asker: asker, conn: note.conn})
	}
	return true
}

// copyAsked returns the edges from which this one has copies that may be of a stranger. If the asker wants those, it is passed each: at once
// if it shows no key, and otherwise when the SIM has answered there.
func (e *Edge) copyAsked(asker session.NodeID, note *fetchNote) (holders []session.NodeID) {
	for _, d := range e.dormantsFor(note.name, note.pdu) {
		switch {
		case d.PassedBy != 0:
			continue
		case !note.orphaned:
		case d.seal == proxy.Sealed:
			e.proxy.PassCopy(e.now, d.Copy, asker)
		case !e.challengeAt(asker, note, &d.inquiries, &d.context, d.Copy):
			continue
		}
		if !slices.Contains(holders, d.Holder) {
			holders = append(holders, d.Holder)
		}
	}
	return holders
}

func (e *Edge) challengeAt(asker session.NodeID, note *fetchNote, all *inquiries, x *context, of proxy.Copy) bool {
	q, conn := all.by(asker), note.conn
	switch {
	case x.roamer, x.unauthenticated(): // it proves itself by registering afresh
		return false
	case q == nil:
		q = &inquiry{}
		*all = append(*all, q)
	case q.conn == conn && q.failed:
		return false
	case q.conn == conn && q.vector != nil && e.now.Sub(q.at) < proofWait:
		e.passChallengeOn(q) // the asker may have restarted, and lost it
		return true
	case e.now.Sub(q.at) < inquiryEvery:
		return true
	}
	*q = inquiry{asker: asker, conn: conn, inUse: x.verifier(note.pdu).ksi, number: uint64(e.random())<<32 | uint64(e.random()), at: e.now}
	e.proxy.AskVector(e.now, of, q.number, asker)
	return true
}

// vectorGiven passes the home's challenge to the edge that asked. u may be nil.
func (e *Edge) vectorGiven(u *ue, v *peer.Vector) {
	if u != nil && v.Cause == session.CauseNone && e.passVectorOn(v, u.inquiries, &u.context) {
		e.touch(u)
	}
}

// vectorGivenForCopy does the same for a keeper. The home refuses a copy that the session has outrun.
func (e *Edge) vectorGivenForCopy(v *peer.Vector) {
	for _, c := range e.proxy.CopiesOf(v.Held.ID) {
		switch d := e.dormants[c]; {
		case d == nil:
		case v.Cause == session.CauseNone:
			e.passVectorOn(v, d.inquiries, &d.context)
		default:
			for _, q := range d.inquiries {
				q.failed = q.failed || q.number == v.Number
			}
		}
	}
}

func (e *Edge) passVectorOn(v *peer.Vector, all inquiries, x *context) (wanted bool) {
	i := slices.IndexFunc(all, func(q *inquiry) bool { return q.number == v.Number && q.vector == nil })
	if i >= 0 {
		all[i].vector, all[i].ksi = v, x.nextKeySet(all[i].inUse)
		e.passChallengeOn(all[i])
	}
	return i >= 0
}

func (e *Edge) passChallengeOn(q *inquiry) {
	e.proxy.Say(e.now, q.asker, notes.Append(nil, &challengeNote{conn: q.conn, ksi: q.ksi, rand: q.vector.RAND, autn: q.vector.AUTN}))
}

// challenger is an edge whose challenges a stranger has been put.
type challenger struct {
	edge  session.NodeID
	rand  [16]byte // of the last
	at    mono.Time
	count int
}

// relayChallenge puts a holder's challenge to a stranger. It is plain, which a UE takes on a new connection (TS 24.501 4.4.4.2).
// Any edge can make one up, and a UE leaves its cell when it has refused a third. So that is put only if it has refused none.
func (e *Edge) relayChallenge(holder session.NodeID, f *fetch, note *challengeNote) {
	if e.topology.AtLevel(level.V7) && !aka.IsMarked(note.rand, holder, e.self) {
		return
	}
	i := slices.IndexFunc(f.challengers, func(c challenger) bool { return c.edge == holder })
	if i < 0 {
		i, f.challengers = len(f.challengers), append(f.challengers, challenger{edge: holder})
	}
	c := &f.challengers[i]
	if note.rand == c.rand || c.count >= maxRefusals && (f.refusals > 0 || e.now.Sub(c.at) < fetchWait) {
		return
	}
	*c, f.challenger, f.relayed = challenger{holder, note.rand, e.now, c.count + 1}, holder, note.rand
	e.putChallenge(f, note.ksi, note.rand, note.autn)
}

func (e *Edge) putChallenge(f *fetch, ksi uint8, rand, autn [16]byte) {
	f.challenges++
	e.transport(f.conn, e.plain(authenticationRequest(ksi, rand, autn)))
}

// isAmbiguous reports whether a wrong answer may be the right one to another challenge, and so shows nothing. An answer does not
// name its challenge. A UE is put several if N2 is slow, if two edges have copies of it, or if its holder dies and a rescue begins.
func (f *fetch) isAmbiguous() bool { return f.challenges > 1 }

func authenticationRequest(ksi uint8, rand, autn [16]byte) *nas.AuthReq {
	return &nas.AuthReq{
		Ngksi: &ie.NASKeySetId{Ksi: ksi}, ABBA: &ie.ABBA{Abba: []byte{0, 0}},
		AuthParamRAND5GAuthChlg: &ie.AuthParamRAND{Rand: rand[:]}, AuthParamAUTN5GAuthChlg: &ie.AuthParamAUTN{Autn: autn[:]},
	}
}

// strangerSpoke takes a later NAS message on a connection that has no UE.
func (e *Edge) strangerSpoke(c *connection, pdu []byte) {
	switch f := c.fetch; {
	case f == nil:
	case f.rescue.isUnderWay(e.now):
		e.rescueAnswered(f, pdu)
	case f.challenger != 0 && len(pdu) <= maxFirstMessage:
		f.answer = slices.Clone(pdu)
		if a := nassec.AnswerIn(unverified(pdu)); a.Given && a.RESStar == nil {
			f.refusals++
		}
		e.passAnswerOn(f)
	}
}

func (e *Edge) passAnswerOn(f *fetch) {
	note := &answerNote{fetchNote: fetchNote{conn: f.conn.AMF, name: f.name, pdu: f.answer}}
	if !f.isAmbiguous() {
		note.rand = f.relayed
	}
	for _, c := range f.challengers {
		e.proxy.Say(e.now, c.edge, notes.Append(nil, note))
	}
}

// inquiryAnswered takes the UE's answer, as the asker heard it.
func (e *Edge) inquiryAnswered(asker session.NodeID, note *answerNote) {
	for _, u := range e.knownAs(note.name) {
		if q := u.inquiries.awaiting(asker, note); u.ending == nil && q != nil {
			if e.proves(q, &u.context, note) && (!u.isGivenUp() || u.departure.to == asker) { // or it is too late: see tellAskers
				u.inquiries, u.shared = nil, u.shared || !isProtected(note.pdu)
				e.touch(u)
				e.surrender(u, asker, &note.fetchNote)
			}
			return
		}
	}
	for _, d := range e.dormantNames[note.name] {
		if q := d.inquiries.awaiting(asker, note); q != nil && e.proves(q, &d.context, note) {
			d.inquiries = nil
			e.proxy.PassCopy(e.now, d.Copy, asker)
		}
	}
}

// proves reports whether an answer is the SIM's. A wrong one fails the inquiry.
func (e *Edge) proves(q *inquiry, x *context, note *answerNote) bool {
	keys := x.verifier(note.pdu)
	if !isProtected(note.pdu) {
		keys = &x.security
	}
	if keys == nil {
		return false
	}
	answer := answerIn(*keys, note.pdu)
	right := isRight(answer, q.vector)
	if answer.Given && !right && note.rand == q.vector.RAND {
		e.counters[AuthenticationsFailed]++
		q.failed = true
	}
	return right
}

// answerIn reads a message that may answer a challenge. It is no answer if it is a request that has crossed that.
func answerIn(trial security, pdu []byte) nassec.Answer {
	plain, _ := trial.open(pdu)
	return nassec.AnswerIn(plain)
}

func isRight(a nassec.Answer, v *peer.Vector) bool {
	if a.RESStar == nil {
		return false
	}
	hashed := aka.HRESStar(v.RAND, *a.RESStar)
	return subtle.ConstantTimeCompare(hashed[:], v.HXRESStar[:]) == 1
}
