package nr

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/model/session"
	"baton/internal/protocol/aka"
)

// UE is a standard phone. Once switched on it registers, asks for a PDU session, and keeps both for as long as it is let.
type UE struct {
	IMSI session.IMSI
	Keys aka.Keys
	SQN  uint64 // the highest that its SIM has taken
	// Algorithm is the one NIA and NEA, from 1 to 3, that it offers beside NEA0. Zero offers all.
	Algorithm uint8
	// NullScheme has it send its IMSI in clear.
	NullScheme bool
	// Issuer, unless it is nil, is the network whose SIM it has: its MCC, MNC and HomeKey.
	Issuer *Network
	// Patch is the ground that it is on. Its gNBs report that as its cell, as a satellite's do (TS 38.300 16.14.5).
	Patch session.Cell
	// Home is its routing indicator. Zero has the homes search for it.
	Home session.CoreID
	// DNN is the data network that it asks for, if any.
	DNN string
	// KeepsPartialContext has it refuse the ngKSI of the last challenge that it answered, as well as that of its keys (TS 24.501 5.4.1.3.6).
	KeepsPartialContext bool
	// CiphersAtOnce has it cipher all but a connection's first message, though the network has yet to send it a protected one.
	CiphersAtOnce bool
	// DropsKeysAtAChallenge has it answer a challenge in plain, and derive its gNBs' keys from the new K_AMF at once, as OpenAirInterface's UE does.
	DropsKeysAtAChallenge bool
	// SIMTakes is how long its SIM needs for each challenge. Further ones wait their turn.
	SIMTakes time.Duration
	// DistrustsPlainBackOff has it ignore the length of a T3346 that is not protected, as TS 24.501 5.5.1.2.5 demands.
	DistrustsPlainBackOff bool
	// FollowsOn has it ask to stay connected after a periodic registration too, though it has nothing to send.
	FollowsOn bool
	// RadioChanged has it withdraw its radio capability as it registers.
	RadioChanged bool
	// IgnoresNAS has it answer nothing, as one that only replays what it has overheard.
	IgnoresNAS bool
	// Lingers, unless it is nil, makes its N2 handovers conditional (TS 38.300 9.2.3.4). It says how long after a Handover Command the UE leaves.
	Lingers func() time.Duration
	// OnPacket is given each IP packet that it receives, and does not keep it. It may be nil.
	OnPacket func(packet []byte)
	// OnSessionMessage is given each 5GSM message that it hears, and its coding. It may be nil.
	OnSessionMessage func(m nas.Message, coded []byte)
	// OnEvent is told what happens to it. It may be nil, and must not call the UE's procedures.
	OnEvent func(Event)
	Texting

	// WantsIMS has it ask for an IMS session too.
	WantsIMS bool

	// PDUSession is the one that it uses: its data session, or its emergency session once it has dialled. Data is the former meanwhile.
	PDUSession
	IMS, Data PDUSession

	// What else the network has last told it.
	Areas        []ie.TrackingAreaId5GS
	MMCause      uint8
	AuthRejected bool
	// These are of its registration.
	VoiceOffered, EmergencyOffered, EmergencyOnly, Unauthenticated bool
	// How often each procedure has completed.
	Registrations, Pages, Handovers int

	network *Network
	cell    *GNB
	rrc     *rrc // nil while it is idle
	on      bool
	state   mmState
	attempt int // counts its requests, so that the timer of an earlier one does nothing

	guti     *ie.MobileId5GS
	ksi      uint8
	offered  []byte // K_AMF, from the last challenge until Security Mode Command
	kamf     []byte
	keys     *nas.SecCtx
	request  *nas.RegReq // the whole of its last Registration Request
	secured  bool        // the network has shown the context on this connection
	asCount  uint32      // the uplink NAS COUNT that the next K_gNB is from
	nh       []byte      // K_gNB, and then the last NH that it has derived
	ncc      int64
	lastSent []byte

	offeredKSI uint8 // the ngKSI of offered
	atSIM      int   // the challenges that it has yet to answer

	emergency bool // it wants that service
	answering bool // its last Service Request was for a page
}

type mmState int

const (
	deregistered mmState = iota
	registering
	registered
	requestingService
)

