package session

import "encoding/binary"

const (
	udpHeaderBytes = 8
	rtpHeaderBytes = 12
	rtpVersion     = 2
	// Every compound RTCP packet begins with one of these (RFC 3550 6.1).
	rtcpSenderReport, rtcpReceiverReport = 200, 201
)

// RTPHeader is the place of a frame in its sender's stream (RFC 3550 5.1). SRTP leaves it in the clear.
type RTPHeader struct {
	SSRC, Timestamp uint32
	Sequence        uint16
}

// RTP reads p as RTP, and reports whether it could be that. Only a run of frames can tell.
func (p Packet) RTP() (h RTPHeader, possible bool) {
	b := p.media()
	if b == nil {
		return h, false
	}
	be := binary.BigEndian
	return RTPHeader{Sequence: be.Uint16(b[2:]), Timestamp: be.Uint32(b[4:]), SSRC: be.Uint32(b[8:])}, true
}

// RTCP reports whether p looks like the report that each end of a call sends every few seconds, also while it is on hold.
func (p Packet) RTCP() bool {
	b := p.media()
	return b != nil && (b[1] == rtcpSenderReport || b[1] == rtcpReceiverReport)
}

// media returns the payload of a UDP datagram that begins as RTP and RTCP do, or nil.
func (p Packet) media() []byte {
	udp := p.payload()
	if p[9] != udpProtocol || p.LaterFragment() || len(udp) < udpHeaderBytes+rtpHeaderBytes || udp[udpHeaderBytes]>>6 != rtpVersion {
		return nil
	}
	return udp[udpHeaderBytes:]
}
