package phone

import (
	"math"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

type state uint8

const (
	idle        state = iota // no session, and none wanted
	identifying              // has sent its SUCI
	responding               // has answered the challenge
	served
	moving    // holds a ticket
	searching // has a session and no core
	detaching // has dropped its address, and is telling the core
	off
)

// phone is one phone's state machine. Its methods are the procedures: attach, handover, resumption, and a packet's way up and down.
// What needs none of those is in a part with its own state: see the package's comment.
//
// The fields that every packet needs come first: see hotBytes.
type phone struct {
	*env
	inInterval bool // see interval.go
	state      state
	replicas   session.Replicas // of its two legs
	barred     bool             // as it was last told
	noCredit   bool
	dueCopies  dueCopies
	index      Index
	node       session.NodeID // of leg 0; its core is the one that the radio is tuned to
	id         session.ID
	epoch      session.Epoch // the highest that it knows of
	fence      session.Epoch // the lowest that it accepts
	version    session.Version
	address    session.Address
	counter    uint32 // of the last record sealed
	cipher     radio.Cipher
	flows      *flows   // nil until the session's first packet
	relayed    *relayed // nil for a phone with its own SIM
	troubles   *troubles

	contact
	streams replayGuards
	books
	legs
	beacons []Beacon
	transfer
	records recordQueue
	*attaching

	alarms        alarms
	gateway       frame.Incarnation // of the main route, until its first packet
	retryAt       mono.Time         // of whatever its state is waiting for
	tries         uint8
	quit          bool // Detach was called in mid-handover
	root          session.RootKey
	cell          session.Cell
	sim           SIM
	attachBackoff attachBackoff
	stay          stay
	texts         *texts

	relocation *relocation

	abandoned  bool      // its attach follows a session that it dropped without a word
	withdrawBy mono.Time // zero unless it is withdrawing: see detach.go
}

// step does whatever is due for a phone, and sets its timer.
func (p *phone) step() {
	p.alarms.due = mono.Never
	switch p.endInterval(); {
	case p.now < p.deafUntil:
		p.wake(p.deafUntil)
		return
	case p.frozen():
		p.stepFrozen()
		return
	case p.staged():
		p.stepStaged()
		return
	}
	p.stepCheckpoint()
	p.stepLate()
	p.stepTexts()
	p.stepCentre()
	switch was := p.state; {
	case was == idle || was == off || p.withdrawBy != 0 && p.now >= p.withdrawBy:
	case was == served:
		p.stepServed()
	case p.now < p.retryAt:
		p.wake(p.retryAt)
	case was == moving:
		p.showTicket()
	case was == searching:
		p.askToResume()
	case was == detaching:
		p.sayGoodbye()
	default:
		p.askToAttach()
	}
}

// stepServed takes each part's step, for as long as the phone stays with its core.
func (p *phone) stepServed() {
	p.stepTrial()
	for _, step := range [...]func(*phone){
		(*phone).stepTicket, (*phone).stepContact, (*phone).stepLogging, (*phone).stepTransfer, (*phone).stepRecords,
		(*phone).stepWallet, (*phone).stepUsage, (*phone).stepTroubles, (*phone).stepRelocation, (*phone).stepReselection,
	} {
		if p.state != served || p.away != 0 {
			return
		}
		step(p)
	}
}

func (p *phone) stepRecords() { p.records.step(p) }
func (p *phone) stepWallet()  { p.wallet.step(p, p.leftAt) }
func (p *phone) stepUsage()   { p.usage.step(p) }

// enter changes a phone's state, and takes the new state's first step.
func (p *phone) enter(s state) {
	p.state, p.tries, p.retryAt = s, 0, p.now
	p.step()
}

func (p *phone) retry(at mono.Time) {
	p.retryAt, p.tries = at.Add(p.backlog), min(p.tries, 254)+1
	p.wake(p.retryAt)
}

// forget drops a phone's session, or its attempt at one.
func (p *phone) forget() {
	if p.attaching != nil {
		delete(p.byTransaction, p.request.Transaction)
	}
	p.bySession.Delete(p.id)
	p.addLastWord()
	p.wallet.endSession(p.id, p.provenSpend(), &p.last)
	p.state, p.id, p.address, p.epoch, p.fence, p.version = idle, 0, 0, 0, 0, 0
	p.attaching, p.cipher, p.flows, p.quit = nil, radio.Cipher{}, nil, false
	p.contact, p.legs, p.transfer = contact{deafUntil: p.deafUntil}, legs{}, transfer{}
	if p.relayed != nil {
		*p.relayed = relayed{kept: kept{holding: p.relayed.holding, sharesAddress: p.relayed.sharesAddress}, checkpointed: p.relayed.checkpointed, unproven: p.relayed.unproven}
	}
	if p.usage.hasUnsaved() {
		p.wake(p.now)
	}
}

func (p *phone) emit(e Event) {
	if p.withdrawBy != 0 && e.Kind != Saved && !e.Renounced {
		return
	}
	p.noteEvent(&e)
	e.Session = p.id
	p.observer.Event(p.now, p.index, e)
}

// setEpoch switches to an epoch's key.
func (p *phone) setEpoch(e session.Epoch, c radio.Cipher) {
	if p.relayed != nil {
		p.relayed.turn()
	}
	p.epoch, p.fence, p.cipher, p.counter, p.streams = e, e, c, 0, replayGuards{}
	p.reportWindow.newEpoch()
}

// header returns the header of the phone's next record, unless its key has no nonce left.
func (p *phone) header(kind radio.Kind) (radio.Header, bool) {
	if p.counter == math.MaxUint32 {
		return radio.Header{}, false
	}
	p.counter++
	return radio.Header{Kind: kind, Replicas: p.replicas, Session: p.id, Epoch: p.epoch, Version: p.version, Counter: p.counter}, true
}

func (p *phone) signal(to session.NodeID, m wire.Coder) {
	h, ok := p.header(radio.KindSignal)
	p.noteSealed()
	if ok {
		p.writer.Signal(p.path(to), p.cipher, h, m)
	}
}
