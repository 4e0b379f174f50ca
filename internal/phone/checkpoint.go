package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// A checkpoint is a relayed phone's state, taken seldom. Another edge goes on from it if this one dies, as a target that lacks the last
// state. The edge's own next process goes on from it too: see restart.go. Either skips the numbers that this one may have used since.
// So a phone has a new checkpoint taken before it uses a new epoch, and before it has used half of those numbers.

// checkpointed is how far a relayed phone has got since its last checkpoint.
type checkpointed struct {
	at         mono.Time
	sent       [frame.Classes]frame.Number
	counterAt  uint32
	reportsAt  uint32
	booksDirty bool // see changedBooks
	// sourcesDirty says that a flow of the downlink has begun, of which nothing has been taken yet.
	sourcesDirty bool
	// flowsInBooks counts those that have begun since, and that only its books have.
	flowsInBooks int
	renewals     flow.Rate // see renewForRoom
	accounts     flow.Rate // see opensAccount
	// filterAt is when a checkpoint is due for a change of its strangerFilter, or zero. filterRate limits those.
	filterAt   mono.Time
	filterRate flow.Rate
}

// outdate has the edge take a new checkpoint.
func (p *phone) outdate() {
	if r := p.relayed; r != nil && p.address != 0 {
		r.checkpointed = checkpointed{at: p.now, counterAt: p.counter, reportsAt: p.usage.reports, booksDirty: r.booksDirty, filterRate: r.filterRate, renewals: r.renewals, accounts: r.accounts}
		p.relay.Outdated(p.index)
		p.noteBooks()
	}
}

// Outdate asks for the first checkpoint of a phone that has been adopted or restored.
func (b *Beam) Outdate(i Index) { b.phone(i).outdate() }

// packetsPerCheckpoint is at most half of skippedPackets. A call's checkpoints are more frequent than its numbers ask for.
var packetsPerCheckpoint = [frame.Classes]frame.Number{frame.Voice: 1 << 7, frame.Data: skippedPackets[frame.Data] / 2}

// framesUntilCheckpoint returns how much voice can be sent with none becoming due.
func (p *phone) framesUntilCheckpoint() uint8 {
	return uint8(packetsPerCheckpoint[frame.Voice] - 1 - p.relayed.sent[frame.Voice])
}

// noteSent follows the numbering of packets.
func (p *phone) noteSent(class frame.Class, packets int) {
	if p.relayed == nil {
		return
	}
	p.relayed.sent[class] += frame.Number(packets)
	p.relayed.lead.numbers[class] += frame.Number(packets)
	if p.relayed.sent[class] >= packetsPerCheckpoint[class] {
		p.outdate()
	}
}

// noteSealed follows the numbering of a record. An interval has too few to matter.
func (p *phone) noteSealed() {
	if r := p.relayed; !p.inInterval && r != nil && (p.counter-r.counterAt >= skippedCounters/2 || p.usage.reports-r.reportsAt >= skippedReports/2) {
		p.outdate()
	}
}

// flowsPerCheckpoint new flows share a checkpoint, once a phone has so many that one is dear.
const flowsPerCheckpoint = 128

// noteFlow follows the beginning of a flow. That may have displaced one which has been idle, and which must then be in the last checkpoint as it ended.
func (p *phone) noteFlow(s *source) {
	switch r := p.relayed; {
	case r == nil:
	case s.address != 0 && len(p.flows.sources.fromPhones) > fewSources && r.flowsInBooks < flowsPerCheckpoint && p.now.Sub(r.at) < sourceIdle && p.cfg.Topology.AtLevel(level.V7):
		r.flowsInBooks++
	default:
		r.sourcesDirty = true
	}
}

// accountCosts is how long a prepaid phone waits between two new flow accounts, for each that it has. That is about twenty times what
// the checkpoint for one takes, so a UE that sends to thousands of phones has only that share of its edge.
const accountCosts = 10 * time.Microsecond

