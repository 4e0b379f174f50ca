package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// A relayed phone is a standard UE as an edge plays it. It has no SIM: the UE answers the challenge, and the home
// gives the edge the secret of each epoch. It hears the edge's core, and moves when the edge hands it over: see handover.go and refuge.go.

const (
	// The mesh repeats a request for a secret, so only an election loses one. Each request may open a spare, so repeats are slow.
	secretRetry     = 700 * time.Millisecond
	secretDoublings = 3
)

// Relay is the edge as its phones see it. It may not call back into the Beam.
type Relay interface {
	// Challenge has the UE answer a challenge. A later one replaces it.
	Challenge(p Index, rand, autn [16]byte)
	// AskSecret sends a request to the session's home. It may wait if it only prepares the move of a UE that is in no call.
	AskSecret(m *peer.AskSecret, mayWait bool)
	// Offered says that the core holds a grant for a staged phone.
	Offered(p Index)
	// Waiting says that a phone whose downlink is held has a packet.
	Waiting(p Index)
	// Outdated says that a phone needs a new checkpoint, before anything more is sent. It may call Checkpoint.
	Outdated(p Index)
	// Tallied is given each step of a phone's interval, which a successor needs with the books before it.
	Tallied(p Index, s Step)
	// LastStop returns when the edge last stopped for long enough to drop a call, and when it ran again.
	LastStop() (from, until mono.Time)
	// Forward is given each downlink record's body that comes for a frozen phone. It is valid only during the call.
	Forward(p Index, body []byte)
	// Redeliver sends a packet to the UE's gNB, and reports whether it could.
	Redeliver(p Index, h *HandedBack) bool
}

// relayed is what only a relayed phone has.
type relayed struct {
	challenge   *radio.Challenge // that the UE has yet to answer
	branch      session.Branch   // of the downlink's count
	blind       bool             // it does not know which packets its predecessor took, and has yet to take a new epoch
	adopted     bool             // it is blind, and its predecessor may have served it since any profile of which it knows
	unproven    unproven
	reselection reselection
	checkpointed
	keyring
	handover
	kept
}

func (p *phone) branch() session.Branch {
	if p.relayed == nil {
		return 0
	}
	return p.relayed.branch
}

// keyring is the epoch secrets that an edge has been given.
type keyring struct {
	secret     session.RootKey // of the phone's epoch
	next       session.Epoch   // a later one, or zero
	nextSecret session.RootKey // of that, or of the first epoch during an attach
	least      session.Version // of the profile in an offer of next
	request    uint64          // the number of the request that the home has yet to answer, or zero
	core       session.CoreID  // for which it last made one
	requests   uint8           // since the phone last changed epoch
	askAt      mono.Time       // it makes no other request before then
	offer      *radio.Offer    // the latest that it has not been able to take
	offeredBy  session.NodeID
	missed     bool // it has dropped a record for want of a secret
}

// SetRelay must precede the first relayed phone.
func (b *Beam) SetRelay(edge session.NodeID, r Relay) { b.edge, b.relay = edge, r }

// AddRelayed creates a relayed phone under one core, and begins its attach. m has its Home and its SUCI.
func (b *Beam) AddRelayed(now mono.Time, m radio.Attach, cell session.Cell, core session.CoreID) Index {
	b.advance(now)
	p := &phone{cell: cell, alarms: noAlarms, relayed: &relayed{}}
	b.place(p, core)
	m.Edge = b.edge
	p.newRequest(m)
	p.enter(identifying)
	return p.index
}

// place gives a relayed phone an index, and tunes it to its edge's core. Its downlink begins held.
func (b *Beam) place(p *phone, core session.CoreID) {
	p.env = &b.env
	if n := len(b.free); n > 0 {
		p.index, b.free = b.free[n-1], b.free[:n-1]
		b.phones[p.index] = p
	} else {
		p.index, b.phones = Index(len(b.phones)), append(b.phones, p)
	}
	p.beacons, p.relayed.holding = []Beacon{{core, mono.Never}}, session.AllNetworks
	p.tune(core)
}

