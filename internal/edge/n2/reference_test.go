package n2

import (
	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// reference builds, for the library, a message that per.go writes.
func (w *writer) reference(m Message) ngap.Message {
	switch m := m.(type) {
	case *DownlinkNASTransport:
		return &ngap.DownlinkNASTransport{AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), NASPDU: nasPDU(m.NAS)}
	case *InitialContextSetupRequest:
		return w.contextSetup(m)
	case *PDUSessionResourceSetupRequest:
		item := ie.PDUSessionResourceSetupItemSUReq{
			PDUSessionID: m.Session.ID.ie(), SNSSAI: m.Session.Slice.ie(), PDUSessionNASPDU: nasPDU(m.NAS),
			PDUSessionResourceSetupRequestTransfer: w.setupTransfer(m.Session),
		}
		return &ngap.PDUSessionResourceSetupRequest{
			AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), UEAggregateMaximumBitRate: ueAMBR(),
			PDUSessionResourceSetupListSUReq: &ie.PDUSessionResourceSetupListSUReq{List: []ie.PDUSessionResourceSetupItemSUReq{item}},
		}
	case *PDUSessionResourceModifyRequest:
		item := ie.PDUSessionResourceModifyItemModReq{PDUSessionID: m.Session.ie(), NASPDU: nasPDU(m.NAS), PDUSessionResourceModifyRequestTransfer: w.modifyTransfer(m)}
		return &ngap.PDUSessionResourceModifyRequest{
			AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(),
			PDUSessionResourceModifyListModReq: &ie.PDUSessionResourceModifyListModReq{List: []ie.PDUSessionResourceModifyItemModReq{item}},
		}
	case *UEContextReleaseCommand:
		ids := &ie.UENGAPIDs{Choice: &ie.UENGAPIDPair{AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie()}}
		if m.OnlyAMF {
			ids.Choice = m.AMF.ie()
		}
		return &ngap.UEContextReleaseCommand{UENGAPIDs: ids, Cause: m.Cause.ie()}
	case *Paging:
		amf := m.GUAMI.ie()
		name := &ie.FiveGSTMSI{AMFSetID: amf.AMFSetID, AMFPointer: amf.AMFPointer, FiveGTMSI: &ie.FiveGTMSI{Value: bits(uint32(m.TMSI), 32).Bytes}}
		areas := new(ie.TAIListForPaging)
		for _, tai := range m.TAIs {
			areas.List = append(areas.List, ie.TAIListForPagingItem{TAI: tai.ie()})
		}
		return &ngap.Paging{UEPagingIdentity: &ie.UEPagingIdentity{Choice: name}, TAIListForPaging: areas}

	case *HandoverRequest:
		return w.handoverRequest(m)
	case *HandoverCommand:
		return w.handoverCommand(m)
	}
	return nil
}

func (w *writer) contextSetup(m *InitialContextSetupRequest) ngap.Message {
	out := &ngap.InitialContextSetupRequest{
		AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), GUAMI: m.GUAMI.ie(), AllowedNSSAI: m.Slice.allowed(),
		UESecurityCapabilities: m.Algorithms.ie(), SecurityKey: key(m.KgNB), NASPDU: nasPDU(m.NAS), LocationReportingRequestType: cellChanges(),
	}
	if len(m.RadioCapability) > 0 {
		out.UERadioCapability = &ie.UERadioCapability{Value: m.RadioCapability}
	}
	if len(m.Sessions) == 0 {
		return out
	}
	out.UEAggregateMaximumBitRate = ueAMBR()
	list := new(ie.PDUSessionResourceSetupListCxtReq)
	for _, s := range m.Sessions {
		list.List = append(list.List, ie.PDUSessionResourceSetupItemCxtReq{
			PDUSessionID: s.ID.ie(), SNSSAI: s.Slice.ie(), PDUSessionResourceSetupRequestTransfer: w.setupTransfer(s),
		})
	}
	out.PDUSessionResourceSetupListCxtReq = list
	return out
}

