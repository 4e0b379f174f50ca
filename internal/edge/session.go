package edge

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Session management (TS 24.501 6). pdusession.go has what a session is, and resources.go what it has at a gNB.

// sessionManager is the establishment and the release of PDU sessions (TS 24.501 6.3.3, 6.4.1, 6.4.3).
type sessionManager struct{ *Edge }

// compareSessions drops the sessions that the UE says it does not have, and returns the edge's own list (TS 24.501 5.6.1.4).
func (e *sessionManager) compareSessions(u *ue, theirs *ie.PDUSessStatus) *ie.PDUSessStatus {
	if theirs == nil {
		return nil
	}
	e.dropSessions(u, u.sessions.where(func(s *pduSession) bool { return !theirs.PSI[s.id] }))
	ours := &ie.PDUSessStatus{Psi: u.sessions.status()}
	u.knownToLack = 0
	if ours.PSI == theirs.PSI {
		u.knownToLack = session.AllNetworks &^ u.sessions.existing()
	}
	return ours
}

// whyNotServed returns the 5GSM cause for which the core would carry none of a UE's packets on a network, or zero.
func (e *sessionManager) whyNotServed(u *ue, n session.Network) uint8 {
	switch {
	case u.service.FreeDestinations || e.topology.HasEmergency() || n == session.IMS && u.service.Voice:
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
func (e *sessionManager) payload(u *ue, m *nas.ULNASTransport) {
	if m.PayloadCntrType.Value == ie.PayloadCntrType_SMS {
		e.smsf.hearSMS(u, m.PayloadCntr.Contents)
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
	n, isOurs := u.sessions.find(n2.SessionID(id))
	switch inner := inner.(type) {
	case *nas.PDUSessEstReq:
		e.establish(u, m, inner)
	case *nas.PDUSessRelReq:
		if !isOurs {
			e.say(u, e.wrapped(id, &nas.PDUSessRelRej{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(ie.Cause5GSM_InvalidPDUSessId)}))
			return
		}
		e.releaseSession(u, n, transaction, ie.Cause5GSM_RegularDeactivation)
	case *nas.PDUSessRelComplete:
		e.releaseAnswered(u, n2.SessionID(id))
	case *nas.PDUSessModReq:
		e.say(u, e.wrapped(id, &nas.PDUSessModRej{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(ie.Cause5GSM_SvcOptNotSupported)}))
	case *nas.PDUSessModComplete:
		e.modificationAnswered(u, n2.SessionID(id), true)
	case *nas.PDUSessModCmdRej:
		e.commandRefused(u, n2.SessionID(id), transaction, inner.Cause5GSM)
	case *nas.Status5GSM:
		e.commandRefused(u, n2.SessionID(id), transaction, inner.Cause5GSM)
	default:
		e.counters[BadMessages]++
		e.say(u, e.wrapped(id, &nas.Status5GSM{PDUSessId: id, PTI: transaction, Cause5GSM: smCause(cause)}))
	}
}

// releaseAnswered takes a UE's word that it no longer has a session which it has been told to release.
func (e *sessionManager) releaseAnswered(u *ue, id n2.SessionID) {
	if u.procedure == releasingSession && u.about == id {
		u.knownToLack |= u.releasing
		e.finish(u)
		e.resume(u)
	}
}

// commandRefused takes a 5GSM STATUS, or the rejection of a change. Cause 43 says that the UE has no such session, which then ends
// here too (TS 24.501 6.3.2.5, 6.5.3). But an answer to a command that is over may be about an earlier session with that ID.
func (e *sessionManager) commandRefused(u *ue, id n2.SessionID, transaction uint8, cause *ie.Cause5GSM) {
	if cause == nil || cause.Value != ie.Cause5GSM_InvalidPDUSessId {
		e.modificationAnswered(u, id, false)
		return
	}
	if n, ok := u.sessions.find(id); ok && (transaction != 0 || u.procedure == modifying && u.about == id) {
		e.dropSessions(u, n.Set())
		u.knownToLack |= n.Set()
		e.resume(u)
		return
	}
	e.releaseAnswered(u, id)
}

func smCause(value uint8) *ie.Cause5GSM { return &ie.Cause5GSM{Value: value} }

// wrapped puts a session management message in a DL NAS TRANSPORT.
func (e *sessionManager) wrapped(id uint8, m nas.Message) *nas.DLNASTransport {
	return &nas.DLNASTransport{
		PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_N1SMInfo},
		PayloadCntr:     &ie.PayloadCntr{Pct: ie.PayloadCntrType_N1SMInfo, Contents: e.plain(m)},
		PDUSessID:       &ie.PDUSessId2{Value: id},
	}
}

// establish is PDU session establishment (TS 24.501 6.4.1, TS 23.502 4.3.2.2).
func (e *sessionManager) establish(u *ue, outer *nas.ULNASTransport, m *nas.PDUSessEstReq) {
	id, network := n2.SessionID(m.PDUSessId), e.networkAskedFor(outer)
	if pending := u.conn.establishing[network]; pending != nil && pending.id == m.PDUSessId && pending.transaction == m.PTI {
		return // a repeat, which has crossed the accept
	}
	if outer.SNSSAI != nil && network != session.SOS && !e.network.isSlice(outer.SNSSAI) {
		e.returnRequest(u, outer, m.PDUSessId)
		return
	}
	if cause := e.whyNoSession(u, outer, m); cause != 0 {
		e.counters[SessionsRejected]++
		reject := &nas.PDUSessEstRej{PDUSessId: m.PDUSessId, PTI: m.PTI, Cause5GSM: smCause(cause), BackoffTimerValue: retryAfter(cause)}
		if cause == ie.Cause5GSM_NotSupportedSSCMode {
			reject.AllowedSSCMode = &ie.AllowedSSCMode{SSC1: 1}
		}
		e.say(u, e.wrapped(m.PDUSessId, reject))
		e.proxy.NoteRefusal(e.now, u.phone, e.refusalOf(u, cause))
		return
	}
	if network == session.SOS {
		e.counters[EmergencySessions]++
	}
	if u.procedure == releasingSession && u.about == id {
		e.finish(u)
	}
	// A UE that asks for the same one again has lost it (TS 24.501 6.4.1.7).
	e.dropSessions(u, network.Set()|u.sessions.where(func(s *pduSession) bool { return s.id == id }))
	s := &u.sessions[network]
	*s = pduSession{id: id, bitsPerS: rateOf(u.service), flows: onlyData, address: e.topology.AddressIn(network, u.address)}
	s.signalling = network != session.Internet && e.topology.HasIMS()
	e.steer(u)
	e.counters[SessionsEstablished]++
	e.acceptSession(u, network, &sessionRequest{
		id: m.PDUSessId, transaction: m.PTI, ipcp: slices.Clone(ipcpIn(outer.PayloadCntr.Contents)),
		dualStack: m.PDUSessType != nil && m.PDUSessType.Value == ie.PDUSessType_IPv4v6,
		alwaysOn:  m.AlwaysonPDUSessReq != nil && m.AlwaysonPDUSessReq.APSR,
	})
}

// sessionRequest is what the answer needs of a UE's request for a PDU session.
type sessionRequest struct {
	id, transaction     uint8
	dualStack, alwaysOn bool
	ipcp                []byte
}

// Code implements wire.Coder.
func (r *sessionRequest) Code(c *wire.Codec) {
	wire.Int(c, &r.id)
	wire.Int(c, &r.transaction)
	c.Flags(&r.dualStack, &r.alwaysOn)
	c.Bytes(&r.ipcp)
}

// isSlice reports whether a UE has asked for the network's slice.
func (n *network) isSlice(asked *ie.SNSSAI) bool {
	sd, err := hex.DecodeString(asked.SD)
	return err == nil && n.hasSlice(n2.Slice{SST: asked.SST, SD: sd})
}

// returnRequest sends a request for a slice that the UE is not allowed back to it (TS 24.501 5.4.5.2.5).
func (e *sessionManager) returnRequest(u *ue, outer *nas.ULNASTransport, id uint8) {
	e.counters[SessionsRejected]++
	e.say(u, &nas.DLNASTransport{
		PayloadCntrType: outer.PayloadCntrType, PayloadCntr: &ie.PayloadCntr{Pct: ie.PayloadCntrType_N1SMInfo, Contents: outer.PayloadCntr.Contents},
		PDUSessID: &ie.PDUSessId2{Value: id}, Cause5GMM: mmCause(ie.Cause5GMM_PayloadWasNotForwarded),
	})
	e.proxy.NoteRefusal(e.now, u.phone, session.CauseSessionRequest)
}

// acceptSession asks the gNB for a new session's resources, and has it pass the accept on.
func (e *sessionManager) acceptSession(u *ue, network session.Network, m *sessionRequest) {
	const lowestPrecedence = 255
	n, s := &e.network, &u.sessions[network]
	everything := ie.PacketFilter{Dir: ie.PFD_BiDir, Id: 1, Contents: ie.PacketFilterContents{MatchAll: true, RemoteAddr: "any", LocalAddr: "any"}}
	accept := &nas.PDUSessEstAccept{
		PDUSessId: m.id, PTI: m.transaction,
		SelectedPDUSessType: &ie.PDUSessType{Value: ie.PDUSessType_IPv4}, SelectedSSCMode: &ie.SSCMode{Mode: ie.SSCMODE1},
		AuthoQosRules: &ie.QosRules{Rules: []ie.QosRule{{
			RuleId: uint8(n2.DataFlow), OpCode: ie.OpCode_CreateNewQosRule, IsDefaultDQR: true,
			Precedence: lowestPrecedence, QFI: uint8(n2.DataFlow), PktFilterList: []ie.PacketFilter{everything},
		}}},
		AuthoQosFlowDescs: &ie.QosFlowDescs{Descs: []ie.QosFlowDesc{{QFI: uint8(n2.DataFlow), OpCode: ie.QFD_Create, EBit: 1, FiveQI: s.qos(network).FiveQI(n2.DataFlow)}}},
		SessAMBR:          nasRate(s.bitsPerS),
		PDUAddr:           &ie.PDUAddr{IPv4: s.address.Addr().AsSlice()},
		SNSSAI:            &n.nasSlice,
	}
	if m.dualStack {
		accept.Cause5GSM = smCause(ie.Cause5GSM_PDUSessTypeIpv4OnlyAllowed)
	}
	if m.alwaysOn { // it is told that it is not (TS 24.501 6.4.1.3)
		accept.AlwaysonPDUSessInd = &ie.AlwaysonPDUSessInd{}
	}
	u.conn.establishing[network] = m
	e.activate(u, network, e.sealed(u, e.wrapped(m.id, e.configured(accept, network, m.ipcp))))
}

// networkAskedFor returns the network of a request for a session.
func (e *sessionManager) networkAskedFor(m *nas.ULNASTransport) session.Network {
	switch {
	case isEmergencyRequest(m) && e.topology.HasEmergency():
		return session.SOS
	case e.topology.HasIMS() && m.DNN != nil && e.network.isDNN(m.DNN.Value, federation.IMSName):
		return session.IMS
	}
	return session.Internet
}

// configured is an accept that ends with the protocol configuration options and the DNN. The library can list only one DNS server.
type configured struct {
	*nas.PDUSessEstAccept
	dnn        string
	mtu        uint16
	dns, pcscf []netip.Addr
	ipcp       []byte // the UE's request, if any
}

// configured tells a session with an address of its own only of the DNS servers that it can reach.
func (e *sessionManager) configured(accept *nas.PDUSessEstAccept, n session.Network, ipcp []byte) configured {
	t, access := e.topology, &e.network.access
	m := configured{PDUSessEstAccept: accept, dnn: access.DNN, mtu: access.MTU, dns: access.DNS, ipcp: ipcp}
	if n == session.Internet || !t.HasIMS() {
		return m
	}
	m.dnn, m.pcscf = federation.IMSName, t.PCSCFsOf(n)
	if n == session.SOS {
		m.dnn = federation.SOSName
	}
	m.dns = slices.DeleteFunc(slices.Clone(m.dns), func(server netip.Addr) bool {
		facing, ok := t.NetworkFacing(session.AddressOf(server))
		return !ok || facing != n
	})
	return m
}

// MarshalBinary implements nas.Message.
func (m configured) MarshalBinary() ([]byte, error) {
	const ppp, pcscf, dnsServer, linkMTU = 0x80, 0x0c, 0x0d, 0x10 // TS 24.008 10.5.6.3
	options := binary.BigEndian.AppendUint16([]byte{ppp, 0, linkMTU, 2}, m.mtu)
	for _, proxy := range m.pcscf {
		options = append(append(options, 0, pcscf, 4), proxy.AsSlice()...)
	}
	for _, server := range m.dns {
		options = append(append(options, 0, dnsServer, 4), server.AsSlice()...)
	}
	address, _ := netip.AddrFromSlice(m.PDUAddr.IPv4)
	options = appendIPCPAnswers(options, m.ipcp, address, m.dns)
	b, errAccept := m.PDUSessEstAccept.MarshalBinary()
	dnn, errDNN := (&ie.DNN{Value: m.dnn}).MarshalBinary()
	return slices.Concat(
		b, []byte{nas.PDUSessEstAcceptIEIExtendedProtCfgOpts, byte(len(options) >> 8), byte(len(options))}, options,
		[]byte{nas.PDUSessEstAcceptIEIDNN, byte(len(dnn))}, dnn,
	), errors.Join(errAccept, errDNN)
}

// whyNoSession returns the 5GSM cause for which a request is refused, or zero.
func (e *sessionManager) whyNoSession(u *ue, outer *nas.ULNASTransport, m *nas.PDUSessEstReq) uint8 {
	kind := cmp.Or(m.PDUSessType, &ie.PDUSessType{Value: ie.PDUSessType_IPv4}).Value
	network := e.networkAskedFor(outer)
	emergency := network == session.SOS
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
	case outer.DNN != nil && network == session.Internet && !e.network.isDNN(outer.DNN.Value, e.network.access.DNN):
		return ie.Cause5GSM_MissingOrUnknownDNN
	case kind == ie.PDUSessType_IPv6:
		return ie.Cause5GSM_PDUSessTypeIpv4OnlyAllowed
	case kind != ie.PDUSessType_IPv4 && kind != ie.PDUSessType_IPv4v6:
		return ie.Cause5GSM_UnknownPDUSessType
	case m.SSCMode != nil && !emergency && m.SSCMode.Mode%3 != ie.SSCMODE1: // 4 to 6 stand for 1 to 3 (TS 24.501 9.11.4.16)
		return ie.Cause5GSM_NotSupportedSSCMode
	case e.whyNotServed(u, network) != 0:
		return e.whyNotServed(u, network)
	case u.sessions[network].exists() && u.sessions[network].id != n2.SessionID(m.PDUSessId) && !emergency:
		return ie.Cause5GSM_InsufRsrc
	}
	return 0
}

// refusalOf returns what a subscriber's history says of a cause from whyNoSession.
func (e *sessionManager) refusalOf(u *ue, cause uint8) session.Cause {
	switch {
	case cause == ie.Cause5GSM_OperatorDeterminedBarring && u.emergencyOnly:
		return session.CauseBarred
	case cause == ie.Cause5GSM_OperatorDeterminedBarring:
		return session.CauseNoService
	case cause == ie.Cause5GSM_InsufRsrc && e.whyNotServed(u, session.Internet) == cause:
		return session.CauseNoCredit
	case cause == ie.Cause5GSM_MissingOrUnknownDNN:
		return session.CauseUnknownDNN
	case cause == ie.Cause5GSM_PDUSessTypeIpv4OnlyAllowed, cause == ie.Cause5GSM_UnknownPDUSessType:
		return session.CauseSessionType
	}
	return session.CauseSessionRequest
}

// isDNN reports whether a UE has asked for a data network, by its name alone or with the operator identifier (TS 23.003 9.1.2, 9A).
func (n *network) isDNN(asked, name string) bool {
	return strings.EqualFold(asked, name) || strings.EqualFold(asked, fmt.Sprintf("%s.mnc%03s.mcc%s.gprs", name, n.plmn.MNC, n.plmn.MCC))
}

// releaseDue returns a connected UE's session that the network is to release, and the 5GSM cause. That is zero if there is none.
func (e *sessionManager) releaseDue(u *ue) (session.Network, uint8) {
	for n := range u.sessions.existing().All() {
		switch {
		case e.whyNotServed(u, n) != 0:
			return n, e.whyNotServed(u, n)
		case e.isOutdated(u, n):
			return n, ie.Cause5GSM_ReactivationReq
		case u.conn.notAdmitted.Has(n) && u.conn.tunnels[n].teid == 0:
			return n, ie.Cause5GSM_InsufRsrc
		}
	}
	return 0, 0
}

// isOutdated reports whether the federation's file no longer gives a session the address that was derived for it.
func (e *sessionManager) isOutdated(u *ue, n session.Network) bool {
	has := u.sessions[n].address
	return has != u.address && has != e.topology.AddressIn(n, u.address)
}

// sessionRelease is what a UE is told of a session's release: the transaction of its request, or zero, and a 5GSM cause.
type sessionRelease struct{ transaction, cause uint8 }

func (e *sessionManager) releaseCommand(id n2.SessionID, why sessionRelease) nas.Message {
	return e.wrapped(uint8(id), &nas.PDUSessRelCmd{PDUSessId: uint8(id), PTI: why.transaction, Cause5GSM: smCause(why.cause), BackoffTimerValue: retryAfter(why.cause)})
}

// releaseSession ends a connected UE's session, and tells it (TS 24.501 6.3.3). The UE stays registered, and keeps its address.
// If it is in another procedure, it is told only once. Should it miss that, it finds out when it next lists its sessions.
func (e *sessionManager) releaseSession(u *ue, n session.Network, transaction, cause uint8) {
	id := u.sessions[n].id
	why := sessionRelease{transaction, cause}
	command := e.releaseCommand(id, why)
	send := func() {
		if u.sessions[n].id == id && u.conn.tunnels[n].teid != 0 {
			e.releaseResources(u, n, n2.NormalRelease, e.sealed(u, command))
		} else {
			e.say(u, command)
		}
	}
	if u.procedure == noProcedure || u.procedure == modifying && u.about == id {
		u.about, u.releasing, u.releaseAs = id, n.Set(), why
		e.begin(u, releasingSession, send, func() { e.resume(u) })
	} else {
		send()
	}
	e.eraseSessions(u, n.Set())
}

// dropSessions ends some of a UE's sessions without a word to the UE. If it is connected, its gNB is told.
func (e *sessionManager) dropSessions(u *ue, which session.Networks) {
	which &= u.sessions.existing()
	for n := range which.All() {
		if u.procedure == modifying && u.about == u.sessions[n].id {
			e.finish(u)
		}
		e.releaseResources(u, n, n2.NormalRelease, nil)
	}
	if which != 0 {
		e.eraseSessions(u, which)
	}
}

func (e *sessionManager) eraseSessions(u *ue, which session.Networks) {
	for n := range which.All() {
		u.sessions[n] = pduSession{}
	}
	u.knownToLack &^= which
	if u.conn != nil {
		u.conn.notAdmitted &^= which
	}
	e.steer(u)
	e.discardWaiting(u, which)
}
