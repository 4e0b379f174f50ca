package edge

import (
	"encoding/binary"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// unverified returns what a message says, if that can be read with no key.
func unverified(pdu []byte) []byte {
	if isProtected(pdu) {
		return pdu[protectedHeaderLen:]
	}
	return pdu
}

// plain codes a message for a UE. The edge builds only messages that can be coded, so a failure is counted as its own fault.
func (e *Edge) plain(m nas.Message) []byte {
	b, err := m.MarshalBinary()
	if err != nil {
		e.counters[CodingFaults]++
	}
	return b
}

func (e *Edge) sealed(u *ue, m nas.Message) []byte {
	return e.sealedAs(u, nas.SecHdrTypeIntegrityProtectedAndCiphered, m)
}

func (e *Edge) sealedAs(u *ue, header nas.SecHdrType, m nas.Message) []byte {
	e.touch(u)
	if e.OnSeal != nil {
		e.OnSeal(u.security.kamf, u.security.downlink)
	}
	pdu, err := u.security.seal(header, e.plain(m))
	if err != nil {
		e.counters[CodingFaults]++
	}
	return pdu
}

func (e *Edge) transport(c *connection, pdu []byte) {
	e.send(c, &n2.DownlinkNASTransport{IDs: c.IDs, NAS: pdu})
}

// say sends a message to a connected UE, protected from Security Mode Command on. The UE takes nothing plain behind that.
func (e *Edge) say(u *ue, m nas.Message) {
	if u.registration != nil && !u.registration.keyed {
		e.transport(u.conn, e.plain(m))
		return
	}
	e.transport(u.conn, e.sealed(u, m))
}

func mmCause(value uint8) *ie.Cause5GMM { return &ie.Cause5GMM{Value: value} }

// initialMessage takes the first NAS message of a new connection. Until its MAC has been checked it changes nothing of
// any UE that the edge knows, since anybody can send one under any name.
func (e *Edge) initialMessage(g *gnb, m *n2.InitialUEMessage) {
	c := e.newConnection(g, nil)
	e.name(c, m.RAN)
	protected := isProtected(m.NAS)
	if !protected && (e.network.access.StandIns() == 0 || isInitialRegistration(m.NAS)) { // see security.open
		e.stranger(c, m)
		return
	}
	claimed, _ := parseMM(unverified(m.NAS))
	name := nameIn(claimed, m.TMSI)
	request, _ := claimed.(*nas.RegReq)
	startsAfresh := request != nil && request.RegType5GS.Value == ie.RegType_InitialReg
	u, first := e.recognise(name, m.NAS)
	switch {
	case u != nil && startsAfresh:
		// The UE may have begun to register under another edge, which will end this session. Only a later attach overtakes that one.
		e.leaveSession(u)
		e.forget(u)
		e.stranger(c, m)
	case u != nil:
		e.returned(u, c, m.Cell, first)
	case name == 0 || !protected && request != nil || startsAfresh || len(m.NAS) > maxFirstMessage:
		e.stranger(c, m)
	default:
		e.startFetch(c, m, name)
	}
}

// maxFirstMessage bounds what is shown to every other edge. A UE's first message is a few hundred bytes at most.
const maxFirstMessage = 1024

// stranger takes the first message of a UE that no edge can verify.
func (e *Edge) stranger(c *connection, m *n2.InitialUEMessage) {
	if isInitialRegistration(unverified(m.NAS)) {
		e.apply(c, m)
		return
	}
	e.answerStranger(c, m)
}

func (e *Edge) answerStranger(c *connection, m *n2.InitialUEMessage) {
	e.searchAnswered(claimedName(unverified(m.NAS)))
	claimed, _ := parseMM(unverified(m.NAS))
	switch claimed := claimed.(type) {
	case *nas.RegReq:
		e.registrar.register(c, m.Cell, claimed)
		return
	case *nas.SvcReq:
		e.transport(c, e.plain(&nas.SvcRej{Cause5GMM: mmCause(ie.Cause5GMM_UEIdCannotBeDerivedByTheNw)}))
	case *nas.DeregReqUEOrig:
		if !claimed.DeregType.Switchoff {
			e.transport(c, e.plain(&nas.DeregAcceptUEOrig{}))
		}
	}
	e.counters[NASRefused]++
	e.release(c, n2.NASUnspecified)
}

// nameIn returns the 5G-TMSI in a first message, or else the one that its gNB was given, or zero.
func nameIn(claimed nas.Message, given *n2.TMSI) n2.TMSI {
	var identity *ie.MobileId5GS
	switch claimed := claimed.(type) {
	case *nas.RegReq:
		identity = claimed.MobileId5GS
	case *nas.SvcReq:
		identity = claimed.TMSI5GS
	case *nas.DeregReqUEOrig:
		identity = claimed.MobileId5GS
	}
	switch {
	case identity != nil:
		return n2.TMSI(binary.BigEndian.Uint32(identity.TMSI5G[:]))
	case given != nil:
		return *given
	}
	return 0
}

// recognise returns the registered UE of that name that protected a connection's first message, and the message, if this edge may answer it.
func (e *Edge) recognise(name n2.TMSI, pdu []byte) (*ue, nas.Message) {
	for _, u := range e.withName(name) {
		e.prefetchUE(u)
		if !u.registered || u.security.usedUp() || u.isGivenUp() || !u.maySeal() {
			continue
		}
		if first := u.security.openFirst(pdu); first != nil {
			if name == u.tmsi {
				e.confirmName(u)
			}
			u.former = nil
			return u, first
		}
	}
	return nil, nil
}

// returned takes the first message of a known UE on a new connection.
func (e *Edge) returned(u *ue, c *connection, cell n2.Cell, first nas.Message) {
	u.cell = session.Cell(cell)
	e.abandonDeparture(u)
	e.finish(u)
	e.connect(u, c)
	u.sms.reconnects()
	e.steer(u)
	e.deregistrar.noteBar(u)
	switch m := first.(type) {
	case *nas.RegReq:
		kind := m.RegType5GS.Value
		c.onlyUpdates = !m.RegType5GS.FOR_Pending && (kind == ie.RegType_PeriodicRegUpdating || kind == ie.RegType_MobilityRegUpdating)
		e.registrar.updateRegistration(u, m)
	case *nas.SvcReq:
		e.serviceRequested(u, m)
	case *nas.DeregReqUEOrig:
		e.deregistrar.deregistered(u, m)
	}
}

// openFirst is open for a connection's first message. It returns nil, and changes nothing, unless that is one of the requests with which
// a UE opens a connection (TS 24.501 3.1): any other was said on another connection, and has been overheard. If the request has a
// ciphered container, it returns the request inside, which has the elements that are not sent in clear (TS 24.501 4.4.6).
func (s *security) openFirst(pdu []byte) nas.Message {
	after := *s
	opened, verified := after.open(pdu)
	if !verified {
		return nil
	}
	m, _ := parseMM(opened)
	var container *ie.NASMsgCntr
	switch m := m.(type) {
	case *nas.RegReq:
		container = m.NASMsgCntr
	case *nas.SvcReq:
		container = m.NASMsgCntr
	case *nas.DeregReqUEOrig:
	default:
		return nil
	}
	*s = after
	if container == nil {
		return m
	}
	plain, _ := s.decipher(container.Contents)
	if inner, _ := parseMM(plain); inner != nil && inner.MsgType() == m.MsgType() {
		return inner
	}
	return m
}

// uplinkMessage takes a later NAS message of a connection.
func (e *Edge) uplinkMessage(u *ue, pdu []byte) {
	if u.registration != nil && !u.registration.secured {
		e.registrar.beforeSecurity(u, pdu)
		return
	}
	if u.registration != nil && u.registration.rekeying && !isProtected(pdu) { // some UEs answer every challenge so
		m, _ := parseMM(pdu)
		e.authenticator.rechallengeAnswered(u, m)
		return
	}
	// From here on all is protected and ciphered (TS 24.501 4.4.4.3, 4.4.5).
	if !isCiphered(pdu) && u.security.nea != 0 {
		e.counters[NASRefused]++
		return
	}
	after := u.security
	plain, ok := after.open(pdu)
	if !ok {
		e.counters[NASRefused]++
		return
	}
	if u.departure != nil && u.departure.commanded {
		e.crossedCommand(u, pdu, plain)
		return
	}
	if u.lentTo != 0 {
		e.proxy.Heard(e.now, u.phone)
		u.lentTo = e.proxy.LentTo(u.phone)
	}
	if !u.maySeal() {
		return // it may have been sent just before the UE left, in a handover that was cancelled too late
	}
	m, cause := parseMM(plain)
	if u.departure != nil && isAnswer(m) {
		return // to a procedure that the handover has ended, and that the target will start again
	}
	e.failDeparture(u, n2.OtherProcedure) // the target's copy of the context is out of date from here
	u.security.uplink = after.uplink
	if u.security.usedUp() {
		e.deregistrar.end(u, ending{registerAgain: true})
	}
	if m != nil {
		cause = e.secureMessage(u, m)
	}
	if cause != 0 {
		e.counters[BadMessages]++
		e.say(u, &nas.Status5GMM{Cause5GMM: mmCause(cause)})
	}
}

// mostCrossed bounds what one UE can put on the channel to its target, ahead of other UEs' handovers.
const mostCrossed = 16

// crossedCommand takes a message that a UE sent before it heard Handover Command. The security context has gone to the target,
// so its count is not taken, and nothing is answered. The UE repeats any other kind there.
func (e *Edge) crossedCommand(u *ue, pdu, plain []byte) {
	m, _ := parseMM(plain)
	switch m := m.(type) {
	case *nas.DeregReqUEOrig:
		if m.DeregType.Switchoff {
			e.deregistrar.deregistered(u, m)
		}
	case *nas.ULNASTransport:
		u.departure.crossed++
		switch inner := m.PayloadCntr.Contents; {
		case u.departure.crossed > mostCrossed || len(pdu) > maxFirstMessage:
			e.counters[NASRefused]++
		case m.PayloadCntrType.Value == ie.PayloadCntrType_SMS:
			e.smsf.hearCrossedSMS(u, inner)
		case len(inner) >= int(nas.GsmHdrLen) && nas.MsgType(inner[3]) == nas.MsgTypePDUSessEstReq:
			e.noteTarget(u.conn, &crossedNote{pdu})
			if isEmergencyRequest(m) {
				e.recallCaller(u, pdu)
			}
		}
	}
}

// isAnswer reports whether m only completes a procedure of the network's.
func isAnswer(m nas.Message) bool {
	switch m := m.(type) {
	case *nas.RegComplete, *nas.CfgUpdateComplete:
		return true
	case *nas.ULNASTransport:
		inner := m.PayloadCntr.Contents
		if m.PayloadCntrType.Value == ie.PayloadCntrType_SMS {
			return isCPAck(inner)
		}
		return len(inner) >= int(nas.GsmHdrLen) && nas.MsgType(inner[3]) == nas.MsgTypePDUSessModComplete
	}
	return false
}

// secureMessage acts on a message that has passed its check. It returns a cause if the UE is to be sent 5GMM STATUS.
func (e *Edge) secureMessage(u *ue, m nas.Message) (cause uint8) {
	switch m := m.(type) {
	case *nas.Status5GMM:
		return 0
	case *nas.DeregReqUEOrig:
		e.deregistrar.deregistered(u, m)
		return 0
	case *nas.DeregAcceptUETerm: // also of a request that an unbar or a restart has overtaken
		e.forgetBecause(u, n2.Deregistered)
		e.endSearch(u.tmsi)
		return 0
	}
	if u.procedure == deregistering {
		return 0
	}
	if !u.registered {
		e.authenticator.rechallengeAnswered(u, m)
		return 0
	}
	c := u.conn
	onlyUpdates := c.onlyUpdates
	if onlyUpdates {
		c.onlyUpdates = false
		e.touchConn(c)
	}
	switch m := m.(type) {
	case *nas.RegReq:
		e.registrar.updateRegistration(u, m)
	case *nas.RegComplete:
		e.registrar.nameTaken(u, accepting)
		if onlyUpdates && u.conn == c && e.registrar.needsNoConnection(u) {
			e.release(c, n2.NormalRelease)
		}
	case *nas.CfgUpdateComplete:
		u.security.skipped = 0
		e.registrar.nameTaken(u, renaming)
	case *nas.SvcReq:
		e.serviceRequested(u, m)
	case *nas.ULNASTransport:
		e.smf.payload(u, m)
	default:
		return ie.Cause5GMM_MsgTypeNotCompatibleWithTheProtState
	}
	return 0
}
