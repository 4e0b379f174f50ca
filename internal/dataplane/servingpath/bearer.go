package servingpath

import (
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

const (
	// A profile is repeated to a phone until the phone echoes its version.
	noticeEvery = 250 * time.Millisecond
	noticeTries = 40
	// logEvery is how long an activation may take to come back through the log, and how often a new address is logged.
	logEvery = 500 * time.Millisecond
	// lately is how long after its last record a phone counts as using this replica.
	lately = 400 * time.Millisecond
	// lastReportWithin is how long a surrendered bearer outlives its session, for the counts that the phone answers with.
	lastReportWithin = 2 * time.Second
)

// bearer is a session under one epoch, on this replica. A replica makes it at
// most once in an incarnation, so its counter never repeats a nonce.
type bearer struct {
	cipher   radio.PacketCipher // made for its first packet
	traffic  *traffic           // made on first use: most replicas never need it
	call     *call              // likewise
	lease    *mono.Time
	records  radio.Window // the phone's counters
	counter  uint32       // of the last record sealed
	anchor   session.ShardID
	heardAt  mono.Time // zero until the phone speaks to this replica
	wokeAt   mono.Time // when this replica began to serve
	logAt    mono.Time // when it may next ask the phone for the ticket, or ask for that or the phone's address to be logged
	signals  flow.Rate
	echoed   session.Version
	replicas session.Replicas // that the phone uses
	doubted  bool             // see doubt.go
	dropped  bool             // the log has forgotten it: see Drop
	unlogged unlogged
	// renounced says that the phone woke it by itself, and spareDoubted that its spare is to be doubted.
	renounced, spareDoubted bool
	// mayHaveCall says that the session has had a place at this shard, or may have had one from another replica.
	mayHaveCall bool
	// claimsDue is how often a call's frames are still to repeat the claim that named those replicas.
	claimsDue uint8
	wished    uint32 // the number of the phone's latest request to resume here

	// Held is the log's own, so write only to what change returns. In a changed one, Phase, Ticket and Radio may be ahead of the log.
	*session.Held
}

// unlogged is what a replica has from a phone that the log lacks.
type unlogged uint8

const (
	allLogged unlogged = iota
	unloggedAddress
	unloggedTicket // and perhaps the address
)

// forgotten stands in a bearer that only a timer still refers to.
var forgotten = &session.Held{Phase: session.Surrendered}

// change gives the bearer a Held of its own, until the log's next word.
func (b *bearer) change() *session.Held {
	b.Held = b.Clone()
	return b.Held
}

// traffic is the part of a bearer that only a phone which sends or receives packets needs.
// Its fields are in the order that prefetch.go counts on.
type traffic struct {
	voiceAt     mono.Time       // when it last carried voice, either way
	far         session.Address // to which the phone last sent voice
	queued      bool            // in Path.readings
	notesEarned uint8           // beyond the rate of notes
	receiver    *bearer         // of its last packet, if that is here. It only says what to fetch.
	// strandedAt is when its uplink found no usable anchor, or zero if it has found one since.
	strandedAt mono.Time
	notes      noteRation
	reading
	meter meter.Meter

	firstInbound [1]flow.Inbound // the room for inbound, until it has more
	// inbound is the latest origins of its downlink. Dropping their copies here only saves the radio and spares the meter.
	inbound  []flow.Inbound
	anchorAt mono.Time // when voice last came from the anchor
	transit

	partner
	askedAt mono.Time // when the phone was last asked to echo a profile, or to use another replica
}

func (b *bearer) active() *traffic {
	if b.traffic == nil {
		b.traffic = newTraffic(b.Held)
	}
	return b.traffic
}

func newTraffic(h *session.Held) *traffic {
	t := &traffic{meter: meter.New(h)}
	t.inbound = t.firstInbound[:0]
	return t
}

// spent returns the most that this replica knows the session to have spent.
func (b *bearer) spent() session.Spend {
	if b.traffic == nil {
		return b.Spent
	}
	return b.traffic.meter.Spent()
}

// serves reports whether this replica may act as the session's owner now.
func (p *Path) serves(b *bearer) bool {
	return (b.Phase == session.Serving || p.lingers(b)) && p.leased(b)
}

func (p *Path) leased(b *bearer) bool {
	return p.Forwarding() && (p.now() < *b.lease || flaw.On(flaw.LeaseExpiry))
}

// withhold follows a recall that has come ahead of the log. The session is treated as if its lease had ended, until the log
// has stopped it. The phone gets no proof of a surrender before that, since another replica may still serve it.
func (p *Path) withhold(r session.Ref) {
	b, every := p.bearers.Get(r.ID), r.Epoch == session.EveryEpoch
	if b == nil {
		return
	}
	if every && b.Spare != nil { // the phone could wake that too
		b.change().Spare = nil
	}
	if (every || b.Epoch == r.Epoch) && b.Phase <= session.Serving {
		p.save(b)
		b.lease = new(mono.Time)
	}
}

// replicasOf returns the replicas that the phone uses, as far as this one knows.
func (p *Path) replicasOf(b *bearer) session.Replicas {
	if b.replicas != 0 {
		return b.replicas
	}
	return b.Address.Replicas(p.links.Topology.Replicas(p.links.Self.Shard()))
}

// first reports whether this replica is the phone's leg 0, or stands in for it.
func (p *Path) first(b *bearer) bool {
	return p.links.Pick(p.links.Self.Shard(), b.Address, b.replicas, 0) == p.links.Self
}

// inUse reports whether this replica should speak to the phone unasked.
func (p *Path) inUse(b *bearer) bool {
	return p.within(lately, b.heardAt) && p.replicasOf(b).Has(p.links.Self.Replica()) || p.first(b)
}

// Hold brings a bearer into line with the replicated state. It keeps h, and never changes it.
func (p *Path) Hold(h *session.Held) {
	b := p.bearers.Get(h.ID)
	if b != nil && b.Lessor() != h.Lessor() { // its subscriber has changed homes
		b.lease, b.change().Home = p.lease(h.Lessor()), h.Home
	}
	if b != nil && b.Epoch > h.Epoch {
		p.holdAhead(b, h)
		return
	}
	if b == nil || b.Epoch != h.Epoch || b.dropped {
		p.open(h)
		return
	}
	was, oldProfile := b.Phase, b.Profile
	// No reading spans two profiles: the meter counts under one rating version, and a count that names none is charged by its date.
	if h.Profile != oldProfile || h.Phase > session.Serving {
		p.save(b)
	}
	p.links.Keep(h.Grant.Target, 1)
	p.links.Keep(b.Grant.Target, -1)
	p.links.Keep(h.Source, 1)
	p.links.Keep(b.Source, -1)
	h = p.keepWhatIsAhead(b, h)
	p.noteSpare(b, h)
	b.Held = h
	if b.traffic != nil {
		b.traffic.meter.Follow(h)
	}
	switch {
	case h.Phase > session.Serving:
		b.lease = p.lease(h.Lessor()) // it may have been withheld
		p.stop(b, was)
	case h.Phase != was:
		p.wake(b)
	case h.Profile != oldProfile && h.Phase == session.Serving: // a core that was cut off has its feed before its lease
		p.beginNotices(b)
	}
}

// keepWhatIsAhead amends the log's view with what this replica has from the phone itself.
func (p *Path) keepWhatIsAhead(b *bearer, h *session.Held) *session.Held {
	woken := h.Phase == session.Staged && b.Phase == session.Serving
	moved := h.Radio != b.Radio && b.heardAt != 0 && (b.unlogged != allLogged || p.within(lately, b.heardAt))
	switch {
	case woken:
		b.unlogged = unloggedTicket
	case moved:
		b.unlogged = unloggedAddress
	default:
		b.unlogged = allLogged
		return h
	}
	amended := h.Clone()
	amended.Radio = b.Radio
	if woken {
		amended.Phase, amended.Ticket = b.Phase, b.Ticket
	}
	return amended
}

func (p *Path) open(h *session.Held) {
	old := p.bearers.Get(h.ID)
	doubted := !p.caughtUp || old != nil && old.spareDoubted && old.SpareEpoch() == h.Epoch
	stayed := old != nil && old.Phase == session.Serving
	p.forget(old)
	b := &bearer{Held: h, lease: p.lease(h.Lessor()), anchor: p.links.Topology.AnchorOf(h.Address), doubted: doubted, spareDoubted: !p.caughtUp}
	b.mayHaveCall = stayed && old.mayHaveCall
	p.bearers.Put(b.ID, b)
	other := p.byAddress.Get(b.Address)
	if other == nil || b.Phase <= session.Serving {
		p.byAddress.Put(b.Address, b)
	}
	p.keepLinks(b, 1)
	if old == nil {
		p.joinLap(b)
	}
	if old == nil && b.IsSpare() && p.leased(b) { // a phone is asking for it
		p.expectCall(b, 0)
	}
	if b.Phase != session.Serving {
		return
	}
	b.wokeAt = p.now()
	switch {
	case !p.first(b):
	case p.leased(b):
		p.signal(b, &radio.Status{})
	case p.caughtUp: // this is its first session of that home, and the lease is on its way
		p.notices = append(p.notices, timer{b: b, at: p.now().Add(noticeEvery)})
	}
}

func (p *Path) keepLinks(b *bearer, users int) {
	p.links.Keep(b.anchor, users)
	p.links.Keep(b.Source, users)
	p.links.Keep(b.Grant.Target, users)
}

// Drop forgets a session. A phone that has been told of a surrender may never meet another core, so its last report is waited for.
func (p *Path) Drop(id session.ID) {
	b := p.bearers.Get(id)
	if b != nil && b.Phase == session.Serving && p.within(lastReportWithin, b.heardAt) {
		p.dismiss(b)
	}
	if b == nil || b.Phase != session.Surrendered || b.traffic == nil {
		p.forget(b)
		return
	}
	p.save(b)
	b.dropped, b.change().Spare = true, nil
	p.drops = append(p.drops, timer{b: b, at: p.now().Add(lastReportWithin)})
}

func (p *Path) forget(b *bearer) {
	if b == nil || p.bearers.Get(b.ID) != b {
		return
	}
	p.save(b)
	if b.unlogged == unloggedTicket { // the home has withdrawn the grant, and would never hear that it was used
		p.control.Troubled(b.ID, &radio.Trouble{Epoch: b.Epoch, Core: p.links.Self.Core(), Ago: p.now().Sub(b.wokeAt)})
	}
	p.bearers.Delete(b.ID)
	if p.byAddress.Get(b.Address) == b {
		p.byAddress.Delete(b.Address)
	}
	p.keepLinks(b, -1)
	p.freePlace(b)
	b.Held, b.cipher, b.traffic, b.call = forgotten, nil, nil, nil
}

// beginNotices lets the replicas that the phone uses speak first. A phone that learned the
// version from another would lose frames both ways until they had applied it too.
func (p *Path) beginNotices(b *bearer) {
	if p.inUse(b) && p.leased(b) {
		p.signal(b, &radio.Status{Want: radio.WantEcho})
	}
	p.notices = append(p.notices, timer{b: b, at: p.now().Add(noticeEvery)})
}

// notify repeats a profile. Every replica does, so that none need be known to be alive.
func (p *Path) notify(t timer) {
	if t.b.Phase != session.Serving || t.b.echoed >= t.b.Profile.Version || t.tries == noticeTries {
		return
	}
	if p.leased(t.b) {
		p.signal(t.b, &radio.Status{Want: radio.WantEcho})
	}
	p.notices = append(p.notices, timer{t.b, p.now().Add(noticeEvery), t.tries + 1})
}

// log asks for the ticket and the phone's address to be logged, if they are not and it is time.
func (p *Path) log(b *bearer) {
	if b.unlogged == allLogged || b.Phase != session.Serving || p.now() < b.logAt {
		return
	}
	b.logAt = p.now().Add(logEvery)
	if b.renounced {
		p.control.Renounced(b.Ref(), b.Ticket, b.Radio, b.spent())
		return
	}
	p.control.Activated(b.Ref(), b.Ticket, b.Radio, b.spent())
}
