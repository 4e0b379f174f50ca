package edge

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// registration is a UE's first registration at this federation, or its first since the edges lost its context (TS 23.502 4.2.2.2).
//
//	UE                            edge                 core
//	Registration Request     ->
//	(Identity Request, Response)  SUCI            ->
//	Authentication Request   <-                   <-   RAND, AUTN
//	Authentication Response  ->   RES*            ->
//	Security Mode Command    <-                   <-   K_AMF
//	Security Mode Complete   ->                   <-   an address
//	Registration Accept      <-
//
// To the core, a registration is a whole attach. So a registered UE has an address before it asks for a PDU session.
type registration struct {
	challenge challenge
	keyed     bool // the core has given K_AMF
	secured   bool // the UE has taken the security context into use
	rekeying  bool // it has been challenged again since
	standIns  int  // how many have been drawn for it
	draw      draw
	identity  proxy.Identity // under which its core was last asked
	visit     *visit         // nil unless it is a roamer's
}

// coreWait is how long the core has for each step. It is within the UE's own 15 s for the whole (T3510).
const coreWait = 12 * time.Second

// noKeySet is the ngKSI of a UE that has no security context (TS 24.501 9.11.3.32).
const noKeySet = 7

// registrar is the registration procedure, with the identification and the security mode control in it (TS 24.501 5.5.1).
type registrar struct {
	*Edge
	registering int            // how many UEs are in it
	visits      map[string]int // and how many of each partner's subscribers
}

// register takes a Registration Request from a UE that the edge does not know, or cannot verify.
func (e *registrar) register(c *connection, cell n2.Cell, m *nas.RegReq) {
	u := &ue{registration: &registration{}}
	u.cell = session.Cell(cell)
	e.registering++
	e.connect(u, c)
	if m.UESecCapability != nil {
		u.capabilities, _ = m.UESecCapability.MarshalBinary() // without them no algorithm is chosen, below
	}
	nea, nia, agreed := u.capabilities.choose(e.network.access.NullCiphering)
	u.security = security{nea: nea, nia: nia, ksi: (m.Ngksi.Ksi + 1) % noKeySet}
	emergency, identity := m.RegType5GS.Value == ie.RegType_EmergReg, m.MobileId5GS.TypeOfId
	u.emergencyOnly = emergency && e.registering <= 2*maxRegistering // it has waited in no queue
	switch {
	case emergency && !e.topology.HasEmergency():
		e.reject(u, refusal{cause: ie.Cause5GMM_NoSuitableCellsInTrackingArea})
	case emergency && !u.emergencyOnly:
		e.reject(u, refusal{cause: ie.Cause5GMM_Congestion})
	case emergency && (identity == ie.IdType_5GS_IMEI || identity == ie.IdType_5GS_IMEISV):
		e.reject(u, refusal{cause: ie.Cause5GMM_PEINotAccepted})
	case !emergency && m.RegType5GS.Value != ie.RegType_InitialReg:
		e.reject(u, refusal{cause: ie.Cause5GMM_UEIdCannotBeDerivedByTheNw}) // it then registers afresh (TS 24.501 5.5.1.3.5)
	case !agreed:
		e.reject(u, refusal{cause: ie.Cause5GMM_UESecCapabilitiesMismatch})
	case identity == ie.IdType_5GS_SUCI:
		e.identified(u, m.MobileId5GS)
	default:
		e.identify(u)
	}
}

func (e *registrar) identify(u *ue) {
	ask := func() { e.say(u, &nas.IdReq{IdType: &ie.IdType5GS{IdType: ie.IdType_5GS_SUCI}}) }
	e.begin(u, identifying, ask, func() { e.forget(u) })
}

