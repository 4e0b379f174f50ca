package crowd

import (
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
)

// longestSpan bounds how much time one record of packets covers.
const longestSpan = 5 * time.Second

// flow counts the packets of one phone in one direction.
type flow struct {
	sent tally

	// The open span: packets that have arrived under one stamp, and are not in the log yet.
	arrived     tally
	since, last mono.Time
	stamp       phone.Stamp
}

type tally struct{ voice, data uint64 }

func (t *tally) add(p *packet) {
	if p.voice {
		t.voice += uint64(p.size)
	} else {
		t.data += uint64(p.size)
	}
}

// carry adds an arrival to a phone's flow. Kind is history.Up or history.Down.
func (c *Crowd) carry(now mono.Time, kind history.Kind, p int32, f *flow, stamp phone.Stamp, pkt *packet) {
	if stamp.Epoch != f.stamp.Epoch || stamp.Version != f.stamp.Version || stamp.Node.Core() != f.stamp.Node.Core() ||
		now.Sub(f.since) > longestSpan {
		c.closeSpan(kind, p, f)
		f.since, f.stamp = now, stamp
	}
	f.last = now
	c.count(&f.arrived, pkt)
	if c.charged(pkt) {
		c.progress.DeliveredBytes += uint64(pkt.size)
	}
}

func (c *Crowd) closeSpan(kind history.Kind, p int32, f *flow) {
	if f.arrived == (tally{}) {
		return
	}
	c.log.Add(history.Event{
		Kind: kind, At: f.last, Phone: p, Since: f.since, Node: f.stamp.Node, Epoch: f.stamp.Epoch, Version: f.stamp.Version,
		VoiceBytes: f.arrived.voice, DataBytes: f.arrived.data,
	})
	f.arrived = tally{}
}

// Packet implements phone.Observer. A packet from another phone comes with the epoch that it was carried under.
func (c *Crowd) Packet(now mono.Time, p phone.Index, from phone.Stamp, carried session.Epoch, ip []byte) {
	var pkt packet
	now = c.phoneClock.actual(now)
	c.answered(now, int32(p), from)
	switch {
	case !c.examine(now, int32(p), &pkt, pkt.read(ip)):
	case c.standard != nil:
		c.reachUE(now, from, &pkt)
	case c.arrive(now, carriage{carried, 0}, &pkt):
		c.carry(now, history.Down, int32(p), &c.handsets[p].down, from, &pkt)
	}
}

// hearFarEnd takes in what the gateway has delivered, each packet at the time that it did.
func (c *Crowd) hearFarEnd() {
	c.atGateway = c.gateway.fromPhones.take(c.atGateway)
	for i := range c.atGateway {
		memory.Ahead(i, len(c.atGateway), 3, quickLead, c.prefetchArrival)
		if a := &c.atGateway[i]; c.examine(a.at, history.Nobody, &a.packet, a.readable) {
			c.arrive(a.at, carriage{a.carried, a.gateway}, &a.packet)
		}
	}
}

// examine records what is wrong, if anything, with a packet that was delivered to a phone or the far end.
func (c *Crowd) examine(now mono.Time, receiver int32, pkt *packet, readable bool) bool {
	c.totals.Packets++
	var damage history.Damage
	switch {
	case !readable:
		damage = history.Corrupt
	case pkt.crowd != uint32(c.index) || pkt.to != receiver:
		damage = history.WrongPhone
	case !c.couldHaveSent(pkt):
		damage = history.Corrupt
	default:
		if c.readdress(pkt); pkt.destination == c.addressOf(receiver, pkt.from) && c.held(pkt.from, receiver, pkt.source) {
			return true
		}
		damage = history.WrongAddress
	}
	c.log.Add(history.Event{Kind: history.BadPacket, At: now, Phone: receiver, Damage: damage})
	return false
}

func (c *Crowd) couldHaveSent(pkt *packet) bool {
	if pkt.from < history.Nobody || int(pkt.from) >= len(c.handsets) || pkt.from == pkt.to {
		return false
	}
	if !pkt.voice {
		return uint64(pkt.seq) <= c.totals.DataSent
	}
	if pkt.stream >= uint32(len(c.streams)) {
		return false
	}
	s := &c.streams[pkt.stream]
	return s.from == pkt.from && s.to == pkt.to && pkt.seq <= s.counts.Sent
}

