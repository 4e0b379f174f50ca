package sms

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/warthog618/sms/encoding/tpdu"

	"baton/internal/base/wire"
	"baton/internal/texts/text"
)

// A CP-DATA with an RP-DATA with an SMS-SUBMIT of "hellohello" to +46708251358, valid for four days.
var submitted, _ = hex.DecodeString("190123002a0007916407058099f917" + "11000b916407281553f80000aa0ae8329bfd4697d9ec37")

func TestASubmitIsRead(t *testing.T) {
	m, err := Decode(submitted, true)
	if err != nil || m.Kind != Data || m.Transaction != 1 || m.Reference != 42 {
		t.Fatalf("%+v: %v", m, err)
	}
	part, cause := ReadSubmit(m.TPDU, time.Time{})
	if cause != 0 || part.To != "46708251358" || part.Body != "hellohello" || part.Validity != 96*time.Hour {
		t.Errorf("%+v, with cause %d", part, cause)
	}
	if ack := hex.EncodeToString(m.Answer(Accepted, 0).Encode(false)); ack != "990102032a" {
		t.Errorf("its RP-ACK is %s", ack)
	}
}

// Bug 872.
func TestNationalAlphabetsAreRead(t *testing.T) {
	for want, c := range map[string]struct {
		element, language byte
		septets           string
		cause             uint8
	}{
		"Teşekkürler": {text.SingleShift, 1, "Te\x1bsekk\x7erler", 0},
		"मदद":         {text.LockingShift, 6, "B++", 0},
		"B++":         {25, 6, "B++", 0}, // an element of EMS
		"":            {text.LockingShift, 99, "B++", CauseNotImplemented},
	} {
		part, cause := ReadUserData(&tpdu.TPDU{UDH: tpdu.UserDataHeader{{ID: c.element, Data: []byte{c.language}}}, UD: []byte(c.septets)})
		if part.Body != want || cause != c.cause {
			t.Errorf("%q is read as %q, with cause %d", want, part.Body, cause)
		}
	}
}

// Bug 916.
func TestPaddedAndSilentSubmits(t *testing.T) {
	for coded, want := range map[string]uint8{
		"01010481070000000731d98c56b3dd00": 0,
		"01010481070000000731d98c56b3dd1a": 0, // CR in the spare bits
		"01010481070000000731d98c56b3dd":   CauseInvalid,
		"01010481070040000731d98c56b3dd00": CauseNotImplemented, // type 0
	} {
		b, _ := hex.DecodeString(coded)
		if part, cause := ReadSubmit(b, time.Time{}); cause != want || cause == 0 && part.Body != "1234567" {
			t.Errorf("%s is read as %q, with cause %d", coded, part.Body, cause)
		}
	}
}

// Bug 916.
func TestAFlashSMSKeepsItsClass(t *testing.T) {
	for submitted, want := range map[tpdu.DCS]tpdu.DCS{0x00: 0x00, 0x10: 0x10, 0xf0: 0x10, 0x11: 0x00, 0x08: 0x08, 0x18: 0x18} {
		part, _ := ReadUserData(&tpdu.TPDU{DCS: submitted, UD: []byte("\x04\x36")})
		var atHome text.Part
		err := wire.Decode(wire.Append(nil, &part), &atHome)
		letter := text.Letter{Body: text.Join([]text.Part{atHome}), Header: text.Header{Flash: atHome.Flash}}
		if got := Deliveries(&letter)[0].DCS; got != want || err != nil {
			t.Errorf("an SMS with the coding %v is delivered with %v: %v", submitted, got, err)
		}
	}
}

// Bug 916.
func TestANationalNumberIsRefused(t *testing.T) {
	for address, want := range map[string]uint8{"0aa17700091032": CauseUnassignedNumber, "0a917700091032": 0, "04a10700": 0} {
		b, _ := hex.DecodeString("0101" + address + "00000131")
		if part, cause := ReadSubmit(b, time.Time{}); cause != want {
			t.Errorf("an SMS to %s goes to %q, with cause %d", address, part.To, cause)
		}
	}
}

// FuzzSubmit demands that whatever an edge takes from a UE is a part that its core will save.
func FuzzSubmit(f *testing.F) {
	f.Add(submitted)
	f.Fuzz(func(t *testing.T, container []byte) {
		m, err := Decode(container, true)
		if err != nil {
			return
		}
		if part, cause := ReadSubmit(m.TPDU, time.Time{}); cause == 0 && !part.Valid() {
			t.Errorf("%x is taken as %+v", container, part)
		}
	})
}

// FuzzDeliveries demands that any text within the limits reaches a UE as it was written, in as many SMS as it is billed for.
func FuzzDeliveries(f *testing.F) {
	for _, body := range []string{"", "1234567", "1234567@", "1234567\r", "\x1b", "\ufeff\x00", strings.Repeat("€", 200), "x" + strings.Repeat("🌊", 100)} {
		f.Add("Tide 77", body)
	}
	f.Fuzz(func(t *testing.T, sender, body string) {
		from, err := text.ParseSender(sender)
		if _, tooLong := text.Split("1", body, text.Terms{}); err != nil || tooLong != nil {
			return
		}
		var parts []text.Part
		for _, sent := range Deliveries(&text.Letter{From: from, Body: body}) {
			coded, err := sent.MarshalBinary()
			got, ok := Unmarshal(coded, tpdu.MT)
			part, cause := ReadUserData(got)
			if err != nil || !ok || cause != 0 || got.OA.Addr != string(from) {
				t.Fatalf("%x is read as %+v: %v", coded, got, err)
			}
			parts = append(parts, part)
		}
		if got := text.Join(parts); got != body || len(parts) != text.Segments(body) {
			t.Errorf("%q arrives as %q, in %d SMS", body, got, len(parts))
		}
	})
}
