package edge

import (
	"encoding/binary"
	"net/netip"

	nas "github.com/free5gc/nas/message"
)

// Many modems ask for their DNS servers in the older form of the protocol configuration options, which is a packet of PPP's IPCP
// (TS 24.008 10.5.6.3, RFC 1877). Some read the answer only in that form.
const (
	protocolIPCP = 0x8021

	configureRequest = 1
	configureNak     = 3 // gives the values
	configureReject  = 4

	optionAddress      = 3
	optionPrimaryDNS   = 129
	optionSecondaryDNS = 131
)

// ipcpIn returns the Configure-Request in a PDU Session Establishment Request, or nil. The library does not keep it.
func ipcpIn(message []byte) []byte {
	const t, elementHead, optionHead, packetHead = nas.MsgTypePDUSessEstReq, 4, 3, 4
	only := layout{read: []byte{nas.PDUSessEstReqIEIExtendedProtCfgOpts}}
	for _, element := range only.appendWanted(nil, t, message[layouts[t].fixed:]) {
		for rest := element[min(elementHead, len(element)):]; len(rest) >= optionHead && optionHead+int(rest[2]) <= len(rest); {
			protocol, packet := binary.BigEndian.Uint16(rest), rest[optionHead:][:rest[2]]
			if protocol == protocolIPCP && len(packet) >= packetHead && packet[0] == configureRequest {
				return packet
			}
			rest = rest[optionHead+len(packet):]
		}
	}
	return nil
}

// appendIPCPAnswers appends the options that answer a Configure-Request, which may be empty (TS 29.061 11.2.1.2).
func appendIPCPAnswers(options, request []byte, address netip.Addr, dns []netip.Addr) []byte {
	if len(request) == 0 {
		return options
	}
	values := map[byte]netip.Addr{optionAddress: address}
	for i, option := range []byte{optionPrimaryDNS, optionSecondaryDNS}[:min(len(dns), 2)] {
		values[option] = dns[i]
	}
	var given, refused []byte
	for rest := request[4:]; len(rest) >= 2 && rest[1] >= 2 && int(rest[1]) <= len(rest); rest = rest[rest[1]:] {
		if value, has := values[rest[0]]; has {
			given = append(append(given, rest[0], 6), value.AsSlice()...)
			delete(values, rest[0])
		} else {
			refused = append(refused, rest[:rest[1]]...)
		}
	}
	answer := func(code byte, list []byte) {
		if size := byte(4 + len(list)); len(list) > 0 {
			options = append(append(options, protocolIPCP>>8, protocolIPCP&0xff, size, code, request[1], 0, size), list...)
		}
	}
	answer(configureNak, given)
	answer(configureReject, refused)
	return options
}
