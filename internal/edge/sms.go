package edge

import (
	"errors"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/phone"
	"baton/internal/texts/sms"
)

// The edge is its UEs' SMSF (TS 23.502 4.13.3). It has no timer for that: a UE repeats its own SMS, and the home repeats a delivery.

// smsWait is how long a UE has to answer an SMS, before the home's next repeat sends it again.
const smsWait = 10 * time.Second

// smsContext is the part of a UE's context that is about SMS.
type smsContext struct {
	allowed bool // it asked for SMS over NAS when it last registered

	// Its last SMS-SUBMIT, which is open until it has been answered.
	open                   bool
	transaction, reference uint8
	digest                 uint32

	// It has acknowledged so many TPDUs of that letter, and so many of all.
	letter       uint64
	taken, total uint8
}

// Code implements wire.Coder.
func (s *smsContext) Code(c *wire.Codec) {
	c.Bool(&s.allowed)
	if !s.allowed {
		return
	}
	c.Bool(&s.open)
	wire.Int(c, &s.transaction)
	wire.Int(c, &s.reference)
	wire.Int(c, &s.digest)
	wire.Int(c, &s.letter)
	wire.Int(c, &s.taken)
	wire.Int(c, &s.total)
}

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

// smsDelivery is the TPDU that a UE has yet to answer on this connection.
type smsDelivery struct {
	letter uint64 // or zero
	last   bool   // of that letter
	sentAt mono.Time
}

func (e *Edge) saySMS(u *ue, m *sms.Message) {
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
func (e *Edge) hearSMS(u *ue, container []byte) {
	m, err := sms.Decode(container, true)
	if err != nil {
		e.counters[NASRefused]++
		return
	}
	if m.Kind == sms.Heard || m.Kind == sms.Failed || !u.hasPhone {
		return
	}
	e.saySMS(u, m.Answer(sms.Heard, 0))
	switch sent := &u.conn.sms; {
	case m.Kind == sms.Data:
		e.submitted(u, m)
	case m.Kind == sms.MemoryFree:
		*sent = smsDelivery{}
		e.saySMS(u, m.Answer(sms.Accepted, 0))
	case m.Kind == sms.Accepted && sent.letter != 0 && m.Reference == u.sms.total:
		e.counters[SMSDelivered]++
		u.sms.taken++
		u.sms.total++
		if sent.last {
			e.proxy.KeepLetter(e.now, u.phone, sent.letter)
		}
		*sent = smsDelivery{}
	}
	e.tendSMS(u)
}

// submitted takes an RP-DATA. Its RP-ACK waits until a core has saved the part.
func (e *Edge) submitted(u *ue, m *sms.Message) {
	s := &u.sms
	part, cause := sms.ReadSubmit(m.TPDU, time.UnixMilli(e.plan.toldUnixMs).Add(e.now.Sub(e.plan.toldAt)))
	part.Again = part.Again || part.Digest == s.digest
	switch {
	case !s.allowed:
		cause = sms.CauseNotSubscribed
	case cause != 0 || part.Digest == s.digest && e.proxy.HasUnsavedSMS(u.phone):
	case e.proxy.HasUnsavedSMS(u.phone):
		cause = sms.CauseCongestion
	default:
		cause = causeOf(e.proxy.SendSMS(e.now, u.phone, part))
	}
	if cause != 0 {
		e.counters[SMSRefused]++
		e.saySMS(u, m.Answer(sms.Rejected, cause))
		return
	}
	s.open, s.transaction, s.reference, s.digest = true, m.Transaction, m.Reference, part.Digest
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

// isFreeForSMS is false in a handover, whose target goes on from the context.
func (u *ue) isFreeForSMS() bool {
	return u.sms.allowed && u.hasPhone && u.registered && u.ending == nil && u.procedure == noProcedure && !u.inHandover()
}

func (u *ue) hearsSMS() bool {
	return u.conn != nil && u.conn.secured && u.conn.gnb.association != nil && u.maySeal()
}

// isAwaited reports whether the UE may yet answer it.
func (d *smsDelivery) isAwaited(now mono.Time) bool {
	return d.letter != 0 && now.Sub(d.sentAt) < smsWait
}

// isDueSMS reports whether a letter waits, for which a UE can now be paged or sent an SMS.
func (e *Edge) isDueSMS(u *ue) bool {
	return u.isFreeForSMS() && e.proxy.NextLetter(u.phone) != nil && (u.conn == nil || u.hearsSMS() && !u.conn.sms.isAwaited(e.now))
}

// tendSMS sees to what a UE is due. Its RP-ACK waits for no turn, or the UE would send its SMS again.
func (e *Edge) tendSMS(u *ue) {
	if s := &u.sms; s.open && u.isFreeForSMS() && u.hearsSMS() && !e.proxy.HasUnsavedSMS(u.phone) {
		s.open = false
		e.counters[SMSSubmitted]++
		e.saySMS(u, &sms.Message{Kind: sms.Accepted, Transaction: s.transaction, ToOpener: true, Reference: s.reference})
	}
	if e.isDueSMS(u) {
		e.deliverInTurn(u)
	}
}

// deliverSMS sends a UE its next SMS, or pages it.
func (e *Edge) deliverSMS(u *ue) {
	if u.conn == nil {
		e.page(u)
		return
	}
	s, sent := &u.sms, &u.conn.sms
	for letter := e.proxy.NextLetter(u.phone); letter != nil && !sent.isAwaited(e.now); letter = e.proxy.NextLetter(u.phone) {
		if s.letter != letter.Number {
			s.letter, s.taken = letter.Number, 0
			s.total++ // so that a late answer to a letter that has expired is not taken for this one's
		}
		left := sms.Deliveries(letter)
		left = left[min(int(s.taken), len(left)):]
		if len(left) == 0 {
			e.proxy.KeepLetter(e.now, u.phone, letter.Number)
			continue
		}
		coded, err := left[0].MarshalBinary()
		if err != nil {
			e.counters[CodingFaults]++
		}
		*sent = smsDelivery{letter.Number, len(left) == 1, e.now}
		e.saySMS(u, &sms.Message{Kind: sms.Data, Transaction: s.total % 7, Reference: s.total, TPDU: coded})
	}
}
