package proxy

import (
	"slices"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A downlink packet is billed only if it is sent on N3, even if the process is killed at any instruction:
//
//  1. Deliver queues it, with the label of Delivery.
//  2. KeepBooks puts its count in the records, and the turn is committed.
//  3. Only then is it sent, or does any core hear of the count.
//
// A successor does not send what was still queued, since the gNB may have dropped the tunnel by then. If such a packet's turn
// was committed, the successor takes its count back.

// A label is the serial number of a UE, and the turn. unpaidLabel is set above the former if the UE does not pay for the packet.
const unpaidLabel = 1 << 32

// Delivery returns the label of the packet that Deliver is being given. At any other time that names no UE.
func (p *Proxy) Delivery() udp.Label {
	label := udp.Label{p.delivering.serial(), p.records.Turn()}
	if p.delivering != 0 && !p.beam.DeliveryIsPaid() {
		label[0] |= unpaidLabel
	}
	return label
}

// KeepBooks keeps the counts of all that has been given to Deliver. EndTurn does so too, but by then they have left the cache.
func (p *Proxy) KeepBooks() {
	p.beam.TakeBooks(func(i phone.Index, books []byte) { p.records.Put(records.Counters, p.ues[i].id.serial(), books) })
}

// unsent is a UE's downlink packets that an earlier process had counted, and still had queued for N3.
type unsent []phone.Undelivered

func (u *unsent) Code(c *wire.Codec) {
	wire.List(c, (*[]phone.Undelivered)(u), func(packet *phone.Undelivered, c *wire.Codec) {
		wire.Int(c, &packet.From)
		wire.Int(c, &packet.Bytes)
		c.Bool(&packet.Paid)
	})
}

func unsentOf(s *records.Store, serial uint64) (u unsent) {
	if record := s.Get(records.Unsent, serial); record == nil || wire.Decode(slices.Clone(record), &u) != nil {
		return nil
	}
	return u
}

// NoteUnsent records a packet of a committed turn that may not have been sent. Its count is taken back when its UE is restored.
func NoteUnsent(s *records.Store, label udp.Label, from session.Address, bytes int) {
	serial := uint64(uint32(label[0]))
	if s.Get(records.Checkpoint, serial) != nil {
		u := append(unsentOf(s, serial), phone.Undelivered{From: from, Bytes: uint64(bytes), Paid: label[0]&unpaidLabel == 0})
		s.Put(records.Unsent, serial, wire.Append(nil, &u))
	}
}

// takeBackUnsent follows the restoring of a UE's phone. A new checkpoint must follow in the same turn.
func (p *Proxy) takeBackUnsent(u *ue) {
	for _, packet := range unsentOf(p.records, u.id.serial()) {
		p.beam.TakeBack(u.id.index(), packet)
	}
	p.records.Delete(records.Unsent, u.id.serial())
}
