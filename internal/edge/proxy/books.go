package proxy

import (
	"encoding/binary"
	"maps"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A downlink packet is billed only if it is sent on N3, even if the process is killed at any instruction:
//
//  1. Deliver queues it, with the label of Delivery.
//  2. KeepChanges puts its count in the records, or its step in the journal, and the turn is committed.
//  3. Only then is it sent, or does any core hear of the count.
//
// A successor does not send what was still queued, since the gNB may have dropped the tunnel by then. If such a packet's turn
// was committed, the successor takes its count back.

// A label has what it takes to undo a count. That of a datagram which is no UE's delivery has only its turn.
//
//	bytes(24) lane(4) flags(4) the UE's serial number(32) | the sender's address(32) the turn(32)
const (
	unpaidLabel, voiceLabel = 1 << 32, 1 << 33
	billedLabel             = udp.Lasting // see phone.HandedBack
	bytesShift, fromShift   = 40, 32
	laneShift, laneLabel    = 36, 0xf << 36
	ueLabel                 = laneLabel | (1<<32 - 1)
	// deliveryBytes is a label without its turn.
	deliveryBytes = 12
)

// deliverCounted gives Deliver a packet that a phone has counted.
func (p *Proxy) deliverCounted(now mono.Time, i phone.Index, ip session.Packet) {
	u := p.ues[i].id
	p.delivering = p.labelOf(u, ip.Source(), len(ip), ip.Voice())
	network, paid := p.beam.Delivery(ip)
	if !paid {
		p.delivering[0] |= unpaidLabel
	}
	p.deliver(now, u, network, ip)
	p.delivering = noLabel
}

var noLabel udp.Label

func (p *Proxy) labelOf(u UE, from session.Address, bytes int, isVoice bool) udp.Label {
	what := uint64(bytes)<<bytesShift | uint64(p.lane)<<laneShift | u.serial()
	if isVoice {
		what |= voiceLabel
	}
	return udp.Label{what, uint64(from) << fromShift}
}

// Delivery returns the label of the packet that Deliver is being given, or of any other datagram for N3.
func (p *Proxy) Delivery() udp.Label {
	return udp.Label{p.delivering[0], p.delivering[1] | uint64(uint32(p.records.Turn()))}
}

// AppendDelivery adds to a turn's list for the mirror, if a label is a delivery's.
func AppendDelivery(list []byte, label udp.Label) []byte {
	if label[0] == 0 {
		return list
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(list, label[0]), uint32(label[1]>>fromShift))
}

// KeepBooks keeps the counts of all that has been given to Deliver. EndTurn does so too, but by then they have left the cache.
func (p *Proxy) KeepBooks() { p.beam.TakeBooks(p.keepBooks) }

// unsent is a UE's downlink packets that an earlier process had counted, and still had queued for N3.
type unsent []phone.Undelivered

func (u *unsent) Code(c *wire.Codec) {
	wire.List(c, (*[]phone.Undelivered)(u), func(packet *phone.Undelivered, c *wire.Codec) {
		wire.Int(c, &packet.From)
		wire.Int(c, &packet.Bytes)
		c.Flags(&packet.Paid, &packet.MayHaveLeft, &packet.Billed)
	})
}

func unsentOf(s *records.Store, serial uint64) (u unsent) {
	if record := s.Get(records.Unsent, serial); record == nil || wire.Decode(slices.Clone(record), &u) != nil {
		return nil
	}
	return u
}

// Leftovers gathers the packets that the last process had counted and not sent, so that each UE's record is written once.
type Leftovers struct {
	front *records.Store
	byUE  map[uint64]unsent // by ueLabel
}

// NewLeftovers returns none.
func NewLeftovers(front *records.Store) *Leftovers { return &Leftovers{front, map[uint64]unsent{}} }

// Unsent takes a datagram that the last process had queued for N3, and reports whether that is still to be sent. That process
// did not commit the turn, nor any later one.
func (l *Leftovers) Unsent(turn uint64, label udp.Label) bool {
	committed := int32(uint32(turn)-uint32(label[1])) > 0
	if committed && label.Expires() {
		l.add(label, false)
	}
	return committed && !label.Expires()
}

func (l *Leftovers) add(label udp.Label, mayHaveLeft bool) {
	packet := undeliveredOf(label)
	packet.MayHaveLeft = mayHaveLeft
	l.byUE[label[0]&ueLabel] = append(l.byUE[label[0]&ueLabel], packet)
}

// Keep has their counts taken back when their UEs are restored.
func (l *Leftovers) Keep() {
	for _, ue := range slices.Sorted(maps.Keys(l.byUE)) {
		s, serial := l.front.Lane(laneOf(ue)), uint64(uint32(ue))
		if s != nil && s.Get(records.Checkpoint, serial) != nil {
			s.Put(records.Unsent, serial, wire.Append(nil, new(append(unsentOf(s, serial), l.byUE[ue]...))))
		}
	}
	clear(l.byUE)
}

func laneOf(label uint64) records.Lane { return records.Lane(label & laneLabel >> laneShift) }

func undeliveredOf(label udp.Label) phone.Undelivered {
	return phone.Undelivered{
		From: session.Address(label[1] >> fromShift), Bytes: label[0] >> bytesShift, Paid: label[0]&unpaidLabel == 0, Billed: label[0]&billedLabel != 0,
	}
}

// TakeBackExpired takes the labels of packets that have waited too long to be sent, of any lane, before any later answer on N3.
func (p *Proxy) TakeBackExpired(now mono.Time, labels []udp.Label) {
	bySerial := map[uint64]unsent{}
	for _, label := range labels {
		if serial := uint64(uint32(label[0])); laneOf(label[0]) == p.lane {
			bySerial[serial] = append(bySerial[serial], undeliveredOf(label))
		}
	}
	p.now = now
	for i := 0; len(bySerial) > 0 && i < len(p.ues); i++ {
		if u := p.ues[i]; u != nil && bySerial[u.id.serial()] != nil {
			p.beam.WriteOffUnsent(now, u.id.index(), bySerial[u.id.serial()])
		}
	}
}

// NoteUnsentTurns is for a mirror that takes over. It was not told that the packets of the last turns have gone.
// The first piece of those may have. If its predecessor may yet say so, SettleLastPiece must follow.
func NoteUnsentTurns(s *records.Store, mayHear bool) {
	forgetLastPiece(s)
	var pieces Pieces
	left := NewLeftovers(s)
	defer left.Keep()
	for turn, list := range s.All(records.Deliveries) {
		sent, _ := binary.Uvarint(s.Get(records.Delivered, turn))
		for list = list[min(sent, uint64(len(list))):]; len(list) >= deliveryBytes; list = list[deliveryBytes:] {
			label := udp.Label{binary.LittleEndian.Uint64(list), uint64(binary.LittleEndian.Uint32(list[8:])) << fromShift}
			mayHear = mayHear && !pieces.Begins(label)
			left.add(label, mayHear)
		}
		mayHear = false
		s.Delete(records.Deliveries, turn)
		s.Delete(records.Delivered, turn)
	}
}

// forgetLastPiece gives up that of an earlier takeover, for UEs that were never restored.
func forgetLastPiece(front *records.Store) {
	for lane := range records.Lane(records.Lanes + 1) {
		if s := front.Lane(lane); s != nil {
			for _, serial := range s.IDs(records.Unsent) {
				u := unsentOf(s, serial)
				for i := range u {
					u[i].MayHaveLeft = false
				}
				s.Put(records.Unsent, serial, wire.Append(nil, &u))
			}
		}
	}
}

// takeBackUnsent follows the restoring of a UE's phone. A new checkpoint must follow in the same turn.
func (p *Proxy) takeBackUnsent(u *ue, stays bool) {
	for _, packet := range unsentOf(p.records, u.id.serial()) {
		if packet.MayHaveLeft = packet.MayHaveLeft && stays && p.lastPiece.awaited; packet.MayHaveLeft {
			p.lastPiece.ues = append(p.lastPiece.ues, u.id)
		}
		p.beam.TakeBack(u.id.index(), packet)
	}
	p.records.Delete(records.Unsent, u.id.serial())
}

// lastPiece is the UEs whose packets a deposed member may have sent: see phone/lastpiece.go.
type lastPiece struct {
	awaited bool
	ues     []UE
}

// AwaitLastPiece precedes KeepUEsIn, and SettleLastPiece must follow. Otherwise all that may be unsent comes off the bills at once.
func (p *Proxy) AwaitLastPiece() { p.lastPiece.awaited = true }

// SettleLastPiece takes the deposed member's word, or the lack of it.
func (p *Proxy) SettleLastPiece(now mono.Time, hasLeft bool) {
	var reopen phone.Reopen
	if p.now = now; hasLeft && p.lastPiece.awaited {
		reopen = p.reopen
		for _, serial := range p.records.IDs(records.Unsent) {
			p.Restore(now, Serial(serial))
		}
	}
	for _, id := range p.lastPiece.ues {
		if p.find(id) != nil {
			p.beam.SettleLastPiece(now, id.index(), reopen)
		}
	}
	p.lastPiece = lastPiece{}
}

// DropLastPiece precedes anything after which a UE might not get a packet that the deposed member sends late.
func (p *Proxy) DropLastPiece(now mono.Time, id UE) {
	if p.lastPiece.awaited && p.at(now, id) != nil {
		p.beam.SettleLastPiece(now, id.index(), nil)
	}
}