// Remove switches a relayed phone off, and frees its index.
func (b *Beam) Remove(i Index) {
	p := b.phone(i)
	b.SwitchOff(i)
	if b.byLateSession[p.late.session] == p {
		delete(b.byLateSession, p.late.session)
	}
	p.books, *p.relayed = books{}, relayed{}
	b.free = append(b.free, i)
}

// Standing is what a phone knows of its session.
type Standing struct {
	session.Ref
	Version          session.Version
	Address          session.Address
	Service          session.Service
	Barred, NoCredit bool
}

// Standing returns a phone's.
func (b *Beam) Standing(i Index) Standing {
	p := b.phone(i)
	return Standing{session.Ref{ID: p.id, Epoch: p.epoch}, p.version, p.address, p.wallet.profile.Service, p.barred, p.noCredit}
}

// Find returns the phone that has a session, or has answered the challenge for it.
func (b *Beam) Find(id session.ID) (Index, bool) {
	p := b.bySession.Get(id)
	if p == nil {
		return 0, false
	}
	return p.index, true
}

// relayChallenge stops the repeats of the attach, since the UE's answer may take long.
func (p *phone) relayChallenge(m *radio.Challenge) {
	if p.relayed.challenge == nil && p.withdrawBy == 0 {
		p.relayed.challenge, p.retryAt = new(*m), mono.Never
		p.relay.Challenge(p.index, m.RAND, m.AUTN)
	}
}

// Answer passes on the UE's answer to its challenge.
func (b *Beam) Answer(now mono.Time, i Index, resStar [16]byte) {
	p := b.at(now, i)
	m := p.relayed.challenge
	switch {
	case m == nil:
	case b.bySession.Get(m.Session) != nil: // the home has sent one challenge for two attaches
		p.newRequest(p.attachAgain())
		p.enter(identifying)
	default:
		p.relayed.challenge = nil
		p.respond(m.Session, resStar, nil)
	}
}

// Resync passes on the UE's synchronisation failure.
func (b *Beam) Resync(now mono.Time, i Index, auts [14]byte) {
	p := b.at(now, i)
	if m := p.relayed.challenge; m != nil {
		p.resync(m.RAND, auts)
	}
}

// Authenticated takes the keys of an attach, and returns its phone. It reports false for a repeat, or if there is no such attach.
func (b *Beam) Authenticated(now mono.Time, m *peer.Authenticated) (Index, bool) {
	b.advance(now)
	p := b.withSession(m.Session)
	if p == nil || p.relayed == nil || p.state != responding || p.relayed.nextSecret != (session.RootKey{}) {
		return 0, false
	}
	p.root, p.relayed.nextSecret = m.KAMF.Fresh(0), m.Secret
	if p.relayed.missed {
		p.enter(responding)
	}
	return p.index, true
}

// missSecret follows a record that the phone cannot open. In an attach it shows that the core has the session. The core then answers
// each repeat by itself, so the home would never send the keys again. They have a little longer to come, and then the attach begins anew.
func (p *phone) missSecret() {
	if p.state == responding && !p.relayed.missed {
		p.retryAt = p.now.Add(attachRetry)
		p.wake(p.retryAt)
	}
	p.relayed.missed = true
}

// hasLostKeys reports whether a core serves the session of an attach whose keys have not come.
func (p *phone) hasLostKeys() bool {
	return p.relayed != nil && p.relayed.missed && p.relayed.nextSecret == session.RootKey{}
}

// secretOf returns the root of an epoch's radio key, renunciation and requests. It is nil if the phone's edge has not been given that.
func (p *phone) secretOf(e session.Epoch) *session.RootKey {
	r := p.relayed
	switch {
	case r == nil:
		return &p.root
	case e == p.epoch:
		return &r.secret
	case e == r.next || p.state == responding && r.nextSecret != session.RootKey{}:
		return &r.nextSecret
	}
	return nil
}