const (
	noKeySet = 7
	// retryWait stands for T3510, T3517 and T3580.
	retryWait = 15 * time.Second
	// reconnectWait stands for T3511, after a registration has lost its connection.
	reconnectWait = 200 * time.Millisecond
	// abnormalWait is T3511 itself, after a rejection that names no time. plainBackOff is the least default of T3346.
	abnormalWait = 10 * time.Second
	plainBackOff = 15 * time.Minute
	maxUnsent    = 64
)

// NewUE returns a UE that is switched off.
func (n *Network) NewUE(imsi session.IMSI, keys aka.Keys) *UE {
	return &UE{network: n, IMSI: imsi, Keys: keys, ksi: noKeySet, PDUSession: PDUSession{id: usualSessionID}, IMS: PDUSession{id: imsSessionID}}
}

// String describes the UE, for a failed test.
func (u *UE) String() string {
	return fmt.Sprintf("%v at gNB %d: on %v, state %d, connected %v, address %v, causes %d and %d", u.IMSI, u.cell.ID, u.on, u.state, u.rrc != nil, u.Address, u.MMCause, u.SMCause)
}

// Registered reports whether the UE holds itself to be registered.
func (u *UE) Registered() bool { return u.state >= registered }

// HasKeys reports whether it has taken a NAS security context.
func (u *UE) HasKeys() bool { return u.keys != nil }

// Connected reports whether it has a radio connection.
func (u *UE) Connected() bool { return u.rrc != nil }

// Settled reports whether it is registered and connected, and neither awaits an answer nor is being handed over.
func (u *UE) Settled() bool {
	return u.state == registered && !u.isAsking() && u.rrc != nil && u.rrc.move == nil
}

// Cell returns the gNB that it is at.
func (u *UE) Cell() *GNB { return u.cell }

// TMSI returns its 5G-TMSI, or zero.
func (u *UE) TMSI() uint32 {
	if u.guti == nil {
		return 0
	}
	return binary.BigEndian.Uint32(u.guti.TMSI5G[:])
}

// LastNAS returns the last NAS message that it sent, as it was on the air.
func (u *UE) LastNAS() []byte { return u.lastSent }

// SwitchOn has the UE register at a gNB.
func (u *UE) SwitchOn(g *GNB) {
	u.on = true
	u.Camp(g)
	u.register(ie.RegType_InitialReg)
}

// Camp moves a UE to a gNB with no word to anybody, as an idle one reselects. One that is connected loses its radio link.
func (u *UE) Camp(g *GNB) {
	u.settle(g)
	if u.rrc != nil {
		u.released()
	}
}

func (u *UE) settle(g *GNB) {
	if u.cell != nil {
		u.cell.unlisten(u)
	}
	u.cell = g
	g.listen(u)
}

func (u *UE) rename(guti *ie.MobileId5GS) {
	u.cell.unlisten(u)
	u.guti = guti
	u.cell.listen(u)
}

// Deregister has the UE leave the network. If it switches off, it awaits no answer. It keeps its 5G-GUTI and its keys.
func (u *UE) Deregister(switchOff bool) {
	if u.Registered() {
		u.say(&nas.DeregReqUEOrig{DeregType: &ie.DeregType{Switchoff: switchOff, AccessType: 1}, Ngksi: u.keySet(), MobileId5GS: u.guti})
	}
	u.on, u.state = false, deregistered
	u.loseSessions()
}

// LosePower switches the UE off with no word to the network. It keeps its 5G-GUTI and its keys.
func (u *UE) LosePower() {
	u.on, u.state, u.rrc = false, deregistered, nil
	u.loseSessions()
}

// StealContext gives the UE another's name and NAS keys, as an edge that has served that one knows them, but not its SIM.
func (u *UE) StealContext(of *UE, at *GNB) {
	u.Camp(at)
	u.rename(of.guti)
	u.on, u.state, u.ksi, u.kamf, u.keys = true, registered, of.ksi, of.kamf, of.keys.Clone()
}

// GUTI returns its 5G-GUTI, or nil.
func (u *UE) GUTI() *ie.MobileId5GS { return u.guti }

// Update has the UE send a periodic Registration Request, or one for mobility.
func (u *UE) Update(periodic bool) {
	if periodic {
		u.register(ie.RegType_PeriodicRegUpdating)
	} else {
		u.register(ie.RegType_MobilityRegUpdating)
	}
}

