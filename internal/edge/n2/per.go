package n2

import (
	"encoding/binary"
	mathbits "math/bits"

	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// The messages that an edge sends by the thousand are written here and in permoves.go, straight into aligned PER (ITU-T X.691), at a
// tenth of the library's cost. A test holds each to the library's bytes.

// per is an encoding that is being written.
type per struct {
	b     []byte
	spare uint // the bits of the last octet that are not yet used
}

func (p *per) bits(v uint64, n uint) {
	for n > 0 {
		if p.spare == 0 {
			p.b, p.spare = append(p.b, 0), 8
		}
		step := min(n, p.spare)
		n, p.spare = n-step, p.spare-step
		p.b[len(p.b)-1] |= byte(v>>n&(1<<step-1)) << p.spare
	}
}

// octets begins at the next whole octet.
func (p *per) octets(b ...byte) { p.b, p.spare = append(p.b, b...), 0 }

// sequence begins an extensible SEQUENCE with some optional fields, of which only the first may be present.
func (p *per) sequence(optional uint, hasFirst bool) {
	var present uint64
	if hasFirst {
		present = 1 << (optional - 1)
	}
	p.bits(present, 1+optional)
}

// whole writes an INTEGER whose range needs over two octets. Their number comes first, in lengthBits (11.5.7.4).
func (p *per) whole(v uint64, lengthBits uint) {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], v)
	n := max((mathbits.Len64(v)+7)/8, 1)
	p.bits(uint64(n-1), lengthBits)
	p.octets(word[8-n:]...)
}

const fragmentUnit = 16 << 10

// sized writes an OCTET STRING of any size, or an open type (11.9.3).
func (p *per) sized(b []byte) {
	for len(b) >= fragmentUnit {
		units := min(len(b)/fragmentUnit, 4)
		p.octets(0xc0 | byte(units))
		p.octets(b[:units*fragmentUnit]...)
		b = b[units*fragmentUnit:]
	}
	if len(b) >= 0x80 {
		p.octets(0x80 | byte(len(b)>>8))
	}
	p.octets(byte(len(b)))
	p.octets(b...)
}

// enclosed is sized, for what write writes.
func (p *per) enclosed(write func()) {
	p.octets(0)
	start := len(p.b)
	write()
	content := p.b[start:]
	switch n := len(content); {
	case n < 0x80:
		p.b[start-1], p.spare = byte(n), 0
	case n < fragmentUnit:
		p.octets(0)
		copy(p.b[start+1:], content)
		p.b[start-1], p.b[start] = 0x80|byte(n>>8), byte(n)
	default:
		p.b = p.b[: start-1 : start-1] // so that content is not written over
		p.sized(content)
	}
}

// container is the information elements of a message or a transfer, while they are written. It is the offset of their number.
type container int

func (p *per) container() container {
	p.octets(0, 0, 0)
	return container(len(p.b) - 1)
}

const reject, ignore = byte(ie.CriticalityReject) << 6, byte(ie.CriticalityIgnore) << 6

func (p *per) element(in container, id int64, criticality byte, write func()) {
	p.b[in]++
	p.octets(byte(id>>8), byte(id), criticality)
	p.enclosed(write)
}

// The first octet of a message.
const initiating, successful = 0, 0x20

func (p *per) message(kind byte, procedure int64, criticality byte, elements func(container)) {
	p.octets(kind, byte(procedure), criticality)
	p.enclosed(func() { elements(p.container()) })
}

func (p *per) ids(in container, ids IDs) {
	p.element(in, ie.ProtocolIEIDAMFUENGAPID, reject, func() { p.whole(uint64(ids.AMF), 3) })
	p.element(in, ie.ProtocolIEIDRANUENGAPID, reject, func() { p.whole(uint64(ids.RAN), 2) })
}

// request writes an initiating message about a connection. rest writes the elements that follow the two IDs.
func (p *per) request(procedure int64, criticality byte, ids IDs, rest func(container)) {
	p.message(initiating, procedure, criticality, func(in container) {
		p.ids(in, ids)
		rest(in)
	})
}

// optional writes an element that is an OCTET STRING, unless that is empty.
func (p *per) optional(in container, id int64, criticality byte, b []byte) {
	if len(b) > 0 {
		p.element(in, id, criticality, func() { p.sized(b) })
	}
}

