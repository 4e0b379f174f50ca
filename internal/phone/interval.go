package phone

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// Nearly every frame of a call is like the one before it. So a phone decides once for an interval, until its next report, that its call
// may go on: the plan, the credit, the far end and the flows. A frame that fits the interval is numbered, sealed and
// delivered as any other, but is only tallied. The wallet and the counts are given the sums when the interval ends.
//
// Anything else that happens to the phone ends its interval first: a timer that is due, a signal, a call of the Beam, a packet that does
// not fit. So no other code ever sees a frame that is tallied and not counted, and no decision outlives what it rests on.
// Intervals begin when an edge stores a phone's books, and it then stores only each frame's step: see tally.go.
//
// Lateness must not end one, or an edge that is behind would have more to do for each call. So a call's legs are tended, and its
// silences judged, within the interval. Those read no count, and end it before they repeat a packet or report.

const (
	// An interval takes at most mostRoom bytes each way. With credit for less than leastRoom it is not worth beginning.
	mostRoom, leastRoom = 12 << 10, 512
	// openRounds is how many Echo Requests a gNB may be behind.
	openRounds = 6
)

// interval is a call's flat record.
type interval struct {
	// The last frame of the downlink that was counted by itself says which call this is.
	source *source
	origin uint64
	epoch  session.Epoch   // under which a phone's frames are carried,
	credit session.Version // and paid
	far    session.Address
	tagged bool
	unused bool // data has ended the last interval before any frame came

	network session.Network
	up      session.ReplicaSet // as when its legs were last tended
	narrow  bool               // see keepsToOneReplica
	settled bool               // tendLegs has nothing to do while those two stand,
	turns   bool               // or not before its turn
	watches bool               // it has another core to flee to
	isNew   bool               // at this one
	keepsUp bool               // the books show its uplink
	rating  session.Version
	endsAt  mono.Time
	flow    *flow.Flow
	gateway frame.Incarnation // whose Acks are of that flow, or zero
	path    *Path

	// A step counts from these.
	firstNumber            frame.Number
	firstAcked, firstRound uint64

	room, awaited        uint16 // the second is the uplink that had no Ack at its beginning
	framesUp, framesDown uint8  // the most
	tally                tally
	unproven             roundBytes
}

// noteVoice follows a frame of the downlink that was paid for by itself.
func (iv *interval) noteVoice(s *source, origin *frame.Origin, packet *frame.Packet) {
	*iv = interval{source: s, origin: origin.ID, epoch: origin.Epoch, credit: origin.Credit, far: packet.Source, tagged: packet.Tagged()}
}

// notePacket follows any packet that was counted by itself. A UE that mostly carries data must not begin an interval after each.
func (iv *interval) notePacket(class frame.Class) {
	iv.unused = class == frame.Data && iv.tally.framesUp == 0 && iv.tally.framesDown == 0
}

func (iv *interval) originOf() *frame.Origin {
	return &frame.Origin{ID: iv.origin, Epoch: iv.epoch, Credit: iv.credit}
}

// beginInterval begins one if the phone is in a call both ways, and nothing about that needs counting frame by frame.
func (p *phone) beginInterval() {
	if !p.wantsInterval(dropsAfter) || !p.isUndisturbed() || !p.hasSettledDownlink() || !p.hasSettledUplink() {
		return
	}
	iv := &p.flows.interval
	room, reports := min(p.wallet.carefreeBytes(), mostRoom), p.usage.quietFor(mostRoom)
	iv.endsAt = reports.until // a report that is late ends it no sooner
	if room < leastRoom || p.now >= iv.endsAt {
		return
	}
	iv.room, iv.framesDown, iv.framesUp = uint16(room), reports.frames, p.framesUntilCheckpoint()
	iv.tally, iv.unproven = tally{}, roundBytes{}
	iv.watches, iv.isNew = p.hasOtherCover(), p.now.Sub(p.arrivedAt) < dropsAfter
	p.noteLegs()
	p.wallet.closeBy(p, p.now.Add(closeEvery))
	p.reportBy(p.callReportsAt())
	p.inInterval, p.dueCopies.serials = true, [2]radio.Serial{}
}

// callReportsAt returns when an interval that began now would report. The wallet's tick falls on a report, and so ends none of its own.
func (p *phone) callReportsAt() mono.Time {
	at := p.now.Add(p.reportPatience())
	if p.wallet.closeAt > p.now {
		return min(at, p.wallet.closeAt)
	}
	return at
}

// wantsInterval reports whether a relayed phone's call has had frames both ways, and one within some time.
func (p *phone) wantsInterval(within time.Duration) bool {
	f := p.flows
	return p.relayed != nil && f != nil && f.interval.source != nil && !f.interval.unused &&
		p.now.Sub(max(f.voiceAt, f.voiceTakenAt)) <= within && p.now.Sub(f.voiceAt) <= lastingAfter
}

