package n2

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// drawn returns one of each such message, with numbers of every width, and a NAS message and a capability of that size.
func drawn(r *rand.Rand, size int) []Message {
	number := func(bits int) uint64 { return r.Uint64() >> (63 - r.IntN(bits)) }
	text := func(n int) []byte { return bytes.Repeat([]byte{byte(r.Uint32()), 0xa5, 1}, n)[:n] }
	ids, slice := IDs{AMFID(number(40)), RANID(number(32))}, Slice{uint8(number(8)), text(3 * r.IntN(2))}
	address, _ := netip.AddrFromSlice(text(4 + 12*r.IntN(2)))
	session := SessionSetup{SessionID(number(8)), slice, Tunnel{address, TEID(number(32))}, number(34), Flows(2 + 4*r.IntN(2)), QoS{r.IntN(2) == 0, r.IntN(2) == 0}}
	admission := Admission{
		GUAMI{PLMN(text(3)), uint8(number(8)), uint16(number(10)), uint8(number(6))}, slice,
		Algorithms{uint16(number(16)), uint16(number(16)), uint16(number(16)), uint16(number(16))},
	}
	cause := Cause{CauseGroup(r.IntN(5)), 0}
	cause.Value = uint8(r.IntN(int(rootCauses[cause.Group].count) + 1))
	flows := func() Flows { return Flows(2 * r.IntN(4)) }
	tunnel := func() Tunnel { return [...]Tunnel{{}, session.Uplink}[r.IntN(2)] }
	forwarding := SessionForwarding{session.ID, Forwarding{tunnel(), flows(), []DRBForwarding{{uint8(1 + r.IntN(32)), tunnel()}, {1, tunnel()}}[:r.IntN(3)]}}
	return []Message{
		&PDUSessionResourceModifyRequest{ids, session.ID, session.BitsPerS, flows(), flows(), text(size * r.IntN(2)), session.QoS},
		&UEContextReleaseCommand{ids, r.IntN(2) == 0, cause},
		&Paging{admission.GUAMI, TMSI(number(32)), slices.Repeat([]TAI{{PLMN(text(3)), uint32(number(24))}}, 1+r.IntN(mostPagedAreas))},
		&HandoverRequest{ids.AMF, admission, cause, NextHop{[32]byte(text(32)), uint8(number(3))}, []SessionSetup{session, session}[r.IntN(2):], text(size)},
		&HandoverCommand{ids, []SessionForwarding{forwarding, forwarding}[:r.IntN(3)], []SessionID{session.ID, 1}[:r.IntN(3)], text(size)},
		&DownlinkNASTransport{ids, text(size)},
		&InitialContextSetupRequest{ids, admission, [32]byte(text(32)), []SessionSetup{session, session}[:r.IntN(3)], text(size * r.IntN(2)), text(size % 300)},
		&PDUSessionResourceSetupRequest{ids, session, text(size * r.IntN(2))},
	}
}

func TestWhatIsWrittenDirectlyIsWhatTheLibraryWrites(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for i := range 3000 {
		size := 1 + i%400
		if i%50 == 0 {
			size = 1 + r.IntN(60_000)
		}
		for _, m := range drawn(r, size) {
			want, err := new(writer).reference(m).MarshalBinary()
			if got := encodeDirectly(m); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%T of size %d is\n%.300x, and not\n%.300x: %v", m, size, got, want, err)
			}
		}
	}
}

// Bug 1837.
func TestARANStatusIsRelayedAsItCame(t *testing.T) {
	count := &ie.COUNTValueForPDCPSN18{PDCPSN18: new(int64(70_000)), HFNPDCPSN18: new(int64(3))}
	for _, bits := range []uint64{1, 16_383, 16_384, 16_391, 50_001, 131_072} {
		received := aper.BitString{Bytes: make([]byte, (bits+7)/8), BitLength: bits}
		_, _ = rand.NewChaCha8([32]byte{}).Read(received.Bytes[:bits/8])
		container := &ie.RANStatusTransferTransparentContainer{DRBsSubjectToStatusTransferList: &ie.DRBsSubjectToStatusTransferList{List: []ie.DRBsSubjectToStatusTransferItem{{
			DRBID:       &ie.DRBID{Value: 1},
			DRBStatusUL: &ie.DRBStatusUL{Choice: &ie.DRBStatusUL18{ULCOUNTValue: count, ReceiveStatusOfULPDCPSDUs: &received}},
			DRBStatusDL: &ie.DRBStatusDL{Choice: &ie.DRBStatusDL18{DLCOUNTValue: count}},
		}}}}
		up, errUp := (&ngap.UplinkRANStatusTransfer{AMFUENGAPID: AMFID(1).ie(), RANUENGAPID: RANID(2).ie(), RANStatusTransferTransparentContainer: container}).MarshalBinary()
		want, errDown := (&ngap.DownlinkRANStatusTransfer{AMFUENGAPID: AMFID(3).ie(), RANUENGAPID: RANID(4).ie(), RANStatusTransferTransparentContainer: container}).MarshalBinary()
		m, ok := Decode(up).(*UplinkRANStatusTransfer)
		if !ok || errUp != nil || errDown != nil || m.IDs != (IDs{1, 2}) {
			t.Fatalf("%d bits are read as %T: %v, %v", bits, Decode(up), errUp, errDown)
		}
		if got, err := Encode(&DownlinkRANStatusTransfer{IDs{3, 4}, m.Container}); err != nil || !bytes.Equal(got, want) {
			t.Errorf("a bitmap of %d bits is changed: %v", bits, err)
		}
	}
}

