package forward

import (
	"slices"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// A phone may ask this much of the log; the rest is dropped, and it repeats itself.
const (
	signalsPerS = 20
	signalBurst = 5 * time.Second
)

// Radio takes a datagram from phones.
func (p *Path) Radio(d udp.Datagram) {
	r, from := &p.reader, session.EndpointOf(d.From)
	if !r.Reset(d.Data) || r.Node != p.self || r.Stream != 0 {
		p.count(droppedMalformed)
		return
	}
	for r.Next() {
		if r.Kind == radio.KindClear {
			p.clear(from, r.Clear())
		} else {
			p.sealed(from, r, d.Waited)
		}
	}
}

// Answer sends a phone the home's clear message.
func (p *Path) Answer(to session.Endpoint, m wire.Coder) {
	p.radio.Clear(radio.Path{To: to, Node: p.self}, m)
}

func (p *Path) clear(from session.Endpoint, m wire.Coder) {
	var held session.Ref
	switch m := m.(type) {
	case *radio.Attach:
		m.SUCI = slices.Clone(m.SUCI)
	case *radio.Response:
		held.ID = m.Session
	case *radio.Resume:
		held = m.Held
	default:
		p.count(droppedMalformed)
		return
	}
	// A phone that asks for what it already has here missed the answer. Only it can read this one.
	if b := p.bearers.Get(held.ID); b != nil && b.Epoch >= held.Epoch && p.serves(b) {
		p.signalTo(from, b, &radio.Status{Want: radio.WantEcho})
	} else if p.Forwarding() {
		p.control.Relay(&peer.Relay{Node: p.self, Radio: from, Message: m})
	}
}

func (p *Path) sealed(from session.Endpoint, r *radio.Reader, waited time.Duration) {
	b := p.bearers.Get(r.Session)
	switch {
	case b == nil || r.Epoch > b.Epoch:
		p.count(droppedUnknown)
		return
	case r.Epoch < b.Epoch:
		p.count(droppedStale)
		return
	}
	body, ok := r.Open(b.crypto())
	if !ok || !b.records.Fresh(r.Counter) {
		p.count(droppedUnauthentic)
		return
	}
	moved := from != b.Radio
	if b.echoed = max(b.echoed, r.Version); !b.doubted || b.Phase != serving.Serving { // a replay must not divert the downlink
		b.Radio, b.present = from, true
	}
	switch {
	case b.Phase > serving.Serving:
		p.answerStopped(b, r.Kind, body)
	case !p.leased(b):
		if p.count(droppedNoLease); p.Forwarding() && r.Kind == radio.KindSignal {
			p.Answer(from, &radio.Refusal{Session: b.ID, Cause: session.CauseLeaseExpired})
		}
	case r.Version > b.Profile.Version && !flaw.On(flaw.ProfileFeed):
		p.count(droppedBehind)
	case b.doubted:
		p.takeDoubted(b, from, r.Kind, body)
	default:
		if b.Phase == serving.Serving && (moved || b.logAt != 0 && p.now >= b.logAt) {
			p.logActivation(b)
		}
		p.take(b, r.Kind, body, waited)
	}
}

func (p *Path) take(b *bearer, kind radio.Kind, body []byte, waited time.Duration) {
	if kind == radio.KindSignal {
		p.takeSignal(b, radio.SignalOf(body))
		return
	}
	switch n, ip, ok := radio.PacketOf(body); {
	case !ok || ip.Source() != b.Address:
		p.count(droppedMalformed)
	case p.shed(ip, waited):
	case b.Phase == serving.Staged:
		p.keep(b, kept{number: n, ip: ip, uplink: kind})
	default:
		p.claim(b)
		if p.uplink(b, kind, n, ip); ip.Voice() {
			p.noteVoice(b, up)
		}
	}
}

func (p *Path) takeSignal(b *bearer, signal wire.Coder) {
	switch m := signal.(type) {
	case *radio.Activate:
		p.activate(b, m)
		return
	case *radio.Live: // the phone answers every Restarted
		p.count(droppedCopy)
		return
	case *radio.Here:
		if !m.Paged && m.Waited <= 0 { // an echo asks nothing of the log, so it must not use up the limit
			return
		}
	}
	if b.Phase != serving.Serving {
		p.count(droppedUnknown)
		return
	}
	if !conforms(&b.signalsBusy, p.now, 1, 8*signalsPerS, signalBurst) {
		p.count(droppedPolicy)
		return
	}
	switch m := signal.(type) {
	case *radio.Heard:
		p.heard(b, m.Target)
	case *radio.Leave:
		p.control.Signal(&serving.Surrender{Ref: b.Ref(), Detach: m.Detach})
	case *radio.Here:
		p.control.Signal(&serving.Here{Ref: b.Ref(), Waited: m.Waited})
	case *radio.Submit:
		if m.ID == 0 || m.Kind != session.UsageCall && m.Kind != session.UsageEvent {
			p.count(droppedMalformed)
			return
		}
		bill := b.bill(m.Kind)
		bill.ID, bill.Units = m.ID, m.Units
		p.control.Signal(&serving.Submit{Bill: bill, Carrier: uint8(p.self.Replica())})
	default:
		p.count(droppedMalformed)
	}
}
