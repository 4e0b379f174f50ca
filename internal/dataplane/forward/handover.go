package forward

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// inCall is how lately voice must have flowed for a session to count as in a call.
	inCall = 100 * time.Millisecond
	// copyPatience is how long a source waits to see the anchor copying before it goes on without.
	copyPatience = 150 * time.Millisecond
	// passOnFor is how long after the activation a target takes frames from the source.
	passOnFor = 3 * time.Second
	// A dormant grant keeps this many packets, for this long, for a phone that may be on its way.
	maxKept      = 64
	keptLifetime = 400 * time.Millisecond
)

// transit is the part of a bearer that only handovers, faults and on-board calls need.
type transit struct {
	kept      []kept
	doubtful  []kept // uplink, until the phone shows that it is live
	arrivedAt mono.Time

	copyAskedAt mono.Time // for bearer.heard

	strayedAt mono.Time // for bearer.strayedTo

	partnerID session.ID
	partnerAt mono.Time
}

type kept struct {
	at     mono.Time
	number session.Number
	uplink radio.Kind // zero for a downlink packet
	spare  bool
	ip     session.Packet
}

func (b *bearer) inTransit() *transit {
	if b.transit == nil {
		b.transit = &transit{}
	}
	return b.transit
}

func (b *bearer) endTransit() { b.transit, b.heard, b.release = nil, 0, nil }

func (p *Path) partner(b *bearer, id session.ID) {
	t := b.inTransit()
	t.partnerID, t.partnerAt = id, p.now
}

// heard is the source's first step. For a call it first has the anchor copy
// voice to the target, so that the frames of the gap are waiting there.
func (p *Path) heard(b *bearer, target session.CoreID) {
	shard := p.topology.ServingShard(target, b.ID)
	if shard != 0 && p.now.Sub(b.voiceAt[down]) < inCall {
		p.toAllAnchors(b, &frame{kind: kindCopy, number: session.Number(shard)})
		if b.heard == 0 {
			b.heard, b.inTransit().copyAskedAt = target, p.now
			return
		}
	}
	p.passHeard(b, target)
}

func (p *Path) voiceFromAnchor(b *bearer, copied bool) {
	p.noteVoice(b, down)
	if b.heard != 0 && (copied || p.now.Sub(b.copyAskedAt) > copyPatience) {
		p.passHeard(b, b.heard)
	}
}

func (p *Path) passHeard(b *bearer, target session.CoreID) {
	m := &serving.Heard{Ref: b.Ref(), Target: target, Carrier: uint8(p.self.Replica())}
	if b.heard = 0; b.transit != nil && b.partnerID != 0 && p.now.Sub(b.partnerAt) < inCall {
		m.Partner = b.partnerID
		p.Tell(m.Partner, &radio.Status{Want: radio.WantHeard})
	}
	p.control.Signal(m)
}

// stop follows a release or a surrender. The carrier waits for no other replica:
// the phone has one radio, so a laggard has nobody to serve.
func (p *Path) stop(b *bearer) {
	b.endTransit()
	if p.Forwarding() && p.carried(b) {
		p.tellStopped(b)
	}
}

// carried reports whether this replica carried a session that has stopped. Only the
// carrier knows what the phone has spent, and which of its packets were taken.
func (p *Path) carried(b *bearer) bool {
	if b.Phase == serving.Released {
		return int(b.Carrier) == p.self.Replica()
	}
	return p.pick(p.self.Shard(), b.Address) == p.self
}

// answerStopped follows a record from a phone that has yet to hear of the stop. An echo is no sign that its carrier has failed.
func (p *Path) answerStopped(b *bearer, kind radio.Kind, body []byte) {
	if kind == radio.KindSignal && !p.carried(b) {
		if m, ok := radio.SignalOf(body).(*radio.Here); ok && !m.Paged {
			p.count(droppedStale)
			return
		}
	}
	p.tellStopped(b)
}

// tellStopped needs no lease: it repeats a decision that is in the log.
func (p *Path) tellStopped(b *bearer) {
	if b.Phase == serving.Surrendered {
		p.signal(b, &radio.Surrendered{Proof: b.SurrenderProof, Pass: b.pass(b.Epoch)})
		return
	}
	pass := b.pass(b.Grant.Epoch)
	pass.Tally = b.tallyFor(b.Grant.Epoch)
	p.signal(b, &radio.Release{Grant: b.Grant, Pass: pass, Taken: b.taken})
}

// pass vouches for the spend to whoever is shown it under that epoch.
func (b *bearer) pass(under session.Epoch) radio.Pass {
	pass := radio.Pass{Ticket: b.NextTicket}
	if b.Profile.Prepaid {
		pass.Spent = b.Spent
	}
	pass.Voucher = b.VoucherKey.Vouch(under, pass.Spent)
	return pass
}

// activate is the target's step, and the answer to any probe.
func (p *Path) activate(b *bearer, m *radio.Activate) {
	vouched := b.Source != 0 && session.Same(m.Pass.Voucher, b.VoucherKey.Vouch(b.Epoch, m.Pass.Spent))
	if vouched {
		b.inherit(m.Pass.Spent)
		b.takeTally(m.Pass.Tally)
	}
	if b.Phase == serving.Serving {
		p.signal(b, &radio.Status{})
		return
	}
	if last := m.Heard.High(); last != 0 {
		// An original that gets here was not metered at the source, so there the phone had a spare.
		b.voice, b.spared = session.WindowUpTo(last), m.Heard
		b.inTransit().arrivedAt = p.now
	}
	switch {
	case m.Pass.Ticket == session.Ticket{}: // the home's word will wake it
	case vouched && session.Same(m.Pass.Ticket.Digest(), b.Digest):
		b.Phase, b.Ticket = serving.Serving, m.Pass.Ticket
		p.wake(b)
		p.logActivation(b)
	default:
		p.count(droppedUnauthentic)
	}
}

// wake starts serving a grant, and sends on what it kept.
func (p *Path) wake(b *bearer) {
	b.passOnUntil = p.now.Add(passOnFor)
	if !p.leased(b) {
		b.endTransit()
		return
	}
	if b.present {
		p.signal(b, &radio.Status{})
		p.toAllAnchors(b, &frame{kind: kindUplink})
	}
	t := b.transit
	if t == nil {
		return
	}
	waiting := t.kept
	t.kept, t.arrivedAt = nil, p.now
	for _, k := range waiting {
		switch {
		case p.now.Sub(k.at) > keptLifetime:
		case k.uplink != 0:
			p.uplink(b, k.uplink, k.number, k.ip)
		case !k.ip.Voice() || b.present: // only the phone can say which copies it has heard
			p.deliver(b, k.number, k.ip, k.spare)
		}
	}
}

func (p *Path) justArrived(b *bearer) bool {
	return b.transit != nil && p.now.Sub(b.arrivedAt) < keptLifetime
}

func (p *Path) keep(b *bearer, k kept) {
	t := b.inTransit()
	t.kept = p.keepIn(t.kept, k)
}

func (p *Path) keepIn(list []kept, k kept) []kept {
	if len(list) == maxKept {
		p.count(droppedOverflow)
		list = list[1:]
	}
	k.at, k.ip = p.now, slices.Clone(k.ip)
	return append(list, k)
}

// toAllAnchors shows the ticket to every replica of the anchor, so that each can act at once.
func (p *Path) toAllAnchors(b *bearer, f *frame) {
	f.Ref, f.ticket = b.Ref(), b.Ticket
	for replica := range p.topology.Replicas(b.anchor) {
		p.send(b.anchor.Node(replica), f)
	}
}
