package phone

import (
	"math"
	"slices"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// An edge's next process goes on under each phone's own epoch, so it needs nobody but its core. It has the phone's checkpoint, and
// its books: a far smaller record of what the phone has taken since, which the edge keeps before it sends that on: see bookrecord.go.

// skippedCounters is how many records a process may have sealed since a checkpoint.
const skippedCounters = 1 << 18

// Remains is what an edge's last process has left of a phone.
type Remains struct {
	State   []byte
	TakenAt mono.Time
	Books   []byte // or nil
	Steps   []Step // that have followed those
	Frozen  bool   // another edge may have gone on from its last state
	Reopen  Reopen
}

// Restore creates a phone from its remains. It asks its core to go on serving it.
func (b *Beam) Restore(now mono.Time, from Remains, core session.CoreID) (Index, error) {
	b.advance(now)
	p, err := b.takeIn(from.State, from.TakenAt, core)
	if err != nil {
		return 0, err
	}
	p.cipher = radio.Cipher{Key: p.relayed.secret.EpochKey(p.epoch)}
	if p.fence == p.epoch && b.cfg.Topology.MayServe(p.servedBy) {
		b.SetRefuge(p.index, 0)
		p.tune(p.servedBy.Core())
	}
	if !flaw.On(flaw.EdgeNonces) {
		p.counter += min(skippedCounters, math.MaxUint32-p.counter)
	}
	p.noteMade(session.SymptomEdgeRestarted)
	p.streams.midway = true
	p.usage.skipNumbers(skippedReports)
	p.attempt, p.heardAt = p.attempt+skippedAttempts, now
	p.keepLateKey()
	p.skipUplink()
	if books, sound := readBooks(from.Books); sound && !flaw.On(flaw.EdgeBooks) {
		p.beginNewFlows(books.sources)
		books.replay(from.Steps, from.Reopen)
		p.inheritBorrowed(books.borrowed)
		p.catchUp(&books)
		p.recallStay(books.stayed)
		p.inheritUnproven(books.rises, from.Reopen)
		p.inheritLent(books.lent, from.Reopen)
	}
	if from.Frozen {
		p.relayed.lead = lead{true, skippedPackets}
		p.relayed.sharedEpoch = p.epoch
		p.relayed.branch = p.relayed.branch.Next(b.random.Uint32())
	}
	p.state, p.retryAt, p.inherited = searching, now, !from.Frozen
	if p.inherited && p.inCall(from.TakenAt) && p.fence == p.epoch {
		p.retryAt = b.nextCallAsksAt(now)
		p.usage.inheritCall(now)
	}
	p.wake(p.retryAt)
	return p.index, nil
}

// nextCallAsksAt spreads restored calls' requests. Most need none, since their first downlink says that they are served, and
// a footprint's requests and answers would cost as much as its voice for 50 ms.
func (b *Beam) nextCallAsksAt(now mono.Time) mono.Time {
	const every, within = 600 * time.Microsecond, 200 * time.Millisecond
	at := min(max(b.callsAskedTo, now), now.Add(within))
	b.callsAskedTo = at.Add(every)
	return at
}

// awaitsTurnToAsk reports whether a restored call's time from nextCallAsksAt is still to come. Its first report then takes that time.
func (p *phone) awaitsTurnToAsk() bool {
	return p.state == searching && p.inherited && p.askedAt == 0 && p.retryAt > p.now
}

// speaksUnanswered reports whether a searching phone sends its voice all the same. A restored one's core most likely still serves it. If
// it calls another UE of its edge, no downlink tells it so, and the answer would wait behind all the successor's backlog.
func (p *phone) speaksUnanswered() bool {
	return p.inherited && p.node.Shard() == p.servedBy && p.mayReturn() && p.counter <= math.MaxUint32-lastCounters
}

// hurryHeldCall has a restored phone ask for service as often as a call does. One whose checkpoint has no flow for its voice holds that
// until it is answered, and so does not count as in a call.
func (p *phone) hurryHeldCall() {
	if by := p.now.Add(callResumeRetry); p.state == searching && p.inherited && p.retryAt > by {
		p.retryAt = by
		p.wake(by)
	}
}

// beginNewFlows adds those that only the books have.
func (p *phone) beginNewFlows(marks []sourceMark) {
	ss := &p.active().sources
	for _, m := range marks {
		same := func(s *source) bool { return s.Origin == m.origin && s.Receiver == m.receiver }
		if m.address != 0 && !slices.ContainsFunc(ss.byAddress[m.address].flows, same) {
			ss.add(&source{Inbound: flow.Inbound{Origin: m.origin, Receiver: m.receiver}, address: m.address, begunAt: p.now})
			p.relayed.flowsInBooks++
		}
	}
}

// catchUp takes books that are later than the phone's state.
func (p *phone) catchUp(books *bookRecord) {
	p.wallet.catchUp(p.now, books)
	byOrigin := map[uint64][]*source{}
	for s := range p.flows.sources.all {
		byOrigin[s.Origin] = append(byOrigin[s.Origin], s)
	}
	for _, m := range books.sources {
		for _, s := range byOrigin[m.origin] {
			if m.receiver == s.Receiver {
				s.TakeUpTo(p.now, m.epoch, m.highest)
			}
		}
	}
	for _, n := range books.counts {
		p.usage.raise(p, p.runningCount(n), n)
	}
}

// catchUp takes the spend, and each flow's figures, from books that are later than the wallet.
func (w *wallet) catchUp(now mono.Time, books *bookRecord) {
	for i := range w.flowAccounts {
		o := &w.flowAccounts[i]
		for _, m := range books.flowAccounts {
			if m.name == o.name() && w.present(o) && m.sent >= o.sent && m.taken >= o.taken && m.taken+m.lost <= m.sent {
				w.open -= o.open()
				o.sent, o.taken, o.lost, o.doubt = m.sent, m.taken, m.lost, m.doubt
				w.open += o.open()
				w.closeAt = now
			}
		}
	}
	w.credit.Merge(&w.profile, books.spent)
}

// runningCount returns the place of the count that the phone would go on adding to, if a reading is of one. Otherwise it returns a spare place.
func (p *phone) runningCount(n session.Count) **count {
	f := p.flows
	switch {
	case n.Kind == session.Received && n.Credit == p.wallet.profile.Rating() && n.Receiver == uint64(p.branch()):
		return &f.received
	case n.Kind == session.SentToPhones && n.Receiver == uint64(p.branch()):
		return &f.sentToPhones
	case n.Kind.OfIMS() && n.Kind.OfPhone() && n.Same(p.imsCount(n.Kind)):
		return f.imsState().of(n.Kind)
	}
	for _, s := range f.sources.fromPhones {
		ack := frame.Ack{By: s.Receiver, Credit: n.Credit}
		if s.Origin == uint64(n.Session) && n.Same(ack.Receipt(session.ID(s.Origin), p.address)) && s.mayCount(n.Credit) {
			return s.receiptUnder(n.Credit)
		}
	}
	for _, unsaved := range p.usage.counts {
		if unsaved.Same(n) && !p.summed(unsaved) {
			return &unsaved
		}
	}
	return new(*count)
}

// summed reports whether a count is takenByPhones, or one of the receipts that it is the sum of. Those may only rise together.
func (p *phone) summed(n *count) bool {
	found := n == p.flows.takenByPhones || slices.ContainsFunc(p.wallet.flowAccounts, func(o flowAccount) bool { return o.receipt == n })
	for _, o := range p.wallet.shelf {
		found = found || o.receipt == n
	}
	return found
}