// isUndisturbed reports whether neither a call nor its phone is in any procedure.
func (p *phone) isUndisturbed() bool {
	f, profile := p.flows, &p.wallet.profile
	stays := p.state == served && p.away == 0 && p.ticket == nil && p.leaveBy == 0 && p.withdrawBy == 0 && !p.frozen() && !p.mayHaveLeft()
	inContact := p.now >= p.deafUntil && p.probes == probedNone && (!p.reportWindow.unwoken || !p.isArriving()) && len(p.reportWindow.waiting) == 0
	allowed := !profile.Barred && profile.Service.Voice && !profile.Service.NarrowsVoice() && p.version == profile.Version && !p.cfg.ForEmergency
	placed := !f.standing.Held(p.now) && p.covered(p.node.Core())
	sealed := p.cipher.Packets != nil && p.counter <= math.MaxUint32-lastCounters
	return stays && inContact && allowed && placed && sealed && f.countedUnder == p.epoch && p.exemptionOf(f.interval.far) == session.Charged
}

// noteLegs notes what the beacons say, and whether tendLegs has anything to do while they say so.
func (p *phone) noteLegs() {
	a, iv := p.monitor.shard(p.node.Shard()), &p.flows.interval
	iv.up, iv.narrow = a.up(p.now), p.keepsToOneReplica(a)
	untroubled := p.shunned == 0 && p.flows.strandedAt == 0 && p.now.Sub(max(p.lameAt, p.sentOnAt)) >= recentFor
	first, second := p.replicas.Of(0), p.replicas.Of(1)
	wanted := p.replicas == p.wantedLegs(a, iv.up, iv.narrow)
	iv.turns = !wanted && p.turnAt != 0 && !iv.narrow && first != second
	iv.settled = untroubled && iv.up.Has(first) && iv.up.Has(second) && (wanted && p.turnAt == 0 || iv.turns)
}

// watchLegs is tendLegs for an interval, which it may end.
func (p *phone) watchLegs() {
	a, iv := p.monitor.shard(p.node.Shard()), &p.flows.interval
	if !iv.settled || !p.voiceFlows(p.now) || a.up(p.now) != iv.up || p.keepsToOneReplica(a) != iv.narrow || iv.turns && p.now >= p.turnAt {
		p.tendLegs()
		p.noteLegs()
	}
}

// hasSettledDownlink reports whether the far end's frames may be taken, and would add to counts that have begun.
func (p *phone) hasSettledDownlink() bool {
	f, r, iv := p.flows, p.relayed, &p.flows.interval
	origin, s := iv.originOf(), iv.source
	own, fenced := f.sources.find(origin, iv.far, s.Receiver)
	network, allowed := p.networkOf(iv.tagged, iv.far)
	iv.network, iv.firstNumber, iv.path = network, s.Highest()[frame.Voice], r.unproven.path
	if iv.path == nil || iv.path.InDoubt || r.holding.Has(network) || r.sourcesDirty {
		return false
	}
	iv.firstRound = iv.path.Asked
	counted := f.received != nil && f.received.Same(p.downlinkCount()) && (!origin.Phone() || s.latestReceipt(iv.credit) != nil)
	return own == s && !fenced && s.Epoch == iv.epoch && allowed && !p.declines && counted
}

// hasSettledUplink does the same for the frames that answer those.
func (p *phone) hasSettledUplink() bool {
	f, iv := p.flows, &p.flows.interval
	if f.spoke.Far != iv.far {
		return false
	}
	iv.flow = f.uplink.FlowTo(p.now, p.cfg.Topology.PeerOf(iv.far), true)
	if iv.flow == nil || !f.filter.isTalkingTo(p.now, iv.far, iv.flow.To, iv.originOf()) {
		return false
	}
	o := p.wallet.findFlowAccount(iv.flow.Far, iv.flow.To, p.wallet.profile.Rating())
	if o == nil || o.flow != iv.flow || o.doubt > 0 || o.unanswered >= patience {
		return false
	}
	iv.rating, iv.firstAcked, iv.keepsUp = o.account.Credit, o.receipt.reading(), p.wallet.profile.Prepaid || iv.flow.To.Phone() || iv.tagged
	if iv.flow.To.Phone() {
		iv.gateway = 0
		return f.sentToPhones != nil && f.sentToPhones.Same(p.sentToPhonesCount())
	}
	iv.gateway, iv.awaited = iv.flow.To, uint16(min(o.sent-min(o.sent, o.lost+iv.firstAcked), mostAcked-mostRoom))
	return true
}

