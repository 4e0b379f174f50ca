package n2

import (
	"encoding/hex"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"
)

// captured returns, by name, one of each message that PacketRusher (commit 7836091) sent in a registration and a handover.
func captured(t testing.TB) map[string][]byte {
	text, err := os.ReadFile("testdata/packetrusher.txt")
	if err != nil {
		t.Fatal(err)
	}
	messages := map[string][]byte{}
	for line := range strings.Lines(string(text)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		messages[name] = fromHex(t, digits)
	}
	return messages
}

func fromHex(t testing.TB, digits string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(digits, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAnotherGNBsMessagesAreRead(t *testing.T) {
	messages, plmn, ids := captured(t), NewPLMN("001", "01"), IDs{1, 1}
	session := func(address string) []SessionReady {
		return []SessionReady{{ID: 1, Downlink: Tunnel{netip.MustParseAddr(address), 1}, Flows: 1 << DataFlow}}
	}
	for _, want := range []Message{
		&NGSetupRequest{PLMN: plmn, GNB: 8, Name: "PacketRusher", Areas: []Area{{TAI{plmn, 1}, []Slice{{1, []byte{0, 0, 1}}}}}},
		&PDUSessionResourceSetupResponse{IDs: ids, Ready: session("198.51.100.10")},
		&HandoverRequestAcknowledge{IDs: ids, Ready: session("198.51.100.11"), Container: []byte{0, 3, 0, 0, 17}},
		&HandoverNotify{ids, Location{0x9000, true}},
	} {
		if got := Decode(messages[reflect.TypeOf(want).Elem().Name()]); !reflect.DeepEqual(got, want) {
			t.Errorf("%+v, and not %+v", got, want)
		}
	}
	if m := Decode(messages["HandoverRequired"]).(*HandoverRequired); *m.Target != (GlobalGNB{plmn, 9}) {
		t.Errorf("the target is %+v", m.Target)
	}
}

func TestAnMNCOfThreeDigits(t *testing.T) {
	if got := NewPLMN("310", "410"); got != (PLMN{0x13, 0x40, 0x01}) {
		t.Errorf("310-410 is %x", got)
	}
}

func TestWhatBadInputIsAnsweredWith(t *testing.T) {
	for name, c := range map[string]struct {
		input string
		reply Message
		cause Cause
	}{
		"no ASN.1":                                   {"ff", &ErrorIndication{}, TransferSyntaxError},
		"an unknown procedure, to be rejected":       {"00fa 00 03 000000", &ErrorIndication{}, AbstractSyntaxError},
		"one that may be ignored":                    {input: "00fa 40 03 000000"},
		"an NG Setup with no elements":               {"0015 00 03 000000", &NGSetupFailure{}, AbstractSyntaxError},
		"a response whose IDs the library lets pass": {"200e 00 03 000000", &ErrorIndication{}, AbstractSyntaxError},
		"an Error Indication that is cut short":      {input: "0009 40 05 000001 000a"},
	} {
		bad, ok := Decode(fromHex(t, c.input)).(*Malformed)
		if !ok || reflect.TypeOf(bad.Reply) != reflect.TypeOf(c.reply) {
			t.Errorf("%s: %+v", name, bad)
		} else if bad.Reply != nil && reflect.ValueOf(bad.Reply).Elem().FieldByName("Cause").Interface() != c.cause {
			t.Errorf("%s: %+v", name, bad.Reply)
		}
	}
}

// Whatever a gNB sends, the edge can code the answers that repeat a part of it.
func FuzzDecode(f *testing.F) {
	for _, b := range captured(f) {
		f.Add(b)
	}
	f.Add(fromHex(f, "000b402a 000003 000a00020001 005500020001 00794017 4800f110000009000000f110000001 0000 090740 01ff 00")) // an unknown extension
	f.Fuzz(func(t *testing.T, b []byte) {
		var answer Message
		switch m := Decode(b).(type) {
		case nil:
			t.Fatal("no message")
		case *Malformed:
			answer = m.Reply
		case *NGReset:
			answer = &NGResetAcknowledge{Some: m.Some}
		case *UEContextReleaseRequest:
			answer = &UEContextReleaseCommand{IDs: m.IDs, Cause: m.Cause}
		case *HandoverRequired:
			answer = &HandoverPreparationFailure{IDs: m.IDs, Cause: m.Cause}
		case *UplinkRANStatusTransfer:
			answer = &DownlinkRANStatusTransfer{IDs: m.IDs, Container: m.Container}
		case *HandoverRequestAcknowledge:
			for _, s := range m.Ready {
				answer = &HandoverCommand{IDs: m.IDs, Forwarding: []SessionForwarding{{s.ID, s.Forwarding}}, Released: []SessionID{s.ID}, Container: m.Container}
			}
		}
		if answer == nil {
			return
		}
		if _, err := Encode(answer); err != nil {
			t.Error(err)
		}
	})
}

func TestACauseOfALaterReleaseCanBeRepeated(t *testing.T) {
	if _, err := Encode(&UEContextReleaseCommand{Cause: Cause{RadioNetwork, 70}}); err != nil {
		t.Error(err)
	}
}
