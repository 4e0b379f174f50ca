package servingpath

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/texts/text"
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

func (p *Path) clear(from session.Endpoint, m wire.Coder) {
	var held session.Ref
	switch m := m.(type) {
	case *radio.Ping:
		if p.Forwarding() {
			p.Answer(from, m)
		}
		return
	case *text.Sealed: // its phone keeps the part until it is served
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
	} else if p.Forwarding() {
		if resume, ok := m.(*radio.Resume); ok {
			p.takeWish(b, resume)
			clear(resume.Wishes[:]) // they would only lengthen it on the feeder
		}
		p.control.Relay(&peer.Relay{Node: p.links.Self, Radio: from, Message: m})
	}
}

func (p *Path) takeSignal(b *bearer, signal wire.Coder) {
	// These ask nothing of the log, or have a limit of their own.
	switch m := signal.(type) {
	case *text.Part, *text.Took, *text.Partial:
		p.takeText(b, m)
		return
	case *radio.Activate:
		p.activate(b, m)
		return
	case *radio.Report:
		awaited := b.Phase == session.Serving && b.traffic != nil && b.traffic.meter.AwaitsReport(p.now()) && p.now() >= b.traffic.awayUntil
		p.report(b, m)
		if awaited && p.leased(b) {
			p.deliverKept(b)
		}
		return
	case *radio.Muted:
		if b.Phase == session.Serving {
			b.active().meter.Muted(b.Address, m)
		}
		return
	case *radio.Guests:
		b.active().meter.Guests(m)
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

// troubled passes on a phone's report. From level 6 the log acknowledges it.
func (p *Path) troubled(b *bearer, m *radio.Trouble) {
	if !m.Symptom.OfPhone() {
		m.Symptom = session.SymptomNone
	}
	if m.Symptom == session.SymptomCoreSilent && p.links.Topology.HasEdgeAt(b.Radio) {
		m.Symptom = session.SymptomEdgeUnanswered
	}
	p.control.Troubled(b.ID, m)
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
		p.control.Leave(b.Ref(), m.Detach, b.spent().Max(m.Spent), p.openUplink(b))
	case *radio.Here:
		p.control.Here(b.Ref(), m.Waited)
	case *radio.Locate:
		p.locate(b, m.Cell)
	case *radio.Relocate:
		if m.Cell != b.Cell {
			p.control.Relocated(b.Ref(), m.Cell)
		}
	case *radio.Trouble:
		p.troubled(b, m)
	case *radio.Stay:
		p.troubled(b, &m.Trouble)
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
	return radio.Path{To: to, Node: p.links.Self}
}

// Answer sends a phone a clear message.
func (p *Path) Answer(to session.Endpoint, m wire.Coder) {
	p.writer.Clear(p.wayTo(to), m)
}

// Tell sends a signal to a phone that this replica may serve. It answers a page itself if it has heard the phone.
// A peer.Bill is for this replica: its record of an emergency has been saved.
func (p *Path) Tell(id session.ID, m wire.Coder) {
	if record, own := m.(*peer.Bill); own {
		p.uses.saved(record)
		return
	}
	if recall, own := m.(*peer.Recall); own {
		p.withhold(recall.Ref)
		return
	}
	if silence, own := m.(*peer.EdgeSilent); own {
		p.edgeSilent(silence)
		return
	}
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
	if ok && status.Want == radio.WantNothing && b.renounced && b.unlogged != allLogged {
		status.Want = radio.WantActivate
	}
	if h := (radio.Header{Kind: radio.KindSignal}); p.number(b, &h) {
		p.writer.Prioritise(ok && b.Profile.Barred && !p.InEmergency(b.ID)) // the packets that it overtakes are dropped
		p.writer.Signal(p.wayTo(to), radio.Cipher{Key: b.Key}, h, m)
		p.writer.Prioritise(false)
	}
}
