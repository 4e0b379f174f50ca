package edge

import (
	"errors"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/wire"
	"baton/internal/phone"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

// The edge is its UEs' SMSF (TS 23.502 4.13.3). It has no timer for that: a UE repeats its own SMS, and the home repeats a delivery.

const (
	// smsWait is how long a UE has to answer an SMS, before the home's next repeat sends it again.
	smsWait = 10 * time.Second
	// answerTakes is how long the release of an inactive UE waits for that answer. A UE whose answer is lost gets its SMS twice.
	answerTakes = 2 * time.Second
	// relayWait is the longest TR1M (TS 24.011 10). A UE's CP layer repeats nothing of a transaction after that.
	relayWait = 45 * time.Second
)

// smsContext is the part of a UE's context that is about SMS. Its times are by the core's wall clock, so that they hold at the next edge.
type smsContext struct {
	allowed bool // it asked for SMS over NAS when it last registered

	// Its last SMS-SUBMIT, which is open until it has been answered. digest is zero once the UE has confirmed that answer.
	open                   bool
	transaction, reference uint8
	digest                 uint32
	submittedUnixMs        int64

	// It has acknowledged so many TPDUs of that letter, and so many of all. total is the RP reference of the next.
	letter       uint64
	taken, total uint8
	parts        uint8 // how many TPDUs that letter has
	sentUnixMs   int64 // when it was sent that one, or zero
	rejected     bool  // it has refused that one for good. This is not coded, so the next edge may ask once more.
}

// Code implements wire.Coder.
func (s *smsContext) Code(c *wire.Codec) {
	c.Flags(&s.allowed, &s.open)
	if !s.allowed && !s.open {
		return
	}
	wire.Int(c, &s.transaction)
	wire.Int(c, &s.reference)
	wire.Int(c, &s.digest)
	wire.Int(c, &s.letter)
	wire.Int(c, &s.taken)
	wire.Int(c, &s.total)
	wire.Int(c, &s.parts)
	wire.Int(c, &s.submittedUnixMs)
	wire.Int(c, &s.sentUnixMs)
}

// smsFunction is SMS over NAS (TS 23.502 4.13.3).
type smsFunction struct {
	*Edge
	deliveries deliveries
	stopping   bool // the edge reads no more answers
}

func (e *Edge) coreUnixMs() int64 {
	return e.plan.toldUnixMs + e.now.Sub(e.plan.toldAt).Milliseconds()
}

// isWithin allows for a clock that is behind the one that gave the time.
func (e *smsFunction) isWithin(d time.Duration, unixMs int64) bool {
	ageMs := e.coreUnixMs() - unixMs
	return max(ageMs, -ageMs) < d.Milliseconds()
}

// reconnects takes a UE's first message on a new connection. Unlike a handover, that ends the transaction of an SMS that it was sent.
func (s *smsContext) reconnects() { s.sentUnixMs = 0 }

// registers takes a UE's whole Registration Request. A periodic one need not ask again (TS 24.501 5.5.1.3.2).
func (s *smsContext) registers(m *nas.RegReq) {
	initial := m.RegType5GS.Value == ie.RegType_InitialReg
	if initial {
		s.open, s.digest = false, 0 // it may begin its TP-MR anew
	}
	if initial || m.UpdateType5GS != nil {
		s.allowed = m.UpdateType5GS != nil && m.UpdateType5GS.SMSRequested
	}
	s.allowed = s.allowed && m.RegType5GS.Value != ie.RegType_EmergReg
}

func (e *smsFunction) saySMS(u *ue, m *sms.Message) {
	e.say(u, &nas.DLNASTransport{
		PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_SMS},
		PayloadCntr:     &ie.PayloadCntr{Pct: ie.PayloadCntrType_SMS, Contents: m.Encode(false)},
	})
}

// isCPAck reports whether an SMS container only acknowledges one of the edge's, which changes nothing.
func isCPAck(container []byte) bool {
	m, err := sms.Decode(container, true)
	return err == nil && m.Kind == sms.Heard
}

// hearSMS takes the container of an UL NAS TRANSPORT.
func (e *smsFunction) hearSMS(u *ue, container []byte) {
	m, err := sms.Decode(container, true)
	if err != nil {
		e.counters[NASRefused]++
		return
	}
	s := &u.sms
	if m.Kind == sms.Heard && !m.ToOpener && m.Transaction == s.transaction && !s.open {
		s.digest = 0
	}
	if m.Kind == sms.Heard || m.Kind == sms.Failed || !u.hasPhone {
		return
	}
	e.saySMS(u, m.Answer(sms.Heard, 0))
	switch m.Kind {
	case sms.Data:
		e.submitted(u, m)
	case sms.MemoryFree:
		s.sentUnixMs = 0
		e.saySMS(u, m.Answer(sms.Accepted, 0))
	default:
		e.takeSMSAnswer(u, m)
	}
	e.tendSMS(u)
}