// encodeDirectly returns nil for a message that is left to the library, or that NGAP cannot carry.
func encodeDirectly(m Message) []byte {
	var p per
	switch m := m.(type) {
	case *DownlinkNASTransport:
		p.b = make([]byte, 0, 48+len(m.NAS))
		p.request(ngap.ProcedureCodeDownlinkNASTransport, ignore, m.IDs, func(in container) { p.optional(in, ie.ProtocolIEIDNASPDU, reject, m.NAS) })
	case *DownlinkRANStatusTransfer: // its container goes on as it came
		p.b = make([]byte, 0, 48+len(m.Container))
		p.request(ngap.ProcedureCodeDownlinkRANStatusTransfer, ignore, m.IDs, func(in container) {
			p.element(in, ie.ProtocolIEIDRANStatusTransferTransparentContainer, reject, func() { p.octets(m.Container...) })
		})
	case *InitialContextSetupRequest:
		p.b = make([]byte, 0, 256+len(m.NAS)+len(m.RadioCapability))
		p.request(ngap.ProcedureCodeInitialContextSetup, reject, m.IDs, func(in container) { p.contextSetup(in, m) })
	case *PDUSessionResourceSetupRequest:
		p.b = make([]byte, 0, 160+len(m.NAS))
		p.request(ngap.ProcedureCodePDUSessionResourceSetup, reject, m.IDs, func(in container) {
			p.element(in, ie.ProtocolIEIDPDUSessionResourceSetupListSUReq, reject, func() { p.sessions(m.NAS, m.Session) })
			p.ueRate(in, ignore)
		})
	case *PDUSessionResourceModifyRequest:
		p.b = make([]byte, 0, 112+len(m.NAS))
		p.modifyRequest(m)
	case *UEContextReleaseCommand:
		p.b = make([]byte, 0, 32)
		p.releaseCommand(m)
	case *Paging:
		if len(m.TAIs) > 0 && len(m.TAIs) <= mostPagedAreas {
			p.b = make([]byte, 0, 48)
			p.paging(m)
		}
	case *HandoverRequest:
		if len(m.Sessions) > 0 {
			p.b = make([]byte, 0, 320+len(m.Container))
			p.handoverRequest(m)
		}
	case *HandoverCommand:
		p.b = make([]byte, 0, 96+len(m.Container))
		p.handoverCommand(m)
	}
	return p.b
}

func (p *per) contextSetup(in container, m *InitialContextSetupRequest) {
	if len(m.Sessions) > 0 {
		p.ueRate(in, reject)
	}
	p.guami(in, m.GUAMI)
	if len(m.Sessions) > 0 {
		p.element(in, ie.ProtocolIEIDPDUSessionResourceSetupListCxtReq, reject, func() { p.sessions(nil, m.Sessions...) })
	}
	p.allowedSlice(in, m.Slice)
	p.algorithms(in, m.Algorithms)
	p.element(in, ie.ProtocolIEIDSecurityKey, reject, func() { p.octets(m.KgNB[:]...) })
	p.optional(in, ie.ProtocolIEIDUERadioCapability, ignore, m.RadioCapability)
	p.optional(in, ie.ProtocolIEIDNASPDU, ignore, m.NAS)
	p.cellChanges(in)
}

// Below, a width of 1+n is a field of n bits behind its extension bit.

func (p *per) ueRate(in container, criticality byte) {
	p.element(in, ie.ProtocolIEIDUEAggregateMaximumBitRate, criticality, func() { p.rates(1, MaxBitsPerS, MaxBitsPerS) })
}

func (p *per) guami(in container, g GUAMI) {
	p.element(in, ie.ProtocolIEIDGUAMI, reject, func() {
		p.sequence(1, false)
		p.octets(g.PLMN[:]...)
		p.bits(uint64(g.Region), 8)
		p.bits(uint64(g.Set), 10)
		p.bits(uint64(g.Pointer), 6)
	})
}

func (p *per) allowedSlice(in container, s Slice) {
	p.element(in, ie.ProtocolIEIDAllowedNSSAI, reject, func() {
		p.bits(0, 3) // one item
		p.sequence(1, false)
		p.slice(s)
	})
}

