package session

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/wire"
)

// VoiceGrantLasts is how long a grant outlasts its call's last packet. A call may ring for as long (RFC 3261 16.6, timer C).
const VoiceGrantLasts = 3 * time.Minute

// maxVoiceGrants is room for a call, one on hold and one that waits, and for one that has been released.
const maxVoiceGrants = 4

// Media is the RTP of a call, and its RTCP at the next ports. The zero value is none.
type Media struct {
	Network       Network
	Far           Address // as it is inside the federation
	FarPort, Port uint16  // at which the far end and the UE receive
}

// Carries reports whether a packet of the UE's, or for it, is part of the call.
func (m *Media) Carries(n Network, ip Packet, uplink bool) bool {
	far, port := ip.Source(), m.Port
	if uplink {
		far, port = ip.Destination(), m.FarPort
	}
	_, to := ip.Ports()
	return far == m.Far && far != 0 && n == m.Network && ip[9] == udpProtocol && !ip.LaterFragment() && to-port <= 1
}

// VoiceGrant is the IMS's latest word on one of a UE's calls. With no media it has been released.
type VoiceGrant struct {
	Call uint64 // a digest of its Rx session's name
	// Number counts the words of one Author, which a node draws when it first hears of the call.
	Author, Number uint32
	Media
	Quiet uint8 // for how many of its holder's checks it has carried no packet
}

// Live reports whether it has media.
func (g *VoiceGrant) Live() bool { return g.Far != 0 }

// Code implements wire.Coder.
func (g *VoiceGrant) Code(c *wire.Codec) {
	wire.Int(c, &g.Call)
	wire.Int(c, &g.Author)
	wire.Int(c, &g.Number)
	wire.Int(c, &g.Far)
	if g.Live() {
		wire.Int(c, &g.Network)
		wire.Int(c, &g.FarPort)
		wire.Int(c, &g.Port)
		wire.Int(c, &g.Quiet)
	}
	if g.Network >= NetworkCount {
		c.Fail()
	}
}

// VoiceGrants is a UE's, oldest first. Released ones stay while there is room, so that a late copy of an earlier word revives none.
// A list is never changed, since copies of a context share it. spec/voicegrants.pml is the model.
type VoiceGrants []VoiceGrant

// Code implements wire.Coder.
func (l *VoiceGrants) Code(c *wire.Codec) {
	if c.Reading() {
		*l = nil
	}
	wire.List(c, (*[]VoiceGrant)(l), (*VoiceGrant).Code)
	if len(*l) > maxVoiceGrants {
		c.Fail()
	}
}

// Of returns the word on a call, or the zero value.
func (l VoiceGrants) Of(call uint64) VoiceGrant {
	if i := slices.IndexFunc(l, func(g VoiceGrant) bool { return g.Call == call }); i >= 0 {
		return l[i]
	}
	return VoiceGrant{}
}

// Knows reports whether the list has had a word, or a later one. A release that follows its author's own words takes back only those:
// a node that gives up on an order must not end the grant of the next node that the P-CSCF has tried.
func (l VoiceGrants) Knows(g *VoiceGrant) bool {
	had := l.Of(g.Call)
	if had.Author != g.Author {
		return had.Live() && !g.Live() && g.Number > 1
	}
	return had.Number >= g.Number
}

// With returns the list with a call's word replaced or added. It adds none beside as many live ones as there is room for.
func (l VoiceGrants) With(g VoiceGrant) VoiceGrants {
	at := slices.IndexFunc(l, func(had VoiceGrant) bool { return had.Call == g.Call })
	released := slices.IndexFunc(l, func(had VoiceGrant) bool { return !had.Live() })
	next := slices.Clone(l)
	switch {
	case at >= 0:
		next[at] = g
	case len(l) < maxVoiceGrants:
		next = append(next, g)
	case released >= 0:
		next = append(slices.Delete(next, released, released+1), g)
	}
	return next
}

// Carrying returns the place of the grant that a packet falls under, or -1.
func (l VoiceGrants) Carrying(n Network, ip Packet, uplink bool) int {
	for i := range l {
		if l[i].Carries(n, ip, uplink) {
			return i
		}
	}
	return -1
}

// Mark gives a packet the mark of Expedited Forwarding, and mends its header's checksum (RFC 1624).
func (p Packet) Mark() {
	be := binary.BigEndian
	sum := uint32(^be.Uint16(p[10:])) + uint32(^be.Uint16(p))
	p[1] = p[1]&3 | expeditedForwarding<<2
	sum += uint32(be.Uint16(p))
	sum = sum&0xffff + sum>>16
	be.PutUint16(p[10:], ^uint16(sum+sum>>16))
}
