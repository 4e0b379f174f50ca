package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// source is a flow of the phone's downlink.
type source struct {
	flow.Inbound
	address session.Address // if it is a phone
	// receipts has one for each of that phone's latest credit versions. None begins under closed, or before it.
	receipts []*count
	closed   session.Version
	begunAt  mono.Time
}

// maxReceipts is how many credit versions a source is counted under. To begin another it closes the earliest.
const maxReceipts = 64

// receiptUnder returns the place of the count of what the source has sent under a credit version. That is nil if it has sent nothing.
func (s *source) receiptUnder(credit session.Version) **count {
	for i := len(s.receipts) - 1; i >= 0; i-- {
		if s.receipts[i].Credit == credit {
			return &s.receipts[i]
		}
	}
	if len(s.receipts) == maxReceipts {
		s.closed, s.receipts = max(s.closed, s.receipts[0].Credit), s.receipts[1:]
	}
	s.receipts = append(s.receipts, nil)
	return &s.receipts[len(s.receipts)-1]
}

// latestReceipt returns the last that it has begun, if that is under a credit version. Otherwise it returns nil.
func (s *source) latestReceipt(credit session.Version) *count {
	if n := len(s.receipts); n > 0 && s.receipts[n-1].Credit == credit {
		return s.receipts[n-1]
	}
	return nil
}

// mayCount reports whether a packet that was paid from a credit version can still be counted. A count never begins twice.
func (s *source) mayCount(credit session.Version) bool {
	return s.closed == 0 || credit > s.closed || slices.ContainsFunc(s.receipts, func(n *count) bool { return n.Credit == credit })
}

// answerClose raises the floor of another phone's flow, and tells it what has been taken.
// A phone that may have left for another edge does not: that may yet take the packets which this one would call lost.
func (p *phone) answerClose(via session.NodeID, origin *frame.Origin, note *frame.Packet, m *frame.Close) {
	if p.state != served || !origin.Phone() || p.mayHaveLeft() {
		return
	}
	s := p.sourceOf(origin, note)
	if s == nil {
		return
	}
	p.keepSources()
	s.Close(origin.Epoch, m)
	answer := frame.Answer{Ack: frame.Ack{By: s.Receiver, Credit: m.Credit}, Closed: m.Sent}
	for _, receipt := range s.receipts {
		if receipt.Credit == m.Credit {
			answer.Taken = p.proven(receipt).Bytes
			answer.Closed -= min(answer.Closed, p.unprovenOf(receipt)) // those are neither taken nor lost yet
		}
	}
	p.answerNote(via, note.Source, frame.PhoneIncarnation(session.ID(origin.ID), origin.Epoch), &answer)
}

// takePacket takes the first copy of a packet, and counts it for the bill.
func (p *phone) takePacket(from Stamp, hears bool, body []byte) {
	var (
		origin frame.Origin
		packet frame.Packet
	)
	if !packet.Parse(origin.Parse(body)) {
		return
	}
	if !p.unwritten.continues(p, &origin, &packet) {
		p.settle()
	}
	switch {
	case packet.Note():
		if hears && p.state == served {
			p.heardFrom(from.Node)
		}
		p.takeNote(from.Node, &origin, &packet)
		return
	case origin.Ack.By != 0 && packet.Receiver.SameReceiver(p.incarnation()):
		p.acknowledged(0, origin.Ack, 0)
	}
	if p.state == detaching {
		return
	}
	if p.reportWindow.excludes(p.now, from.Node) {
		p.awaitHearing(from, body)
		return
	}
	if from.Version != p.wallet.profile.Version { // the Status was lost, and without it the phone cannot tell what it may spend
		p.askForStatus(from.Node)
		return
	}
	if p.state != served { // a core that carries a packet has said as much as a Status
		p.takeStatus(from, &radio.Status{Address: packet.Destination, Profile: p.wallet.profile}, false)
	}
	if p.state != served {
		return
	}
	p.heardPacket(from.Node, hears)
	if !p.holdsPacket(&origin, &packet, body) {
		p.takeIfFirst(from, &origin, &packet)
	}
}