func (p *per) algorithms(in container, a Algorithms) {
	p.element(in, ie.ProtocolIEIDUESecurityCapabilities, reject, func() {
		p.sequence(1, false)
		for _, algorithms := range [...]uint16{a.NEA, a.NIA, a.EEA, a.EIA} {
			p.bits(uint64(algorithms), 1+16)
		}
	})
}

// cellChanges asks a gNB to report each change of a UE's cell (9.3.1.65). In a message that makes the UE's context, it does the
// work of Location Reporting Control (8.3.1.2, 8.4.2.2). An Xn handover passes it on.
func (p *per) cellChanges(in container) {
	p.element(in, ie.ProtocolIEIDLocationReportingRequestType, ignore, func() {
		p.sequence(3, false)
		p.bits(uint64(ie.EventTypePresentChangeOfServeCell), 1+3)
		p.bits(0, 1) // the one report area, behind its extension bit
	})
}

func (p *per) tunnel(t Tunnel) {
	p.bits(0, 1) // a GTP tunnel
	p.sequence(1, false)
	p.bits(uint64(t.Addr.BitLen()-1), 1+8)
	p.octets(t.Addr.AsSlice()...)
	p.bits(uint64(t.TEID), 32)
}

// flows writes a list whose items begin with a QFI, unless it is empty.
func (p *per) flows(list []QFI, optional uint, hasFirst bool, rest func(QFI)) {
	if len(list) > 0 {
		p.bits(uint64(len(list)-1), 6)
	}
	for _, q := range list {
		p.sequence(optional, hasFirst)
		p.bits(uint64(q), 1+6)
		rest(q)
	}
}

// rates writes a SEQUENCE of bit rates (9.3.1.4).
func (p *per) rates(optional uint, bitsPerS ...uint64) {
	p.sequence(optional, false)
	for _, rate := range bitsPerS {
		p.whole(rate, 1+3)
	}
}

func (p *per) slice(s Slice) {
	p.sequence(2, len(s.SD) > 0)
	p.bits(uint64(s.SST), 8)
	if len(s.SD) > 0 {
		p.octets(s.SD...)
	}
}

// sessions also serves for Handover Request, whose items have one optional field less, but the same first octet.
func (p *per) sessions(nas []byte, sessions ...SessionSetup) {
	p.octets(byte(len(sessions) - 1))
	for _, s := range sessions {
		p.sequence(2, len(nas) > 0)
		p.octets(byte(s.ID))
		if len(nas) > 0 {
			p.sized(nas)
		}
		p.slice(s.Slice)
		p.enclosed(func() { p.setupTransfer(s) })
	}
}

// setupTransfer writes a PDU Session Resource Setup Request Transfer (9.3.4.1).
func (p *per) setupTransfer(s SessionSetup) {
	in := p.container()
	p.element(in, ie.ProtocolIEIDPDUSessionAggregateMaximumBitRate, reject, func() { p.rates(1, s.BitsPerS, s.BitsPerS) })
	p.element(in, ie.ProtocolIEIDULNGUUPTNLInformation, reject, func() { p.tunnel(s.Uplink) })
	p.element(in, ie.ProtocolIEIDPDUSessionType, reject, func() { p.bits(uint64(ie.PDUSessionTypePresentIpv4), 1+3) })
	p.element(in, ie.ProtocolIEIDQosFlowSetupRequestList, reject, func() { p.flows(s.Flows.list(), 2, false, func(q QFI) { p.parameters(q, s.QoS) }) })
}

// parameters writes a flow's QoS (9.3.1.12).
func (p *per) parameters(q QFI, qos QoS) {
	arp := retentionOf(qos.Emergency)
	p.sequence(4, q == VoiceFlow)
	p.bits(0, 2) // a standard 5QI
	p.sequence(4, false)
	p.bits(0, 1)
	p.octets(qos.FiveQI(q))
	p.sequence(1, false)
	p.bits(uint64(arp.level-1), 4)
	p.bits(uint64(arp.preempts), 1+1)
	p.bits(uint64(arp.preemptable), 1+1)
	if q == VoiceFlow {
		p.rates(4, MaxVoiceBitsPerS, MaxVoiceBitsPerS, VoiceBitsPerS, VoiceBitsPerS)
	}
}