func (w *writer) setupTransfer(s SessionSetup) *aper.OctetString {
	flows := new(ie.QosFlowSetupRequestList)
	for _, q := range s.Flows.list() {
		flows.List = append(flows.List, ie.QosFlowSetupRequestItem{QosFlowIdentifier: q.ie(), QosFlowLevelQosParameters: q.parameters(s.QoS)})
	}
	return w.transfer(&ie.PDUSessionResourceSetupRequestTransfer{ProtocolIEs: &ie.ProtocolIEContainerPDUSessionResourceSetupRequestTransferIEs{
		List: []ie.PDUSessionResourceSetupRequestTransferIEs{
			{PDUSessionAggregateMaximumBitRate: sessionAMBR(s.BitsPerS)},
			{ULNGUUPTNLInformation: s.Uplink.ie()},
			{PDUSessionType: &ie.PDUSessionType{Value: ie.PDUSessionTypePresentIpv4}},
			{QosFlowSetupRequestList: flows},
		},
	}})
}

func (w *writer) handoverRequest(m *HandoverRequest) ngap.Message {
	list := new(ie.PDUSessionResourceSetupListHOReq)
	for _, s := range m.Sessions {
		var transfer per
		transfer.setupTransfer(s)
		list.List = append(list.List, ie.PDUSessionResourceSetupItemHOReq{PDUSessionID: s.ID.ie(), SNSSAI: s.Slice.ie(), HandoverRequestTransfer: new(aper.OctetString(transfer.b))})
	}
	return &ngap.HandoverRequest{
		AMFUENGAPID: m.AMF.ie(), HandoverType: intra5GS(), Cause: m.Cause.ie(), GUAMI: m.GUAMI.ie(), AllowedNSSAI: m.Slice.allowed(),
		UEAggregateMaximumBitRate: ueAMBR(), UESecurityCapabilities: m.Algorithms.ie(), SecurityContext: m.NextHop.ie(),
		LocationReportingRequestType:       cellChanges(),
		PDUSessionResourceSetupListHOReq:   list,
		SourceToTargetTransparentContainer: &ie.SourceToTargetTransparentContainer{Value: m.Container},
	}
}

func (w *writer) handoverCommand(m *HandoverCommand) ngap.Message {
	out := &ngap.HandoverCommand{
		AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), HandoverType: intra5GS(),
		TargetToSourceTransparentContainer: &ie.TargetToSourceTransparentContainer{Value: m.Container},
	}
	for _, f := range m.Forwarding {
		list := maybe(out.PDUSessionResourceHandoverList)
		list.List = append(list.List, ie.PDUSessionResourceHandoverItem{PDUSessionID: f.ID.ie(), HandoverCommandTransfer: w.transfer(f.Forwarding.ie())})
		out.PDUSessionResourceHandoverList = list
	}
	for _, id := range m.Released {
		list, why := maybe(out.PDUSessionResourceToReleaseListHOCmd), w.transfer(&ie.HandoverPreparationUnsuccessfulTransfer{Cause: FailureInTarget.ie()})
		list.List = append(list.List, ie.PDUSessionResourceToReleaseItemHOCmd{PDUSessionID: id.ie(), HandoverPreparationUnsuccessfulTransfer: why})
		out.PDUSessionResourceToReleaseListHOCmd = list
	}
	return out
}

func (q QFI) ie() *ie.QosFlowIdentifier { return &ie.QosFlowIdentifier{Value: int64(q)} }

func (t TAI) ie() *ie.TAI {
	return &ie.TAI{PLMNIdentity: t.PLMN.ie(), TAC: &ie.TAC{Value: bits(t.TAC, 24).Bytes}}
}

func (f Forwarding) ie() *ie.HandoverCommandTransfer {
	out := &ie.HandoverCommandTransfer{DLForwardingUPTNLInformation: f.Tunnel.ie()}
	if flows := f.Flows.list(); len(flows) > 0 {
		out.QosFlowToBeForwardedList = new(ie.QosFlowToBeForwardedList)
		for _, q := range flows {
			out.QosFlowToBeForwardedList.List = append(out.QosFlowToBeForwardedList.List, ie.QosFlowToBeForwardedItem{QosFlowIdentifier: q.ie()})
		}
	}
	if len(f.DRBs) > 0 {
		out.DataForwardingResponseDRBList = new(ie.DataForwardingResponseDRBList)
		for _, d := range f.DRBs {
			item := ie.DataForwardingResponseDRBItem{DRBID: &ie.DRBID{Value: int64(d.DRB)}, DLForwardingUPTNLInformation: d.Tunnel.ie()}
			out.DataForwardingResponseDRBList.List = append(out.DataForwardingResponseDRBList.List, item)
		}
	}
	return out
}

