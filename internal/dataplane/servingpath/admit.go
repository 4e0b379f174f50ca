package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Baton has no call set-up, so a call asks for its place with its packets, and the replica of its first leg answers.
// A refusal goes to all who would send its voice here: the phone, the replica of its second leg, and its anchor.
// Each is told again if it goes on sending, so any of those words may be lost.
//
// Before a handover the source asks the target to reserve a place. If it has none, the source keeps back the
// phone's request for a while, and the phone turns to any other core that covers it. After that it moves without its call.
const (
	// arrivingFor is how long after a handover a call that has no place counts as an arrival, and not as settled.
	arrivingFor = time.Second
	// diallingFor outlasts the time in which a new call is established, and a round trip to its gateway.
	diallingFor = 600 * time.Millisecond
	// A phone's call is given up after 300 ms of refusals, if they are less than 150 ms apart.
	tellPhoneEvery = 60 * time.Millisecond
	// The siblings and the anchor are told every tellNodesEvery, or every tellAnchorEvery while the anchor goes on sending.
	tellNodesEvery  = time.Second
	tellAnchorEvery = 250 * time.Millisecond
)

// call is what a replica knows of the admission of a session's call.
type call struct {
	// Every frame needs these, up to admission.CarryBytes of the place: see prefetch.go.
	exempt    *exempt   // nil until it is needed
	refusedAt mono.Time // when the call was last refused, or zero if it has had a place since
	place     admission.Place

	dialledAt                mono.Time // when it was last admitted as a new call
	phoneToldAt, nodesToldAt mono.Time
	deferredAt               mono.Time // when its reservation was first deferred, or zero if it has had a place since
	anchorToldAt             mono.Time // of that
	passedAt                 mono.Time // when a frame last went up, while it is thinned

	// These are the source's, in a handover.
	answerFrom session.ShardID // the target that last answered
	answer     frame.Admission // what it said
	askedAgain bool            // since then
	firstFull  session.ShardID // the first target that had no room
	fullSince  mono.Time
}

func (c *call) noRoom() bool { return c.answerFrom != 0 && c.answer != frame.Admitted }

func (b *bearer) callState() *call {
	if b.call == nil {
		b.call = &call{place: admission.Place{Session: b.ID}}
	}
	return b.call
}

func (b *bearer) directionOf(packet *frame.Packet) admission.Direction {
	if packet.Source == b.Address {
		return admission.Up
	}
	return admission.Down
}

// SetBook gives the Path the book that it admits calls by. With none, it carries every call.
func (p *Path) SetBook(book *admission.Book) { p.book = book }

func (p *Path) keepsBook() bool { return p.book != nil }

// isCall reports whether the session's profile has a packet of the voice class carried as voice. The meter drops the others, or holds them to its rules for data.
func (p *Path) isCall(b *bearer, packet *frame.Packet) bool {
	far, service := packet.Source, &b.Profile.Service
	if far == b.Address {
		far = packet.Destination
	}
	switch {
	case packet.Exempt() && b.Profile.Grants(packet.Exemption()):
		return true
	case b.Profile.Barred, b.Profile.Prepaid && b.traffic != nil && b.traffic.meter.Dry():
		return false
	}
	return service.Voice && p.links.Topology.CarriesVoice(service, far)
}

// admits reports whether a packet of the voice class, either way, has a place at this shard or needs none. replicas are the phone's.
func (p *Path) admits(b *bearer, replicas session.Replicas, packet *frame.Packet) bool {
	c := b.call
	switch {
	case !p.isCall(b, packet):
		return true
	case replicas.Of(0) != p.links.Self.Replica() && !p.standsIn(b, replicas, packet):
		return c == nil || p.admitsSecondLeg(b)
	case c != nil && c.place.Held():
		p.book.Carry(p.now(), &c.place, b.directionOf(packet), len(packet.Bytes))
		return !p.yields(b) && (!c.place.Thinned() || p.passesThinned(b, packet))
	case !p.keepsBook() || b.Phase > session.Serving:
		return true
	}
	why := admission.Settled
	switch {
	case b.Phase == session.Staged:
		why = admission.Reserving
	case packet.Unproved():
		why = admission.Dialling
	case p.arrives(b, packet):
		why = admission.Arriving
	}
	verdict := p.askForPlace(b, why)
	if verdict == admission.Admitted {
		p.book.Carry(p.now(), &b.call.place, b.directionOf(packet), len(packet.Bytes))
	}
	if verdict != admission.Refused && !p.refused(b) {
		return true
	}
	p.counts.Add(stats.NoPlace)
	switch {
	case verdict != admission.Refused: // its next frame asks again
	case packet.Source == b.Address:
		p.tellPhoneFull(b, packet.Destination)
		p.refuse(b, tellNodesEvery)
	default:
		p.refuse(b, tellAnchorEvery)
	}
	return false
}