// endInterval counts what a phone has tallied, if it is in an interval. p may be nil.
func (p *phone) endInterval() *phone {
	if p != nil && p.inInterval {
		p.inInterval = false
		p.countTally()
	}
	return p
}

func (p *phone) countTally() {
	iv := &p.flows.interval
	t := iv.tally
	p.noteBooks()
	if t.framesUp > 0 {
		p.payFor(iv.flow, frame.Voice, int(t.bytesUp)) // it fits the interval's room
		p.noteSent(frame.Voice, int(t.framesUp))
	}
	lastAt := max(p.flows.voiceAt, p.flows.voiceTakenAt)
	if iv.tagged && t.framesUp > 0 {
		p.countIMS(imsUplinkTo(iv.flow.To), frame.Voice, int(t.bytesUp), lastAt)
	}
	if iv.tagged && t.framesDown > 0 {
		p.countIMS(session.IMSReceived, frame.Voice, int(t.bytesDown), lastAt)
	}
	if t.hasAck {
		o := p.wallet.findFlowAccount(0, iv.gateway, iv.rating)
		p.wallet.takeAck(p, o, 0, frame.Ack{By: iv.gateway, Credit: iv.rating, Taken: iv.firstAcked + uint64(t.acked)}, 0)
	}
	if t.framesDown == 0 {
		return
	}
	proofs := iv.unproven.rises(make([]rise, 0, openRounds), iv.path, iv.firstRound)
	if origin := iv.originOf(); origin.Phone() {
		p.countReceipt(iv.source, origin, int(t.bytesDown), proofs)
	}
	p.countDownlink(frame.Voice, int(t.framesDown), int(t.bytesDown), proofs)
}

// isPlainVoice reports whether a marked packet is whole, and with no service: the strangerFilter then goes by its address alone.
func isPlainVoice(ip session.Packet, down bool) bool {
	socket, _ := ip.ClientOf(down)
	return socket == 0 && !ip.FirstFragment() && !ip.LaterFragment()
}

// tallyUplink takes a packet that is about to be sent into the interval, and reports whether it fits.
func (p *phone) tallyUplink(ip session.Packet) bool {
	f := p.flows
	iv, t := &f.interval, &f.interval.tally
	if p.now >= iv.endsAt || t.framesUp >= iv.framesUp || int(t.bytesUp)+len(ip) > int(iv.room) {
		return false
	}
	if !ip.Voice() || ip.Destination() != iv.far || ip.Tagged() != iv.tagged || !isPlainVoice(ip, false) || f.talk.omits || p.probeIsDue() {
		return false
	}
	classifier := f.classifier
	if classifier.Class(p.now, ip) != frame.Voice {
		return false
	}
	f.classifier = classifier
	s := stepUp(len(ip))
	t.add(s)
	if iv.keepsUp {
		p.relay.Tallied(p.index, s)
	}
	return true
}

// sendTallied sends a frame that tallyUplink has taken.
func (p *phone) sendTallied(ip session.Packet) {
	f, iv := p.flows, &p.flows.interval
	s := p.number(iv.flow, iv.rating, frame.Voice, session.Charged, ip, iv.settled || p.now.Sub(p.lameAt) > overtaking)
	if !f.standing.Redials(p.now) {
		p.listen()
	}
	p.transmit(radio.KindPacket, s)
	if p.expect(signalPatience); p.mayFlee() {
		p.watchCore()
	}
}

// mayFlee reports whether watchCore could have anything to do.
func (p *phone) mayFlee() bool {
	iv := &p.flows.interval
	return iv.watches && (iv.isNew || !iv.settled || p.missesCore(p.silentSince(p.monitor.shard(p.node.Shard()))))
}

// takeInInterval takes a fresh record's packet, and reports whether that fits the interval. If not, it has changed nothing.
func (p *phone) takeInInterval(from Stamp, hears bool, body []byte) bool {
	var (
		origin frame.Origin
		packet frame.Packet
	)
	if !packet.Parse(origin.Parse(body)) {
		return false
	}
	if packet.Note() {
		return p.takeAckInInterval(from.Node, hears, &origin, &packet)
	}
	if !p.fitsInterval(&origin, &packet) || p.reportWindow.excludes(p.now, from.Node) {
		return false
	}
	iv := &p.flows.interval
	var ip session.Packet // of a first copy
	if iv.source.Judge(origin.Epoch, &packet) == flow.First {
		if ip = packet.Unpack(&p.unpacked); !iv.hasRoomFor(&packet) || !isPlainVoice(ip, true) {
			return false
		}
	}
	p.reportWindow.noteHearing(p.now, hears, false, nil)
	var s Step
	if origin.Ack.By != 0 {
		s = p.stepOf(&origin.Ack)
	}
	p.heardPacket(from.Node, hears)
	if ip != nil {
		p.takeFirst(from, iv.source, &origin, &packet, ip, takenPaid)
		round := iv.unproven.add(iv.path, iv.firstRound, len(ip))
		s |= stepDown(len(ip), packet.Number-min(packet.Number, iv.firstNumber), round)
	}
	p.addStep(s)
	if ip != nil && !p.inCall(p.now) {
		p.listenMuted()
	}
	return true
}

