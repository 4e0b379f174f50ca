package phone

import (
	"errors"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A relayed phone moves from the source edge's Beam to the target's. To the cores that is a phone which renounces its epoch.
//
//	source                          target
//	Snapshot  -- a first state -->  Stage: fetches a grant's secret and its offer, and takes neither
//	Lend: the UE is told to go
//	          -- later states --->  Refresh
//	Freeze    -- the last state ->
//	                                Commit: takes the offer
//
// Only one of the two changes the flows and the books at a time: the source until it freezes, and the target once it commits.
// Both do if the target commits without the last state, or while the source thaws. Receivers then fence the source's uplink,
// and one of the two counts its downlink in a new session.Branch. spec/edges.pml has the races.

// A target leaves these numbers to the source, which may go on using them.
const (
	skippedAttempts = 8
	skippedWishes   = 1 << 8
	skippedReports  = 1 << 12 // they are the nonces of late reports
)

// skippedPackets is left to a source whose last state did not come. If it is too few, frames are dropped as copies.
var skippedPackets = [frame.Classes]frame.Number{frame.Voice: flow.VoiceLeap, frame.Data: 1 << 20}

// skippedVoiceLasts is less than a call takes to use those numbers, and more than lies between two of its checkpoints.
const skippedVoiceLasts = 4 * time.Second

// handover is a relayed phone's state while it moves between two edges.
type handover struct {
	lent    bool // at the source: its UE has been told to go, and is served until it does
	frozen  bool // at the source: it sends nothing, and only passes on its downlink
	staged  bool // at the target, until the commit
	offered bool // the staged phone has a genuine offer
	// doubtUntil is set at a source that has cancelled, while it does not know that the target has given up.
	doubtUntil mono.Time
	// sharedEpoch is the latest under which another edge may have taken packets: the one that this phone came from, or one that it has been lent to.
	sharedEpoch  session.Epoch
	lead         lead
	grantVersion session.Version // of the profile in the last offer that it has taken
}

func (p *phone) frozen() bool { return p.relayed != nil && p.relayed.frozen }

func (p *phone) staged() bool { return p.relayed != nil && p.relayed.staged }

// Snapshot returns a relayed phone's state for Stage, or nil if it has no session to hand over. The state has keys, and is valid until the next.
// One that has been adopted has none until it has taken an epoch, since the home gives its next secret to no other edge.
func (b *Beam) Snapshot(now mono.Time, i Index) []byte {
	p := b.at(now, i)
	p.holdReselection()
	return p.snapshot(func() []byte {
		p.wallet.beginLoan()
		return p.provenState(now)
	})
}

// InCall reports whether a phone has lately sent voice.
func (b *Beam) InCall(now mono.Time, i Index) bool { return b.phones[i].inCall(now) }

// HearsVoice reports whether it has lately sent or received voice.
func (b *Beam) HearsVoice(now mono.Time, i Index) bool { return b.phones[i].voiceFlows(now) }

// snapshot has a state taken for another edge.
func (p *phone) snapshot(take func() []byte) []byte {
	if p.address == 0 || p.relayed.staged || p.relayed.adopted {
		return nil
	}
	blind := p.relayed.blind
	p.relayed.blind = blind || p.relayed.doubtUntil != 0 // an earlier target may have taken packets
	state := take()
	p.relayed.blind = blind
	p.attempt, p.wishes = p.attempt+skippedAttempts, p.wishes+skippedWishes
	return state
}

// Lend follows the command with which a UE may leave at any time. Until Freeze or Thaw its phone is served as before, under its epoch and
// within its slice of the credit.
func (b *Beam) Lend(now mono.Time, i Index) {
	p := b.at(now, i)
	p.relayed.lent, p.relayed.sharedEpoch = true, p.epoch
}

// isLent reports whether another edge may go on from a copy of the phone at any moment. The phone then seeks no new epoch, since that
// would fence the other's.
func (p *phone) isLent() bool { return p.relayed != nil && p.relayed.lent || p.mayHaveLeft() }

// Freeze stops a relayed phone. Its core is told its counts first, in case its last state is lost.
func (b *Beam) Freeze(now mono.Time, i Index) {
	p := b.at(now, i)
	p.noteFreezing()
	if p.state == served && !p.relayed.frozen && p.usage.hasUnsaved() {
		p.report()
	}
	p.relayed.frozen = true
}

// LastState returns a frozen phone's state for Commit. A Verdict must follow. With recent it includes the packets that the target may repeat.
func (b *Beam) LastState(now mono.Time, i Index, recent bool) []byte {
	p := b.at(now, i)
	p.relayed.sharedEpoch = p.epoch
	if recent {
		p.lendRecent()
	}
	last := lastState{unproven: p.lendUnproven()}
	last.state = p.snapshot(func() []byte {
		p.coded = p.appendState(p.coded[:0], now, recent)
		return p.coded
	})
	const usualRest = 32
	return wire.Append(make([]byte, 0, len(last.state)+usualRest), &last)
}

// ForwardKept passes on what a phone had kept before it was frozen.
func (b *Beam) ForwardKept(i Index) {
	p := b.phone(i)
	for len(p.reportWindow.waiting) > 0 {
		p.relayed.keep(p.reportWindow.pop().body)
	}
	for _, body := range p.relayed.bodies {
		b.relay.Forward(i, body)
	}
	p.relayed.dropHandedBack()
}

// passOn forwards a frozen phone's downlink, and keeps it too in case the handover is cancelled.
func (p *phone) passOn(body []byte) {
	p.relayed.keep(body)
	p.relay.Forward(p.index, body)
}

// Thaw ends a phone's handover at its source. One that was frozen asks its core for the Status that it may have ignored.
func (b *Beam) Thaw(now mono.Time, i Index) {
	p := b.at(now, i)
	if p.relayed.lent && p.flows != nil {
		p.flows.talk.recalledAt = now
	}
	p.relayed.lent = false
	p.wallet.endLoan()
	if !p.relayed.frozen {
		p.takeKept()
		return
	}
	p.relayed.frozen, p.relayed.branch = false, p.relayed.branch.Next(b.random.Uint32())
	p.active().numberNothingAgain()
	p.noteThaw(p.flows.talk.frozenAt)
	p.outdate()
	p.askForStatus(p.node)
	p.takeKept()
	p.step()
}

// Doubt says that a thawed phone's UE may have reached the target after all, or with zero that it has not. Until that time the phone is
// served under its epoch, and seeks no other: a later one would fence the target's. If it is prepaid, it keeps its downlink too.
func (b *Beam) Doubt(now mono.Time, i Index, until mono.Time) {
	p := b.at(now, i)
	p.relayed.doubtUntil = until
	if until == 0 && !p.frozen() {
		p.relayed.lead = lead{}
	}
	p.takeKept()
}

func (p *phone) mayHaveLeft() bool { return p.relayed != nil && p.now < p.relayed.doubtUntil }

// ErrHeld is Stage's refusal of a session that the Beam has a phone for.
var ErrHeld = errors.New("the edge holds that session already")

// SessionOf returns the session and the epoch of a state.
func SessionOf(state []byte) (r session.Ref) {
	codec := wire.Reader(state)
	r.Code(&codec)
	return r
}

// Stage creates a phone from another edge's snapshot. It seeks a grant at this edge's core, and disturbs nobody.
func (b *Beam) Stage(now mono.Time, state []byte, core session.CoreID) (Index, error) {
	return b.Restage(now, state, core, nil)
}

// StagedGrant is what a staged phone has fetched from its home and its core. It has a key.
type StagedGrant struct {
	secret session.RootKey
	offer  radio.Offer
	by     session.NodeID
}

// Code implements wire.Coder.
func (g *StagedGrant) Code(c *wire.Codec) {
	c.Fixed(g.secret[:])
	g.offer.Code(c)
	wire.Int(c, &g.by)
}

// StagedGrant returns that of a phone which has been offered one.
func (b *Beam) StagedGrant(i Index) StagedGrant {
	r := b.phone(i).relayed
	return StagedGrant{r.nextSecret, *r.offer, r.offeredBy}
}

// Restage is Stage for an edge's successor, which asks for nothing if its predecessor had the grant.
func (b *Beam) Restage(now mono.Time, state []byte, core session.CoreID, g *StagedGrant) (Index, error) {
	b.advance(now)
	p, err := b.takeIn(state, now, core)
	if err != nil {
		return 0, err
	}
	p.inherit()
	p.tune(core)
	r := p.relayed
	r.staged = true
	if g != nil {
		r.next, r.nextSecret, r.offer, r.offeredBy, r.offered = g.offer.Grant.Epoch, g.secret, new(g.offer), g.by, true
	}
	p.attempt++
	p.enter(searching)
	return p.index, nil
}

// Refresh gives a staged phone a later state of its source's, and reports whether that is one.
func (b *Beam) Refresh(now mono.Time, i Index, state []byte) bool {
	p := b.at(now, i)
	later, err := b.readLaterState(state)
	if err != nil || later.id != p.id || later.epoch != p.epoch {
		return false
	}
	p.takeOver(later)
	p.inherit()
	p.leftAt = now
	return true
}

// Await is called a few times a second while a staged phone that has its offer waits for its UE. It keeps the beacons of a call's
// cores coming, so that it knows at its commit whether it must go back. A new profile needs a new offer.
func (b *Beam) Await(now mono.Time, i Index) {
	p := b.at(now, i)
	inCall := p.inCall(p.leftAt)
	if inCall && p.hasOtherCover() {
		p.listen()
	}
	if r := p.relayed; r.offered && r.offer.Version < p.version {
		p.sendResume(inCall)
	}
}

// takeIn creates a phone from a state that was taken at some time. The caller gives it a step.
func (b *Beam) takeIn(state []byte, takenAt mono.Time, core session.CoreID) (*phone, error) {
	p, err := readState(state, takenAt)
	switch {
	case err != nil:
		return nil, err
	case b.bySession.Get(p.id) != nil:
		return nil, ErrHeld
	}
	b.place(p, core)
	b.bySession.Put(p.id, p)
	p.leftAt = b.now
	return p, nil
}

// inherit follows the reading of a state. The epoch's key is the source's, so the phone neither seals nor opens anything under it.
func (p *phone) inherit() {
	p.cipher = radio.Cipher{Key: p.relayed.secret.EpochKey(p.epoch)}
	p.fence, p.pass, p.heardAt = p.epoch+1, radio.Pass{}, p.now
	p.relayed.sharedEpoch = p.epoch
	p.usage.skipNumbers(skippedReports + p.random.Uint32N(skippedReports)) // the source may have two successors
	p.keepLateKey()
}

// A core passes each request for an offer on to the home, until it has the grant. So a staged phone's repeats soon become rare.
// After offerTries, which take over 5 s without a call, its grant has probably been withdrawn.
const offerDoublings, offerTries = 4, 8

// stepStaged asks for the secret, and then for the offer. It asks for another secret only
// for a later offer or after long, since the home would withdraw the spare that is on its way.
func (p *phone) stepStaged() {
	r := p.relayed
	switch {
	case r.offered:
		return
	case p.now < p.retryAt:
	case r.next == 0, r.offer != nil && r.offer.Grant.Epoch > r.next, p.tries >= offerTries:
		p.askSecret()
		p.retryAt = r.askAt
	default:
		if p.tries > 0 {
			p.turnToNextReplica()
		}
		p.sendResume(p.inCall(p.leftAt))
		doublings := min(p.tries, offerDoublings)
		if p.voiceFlows(p.leftAt) {
			doublings /= 2
		}
		p.retry(p.now.Add(callResumeRetry << doublings))
	}
	p.wake(p.retryAt)
}

// holdsOffer keeps a genuine offer until the commit, and reports whether the phone is staged.
func (p *phone) holdsOffer(from session.NodeID, m *radio.Offer) bool {
	r := p.relayed
	if !p.staged() {
		return false
	}
	first := !r.offered
	if first || m.Version > r.offer.Version {
		r.offer, r.offeredBy, r.offered = new(*m), from, true
	}
	if first {
		p.relay.Offered(p.index)
	}
	return true
}

// OfferedBy returns the shard whose offer a staged phone holds, and the replicas that it would use there.
func (b *Beam) OfferedBy(i Index) (session.ShardID, session.Replicas) {
	p := b.phone(i)
	shard := p.relayed.offeredBy.Shard()
	p.chooseLegs(shard, p.address)
	return shard, p.replicas
}

// Commit has a staged phone take its offer, with the source's last state. If that is nil or malformed, it goes on from its latest copy.
// It reports whether it had the last state.
func (b *Beam) Commit(now mono.Time, i Index, source session.NodeID, last []byte) (whole bool) {
	p := b.at(now, i)
	r, askedUnder := p.relayed, p.epoch
	var given lastState
	sound := wire.Decode(last, &given) == nil
	final, err := b.readLaterState(given.state)
	whole = sound && err == nil && final.id == p.id && final.epoch >= p.epoch
	if whole {
		p.takeOver(final)
		p.borrowUnproven(given.unproven)
		p.inherit()
	} else {
		p.skipPredecessor()
		for range now.Sub(p.leftAt) / skippedVoiceLasts { // its source has served on, and no later copy has come
			p.skipUplink()
		}
		p.wallet.leaveSlice(p, source, askedUnder)
	}
	offered := r.offered
	r.staged, r.offered, p.leftAt = false, false, now
	if offered && p.epoch == askedUnder && r.offer.Version >= p.version {
		// A source that has frozen passes on what its core still brings. A farewell would stop that core before the anchor had turned from it.
		p.renounced, p.farewell = whole, radio.Farewell{}
		p.renounce(r.offeredBy, r.offer)
		return whole
	}
	p.outdate()
	// The source has changed its epoch or its profile since the snapshot. The home withdraws a spare that was fetched under an earlier epoch.
	if p.epoch != askedUnder {
		r.keyring = keyring{secret: r.secret}
		p.attempt = final.attempt
	}
	p.beginVisit(0, 0)
	return whole
}

// skipPredecessor readies a phone whose state is not the last that its predecessor had.
func (p *phone) skipPredecessor() {
	r := p.relayed
	r.blind = true
	if !flaw.On(flaw.EdgeBranches) {
		r.branch = r.branch.Next(p.random.Uint32())
	}
	if p.texts != nil { // its predecessor may have numbered more
		p.texts.BeginRun(p.random.Uint64())
	}
	p.skipUplink()
	p.noteMade(session.SymptomUnexplained)
}

// skipUplink leaves a predecessor the numbers that it may have used, and the packets that it may have numbered.
func (p *phone) skipUplink() {
	p.active().uplink.Skip(skippedPackets)
	p.flows.uplink.DropHeld()
	p.flows.recent = recent{} // a receiver takes a number from before a leap for a new one
}

// numberNothingAgain keeps the packets that two holders both have from getting two numbers, and so arriving twice.
func (f *flows) numberNothingAgain() {
	f.uplink.DropHeld()
	f.recent.pinNumbers()
}

// beginEpoch follows a relayed phone's change of epoch, before anything is sealed under the new one.
func (p *phone) beginEpoch() {
	if r := p.relayed; r != nil && r.blind {
		r.blind, r.adopted = false, false
		if !flaw.On(flaw.EdgeBlind) {
			p.active().sources.forgetAll(p.incarnation())
		}
	}
	p.outdate()
}

// forgetAll refuses every packet that is stamped for a life before the phone's new one, since its predecessor may have taken it. Senders then learn the new stamp.
func (ss *sources) forgetAll(next frame.Incarnation) {
	ss.lives.ForgetBefore(next)
	ss.fromGateways, ss.fromPhones = nil, nil
	for address, at := range ss.byAddress {
		ss.byAddress[address] = senders{forgotten: at.forgotten}
	}
}

// takeOver replaces what a staged phone has of the session with a later state of it.
// It keeps its own texts: a source numbers none after the snapshot, and the UE may have sent one here already.
func (p *phone) takeOver(final *phone) {
	p.epoch, p.relayed.secret, p.servedBy = final.epoch, final.relayed.secret, final.servedBy
	p.version, p.barred, p.noCredit = final.version, final.barred, final.noCredit
	p.relayed.branch, p.relayed.blind = final.relayed.branch, final.relayed.blind
	p.gateway, p.flows, p.books = final.gateway, final.flows, final.books
	p.stay, p.troubles = final.stay, final.troubles
}

// Retire drops the session of a phone that another edge has taken, with no word to any core. The phone still hands in its counts.
func (b *Beam) Retire(now mono.Time, i Index) { b.at(now, i).forget() }