// standsIn reports whether this replica refuses a new call for that of its first leg, which is down.
// The call would otherwise become established on its second leg alone, and then be given a place as Settled.
func (p *Path) standsIn(b *bearer, replicas session.Replicas, packet *frame.Packet) bool {
	return packet.Unproved() && p.keepsBook() && p.book.Full() && b.Phase == session.Serving && !p.links.Usable(p.links.Self.Shard().Node(replicas.Of(0)))
}

// arrives reports whether a packet is of a call that is new at this shard.
func (p *Path) arrives(b *bearer, packet *frame.Packet) bool {
	sawPhoneCome := b.wokeAt > p.caughtUpAt
	return packet.Unproved() || p.refused(b) || sawPhoneCome && (!b.mayHaveCall || p.within(arrivingFor, b.wokeAt))
}

// refused reports whether a refusal of the session's call still holds.
func (p *Path) refused(b *bearer) bool {
	return b.call != nil && p.within(admission.RefusalLasts, b.call.refusedAt)
}

// useReplicas notes which replicas the phone uses. Only that of its first leg knows whether it has had a place.
func (p *Path) useReplicas(b *bearer, replicas session.Replicas) {
	if replicas.Of(0) != p.replicasOf(b).Of(0) && b.Phase == session.Serving {
		b.mayHaveCall = true
		if c := b.call; c != nil && c.place.Held() && p.book.EndsCalls() { // or one that has restarted would take it for the newest
			p.TellAge(b.ID, p.now().Sub(c.place.Began))
		}
	}
	b.replicas = replicas
}

// passesThinned reports whether a frame of a thinned call goes on. The anchor has thinned the downlink already.
func (p *Path) passesThinned(b *bearer, packet *frame.Packet) bool {
	switch {
	case packet.Source != b.Address:
	case p.within(admission.ThinnedEvery, b.call.passedAt):
		p.counts.Add(stats.NoPlace)
		return false
	default:
		b.call.passedAt = p.now()
	}
	return true
}

// Thin tells the anchor of a session that its call is thinned, or is whole again.
func (p *Path) Thin(id session.ID, thinned bool) {
	b := p.bearers.Get(id)
	switch {
	case b == nil || b.call == nil:
	case thinned:
		b.call.passedAt = admission.FirstThinned(p.now(), b.Address)
		p.tellAnchor(b, frame.Thinned)
	default:
		p.tellAnchor(b, frame.Admitted)
	}
}

func (p *Path) admitsSecondLeg(b *bearer) bool {
	if b.Phase == session.Serving { // or this replica stands in for the first, and holds a reservation
		p.freePlace(b)
	}
	refused := p.refused(b)
	if refused {
		p.counts.Add(stats.NoPlace)
	}
	return !refused
}

// askForPlace asks the book, and takes back an earlier refusal if the call is admitted.
func (p *Path) askForPlace(b *bearer, why admission.Request) admission.Verdict {
	c := b.callState()
	if why == admission.Reserving && p.within(admission.RefusalLasts, c.deferredAt) && !p.within(admission.DeferralLasts, c.deferredAt) {
		why = admission.Arriving // its source keeps it no longer
	}
	if why == admission.Settled {
		c.place.Began = p.began(b)
	}
	verdict := p.book.Admit(p.now(), &c.place, why, p.links.Pick(b.anchor, b.Address, 0, 0))
	switch verdict {
	case admission.Admitted:
		if why == admission.Dialling {
			c.dialledAt = p.now()
		}
		p.placed(b)
	case admission.Deferred:
		p.putOff(b)
	}
	return verdict
}

