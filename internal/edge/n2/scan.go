package n2

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// The messages that a gNB sends by the thousand are read here, where they lie, at a twentieth of the library's cost. Only
// the elements that an edge uses are looked into. Whatever is unusual or wrong is left to the library, which also says how to refuse it.

// scanner reads aligned PER. The first thing that it does not expect sticks.
type scanner struct{ unusual bool }

func (s *scanner) expect(ok bool) { s.unusual = s.unusual || !ok }

// take cuts n octets from *b. It returns zeros if there are too few.
func (s *scanner) take(b *[]byte, n int) []byte {
	if len(*b) < n {
		s.unusual, *b = true, nil
		return make([]byte, n)
	}
	taken := (*b)[:n:n]
	*b = (*b)[n:]
	return taken
}

// sized cuts an OCTET STRING or an open type that is not empty. It reads what per.sized writes.
func (s *scanner) sized(b *[]byte) []byte {
	var fragments []byte
	n := int(s.take(b, 1)[0])
	for ; n >= 0xc0 && !s.unusual; n = int(s.take(b, 1)[0]) {
		s.expect(n > 0xc0 && n <= 0xc4)
		fragments = append(fragments, s.take(b, n&7*fragmentUnit)...)
	}
	if n >= 0x80 {
		n = n&0x3f<<8 | int(s.take(b, 1)[0])
	}
	if fragments != nil {
		return append(fragments, s.take(b, n)...)
	}
	s.expect(n > 0)
	return s.take(b, n)
}

// whole reads what per.whole writes.
func (s *scanner) whole(b []byte, lengthBits uint) (v uint64) {
	n := 1 + int(s.take(&b, 1)[0]>>(8-lengthBits))
	s.expect(n == len(b) && n <= 5)
	for _, octet := range b {
		v = v<<8 | uint64(octet)
	}
	return v
}

// elements is the values of those that an edge uses.
type elements struct{ amf, ran, nas, location, tmsi, sessions, status, cause, kind, target, direct, container []byte }

func (s *scanner) elements(b []byte, sessionsID int64) (e elements) {
	head := s.take(&b, 3)
	s.expect(head[0] == 0 && head[1] == 0)
	for left := head[2]; left > 0 && !s.unusual; left-- {
		name, value := s.take(&b, 3), s.sized(&b)
		var into *[]byte
		switch int64(binary.BigEndian.Uint16(name)) {
		case ie.ProtocolIEIDAMFUENGAPID:
			into = &e.amf
		case ie.ProtocolIEIDRANUENGAPID:
			into = &e.ran
		case ie.ProtocolIEIDNASPDU:
			into = &e.nas
		case ie.ProtocolIEIDUserLocationInformation:
			into = &e.location
		case ie.ProtocolIEIDFiveGSTMSI:
			into = &e.tmsi
		case ie.ProtocolIEIDRANStatusTransferTransparentContainer:
			into = &e.status
		case ie.ProtocolIEIDCause:
			into = &e.cause
		case ie.ProtocolIEIDHandoverType:
			into = &e.kind
		case ie.ProtocolIEIDTargetID:
			into = &e.target
		case ie.ProtocolIEIDDirectForwardingPathAvailability:
			into = &e.direct
		case ie.ProtocolIEIDSourceToTargetTransparentContainer, ie.ProtocolIEIDTargetToSourceTransparentContainer:
			into = &e.container
		case sessionsID:
			into = &e.sessions
		case ie.ProtocolIEIDPDUSessionResourceFailedToSetupListSURes:
			s.unusual = true
			continue
		default:
			s.expect(name[2] == ignore)
			continue
		}
		s.expect(*into == nil)
		*into = value
	}
	s.expect(len(b) == 0)
	return e
}

