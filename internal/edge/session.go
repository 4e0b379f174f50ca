package edge

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// pduSession is a UE's PDU session, as the UE was last told of it. A UE has one at most, since the core gives it one address.
type pduSession struct {
	id        n2.SessionID // zero if there is none
	bitsPerS  uint64
	flows     n2.Flows
	emergency bool
}

const onlyData = n2.Flows(1 << n2.DataFlow)

// Code implements wire.Coder.
func (s *pduSession) Code(c *wire.Codec) {
	wire.Int(c, &s.id)
	wire.Int(c, &s.bitsPerS)
	wire.Int(c, &s.flows)
	c.Bool(&s.emergency)
	if c.Reading() && s.id > maxSessionID {
		c.Fail()
	}
}

const maxSessionID = 15 // TS 24.007 11.2.3.1b

func (s *pduSession) exists() bool { return s.id != 0 }

// isListed reports whether the UE has uplink waiting for the session.
func (s *pduSession) isListed(waiting *ie.UplinkDataStatus) bool {
	return s.exists() && waiting != nil && waiting.PSI[s.id]
}

// notReactivated lists the sessions that the UE asked for and does not get (TS 24.501 9.11.3.42).
func (s *pduSession) notReactivated(waiting *ie.UplinkDataStatus) *ie.PDUSessReactivationResult {
	failed := &ie.PDUSessReactivationResult{Psi: waiting.Psi}
	failed.PSI[s.id] = false
	return failed
}

// compareSessions drops the session if the UE says that it has none such, and returns the edge's own list (TS 24.501 5.6.1.4).
func (e *Edge) compareSessions(u *ue, theirs *ie.PDUSessStatus) *ie.PDUSessStatus {
	if theirs == nil {
		return nil
	}
	if !theirs.PSI[u.session.id] {
		e.dropSession(u)
	}
	u.knowsNoSession = !slices.Contains(theirs.PSI[:], true)
	ours := &ie.PDUSessStatus{}
	ours.PSI[u.session.id] = u.session.exists()
	return ours
}

// whyNotServed returns the 5GSM cause for which the core would carry none of a UE's packets, or zero.
func (e *Edge) whyNotServed(u *ue) uint8 {
	switch {
	case u.service.FreeDestinations || e.topology.HasEmergency():
	case !u.service.Voice && !u.service.Data:
		return ie.Cause5GSM_OperatorDeterminedBarring
	case u.noCredit:
		return ie.Cause5GSM_InsufRsrc
	}
	return 0
}

// retryAfter tells a UE when to ask for a session again, for the causes that pass: a top-up ends them (T3396).
func retryAfter(cause uint8) *ie.GPRSTimer3 {
	if cause != ie.Cause5GSM_InsufRsrc {
		return nil
	}
	return &ie.GPRSTimer3{Unit: ie.TimerIncIn_2Seconds, Value: 5}
}

// rateOf returns the Session-AMBR for a plan. The core enforces the plan's own rate; this one keeps the radio from carrying more.
func rateOf(s session.Service) uint64 {
	if s.RateBitsPerS == 0 || s.RateBitsPerS > n2.MaxBitsPerS-n2.MaxVoiceBitsPerS {
		return n2.MaxBitsPerS
	}
	return s.RateBitsPerS + n2.MaxVoiceBitsPerS // voice is outside a plan's rate, and may have no flow of its own
}

// nasRate returns a rate in the finest unit that holds it, rounded up (TS 24.501 9.11.4.14).
func nasRate(bitsPerS uint64) *ie.SessAMBR {
	unit, per := ie.Rate_1Kbps, uint64(1000)
	if bitsPerS > per*math.MaxUint16 {
		unit, per = ie.Rate_1Mbps, 1_000_000
	}
	value := uint16((bitsPerS + per - 1) / per)
	return &ie.SessAMBR{UnitDownlink: unit, ValueDownlink: value, UnitUplink: unit, ValueUplink: value}
}

