package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/checksum"
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// farEnd is the address of the party on the data network: 198.51.100.1.
const farEnd session.Address = 198<<24 | 51<<16 | 100<<8 | 1

// A packet ends with a mark and its place in world.packets, so that it is known in any frame.
const (
	trailerMark    = 0x62_61_74_6f_6e_73_69_6d
	trailerBytes   = 12
	smallestPacket = 28 + trailerBytes
)

// packet is one IP packet. A nil party is the far end.
type packet struct {
	number     int
	from, to   *subscriber
	sender     *counter        // if it is from a phone
	version    session.Version // the profile that its sender knew
	ip         session.Packet
	bytes      int
	sentAt     time.Duration
	heardAt    time.Duration // of its first copy
	copies     int           // that its addressee took
	takenBy    *counter
	countedFor *subscriber // by the last whole edge that sent it on N3
	sentTo     []*tower
	handedBack bool // the last gNB that was sent it has forwarded it to its edge
	stranded   bool // an edge has sent it to a gNB that its UE had left, and nobody has taken it since
	unsent     bool // its UE had no gNB, and dropped it
	excessive  bool // a gateway may clear its mark
}

func (p *packet) String() string {
	return fmt.Sprintf("packet %d, sent at %.4f", p.number, p.sentAt.Seconds())
}

// voiceBitsPerS is the allowance for voice that the manual gives.
const voiceBitsPerS = 256_000

// flow is a steady run of packets.
type flow struct {
	voice bool
	bytes int
	every time.Duration
	far   session.Address // on the data network, if that is not farEnd
	rtp   *rtpSource      // nil if its packets are not RTP
}

// rtpSource is one way of one call.
type rtpSource struct {
	ssrc    uint32
	frames  uint16
	reports bool // its packets are RTCP
}

// fill writes the header of its next packet.
func (r *rtpSource) fill(payload []byte, now time.Duration) {
	const version, pcma, receiverReport, clockRate = 0x80, 8, 201, 8000
	if payload[0], payload[1] = version, receiverReport; r.reports {
		return
	}
	r.frames, payload[1] = r.frames+1, pcma
	binary.BigEndian.PutUint16(payload[2:], r.frames)
	binary.BigEndian.PutUint32(payload[4:], uint32(now/(second/clockRate)))
	binary.BigEndian.PutUint32(payload[8:], r.ssrc)
}

// excessive reports whether a flow is marked as voice and goes beyond the allowance for it.
func (f flow) excessive() bool {
	return f.voice && f.every > 0 && time.Duration(8*f.bytes)*second > voiceBitsPerS*f.every
}

var voiceFlow = flow{voice: true, bytes: 60, every: 20 * ms}

// talk is traffic both ways, until over is set.
type talk struct{ over bool }

func (w *world) converse(a, b *subscriber, f flow) *talk {
	t := &talk{}
	w.stream(t, a, b, f)
	w.stream(t, b, a, f)
	return t
}

func (w *world) stream(t *talk, from, to *subscriber, f flow) {
	if w.anyDestination && (from == nil || to == nil) {
		f.far = oneOf(w, farEnd, emergencyCentre, topUpPage)
	}
	w.after(w.between(0, f.every), func() {
		w.every(f.every, func() bool {
			if !t.over {
				w.send(from, to, f)
			}
			return !t.over
		})
	})
}

func addressOf(s *subscriber) session.Address {
	if s == nil {
		return farEnd
	}
	return s.handset.address
}

// send sends one packet, if both parties have an address.
func (w *world) send(from, to *subscriber, f flow) {
	if from != nil {
		w.sendFrom(from.handset, to, f)
	} else if destination := addressOf(to); destination != 0 {
		ip := w.newPacket(cmp.Or(f.far, farEnd), destination, f)
		w.packets = append(w.packets, packet{number: len(w.packets), to: to, ip: ip, bytes: f.bytes, sentAt: w.now})
		w.sendFromOutside(slices.Clone(ip))
	}
}

func (w *world) sendFrom(h *handset, to *subscriber, f flow) {
	if h.address == 0 || addressOf(to) == 0 {
		return
	}
	ip := w.newPacket(h.address, cmp.Or(f.far, addressOf(to)), f)
	w.packets = append(w.packets, packet{
		number: len(w.packets), from: h.sub, to: to, sender: h.counter, version: h.stamp.Version, ip: ip, bytes: f.bytes, sentAt: w.now,
		excessive: f.excessive() || f.voice && (w.voiceIsScarce || h.radio != nil && h.radio.uplinkMayBunch()),
	})
	if h.radio != nil {
		h.radio.send(slices.Clone(ip))
		return
	}
	h.do(func(b *phone.Beam, now mono.Time) { b.SendPacket(now, 0, slices.Clone(ip)) })
}

