package n2

import (
	"encoding/binary"
	"net/netip"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
)

// reader turns the library's information elements into this package's values. The library leaves a mandatory element nil,
// with no error, if its criticality is "ignore". So every pointer is read through need or maybe, and the first lack sticks.
type reader struct{ incomplete bool }

func (r *reader) require(ok bool) { r.incomplete = r.incomplete || !ok }

// need returns p. If that is nil the message is incomplete, and need returns a zero value.
func need[T any](r *reader, p *T) *T {
	r.require(p != nil)
	return maybe(p)
}

// maybe returns p, or a zero value if that is nil.
func maybe[T any](p *T) *T {
	if p == nil {
		return new(T)
	}
	return p
}

// number reads the first bits of a big-endian string, which must have them.
func (r *reader) number(b []byte, bits uint64) uint32 {
	r.require(bits <= 32 && bits <= 8*uint64(len(b)))
	var word [4]byte
	copy(word[:], b)
	return binary.BigEndian.Uint32(word[:]) >> (32 - min(bits, 32))
}

func (r *reader) ids(amf *ie.AMFUENGAPID, ran *ie.RANUENGAPID) IDs {
	return IDs{AMFID(need(r, amf).Value), RANID(need(r, ran).Value)}
}

func partial(amf *ie.AMFUENGAPID, ran *ie.RANUENGAPID) (p PartialIDs) {
	if amf != nil {
		p.AMF = new(AMFID(amf.Value))
	}
	if ran != nil {
		p.RAN = new(RANID(ran.Value))
	}
	return p
}

func (r *reader) plmn(p *ie.PLMNIdentity) (plmn PLMN) {
	r.require(copy(plmn[:], need(r, p).Value) == len(plmn))
	return plmn
}

// gnb returns nil for a node that is no gNB, such as an ng-eNB.
func (r *reader) gnb(node *ie.GlobalRANNodeID) *GlobalGNB {
	global, ok := need(r, node).Choice.(*ie.GlobalGNBID)
	if !ok {
		return nil
	}
	id, ok := need(r, global.GNBID).Choice.(*ie.GNBIDForGNBID)
	if !ok {
		return nil
	}
	return &GlobalGNB{PLMN: r.plmn(global.PLMNIdentity), ID: GNBID(r.number(id.Value.Bytes, id.Value.BitLength))}
}

func (r *reader) areas(list *ie.SupportedTAList) (areas []Area) {
	for _, ta := range list.List {
		for _, broadcast := range need(r, ta.BroadcastPLMNList).List {
			area := Area{TAI: TAI{r.plmn(broadcast.PLMNIdentity), r.number(need(r, ta.TAC).Value, 24)}}
			for _, s := range need(r, broadcast.TAISliceSupportList).List {
				slice := need(r, s.SNSSAI)
				area.Slices = append(area.Slices, Slice{SST: uint8(r.number(need(r, slice.SST).Value, 8)), SD: maybe(slice.SD).Value})
			}
			areas = append(areas, area)
		}
	}
	return areas
}

func (r *reader) tmsi(s *ie.FiveGSTMSI) *TMSI {
	if s == nil {
		return nil
	}
	return new(TMSI(r.number(need(r, s.FiveGTMSI).Value, 32)))
}

func (r *reader) location(l *ie.UserLocationInformation) Location {
	if _, onNR := maybe(l).Choice.(*ie.UserLocationInformationNR); !onNR {
		return Location{}
	}
	return Location{r.cell(l), true}
}

// cell returns zero for a UE that is not on NR.
func (r *reader) cell(location *ie.UserLocationInformation) Cell {
	nr, ok := location.Choice.(*ie.UserLocationInformationNR)
	if !ok {
		return 0
	}
	var word [8]byte
	copy(word[:], need(r, need(r, nr.NRCGI).NRCellIdentity).Value.Bytes)
	return Cell(binary.BigEndian.Uint64(word[:]) >> (64 - 36))
}

// causeOf reads a cause. One that is missing, or of an unknown group, is "unspecified".
func causeOf(c *ie.Cause) Cause {
	switch c := maybe(c).Choice.(type) {
	case *ie.CauseRadioNetwork:
		return Cause{RadioNetwork, uint8(c.Value)}
	case *ie.CauseTransport:
		return Cause{Transport, uint8(c.Value)}
	case *ie.CauseNas:
		return Cause{NAS, uint8(c.Value)}
	case *ie.CauseProtocol:
		return Cause{Protocol, uint8(c.Value)}
	case *ie.CauseMisc:
		return Cause{Misc, uint8(c.Value)}
	}
	return Cause{}
}

func algorithmsOf(c *ie.UESecurityCapabilities) Algorithms {
	word := func(s aper.BitString) uint16 {
		var b [2]byte
		copy(b[:], s.Bytes)
		return binary.BigEndian.Uint16(b[:])
	}
	return Algorithms{
		NEA: word(maybe(c.NRencryptionAlgorithms).Value), NIA: word(maybe(c.NRintegrityProtectionAlgorithms).Value),
		EEA: word(maybe(c.EUTRAencryptionAlgorithms).Value), EIA: word(maybe(c.EUTRAintegrityProtectionAlgorithms).Value),
	}
}

