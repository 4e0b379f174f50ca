package phone

import (
	"math"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

const (
	// A phone keeps its last packets, to send again through another replica or core.
	maxRecent = 64
	recentFor = radio.RepeatsFor
	// overtaking is how far the target's way to a receiver may be ahead of the source's. The receiver
	// fences what the source still has in flight then, so the phone repeats even packets that the source took.
	overtaking = 130 * time.Millisecond
	// mostSends lets a voice frame be repeated once for a serving replica that has failed, and once for an anchor replica.
	mostSends = 3
	// lastCounters is how many records are left to a key when the phone starts asking for a new epoch.
	lastCounters = 1 << 16
)

// flows is a phone's end of its session's flows.
type flows struct {
	// A packet that is received needs these two,
	sources  sources
	received *count
	// any packet these,
	voiceAt      mono.Time // when it last sent voice
	voiceTakenAt mono.Time // and last took a first copy of voice
	talk         talk
	classifier   flow.Classifier
	// and one that is sent the rest.
	standing       triage.Call
	pace           meter.Pace
	uplink         flow.Outbound
	recent         recent
	listenAt       mono.Time // when its call next sees to its beacons
	strandedAt     mono.Time // see Beam.stranded
	sentToPhones   *count
	takenByPhones  *count
	unacknowledged unacknowledged
	marks          voiceMarks
	spoke          radio.Muted // the conversation of its last voice
	saidMutedAt    mono.Time
	exempt         *exempt // nil until it is needed
}

func (p *phone) active() *flows {
	if p.flows == nil {
		p.flows = &flows{}
	}
	return p.flows
}

// inCall reports whether the phone was sending voice at that time.
func (p *phone) inCall(at mono.Time) bool {
	return p.flows != nil && p.flows.voiceAt != 0 && at.Sub(p.flows.voiceAt) < session.InCallFor
}

// voiceFlows reports whether it is sending or receiving voice.
func (p *phone) voiceFlows(at mono.Time) bool {
	return p.inCall(at) || p.flows != nil && p.flows.voiceTakenAt != 0 && at.Sub(p.flows.voiceTakenAt) < session.InCallFor
}

type sent struct {
	at, lastAt mono.Time       // when it was first sent, and last
	credit     session.Version // that paid for it
	flow       *flow.Flow
	packet     frame.Packet
	sends      uint8              // how often it has been transmitted, up to mostSends
	refused    [session.Legs]bool // see Beam.refused
}

// recent is a ring that grows only while its oldest packet is younger than keep.
type recent struct {
	ring   []sent
	oldest int
}

func (r *recent) next(now mono.Time, keep time.Duration) *sent {
	if len(r.ring) == 0 || len(r.ring) < maxRecent && now.Sub(r.ring[r.oldest].at) < keep {
		r.ring = slices.Insert(r.ring, r.oldest, sent{})
	}
	s := &r.ring[r.oldest]
	r.oldest++
	if r.oldest == len(r.ring) {
		r.oldest = 0
	}
	room := s.packet.Bytes
	*s = sent{}
	s.at, s.lastAt, s.packet.Bytes = now, now, room
	return s
}

// SendPacket sends an IPv4 packet of at most session.MTU bytes. Between cores
// the phone keeps the last few; without a session it drops them.
func (b *Beam) SendPacket(now mono.Time, i Index, packet []byte) {
	p, ip := b.at(now, i), session.Packet(packet)
	if p.address == 0 || !ip.Valid() {
		return
	}
	if p.state == served && p.away == 0 && now >= p.deafUntil {
		b.tendLegs(p)
	}
	if ip.Voice() {
		b.offeredVoice(p)
	}
	s := b.stamp(p, ip)
	if s != nil && s.packet.Class == frame.Voice && !p.flows.standing.Redials(b.now) { // beacons cost a full core about as much as the call would
		b.listen(p)
	}
	switch {
	case s == nil: // it is held, or the session may have ended unheard
		if p.state == served {
			b.expect(p, deniedPatience)
			b.wake(p, p.probeAt)
		}
	case now < p.deafUntil || p.away != 0:
	case p.state == moving && p.tries > 0:
		b.transmit(p, radio.KindPacket, s)
		b.leaveTarget(p)
	case p.state == searching && s.packet.Class == frame.Voice:
		b.moveOn(p)
	case p.state != served:
	case p.counter > math.MaxUint32-lastCounters: // a new epoch brings a new key
		b.askForNewEpoch(p)
	case s.packet.Class == frame.Voice:
		b.transmit(p, radio.KindPacket, s)
		// The frames are their own clock, which spares a timer for each.
		if p.probeAt != 0 && now >= p.probeAt {
			b.step(p)
		}
		if p.ticket != nil {
			b.awaitLull(p)
		}
		if p.state == served {
			b.expect(p, signalPatience)
			b.watchCore(p)
		}
	default:
		b.transmit(p, radio.KindPacket, s)
		b.expect(p, dataPatience)
		b.wake(p, p.probeAt)
	}
}

func (b *Beam) askForNewEpoch(p *phone) {
	b.signal(p, p.node, &radio.Leave{})
	b.expect(p, signalPatience)
	b.wake(p, p.probeAt)
}

// stamp pays for a packet, numbers it and keeps it. It returns nil for one that is not allowed, or has to wait for a receiver.
func (b *Beam) stamp(p *phone, ip session.Packet) *sent {
	class, keep := frame.Data, recentFor
	if ip.Voice() {
		class = frame.Voice
	}
	refused := class == frame.Voice && p.flows != nil && p.flows.standing.Held(b.now)
	denied := p.profile.Barred || !p.profile.Service.Voice && !p.profile.Service.Data
	exemption := b.exemptionOf(p, ip.Destination())
	if refused && exemption != session.Emergency || denied && exemption == session.Charged {
		return nil
	}
	f, to := p.active(), b.flowTo(p, ip)
	if to == nil {
		return nil
	}
	class = f.classifier.Class(b.now, ip)
	if class == frame.Voice && p.profile.Service.NarrowsVoice() && exemption == session.Charged && !b.planTakesForVoice(p, ip) {
		class = frame.Data
	}
	if !b.maySend(p, to, class, ip, exemption) {
		to.Far = ip.Destination() // a flow to a gateway is for many addresses, and its Closes may not get through to the first
		return nil
	}
	if class == frame.Voice && p.state == served && p.away == 0 && b.now.Sub(p.heardAt) < steadyGap && b.now.Sub(p.lameAt) > overtaking {
		keep = overtaking
	}
	s := f.recent.next(b.now, keep)
	s.credit, s.flow = p.profile.CreditVersion, to
	to.Stamp(b.now, &s.packet, class, ip)
	s.packet.SetExemption(exemption)
	b.noteSent(p, class)
	if s.packet.Class == frame.Voice {
		f.standing.Speak(b.now, &s.packet)
		starting := !p.inCall(b.now)
		f.voiceAt, f.spoke.Far = b.now, ip.Destination()
		f.spoke.OwnPort, f.spoke.Port = ip.Ports()
		if !to.To.Phone() {
			f.unacknowledged.sent(b.now, to.To, starting)
			f.marks.sent(b.now, &s.packet)
		}
		if starting && p.state == served && p.askAt != 0 { // calls move first
			b.plan(p)
		}
	}
	return s
}

// transmit sends voice by both legs, and data by the first.
func (b *Beam) transmit(p *phone, kind radio.Kind, s *sent) {
	s.sends = min(s.sends+1, mostSends)
	first := b.offer(p, p.node, 0, kind, &s.packet)
	if s.packet.Class != frame.Voice {
		return
	}
	second := p.second() != p.node && b.offer(p, p.second(), 1, kind, &s.packet)
	if first {
		b.speakTo(p.node)
	}
	if second {
		b.speakTo(p.second())
	}
	if !first && !second {
		b.callRefused(p)
	}
}

func (b *Beam) transmitTo(p *phone, to session.NodeID, kind radio.Kind, packet *frame.Packet) {
	h, ok := p.header(kind)
	b.noteSealed(p)
	if ok {
		b.writer.Packet(b.path(to), p.cipher.For(kind), h, nil, packet)
	}
}

// eachRecent visits the packets since a time that are still worth sending, oldest first.
func (b *Beam) eachRecent(p *phone, since mono.Time, visit func(*sent)) {
	if p.flows == nil {
		return
	}
	r := &p.flows.recent
	for i := range r.ring {
		s := &r.ring[(r.oldest+i)%len(r.ring)]
		if s.lastAt < since || b.now.Sub(s.at) > recentFor {
			continue
		}
		if b.mayRepeat(p, s) {
			s.lastAt = b.now
			visit(s)
		}
	}
}

// repeat sends the packets since a time again. Their receivers drop those that they have.
func (b *Beam) repeat(p *phone, since mono.Time) {
	b.eachRecent(p, since, func(s *sent) { b.transmit(p, radio.KindRepeat, s) })
	b.askAgain(p)
}

// repeatThrough sends one replica the packets since a time that its leg carries.
func (b *Beam) repeatThrough(p *phone, to session.NodeID, since mono.Time) {
	b.repeatSome(p, to, since, func(*sent) bool { return true })
}

// repeatLost does so for a leg that has failed, with or without the voice. It leaves out voice that has been sent
// mostSends times: an anchor that is overloaded fails one leg after another, and each repeat would add to its load.
func (b *Beam) repeatLost(p *phone, to session.NodeID, since mono.Time, voice bool) {
	b.repeatSome(p, to, since, func(s *sent) bool { return voice && s.sends < mostSends })
}

func (b *Beam) repeatSome(p *phone, to session.NodeID, since mono.Time, voice func(*sent) bool) {
	b.eachRecent(p, since, func(s *sent) {
		if s.packet.Class == frame.Voice && voice(s) || s.packet.Class == frame.Data && to == p.node {
			s.sends = min(s.sends+1, mostSends)
			b.transmitTo(p, to, radio.KindRepeat, &s.packet)
		}
	})
	if to == p.node {
		b.askAgain(p)
	}
}