// payload takes an UL NAS TRANSPORT (TS 24.501 5.4.5.2). Only session management and SMS are served.
func (e *Edge) payload(u *ue, m *nas.ULNASTransport) {
	if m.PayloadCntrType.Value == ie.PayloadCntrType_SMS {
		e.hearSMS(u, m.PayloadCntr.Contents)
		return
	}
	if m.PayloadCntrType.Value != ie.PayloadCntrType_N1SMInfo {
		e.counters[NASRefused]++
		return
	}
	b := m.PayloadCntr.Contents
	if len(b) < int(nas.GsmHdrLen) || b[0] != byte(nas.Epd5GSSessMgmtMsg) {
		e.counters[BadMessages]++ // too short to answer (TS 24.501 7.2.1)
		return
	}
	id, transaction := b[1], b[2]
	inner, cause := parse(nas.MsgType(b[3]), b)
	isOurs := u.session.exists() && u.session.id == n2.SessionID(id)
	switch inner := inner.(type) {
	case *nas.PDUSessEstReq:
		e.establish(u, m, inner)
	case *nas.PDUSessRelReq:
		if !isOurs {
			e.say(u, e.wrapped(id, &nas.PDUSessRelRej{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(ie.Cause5GSM_InvalidPDUSessId)}))
			return
		}
		e.releaseSession(u, transaction, ie.Cause5GSM_RegularDeactivation)
	case *nas.PDUSessRelComplete:
		u.knowsNoSession = true
		if u.procedure == releasingSession {
			e.finish(u)
			e.resume(u)
		}
	case *nas.PDUSessModReq:
		e.say(u, e.wrapped(id, &nas.PDUSessModRej{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(ie.Cause5GSM_SvcOptNotSupported)}))
	case *nas.PDUSessModComplete:
		e.modificationAnswered(u, true)
	case *nas.PDUSessModCmdRej:
		e.modificationAnswered(u, false)
	case *nas.Status5GSM:
		e.modificationAnswered(u, false)
	default:
		e.counters[BadMessages]++
		e.say(u, e.wrapped(id, &nas.Status5GSM{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(cause)}))
	}
}

func smCause(value uint8) *ie.Cause5GSM { return &ie.Cause5GSM{Value: value} }

// wrapped puts a session management message in a DL NAS TRANSPORT.
func (e *Edge) wrapped(id uint8, m nas.Message) *nas.DLNASTransport {
	return &nas.DLNASTransport{
		PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_N1SMInfo},
		PayloadCntr:     &ie.PayloadCntr{Pct: ie.PayloadCntrType_N1SMInfo, Contents: e.plain(m)},
		PDUSessID:       &ie.PDUSessId2{Value: id},
	}
}

// establish is PDU session establishment (TS 24.501 6.4.1, TS 23.502 4.3.2.2).
func (e *Edge) establish(u *ue, outer *nas.ULNASTransport, m *nas.PDUSessEstReq) {
	if cause := e.whyNoSession(u, outer, m); cause != 0 {
		e.counters[SessionsRejected]++
		e.say(u, e.wrapped(m.PDUSessId, &nas.PDUSessEstRej{PDUSessId: m.PDUSessId, PTI: m.PTI, Cause5GSM: smCause(cause), BackoffTimerValue: retryAfter(cause)}))
		e.proxy.NoteRefusal(e.now, u.phone, e.refusalOf(u, cause))
		return
	}
	emergency := isEmergencyRequest(outer)
	if emergency {
		e.makeWayForEmergency(u, n2.SessionID(m.PDUSessId))
		e.counters[EmergencySessions]++
	}
	e.dropSession(u) // a UE that asks for the same one again has lost it (TS 24.501 6.4.1.7)
	u.session = pduSession{id: n2.SessionID(m.PDUSessId), bitsPerS: rateOf(u.service), flows: onlyData, emergency: emergency}
	e.counters[SessionsEstablished]++

	const sscMode1, lowestPrecedence = 1, 255
	n := &e.network
	everything := ie.PacketFilter{Dir: ie.PFD_BiDir, Id: 1, Contents: ie.PacketFilterContents{MatchAll: true, RemoteAddr: "any", LocalAddr: "any"}}
	accept := &nas.PDUSessEstAccept{
		PDUSessId: m.PDUSessId, PTI: m.PTI,
		SelectedPDUSessType: &ie.PDUSessType{Value: ie.PDUSessType_IPv4}, SelectedSSCMode: &ie.SSCMode{Mode: sscMode1},
		AuthoQosRules: &ie.QosRules{Rules: []ie.QosRule{{
			RuleId: uint8(n2.DataFlow), OpCode: ie.OpCode_CreateNewQosRule, IsDefaultDQR: true,
			Precedence: lowestPrecedence, QFI: uint8(n2.DataFlow), PktFilterList: []ie.PacketFilter{everything},
		}}},
		AuthoQosFlowDescs: &ie.QosFlowDescs{Descs: []ie.QosFlowDesc{{QFI: uint8(n2.DataFlow), OpCode: ie.QFD_Create, EBit: 1, FiveQI: n2.DataFlow.FiveQI()}}},
		SessAMBR:          nasRate(u.session.bitsPerS),
		PDUAddr:           &ie.PDUAddr{IPv4: u.address.Addr().AsSlice()},
		SNSSAI:            &n.nasSlice,
	}
	if m.PDUSessType != nil && m.PDUSessType.Value == ie.PDUSessType_IPv4v6 {
		accept.Cause5GSM = smCause(ie.Cause5GSM_PDUSessTypeIpv4OnlyAllowed)
	}
	u.conn.establishing = m.PTI
	e.activate(u, e.sealed(u, e.wrapped(m.PDUSessId, configured{accept, &n.access})))
}

