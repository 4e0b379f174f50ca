package n2

import (
	"encoding/binary"
	mathbits "math/bits"

	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// The three messages that an edge sends in every registration are written here, straight into aligned PER (ITU-T X.691), at a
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
	if len(content) < 0x80 {
		p.b[start-1], p.spare = byte(len(content)), 0
		return
	}
	p.b = p.b[: start-1 : start-1] // so that content is not written over
	p.sized(content)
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

// request writes an initiating message about a connection. rest writes the elements that follow the two IDs.
func (p *per) request(procedure int64, criticality byte, ids IDs, rest func(container)) {
	p.octets(0, byte(procedure), criticality)
	p.enclosed(func() {
		in := p.container()
		p.element(in, ie.ProtocolIEIDAMFUENGAPID, reject, func() { p.whole(uint64(ids.AMF), 3) })
		p.element(in, ie.ProtocolIEIDRANUENGAPID, reject, func() { p.whole(uint64(ids.RAN), 2) })
		rest(in)
	})
}

// optional writes an element that is an OCTET STRING, unless that is empty.
func (p *per) optional(in container, id int64, criticality byte, b []byte) {
	if len(b) > 0 {
		p.element(in, id, criticality, func() { p.sized(b) })
	}
}

// encodeDirectly returns nil for a message that is left to the library.
func encodeDirectly(m Message) []byte {
	var p per
	switch m := m.(type) {
	case *DownlinkNASTransport:
		p.b = make([]byte, 0, 48+len(m.NAS))
		p.request(ngap.ProcedureCodeDownlinkNASTransport, ignore, m.IDs, func(in container) { p.optional(in, ie.ProtocolIEIDNASPDU, reject, m.NAS) })
	case *DownlinkRANStatusTransfer: // its container goes on as it came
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
			p.element(in, ie.ProtocolIEIDUEAggregateMaximumBitRate, ignore, func() { p.rates(1, MaxBitsPerS, MaxBitsPerS) })
		})
	}
	return p.b
}

func (p *per) contextSetup(in container, m *InitialContextSetupRequest) {
	if len(m.Sessions) > 0 {
		p.element(in, ie.ProtocolIEIDUEAggregateMaximumBitRate, reject, func() { p.rates(1, MaxBitsPerS, MaxBitsPerS) })
	}
	p.element(in, ie.ProtocolIEIDGUAMI, reject, func() {
		p.sequence(1, false)
		p.octets(m.GUAMI.PLMN[:]...)
		p.bits(uint64(m.GUAMI.Region), 8)
		p.bits(uint64(m.GUAMI.Set), 10)
		p.bits(uint64(m.GUAMI.Pointer), 6)
	})
	if len(m.Sessions) > 0 {
		p.element(in, ie.ProtocolIEIDPDUSessionResourceSetupListCxtReq, reject, func() { p.sessions(nil, m.Sessions...) })
	}
	p.element(in, ie.ProtocolIEIDAllowedNSSAI, reject, func() {
		p.bits(0, 3) // one item
		p.sequence(1, false)
		p.slice(m.Slice)
	})
	p.element(in, ie.ProtocolIEIDUESecurityCapabilities, reject, func() {
		p.sequence(1, false)
		for _, algorithms := range [...]uint16{m.Algorithms.NEA, m.Algorithms.NIA, m.Algorithms.EEA, m.Algorithms.EIA} {
			p.bits(uint64(algorithms), 1+16)
		}
	})
	p.element(in, ie.ProtocolIEIDSecurityKey, reject, func() { p.octets(m.KgNB[:]...) })
	p.optional(in, ie.ProtocolIEIDUERadioCapability, ignore, m.RadioCapability)
	p.optional(in, ie.ProtocolIEIDNASPDU, ignore, m.NAS)
	p.element(in, ie.ProtocolIEIDLocationReportingRequestType, ignore, func() { // see cellChanges
		p.sequence(3, false)
		p.bits(uint64(ie.EventTypePresentChangeOfServeCell), 1+3)
		p.bits(0, 1) // the one report area, behind its extension bit
	})
}

// Below, a width of 1+n is a field of n bits behind its extension bit.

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
	p.element(in, ie.ProtocolIEIDULNGUUPTNLInformation, reject, func() {
		p.bits(0, 1) // a GTP tunnel
		p.sequence(1, false)
		p.bits(uint64(s.Uplink.Addr.BitLen()-1), 1+8)
		p.octets(s.Uplink.Addr.AsSlice()...)
		p.bits(uint64(s.Uplink.TEID), 32)
	})
	p.element(in, ie.ProtocolIEIDPDUSessionType, reject, func() { p.bits(uint64(ie.PDUSessionTypePresentIpv4), 1+3) })
	p.element(in, ie.ProtocolIEIDQosFlowSetupRequestList, reject, func() {
		flows := s.Flows.list()
		p.bits(uint64(len(flows)-1), 6)
		for _, q := range flows {
			p.flow(q, s.QoS)
		}
	})
}

func (p *per) flow(q QFI, qos QoS) {
	arp := retentionOf(qos.Emergency)
	p.sequence(2, false)
	p.bits(uint64(q), 1+6)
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
