package n2

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// Bug 915.
func TestAnUnknownExtensionThatMayBeIgnoredIsPassedOver(t *testing.T) {
	plain := captured(t)["HandoverNotify"]
	m, err := ngap.Parse(plain)
	if err != nil {
		t.Fatal(err)
	}
	location := m.(*ngap.HandoverNotify).UserLocationInformation.Choice.(*ie.UserLocationInformationNR)
	location.IEExtensions = &ie.ProtocolExtensionContainerUserLocationInformationNRExtIEs{List: []ie.UserLocationInformationNRExtIEs{{
		Id: &ie.ProtocolExtensionID{Value: 0x107}, Criticality: &ie.Criticality{Value: ie.CriticalityIgnore},
		NID: &ie.NID{Value: aper.BitString{Bytes: make([]byte, 6), BitLength: 44}},
	}}}
	extended, err := m.MarshalBinary()
	if err != nil || !reflect.DeepEqual(Decode(extended), Decode(plain)) {
		t.Fatalf("with a known extension it is %+v: %v", Decode(extended), err)
	}
	for _, unknown := range [][]byte{{9, 7, ignore}, {9, 7, reject}} {
		got := Decode(bytes.Replace(extended, []byte{1, 7, ignore}, unknown, 1))
		if _, refused := got.(*Malformed); refused != (unknown[2] == reject) || !refused && !reflect.DeepEqual(got, Decode(plain)) {
			t.Errorf("with the extension %x it is read as %+v", unknown, got)
		}
	}
}

// Bug 915. Each of two tracking areas has one, and a code that only looks like one.
func TestUnknownExtensionsInAListArePassedOver(t *testing.T) {
	m, err := ngap.Parse(captured(t)["NGSetupRequest"])
	if err != nil {
		t.Fatal(err)
	}
	setUp := m.(*ngap.NGSetupRequest)
	area := setUp.SupportedTAList.List[0]
	area.TAC = &ie.TAC{Value: []byte{9, 7, ignore}}
	setUp.SupportedTAList.List = []ie.SupportedTAItem{area, area}
	plain, errPlain := m.MarshalBinary()
	area.IEExtensions = &ie.ProtocolExtensionContainerSupportedTAItemExtIEs{List: []ie.SupportedTAItemExtIEs{{
		Id: &ie.ProtocolExtensionID{Value: 179}, Criticality: &ie.Criticality{Value: ie.CriticalityIgnore}, RATInformation: &ie.RATInformation{},
	}}}
	setUp.SupportedTAList.List = []ie.SupportedTAItem{area, area}
	extended, err := m.MarshalBinary()
	unknown := bytes.ReplaceAll(extended, []byte{0, 179, ignore}, []byte{9, 7, ignore})
	if err != nil || errPlain != nil || bytes.Count(unknown, []byte{9, 7, ignore}) != 4 {
		t.Fatalf("%x: %v, %v", unknown, err, errPlain)
	}
	if got := Decode(unknown); !reflect.DeepEqual(got, Decode(plain)) {
		t.Errorf("it is read as %+v", got)
	}
}

// Bug 915. These are the containers, in what a gNB sends, for which the library knows some extension.
func TestEveryContainerOfExtensionsHasABlank(t *testing.T) {
	for _, container := range []element{
		new(ie.ProtocolExtensionContainerAdditionalDLUPTNLInformationForHOItemExtIEs),
		new(ie.ProtocolExtensionContainerAssociatedQosFlowItemExtIEs),
		new(ie.ProtocolExtensionContainerBroadcastPLMNItemExtIEs),
		new(ie.ProtocolExtensionContainerHandoverRequestAcknowledgeTransferExtIEs),
		new(ie.ProtocolExtensionContainerLocationReportingRequestTypeExtIEs),
		new(ie.ProtocolExtensionContainerPDUSessionResourceItemCxtRelCplExtIEs),
		new(ie.ProtocolExtensionContainerPDUSessionResourceModifyResponseTransferExtIEs),
		new(ie.ProtocolExtensionContainerPDUSessionResourceNotifyTransferExtIEs),
		new(ie.ProtocolExtensionContainerPDUSessionResourceSetupResponseTransferExtIEs),
		new(ie.ProtocolExtensionContainerPathSwitchRequestTransferExtIEs),
		new(ie.ProtocolExtensionContainerQosFlowAcceptedItemExtIEs),
		new(ie.ProtocolExtensionContainerQosFlowAddOrModifyResponseItemExtIEs),
		new(ie.ProtocolExtensionContainerQosFlowItemWithDataForwardingExtIEs),
		new(ie.ProtocolExtensionContainerQosFlowNotifyItemExtIEs),
		new(ie.ProtocolExtensionContainerRedundantPDUSessionInformationExtIEs),
		new(ie.ProtocolExtensionContainerSecurityIndicationExtIEs),
		new(ie.ProtocolExtensionContainerSupportedTAItemExtIEs),
		new(ie.ProtocolExtensionContainerUERadioCapabilityForPagingExtIEs),
		new(ie.ProtocolExtensionContainerUPTransportLayerInformationItemExtIEs),
		new(ie.ProtocolExtensionContainerUserLocationInformationEUTRAExtIEs),
		new(ie.ProtocolExtensionContainerUserLocationInformationN3IWFExtIEs),
		new(ie.ProtocolExtensionContainerUserLocationInformationNRExtIEs),
	} {
		two := aper.OctetString{0, 1, 9, 7, ignore, 1, 0xff, 9, 8, ignore, 2, 0xff, 0xff}
		var r reader
		if r.transfer(&two, container); r.incomplete {
			t.Errorf("%T is not read", container)
		}
	}
}