// decodeDirectly returns nil for input that is left to the library.
func decodeDirectly(b []byte) Message {
	const noSessions = -1
	var s scanner
	var m Message
	head, body := s.take(&b, 3), s.sized(&b)
	switch int64(binary.BigEndian.Uint16(head)) {
	case initiating<<8 | ngap.ProcedureCodeInitialUEMessage:
		e := s.elements(body, noSessions)
		// It may wait in a queue, and must not keep the rest of b.
		m = &InitialUEMessage{RAN: RANID(s.whole(e.ran, 2)), NAS: slices.Clone(s.sized(&e.nas)), TMSI: s.tmsi(e.tmsi), Cell: s.cell(e.location)}
	case initiating<<8 | ngap.ProcedureCodeUplinkNASTransport:
		e := s.elements(body, noSessions)
		m = &UplinkNASTransport{IDs: s.ids(&e), NAS: s.sized(&e.nas), Location: Location{s.cell(e.location), true}}
	case initiating<<8 | ngap.ProcedureCodeUplinkRANStatusTransfer: // only here, since the library would shift a bitmap of over 16,384 bits
		e := s.elements(body, noSessions)
		s.expect(e.status != nil)
		m = &UplinkRANStatusTransfer{IDs: s.ids(&e), Container: slices.Clone(e.status)}
	case successful<<8 | ngap.ProcedureCodeInitialContextSetup:
		e := s.elements(body, ie.ProtocolIEIDPDUSessionResourceSetupListCxtRes)
		m = &InitialContextSetupResponse{IDs: s.ids(&e), Ready: s.ready(e.sessions)}
	case successful<<8 | ngap.ProcedureCodePDUSessionResourceSetup:
		e := s.elements(body, ie.ProtocolIEIDPDUSessionResourceSetupListSURes)
		m = &PDUSessionResourceSetupResponse{IDs: s.ids(&e), Ready: s.ready(e.sessions)}
	case successful<<8 | ngap.ProcedureCodeUEContextRelease:
		e := s.elements(body, noSessions)
		m = &UEContextReleaseComplete{s.ids(&e)}
	case initiating<<8 | ngap.ProcedureCodeUEContextReleaseRequest:
		e := s.elements(body, ie.ProtocolIEIDPDUSessionResourceListCxtRelReq)
		m = &UEContextReleaseRequest{IDs: s.ids(&e), Cause: s.cause(e.cause)}
	case successful<<8 | ngap.ProcedureCodePDUSessionResourceModify:
		e := s.elements(body, ie.ProtocolIEIDPDUSessionResourceModifyListModRes)
		m = &PDUSessionResourceModifyResponse{IDs: s.ids(&e), Added: s.added(e.sessions)}
	case initiating<<8 | ngap.ProcedureCodeHandoverPreparation:
		e := s.elements(body, ie.ProtocolIEIDPDUSessionResourceListHORqd)
		m = s.handoverRequired(&e)
	case successful<<8 | ngap.ProcedureCodeHandoverResourceAllocation:
		e := s.elements(body, ie.ProtocolIEIDPDUSessionResourceAdmittedList)
		m = &HandoverRequestAcknowledge{IDs: s.ids(&e), Ready: s.admitted(e.sessions), Container: s.sized(&e.container)}
	case initiating<<8 | ngap.ProcedureCodeHandoverNotification:
		e := s.elements(body, noSessions)
		m = &HandoverNotify{s.ids(&e), s.plainLocation(e.location)}
	case initiating<<8 | ngap.ProcedureCodeLocationReport:
		e := s.elements(body, noSessions)
		m = &LocationReport{s.ids(&e), s.plainLocation(e.location)}
	}
	if s.unusual || len(b) > 0 {
		return nil
	}
	return m
}

func (s *scanner) ids(e *elements) IDs {
	return IDs{AMFID(s.whole(e.amf, 3)), RANID(s.whole(e.ran, 2))}
}

func (s *scanner) tmsi(b []byte) *TMSI {
	if b == nil {
		return nil
	}
	return new(TMSI(binary.BigEndian.Uint32(s.take(&b, 7)[3:])))
}

// cell reads a location on NR: an octet of preambles, the PLMN, and the cell's 36 bits.
func (s *scanner) cell(b []byte) Cell {
	start := s.take(&b, 9)
	s.expect(start[0]>>6 == 1)
	return Cell(binary.BigEndian.Uint64(start[1:]) >> 4)
}

// ready reads a list of one session, whose tunnel ends at an IPv4 address and has one or two plain flows (9.3.4.2).
func (s *scanner) ready(b []byte) []SessionReady {
	if b == nil {
		return nil
	}
	item, transfer := s.take(&b, 3), s.sized(&b)
	tunnel := s.take(&transfer, 11)
	s.expect(item[0] == 0 && tunnel[0]&7 == 0 && binary.BigEndian.Uint16(tunnel[1:]) == (32-1)<<5)
	ready := SessionReady{ID: SessionID(item[2]), Downlink: Tunnel{netip.AddrFrom4([4]byte(tunnel[3:])), TEID(binary.BigEndian.Uint32(tunnel[7:]))}}

	const countBits, flowBits = 6, 10
	var word [4]byte
	have := 8 * copy(word[:], transfer)
	list := binary.BigEndian.Uint32(word[:])
	count := 1 + int(list>>(32-countBits))
	s.expect(countBits+count*flowBits <= have)
	for i := range count {
		flow := list << (countBits + i*flowBits) >> (32 - flowBits)
		s.expect(flow < 64)
		ready.Flows = ready.Flows.With(QFI(flow))
	}
	return []SessionReady{ready}
}
