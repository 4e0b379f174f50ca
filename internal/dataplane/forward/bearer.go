package forward

import (
	"math"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// A profile is repeated to a phone until the phone echoes its version.
	noticeEvery = 250 * time.Millisecond
	noticeTries = 40
	// logPatience is how long an activation may take to come back through the log.
	logPatience = 500 * time.Millisecond
)

// bearer is a session under one epoch, on this replica. A replica makes it at
// most once in its life, so its counter never repeats a nonce.
type bearer struct {
	cipher  radio.Cipher // made on first use: most replicas never need it
	lease   *mono.Time
	counter uint32          // of the last record sealed
	anchor  session.ShardID // of the address
	records session.Window  // uplink counters
	taken   session.Window  // uplink packet numbers
	voice   session.Window  // downlink packet numbers
	spared  session.Window  // of the packets that the phone may have had only as spares
	meter
	voiceAt [2]mono.Time // when voice last came from the phone, and from the anchor
	echoed  session.Version
	present bool  // the phone has spoken to this replica
	doubted bool  // an earlier life may have taken its records: see doubt.go
	repeats uint8 // uplink packets taken unmetered
	spares  uint8 // downlink copies sent whose originals are yet to be metered
	// logAt is when to ask again for the activation to be logged, or zero once it is.
	logAt     mono.Time
	heard     session.CoreID // the target that waits for the anchor to start copying
	native    bool           // this is its address's replica
	following bool           // the downlink goes to strayedTo
	strayedTo session.NodeID // the sibling that the phone last sent to, or zero: see stray.go
	release   *serving.Held  // logged, and waiting for a lull
	*transit
	tally       *radio.Tally // nil until it has something to hold
	signalsBusy mono.Time    // when the limit on signals will have caught up
	serving.Held
	inherited   session.Spend
	passOnUntil mono.Time // when the source is no longer listened to
}

// serves reports whether this replica may act as the session's owner now.
func (p *Path) serves(b *bearer) bool { return b.Phase == serving.Serving && p.leased(b) }

func (p *Path) leased(b *bearer) bool {
	return p.Forwarding() && (p.now < *b.lease || flaw.On(flaw.LeaseExpiry))
}

func (b *bearer) crypto() radio.Cipher {
	if b.cipher == nil {
		b.cipher = radio.NewCipher(b.Key)
	}
	return b.cipher
}

// header returns the header of the next record to the phone, unless the counter is used up.
func (b *bearer) header(kind radio.Kind) (radio.Header, bool) {
	if b.counter == math.MaxUint32 {
		return radio.Header{}, false
	}
	b.counter++
	return radio.Header{Kind: kind, Session: b.ID, Epoch: b.Epoch, Version: b.Profile.Version, Counter: b.counter}, true
}

func (p *Path) signalTo(to session.Endpoint, b *bearer, m wire.Coder) {
	if status, ok := m.(*radio.Status); ok {
		status.Address, status.Barred, status.NoCredit = b.Address, b.Profile.Barred, b.noCredit()
	}
	if h, ok := b.header(radio.KindSignal); ok {
		p.radio.Signal(radio.Path{To: to, Node: p.self}, b.crypto(), h, m)
	}
}

func (p *Path) signal(b *bearer, m wire.Coder) { p.signalTo(b.Radio, b, m) }

// Tell sends a signal to a phone that this replica may serve.
func (p *Path) Tell(id session.ID, m wire.Coder) {
	if b := p.bearers.Get(id); b != nil && p.serves(b) {
		p.signal(b, m)
	}
}

// Hold brings the bearer into line with the replicated state.
func (p *Path) Hold(h serving.Held) {
	b := p.bearers.Get(h.ID)
	if b == nil || b.Epoch != h.Epoch {
		p.open(&h)
		return
	}
	if p.awaitLull(b, &h) {
		return
	}
	p.update(b, h)
}

func (p *Path) update(b *bearer, h serving.Held) {
	was, oldVersion := b.Phase, b.Profile.Version
	if h.Profile.CreditVersion != b.Profile.CreditVersion || h.Phase > serving.Serving {
		p.saveMeter(b)
	}
	switch {
	case h.Phase == serving.Staged && was == serving.Serving: // this replica is ahead of the log
		h.Phase, h.Ticket, h.Radio = was, b.Ticket, b.Radio
	case b.present && h.Radio != b.Radio:
		h.Radio, b.logAt = b.Radio, p.now
	default:
		b.logAt = 0
	}
	h.Spent = b.Spent.Max(h.Spent.Plus(b.unsaved()))
	b.Held = h
	switch h.Phase {
	case was:
		if h.Profile.Version != oldVersion && p.serves(b) {
			p.beginNotices(b)
		}
	case serving.Serving:
		p.wake(b)
	default:
		p.stop(b)
	}
}

func (p *Path) open(h *serving.Held) {
	p.Drop(h.ID)
	b := &bearer{Held: *h, lease: p.lease(h.ID.Home()), anchor: p.topology.AnchorOf(h.Address)}
	b.doubted, b.native = p.caughtUpAt == 0, b.Address.Replica(p.topology.Replicas(p.self.Shard())) == p.self.Replica()
	p.bearers.Put(b.ID, b)
	p.onBoard.Put(b.Address, b)
	p.warm.add(b.anchor, 1)
	p.warm.add(b.Source, 1)
	if p.serves(b) && p.pick(p.self.Shard(), b.Address) == p.self {
		p.signal(b, &radio.Status{})
	} else if b.Phase == serving.Staged && b.native {
		b.crypto() // now, rather than in the storm
	}
}

// Drop forgets a session.
func (p *Path) Drop(id session.ID) {
	b := p.bearers.Get(id)
	if b == nil {
		return
	}
	p.endLull(b)
	p.saveMeter(b)
	p.bearers.Delete(id)
	if p.onBoard.Get(b.Address) == b {
		p.onBoard.Delete(b.Address)
	}
	p.warm.add(b.anchor, -1)
	p.warm.add(b.Source, -1)
	b.Phase, b.cipher = serving.Surrendered, nil // a timer may still refer to it
	b.endTransit()
}

// beginNotices lets the carrier speak first. A phone that learned the version from
// another replica would lose frames both ways until its carrier had applied it too.
func (p *Path) beginNotices(b *bearer) {
	if p.pick(p.self.Shard(), b.Address) == p.self {
		p.notify(timer{b: b})
	} else {
		p.notices = append(p.notices, timer{b: b, at: p.now.Add(noticeEvery)})
	}
}

// notify tells the phone its profile. Every replica does, so that none need be known to be alive.
func (p *Path) notify(t timer) {
	if t.b.Phase != serving.Serving || t.b.echoed >= t.b.Profile.Version || t.tries == noticeTries {
		return
	}
	if p.leased(t.b) {
		p.signal(t.b, &radio.Status{Want: radio.WantEcho})
	}
	p.notices = append(p.notices, timer{t.b, p.now.Add(noticeEvery), t.tries + 1})
}

func (p *Path) sendNotices() mono.Time { return p.notices.run(p.now, p.notify) }

// logActivation asks for the ticket and the phone's whereabouts to be logged.
func (p *Path) logActivation(b *bearer) {
	b.logAt = p.now.Add(logPatience)
	p.control.Signal(&serving.Activate{Ref: b.Ref(), Ticket: b.Ticket, Radio: b.Radio, Spent: b.inherited})
}
