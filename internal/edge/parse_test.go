package edge

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"
)

func fromHex(t testing.TB, text string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// aRegistration has a null SUCI, and no optional element.
const aRegistration = "7e0041 79 000d 01 00f110 f0ff 00 00 0000000010"

func TestOptionalElementsThatAreUnknownOrMalformedArePassedOver(t *testing.T) {
	const capabilities = " 2e02 f070 "
	for name, elements := range map[string]string{
		"one of each format, of a later release": "3f02 aabb 7a0001cc d1" + capabilities,
		"one of a fixed size":                    "52 00f110000001" + capabilities,
		"a malformed one that the edge reads":    "5001 ff" + capabilities,
		"one that is cut short":                  capabilities + "7100ff 01",
		"a repeat":                               capabilities + "2e02 8080",
	} {
		m, cause := parseMM(fromHex(t, aRegistration+elements))
		request, _ := m.(*nas.RegReq)
		if request == nil || request.UESecCapability == nil || !request.UESecCapability.IA2_128_5G || request.PDUSessStatus != nil {
			t.Errorf("with %s: %+v, cause %d", name, m, cause)
		}
	}
	if m, cause := parseMM(fromHex(t, aRegistration[:len(aRegistration)-2])); m != nil || cause != ie.Cause5GMM_InvalidMandatoryInfo {
		t.Errorf("with its identity cut short: %+v, cause %d", m, cause)
	}
}

// Procedures read a message's mandatory elements with no check.
func FuzzAParsedMessageHasItsMandatoryElements(f *testing.F) {
	for _, seed := range []string{
		aRegistration + "2e02f070 7100027e00", "7e004c 10 0007 f4004000000001 40020200", "7e0067 01 0007 2e0101c1ffff91 1201 81 2502016e",
		"7e0045 01 000b f200f11001004000000001", "7e005c 000d 0100f110f0ff00000000000010", "7e0059 15 3002aabb",
	} {
		f.Add(fromHex(f, seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		parsed, cause := parseMM(b)
		whole := (parsed == nil) != (cause == 0)
		switch m := parsed.(type) {
		case *nas.RegReq:
			whole = m.RegType5GS != nil && m.Ngksi != nil
			readSUCI(m.MobileId5GS)
		case *nas.IdRsp:
			readSUCI(m.MobileId)
		case *nas.DeregReqUEOrig:
			whole = m.DeregType != nil
		case *nas.SvcReq:
			whole = m.SvcType != nil
		case *nas.AuthFailure:
			whole = m.Cause5GMM != nil
		case *nas.ULNASTransport:
			whole = m.PayloadCntrType != nil
			if inner := m.PayloadCntr.Contents; len(inner) >= int(nas.GsmHdrLen) {
				parse(nas.MsgType(inner[3]), inner)
			}
		}
		if !whole {
			t.Errorf("%x is read as %+v, with cause %d", b, parsed, cause)
		}
	})
}
