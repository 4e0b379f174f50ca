package nr

import (
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/protocol/aka"
)

// hear takes a NAS message from the network.
func (u *UE) hear(pdu []byte) {
	if u.IgnoresNAS {
		return
	}
	header := nas.GetSecHdrType(pdu)
	if header == nas.SecHdrTypeIntegrityProtectedWithNew5gNasSecCtx {
		u.takeContext(pdu)
		return
	}
	m, err := nas.Parse(pdu, u.keys)
	if err != nil {
		u.network.fault("%v: NAS message %x: %w", u.IMSI, pdu, err)
		return
	}
	if header == nas.SecHdrTypePlainNas && (u.secured || !mayBePlain(m)) {
		u.network.fault("%v: %v is not protected", u.IMSI, m.MsgType())
		return
	}
	u.secured = u.secured || header != nas.SecHdrTypePlainNas
	switch m := m.(type) {
	case *nas.IdReq:
		u.say(&nas.IdRsp{MobileId: u.identity()})
	case *nas.AuthReq:
		u.askSIM(m)
	case *nas.AuthRej:
		u.AuthRejected = true
		u.refused(ie.Cause5GMM_IllegalUE, nil)
	case *nas.RegRej:
		u.refused(m.Cause5GMM.Value, m.T3346Value)
	case *nas.SvcRej:
		u.refused(m.Cause5GMM.Value, m.T3346Value)
	case *nas.RegAccept:
		u.Registrations++
		u.VoiceOffered = m.NwFeatureSupport5GS != nil && m.NwFeatureSupport5GS.IMSVoPS3GPP
		u.EmergencyOffered, u.EmergencyOnly = m.NwFeatureSupport5GS != nil && m.NwFeatureSupport5GS.EMC != 0, m.RegResult5GS.EmergRegistered
		u.Areas = m.TAIList.TAI
		u.rename(m.GUTI5G)
		u.say(&nas.RegComplete{})
		u.accepted(m.PDUSessStatus)
	case *nas.SvcAccept:
		u.accepted(m.PDUSessStatus)
		if u.answering {
			u.report(PageAnswered)
		}
	case *nas.CfgUpdateCmd:
		u.rename(m.GUTI5G)
		u.say(&nas.CfgUpdateComplete{})
	case *nas.DeregReqUETerm:
		u.say(&nas.DeregAcceptUETerm{})
		u.dismissed(m)
	case *nas.Status5GMM:
		u.MMCause = m.Cause5GMM.Value
	case *nas.DLNASTransport:
		if m.Cause5GMM != nil { // its own message has come back
			u.MMCause = m.Cause5GMM.Value
		}
		if m.PayloadCntrType.Value == ie.PayloadCntrType_SMS {
			u.hearSMS(m.PayloadCntr.Contents)
		} else {
			u.hearSession(m.PayloadCntr.Contents)
		}
	}
}

// mayBePlain reports whether a UE takes m with no protection (TS 24.501 4.4.4.2).
func mayBePlain(m nas.Message) bool {
	switch m.(type) {
	case *nas.IdReq, *nas.AuthReq, *nas.AuthRej, *nas.RegRej, *nas.SvcRej, *nas.DeregAcceptUEOrig:
		return true
	}
	return false
}

// askSIM answers a challenge in its turn, unless its connection has ended by then.
func (u *UE) askSIM(m *nas.AuthReq) {
	if u.SIMTakes == 0 {
		u.authenticate(m)
		return
	}
	u.atSIM++
	askedOn := u.rrc
	u.network.Clock.After(time.Duration(u.atSIM)*u.SIMTakes, func() {
		u.atSIM--
		if u.rrc == askedOn {
			u.authenticate(m)
		}
	})
}

func (u *UE) authenticate(m *nas.AuthReq) {
	if m.Ngksi.Ksi == u.ksi || u.KeepsPartialContext && u.offered != nil && m.Ngksi.Ksi == u.offeredKSI {
		u.say(&nas.AuthFailure{Cause5GMM: &ie.Cause5GMM{Value: ie.Cause5GMM_NgksiAlreadyInUse}})
		return
	}
	name := u.network.servingName()
	r := aka.Respond(u.Keys, u.SQN, [16]byte(m.AuthParamRAND5GAuthChlg.Rand), [16]byte(m.AuthParamAUTN5GAuthChlg.Autn), name)
	u.SQN = r.SQN
	switch r.Outcome {
	case aka.Accepted:
		kseaf := derive(r.KAUSF[:], 0x6c, []byte(name))
		u.offered = derive(kseaf, 0x6d, []byte(u.IMSI.String()), m.ABBA.Abba)
		u.offeredKSI = m.Ngksi.Ksi
		answer := &nas.AuthRsp{AuthRspParam: &ie.AuthRspParam{Res: r.RESStar[:]}}
		if u.DropsKeysAtAChallenge {
			u.kamf = u.offered
			u.SendNAS(u.network.must(answer.MarshalBinary()))
			return
		}
		u.say(answer)
	case aka.SyncFailure:
		u.say(&nas.AuthFailure{Cause5GMM: &ie.Cause5GMM{Value: ie.Cause5GMM_SynchFailure}, AuthFailureParam: &ie.AuthFailureParam{Value: r.AUTS[:]}})
	default:
		u.say(&nas.AuthFailure{Cause5GMM: &ie.Cause5GMM{Value: ie.Cause5GMM_MACFailure}})
	}
}