// began returns when a Settled call is taken to have been admitted. In a shortage, one that is not known to be older counts as new:
// it may never have had a place, if the replica of its first leg is down.
func (p *Path) began(b *bearer) mono.Time {
	switch c := b.call; {
	case c.refusedAt != 0:
		return p.now()
	case c.place.Began != 0:
		return c.place.Began
	case p.book.EndsCalls():
		return p.now()
	}
	return b.wokeAt
}

// TellAge tells the siblings how long a session's call has had its place.
func (p *Path) TellAge(id session.ID, age time.Duration) {
	if b := p.bearers.Get(id); b != nil {
		p.links.SendToAll(p.links.Self.Shard(), &frame.Frame{Kind: frame.Place, Address: b.Address, Admission: frame.Aged, Age: frame.AgeOf(age)})
	}
}

// putOff notes that a call's reservation is deferred, and tells its anchor unless it has lately.
func (p *Path) putOff(b *bearer) {
	c := b.call
	if !p.within(admission.RefusalLasts, c.deferredAt) {
		c.deferredAt = p.now()
	}
	if !p.within(tellAnchorEvery, c.anchorToldAt) {
		c.anchorToldAt = p.now()
		p.tellAnchor(b, frame.Deferred)
	}
}

// placed follows the giving of a place, and takes back any refusal.
func (p *Path) placed(b *bearer) {
	b.mayHaveCall = true
	if c := b.call; c.refusedAt != 0 || c.deferredAt != 0 {
		c.refusedAt, c.deferredAt, c.nodesToldAt = 0, 0, 0
		p.tellNodes(b, frame.Admitted)
	}
}

func (p *Path) freePlace(b *bearer) {
	if b.call != nil && b.call.place.Held() {
		p.book.Free(&b.call.place)
	}
}

// routePlace notes the anchor replica that a call's first leg goes by, or zero for none.
func (p *Path) routePlace(b *bearer, via session.NodeID) {
	if b.call != nil && b.call.place.Held() {
		p.book.Route(&b.call.place, via)
	}
}

// refuse notes that a call has no place, and tells the other nodes unless it has within that time.
func (p *Path) refuse(b *bearer, every time.Duration) {
	c := b.call
	if !p.refused(b) {
		p.counts.Add(stats.CallsRefused)
	}
	c.refusedAt = p.now()
	if !p.within(every, c.nodesToldAt) {
		c.nodesToldAt = p.now()
		p.tellNodes(b, frame.Refused)
	}
}

func (p *Path) tellAnchor(b *bearer, a frame.Admission) {
	p.tellAnchors(b, &frame.Frame{Kind: frame.Place, Address: b.Address, Admission: a})
}

// tellNodes tells the siblings too.
func (p *Path) tellNodes(b *bearer, a frame.Admission) {
	p.tellAnchor(b, a)
	if b.anchor != p.links.Self.Shard() {
		p.links.SendToAll(p.links.Self.Shard(), &frame.Frame{Kind: frame.Place, Address: b.Address, Admission: a})
	}
}

func (p *Path) tellPhoneFull(b *bearer, far session.Address) {
	if !p.within(tellPhoneEvery, b.call.phoneToldAt) {
		b.call.phoneToldAt = p.now()
		p.sayFull(b, far)
	}
}

// Displace ends the call of a session that has lost its place.
func (p *Path) Displace(id session.ID) {
	if b := p.bearers.Get(id); b != nil && b.call != nil {
		p.counts.Add(stats.CallsDisplaced)
		b.call.refusedAt = p.now()
		p.refuse(b, 0)
		if p.serves(b) && b.Phase == session.Serving && !b.doubted {
			p.sayFull(b, frame.AnyFarEnd)
		}
	}
}