// takeSMSAnswer takes an RP-ACK or an RP-ERROR for the SMS that a UE was last sent, and ignores anything else.
func (e *smsFunction) takeSMSAnswer(u *ue, m *sms.Message) {
	s := &u.sms
	switch {
	case s.letter == 0 || m.Reference != s.total:
		return
	case m.Kind == sms.Accepted:
		e.counters[SMSDelivered]++
		s.taken++
		s.total++
		s.sentUnixMs = 0
	case m.Kind == sms.Rejected && !sms.IsTemporary(m.Cause):
		s.rejected = true
	default:
		return
	}
	// A successor or a target has the letter only from the home's next delivery. The UE may have deregistered by then.
	if u.hasPhone && e.proxy.NextLetter(u.phone) == nil {
		e.reportAnswer(u)
	}
}

// reportAnswer tells the home how far a UE has got with the letter that it was last sent.
func (e *smsFunction) reportAnswer(u *ue) {
	if s := &u.sms; s.taken >= s.parts {
		e.proxy.KeepLetter(e.now, u.phone, s.letter)
	} else {
		e.proxy.KeepPart(e.now, u.phone, text.Partial{Number: s.letter, Taken: s.taken, Rejected: s.rejected})
	}
}

// hearCrossedSMS takes a container that has crossed Handover Command, if it answers an SMS. The source may not have its core
// for long enough to see that logged, so it tells the target too.
func (e *smsFunction) hearCrossedSMS(u *ue, container []byte) {
	if answer, err := sms.Decode(container, true); err == nil && (answer.Kind == sms.Accepted || answer.Kind == sms.Rejected) {
		e.takeSMSAnswer(u, answer)
		e.reportProgress(u)
		e.noteTarget(u.conn, &smsAnswerNote{container})
	}
}

// smsAnswerNote carries that container.
type smsAnswerNote struct{ container []byte }

func (n *smsAnswerNote) Code(c *wire.Codec) { c.Bytes(&n.container) }

// takeLateAnswer takes a container that has come by a connection which its UE has left.
func (e *smsFunction) takeLateAnswer(u *ue, container []byte) {
	e.touch(u)
	if answer, err := sms.Decode(container, true); err == nil {
		e.takeSMSAnswer(u, answer)
		e.tendSMS(u)
	}
}

// submitted takes an RP-DATA. Its RP-ACK waits until the home has committed the part.
// Only the home knows whether a repeat has been saved, so the edge refuses none for good.
func (e *smsFunction) submitted(u *ue, m *sms.Message) {
	s := &u.sms
	e.dropRefusedSMS(u)
	part, cause := sms.ReadSubmit(m.TPDU, time.UnixMilli(e.coreUnixMs()))
	part.Again = part.Again || part.Digest == s.digest && (s.open || e.repeatsTransaction(s, m))
	switch {
	case !s.allowed && (!part.Again || u.unauthenticated()):
		cause = sms.CauseNotSubscribed
	case cause != 0 || part.Digest == s.digest && e.proxy.HasUnsavedSMS(u.phone):
	case e.proxy.HasUnsavedSMS(u.phone):
		cause = sms.CauseCongestion
	default:
		cause = causeOf(e.proxy.SendSMS(e.now, u.phone, part))
	}
	if part.Again && cause == sms.CauseBarred {
		return
	}
	if cause != 0 {
		e.counters[SMSRefused]++
		e.saySMS(u, m.Answer(sms.Rejected, cause))
		return
	}
	s.open, s.transaction, s.reference, s.digest = true, m.Transaction, m.Reference, part.Digest
	s.submittedUnixMs = e.coreUnixMs()
}

// repeatsTransaction reports whether an RP-DATA may be the last one again, as a UE's CP layer sends it: unchanged, with no TP-RD.
func (e *smsFunction) repeatsTransaction(s *smsContext, m *sms.Message) bool {
	return m.Transaction == s.transaction && m.Reference == s.reference && (s.submittedUnixMs == 0 || e.isWithin(relayWait, s.submittedUnixMs))
}

func causeOf(err error) uint8 {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, phone.ErrBarred):
		return sms.CauseBarred
	}
	return sms.CauseCongestion
}

// isFreeForSMS is false in a handover, whose target goes on from the context. An idle UE is paged until it has been given up.
func (u *ue) isFreeForSMS() bool {
	return u.hasPhone && u.registered && u.ending == nil && (u.procedure == noProcedure || u.procedure.isOfSession()) && (!u.inHandover() || u.mayBePaged())
}

func (u *ue) hearsSMS() bool {
	return u.conn != nil && u.conn.secured && u.maySeal()
}

// awaitsAnswer reports whether the UE may yet answer an SMS that it was sent.
func (e *smsFunction) awaitsAnswer(s *smsContext) bool {
	return s.sentUnixMs != 0 && !s.rejected && e.isWithin(smsWait, s.sentUnixMs)
}

// isAnswering reports whether it has only just been sent that.
func (e *smsFunction) isAnswering(u *ue) bool {
	return e.awaitsAnswer(&u.sms) && e.isWithin(answerTakes, u.sms.sentUnixMs)
}