// takeContext takes Security Mode Command (TS 24.501 5.4.2.3).
func (u *UE) takeContext(pdu []byte) {
	unchecked, _ := nas.Parse(pdu, nil) // it names the algorithms with which it is checked below
	m, ok := unchecked.(*nas.SecModeCmd)
	unauthenticated := ok && u.makeUpEmergencyKey(m)
	if !ok || u.offered == nil {
		u.network.fault("%v: %x is no Security Mode Command after a challenge", u.IMSI, pdu)
		return
	}
	nea, nia := m.SelectedNASSecAlgos.CipheringAlgo, m.SelectedNASSecAlgos.MsgIntAlgo
	keys := nas.NewSecCtx(nas.UESide, nas.Bearer3GPP, nea, nia,
		derive(u.offered, 0x69, []byte{1}, []byte{byte(nea)})[16:], derive(u.offered, 0x69, []byte{2}, []byte{byte(nia)})[16:])
	_, err := nas.Parse(pdu, keys)
	supported := u.Algorithm == 0 || (uint8(nia) == u.Algorithm && (nea == 0 || uint8(nea) == u.Algorithm))
	if err != nil || !unauthenticated && (nia == 0 || !supported) || *m.ReplayedUESecCapabilities != *u.capabilities() {
		u.network.fault("%v: Security Mode Command for NEA%d and NIA%d is wrong: %v", u.IMSI, nea, nia, err)
		return
	}
	u.kamf, u.keys, u.ksi, u.secured, u.asCount = u.offered, keys, m.Ngksi.Ksi, true, 0
	complete := &nas.SecModeComplete{NASMsgCntr: &ie.NASMsgCntr{Contents: u.network.must(u.request.MarshalBinary())}}
	u.SendNAS(u.network.must(nas.Marshal(complete, keys, nas.SecHdrTypeIntegrityProtectedAndCipheredWithNew5gNasSecCtx)))
}

func (u *UE) accepted(sessions *ie.PDUSessStatus) {
	u.state = registered
	u.attempt++
	for _, s := range u.all() {
		s.asking = false
		if sessions != nil && !sessions.PSI[s.id] {
			s.lose()
		}
	}
	if u.hasUnsent() {
		u.retry(reconnectWait, func() {
			if u.hasUnsent() { // they came after it had asked, or it asked only to register
				u.wake(ie.SvcType_Data)
			}
		})
	}
	u.askForSession()
	u.report(Accepted)
}

// refused takes a rejection (TS 24.501 5.5.1.2.5, 5.6.1.5).
func (u *UE) refused(cause uint8, backOff *ie.GPRSTimer2) {
	u.MMCause, u.state, u.rrc = cause, deregistered, nil
	u.loseSessions()
	u.rename(nil)
	u.keys, u.ksi = nil, noKeySet
	again := func() { u.register(ie.RegType_InitialReg) }
	switch {
	case cause == ie.Cause5GMM_UEIdCannotBeDerivedByTheNw:
		u.retry(0, again)
	case cause == ie.Cause5GMM_Congestion && backOff != nil:
		wait := 2 * time.Second * time.Duration(backOff.Value)
		if !u.secured && u.DistrustsPlainBackOff {
			wait = plainBackOff
		}
		u.retry(wait, again)
	case cause == ie.Cause5GMM_Congestion:
		u.retry(abnormalWait, again)
	default:
		u.on = false // its SIM counts as invalid until it is switched on again
	}
	u.report(Rejected)
}

// dismissed takes the network's Deregistration Request (TS 24.501 5.5.2.3.2).
func (u *UE) dismissed(m *nas.DeregReqUETerm) {
	u.state, u.on = deregistered, m.DeregType.ReregRequired
	u.loseSessions()
	u.MMCause = 0
	if m.Cause5GMM != nil {
		u.MMCause = m.Cause5GMM.Value
	}
	u.retry(time.Second, func() {
		u.rrc = nil
		u.register(ie.RegType_InitialReg)
	})
	u.report(Dismissed)
}