// turn follows the phone's change to the epoch of nextSecret.
func (k *keyring) turn() { *k = keyring{secret: k.nextSecret} }

// askSecret asks the home for the secret of a later epoch at the core that the phone is tuned to, unless it has just done so.
func (p *phone) askSecret() {
	k := &p.relayed.keyring
	if k.core != p.askedCore() {
		k.core, k.request, k.askAt = p.askedCore(), 0, 0
	}
	if p.now < k.askAt || p.isLent() {
		return
	}
	if k.request == 0 {
		k.request = p.random.Uint64() | 1
	}
	k.askAt = p.now.Add(p.vary(secretRetry << k.requests))
	if k.requests = min(k.requests+1, secretDoublings); p.staged() { // its edge holds back a repeat that would only wait behind the request
		k.requests = min(k.requests, secretDoublings-1)
	}
	p.relay.AskSecret(&peer.AskSecret{
		Held: session.Ref{ID: p.id, Epoch: p.epoch}, Number: k.request, Tag: k.secret.SecretTag(p.edge, k.request),
		Request: p.requestTag(p.attempt), Core: k.core, Cell: p.cell, Rescue: p.relayed.adopted,
	}, p.staged() && !p.voiceFlows(p.leftAt))
}

// AwaitsSecret returns the phone that would still take the answer to a request, if there is one.
func (b *Beam) AwaitsSecret(id session.ID, number uint64) (Index, bool) {
	p := b.withSession(id)
	if p == nil || p.relayed == nil || p.relayed.request != number {
		return 0, false
	}
	return p.index, true
}

// askSecretIfOverdue is part of a search. A phone that still has its epoch first gives its core time to answer.
func (p *phone) askSecretIfOverdue() {
	if p.relayed != nil && (!p.mayReturn() || p.node.Core() != p.servedBy.Core() || p.now.Sub(p.askedAt) >= secretRetry) {
		p.askSecret()
	}
}

// awaitsSecret keeps an offer that a relayed phone cannot take yet, and reports whether this is one.
func (p *phone) awaitsSecret(from session.NodeID, m *radio.Offer) bool {
	r := p.relayed
	if r == nil {
		return false
	}
	if m.Grant.Epoch == r.next {
		return m.Version < r.least || p.isLent()
	}
	if m.Grant.Epoch > r.next && !r.offered {
		r.offer, r.offeredBy = new(*m), from
		p.askSecret()
	}
	return true
}

// TakeSecret takes the home's answer to a request. creditIsSafe says that it came as a peer.RescueSecret.
func (b *Beam) TakeSecret(now mono.Time, m *peer.Secret, creditIsSafe bool) {
	b.advance(now)
	p := b.withSession(m.Grant.ID)
	if p == nil || p.relayed == nil || m.Number == 0 || m.Number != p.relayed.request {
		return
	}
	r := p.relayed
	r.request = 0
	switch {
	case p.state != searching && !p.reselects() || r.frozen || r.lent:
	case m.Cause == session.CauseMovedOn:
		p.end(m.Cause)
	case m.Cause == session.CauseSessionGone, r.adopted && !creditIsSafe && (m.Balance > p.version || !p.wallet.covers(session.AmpleCreditBytes)):
		p.startAfresh()
	case m.Grant.Epoch <= p.epoch:
		p.emit(Event{Kind: Refused, Cause: m.Cause})
	default:
		r.next, r.nextSecret, r.least, r.offered = m.Grant.Epoch, m.Secret, m.Version, false
		r.askAt = b.now.Add(secretRetry << (r.requests - 1)) // its core needs time for the offer
		p.useSecret()
	}
}

// useSecret takes the offer that has waited for the new secret, or else asks the core for it at once.
func (p *phone) useSecret() {
	r := p.relayed
	if r.offer != nil && r.offer.Grant.Epoch == r.next {
		p.offered(r.offeredBy, r.offer)
	}
	if p.staged() {
		p.tries = 0
	}
	if p.state == searching {
		p.retryAt = p.now
		p.step()
	}
	p.stepReselection()
}