// configured is an accept that ends with the protocol configuration options and the DNN. The library can list only one DNS server.
type configured struct {
	*nas.PDUSessEstAccept
	access *federation.Access
}

// MarshalBinary implements nas.Message.
func (m configured) MarshalBinary() ([]byte, error) {
	const ppp, dnsServer, linkMTU = 0x80, 0x0d, 0x10 // TS 24.008 10.5.6.3
	options := binary.BigEndian.AppendUint16([]byte{ppp, 0, linkMTU, 2}, m.access.MTU)
	for _, server := range m.access.DNS {
		options = append(append(options, 0, dnsServer, 4), server.AsSlice()...)
	}
	b, errAccept := m.PDUSessEstAccept.MarshalBinary()
	dnn, errDNN := (&ie.DNN{Value: m.access.DNN}).MarshalBinary()
	return slices.Concat(
		b, []byte{nas.PDUSessEstAcceptIEIExtendedProtCfgOpts, 0, byte(len(options))}, options,
		[]byte{nas.PDUSessEstAcceptIEIDNN, byte(len(dnn))}, dnn,
	), errors.Join(errAccept, errDNN)
}

// whyNoSession returns the 5GSM cause for which a request is refused, or zero.
func (e *Edge) whyNoSession(u *ue, outer *nas.ULNASTransport, m *nas.PDUSessEstReq) uint8 {
	kind := cmp.Or(m.PDUSessType, &ie.PDUSessType{Value: ie.PDUSessType_IPv4}).Value
	emergency := isEmergencyRequest(outer) && e.topology.HasEmergency()
	switch {
	case m.PDUSessId == 0 || m.PDUSessId > maxSessionID:
		return ie.Cause5GSM_InvalidPDUSessId
	case m.PTI == 0 || m.PTI == math.MaxUint8:
		return ie.Cause5GSM_InvalidPTIValue
	case outer.ReqType != nil && outer.ReqType.Value == ie.ReqType_ExistingPDUSess:
		return ie.Cause5GSM_PDUSessDoesNotExist
	case outer.ReqType != nil && outer.ReqType.Value != ie.ReqType_InitialReq && !emergency:
		return ie.Cause5GSM_SvcOptNotSupported
	case u.emergencyOnly && !emergency:
		return ie.Cause5GSM_OperatorDeterminedBarring
	case outer.DNN != nil && !emergency && !e.network.hasDNN(outer.DNN.Value):
		return ie.Cause5GSM_MissingOrUnknownDNN
	case kind == ie.PDUSessType_IPv6:
		return ie.Cause5GSM_PDUSessTypeIpv4OnlyAllowed
	case kind != ie.PDUSessType_IPv4 && kind != ie.PDUSessType_IPv4v6:
		return ie.Cause5GSM_UnknownPDUSessType
	case e.whyNotServed(u) != 0:
		return e.whyNotServed(u)
	case u.session.exists() && u.session.id != n2.SessionID(m.PDUSessId) && !emergency:
		return ie.Cause5GSM_InsufRsrc
	}
	return 0
}

// refusalOf returns what a subscriber's history says of a cause from whyNoSession.
func (e *Edge) refusalOf(u *ue, cause uint8) session.Cause {
	switch {
	case cause == ie.Cause5GSM_OperatorDeterminedBarring && u.emergencyOnly:
		return session.CauseBarred
	case cause == ie.Cause5GSM_OperatorDeterminedBarring:
		return session.CauseNoService
	case cause == ie.Cause5GSM_InsufRsrc && e.whyNotServed(u) == cause:
		return session.CauseNoCredit
	case cause == ie.Cause5GSM_MissingOrUnknownDNN:
		return session.CauseUnknownDNN
	case cause == ie.Cause5GSM_PDUSessTypeIpv4OnlyAllowed, cause == ie.Cause5GSM_UnknownPDUSessType:
		return session.CauseSessionType
	}
	return session.CauseSessionRequest
}

// hasDNN reports whether a name is that of the network's data network, alone or with its operator identifier (TS 23.003 9.1.2, 9A).
func (n *network) hasDNN(name string) bool {
	return strings.EqualFold(name, n.access.DNN) || strings.EqualFold(name, fmt.Sprintf("%s.mnc%03s.mcc%s.gprs", n.access.DNN, n.plmn.MNC, n.plmn.MCC))
}

