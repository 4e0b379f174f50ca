package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A prepaid UE goes on spending at its source until it leaves, and its target may never get the last state. So each state that the
// target is sent divides the credit: a target that has no last state leaves the source's slice unspent. loan.go keeps the source within
// that. No round trip is added to the handover. spec/slices.pml is the model.
//
// The reservation falls to what the source really spent, as soon as the source says so, or to the most that it can have, once its core
// has told the home. What is left of it is ended by the home, whose bill has those bytes once every core and gateway has flushed its
// usage. A silent source may still have downlink that only it knows of, so the home then waits until that has handed in its counts or been retired.

const (
	// askBillEvery repeats the question. The home answers only a repeat that finds the flush done.
	askBillEvery = 2 * time.Second
)

// slice is a wallet's part in that.
type slice struct {
	ceiling  session.Spend  // at a source: the most that may be spent or open until the UE has left
	reserved uint64         // at a target: the most that earlier edges may have spent beyond its own figure
	silent   []silentSource // oldest first

	// The rest is not handed on.
	blindAt uint64        // what was spent or open at this edge's commit, if that had no last state
	source  session.Epoch // that it followed
	mark    spendMark
}

// silentSource is an earlier edge that has not said what it spent.
type silentSource struct {
	edge     session.NodeID
	epoch    session.Epoch
	spent    uint64 // in its snapshot
	reserved uint64 // its part of that
	since    mono.Time
	inReach  bool      // it has no more counts, or is handing them in
	askedAt  mono.Time // of the home, or at first the commit; zero once that has answered
	question uint32
}

// spendMark is where a wallet stood when it began to ask the home for its bill.
type spendMark struct {
	at, askedAt mono.Time // zero while it does not ask
	spent       uint64
	question    uint32
}

func (s *slice) code(c *stateCoder) {
	s.ceiling.Code(c.Codec)
	wire.Int(c.Codec, &s.reserved)
	wire.List(c.Codec, &s.silent, func(q *silentSource, _ *wire.Codec) {
		wire.Int(c.Codec, &q.edge)
		wire.Int(c.Codec, &q.epoch)
		wire.Int(c.Codec, &q.spent)
		wire.Int(c.Codec, &q.reserved)
		c.Time(&q.since)
		c.Bool(&q.inReach)
		c.Time(&q.askedAt)
		wire.Int(c.Codec, &q.question)
	})
}

func (w *wallet) spent() uint64 { return w.credit.Spent.Under(w.profile.CreditVersion) }

func (w *wallet) spentOrOpen() uint64 { return w.spent() + w.open }

// stopsAtBalance is false for a plan that forgives what passes the balance.
func (w *wallet) stopsAtBalance() bool { return w.profile.Prepaid && !w.profile.Grace }

// SpentOrOpen returns the most that a source's phone has spent, for SourceSpent.
func (b *Beam) SpentOrOpen(i Index) session.Spend {
	w := &b.phone(i).wallet
	return session.Spend{CreditVersion: w.profile.CreditVersion, Bytes: w.spentOrOpen()}
}

// leaveSlice follows a commit with no last state, from a source that had that epoch.
func (w *wallet) leaveSlice(host walletHost, edge session.NodeID, source session.Epoch) {
	s, now := &w.slice, host.clock()
	ceiling := s.ceiling.Under(w.profile.CreditVersion)
	if ceiling <= w.spentOrOpen() {
		return
	}
	s.blindAt, s.source = w.spentOrOpen(), source
	s.reserved += ceiling - s.blindAt
	s.silent = append(s.silent, silentSource{edge: edge, epoch: source, spent: w.spent(), reserved: ceiling - s.blindAt, since: now, askedAt: now})
	w.closeBy(host, now.Add(askBillEvery))
}

// SourceSpent takes the word of a source that has stopped for good. One that has dropped the session has no figure, but hands in its counts.
func (b *Beam) SourceSpent(now mono.Time, i Index, most session.Spend) {
	p := b.at(now, i)
	s := &p.wallet.slice
	switch last := len(s.silent) - 1; {
	case last < 0 || s.silent[last].epoch != s.source:
	case most.CreditVersion == p.wallet.profile.CreditVersion:
		others := s.reserved - min(s.reserved, s.silent[last].reserved)
		s.silent = s.silent[:last]
		p.wallet.reserve(p, others+most.Bytes-min(most.Bytes, s.blindAt))
	default:
		s.silent[last].inReach = true
		p.wallet.reserve(p, s.reserved) // the next question comes behind those counts
	}
}

