package servingpath

import (
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/wire"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// A batch of the phones' records goes up in these stages:
//
//  1. Find each record's bearer. Its other state and its key are fetched a few records ahead of their use.
//  2. Fence the record by its epoch, open it, and check that it is no replay. A signal leaves here, for signals.go.
//  3. Drop the packet if its call has no place or this replica no room, and hold it to the plan and the balance.
//  4. Send it to its anchor. One for another phone is first offered to this core: see onboard.go.
//
// The first stage changes nothing, and lets the batch's waits for memory overlap. The others take one record at a time, in order.

const (
	// A ticket is a fifth of a voice frame. Voice carries it until the home has had time to tell the anchor, and after
	// that in one frame of ticketEvery, for an anchor replica that has restarted while the home is down.
	ticketFor   = time.Second
	ticketEvery = 32
	// askEvery is how often a phone is asked to echo a profile, or to use another replica.
	askEvery = 100 * time.Millisecond
	// strandedFor is how long a call's copies may have no usable anchor before the phone is sent to another replica.
	strandedFor = 90 * time.Millisecond
	// After a call has changed replicas, one frame in reclaimEvery repeats the claim, reclaims times.
	reclaimEvery = 3
	reclaims     = 3
)

// Record is a record that a phone has sent to this node.
type Record struct {
	radio.Record
	From   session.Endpoint
	Waited time.Duration // for this node
}

// Records takes a batch, which it opens in place.
func (p *Path) Records(batch []Record) {
	for i := range batch {
		p.byID.Want(batch[i].Session)
	}
	bearers := p.byID.Find(&p.bearers)
	for i := range batch {
		p.fetchForRecord(batch, bearers, i)
		switch r, b := &batch[i], bearers[i]; {
		case r.Kind == radio.KindClear:
			p.clear(r.From, r.Clear())
		case b != nil && b.Held == forgotten: // an earlier record has put a spare in its place
			p.sealed(p.bearers.Get(r.Session), r)
		default:
			p.sealed(b, r)
		}
	}
}

// sealed fences and opens a record, and hands on what it holds. b is its session's bearer, or nil.
func (p *Path) sealed(b *bearer, r *Record) {
	from := r.From
	if b != nil && r.Epoch != b.Epoch {
		b = p.bearerFor(&r.Record)
	}
	switch {
	case b == nil || r.Epoch > b.Epoch:
		p.counts.Add(stats.Unknown)
		return
	case r.Epoch < b.Epoch:
		p.counts.Add(stats.Stale)
		return
	case p.links.Level > 0 && p.shedsUnread(b, r):
		return
	}
	body, ok := b.open(&r.Record)
	if !ok || !b.records.Fresh(r.Counter) {
		p.counts.Add(stats.Unauthentic)
		return
	}
	var signal wire.Coder
	if r.Kind == radio.KindSignal {
		signal = radio.SignalOf(body)
	}
	b.echoed = max(b.echoed, r.Version)
	if !b.doubted || b.Phase != session.Serving { // a replay must not divert the downlink
		p.hear(b, from, r.Replicas)
	}
	switch {
	case b.Phase > session.Serving && (signal != nil || !p.lingers(b) || b.doubted):
		p.answerStopped(b, signal)
	case !p.leased(b):
		p.counts.Add(stats.NoLease)
		if signal != nil && p.Forwarding() {
			p.Answer(from, &radio.Refusal{Session: b.ID, Cause: session.CauseLeaseExpired})
		}
	case r.Version > b.Profile.Version && !flaw.On(flaw.ProfileFeed):
		p.counts.Add(stats.Behind)
	case b.doubted:
		p.takeDoubted(b, from, r.Replicas, signal)
	case r.Kind == radio.KindSignal:
		p.takeSignal(b, signal)
	case b.Phase == session.Staged:
		p.askForTicket(b)
	default:
		p.uplink(b, r, body)
	}
}

// hear notes where the phone is, and which replicas it uses.
func (p *Path) hear(b *bearer, from session.Endpoint, replicas session.Replicas) {
	b.heardAt = p.now()
	if from != b.Radio {
		b.change().Radio, b.unlogged = from, max(b.unlogged, unloggedAddress)
	}
	p.log(b)
	if replicas == b.replicas || !replicas.Within(p.links.Topology.Replicas(p.links.Self.Shard())) {
		return
	}
	changed := replicas != p.replicasOf(b)
	p.useReplicas(b, replicas)
	if changed && b.Phase == session.Serving && p.leased(b) && b.signals.Allows(p.now(), signalEvery, signalBurst) {
		b.claimsDue = reclaims
		p.claim(b, 0)
		p.tellSiblings(b)
	}
}

// uplink takes a phone's packet.
func (p *Path) uplink(b *bearer, r *Record, body []byte) {
	var f frame.Frame
	f.Origin.ID, f.Origin.Epoch, f.Origin.Credit, f.Replicas = uint64(b.ID), b.Epoch, b.Profile.Rating(), p.replicasOf(b)
	if !f.Packet.Parse(body) || f.Packet.Source != b.Address {
		p.counts.Add(stats.Malformed)
		return
	}
	voice := f.Packet.Class == frame.Voice
	if voice && f.Replicas.Of(0) != p.links.Self.Replica() {
		f.Leg = 1
	}
	if f.Packet.Note() {
		p.noteUp(b, &f)
		return
	}
	if !f.Packet.Exempt() && p.links.Topology.ExemptionOf(f.Packet.Destination) == session.Emergency { // the phone's file is out of date
		f.Packet.SetExemption(session.Emergency)
	}
	if f.Packet.Exempt() {
		p.exemptUplink(b, &f, r.Waited)
		return
	}
	if voice && !p.admits(b, f.Replicas, &f.Packet) || p.links.Drops(&f, r.Waited) {
		return
	}
	t := b.active()
	if !voice {
		b.records.Widen()
	} else if t.meter.NarrowsVoice() && !p.allowsNarrowed(b, &f.Packet, f.Packet.Destination) {
		return
	}
	toPhone := p.links.Topology.AnchorOf(f.Packet.Destination) != 0
	if !p.carried(b, t.meter.Uplink(p.now(), &f.Packet, r.Version, toPhone)) {
		return
	}
	p.counts.Add(stats.Uplink)
	t.notes.shunned.forgive(f.Packet.Destination)
	if t.meter.Screens() {
		t.meter.Answers(&f.Packet)
	}
	if voice {
		t.voiceAt, t.far, t.receiver = p.now(), f.Packet.Destination, nil
	}
	if toPhone && p.switchOnBoard(b, &f) {
		if voice {
			p.routePlace(b, 0)
		}
		return
	}
	p.sendUp(b, &f)
}

// sendUp sends a packet to its anchor by this replica's legs.
func (p *Path) sendUp(b *bearer, f *frame.Frame) {
	p.toAnchor(b, f)
	if f.Packet.Class == frame.Voice && f.Replicas.Of(0) == f.Replicas.Of(1) { // a shard of one carries both legs
		f.Leg = 1
		p.toAnchor(b, f)
	}
}

func (p *Path) toAnchor(b *bearer, f *frame.Frame) {
	data := f.Packet.Class == frame.Data
	f.Kind = frame.Uplink
	if data || p.within(ticketFor, b.wokeAt) || f.Packet.Number%ticketEvery == 0 {
		f.Ticket, f.Renounced = b.Ticket, b.renounced
	}
	anchor := p.links.AnchorFor(b.anchor, &f.Packet, f.Packet.Destination)
	if anchor != b.anchor {
		p.claimDetour(b, anchor)
		f.Kind = frame.Outbound // which names its session in full
	}
	var to session.NodeID
	if data {
		to = p.links.Pick(anchor, b.Address, 0, f.Leg)
	} else {
		to = p.links.VoiceAnchor(anchor, b.Address, f.Replicas, f.Leg)
	}
	if !data && f.Leg == 0 {
		p.routePlace(b, to)
	}
	if !p.links.Send(to, f) {
		p.shedForAnchor(b, f)
	}
	// The anchor replica that sends the downlink may get none of the uplink. The claim is then all that it knows
	// of the phone's replicas, and that can be lost, or followed by the last frames from the old ones.
	if !data && f.Leg == 0 && b.claimsDue > 0 && f.Packet.Number%reclaimEvery == 0 {
		b.claimsDue--
		p.claim(b, 0)
	}
	// The phone cannot see that its uplink ends here. A call, which may have its other leg, first gives the mesh time to find a way.
	switch t := b.traffic; {
	case f.Packet.Note():
	case p.links.Usable(to):
		t.strandedAt = 0
	case data || t.strandedAt != 0 && !p.within(strandedFor, t.strandedAt):
		p.ask(b, radio.WantOtherReplica)
	case t.strandedAt == 0:
		t.strandedAt = p.now()
	}
}

// carried acts on the meter's outcome, and reports whether the packet goes on.
func (p *Path) carried(b *bearer, outcome meter.Outcome) bool {
	switch outcome {
	case meter.Carried:
		b.traffic.earnNote()
		p.saveLater(b)
		return true
	case meter.Unaware:
		p.ask(b, radio.WantEcho)
	case meter.Unacknowledged:
		p.counts.Add(stats.Unacknowledged)
		return false
	}
	p.counts.Add(stats.Policy)
	return false
}

func (p *Path) ask(b *bearer, want radio.Want) { p.nag(b, &radio.Status{Want: want}) }

// nag sends a signal that every packet would otherwise repeat.
func (p *Path) nag(b *bearer, m wire.Coder) {
	if !p.within(askEvery, b.traffic.askedAt) {
		b.traffic.askedAt = p.now()
		p.signal(b, m)
	}
}
