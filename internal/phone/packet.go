package phone

import (
	"math"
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
	// A frame that is received in an interval needs only these,
	interval       interval
	voiceAt        mono.Time   // when it last sent voice
	voiceTakenAt   mono.Time   // and last took a first copy of voice
	spoke          radio.Muted // the conversation of its last voice
	unacknowledged unacknowledged
	talk           talk
	classifier     flow.Classifier
	// and one that is sent these too.
	standing triage.Call
	recent   recent
	listenAt mono.Time // when its call next sees to its beacons
	marks    voiceMarks
	exempt   *exempt // nil until it is needed

	// Any other packet that is received needs these,
	sources      sources
	filter       strangerFilter
	received     *count
	countedUnder session.Epoch // when a count last rose: see phone.closeLastEpoch
	// and one that is sent the rest.
	pace          meter.Pace
	uplink        flow.Outbound
	strandedAt    mono.Time // see phone.stranded
	sentToPhones  *count
	takenByPhones *count
	saidMutedAt   mono.Time
	ims           *imsCounts // nil until it is needed
	screens       *screens   // the same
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

// SendPacket sends an IPv4 packet of at most session.MTU bytes. Between cores
// the phone keeps the last few; without a session it drops them.
func (b *Beam) SendPacket(now mono.Time, i Index, packet []byte) {
	b.advance(now)
	b.phones[i].send(packet)
}

// send numbers a packet, transmits it if the phone can, and watches for the answer.
func (p *phone) send(ip session.Packet) {
	if p.address == 0 || !ip.Valid() || ip.Tagged() && p.relayed == nil {
		return
	}
	if p.inInterval {
		p.watchLegs()
	} else if p.state == served && p.away == 0 && p.now >= p.deafUntil {
		p.tendLegs()
	}
	p.noteOffer(ip)
	if p.inInterval && p.tallyUplink(ip) {
		p.sendTallied(ip)
		return
	}
	p.endInterval()
	s := p.stamp(ip)
	if s != nil && s.packet.Class == frame.Voice && !p.flows.standing.Redials(p.now) { // beacons cost a full core about as much as the call would
		p.listen()
	}
	switch {
	case s == nil: // it is held, or the session may have ended unheard
		if p.state == served {
			p.expectAnswer(deniedPatience)
		} else if ip.Voice() {
			p.hurryHeldCall()
		}
	case p.now < p.deafUntil || p.away != 0:
	case p.state == moving && p.tries > 0:
		p.transmit(radio.KindPacket, s)
		p.leaveTarget()
	case p.state == searching && s.packet.Class == frame.Voice:
		if p.speaksUnanswered() {
			p.transmit(radio.KindPacket, s)
		}
		p.moveOn()
	case p.state != served:
	case p.counter > math.MaxUint32-lastCounters: // a new epoch brings a new key
		p.askForNewEpoch()
	case s.packet.Class == frame.Voice:
		p.transmit(radio.KindPacket, s)
		// The frames are their own clock, which spares a timer for each.
		if p.probeIsDue() {
			p.step()
		}
		if p.ticket != nil {
			p.awaitLull()
		}
		if p.state == served {
			p.expect(signalPatience)
			p.watchCore()
		}
	default:
		p.transmit(radio.KindPacket, s)
		p.expectAnswer(dataPatience)
	}
}

func (p *phone) askForNewEpoch() {
	p.signal(p.node, &radio.Leave{})
	p.expectAnswer(signalPatience)
}

// stamp pays for a packet, numbers it and keeps it. It returns nil for one that is not allowed, or has to wait for a receiver.
func (p *phone) stamp(ip session.Packet) *sent {
	class := frame.Data
	if ip.Voice() {
		class = frame.Voice
	}
	refused := class == frame.Voice && p.flows != nil && p.flows.standing.Held(p.now)
	denied := p.cfg.ForEmergency || p.wallet.profile.Barred || !p.wallet.profile.Service.Voice && !p.wallet.profile.Service.Data
	exemption := p.exemptionOf(ip.Destination())
	if exemption == session.Charged && ip.Tagged() && p.signalsFree(ip) {
		exemption = session.Signalling
	}
	if refused && exemption != session.Emergency || denied && exemption == session.Charged {
		return nil
	}
	f, to := p.active(), p.flowTo(ip)
	if to == nil {
		return nil
	}
	class = f.classifier.Class(p.now, ip)
	if class == frame.Voice && p.wallet.profile.Service.NarrowsVoice() && exemption == session.Charged && !p.planTakesForVoice(ip) {
		class = frame.Data
	}
	if class == frame.Voice && f.talk.omits {
		f.talk.omits = false
		to.OmitVoice()
		p.noteSent(class, int(flow.FramesInADrop))
	}
	if p.leadsTooFar(class) {
		return nil
	}
	if !p.maySend(to, class, ip, exemption) {
		to.Far = ip.Destination() // a flow to a gateway is for many addresses, and its Closes may not get through to the first
		return nil
	}
	s := p.number(to, p.wallet.profile.Rating(), class, exemption, ip, p.state == served && p.away == 0 && p.now.Sub(p.lameAt) > overtaking)
	p.noteSent(class, 1)
	f.interval.notePacket(class)
	return s
}

// number is the way up of every packet that has been let in, by itself or by its interval. It numbers the packet, and keeps it.
func (p *phone) number(to *flow.Flow, paidBy session.Version, class frame.Class, e session.Exemption, ip session.Packet, hasLegs bool) *sent {
	f, keep := p.flows, recentFor
	if class == frame.Voice && hasLegs && p.now.Sub(p.heardAt) < steadyGap {
		keep = overtaking
	}
	s := f.recent.next(p.now, keep)
	s.credit, s.flow = paidBy, to
	to.Stamp(p.now, &s.packet, class, ip)
	s.packet.SetExemption(e)
	if s.packet.Class == frame.Voice {
		if f.standing.Redials(p.now) && p.now.Sub(p.heardAt) > dropsAfter { // a core that drops its packets unread does not refuse it either
			f.standing.Disprove(p.now)
		}
		f.standing.Speak(p.now, &s.packet)
		starting := !p.inCall(p.now)
		s.lone = p.now.Sub(f.voiceAt) > pausedAfter
		f.voiceAt, f.spoke.Far = p.now, ip.Destination()
		f.spoke.OwnPort, f.spoke.Port = ip.Ports()
		if !to.To.Phone() {
			f.unacknowledged.sent(p.now, to.To, starting)
			f.marks.sent(p.now, &s.packet)
		}
		p.watchReceiver(to)
		if starting && p.state == served && p.askAt != 0 { // calls move first
			p.plan()
		}
	}
	return s
}

// transmit sends voice by both legs, and data by the first.
func (p *phone) transmit(kind radio.Kind, s *sent) {
	s.sends = min(s.sends+1, mostSends)
	first := p.offer(p.node, 0, kind, &s.packet)
	if s.packet.Class != frame.Voice {
		return
	}
	second := p.second() != p.node && p.offer(p.second(), 1, kind, &s.packet)
	if first {
		p.monitor.speakTo(p.now, p.node)
	}
	if second {
		p.monitor.speakTo(p.now, p.second())
	}
	if !first && !second {
		p.callRefused()
	}
}

func (p *phone) transmitTo(to session.NodeID, kind radio.Kind, packet *frame.Packet) {
	h, ok := p.header(kind)
	p.noteSealed()
	if ok {
		p.writer.Packet(p.path(to), p.cipher.For(kind), h, nil, packet)
	}
}

// eachRecent visits the packets since a time that are still worth sending, oldest first.
func (p *phone) eachRecent(since mono.Time, visit func(*sent)) {
	if p.flows == nil {
		return
	}
	r := &p.endInterval().flows.recent
	for i := range r.ring {
		s := &r.ring[(r.oldest+i)%len(r.ring)]
		if s.lastAt < since && !p.isOnlyFrame(s) || p.now.Sub(s.at) > recentFor {
			continue
		}
		held := s.packet.Class == frame.Voice && p.flows.standing.Held(p.now) && !s.packet.Emergency()
		if !held && p.mayRepeat(s) {
			s.lastAt = p.now
			visit(s)
		}
	}
}

// isOnlyFrame reports whether a packet is all that a call has sent since a pause. It may have left later than its time says.
func (p *phone) isOnlyFrame(s *sent) bool {
	return s.lone && s.at == p.flows.voiceAt && p.inCall(p.now)
}

// repeat sends the packets since a time again. Their receivers drop those that they have.
func (p *phone) repeat(since mono.Time) {
	p.eachRecent(since, func(s *sent) { p.transmit(radio.KindRepeat, s) })
	p.askAgain()
}

// repeatThrough sends one replica the packets since a time that its leg carries.
func (p *phone) repeatThrough(to session.NodeID, since mono.Time) {
	p.repeatSome(to, since, func(*sent) bool { return true })
}

// repeatLost does so for a leg that has failed, with or without the voice of a spurt. It leaves out voice that has been sent
// mostSends times: an anchor that is overloaded fails one leg after another, and each repeat would add to its load.
func (p *phone) repeatLost(to session.NodeID, since mono.Time, voice bool) {
	p.repeatSome(to, since, func(s *sent) bool { return (voice || s.lone) && s.sends < mostSends })
}

func (p *phone) repeatSome(to session.NodeID, since mono.Time, voice func(*sent) bool) {
	p.eachRecent(since, func(s *sent) {
		if s.packet.Class == frame.Voice && voice(s) || s.packet.Class == frame.Data && to == p.node {
			s.sends = min(s.sends+1, mostSends)
			p.transmitTo(to, radio.KindRepeat, &s.packet)
		}
	})
	if to == p.node {
		p.askAgain()
	}
}
