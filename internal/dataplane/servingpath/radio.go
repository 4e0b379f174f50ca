package servingpath

import (
	"math"
	"slices"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/wire"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	// A phone may ask this much of the log; the rest is dropped, and it repeats itself.
	signalEvery = time.Second / 20
	signalBurst = 5 * time.Second
	// hearsFor is how long after a phone's record this replica says that it hears the phone.
	hearsFor = 100 * time.Millisecond
	// answersPageFor is how long any record of a phone's does for an answer to a page.
	answersPageFor = 2 * time.Second
)

// Record takes the record that a reader has come to. One that names no slice is shown to all, and the first deals with what none holds.
func (p *Path) Record(from session.Endpoint, r *radio.Reader, waited time.Duration) {
	_, placed := r.Place.Slice()
	switch responsible := placed || p.links.Slice == 0; {
	case r.Kind == radio.KindClear:
		p.clear(from, r.Clear(), responsible)
	case p.settledUp(from, r, waited):
	case placed || p.bearers.Get(r.Session) != nil:
		p.sealed(from, r, waited)
	}
}

func (p *Path) clear(from session.Endpoint, m wire.Coder, responsible bool) {
	var held session.Ref
	switch m := m.(type) {
	case *radio.Ping:
		if responsible && p.Forwarding() {
			p.Answer(from, m)
		}
		return
	case *radio.Attach:
		m.SUCI = slices.Clone(m.SUCI)
	case *radio.Question:
		m.Sealed = slices.Clone(m.Sealed)
	case *radio.LateReport:
		m.Sealed = slices.Clone(m.Sealed)
	case *radio.Response:
		held.ID = m.Session
	case *radio.Resume:
		held = m.Held
	default:
		p.counts.Add(stats.Malformed)
		return
	}
	// A phone that asks for what it already has here missed the answer. Only it can read this one.
	b := p.bearers.Get(held.ID)
	if b != nil && b.Epoch >= held.Epoch && b.Phase == session.Serving && p.leased(b) {
		p.signalTo(from, b, &radio.Status{Want: radio.WantEcho})
	} else if responsible && p.Forwarding() {
		p.expectCall(b, held.Epoch)
		p.control.Relay(&peer.Relay{Node: p.links.Self, Radio: from, Message: m})
	}
}

// sealed fences and opens a record.
func (p *Path) sealed(from session.Endpoint, r *radio.Reader, waited time.Duration) {
	b := p.bearerFor(r)
	switch {
	case b == nil || r.Epoch > b.Epoch:
		p.counts.Add(stats.Unknown)
		return
	case r.Epoch < b.Epoch:
		p.counts.Add(stats.Stale)
		return
	}
	body, ok := b.open(r)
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
		p.uplink(b, &r.Header, body, waited)
	}
}

// hear notes where the phone is, and which replicas it uses.
func (p *Path) hear(b *bearer, from session.Endpoint, replicas session.Replicas) {
	b.heardAt = p.now()
	if from != b.Radio {
		b.change().Radio, b.unlogged = from, true
	}
	p.log(b)
	if replicas == b.replicas || !replicas.Within(p.links.Topology.Replicas(p.links.Self.Shard())) {
		return
	}
	changed := replicas != p.replicasOf(b)
	b.replicas = replicas
	if changed && b.Phase == session.Serving && p.leased(b) && b.signals.Allows(p.now(), signalEvery, signalBurst) {
		b.claimsDue = reclaims
		p.claim(b, 0)
		p.tellSiblings(b)
	}
}

func (p *Path) takeSignal(b *bearer, signal wire.Coder) {
	// These ask nothing of the log, so they do not use up the limit.
	switch m := signal.(type) {
	case *radio.Activate:
		p.activate(b, m)
		return
	case *radio.Report:
		p.report(b, m)
		return
	case *radio.Live: // the phone answers every Restarted
		return
	case *radio.Here:
		if !m.Paged && m.Waited <= 0 {
			return
		}
	}
	switch {
	case b.Phase != session.Serving:
		p.counts.Add(stats.Unknown)
	case !b.signals.Allows(p.now(), signalEvery, signalBurst):
		p.counts.Add(stats.Policy)
	default:
		p.takeRequest(b, signal)
	}
}

func (p *Path) takeRequest(b *bearer, signal wire.Coder) {
	switch m := signal.(type) {
	case *radio.Heard:
		p.heard(b, *m)
	case *radio.Away:
		b.active().awayUntil = p.now().Add(min(m.For, keptFor))
		p.signal(b, m)
		p.control.Heard(b.Ref(), radio.Heard{Target: m.Target, Trial: radio.Trying}, 0)
	case *radio.Prepare:
		p.control.Prepare(b.Ref(), *m)
	case *radio.Leave:
		p.control.Leave(b.Ref(), m.Detach)
	case *radio.Here:
		p.control.Here(b.Ref(), m.Waited)
	case *radio.Submit:
		if m.ID == 0 || m.Kind != session.UsageCall && m.Kind != session.UsageEvent {
			p.counts.Add(stats.Malformed)
			return
		}
		usage := session.Usage{IMSI: b.IMSI, Session: b.ID, Epoch: b.Epoch, Address: b.Address, Kind: m.Kind, ID: m.ID, Units: m.Units}
		p.control.Submit(peer.Bill{Usage: usage, Warrant: b.Warrant})
	default:
		p.counts.Add(stats.Malformed)
	}
}

func (p *Path) wayTo(to session.Endpoint) radio.Path {
	return radio.Path{To: to, Node: p.links.Self, Place: radio.PlaceOf(p.links.Slice)}
}

// Answer sends a phone a clear message.
func (p *Path) Answer(to session.Endpoint, m wire.Coder) {
	p.writer.Clear(radio.Path{To: to, Node: p.links.Self}, m)
}

// Tell sends a signal to a phone that this replica may serve. It answers a page itself if it has heard the phone.
func (p *Path) Tell(id session.ID, m wire.Coder) {
	b := p.bearers.Get(id)
	if b == nil || !p.serves(b) {
		return
	}
	status, ok := m.(*radio.Status)
	if ok && status.Want == radio.WantPage && p.within(answersPageFor, b.heardAt) {
		p.control.Here(b.Ref(), 0)
		return
	}
	p.signal(b, m)
}

func (p *Path) signal(b *bearer, m wire.Coder) { p.signalTo(b.Radio, b, m) }

func (p *Path) signalTo(to session.Endpoint, b *bearer, m wire.Coder) {
	status, ok := m.(*radio.Status)
	if ok {
		status.Address, status.Profile = b.Address, b.Profile
		status.Spent = b.spent()
	}
	h, ok := p.header(b, radio.KindSignal)
	if ok {
		p.writer.Signal(p.wayTo(to), b.cipherFor(h.Kind), h, m)
	}
}

// header returns the header of the next record to the phone, unless the counter is used up.
func (p *Path) header(b *bearer, kind radio.Kind) (radio.Header, bool) {
	p.unsettle(b) // it was looked up, but a repeated nonce is too grave to rest on that
	if b.counter == math.MaxUint32 {
		return radio.Header{}, false
	}
	b.counter++
	return radio.Header{Kind: kind, Hears: p.within(hearsFor, b.heardAt), Session: b.ID, Epoch: b.Epoch, Version: b.Profile.Version, Counter: b.counter}, true
}