// hearAfterRelease takes a NAS message that has crossed its connection's release, if it answers an SMS.
func (e *smsFunction) hearAfterRelease(c *connection, pdu []byte) {
	u := e.byPhone[c.phone]
	if !c.released || u == nil || u.inHandover() || !e.awaitsAnswer(&u.sms) {
		return
	}
	after := u.security
	plain, verified := after.open(pdu)
	if !verified {
		return
	}
	if m, _ := parseMM(plain); m != nil && m.MsgType() == nas.MsgTypeULNASTransport {
		if m := m.(*nas.ULNASTransport); m.PayloadCntrType.Value == ie.PayloadCntrType_SMS {
			u.security.uplink = after.uplink
			e.takeLateAnswer(u, m.PayloadCntr.Contents)
		}
	}
}

// isDueSMS reports whether a letter waits, for which a UE can now be paged or sent an SMS.
func (e *smsFunction) isDueSMS(u *ue) bool {
	if !u.sms.allowed || !u.isFreeForSMS() || u.barred || e.stopping {
		return false
	}
	letter := e.proxy.NextLetter(u.phone)
	if letter == nil || u.sms.rejected && letter.Number == u.sms.letter { // the home drops that one first
		return false
	}
	isAnswered := letter.Number > u.sms.letter || e.proxy.TakenOf(u.phone, u.sms.letter) > u.sms.taken // at its last edge
	return u.conn == nil || u.hearsSMS() && (isAnswered || !e.awaitsAnswer(&u.sms))
}

// answerSubmission tells a UE what has become of its SMS, once that is known.
func (e *smsFunction) answerSubmission(u *ue) {
	s := &u.sms
	answer := sms.Message{Kind: sms.Accepted, Transaction: s.transaction, ToOpener: true, Reference: s.reference}
	switch {
	case !e.proxy.HasUnsavedSMS(u.phone):
		e.counters[SMSSubmitted]++
	case e.proxy.TakeSMSRefusal(e.now, u.phone):
		e.counters[SMSRefused]++
		answer.Kind, answer.Cause = sms.Rejected, sms.CauseTemporaryFailure
	default:
		return
	}
	s.open = false
	e.saySMS(u, &answer)
}

// dropRefusedSMS is for a UE that no longer waits for the answer.
func (e *smsFunction) dropRefusedSMS(u *ue) {
	if e.proxy.TakeSMSRefusal(e.now, u.phone) {
		u.sms.open = false
		e.touch(u)
	}
}

// tendSMS sees to what a UE is due. The answer to its own SMS waits for no turn, or the UE would send its SMS again.
func (e *smsFunction) tendSMS(u *ue) {
	switch {
	case u.sms.open && u.isFreeForSMS() && u.hearsSMS():
		e.answerSubmission(u)
	case u.conn == nil && u.hasPhone: // or its next edge would try again
		e.dropRefusedSMS(u)
	}
	e.reportProgress(u)
	if e.isDueSMS(u) {
		e.deliverInTurn(u)
	}
}

// takenOf returns how many of a letter's SMS the UE has acknowledged, under this context or an earlier one.
func (e *smsFunction) takenOf(u *ue, letter *text.Letter) uint8 {
	taken := e.proxy.TakenOf(u.phone, letter.Number)
	if u.sms.letter == letter.Number {
		return max(taken, u.sms.taken)
	}
	return taken
}

// reportProgress tells the home what its last delivery shows that it has yet to hear.
func (e *smsFunction) reportProgress(u *ue) {
	if !u.hasPhone || !u.sms.allowed {
		return
	}
	letter := e.proxy.NextLetter(u.phone)
	for letter != nil && int(e.takenOf(u, letter)) >= len(sms.Deliveries(letter)) {
		e.proxy.KeepLetter(e.now, u.phone, letter.Number)
		letter = e.proxy.NextLetter(u.phone)
	}
	if s := &u.sms; letter != nil && letter.Number == s.letter && (s.rejected || s.taken > e.proxy.TakenOf(u.phone, s.letter)) {
		e.reportAnswer(u)
	}
}

// deliverSMS sends a UE that is due an SMS its next, or pages it.
func (e *smsFunction) deliverSMS(u *ue) {
	if u.conn == nil {
		e.page(u)
		return
	}
	if e.proxy.DropStaleLetters(e.now, u.phone) {
		u.pagedForSMS = true // it keeps its turn
		return
	}
	s, letter := &u.sms, e.proxy.NextLetter(u.phone)
	taken, all := e.takenOf(u, letter), sms.Deliveries(letter)
	if int(taken) >= len(all) {
		e.tendSMS(u)
		return
	}
	if s.letter != letter.Number || s.taken != taken {
		s.letter, s.taken, s.parts, s.rejected = letter.Number, taken, uint8(len(all)), false
		s.total++ // so that a late answer to another SMS is not taken for this one's
	}
	coded, err := all[taken].MarshalBinary()
	if err != nil {
		e.counters[CodingFaults]++
	}
	s.sentUnixMs = e.coreUnixMs()
	e.saySMS(u, &sms.Message{Kind: sms.Data, Transaction: s.total % 7, Reference: s.total, TPDU: coded})
}