func (p *phone) heardPacket(from session.NodeID, hears bool) {
	p.heardAt = p.now
	if hears {
		p.heardFrom(from)
	}
}

// takeIfFirst delivers a packet that the phone may take now, unless it is a copy, unwelcome or beyond its credit.
func (p *phone) takeIfFirst(from Stamp, origin *frame.Origin, packet *frame.Packet) {
	s := p.sourceOf(origin, packet)
	_, allowed := p.networkOf(packet.Tagged(), packet.Source)
	if s == nil || p.declines || !allowed || s.Judge(origin.Epoch, packet) != flow.First || !s.mayCount(origin.Credit) {
		return
	}
	ip := packet.Unpack(&p.unpacked)
	terms := p.flows.filter.welcomes(p, origin, packet, ip)
	if terms == turnedAway || terms == takenFree {
		p.metStranger(from.Node)
	}
	if terms == turnedAway || terms == takenPaid && !p.wallet.affords(p, packet.Size) || p.wallet.final {
		if packet.Class == frame.Data {
			p.turnedDataAway()
		}
		return
	}
	p.keepSources()
	p.noteBooks()
	if packet.Class == frame.Voice && terms == takenPaid {
		p.flows.interval.noteVoice(s, origin, packet)
	}
	p.flows.interval.notePacket(packet.Class)
	p.takeFirst(from, s, origin, packet, ip, terms)
}

// takeFirst is the way down of every packet that has been let in, by itself or by its interval.
func (p *phone) takeFirst(from Stamp, s *source, origin *frame.Origin, packet *frame.Packet, ip session.Packet, terms welcome) {
	if packet.Class == frame.Voice {
		p.takingVoice(s, packet.Number)
	} else {
		p.takingData(s, packet.Number)
	}
	if packet.Source == p.flows.spoke.Far {
		p.tookFromFarEnd(ip, packet.Class)
	}
	s.Take(p.now, origin.Epoch, packet)
	if terms != takenExempt {
		p.reportWindow.take(p.now, from.Node)
	}
	p.deliver(from, s, origin, packet, ip, terms == takenPaid)
	if packet.Class == frame.Voice {
		p.flows.classifier.Heard(ip)
		p.tookVoice()
	} else {
		p.takesData = true
	}
}

// SetTaking says whether the phone's user can be given packets. While it cannot, they are lost, and not billed.
func (b *Beam) SetTaking(i Index, taking bool) { b.phone(i).declines = !taking }

func (p *phone) tookVoice() {
	p.flows.voiceTakenAt = p.now
	switch {
	case p.inInterval:
	case p.ticket != nil:
		p.awaitLull()
	case !p.inCall(p.now):
		p.listenMuted()
	}
}

// listenMuted does for a frame that is taken what a call's own frames otherwise do.
func (p *phone) listenMuted() {
	p.listen()
	p.tendLegs()
	p.sayMuted()
}

// sayMuted keeps a call's first claim on the allowance of voice, at replicas that have never heard it speak.
func (p *phone) sayMuted() {
	f := p.flows
	if f.voiceAt != 0 && meter.LimitsData(&p.wallet.profile.Service) && p.now.Sub(max(f.voiceAt, f.saidMutedAt)) >= signalPatience {
		f.saidMutedAt = p.now
		p.signalLegs(true, &f.spoke)
	}
}

// taken lists the packets that the phone has had lately, of which a replica may hold copies.
func (p *phone) taken(classes ...frame.Class) []radio.Taken {
	if p.flows == nil {
		return nil
	}
	var list []radio.Taken
	for s := range p.flows.sources.all {
		for _, class := range classes {
			if s.Began(class) && p.now.Sub(s.TakenAt) < recentFor && len(list) < radio.MaxTaken {
				high, bits := s.Window(class).Latest()
				list = append(list, radio.Taken{Origin: s.Origin, Receiver: s.Receiver, Class: class, High: high, Bits: bits})
			}
		}
	}
	return list
}