// withEveryOption returns the messages of which no capture has all that scanmoves.go reads.
func withEveryOption(t testing.TB) (inputs [][]byte) {
	var w writer
	amf, ran, id, end := AMFID(1<<33).ie(), RANID(70_000).ie(), SessionID(5).ie(), Tunnel{netip.MustParseAddr("192.0.2.1"), 7}.ie()
	area, direct := TAI{PLMN{1, 2, 3}, 4}.ie(), new(ie.DirectForwardingPathAvailability)
	admitted := ie.PDUSessionResourceAdmittedItem{PDUSessionID: id, HandoverRequestAcknowledgeTransfer: w.transfer(&ie.HandoverRequestAcknowledgeTransfer{
		DLNGUUPTNLInformation: end, DLForwardingUPTNLInformation: end,
		SecurityResult: &ie.SecurityResult{IntegrityProtectionResult: &ie.IntegrityProtectionResult{Value: 1}, ConfidentialityProtectionResult: new(ie.ConfidentialityProtectionResult)},
		QosFlowSetupResponseList: &ie.QosFlowListWithDataForwarding{List: []ie.QosFlowItemWithDataForwarding{
			{QosFlowIdentifier: DataFlow.ie(), DataForwardingAccepted: new(ie.DataForwardingAccepted)}, {QosFlowIdentifier: VoiceFlow.ie()},
		}},
		DataForwardingResponseDRBList: &ie.DataForwardingResponseDRBList{List: []ie.DataForwardingResponseDRBItem{
			{DRBID: &ie.DRBID{Value: 1}, ULForwardingUPTNLInformation: end}, {DRBID: &ie.DRBID{Value: 32}, DLForwardingUPTNLInformation: end},
		}},
	})}
	modified := func(added ...ie.QosFlowAddOrModifyResponseItem) ie.PDUSessionResourceModifyItemModRes {
		var transfer ie.PDUSessionResourceModifyResponseTransfer
		if len(added) > 0 {
			transfer.QosFlowAddOrModifyResponseList = &ie.QosFlowAddOrModifyResponseList{List: added}
		}
		return ie.PDUSessionResourceModifyItemModRes{PDUSessionID: id, PDUSessionResourceModifyResponseTransfer: w.transfer(&transfer)}
	}
	required := func(ofMessage, ofSession *ie.DirectForwardingPathAvailability, idBits uint64) ngap.Message {
		target := &ie.GlobalGNBID{PLMNIdentity: area.PLMNIdentity, GNBID: &ie.GNBID{Choice: &ie.GNBIDForGNBID{Value: bits(0x12345, idBits)}}}
		session := ie.PDUSessionResourceItemHORqd{PDUSessionID: id, HandoverRequiredTransfer: w.transfer(&ie.HandoverRequiredTransfer{DirectForwardingPathAvailability: ofSession})}
		return &ngap.HandoverRequired{
			AMFUENGAPID: amf, RANUENGAPID: ran, HandoverType: intra5GS(), Cause: OperatorIntervention.ie(), DirectForwardingPathAvailability: ofMessage,
			TargetID:                           &ie.TargetID{Choice: &ie.TargetRANNodeID{GlobalRANNodeID: &ie.GlobalRANNodeID{Choice: target}, SelectedTAI: area}},
			PDUSessionResourceListHORqd:        &ie.PDUSessionResourceListHORqd{List: []ie.PDUSessionResourceItemHORqd{session, session}},
			SourceToTargetTransparentContainer: &ie.SourceToTargetTransparentContainer{Value: []byte{1, 2}},
		}
	}
	cell := &ie.NRCGI{PLMNIdentity: area.PLMNIdentity, NRCellIdentity: &ie.NRCellIdentity{Value: aper.BitString{Bytes: []byte{1, 2, 3, 4, 0x50}, BitLength: 36}}}
	for _, m := range []ngap.Message{
		required(direct, nil, 22), required(nil, direct, 32),
		&ngap.HandoverRequestAcknowledge{
			AMFUENGAPID: amf, RANUENGAPID: ran, PDUSessionResourceAdmittedList: &ie.PDUSessionResourceAdmittedList{List: []ie.PDUSessionResourceAdmittedItem{admitted, admitted}},
			TargetToSourceTransparentContainer: &ie.TargetToSourceTransparentContainer{Value: []byte{1, 2}},
		},
		&ngap.PDUSessionResourceModifyResponse{AMFUENGAPID: amf, RANUENGAPID: ran, PDUSessionResourceModifyListModRes: &ie.PDUSessionResourceModifyListModRes{
			List: []ie.PDUSessionResourceModifyItemModRes{modified(), modified(ie.QosFlowAddOrModifyResponseItem{QosFlowIdentifier: VoiceFlow.ie()})},
		}},
		&ngap.LocationReport{
			AMFUENGAPID: amf, RANUENGAPID: ran, LocationReportingRequestType: cellChanges(),
			UserLocationInformation: &ie.UserLocationInformation{Choice: &ie.UserLocationInformationNR{NRCGI: cell, TAI: area}},
		},
	} {
		b, err := m.MarshalBinary()
		if w.check(err); w.err != nil {
			t.Fatalf("%T: %v", m, w.err)
		}
		inputs = append(inputs, b)
	}
	return inputs
}

