package gtpu

import (
	"bytes"
	"testing"
)

func TestParse(t *testing.T) {
	for name, c := range map[string]struct {
		datagram    string
		ok          bool
		qfi         uint8
		unsupported bool
	}{
		"no optional field":                   {"\x30\xff\x00\x02\x00\x00\x00\x07ip", true, 0, false},
		"padding after the length":            {"\x30\xff\x00\x02\x00\x00\x00\x07ip\x00", true, 0, false},
		"a type of extension with no flag":    {"\x32\xff\x00\x06\x00\x00\x00\x07\x00\x01\x00\x85ip", true, 0, false},
		"a PDCP number and then a QFI":        {"\x34\xff\x00\x0e\x00\x00\x00\x07\x00\x00\x00\xc0\x01\x00\x09\x85\x01\x10\x45\x00ip", true, 5, false},
		"an extension that may be passed":     {"\x34\xff\x00\x0a\x00\x00\x00\x07\x00\x00\x00\x20\x01\x00\x00\x00ip", true, 0, false},
		"one that must be understood":         {"\x34\xff\x00\x0a\x00\x00\x00\x07\x00\x00\x00\x84\x01\x00\x00\x00ip", true, 0, true},
		"one of no length":                    {datagram: "\x34\xff\x00\x0a\x00\x00\x00\x07\x00\x00\x00\x85\x00\x00\x00\x00ip"},
		"one that is longer than the message": {datagram: "\x34\xff\x00\x0a\x00\x00\x00\x07\x00\x00\x00\x85\x02\x00\x00\x00ip"},
		"cut short":                           {datagram: "\x30\xff\x00\x03\x00\x00\x00\x07ip"},
		"version 2":                           {datagram: "\x50\xff\x00\x02\x00\x00\x00\x07ip"},
	} {
		m, ok := Parse([]byte(c.datagram))
		if ok != c.ok || ok && (m.Type != GPDU || m.TEID != 7 || m.QFI != c.qfi || m.Unsupported != c.unsupported || string(m.Payload) != "ip") {
			t.Errorf("%s: %+v, %v", name, m, ok)
		}
	}
}

func FuzzARelayedDatagramChangesOnlyItsTunnel(f *testing.F) {
	f.Add(AppendDownlink(nil, 1, 2, []byte("packet")))
	f.Add(AppendEndMarker(nil, 1))
	f.Add(AppendEchoResponse(nil, 9))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, ok := Parse(b)
		if !ok {
			return
		}
		m.LostTunnel()
		again, ok := Parse(AppendRelayed(nil, 77, b))
		if !ok || again.TEID != 77 || again.Type != m.Type || again.QFI != m.QFI || !bytes.Equal(again.Payload, m.Payload) {
			t.Errorf("%+v is relayed as %+v", m, again)
		}
	})
}