// beforeSecurity takes a message from a UE that does not yet use this edge's security context. Only those that
// TS 24.501 4.4.4.3 lists are taken unprotected, and each only as the answer that is awaited.
func (e *registrar) beforeSecurity(u *ue, pdu []byte) {
	if u.procedure == securing {
		if plain, ok := u.security.open(pdu); ok {
			m, _ := parseMM(plain)
			e.securityModeAnswered(u, m)
			return
		}
	}
	m, _ := parseMM(unverified(pdu))
	switch m := m.(type) {
	case *nas.IdRsp:
		if u.procedure == identifying {
			e.identified(u, m.MobileId)
			return
		}
	case *nas.AuthRsp:
		if u.answersChallenge() {
			e.authenticator.authenticationAnswered(u, m)
			return
		}
	case *nas.AuthFailure:
		if u.answersChallenge() {
			e.authenticator.authenticationFailed(u, m)
			return
		}
	case *nas.SecModeRej:
		if u.procedure == securing {
			e.securityModeAnswered(u, m)
			return
		}
	case nil:
		if isCiphered(pdu) && u.procedure != securing {
			// The UE ciphers under a context that the edge does not have. This cause has it drop that, and start again.
			e.reject(u, refusal{cause: ie.Cause5GMM_UEIdCannotBeDerivedByTheNw})
			return
		}
	}
	e.counters[NASRefused]++
}

func (e *registrar) identified(u *ue, identity *ie.MobileId5GS) {
	name, cause := readSUCI(identity)
	switch partner := e.partnerFor(identity); {
	case cause != 0:
		e.reject(u, refusal{cause: cause})
	case partner != nil:
		e.beginVisit(u, partner, identity, name.Output)
	case identity.PlmnId != e.network.plmn:
		e.reject(u, refusal{cause: ie.Cause5GMM_PLMNNotAllowed})
	default:
		name.Emergency = u.emergencyOnly
		e.awaitCore(u)
		e.attach(u, name)
	}
}

// attach begins the core's part of a registration.
func (e *registrar) attach(u *ue, who proxy.Identity) {
	u.registration.identity = who
	e.setPhone(u, e.proxy.Register(e.now, who, u.cell))
}

func (e *registrar) awaitCore(u *ue) { e.awaitCoreFor(u, coreWait) }

func (e *registrar) awaitCoreFor(u *ue, wait time.Duration) {
	u.procedure = awaitingCore
	e.touch(u)
	e.after(&u.timer, wait, func() { e.reject(u, tryLater) })
}

// keyed starts Security Mode Control with the key that the core has given (TS 24.501 5.4.2).
func (e *registrar) keyed(u *ue, kamf [32]byte) {
	if u.registration == nil || u.registration.keyed && !u.registration.rekeying {
		return
	}
	u.registration.keyed, u.registration.secured, u.registration.rekeying = true, false, false
	if u.roamer {
		kamf = u.registration.visit.kamf
	}
	u.security.setKey(kamf)
	e.secure(u)
}

func (e *registrar) secure(u *ue) {
	command := u.securityModeCommand()
	command.Additional5GSecInfo = &ie.Additional5GSecInfo{RINMR: true}
	ask := func() {
		e.transport(u.conn, e.sealedAs(u, nas.SecHdrTypeIntegrityProtectedWithNew5gNasSecCtx, command))
	}
	e.begin(u, securing, ask, func() { e.forget(u) })
}

func (x *context) securityModeCommand() *nas.SecModeCmd {
	replayed := new(ie.UESecCapability)
	_ = replayed.UnmarshalBinary(x.capabilities) // they were coded from such an element
	return &nas.SecModeCmd{
		SelectedNASSecAlgos:       &ie.NASSecAlgos{CipheringAlgo: ie.AlgCiphering(x.security.nea), MsgIntAlgo: ie.AlgIntegrity(x.security.nia)},
		Ngksi:                     &ie.NASKeySetId{Ksi: x.security.ksi},
		ReplayedUESecCapabilities: replayed,
	}
}