// activate asks the gNB of a connected UE for its session's resources (TS 38.413 8.2.1), with a NAS message or none.
func (e *Edge) activate(u *ue, pdu []byte) {
	c := u.conn
	c.setups++
	e.send(c, &n2.PDUSessionResourceSetupRequest{IDs: c.IDs, Session: e.openTunnel(c, u), NAS: pdu})
	e.awaitGNB(c)
}

// activated takes a gNB's answer to a request that secured the radio, set up the session, or both.
func (e *Edge) activated(u *ue, ready []n2.SessionReady, isForSession bool) {
	c := u.conn
	switch s, ok := e.usable(c.gnb, u, ready); {
	case c.setups > 0: // any tunnel in this answer has since been released
	case c.teid == 0 || c.downlink.Exists():
		e.stop(&c.timer)
	case ok:
		e.stop(&c.timer)
		c.establishing = 0
		e.setDownlink(c, s.Downlink, s.Flows)
		e.steer(u)
	case isForSession:
		e.stop(&c.timer)
		e.notActivated(u)
	}
	e.resume(u)
}

// notActivated follows a gNB's refusal of a session's resources. One that the UE already has stays, for its next connection
// (TS 23.502 4.2.3.2). A new one is rejected, since the gNB has not passed the accept on (4.3.2.2.1), and released in case it has.
func (e *Edge) notActivated(u *ue) {
	const cause = ie.Cause5GSM_InsufRsrc
	c, id := u.conn, uint8(u.session.id)
	e.counters[SessionsRejected]++
	e.proxy.NoteRefusal(e.now, u.phone, session.CauseGNBResources)
	if c.establishing == 0 {
		e.discardWaiting(u) // or it would be paged for them again at once
		e.release(c, n2.ReleasedByCore)
		return
	}
	e.say(u, e.wrapped(id, &nas.PDUSessEstRej{PDUSessId: id, PTI: c.establishing, Cause5GSM: smCause(cause), BackoffTimerValue: retryAfter(cause)}))
	c.establishing = 0
	e.closeTunnel(c)
	e.releaseSession(u, 0, cause)
}

// usable returns the UE's session among those that a gNB has set up. Its tunnel must end at the gNB's listed address, or a gNB
// could have the edge send packets to any machine.
func (e *Edge) usable(g *gnb, u *ue, ready []n2.SessionReady) (n2.SessionReady, bool) {
	for _, s := range ready {
		if !u.session.exists() || s.ID != u.session.id {
			continue
		}
		if s.Downlink.Addr == g.tunnel.Addr() {
			return s, true
		}
		e.counters[WrongPeers]++
		e.refusal = &Refusal{GNB: g.ID, Address: g.Address, Why: "its tunnels end at " + s.Downlink.Addr.String() + ": list that as its n3"}
	}
	return n2.SessionReady{}, false
}

// resourcesLost takes a gNB's word that it has given up a flow or a session (TS 38.413 8.2.4). Voice goes on, on the default
// flow. A session stays, and gets new resources with the UE's next connection.
func (e *Edge) resourcesLost(u *ue, m *n2.PDUSessionResourceNotify) {
	u.conn.flows &^= m.LostFlows
	if m.LostFlows.Has(n2.DataFlow) || slices.Contains(m.LostSessions, u.session.id) {
		e.release(u.conn, n2.ReleasedByCore)
	}
	e.resume(u)
}

// releaseSession ends a connected UE's session, and tells it (TS 24.501 6.3.3). The UE stays registered, and keeps its address.
func (e *Edge) releaseSession(u *ue, transaction, cause uint8) {
	id := uint8(u.session.id)
	command := e.wrapped(id, &nas.PDUSessRelCmd{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(cause), BackoffTimerValue: retryAfter(cause)})
	send := func() {
		if c := u.conn; u.session.exists() && c.teid != 0 {
			e.send(c, &n2.PDUSessionResourceReleaseCommand{IDs: c.IDs, Session: u.session.id, Cause: n2.NormalRelease, NAS: e.sealed(u, command)})
			e.closeTunnel(c)
		} else {
			e.say(u, command)
		}
		e.eraseSession(u)
	}
	e.begin(u, releasingSession, send, func() {})
}

// dropSession ends a UE's session without a word to the UE. If it is connected, its gNB is told.
func (e *Edge) dropSession(u *ue) {
	if u.procedure == modifying || u.procedure == releasingSession {
		e.finish(u)
	}
	if c := u.conn; c != nil && c.teid != 0 {
		e.send(c, &n2.PDUSessionResourceReleaseCommand{IDs: c.IDs, Session: u.session.id, Cause: n2.NormalRelease})
		e.closeTunnel(c)
	}
	e.eraseSession(u)
}

func (e *Edge) eraseSession(u *ue) {
	u.session, u.knowsNoSession = pduSession{}, false
	e.steer(u)
	e.discardWaiting(u)
}