// askOfSources is part of the tick. It asks ever less often while a source's core is away, unless the credit is needed.
func (w *wallet) askOfSources(host walletHost) {
	now := host.clock()
	for i := range w.slice.silent {
		q := &w.slice.silent[i]
		if q.askedAt == 0 {
			continue
		}
		every := askBillEvery
		if w.slice.mark.at == 0 {
			every = max(every, q.askedAt.Sub(q.since)/4)
		}
		if now >= q.askedAt.Add(every) {
			most := session.Count{Account: w.account(host), Kind: session.SpentBeyond, Receiver: uint64(q.epoch), Bytes: q.spent}
			q.question, q.askedAt = host.askHomeFor(most, now.Sub(q.since)), now
		}
		w.closeBy(host, q.askedAt.Add(every))
	}
}

func (w *wallet) account(host walletHost) session.Account {
	return session.Account{Session: host.sessionID(), Credit: w.profile.CreditVersion}
}

// takeSpentBeyond takes the home's answer about a source: first the most that it has spent, and then that it has flushed.
func (w *wallet) takeSpentBeyond(host walletHost, key session.Key, m *radio.CountIs) {
	s := &w.slice
	for i := range s.silent {
		switch q := &s.silent[i]; {
		case q.inReach && q.askedAt == 0 || q.question != m.Number || !session.Same(m.Tag, key.CountIs(m.Number, m.Bytes)):
		case q.askedAt == 0:
			q.inReach = true
			w.reserve(host, s.reserved) // the next question comes behind those counts
			return
		default:
			freed := min(q.reserved-min(q.reserved, m.Bytes), s.reserved)
			q.askedAt, q.question, q.reserved = 0, 0, q.reserved-freed
			w.reserve(host, s.reserved-freed)
			return
		}
	}
}

// awaited returns the epoch of the earliest source whose counts may still come, or zero.
func (s *slice) awaited() session.Epoch {
	for _, q := range s.silent {
		if !q.inReach {
			return q.epoch
		}
	}
	return 0
}

// reserve replaces the reservation.
func (w *wallet) reserve(host walletHost, bytes uint64) {
	if bytes < w.slice.reserved {
		w.shortAt = 0
	}
	w.slice.reserved, w.slice.mark = bytes, spendMark{}
	if bytes == 0 {
		w.slice.silent = nil
	}
	w.refunded = true
	host.reportBy(host.clock().Add(reportAfter)) // its home holds the reservation if the session ends
	host.outdate()
	w.balance(host)
	w.tellOfCredit(host)
}

// markSpend begins to ask the home, once the reservation is as large as the credit beside it, or has stopped a packet.
func (w *wallet) markSpend(host walletHost) {
	s := &w.slice
	if s.reserved > 0 && s.mark.at == 0 && (w.left() <= s.reserved || w.shortAt != 0) {
		s.mark = spendMark{at: host.clock(), spent: w.spent()}
		w.closeBy(host, host.clock().Add(askBillEvery))
	}
}

// askForBill is part of the tick. It waits until every byte from before the mark is counted in some core's log.
func (w *wallet) askForBill(host walletHost) {
	mark, now := &w.slice.mark, host.clock()
	if mark.at == 0 {
		return
	}
	final := mark.at.Add(session.PhoneCountTakes)
	if now >= max(final, mark.askedAt.Add(askBillEvery)) {
		for i := range w.slice.silent {
			if q := &w.slice.silent[i]; !q.inReach && q.askedAt == 0 {
				q.question = host.askHomeFor(session.FlushedAt(w.account(host), q.edge, q.epoch), 0)
			}
		}
		bill := session.Count{Account: w.account(host), Kind: session.Billed, Receiver: uint64(w.slice.awaited())}
		mark.question, mark.askedAt = host.askHomeFor(bill, now.Sub(final)), now
	}
	w.closeBy(host, max(final, mark.askedAt.Add(askBillEvery)))
}

// takeBill takes the home's answer. What that has beyond the spend at the mark is the earlier edges', or has been spent here since.
func (w *wallet) takeBill(host walletHost, key session.Key, m *radio.CountIs) {
	mark := w.slice.mark
	if mark.askedAt == 0 || mark.question != m.Number || !session.Same(m.Tag, key.CountIs(m.Number, m.Bytes)) {
		return
	}
	w.slice.silent = nil // the answer covers them all
	if w.spentOrOpen() == mark.spent {
		w.told = max(w.told, m.Bytes)
		w.reserve(host, 0)
		return
	}
	w.reserve(host, min(w.slice.reserved, m.Bytes-min(m.Bytes, mark.spent)))
}
