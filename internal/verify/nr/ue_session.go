package nr

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"
)

// The IDs of a UE's PDU sessions.
const usualSessionID, emergencySessionID, imsSessionID = 1, 2, 3

// PDUSession is one of a UE's, as the network has last told it.
type PDUSession struct {
	Address      netip.Addr // valid while the UE has the session
	DNS, PCSCF   netip.Addr
	MTU          uint16
	BitsPerS     uint64
	FiveQI       uint8 // of its default flow
	HasVoiceFlow bool
	// VoiceTo has the far ends whose RTP and RTCP it sends on that flow. With none it sends what is marked.
	VoiceTo  []netip.AddrPort
	Priority int64 // its bearer's ARP level
	SMCause  uint8
	// Sessions counts how often it has been established, and Packets those that have come on its bearer.
	Sessions, Packets int

	id     uint8
	asking bool     // for it
	asked  int      // how often the UE has
	unsent [][]byte // uplink that waits for a radio bearer
}

func (s *PDUSession) lose() {
	s.Address, s.HasVoiceFlow, s.asking, s.unsent = netip.Addr{}, false, false, nil
}

func (s *PDUSession) flowOf(packet []byte) uint8 {
	if !s.HasVoiceFlow || len(packet) < 24 || packet[9] != 17 {
		return defaultFlow
	}
	filtered := func(far netip.AddrPort) bool {
		return far.Addr().As4() == [4]byte(packet[16:]) && binary.BigEndian.Uint16(packet[22:])-far.Port() <= 1
	}
	if len(s.VoiceTo) == 0 && packet[1]>>2 == 46 || slices.ContainsFunc(s.VoiceTo, filtered) {
		return voiceFlow
	}
	return defaultFlow
}

// takeRule takes a change of the voice flow's QoS rule.
func (s *PDUSession) takeRule(rule *ie.QosRule) {
	s.VoiceTo = nil
	for _, filter := range rule.PktFilterList {
		address, _, _ := strings.Cut(filter.Contents.RemoteAddr, "/")
		port, _, _ := strings.Cut(filter.Contents.RemotePortRange, "-")
		if far, err := netip.ParseAddrPort(address + ":" + port); err == nil {
			s.VoiceTo = append(s.VoiceTo, far)
		}
	}
}

func (u *UE) all() [3]*PDUSession { return [...]*PDUSession{&u.PDUSession, &u.IMS, &u.Data} }

// session returns the one that has an ID, or nil.
func (u *UE) session(id uint8) *PDUSession {
	for _, s := range u.all() {
		if s.id == id && id != 0 {
			return s
		}
	}
	return nil
}

// list returns the sessions that the UE has, and that pass a test, as NAS lists them.
func (u *UE) list(test func(*PDUSession) bool) (list ie.Psi) {
	for _, s := range u.all() {
		list.PSI[s.id] = s.Address.IsValid() && test(s)
	}
	return list
}

func (u *UE) sessions() ie.Psi { return u.list(func(*PDUSession) bool { return true }) }

func (u *UE) withUplink() ie.Psi {
	return u.list(func(s *PDUSession) bool { return len(s.unsent) > 0 })
}

func (u *UE) hasUnsent() bool { return u.withUplink() != ie.Psi{} }

func (u *UE) isAsking() bool { return u.asking || u.IMS.asking }

func (u *UE) loseSessions() {
	for _, s := range u.all() {
		s.lose()
	}
}

// Serving reports whether it can send packets at once, on the session that it uses.
func (u *UE) Serving() bool { return u.ServingOn(&u.PDUSession) }

// ServingOn is Serving for any of its sessions.
func (u *UE) ServingOn(s *PDUSession) bool {
	if !s.Address.IsValid() || u.rrc == nil {
		return false
	}
	b := u.rrc.bearerOf(int64(s.id))
	return b != nil && b.known
}

func (u *UE) servingAny() bool { return u.Serving() || u.ServingOn(&u.IMS) || u.ServingOn(&u.Data) }

// Send sends an IP packet on the session that it uses.
func (u *UE) Send(packet []byte) { u.SendOn(&u.PDUSession, packet) }

// SendOn sends one on any of its sessions. If that has no bearer, the UE keeps the packet, and asks for service.
func (u *UE) SendOn(s *PDUSession, packet []byte) {
	switch {
	case u.ServingOn(s):
		u.rrc.bearerOf(int64(s.id)).sendPacket(packet, s.flowOf(packet))
	case s.Address.IsValid():
		s.unsent = append(s.unsent[max(len(s.unsent)+1-maxUnsent, 0):], bytes.Clone(packet))
		u.wake(ie.SvcType_Data)
	}
}

func (u *UE) flush() {
	for _, s := range u.all() {
		if !u.ServingOn(s) {
			continue
		}
		unsent := s.unsent
		s.unsent = nil
		for _, packet := range unsent {
			u.SendOn(s, packet)
		}
	}
}

func (u *UE) saySession(id uint8, m nas.Message, request *ie.ReqType) {
	outer := &nas.ULNASTransport{
		PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_N1SMInfo},
		PayloadCntr:     &ie.PayloadCntr{Pct: ie.PayloadCntrType_N1SMInfo, Contents: u.network.must(m.MarshalBinary())},
		PDUSessID:       &ie.PDUSessId2{Value: id}, ReqType: request,
	}
	switch {
	case request == nil:
	case id == imsSessionID:
		outer.DNN = &ie.DNN{Value: "ims"}
	case u.DNN != "":
		outer.DNN = &ie.DNN{Value: u.DNN}
	}
	u.say(outer)
}