// tunnel returns the zero Tunnel for nil. Of an IPv4 and an IPv6 address together (TS 38.414 5.1) it takes the first.
func (r *reader) tunnel(t *ie.UPTransportLayerInformation) Tunnel {
	if t == nil {
		return Tunnel{}
	}
	gtp, _ := t.Choice.(*ie.GTPTunnel)
	gtp = need(r, gtp)
	address := need(r, gtp.TransportLayerAddress).Value.Bytes
	if len(address) == 4+16 {
		address = address[:4]
	}
	addr, ok := netip.AddrFromSlice(address)
	r.require(ok)
	return Tunnel{addr.Unmap(), TEID(r.number(need(r, gtp.GTPTEID).Value, 32))}
}

func (r *reader) flow(q *ie.QosFlowIdentifier) QFI { return QFI(need(r, q).Value) }

func (r *reader) session(id *ie.PDUSessionID) SessionID { return SessionID(need(r, id).Value) }

// transfer decodes a container that TS 38.413 means for the SMF.
func (r *reader) transfer(b *aper.OctetString, into element) {
	decode := func(b []byte) error { return ie.UnmarshalBinary(b, into) }
	err := guarded(func() error { return decode(*need(r, b)) })
	if _, failed := unknownExtension(err); failed {
		err = guarded(func() error { return decode((&mender{decode: decode}).mend(*b)) })
	}
	r.require(err == nil)
}

// element is any of the library's information elements.
type element interface {
	Read(*aper.PerBitData) error
	Write(*aper.PerBitData) error
}

func (r *reader) setUp(id *ie.PDUSessionID, b *aper.OctetString) SessionReady {
	var t ie.PDUSessionResourceSetupResponseTransfer
	r.transfer(b, &t)
	downlink := need(r, t.DLQosFlowPerTNLInformation)
	s := SessionReady{ID: r.session(id), Downlink: r.tunnel(need(r, downlink.UPTransportLayerInformation))}
	for _, f := range need(r, downlink.AssociatedQosFlowList).List {
		s.Flows = s.Flows.With(r.flow(f.QosFlowIdentifier))
	}
	return s
}

// failed takes a cause that cannot be read for "unspecified".
func (r *reader) failed(item ie.PDUSessionResourceFailedToSetupItemSURes) SessionFailure {
	var t ie.PDUSessionResourceSetupUnsuccessfulTransfer
	new(reader).transfer(item.PDUSessionResourceSetupUnsuccessfulTransfer, &t)
	return SessionFailure{ID: r.session(item.PDUSessionID), Cause: causeOf(t.Cause)}
}

func (r *reader) modified(list *ie.PDUSessionResourceModifyListModRes) (added []SessionFlows, moved []SessionReady) {
	for _, s := range list.List {
		var t ie.PDUSessionResourceModifyResponseTransfer
		r.transfer(s.PDUSessionResourceModifyResponseTransfer, &t)
		of := SessionFlows{ID: r.session(s.PDUSessionID)}
		for _, f := range maybe(t.QosFlowAddOrModifyResponseList).List {
			of.Flows = of.Flows.With(r.flow(f.QosFlowIdentifier))
		}
		added = append(added, of)
		if t.DLNGUUPTNLInformation != nil {
			moved = append(moved, SessionReady{ID: of.ID, Downlink: r.tunnel(t.DLNGUUPTNLInformation)})
		}
	}
	return added, moved
}

func (r *reader) lost(list *ie.PDUSessionResourceNotifyList) (all []SessionFlows) {
	for _, s := range list.List {
		var t ie.PDUSessionResourceNotifyTransfer
		r.transfer(s.PDUSessionResourceNotifyTransfer, &t)
		of := SessionFlows{ID: r.session(s.PDUSessionID)}
		for _, f := range maybe(t.QosFlowReleasedList).List {
			of.Flows = of.Flows.With(r.flow(f.QosFlowIdentifier))
		}
		all = append(all, of)
	}
	return all
}

func (r *reader) admitted(item ie.PDUSessionResourceAdmittedItem) SessionReady {
	var t ie.HandoverRequestAcknowledgeTransfer
	r.transfer(item.HandoverRequestAcknowledgeTransfer, &t)
	s := SessionReady{ID: r.session(item.PDUSessionID), Downlink: r.tunnel(need(r, t.DLNGUUPTNLInformation))}
	s.Forwarding.Tunnel = r.tunnel(t.DLForwardingUPTNLInformation)
	for _, f := range need(r, t.QosFlowSetupResponseList).List {
		s.Flows = s.Flows.With(r.flow(f.QosFlowIdentifier))
		if f.DataForwardingAccepted != nil {
			s.Forwarding.Flows = s.Forwarding.Flows.With(r.flow(f.QosFlowIdentifier))
		}
	}
	for _, d := range maybe(t.DataForwardingResponseDRBList).List {
		if d.DLForwardingUPTNLInformation != nil {
			s.Forwarding.DRBs = append(s.Forwarding.DRBs, DRBForwarding{uint8(need(r, d.DRBID).Value), r.tunnel(d.DLForwardingUPTNLInformation)})
		}
	}
	return s
}

func (r *reader) switched(item ie.PDUSessionResourceToBeSwitchedDLItem) SessionReady {
	var t ie.PathSwitchRequestTransfer
	r.transfer(item.PathSwitchRequestTransfer, &t)
	s := SessionReady{ID: r.session(item.PDUSessionID), Downlink: r.tunnel(need(r, t.DLNGUUPTNLInformation))}
	for _, f := range need(r, t.QosFlowAcceptedList).List {
		s.Flows = s.Flows.With(r.flow(f.QosFlowIdentifier))
	}
	return s
}