func (u *UE) keySet() *ie.NASKeySetId { return &ie.NASKeySetId{Ksi: u.ksi} }

func (u *UE) capabilities() *ie.UESecCapability {
	has := func(algorithm uint8) bool { return u.Algorithm == 0 || u.Algorithm == algorithm }
	return &ie.UESecCapability{
		Length: 2, EA05G: true, EA1_128_5G: has(1), EA2_128_5G: has(2), EA3_128_5G: has(3),
		IA1_128_5G: has(1), IA2_128_5G: has(2), IA3_128_5G: has(3),
	}
}

func (u *UE) suci() *ie.MobileId5GS {
	n := cmp.Or(u.Issuer, u.network)
	id := &ie.MobileId5GS{TypeOfId: ie.IdType_5GS_SUCI, PlmnId: ie.PlmnId{MCC: n.MCC, MNC: n.MNC}, RoutingIndDigit: [4]uint8{15, 15, 15, 15}}
	for i, digit := range []byte(strconv.Itoa(int(u.Home))) {
		id.RoutingIndDigit[i] = digit - '0'
	}
	if u.NullScheme {
		for _, digit := range []byte(u.IMSI.String()[len(n.MCC)+len(n.MNC):]) {
			id.MSINDigits[id.MSINLength] = digit - '0'
			id.MSINLength++
		}
		return id
	}
	var ephemeral [32]byte
	_, _ = u.network.Rand.Read(ephemeral[:]) // neither a seeded source nor the system's fails
	output := aka.Conceal(u.IMSI, len(n.MNC), n.HomeKey, ephemeral)
	id.ProtectionSchemeId, id.HomeNwPubKeyId = ie.ECIESSchemeProfileA, 1
	id.ECCEphPubKey, id.CipherVal, id.MACTag = output[:32], output[32:len(output)-8], output[len(output)-8:]
	return id
}

// retry calls again, after d, unless the UE has made or completed a request since.
func (u *UE) retry(d time.Duration, again func()) {
	u.attempt++
	attempt := u.attempt
	u.network.Clock.After(d, func() {
		if u.on && u.attempt == attempt {
			again()
		}
	})
}

func (u *UE) register(kind uint8) {
	u.state = registering
	initial := kind == ie.RegType_InitialReg || kind == ie.RegType_EmergReg
	if initial && u.emergency {
		kind = ie.RegType_EmergReg
	}
	if u.turnedAway(func() { u.register(kind) }) {
		return
	}
	followsOn := kind != ie.RegType_PeriodicRegUpdating || u.FollowsOn || !u.Address.IsValid() || u.hasUnsent()
	open := nas.RegReq{RegType5GS: &ie.RegType5GS{Value: kind, FOR_Pending: followsOn}, Ngksi: u.keySet(), MobileId5GS: u.guti, UESecCapability: u.capabilities()}
	if u.guti == nil {
		open.MobileId5GS = u.identity()
	}
	whole := open
	whole.ReqNSSAI = &ie.NSSAI{SNSSAIs: []ie.SNSSAI{{SST: u.network.Access.SST, SD: u.network.Access.SD}}}
	if !initial {
		whole.PDUSessStatus = &ie.PDUSessStatus{Psi: u.sessions()}
	}
	if u.OnLetter != nil || u.RadioChanged {
		whole.UpdateType5GS = &ie.UpdateType5GS{SMSRequested: u.OnLetter != nil, NG_RAN_RCU: u.RadioChanged}
	}
	u.request = &whole
	u.retry(retryWait, func() {
		u.rrc = nil
		u.register(kind)
	})
	if u.rrc != nil && u.secured {
		u.say(&whole)
		return
	}
	open.NASMsgCntr = u.container(&whole)
	u.say(&open)
}

