package n2

import (
	"errors"
	"fmt"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// Encode returns the NGAP for a message that an edge sends.
func Encode(m Message) ([]byte, error) {
	if b := encodeDirectly(m); b != nil {
		return b, nil
	}
	var w writer
	built := w.message(m)
	if w.err != nil {
		return nil, fmt.Errorf("encode %T: %w", m, w.err)
	}
	b, err := built.MarshalBinary()
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", m, err)
	}
	return b, nil
}

func (w *writer) message(m Message) ngap.Message {
	switch m := m.(type) {
	case *NGSetupResponse:
		slices := &ie.SliceSupportList{List: []ie.SliceSupportItem{{SNSSAI: m.Slice.ie()}}}
		return &ngap.NGSetupResponse{
			AMFName:             &ie.AMFName{Value: aper.PrintableString(m.Name)},
			ServedGUAMIList:     &ie.ServedGUAMIList{List: []ie.ServedGUAMIItem{{GUAMI: m.GUAMI.ie()}}},
			RelativeAMFCapacity: &ie.RelativeAMFCapacity{Value: 255},
			PLMNSupportList:     &ie.PLMNSupportList{List: []ie.PLMNSupportItem{{PLMNIdentity: m.GUAMI.PLMN.ie(), SliceSupportList: slices}}},
		}
	case *NGSetupFailure:
		return &ngap.NGSetupFailure{Cause: m.Cause.ie(), TimeToWait: &ie.TimeToWait{Value: ie.TimeToWaitPresentV5s}, CriticalityDiagnostics: m.diagnostics}
	case *RANConfigurationUpdateAcknowledge:
		return &ngap.RANConfigurationUpdateAcknowledge{}
	case *RANConfigurationUpdateFailure:
		return &ngap.RANConfigurationUpdateFailure{Cause: m.Cause.ie(), CriticalityDiagnostics: m.diagnostics}
	case *NGResetAcknowledge:
		return &ngap.NGResetAcknowledge{UEAssociatedLogicalNGConnectionList: connectionList(m.Some)}
	case *NGReset:
		return &ngap.NGReset{Cause: ReleasedByCore.ie(), ResetType: &ie.ResetType{Choice: connectionList(m.Some)}}
	case *OverloadStart:
		return &ngap.OverloadStart{AMFOverloadResponse: &ie.OverloadResponse{Choice: &ie.OverloadAction{Value: ie.OverloadActionPresentRejectRrcCrSignalling}}}
	case *OverloadStop:
		return &ngap.OverloadStop{}
	case *ErrorIndication:
		amf, ran := m.PartialIDs.ie()
		return &ngap.ErrorIndication{AMFUENGAPID: amf, RANUENGAPID: ran, Cause: m.Cause.ie(), CriticalityDiagnostics: m.diagnostics}

	case *PDUSessionResourceReleaseCommand:
		item := ie.PDUSessionResourceToReleaseItemRelCmd{
			PDUSessionID:                             m.Session.ie(),
			PDUSessionResourceReleaseCommandTransfer: w.transfer(&ie.PDUSessionResourceReleaseCommandTransfer{Cause: m.Cause.ie()}),
		}
		return &ngap.PDUSessionResourceReleaseCommand{
			AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), NASPDU: nasPDU(m.NAS),
			PDUSessionResourceToReleaseListRelCmd: &ie.PDUSessionResourceToReleaseListRelCmd{List: []ie.PDUSessionResourceToReleaseItemRelCmd{item}},
		}

	case *HandoverPreparationFailure:
		return &ngap.HandoverPreparationFailure{AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), Cause: m.Cause.ie(), CriticalityDiagnostics: m.diagnostics}
	case *HandoverCancelAcknowledge:
		return &ngap.HandoverCancelAcknowledge{AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie()}
	case *PathSwitchRequestAcknowledge:
		return w.pathSwitched(m)
	case *PathSwitchRequestFailure:
		released := new(ie.PDUSessionResourceReleasedListPSFail)
		why := w.transfer(&ie.PathSwitchRequestUnsuccessfulTransfer{Cause: m.Cause.ie()})
		for _, id := range m.Sessions {
			released.List = append(released.List, ie.PDUSessionResourceReleasedItemPSFail{PDUSessionID: id.ie(), PathSwitchRequestUnsuccessfulTransfer: why})
		}
		return &ngap.PathSwitchRequestFailure{AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), PDUSessionResourceReleasedListPSFail: released}
	}
	w.check(errors.New("an edge does not send it"))
	return nil
}

// connectionList returns nil for none.
func connectionList(some []PartialIDs) *ie.UEAssociatedLogicalNGConnectionList {
	if len(some) == 0 {
		return nil
	}
	list := new(ie.UEAssociatedLogicalNGConnectionList)
	for _, ids := range some {
		amf, ran := ids.ie()
		list.List = append(list.List, ie.UEAssociatedLogicalNGConnectionItem{AMFUENGAPID: amf, RANUENGAPID: ran})
	}
	return list
}

func (w *writer) pathSwitched(m *PathSwitchRequestAcknowledge) ngap.Message {
	switched := new(ie.PDUSessionResourceSwitchedList)
	for _, s := range m.Switched {
		transfer := w.transfer(&ie.PathSwitchRequestAcknowledgeTransfer{ULNGUUPTNLInformation: s.Uplink.ie()})
		switched.List = append(switched.List, ie.PDUSessionResourceSwitchedItem{PDUSessionID: s.ID.ie(), PathSwitchRequestAcknowledgeTransfer: transfer})
	}
	out := &ngap.PathSwitchRequestAcknowledge{
		AMFUENGAPID: m.AMF.ie(), RANUENGAPID: m.RAN.ie(), SecurityContext: m.NextHop.ie(), AllowedNSSAI: m.Slice.allowed(),
		PDUSessionResourceSwitchedList: switched,
	}
	for _, id := range m.Released {
		list, why := maybe(out.PDUSessionResourceReleasedListPSAck), w.transfer(&ie.PathSwitchRequestUnsuccessfulTransfer{Cause: UnknownSession.ie()})
		list.List = append(list.List, ie.PDUSessionResourceReleasedItemPSAck{PDUSessionID: id.ie(), PathSwitchRequestUnsuccessfulTransfer: why})
		out.PDUSessionResourceReleasedListPSAck = list
	}
	if m.Algorithms != nil {
		out.UESecurityCapabilities = m.Algorithms.ie()
	}
	return out
}