// foundNoTransit takes the word of an anchor or a gateway that a new call does not fit there. That cannot tell one from the second
// direction of an older call, which keeps its place.
func (p *Path) foundNoTransit(b *bearer) {
	if c := b.call; c != nil && c.place.Held() && p.within(diallingFor, c.dialledAt) && !p.inEmergency(b) {
		p.freePlace(b)
		p.Displace(b.ID)
	}
}

// takePlace takes a Place frame.
func (p *Path) takePlace(from session.NodeID, f *frame.Frame) {
	b := p.byAddress.Get(f.Address)
	switch {
	case b == nil || from == p.links.Self || !p.keepsBook():
	case f.Admission == frame.Reserve:
		p.reserveFor(from, b)
	case from.Shard() != p.links.Self.Shard():
		p.takeAnswer(from.Shard(), b, f.Admission)
	case f.Admission == frame.Refused:
		b.callState().refusedAt = p.now()
	case f.Admission == frame.Aged:
		b.callState().place.BeganBy(p.now().Add(-f.Age.Duration()))
	case b.call != nil:
		b.call.refusedAt, b.call.place.Began = 0, p.now()
	}
}

// askToReserve is a source's request for a place at the target of a call's grant. An emergency call is sure of one.
func (p *Path) askToReserve(b *bearer) {
	if p.keepsBook() && !p.inEmergency(b) {
		p.links.Send(p.links.Pick(b.Grant.Target, b.Address, 0, 0), &frame.Frame{Kind: frame.Place, Address: b.Address, Admission: frame.Reserve})
	}
}

// reserveFor is the target's step.
func (p *Path) reserveFor(source session.NodeID, b *bearer) {
	if b.Phase != session.Staged || source.Shard() != b.Source || p.refused(b) && p.book.Swamped() {
		return
	}
	p.links.Send(source, &frame.Frame{Kind: frame.Place, Address: b.Address, Admission: p.reserve(b)})
}

// reserve returns the answer for the source.
func (p *Path) reserve(b *bearer) frame.Admission {
	if place := &b.callState().place; place.Held() {
		place.Keep(p.now())
		return frame.Admitted
	}
	switch p.askForPlace(b, admission.Reserving) {
	case admission.Refused:
		p.refuse(b, tellNodesEvery)
		return frame.Refused
	case admission.Deferred:
		return frame.Deferred
	default:
		return frame.Admitted
	}
}

// takeAnswer is the source's again.
func (p *Path) takeAnswer(target session.ShardID, b *bearer, a frame.Admission) {
	if target != b.Grant.Target {
		return
	}
	c := b.callState()
	c.answerFrom, c.answer, c.askedAgain = target, a, false
	if c.noRoom() && !p.within(admission.RefusalLasts, c.fullSince) {
		c.firstFull, c.fullSince = target, p.now()
	}
}

// awaitsAnswer reports whether a source has yet to have its target's word of a place. A target that has none is often slow to say so.
func (p *Path) awaitsAnswer(b *bearer) bool {
	t := b.traffic
	asked := p.keepsBook() && !p.inEmergency(b) && b.Grant.Target.Core() == t.wanted.Target
	return asked && (b.call == nil || b.call.answerFrom != b.Grant.Target || b.call.askedAgain)
}

// diverts reports whether a source keeps back a call's request to move, since the target has no room.
// It does so until the phone asks for the first such target after admission.DeferralLasts: it then has no other, or has tried them all.
// Even then the target must have answered again, which one that has no time for the handover does not.
func (p *Path) diverts(b *bearer, target session.CoreID) bool {
	c := b.call
	if c == nil || !c.noRoom() || p.inEmergency(b) || c.answerFrom.Core() != target || !p.within(admission.RefusalLasts, c.fullSince) {
		return false
	}
	return c.askedAgain || c.answerFrom != c.firstFull || p.within(admission.DeferralLasts, c.fullSince)
}

// keptBack reports whether a source still has a call because its target has no place for it, and so no use for its frames.
func (b *bearer) keptBack() bool {
	return b.Phase == session.Serving && b.call != nil && b.call.noRoom() && b.call.answerFrom == b.Grant.Target
}

func (b *bearer) refusedAtTarget() bool {
	return b.call != nil && b.call.answerFrom == b.Grant.Target && b.call.answer == frame.Refused
}