// wake has a UE ask for a connection, or for its session's bearer (TS 24.501 5.6.1).
func (u *UE) wake(kind ie.ConstSvcType) {
	if u.state != registered || (u.rrc != nil && (u.rrc.dropped || kind != ie.SvcType_Data || u.isAsking())) {
		return
	}
	u.state, u.answering = requestingService, kind == ie.SvcType_MobileTermSvc
	name := &ie.MobileId5GS{TypeOfId: ie.IdType_5GS_TMSI, AllOneBits: 15, AMFSetID: u.guti.AMFSetID, AMFPointer: u.guti.AMFPointer, TMSI5G: u.guti.TMSI5G}
	open := nas.SvcReq{Ngksi: u.keySet(), SvcType: &ie.SvcType{Value: kind}, TMSI5GS: name}
	if u.emergency && !u.answering && !u.Address.IsValid() { // it connects to ask for that session (TS 24.501 5.6.1.2)
		open.SvcType.Value = ie.SvcType_EmergSvc
	}
	whole := open
	whole.PDUSessStatus = &ie.PDUSessStatus{Psi: u.sessions()}
	if kind == ie.SvcType_Data {
		whole.UplinkDataStatus = &ie.UplinkDataStatus{Psi: cmp.Or(u.withUplink(), u.list(func(s *PDUSession) bool { return s == &u.PDUSession }))}
	}
	again := func() {
		u.rrc, u.state = nil, registered
		u.wake(kind)
	}
	if !u.answering && u.turnedAway(again) {
		return
	}
	u.retry(retryWait, again)
	if u.rrc != nil {
		u.say(&whole)
		return
	}
	open.NASMsgCntr = u.container(&whole)
	u.say(&open)
}

// container ciphers the whole of a first message, to go inside its cleartext part (TS 24.501 4.4.6).
func (u *UE) container(whole nas.Message) *ie.NASMsgCntr {
	if u.keys == nil {
		return nil
	}
	return &ie.NASMsgCntr{Contents: u.network.must(u.keys.NASEncrypt(nas.DirectionUplink, u.network.must(whole.MarshalBinary())))}
}

// say sends a NAS message, with as much protection as the UE has. It connects first if it is idle.
func (u *UE) say(m nas.Message) {
	header := nas.SecHdrTypeIntegrityProtectedAndCiphered
	switch {
	case u.keys == nil:
		header = nas.SecHdrTypePlainNas
	case u.rrc == nil:
		header, u.asCount = nas.SecHdrTypeIntegrityProtected, u.keys.UplinkCount.Get()
	case !u.secured && !u.CiphersAtOnce:
		header = nas.SecHdrTypeIntegrityProtected
	}
	u.SendNAS(u.network.must(nas.Marshal(m, u.keys, header)))
}

// SendNAS sends any bytes as a NAS message.
func (u *UE) SendNAS(pdu []byte) {
	u.lastSent = pdu
	if u.rrc == nil {
		u.rrc, u.secured = u.cell.newRRC(u), false
	}
	u.rrc.sendNAS(pdu)
}

// SendProtected protects and sends any message.
func (u *UE) SendProtected(m nas.Message) { u.say(m) }

// released takes the end of a radio connection.
func (u *UE) released() {
	u.rrc = nil
	switch u.state {
	case requestingService:
		u.state = registered
		u.attempt++
		if !u.Address.IsValid() && !u.answering { // it had connected to ask for a session
			u.retry(reconnectWait, u.askForSession)
		}
	case registering:
		kind := u.request.RegType5GS.Value
		u.retry(reconnectWait, func() { u.register(kind) })
	}
	if u.hasUnsent() {
		u.wake(ie.SvcType_Data)
	}
}

func (u *UE) paged() {
	if u.state == registered && u.rrc == nil {
		u.Pages++
		u.wake(ie.SvcType_MobileTermSvc)
	}
}

// secureRadio checks the key that the gNB was given for a new connection (TS 33.501 A.9).
func (u *UE) secureRadio(key []byte) {
	u.nh, u.ncc = derive(u.kamf, 0x6e, binary.BigEndian.AppendUint32(nil, u.asCount), []byte{1}), 0
	if !bytes.Equal(key, u.nh) && !u.Unauthenticated {
		u.network.fault("%v: the gNB's K_gNB is not the UE's", u.IMSI)
	}
}

// followChain checks the key that a handover's target was given (TS 33.501 6.9.2.3.4).
func (u *UE) followChain(ncc int64, nh []byte) {
	for u.ncc != ncc {
		u.nh, u.ncc = derive(u.kamf, 0x6f, u.nh), (u.ncc+1)%8
	}
	if !bytes.Equal(nh, u.nh) && !u.Unauthenticated {
		u.network.fault("%v: the target gNB's NH for NCC %d is not the UE's", u.IMSI, ncc)
	}
}
