package nr

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// The GTP-U messages of TS 29.281 6.1.
const (
	echoRequest     = 1
	echoResponse    = 2
	errorIndication = 26
	endMarker       = 254
	gPDU            = 255
)

// The QoS flows of a session.
const defaultFlow, voiceFlow = 1, 2

// endMarkerWait is how long a handover's target keeps new downlink behind forwarded packets that may yet come.
const endMarkerWait = 100 * time.Millisecond

// gtp returns a GTP-U message whose header has the given flags, followed by the parts.
func gtp(flags, kind byte, teid uint32, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	b := append(make([]byte, 0, 8+length), 0x30|flags, kind)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(length)), teid)
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// Uplink returns the G-PDU that carries a UE's packet on a tunnel (TS 38.415 5.5.2.2).
func Uplink(teid uint32, qfi uint8, packet []byte) []byte {
	return gtp(4, gPDU, teid, []byte{0, 0, 0, 0x85, 1, 0x10, qfi, 0}, packet)
}

// Tunnel returns the TEID on which a connected UE's gNB sends its uplink.
func (u *UE) Tunnel() uint32 { return u.bearer().uplink.teid }

// Ciphers returns the NR encryption algorithms that a connected UE's gNB has been told that it has, with NEA1 in the highest bit.
func (u *UE) Ciphers() byte { return u.rrc.algorithms.NRencryptionAlgorithms.Value.Bytes[0] }

// FlowsAtGNB returns the QoS flows that a connected UE's gNB has for one of its sessions.
func (u *UE) FlowsAtGNB(s *PDUSession) []int64 { return u.rrc.bearerOf(int64(s.id)).flows }

// StateRadioCapability has a connected UE's gNB tell the edge of one.
func (u *UE) StateRadioCapability(b []byte) {
	u.rrc.send(&ngap.UERadioCapabilityInfoIndication{AMFUENGAPID: u.rrc.amf, RANUENGAPID: u.rrc.ran, UERadioCapability: &ie.UERadioCapability{Value: b}})
}

// RadioCapabilityCame reports whether the edge has given a connected UE's gNB one.
func (u *UE) RadioCapabilityCame() bool { return u.rrc.radio != nil }

// AMFID returns the edge's ID for a connected UE's connection.
func (u *UE) AMFID() int64 { return cmp.Or(u.rrc.amf, &ie.AMFUENGAPID{}).Value }

// Echo sends an Echo Request.
func (g *GNB) Echo(to netip.Addr) { g.link.N3(to, gtp(2, echoRequest, 0, []byte{0, 7, 0, 0})) }

// LoseTunnel has the gNB forget a connected UE's downlink tunnel, as when a part of it restarts.
func (g *GNB) LoseTunnel(u *UE) { delete(g.tunnels, u.bearer().teid) }

// N3 takes a GTP-U datagram, which it does not keep.
func (g *GNB) N3(from netip.Addr, b []byte) {
	if len(b) < 8 || b[0]&0xf0 != 0x30 || int(binary.BigEndian.Uint16(b[2:])) != len(b)-8 {
		g.network.fault("gNB %d: %x is not GTP-U", g.ID, b)
		return
	}
	teid := binary.BigEndian.Uint32(b[4:])
	to := g.tunnels[teid]
	switch b[1] {
	case echoRequest:
		g.link.N3(from, gtp(2, echoResponse, 0, b[8:], []byte{14, 0}))
	case echoResponse:
		g.Heard["EchoResponse"]++
	case errorIndication:
		g.Heard["GTPErrorIndication"]++
		if len(b) >= 17 {
			g.uplinkLost(tunnel{from, binary.BigEndian.Uint32(b[13:])})
		}
	case endMarker:
		g.Heard["EndMarker"]++
		if to != nil && !to.rrc.dropped {
			to.ended(teid)
		}
	case gPDU:
		if len(b) < 16 || !bytes.Equal(b[11:14], []byte{0x85, 1, 0}) || b[15] != 0 {
			g.network.fault("gNB %d: %x has no downlink PDU session container", g.ID, b)
		} else if to == nil {
			g.link.N3(from, gtp(2, errorIndication, 0, []byte{0, 0, 0, 0, 16}, b[4:8], []byte{133, 0, byte(g.n3.BitLen() / 8)}, g.n3.AsSlice()))
		} else {
			to.downlink(teid, b[14], b[16:])
		}
	}
}

// uplinkLost asks for the release of the UE whose tunnel the edge does not have (TS 23.527 5.3.3).
func (g *GNB) uplinkLost(lost tunnel) {
	if b := g.byUplink[lost]; b != nil && b.teid != 0 && b.rrc.move == nil {
		b.rrc.askForRelease(ie.CauseRadioNetworkPresentUnspecified)
	}
}

func (b *bearer) downlink(teid uint32, qfi uint8, packet []byte) {
	r := b.rrc
	if teid == b.forwardsAt {
		b.forwarded = append(b.forwarded, bytes.Clone(packet))
		b.deliver()
		return
	}
	if !slices.Contains(b.flows, int64(qfi)) {
		r.gnb.network.fault("gNB %d: a packet on QoS flow %d, which is not set up", r.gnb.ID, qfi)
	}
	left := r.move != nil && r.move.forward != nil
	switch {
	case left && (r.move.conditional || r.move.lists(b, qfi)) && r.gnb.OnStray != nil:
	case left && r.move.handsBack(b, qfi): // it is delivered only when the target takes it
	case r.gnb.OnDownlink != nil:
		r.gnb.OnDownlink(r.ue, qfi, packet)
	}
	if left && r.gnb.OnStray != nil {
		r.gnb.OnStray(packet)
	}
	switch {
	case r.dropped:
	case left:
		r.move.forward(b, qfi, packet)
	case r.ue != nil && (b.forwardsAt == 0 || !r.gnb.keepsOrderOf(qfi)):
		b.transmit(packet)
	default:
		b.fresh = append(b.fresh, bytes.Clone(packet))
	}
}

// deliver sends the UE what it may have by now, in order.
func (b *bearer) deliver() {
	if b.rrc.ue == nil {
		return
	}
	due := b.forwarded
	b.forwarded = nil
	if b.forwardsAt == 0 {
		due, b.fresh = append(due, b.fresh...), nil
	}
	for _, packet := range due {
		b.transmit(packet)
	}
}

// ended takes an end marker.
func (b *bearer) ended(teid uint32) {
	switch r := b.rrc; {
	case teid == b.forwardsAt:
		b.stopWaiting()
	case r.move != nil && r.move.end != nil:
		r.move.end(b)
	case r.move != nil && r.move.conditional:
		r.move.ended = append(r.move.ended, b)
	}
}

func (b *bearer) stopWaiting() {
	delete(b.rrc.gnb.tunnels, b.forwardsAt)
	b.forwardsAt = 0
	b.deliver()
}
