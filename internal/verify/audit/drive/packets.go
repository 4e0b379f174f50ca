package drive

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
	"baton/internal/verify/audit/record"
)

// A packet is an IPv4 and a UDP header, these numbers, padding, and a checksum of all that.
const (
	ownerAt    = 28 // the phone that sent it, or whose far end did
	numberAt   = 32
	epochAt    = 36 // the sender's, or zero from a far end
	sessionAt  = 40 // the owner's
	leastBytes = sessionAt + 8 + 4

	farEnd = session.Address(192<<24 | 2<<8 | 1)

	// A run is packets alike in all but their time. It ends at a gap or at its longest.
	runGap     = 100 * time.Millisecond
	runLongest = time.Second
)

// sentPacket is what became of a packet.
type sentPacket struct {
	atMs                       int32
	voice, fromFarEnd, arrived bool
}

func (p sentPacket) direction() string {
	if p.fromFarEnd {
		return string(record.Downlink)
	}
	return string(record.Uplink)
}

var order = binary.BigEndian

func (f *field) build(owner int, source, destination session.Address, epoch session.Epoch, size int, voice bool) []byte {
	u, p := &f.users[owner], f.packet[:size]
	p[0], p[1], p[8], p[9] = 0x45, 0, 64, 17
	if voice {
		p[1] = 46 << 2
	}
	order.PutUint16(p[2:], uint16(size))
	const ports = 5004<<16 | 5004
	for i, v := range [...]uint32{uint32(source), uint32(destination), ports, uint32(size-20) << 16, uint32(owner), uint32(len(u.packets)), uint32(epoch)} {
		order.PutUint32(p[12+4*i:], v)
	}
	order.PutUint64(p[sessionAt:], uint64(u.session))
	setHeaderChecksum(p[:20])
	order.PutUint32(p[size-4:], checksum(p))
	u.packets = append(u.packets, sentPacket{atMs: int32(f.elapsed().Milliseconds()), voice: voice, fromFarEnd: source == farEnd})
	return p
}

// checksum covers the mark too. All the audit's voice is within the allowance, so nothing may clear it.
func checksum(p []byte) uint32 { return crc32.ChecksumIEEE(p[:len(p)-4]) }

func intact(p []byte) bool { return len(p) >= leastBytes && order.Uint32(p[len(p)-4:]) == checksum(p) }

func setHeaderChecksum(header []byte) {
	order.PutUint16(header[10:], 0)
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(order.Uint16(header[i:]))
	}
	sum = sum>>16 + sum&0xffff
	order.PutUint16(header[10:], ^uint16(sum+sum>>16))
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
	if packet := f.build(i, u.address, destination, u.epoch, size, voice); u.ue != nil {
		u.ue.Send(packet)
	} else {
		f.beam.SendPacket(f.now, u.phone, packet)
	}
}

func (f *field) sendDown(i, size int, voice bool) {
	if u := &f.users[i]; u.address != 0 {
		f.route(f.build(i, farEnd, u.address, 0, size, voice))
	}
}

// take checks a packet that reached a phone, or else a gateway node. A UE is not told the carried epoch.
// It returns the packet's owner, and whether it is sound and the first copy.
func (f *field) take(receiver int, by *gatewayNode, carried session.Epoch, p session.Packet) (owner int, first bool) {
	at := farEnd
	if by == nil {
		at = f.users[receiver].address
	}
	if !intact(p) {
		f.note(receiver, record.Event{Kind: record.Damaged, Text: "it was changed on the way"})
		return 0, false
	}
	if p.Destination() != at {
		f.note(receiver, record.Event{Kind: record.Damaged, Text: "it was for " + p.Destination().String()})
		return 0, false
	}
	owner = int(order.Uint32(p[ownerAt:]))
	if toUE := by == nil && f.users[receiver].ue != nil; !toUE && carried < session.Epoch(order.Uint32(p[epochAt:])) {
		f.note(owner, record.Event{Kind: record.Damaged, Text: "under an epoch that its sender had left"})
	}
	sent := &f.users[owner].packets[order.Uint32(p[numberAt:])]
	if sent.arrived {
		f.note(owner, record.Event{Kind: record.Doubled, Voice: sent.voice, Text: sent.direction()})
		return owner, false
	}
	sent.arrived = true
	run := record.Event{Kind: record.Uplink, Session: session.ID(order.Uint64(p[sessionAt:])), Epoch: carried, Partner: receiver}
	if by != nil {
		run.Partner, run.Node, run.Position = owner, by.config.Credentials.Node, by.boots
	}
	if !sent.fromFarEnd {
		f.extend(owner, run, p)
	}
	return owner, true
}

// Packet implements phone.Observer.
func (f *field) Packet(_ mono.Time, p phone.Index, from phone.Stamp, carried session.Epoch, ip []byte) {
	i := f.userOf[p]
	sender, first := f.take(i, nil, carried, ip)
	if first {
		f.extend(i, record.Event{Kind: record.Downlink, Session: f.users[i].session, Node: from.Node, Epoch: from.Epoch, Version: from.Version, Partner: sender}, ip)
	}
}

func (f *field) extend(i int, e record.Event, p session.Packet) {
	u := &f.users[i]
	e.Phone, e.Voice, e.Bytes, e.Units = i, p.Voice(), int64(len(p)), 1
	open := slices.IndexFunc(u.runs, func(run record.Event) bool {
		return run.Kind == e.Kind && run.Voice == e.Voice && run.Partner == e.Partner
	})
	if open < 0 {
		open, u.runs = len(u.runs), append(u.runs, record.Event{})
	}
	f.merge(&u.runs[open], e, f.instant())
}

// merge adds e to a run, or logs that run and starts another.
func (f *field) merge(run *record.Event, e record.Event, now time.Duration) {
	if run.Kind != "" {
		alike := run.Node == e.Node && run.Session == e.Session && run.Epoch == e.Epoch && run.Version == e.Version && run.Position == e.Position
		if alike && now-run.At <= runGap && now-run.Since <= runLongest {
			run.At, run.Bytes, run.Units = now, run.Bytes+e.Bytes, run.Units+e.Units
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
		f.merge(f.air[key], e, f.instant())
	}
}

func (f *field) closeRuns() {
	for _, run := range f.air {
		f.log.Add(*run)
	}
	for i := range f.users {
		for _, run := range f.users[i].runs {
			f.log.Add(run)
		}
		f.noteLosses(i)
		f.note(i, record.Event{Kind: record.End})
	}
}

func (f *field) noteLosses(i int) {
	for _, kind := range []sentPacket{{}, {voice: true}, {fromFarEnd: true}, {voice: true, fromFarEnd: true}} {
		if kind == (sentPacket{voice: true}) && listenerOf(i) != i { // its listener may be owed nothing
			continue
		}
		var run record.Event
		for _, p := range f.users[i].packets {
			if !p.arrived && p.voice == kind.voice && p.fromFarEnd == kind.fromFarEnd {
				f.merge(&run, record.Event{Kind: record.Lost, Phone: i, Voice: p.voice, Units: 1, Text: p.direction()}, time.Duration(p.atMs)*time.Millisecond)
			}
		}
		if run.Kind != "" {
			f.log.Add(run)
		}
	}
}