// opensAccount reports whether the phone may open a flow account beside so many, and if so takes the checkpoint's time from its ration.
func (p *phone) opensAccount(beside int) bool {
	r := p.relayed
	if r == nil || r.accounts.Allows(p.now, time.Duration(beside)*accountCosts, time.Second) {
		return true
	}
	p.refusedFlows++
	return false
}

// keepSources precedes the taking of a packet, since books have only the flows that noteFlow has left to them. It follows the
// filter's judgement, so that a stranger's first packet costs one checkpoint.
func (p *phone) keepSources() {
	if p.relayed != nil && p.relayed.sourcesDirty {
		p.outdate()
	}
}

// Only a checkpoint says whom a phone has answered, and what strangers have cost it. So one follows each change of those, within
// filterBurst at once and then one every filterEvery: a UE that sends to thousands of hosts must not take its edge's time.
const (
	filterEvery = time.Second
	filterBurst = 8
)

func (p *phone) filterChanged() { p.keepFilterBy(p.now) }

// filterChangesOn is filterChanged for a stranger's further frames, which have no burst. A late edge may take many before its UE's answer.
func (p *phone) filterChangesOn() { p.keepFilterBy(p.now.Add(filterEvery)) }

func (p *phone) keepFilterBy(at mono.Time) {
	if r := p.relayed; r != nil && (r.filterAt == 0 || at < r.filterAt) {
		r.filterAt = at
		p.wake(at)
	}
}

func (p *phone) stepCheckpoint() {
	switch r := p.relayed; {
	case r == nil || p.address == 0:
	case p.wallet.sliceRunsLow():
		p.wallet.setCeiling()
		p.outdate()
	case p.wantsInterval(dropsAfter) && p.framesUntilCheckpoint() < reportAfterFrames: // or it would end the next interval
		p.outdate()
	case r.filterAt == 0:
	case p.now < r.filterAt:
		p.wake(r.filterAt)
	case r.filterRate.Allows(p.now, filterEvery, filterBurst*filterEvery):
		p.outdate()
	default:
		p.wake(p.now.Add(filterEvery))
	}
}

// Checkpoint appends a phone's checkpoint to buf. It has keys. It changes nothing, so a Relay may call it.
func (b *Beam) Checkpoint(buf []byte, i Index) []byte {
	p := b.phone(i)
	return p.appendWithout(rise.unrecorded, buf, func(buf []byte) []byte { return p.appendState(buf, b.now, false) })
}

// ProvenCheckpoint is Checkpoint for another edge. It is valid until the next state is taken.
func (b *Beam) ProvenCheckpoint(i Index) []byte { return b.phone(i).provenState(b.now) }

func (p *phone) provenState(now mono.Time) []byte {
	p.coded = p.appendWithout(rise.open, p.coded[:0], func(buf []byte) []byte { return p.appendState(buf, now, false) })
	return p.coded
}

// Secret returns that of a relayed phone's epoch.
func (b *Beam) Secret(i Index) *session.RootKey { return &b.phone(i).relayed.secret }

// AskVector returns the request with which an edge that has a phone's state asks for a challenge, or nil if the state is malformed.
func AskVector(state []byte, edge session.NodeID, number uint64) *peer.AskVector {
	p, err := readState(state, 0)
	if err != nil {
		return nil
	}
	return &peer.AskVector{Held: session.Ref{ID: p.id, Epoch: p.epoch}, Number: number, Tag: p.relayed.secret.SecretTag(edge, number)}
}

// Adopt creates a phone from another edge's checkpoint, which came at some time. It seeks a new epoch at this edge's core.
func (b *Beam) Adopt(now mono.Time, state []byte, cameAt mono.Time, core session.CoreID) (Index, error) {
	b.advance(now)
	p, err := b.takeIn(state, cameAt, core)
	if err != nil {
		return 0, err
	}
	p.inherit()
	p.tune(core)
	p.skipPredecessor()
	p.relayed.adopted = true
	p.attempt += skippedAttempts
	p.state = searching
	p.wake(now)
	return p.index, nil
}