func cellChanges() *ie.LocationReportingRequestType {
	return &ie.LocationReportingRequestType{
		EventType: &ie.EventType{Value: ie.EventTypePresentChangeOfServeCell}, ReportArea: &ie.ReportArea{Value: ie.ReportAreaPresentCell},
	}
}

func intra5GS() *ie.HandoverType { return &ie.HandoverType{Value: ie.HandoverTypePresentIntra5gs} }

func rate(bitsPerS uint64) *ie.BitRate { return &ie.BitRate{Value: int64(bitsPerS)} }

func ueAMBR() *ie.UEAggregateMaximumBitRate {
	return &ie.UEAggregateMaximumBitRate{UEAggregateMaximumBitRateDL: rate(MaxBitsPerS), UEAggregateMaximumBitRateUL: rate(MaxBitsPerS)}
}

func sessionAMBR(bitsPerS uint64) *ie.PDUSessionAggregateMaximumBitRate {
	return &ie.PDUSessionAggregateMaximumBitRate{PDUSessionAggregateMaximumBitRateDL: rate(bitsPerS), PDUSessionAggregateMaximumBitRateUL: rate(bitsPerS)}
}

func (q QFI) parameters(qos QoS) *ie.QosFlowLevelQosParameters {
	arp := retentionOf(qos.Emergency)
	p := &ie.QosFlowLevelQosParameters{
		QosCharacteristics: &ie.QosCharacteristics{Choice: &ie.NonDynamic5QIDescriptor{FiveQI: &ie.FiveQI{Value: int64(qos.FiveQI(q))}}},
		AllocationAndRetentionPriority: &ie.AllocationAndRetentionPriority{
			PriorityLevelARP:        &ie.PriorityLevelARP{Value: arp.level},
			PreEmptionCapability:    &ie.PreEmptionCapability{Value: arp.preempts},
			PreEmptionVulnerability: &ie.PreEmptionVulnerability{Value: arp.preemptable},
		},
	}
	if q == VoiceFlow {
		p.GBRQosInformation = &ie.GBRQosInformation{
			MaximumFlowBitRateDL: rate(MaxVoiceBitsPerS), MaximumFlowBitRateUL: rate(MaxVoiceBitsPerS),
			GuaranteedFlowBitRateDL: rate(VoiceBitsPerS), GuaranteedFlowBitRateUL: rate(VoiceBitsPerS),
		}
	}
	return p
}

func (w *writer) modifyTransfer(m *PDUSessionResourceModifyRequest) *aper.OctetString {
	list := []ie.PDUSessionResourceModifyRequestTransferIEs{{PDUSessionAggregateMaximumBitRate: sessionAMBR(m.BitsPerS)}}
	if m.Add != 0 {
		added := new(ie.QosFlowAddOrModifyRequestList)
		for _, q := range m.Add.list() {
			added.List = append(added.List, ie.QosFlowAddOrModifyRequestItem{QosFlowIdentifier: q.ie(), QosFlowLevelQosParameters: q.parameters(m.QoS)})
		}
		list = append(list, ie.PDUSessionResourceModifyRequestTransferIEs{QosFlowAddOrModifyRequestList: added})
	}
	if m.Remove != 0 {
		removed := new(ie.QosFlowListWithCause)
		for _, q := range m.Remove.list() {
			removed.List = append(removed.List, ie.QosFlowWithCauseItem{QosFlowIdentifier: q.ie(), Cause: NormalRelease.ie()})
		}
		list = append(list, ie.PDUSessionResourceModifyRequestTransferIEs{QosFlowToReleaseList: removed})
	}
	return w.transfer(&ie.PDUSessionResourceModifyRequestTransfer{ProtocolIEs: &ie.ProtocolIEContainerPDUSessionResourceModifyRequestTransferIEs{List: list}})
}