// addressOf returns the address of a phone, or of the far end of the other party.
func (c *Crowd) addressOf(p, other int32) session.Address {
	switch {
	case p != history.Nobody:
		return c.handsets[p].address
	case len(c.emergency) > 0 && c.emergency[other]:
		return c.centre
	}
	return c.farEnd
}

func (c *Crowd) charged(p *packet) bool {
	return len(c.emergency) == 0 || p.source != c.centre && p.destination != c.centre
}

// count keeps a packet to or from the emergency centre out of the history's bytes. So the checker lets it pass a bar and a balance, and fails any bill for it.
func (c *Crowd) count(t *tally, p *packet) {
	if c.charged(p) {
		t.add(p)
	}
}

// held reports whether a sender has the address, or had it last: its session may end while a packet is on its way.
func (c *Crowd) held(p, receiver int32, a session.Address) bool {
	return a == c.addressOf(p, receiver) || p != history.Nobody && a == c.handsets[p].former
}

// carriage is the epoch that a packet was carried under, and the arrival's gateway.
type carriage struct {
	epoch   session.Epoch
	gateway uint32
}

// arrive credits a sound packet to its sender and its call, and reports whether it is the first copy.
func (c *Crowd) arrive(now mono.Time, carried carriage, pkt *packet) (first bool) {
	first = c.countCopy(now, pkt)
	c.creditSender(now, carried, pkt, first)
	return first
}

func (c *Crowd) countCopy(now mono.Time, pkt *packet) (first bool) {
	if pkt.voice {
		return c.arriveVoice(now, pkt)
	}
	return c.arriveDatum(now, pkt)
}

func (c *Crowd) creditSender(now mono.Time, carried carriage, pkt *packet, first bool) {
	if pkt.from == history.Nobody {
		return
	}
	h, toPhone := &c.handsets[pkt.from], pkt.to != history.Nobody
	last := &h.atFarEnd
	if toPhone {
		last = &h.atPartner
	}
	if carried != *last {
		*last = carried
		c.log.Add(history.Event{Kind: history.Carried, At: now, Phone: pkt.from, ToPhone: toPhone, Epoch: carried.epoch, Units: carried.gateway})
	}
	if first {
		c.deliverUplink(now, pkt)
	}
}

// deliverUplink counts the first copy of a packet for the phone that sent it, if one did.
func (c *Crowd) deliverUplink(now mono.Time, pkt *packet) {
	if pkt.from != history.Nobody {
		c.carry(now, history.Up, pkt.from, &c.handsets[pkt.from].up, phone.Stamp{Epoch: pkt.epoch, Version: pkt.version}, pkt)
	}
}

// arriveVoice counts a copy of a frame or a tone, and reports whether it is the first.
func (c *Crowd) arriveVoice(now mono.Time, pkt *packet) bool {
	s, delay := &c.streams[pkt.stream], now.Sub(pkt.due)
	first, heard := s.isFirst(pkt.due), delay <= history.HeardWithin && !pkt.unmarked
	s.arrived = max(s.arrived, pkt.seq)
	switch {
	case pkt.seq == 0:
	case !first:
		s.counts.Duplicated++
	case !heard:
		s.counts.Late++
	default:
		s.counts.Heard++
		s.delays.add(delay)
		c.progress.FramesHeard++
		c.voiceDelay[s.group].add(delay)
	}
	if first && heard && s.live && now >= s.last { // a far end may have heard it before the call was dialled
		if !s.answered && c.opposite(s).answered {
			c.progress.CallsUp++
		}
		s.hearFrame(now, turnOf(pkt.due), c.log)
	}
	return first
}

// opposite returns the other direction of a stream's call.
func (c *Crowd) opposite(s *stream) *stream {
	if s.to != history.Nobody {
		return &c.streams[c.handsets[s.to].speaks]
	}
	return &c.streams[c.handsets[s.from].hears]
}