// scanned returns input that scan.go reads.
func scanned(t testing.TB) (inputs [][]byte) {
	messages := captured(t)
	for _, name := range []string{
		"InitialUEMessage", "UplinkNASTransport", "InitialContextSetupResponse", "PDUSessionResourceSetupResponse", "UEContextReleaseComplete",
		"UEContextReleaseRequest", "HandoverRequired", "HandoverRequestAcknowledge", "HandoverNotify",
	} {
		inputs = append(inputs, messages[name])
	}
	return append(append(inputs, withEveryOption(t)...),
		fromHex(t, "000f4034 000005 005500020001 00260004037e004c 0079000f4000f110123456789000f110000001 005a400118 001a0007001040deadbeef"),
		fromHex(t, "200e0026 000003 000a40020001 005540020001 004840130000010f0003e0c633640a0000000104010080"))
}

func TestTheCommonMessagesAreReadDirectly(t *testing.T) {
	for _, b := range scanned(t) {
		if got, want := decodeDirectly(b), decodeByLibrary(b); !reflect.DeepEqual(got, want) {
			t.Errorf("%x is read as %+v, and not %+v", b, got, want)
		}
	}
}

// requireSameReading allows only that the library refuses what is wrong with an element that the edge does not use.
func requireSameReading(t *testing.T, b []byte) {
	got, want := decodeDirectly(b), decodeByLibrary(b)
	_, onlyDirect := got.(*UplinkRANStatusTransfer)
	if _, refused := want.(*Malformed); got != nil && !refused && !onlyDirect && !reflect.DeepEqual(got, want) {
		t.Errorf("%x is read as %+v, and not %+v", b, got, want)
	}
}

func TestNoChangedBitIsReadOtherwiseThanByTheLibrary(t *testing.T) {
	for _, whole := range scanned(t) {
		for bit := range 8 * len(whole) {
			b := bytes.Clone(whole)
			b[bit/8] ^= 1 << (bit % 8)
			requireSameReading(t, b)
			if m := decodeDirectly(whole[:bit/8]); m != nil {
				t.Errorf("%x is cut short, and is read as %+v", whole[:bit/8], m)
			}
		}
	}
}

func FuzzDirectReading(f *testing.F) {
	for _, b := range scanned(f) {
		f.Add(b)
	}
	f.Fuzz(requireSameReading)
}

func BenchmarkCoding(b *testing.B) {
	in, out := scanned(b), drawn(rand.New(rand.NewPCG(1, 2)), 60)
	for _, c := range []struct {
		name string
		code func(i int)
	}{
		{"read directly", func(i int) { decodeDirectly(in[i%len(in)]) }},
		{"read by the library", func(i int) { decodeByLibrary(in[i%len(in)]) }},
		{"written directly", func(i int) { encodeDirectly(out[i%len(out)]) }},
		{"written by the library", func(i int) { _, _ = new(writer).reference(out[i%len(out)]).MarshalBinary() }},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				c.code(i)
			}
		})
	}
}