// askForSession asks for each that the UE wants and lacks.
func (u *UE) askForSession() {
	u.askFor(&u.PDUSession)
	if u.WantsIMS && !u.EmergencyOnly {
		u.askFor(&u.IMS)
	}
}

func (u *UE) askFor(s *PDUSession) {
	if s.Address.IsValid() || s.asking || u.state != registered {
		return
	}
	if u.rrc == nil {
		u.wake(ie.SvcType_Signalling)
		return
	}
	s.asking = true
	s.asked++
	asked := s.asked
	u.network.Clock.After(retryWait, func() {
		if s.asking && s.asked == asked {
			s.asking = false
			u.askFor(s)
		}
	})
	kind := ie.ReqType_InitialReq
	if s.id == emergencySessionID {
		kind = ie.ReqType_InitialEmergReq
	}
	u.saySession(s.id, &nas.PDUSessEstReq{
		PDUSessId: s.id, PTI: 1, PDUSessType: &ie.PDUSessType{Value: ie.PDUSessType_IPv4},
		IntegrityProtectionMaxDataRate: &ie.IntegrityProtectionMaxDataRate{Uplink: 0xff, Downlink: 0xff},
		ExtendedProtCfgOpts:            &ie.ExtendedProtCfgOpts{FromMs: &ie.ExtCfgOptFromMs{DNSV4Req: true, IPv4LinkMTUReq: true}},
	}, &ie.ReqType{Value: kind})
}

// AskForSessionAgain has a connected UE repeat its request for a PDU session, as when T3580 has run out.
func (u *UE) AskForSessionAgain() {
	u.Address, u.asking = netip.Addr{}, false
	u.askForSession()
}

// ReleaseSession has a connected UE give up the PDU session that it uses.
func (u *UE) ReleaseSession() { u.Release(&u.PDUSession) }

// Release has it give up any.
func (u *UE) Release(s *PDUSession) {
	u.saySession(s.id, &nas.PDUSessRelReq{PDUSessId: s.id, PTI: 2}, nil)
}

func (u *UE) hearSession(b []byte) {
	inner, err := nas.ParseGSM(b)
	if err != nil {
		u.network.fault("%v: 5GSM message %x: %w", u.IMSI, b, err)
		return
	}
	id := b[1]
	s := u.session(id)
	if u.OnSessionMessage != nil {
		u.OnSessionMessage(inner, b)
	}
	if s == nil {
		s = &PDUSession{} // one that it has given up, or that a test has made up
		defer func() { u.SMCause = cmp.Or(s.SMCause, u.SMCause) }()
	}
	switch m := inner.(type) {
	case *nas.PDUSessEstAccept:
		s.Sessions++
		s.asking, s.BitsPerS, s.FiveQI = false, bitsPerS(m.SessAMBR), m.AuthoQosFlowDescs.Descs[0].FiveQI
		s.Address, _ = netip.AddrFromSlice(m.PDUAddr.IPv4)
		if options := m.ExtendedProtCfgOpts; options != nil {
			s.MTU = options.FromNw.IPv4LinkMTU
			s.DNS, _ = netip.AddrFromSlice(options.FromNw.DNSIPv4Addr)
			s.PCSCF, _ = netip.AddrFromSlice(options.FromNw.P_CSCF_IPv4Addr)
		}
		u.reportOf(s, SessionAccepted)
	case *nas.PDUSessEstRej:
		u.sessionEnded(s, m.Cause5GSM, m.BackoffTimerValue)
	case *nas.PDUSessRelCmd:
		u.saySession(id, &nas.PDUSessRelComplete{PDUSessId: id, PTI: m.PTI}, nil)
		if s.id == id {
			u.sessionEnded(s, m.Cause5GSM, m.BackoffTimerValue)
		}
	case *nas.PDUSessModCmd:
		s.BitsPerS = bitsPerS(m.SessAMBR)
		if m.AuthoQosRules != nil {
			s.takeRule(&m.AuthoQosRules.Rules[0])
		}
		if m.AuthoQosFlowDescs != nil {
			flow := m.AuthoQosFlowDescs.Descs[0]
			s.HasVoiceFlow = flow.OpCode == ie.QFD_Create && flow.FiveQI == 1
		}
		u.saySession(id, &nas.PDUSessModComplete{PDUSessId: id, PTI: m.PTI}, nil)
	case *nas.Status5GSM:
		s.SMCause = m.Cause5GSM.Value
	}
}

// reportOf reports an event only if it is of the session that the UE uses.
func (u *UE) reportOf(s *PDUSession, e Event) {
	if s == &u.PDUSession {
		u.report(e)
	}
}

// sessionEnded takes a session's rejection or release. The UE asks again only if it is told to, or told when.
func (u *UE) sessionEnded(s *PDUSession, cause *ie.Cause5GSM, backOff *ie.GPRSTimer3) {
	s.SMCause = cause.Value
	s.lose()
	switch {
	case backOff != nil && backOff.Unit == ie.TimerIncIn_2Seconds:
		u.network.Clock.After(2*time.Second*time.Duration(backOff.Value), u.askForSession)
	case cause.Value == ie.Cause5GSM_ReactivationReq:
		u.askForSession()
	}
	u.reportOf(s, SessionDenied)
}

func bitsPerS(rate *ie.SessAMBR) uint64 {
	step := uint64(rate.UnitDownlink - ie.Rate_1Kbps) // 1, 4, 16, 64 and 256 of each prefix (TS 24.501 9.11.4.14)
	unit := uint64(1000) << (2 * (step % 5))
	for range step / 5 {
		unit *= 1000
	}
	return unit * uint64(rate.ValueDownlink)
}
