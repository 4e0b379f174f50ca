package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// farEnd is the address of the party on the data network: 198.51.100.1.
const farEnd session.Address = 198<<24 | 51<<16 | 100<<8 | 1

// A packet ends with a mark and its place in world.packets, so that it is known in any frame.
const (
	trailerMark    = 0x62_61_74_6f_6e_73_69_6d
	trailerBytes   = 12
	smallestPacket = 20 + trailerBytes
)

// packet is one IP packet. A nil party is the far end.
type packet struct {
	number     int
	from, to   *subscriber
	session    session.ID // of the phone that sent it
	bytes      int
	sentAt     time.Duration
	heardAt    time.Duration // of its first copy
	deliveries int           // by cores to phones
	accepted   int           // of those
	copies     int           // that were heard
}

func (p *packet) String() string {
	return fmt.Sprintf("packet %d, sent at %.4f", p.number, p.sentAt.Seconds())
}

// flow is a steady run of packets.
type flow struct {
	voice bool
	bytes int
	every time.Duration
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
	source, destination := addressOf(from), addressOf(to)
	if source == 0 || destination == 0 {
		return
	}
	ip := make(session.Packet, f.bytes)
	if ip[0] = 0x45; f.voice {
		ip[1] = 46 << 2
	}
	binary.BigEndian.PutUint32(ip[12:], uint32(source))
	binary.BigEndian.PutUint32(ip[16:], uint32(destination))
	binary.BigEndian.PutUint64(ip[len(ip)-trailerBytes:], trailerMark)
	binary.BigEndian.PutUint32(ip[len(ip)-4:], uint32(len(w.packets)))
	w.packets = append(w.packets, packet{number: len(w.packets), from: from, to: to, bytes: f.bytes, sentAt: w.now})
	if from == nil {
		w.gateways[0].sendPacket(ip)
		return
	}
	h := from.handset
	w.packets[len(w.packets)-1].session = h.session
	from.sentBytes += uint64(f.bytes)
	h.do(func(now mono.Time) { h.beam.SendPacket(now, 0, ip) })
}

// packetIn returns the packet that data ends with, or nil.
func (w *world) packetIn(data []byte) *packet {
	if len(data) < smallestPacket || binary.BigEndian.Uint64(data[len(data)-trailerBytes:]) != trailerMark {
		return nil
	}
	return &w.packets[binary.BigEndian.Uint32(data[len(data)-4:])]
}

// heard notes that a party has received a packet.
func (w *world) heard(by *subscriber, ip session.Packet) {
	p := w.packetIn(ip)
	if p == nil || len(ip) != p.bytes {
		w.fail("agreement", "a packet arrived that nobody sent: %x", ip)
		return
	}
	if by != nil {
		if p.accepted++; p.accepted > p.deliveries {
			w.fail("stale_rejected", "%v accepts a replay of %v", by.handset, p)
		}
	}
	w.checkBar(p.from, p)
	w.checkBar(by, p)
	if by != p.to {
		return // the address changed hands while the packet was on its way
	}
	if p.copies++; p.copies == 1 {
		p.heardAt = w.now
	}
	if by == nil {
		p.from.lastUplink = p.sentAt
	} else if p.from == nil {
		by.lastDownlink = p.sentAt
	}
}
