package drive

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
	"baton/internal/verify/audit/record"
)

// A packet is an IPv4 header, these numbers, padding, and a checksum of all that.
const (
	ownerAt  = 20 // the phone that sent it, or whose far end did
	forAt    = 24 // the phone that it is meant for; the owner if that is a far end
	numberAt = 28
	epochAt  = 32 // the sender's, or zero from a far end

	farEnd = session.Address(192<<24 | 2<<8 | 1)

	// A run is packets alike in all but their time. It ends at a gap or at its longest.
	runGap     = 100 * time.Millisecond
	runLongest = time.Second
)

var order = binary.BigEndian

func (f *field) build(owner, to int, source, destination session.Address, epoch session.Epoch, size int, voice bool) []byte {
	u, p := &f.users[owner], f.packet[:size]
	p[0], p[1], p[8], p[9] = 0x45, 0, 64, 253
	if voice {
		p[1] = 46 << 2
	}
	order.PutUint16(p[2:], uint16(size))
	for i, v := range [...]uint32{uint32(source), uint32(destination), uint32(owner), uint32(to), uint32(len(u.arrived)), uint32(epoch)} {
		order.PutUint32(p[12+4*i:], v)
	}
	order.PutUint32(p[size-4:], crc32.ChecksumIEEE(p[:size-4]))
	u.arrived = append(u.arrived, false)
	return p
}

// send sends from phone i to phone `to`, or to the far end if that is i.
func (f *field) send(i, to, size int, voice bool) {
	u, destination := &f.users[i], farEnd
	if to != i {
		destination = f.users[to].address
	}
	if u.address == 0 || destination == 0 {
		return
	}
	if u.sentUp += int64(size); to != i {
		f.users[to].sentDown += int64(size)
	}
	f.beam.SendPacket(f.now, phone.Index(i), f.build(i, to, u.address, destination, u.epoch, size, voice))
}

func (f *field) sendDown(i, size int, voice bool) {
	if u := &f.users[i]; u.address != 0 {
		u.sentDown += int64(size)
		f.door.SendPacket(f.now, f.build(i, i, farEnd, u.address, 0, size, voice))
	}
}

// take checks a packet that reached an address, and reports whether it is sound and the first copy.
func (f *field) take(receiver int, at session.Address, p session.Packet) bool {
	if len(p) < epochAt+8 || order.Uint32(p[len(p)-4:]) != crc32.ChecksumIEEE(p[:len(p)-4]) {
		f.note(receiver, record.Event{Kind: record.Damaged, Text: "it was changed on the way"})
		return false
	}
	if p.Destination() != at {
		f.note(receiver, record.Event{Kind: record.Damaged, Text: "it was for " + p.Destination().String()})
		return false
	}
	owner := int(order.Uint32(p[ownerAt:]))
	arrived := &f.users[owner].arrived[order.Uint32(p[numberAt:])]
	if *arrived {
		f.note(owner, record.Event{Kind: record.Doubled, Voice: p.Voice()})
		return false
	}
	if *arrived = true; p.Source() != farEnd {
		f.extend(owner, 0, record.Event{Kind: record.Uplink, Epoch: session.Epoch(order.Uint32(p[epochAt:]))}, p)
	}
	return true
}

func (f *field) atFarEnd(_ mono.Time, _ session.Epoch, ip []byte) { f.take(0, farEnd, ip) }

// Packet implements phone.Observer.
func (f *field) Packet(_ mono.Time, p phone.Index, from phone.Stamp, _ session.Epoch, ip []byte) {
	u := &f.users[p]
	if !f.take(int(p), u.address, ip) {
		return
	}
	if order.Uint32(ip[forAt:]) != uint32(p) { // the address changed hands while it travelled
		u.sentDown += int64(len(ip))
	}
	f.extend(int(p), 1, record.Event{Kind: record.Downlink, Node: from.Node, Epoch: from.Epoch, Version: from.Version}, ip)
}

func (f *field) extend(i, direction int, e record.Event, p session.Packet) {
	class := 0
	if e.Phone, e.Voice, e.Bytes = i, p.Voice(), int64(len(p)); e.Voice {
		class = 1
	}
	f.merge(&f.users[i].runs[direction][class], e)
}

// merge adds e to a run, or logs that run and starts another.
func (f *field) merge(run *record.Event, e record.Event) {
	now := f.elapsed()
	if run.Kind != "" {
		if run.Node == e.Node && run.Epoch == e.Epoch && run.Version == e.Version && now-run.At <= runGap && now-run.Since <= runLongest {
			run.At, run.Bytes = now, run.Bytes+e.Bytes
			return
		}
		f.log.Add(*run)
	}
	*run = e
	run.Since, run.At = now, now
}

type onAir struct {
	session session.ID
	node    session.NodeID
}

// listen notes the readable headers of a datagram, before the phones discard what they should.
func (f *field) listen(datagram []byte) {
	r := &f.reader
	for r.Reset(datagram); r.Next(); {
		i, known := f.bySession[r.Session]
		if r.Kind == radio.KindClear || !known {
			continue
		}
		key := onAir{r.Session, r.Node}
		if f.air[key] == nil {
			f.air[key] = &record.Event{}
		}
		e := record.Event{Kind: record.Air, Phone: i, Session: r.Session, Node: r.Node, Epoch: r.Epoch, Version: r.Version}
		if r.Kind == radio.KindPacket {
			e.Bytes = 1
		}
		f.merge(f.air[key], e)
	}
}

func (f *field) closeRuns() {
	for _, run := range f.air {
		f.log.Add(*run)
	}
	for i := range f.users {
		u := &f.users[i]
		for _, run := range append(u.runs[0][:], u.runs[1][:]...) {
			if run.Kind != "" {
				f.log.Add(run)
			}
		}
		f.note(i, record.Event{Kind: record.Sent, Up: u.sentUp, Down: u.sentDown})
	}
}