func (e *registrar) securityModeAnswered(u *ue, m nas.Message) {
	complete, ok := m.(*nas.SecModeComplete)
	if !ok {
		e.counters[AuthenticationsFailed]++
		e.forgetBecause(u, n2.AuthenticationFailure)
		return
	}
	if complete.NASMsgCntr != nil { // the whole request, of which only a part was sent in clear
		whole, _ := parseMM(complete.NASMsgCntr.Contents)
		if request, ok := whole.(*nas.RegReq); ok {
			u.sms.registers(request)
		}
	}
	u.registration.secured = true
	if !u.hasPhone {
		e.attachAgain(u)
		return
	}
	e.awaitCore(u)
	e.acceptOnceReady(u)
}

// acceptOnceReady completes a registration that has both its security and its address, whichever came last.
func (e *registrar) acceptOnceReady(u *ue) {
	if u.registration == nil || !u.registration.secured || u.address == 0 {
		return
	}
	e.endRegistration(u)
	e.enrol(u)
	e.counters[Registrations]++
	if u.emergencyOnly {
		e.counters[EmergencyRegistrations]++
	}
	if u.unauthenticated() {
		e.counters[StandInsLent]++
	}
	e.accept(u, &nas.RegAccept{}, 0)
	e.followPlan(u)
}

func (e *registrar) endRegistration(u *ue) {
	if u.registration != nil {
		e.endVisit(u.registration)
		u.registration = nil
		e.registering--
	}
}

// updateRegistration takes a Registration Request that the UE's context has verified: a periodic one, one for mobility, or
// an initial one on a connection that is secured already (TS 24.501 5.5.1.2, 5.5.1.3). The core hears nothing of it.
func (e *registrar) updateRegistration(u *ue, m *nas.RegReq) {
	initial, emergency := m.RegType5GS.Value == ie.RegType_InitialReg, m.RegType5GS.Value == ie.RegType_EmergReg
	switch {
	case emergency && (u.ending != nil || !e.topology.HasEmergency()) && !u.conn.secured:
		e.registerAfresh(u, m)
		return
	case u.ending != nil:
		e.deregistrar.tellEnding(u)
		return
	case initial && u.emergencyOnly, !u.takeCapabilities(m): // it has to prove a subscriber who is not barred, or agree on algorithms
		e.reject(u, refusal{cause: ie.Cause5GMM_UEIdCannotBeDerivedByTheNw})
		return
	}
	e.counters[RegistrationUpdates]++
	u.sms.registers(m)
	if initial || m.UpdateType5GS != nil && m.UpdateType5GS.NG_RAN_RCU { // its next gNB asks the UE again (TS 23.501 5.4.4.1)
		u.radioCapability = nil
	}
	accept := &nas.RegAccept{}
	if initial || emergency {
		u.emergencyOnly = emergency
		e.smf.dropSessions(u, session.AllNetworks)
	}
	accept.PDUSessStatus = e.smf.compareSessions(u, m.PDUSessStatus)
	accept.PDUSessReactivationResult = u.sessions.notReactivated(m.UplinkDataStatus)
	e.accept(u, accept, u.sessions.listed(m.UplinkDataStatus)|u.waiting)
}

// takeCapabilities notes those that a UE states as it registers again, for its next gNBs. It reports false if they lack an algorithm
// that its NAS keys are for.
func (x *context) takeCapabilities(m *nas.RegReq) bool {
	if m.UESecCapability == nil || x.unauthenticated() {
		return true
	}
	stated, err := m.UESecCapability.MarshalBinary()
	if err != nil || !capabilities(stated).include(x.security.nea, x.security.nia) {
		return false
	}
	x.capabilities = stated
	return true
}