// newPacket makes voice a sound UDP datagram, whose headers are shortened on the way. Data is of no known protocol, and travels whole.
func (w *world) newPacket(source, destination session.Address, f flow) session.Packet {
	const udpProtocol, hops, rtpPort = 17, 64, 5004
	ip, be := make(session.Packet, f.bytes), binary.BigEndian
	ip[0], ip[8] = 0x45, hops
	be.PutUint16(ip[2:], uint16(len(ip)))
	be.PutUint32(ip[12:], uint32(source))
	be.PutUint32(ip[16:], uint32(destination))
	if f.voice {
		ip[1] = 46 << 2
	}
	if f.rtp != nil {
		f.rtp.fill(ip[28:], w.now)
	}
	if f.voice || f.rtp != nil {
		ip[9] = udpProtocol
		be.PutUint32(ip[20:], rtpPort<<16|rtpPort)
		be.PutUint16(ip[24:], uint16(len(ip)-20))
	}
	setChecksum(ip)
	be.PutUint64(ip[len(ip)-trailerBytes:], trailerMark)
	be.PutUint32(ip[len(ip)-4:], uint32(len(w.packets)))
	return ip
}

func setChecksum(ip session.Packet) {
	ip[10], ip[11] = 0, 0
	binary.BigEndian.PutUint16(ip[10:], ^checksum.Sum(ip[:20], 0))
}

// unmarked returns a packet as it leaves a gateway if it was beyond the allowance for voice.
func unmarked(ip session.Packet) session.Packet {
	ip = slices.Clone(ip)
	ip[1] = 0
	setChecksum(ip)
	return ip
}

// sendFromOutside gives a packet to a gateway that is running.
func (w *world) sendFromOutside(ip session.Packet) {
	first := 0
	if w.layout.anyIngress {
		first = w.random.IntN(len(w.gateways))
	}
	for i := range w.gateways {
		if g := w.gateways[(first+i)%len(w.gateways)]; g.attracts(ip) {
			g.sendPacket(ip)
			return
		}
	}
}

// packetIn returns the packet that data ends with, or nil.
func (w *world) packetIn(data []byte) *packet {
	if len(data) < smallestPacket || binary.BigEndian.Uint64(data[len(data)-trailerBytes:]) != trailerMark {
		return nil
	}
	return &w.packets[binary.BigEndian.Uint32(data[len(data)-4:])]
}

// taken judges a packet that a last receiver has passed on: a subscriber's phone, or with none, a gateway.
func (w *world) taken(by *subscriber, c *counter, carried session.Epoch, ip session.Packet) {
	p := w.packetIn(ip)
	if p == nil || !slices.Equal(ip, p.ip) && (by != nil || !p.excessive || !slices.Equal(ip, unmarked(p.ip))) {
		w.fail("agreement", "a packet arrived that nobody sent: %x", ip)
		return
	}
	w.log("%v is taken by %s, carried from %v under epoch %d", p, c.name, ip.Source(), carried)
	// A liar can take a packet with each of its halves, and send one from each.
	lied := by != nil && by.lies && p.takenBy != c || p.from != nil && p.from.lies
	if p.takenBy != nil && !lied {
		w.fail("each_once", "%v is taken twice: by %s and by %s", p, p.takenBy.name, c.name)
	}
	p.takenBy = c
	if p.from != nil && p.from.holder != nil { // a UE keeps a packet until some edge serves it
		p.sender = p.from.handset.counter
	}
	if p.from != nil {
		w.checkFence(c, origin{p.from, ip.Source()}, carried, p)
	}
	exemption := w.exemptionOfTaken(p, by)
	if exemption == session.Charged {
		w.noteTaken(p, by, c)
	}
	if exemption != session.Emergency {
		w.checkBar(p.from, p)
		w.checkBar(by, p)
	}
	if by != p.to {
		return // the address changed hands while the packet was on its way
	}
	p.copies++
	if p.copies == 1 {
		p.heardAt = w.now
	}
	if by == nil {
		p.from.lastUplink = p.sentAt
	} else if p.from == nil {
		by.lastDownlink = p.sentAt
	}
}

func (w *world) checkFence(c *counter, from origin, carried session.Epoch, p *packet) {
	switch {
	case from.sub.tenures[carried] == nil:
		w.fail("single_owner", "%v was carried under epoch %d, which no core has held", p, carried)
	case carried < c.fences[from]:
		w.fail("stale_rejected", "%v is taken under epoch %d, after another under %d", p, carried, c.fences[from])
	}
	c.fences[from] = carried
}
