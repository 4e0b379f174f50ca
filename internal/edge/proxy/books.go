package proxy

import (
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A downlink packet is billed if and only if it is sent on N3, even if the process is killed at any instruction:
//
//  1. Deliver puts it in a udp.Outbox, with the label of Delivery.
//  2. KeepBooks writes its count to the slate. So may a checkpoint before that.
//  3. Only then does the outbox send it, or any core hear of the count.
//
// The next process does not send what the outbox has left, since the gNB may have dropped the tunnel by then. If the slate has
// such a packet's count, it takes that back.

// A label is the serial number of a UE, and the slate's version. unpaidLabel is set above the former if the UE does not pay for the packet.
const unpaidLabel = 1 << 32

// Delivery returns the label of the packet that Deliver is being given. At any other time that is zero.
func (p *Proxy) Delivery() udp.Label {
	if p.delivering == 0 {
		return udp.Label{}
	}
	label := udp.Label{uint64(p.delivering >> indexBits), p.slate.version}
	if !p.beam.DeliveryIsPaid() {
		label[0] |= unpaidLabel
	}
	return label
}

// KeepBooks keeps the counts of all that has been given to Deliver. Call it before anything is sent, which may be from within Send of a socket.
func (p *Proxy) KeepBooks() {
	if p.slate.memory == nil {
		p.beam.TakeBooks(nil)
		return
	}
	p.beam.TakeBooks(func(i phone.Index, books []byte) { p.keepBooks(p.ues[i], books) })
}

// unsent is a downlink packet that the last process had queued for N3 when it was killed.
type unsent struct {
	phone.Undelivered
	version uint64 // a later record of its UE's state or books has its count
}

// Unsent takes a packet that the last process has left in its outbox. Call it before KeepUEsIn.
func (p *Proxy) Unsent(label udp.Label, ip session.Packet) {
	if !ip.Valid() {
		return
	}
	serial := uint32(label[0])
	packet := phone.Undelivered{From: ip.Source(), Bytes: uint64(len(ip)), Paid: label[0]&unpaidLabel == 0}
	p.unsent[serial] = append(p.unsent[serial], unsent{packet, label[1]})
}

// takeBackUnsent follows the restoring of a UE's phone.
func (p *Proxy) takeBackUnsent(l *left, i phone.Index) {
	for _, packet := range p.unsent[l.serial] {
		if l.countedUpTo > packet.version {
			p.beam.TakeBack(i, packet.Undelivered)
		}
	}
	delete(p.unsent, l.serial)
}