// accept sends Registration Accept, with a new 5G-GUTI.
func (e *registrar) accept(u *ue, m *nas.RegAccept, activate session.Networks) {
	const access3GPP = 1
	n := &e.network
	e.rename(u)
	m.RegResult5GS = &ie.RegResult5GS{Value: access3GPP, SMSAllowed: u.sms.allowed}
	e.offerServices(u, m)
	m.GUTI5G = n.guti(u.tmsi)
	m.TAIList = new(ie.TrackingAreaIdList5GS)
	for _, tai := range n.trackingAreas(u.conn.gnb) {
		m.TAIList.TAI = append(m.TAIList.TAI, ie.TrackingAreaId5GS{PlmnId: n.plmn, TAC: fmt.Sprintf("%06x", tai.TAC)})
	}
	m.AllowedNSSAI = &ie.NSSAI{SNSSAIs: []ie.SNSSAI{n.nasSlice}}
	m.T3512Value = &ie.GPRSTimer3{Unit: ie.TimerIncIn_1Hour, Value: uint8(periodicUpdate / time.Hour)}
	send := func() {
		e.deliver(u, withAreas{m}, activate)
		activate = 0
	}
	e.begin(u, accepting, send, func() { e.resume(u) })
}

// withAreas is an accept that may list several tracking areas. The library writes each with its PLMN, and yet marks the list
// as of a type that has the PLMN once (TS 24.501 9.11.3.9).
type withAreas struct{ *nas.RegAccept }

// MarshalBinary implements nas.Message.
func (m withAreas) MarshalBinary() ([]byte, error) {
	b, err := m.RegAccept.MarshalBinary()
	if err != nil || len(m.TAIList.TAI) == 1 {
		return b, err
	}
	list, err := m.TAIList.MarshalBinary()
	b[bytes.Index(b, list)] = ie.Set2Bits76(list[0], ie.ConstDiffPlmnId)
	return b, err
}

func (n *network) guti(tmsi n2.TMSI) *ie.MobileId5GS {
	id := &ie.MobileId5GS{
		TypeOfId: ie.IdType_5GS_GUTI, AllOneBits: 0xf, PlmnId: n.plmn,
		AMFRegionID: n.guami.Region, AMFSetID: n.guami.Set, AMFPointer: n.guami.Pointer,
	}
	binary.BigEndian.PutUint32(id.TMSI5G[:], uint32(tmsi))
	return id
}

// nameTaken takes the answer to a procedure that gave the UE a new 5G-GUTI.
func (e *registrar) nameTaken(u *ue, p procedure) {
	if u.procedure != p {
		return
	}
	e.confirmName(u)
	e.finish(u)
	e.settled(u.conn)
	e.resume(u)
}

// needsNoConnection reports whether the network has nothing for a UE that has only updated its registration. That UE waits to be
// released, and after 10 s leaves without a word (T3540, TS 24.501 5.3.1.3).
func (e *registrar) needsNoConnection(u *ue) bool {
	hasSMS := u.sms.open || u.sms.allowed && u.hasPhone && e.proxy.NextLetter(u.phone) != nil
	return u.procedure == noProcedure && u.conn.tunnels.open() == 0 && u.waiting == 0 && !hasSMS && !u.inHandover()
}

// refusal is why a registration is rejected.
type refusal struct {
	cause   uint8
	backOff bool // the UE is told to wait, for a time drawn at random so that a crowd comes back spread out (T3346)
}

var tryLater = refusal{cause: ie.Cause5GMM_Congestion, backOff: true}

// reject ends a registration, unless it is for an emergency and can go on without authentication.
func (e *registrar) reject(u *ue, why refusal) {
	if e.lendStandIn(u) {
		return
	}
	if u.registration != nil && !u.registration.keyed {
		// A UE takes 15 to 30 minutes for a T3346 that is not protected. With none it tries again after T3511, 10 s (TS 24.501 5.5.1.2.5, 5.5.1.2.7).
		why.backOff = false
	}
	e.say(u, e.rejection(why))
	e.forget(u)
}

func (e *registrar) rejection(why refusal) *nas.RegRej {
	const leastBackOff, backOffs = 2, 14 // in units of 2 s
	m := &nas.RegRej{Cause5GMM: mmCause(why.cause)}
	if why.backOff {
		m.T3346Value = &ie.GPRSTimer2{Value: uint8(leastBackOff + e.random()%backOffs)}
	}
	e.counters[RegistrationsRejected]++
	return m
}