// takeAckInInterval does the same for a note. While the far end pauses, the gateway's Acks have no voice to ride on.
func (p *phone) takeAckInInterval(from session.NodeID, hears bool, origin *frame.Origin, note *frame.Packet) bool {
	m, isAnswer := note.Answer()
	if !isAnswer || m.Closed != 0 || origin.Phone() || !p.ackFitsInterval(&m.Ack, note) || p.now >= p.flows.interval.endsAt {
		return false
	}
	if p.reportWindow.noteHearing(p.now, hears, false, nil); hears {
		p.heardFrom(from)
	}
	p.addStep(p.stepOf(&m.Ack))
	return true
}

// stepOf takes an Ack that fits the interval, and returns what it adds.
func (p *phone) stepOf(ack *frame.Ack) Step {
	iv := &p.flows.interval
	p.heardGateway(ack.By, iv.far)
	iv.tally.hasAck = true
	if acked := ack.Taken - min(ack.Taken, iv.firstAcked); acked > uint64(iv.tally.acked) {
		return stepAcked(acked)
	}
	return 0
}

func (p *phone) addStep(s Step) {
	if s != 0 {
		p.flows.interval.tally.add(s)
		p.relay.Tallied(p.index, s)
	}
}

func (p *phone) ackFitsInterval(ack *frame.Ack, with *frame.Packet) bool {
	iv := &p.flows.interval
	sent := iv.firstAcked + uint64(iv.awaited) + uint64(iv.tally.bytesUp) // any more is another edge's: see skipPredecessor
	return ack.By != 0 && ack.By == iv.gateway && ack.Credit == iv.rating && ack.Taken <= sent && with.Receiver.SameReceiver(p.incarnation())
}

// fitsInterval reports whether a packet is of the interval's call, and any Ack with it too.
func (p *phone) fitsInterval(origin *frame.Origin, packet *frame.Packet) bool {
	iv, ack := &p.flows.interval, &origin.Ack
	sameFlow := origin.ID == iv.origin && origin.Epoch == iv.epoch && origin.Credit == iv.credit && packet.Receiver == iv.source.Receiver
	sameCall := packet.Class == frame.Voice && packet.Source == iv.far && packet.Tagged() == iv.tagged
	return sameFlow && sameCall && (ack.By == 0 || p.ackFitsInterval(ack, packet)) && p.now < iv.endsAt
}

func (iv *interval) hasRoomFor(packet *frame.Packet) bool {
	t := &iv.tally
	fits := t.framesDown < iv.framesDown && int(t.bytesDown)+packet.Size <= int(iv.room)
	return fits && packet.Number <= iv.firstNumber+mostAhead && iv.unproven.makeRoom(iv.path, iv.firstRound)
}

// roundBytes is an interval's unproven downlink, by round and in order.
type roundBytes struct {
	rounds [openRounds]struct{ round, bytes uint16 }
	n      uint8
}

// makeRoom forgets the rounds that are proven, and reports whether there is a place for the next packet's. A request may precede that packet.
func (u *roundBytes) makeRoom(path *Path, first uint64) bool {
	for u.n > 0 && first+uint64(u.rounds[0].round) <= path.Settled {
		copy(u.rounds[:], u.rounds[1:])
		u.n--
	}
	return u.n < openRounds && path.Asked+2 <= first+mostAhead
}

// add follows the delivery of a packet, and returns its round, or zero if its gNB has none.
func (u *roundBytes) add(path *Path, first uint64, bytes int) uint16 {
	if !path.Answers {
		return 0
	}
	round := uint16(path.Asked + 1 - first)
	if u.n == 0 || u.rounds[u.n-1].round != round {
		u.rounds[u.n].round, u.rounds[u.n].bytes = round, 0
		u.n++
	}
	u.rounds[u.n-1].bytes += uint16(bytes)
	return round
}

// rises lists them, for any count.
func (u *roundBytes) rises(room []rise, path *Path, first uint64) []rise {
	for _, r := range u.rounds[:u.n] {
		room = append(room, rise{path: path, round: first + uint64(r.round), bytes: uint64(r.bytes)})
	}
	return room
}
