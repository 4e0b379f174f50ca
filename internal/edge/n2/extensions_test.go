package n2

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"

	"baton/internal/base/known"
)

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
	var wrong error
	got := Decode(bytes.Replace(extended, []byte{1, 7, 0x40}, []byte{9, 7, 0x40}, 1))
	if !reflect.DeepEqual(got, Decode(plain)) {
		wrong = fmt.Errorf("the message is read as %T", got)
	}
	known.Bug(t, 915, wrong)
}
