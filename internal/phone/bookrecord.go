package phone

import (
	"encoding/binary"
	"math"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// An edge writes a relayed phone's books for every datagram of data that it delivers. So they are coded in whole words, straight from the
// phone: package wire took a fifth of an edge's loop for them. The spend comes first, and then entries, each with its kind in its first byte.
//
//	spend         credit version, bytes, short of
//	count         kind | count's kind | credit version, session, receiver, bytes
//	flow account  a count that names it, and has what was sent; taken, lost, doubt
//	source        kind | epoch, origin, receiver, the highest number of each class
//	rise          a count that names it, and has its unproven bytes; gNB, round. From level 5.
//	next rise     kind | rounds since the rise before it | bytes, if its count and gNB are that one's. A late edge has many.
//	borrowed rise a count that names it, and has its unproven bytes; its place in the source's verdict
//	lent rise     a count that names it, and has its bytes; those that are lost, gNB, round. Its kind says if it was borrowed.
//	interval      a count that names its flow account, and has its first round; gNB. Its source follows, and the counts that its steps raise.
//	new flow      kind | the sender's address. Its source follows, which the checkpoint may lack. From level 7.
//	stay          kind | the epoch, if a core has served it and may not have logged that
const (
	countEntry = iota + 1
	flowAccountEntry
	sourceEntry
	riseEntry
	nextRiseEntry
	borrowedEntry
	lentEntry
	lentOnEntry
	intervalEntry
	upEntry
	downEntry
	ackedEntry
	stayEntry
	newFlowEntry
)

// bookRecord is a phone's books, as they are read.
type bookRecord struct {
	spent        session.Spend
	counts       []session.Count // those that no core has saved, and the running counts of all that is in sources
	sources      []sourceMark
	flowAccounts []flowAccountMark // if it is prepaid
	rises        []riseMark
	borrowed     []riseMark // with no gNB
	lent         []lentMark
	interval     intervalMark
	stayed       session.Epoch
}

// riseMark is a rise that was not proven. Its round counts from the edge's first process.
type riseMark struct {
	session.Count
	gnb   uint32
	round uint64
}

// flowAccountMark is the figures of a flow account.
type flowAccountMark struct {
	name                     session.Count
	sent, taken, lost, doubt uint64
}

// sourceMark says how far a flow of the downlink has got.
type sourceMark struct {
	origin   uint64
	address  session.Address // zero unless it is a new flow
	receiver frame.Incarnation
	epoch    session.Epoch
	highest  [frame.Classes]frame.Number
}

// changedBooks lists the relayed phones whose books their edge has yet to store.
//
// Invariant: a phone is listed once if its booksDirty is set, and otherwise not at all.
type changedBooks struct {
	phones []*phone
	buffer []byte
}

func (c *changedBooks) add(p *phone) {
	if r := p.relayed; r != nil && !r.booksDirty {
		r.booksDirty, c.phones = true, append(c.phones, p)
	}
}

func (c *changedBooks) take(keep KeepBooks) {
	for _, p := range c.phones {
		p.endInterval().relayed.booksDirty = false
		if keep != nil && p.state != off {
			p.beginInterval()
			c.buffer = p.appendWithout(rise.unrecorded, c.buffer[:0], func(buf []byte) []byte { return p.appendBooks(buf) })
			keep(p.index, c.buffer, p.inInterval)
		}
	}
	clear(c.phones)
	c.phones = c.phones[:0]
}

// noteBooks follows a change to what a phone's books record.
func (p *phone) noteBooks() { p.changed.add(p) }

// KeepBooks is given a phone's books, which are valid only during the call. If they begin an interval, Relay.Tallied follows them.
type KeepBooks func(i Index, books []byte, inInterval bool)

// TakeBooks gives keep the books of each relayed phone whose books have changed since it was last called. With a nil keep it only
// forgets those changes.
func (b *Beam) TakeBooks(keep KeepBooks) { b.changed.take(keep) }

// words is books that are being written, or what is left to read of them.
type words []byte

func (w words) with(word uint64) words { return binary.LittleEndian.AppendUint64(w, word) }

func (w words) withCount(entry uint64, n *session.Count) words {
	return w.with(entry | uint64(n.Kind)<<8 | uint64(n.Credit)<<32).with(uint64(n.Session)).with(n.Receiver).with(n.Bytes)
}

// withSaved adds a running count, unless it is among those that are not saved.
func (w words) withSaved(n *count) words {
	if n == nil || n.unsaved {
		return w
	}
	return w.withCount(countEntry, &n.Count)
}

func (p *phone) appendBooks(w words) words {
	spent := &p.wallet.credit.Spent
	w = w.with(uint64(spent.CreditVersion)).with(spent.Bytes).with(spent.ShortOf)
	for _, n := range p.usage.counts {
		w = w.withCount(countEntry, &n.Count)
	}
	if p.stay.isRecent(p.now) {
		w = w.with(stayEntry | uint64(p.stay.epoch)<<32)
	}
	w = p.wallet.appendFlowAccounts(w)
	w = p.appendVerdicts(p.appendRises(w))
	if p.flows == nil {
		return w
	}
	w = p.appendSavedIMS(w.withSaved(p.flows.received).withSaved(p.flows.sentToPhones))
	for s := range p.flows.sources.all {
		if s.TakenAt < p.relayed.at {
			continue
		}
		if p.relayed.flowsInBooks > 0 && s.address != 0 && s.begunAt >= p.relayed.at {
			w = w.with(newFlowEntry | uint64(s.address)<<32)
		}
		w = w.withSource(s)
		for _, receipt := range s.receipts {
			w = w.withSaved(receipt)
		}
	}
	if p.inInterval {
		w = p.appendInterval(w)
	}
	return w
}

func (w words) withSource(s *source) words {
	w = w.with(sourceEntry | uint64(s.Epoch)<<32).with(s.Origin).with(uint64(s.Receiver))
	for _, highest := range s.Highest() {
		w = w.with(uint64(highest))
	}
	return w
}

func (p *phone) appendRises(w words) words {
	var last rise
	for _, r := range p.relayed.unproven.rises {
		if r.proven() || r.unrecorded() || r.path == p.relayed.unproven.source {
			continue
		}
		if rounds := r.round - last.round; r.count == last.count && r.path == last.path && rounds <= math.MaxUint16 && r.bytes <= math.MaxUint32 {
			w = w.with(nextRiseEntry | rounds<<16 | r.bytes<<32)
		} else {
			name := r.named()
			w = w.withCount(riseEntry, &name).with(uint64(r.path.GNB)).with(r.path.Before + r.round)
		}
		last = r
	}
	return w
}

func (w *wallet) appendFlowAccounts(to words) words {
	for i := 0; w.profile.Prepaid && i < len(w.flowAccounts); i++ {
		if o := &w.flowAccounts[i]; w.present(o) {
			sent := o.name()
			sent.Bytes = o.sent
			to = to.withCount(flowAccountEntry, &sent).with(o.taken).with(o.lost).with(o.doubt)
		}
	}
	return to
}

// readBooks reports false for books that are empty, cut short or of another form.
func readBooks(w words) (k bookRecord, sound bool) {
	sound = true
	next := func() (word uint64) {
		sound = sound && len(w) >= 8
		if sound {
			word, w = binary.LittleEndian.Uint64(w), w[8:]
		}
		return word
	}
	count := func(first uint64) session.Count {
		account := session.Account{Session: session.ID(next()), Credit: session.Version(first >> 32)}
		return session.Count{Account: account, Kind: session.CountKind(first >> 8), Receiver: next()}
	}
	reading := func(first uint64) session.Count {
		n := count(first)
		n.Bytes = next()
		return n
	}
	k.spent = session.Spend{CreditVersion: session.Version(next()), Bytes: next(), ShortOf: next()}
	var newFrom session.Address
	for sound && len(w) > 0 {
		switch first := next(); byte(first) {
		case countEntry:
			k.counts = append(k.counts, reading(first))
		case stayEntry:
			k.stayed = session.Epoch(first >> 32)
		case intervalEntry:
			k.interval.account, k.interval.round, k.interval.gnb = count(first), next(), uint32(next())
		case upEntry:
			k.interval.up = append(k.interval.up, reading(first))
		case downEntry:
			k.interval.down = append(k.interval.down, reading(first))
		case ackedEntry:
			k.interval.acked = append(k.interval.acked, reading(first))
		case flowAccountEntry:
			k.flowAccounts = append(k.flowAccounts, flowAccountMark{count(first), next(), next(), next(), next()})
		case riseEntry:
			k.rises = append(k.rises, riseMark{reading(first), uint32(next()), next()})
		case borrowedEntry:
			k.borrowed = append(k.borrowed, riseMark{Count: reading(first), round: next()})
		case lentEntry, lentOnEntry:
			k.lent = append(k.lent, lentMark{reading(first), next(), byte(first) == lentOnEntry, uint32(next()), next()})
		case nextRiseEntry:
			if len(k.rises) == 0 {
				return k, false
			}
			m := k.rises[len(k.rises)-1]
			m.round, m.Bytes = m.round+uint64(uint16(first>>16)), first>>32
			k.rises = append(k.rises, m)
		case newFlowEntry:
			newFrom = session.Address(first >> 32)
		case sourceEntry:
			m := sourceMark{address: newFrom, epoch: session.Epoch(first >> 32), origin: next(), receiver: frame.Incarnation(next())}
			for class := range m.highest {
				m.highest[class] = frame.Number(next())
			}
			k.sources, newFrom = append(k.sources, m), 0
		default:
			sound = false
		}
	}
	return k, sound
}
