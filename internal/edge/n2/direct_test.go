package n2

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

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
	return []Message{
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

// scanned returns input that scan.go reads.
func scanned(t testing.TB) (inputs [][]byte) {
	messages := captured(t)
	for _, name := range []string{"InitialUEMessage", "UplinkNASTransport", "InitialContextSetupResponse", "PDUSessionResourceSetupResponse", "UEContextReleaseComplete"} {
		inputs = append(inputs, messages[name])
	}
	return append(inputs,
		fromHex(t, "000f4034 000005 005500020001 00260004037e004c 0079000f4000f110123456789000f110000001 005a400118 001a0007001040deadbeef"),
		fromHex(t, "200e0026 000003 000a40020001 005540020001 004840130000010f0003e0c633640a0000000104010080"))
}

func TestARegistrationsMessagesAreReadDirectly(t *testing.T) {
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
