package gtpu

import (
	"encoding/binary"
	"net/netip"
)

// Trace is as much of some Evidence as a bill needs.
type Trace struct {
	From netip.AddrPort
	Type Type // EchoResponse, ErrorIndication, or GPDU for a forwarded packet
	// Number is the sequence number of an answer, the tunnel that a gNB does not have, or that of the packet.
	Number uint32
}

// EachTrace calls do for the Evidence in a datagram, or in a run of them.
func EachTrace(from netip.AddrPort, run []byte, do func(Trace)) {
	for m, ok := Parse(run); ok; m, ok = Parse(run) {
		switch teid, names := m.LostTunnel(); {
		case m.Type == EchoResponse:
			do(Trace{from, m.Type, uint32(m.Sequence)})
		case m.Type == ErrorIndication && names:
			do(Trace{from, m.Type, teid})
		case m.Type == GPDU && m.TEID&Forwarding != 0:
			do(Trace{from, m.Type, m.TEID})
		}
		run = run[headerLen+int(binary.BigEndian.Uint16(run[2:])):]
	}
}
