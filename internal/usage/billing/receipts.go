package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Uplink to other phones is counted by each receiver, in a receipt. An account has room for only so many, and it forgets
// none, or that one would count again. So the sender also adds up the receipts that it has been shown. Neither sum
// exceeds what was taken, and the greater is billed.

const (
	// An account has room for leastReceipts, and one more for each bytesPerReceipt that its session has sent to phones.
	// That is the smallest IPv4 packet. So strangers cannot make a tab large.
	leastReceipts   = 32
	bytesPerReceipt = 20
	mostReceipts    = 1024
)

// toPhones is a session's uplink to other phones. Their receipts are billed as far as the sender's own
// count covers them. That count runs over the whole session, because a phone and its core do not change
// to a new credit version at the same packet.
type toPhones struct {
	sent witnessed
	// sentBranches has the counts that sent.byPhone is the sum of, once there are several: see session.Branch.
	sentBranches rows
	billed       uint64
	// sentAtFigure is what it had sent when a replica last gave a figure of how much of that is unconfirmed.
	sentAtFigure uint64
	overdue      []overdue // the oldest first
}

// overdue is the word of a receiver's replica: see session.Count.Overdue.
type overdue struct {
	receiver, bytes uint64
	unixMs          int64
}

// keptOverdue is how many silent receivers a tab remembers. Another's late receipt has the date of its report.
const keptOverdue = 8

func (o *overdue) code(c *wire.Codec) {
	wire.Int(c, &o.receiver)
	wire.Int(c, &o.bytes)
	wire.Int(c, &o.unixMs)
}

// overdueFrom returns the place of a receiver in that list, or -1. A nil toPhones has none.
func (p *toPhones) overdueFrom(receiver uint64) int {
	if p == nil {
		return -1
	}
	return slices.IndexFunc(p.overdue, func(o overdue) bool { return o.receiver == receiver })
}

// NoteOverdue takes such a word, of that date.
func (t *Tab) NoteOverdue(n session.Count, unixMs int64) {
	p := t.toPhones()
	if i := p.overdueFrom(n.Receiver); i >= 0 {
		raise(&p.overdue[i].bytes, min(n.Bytes, MaxCount))
		return
	}
	p.overdue = append(p.overdue[max(len(p.overdue)+1-keptOverdue, 0):], overdue{n.Receiver, min(n.Bytes, MaxCount), unixMs})
}

// NoteReceipt follows the rise of a receipt, of that date. A receiver that has reported since is no longer overdue.
func (t *Tab) NoteReceipt(n session.Count, unixMs int64) {
	if i := t.phones.overdueFrom(n.Receiver); i >= 0 && t.phones.overdue[i].unixMs < unixMs {
		t.phones.overdue = slices.Delete(t.phones.overdue, i, i+1)
	}
}

// taken is what other phones have taken of one account.
type taken struct {
	receipts  rows
	receipted uint64 // their sum
	confirmed uint64 // the sender's sum
}

func (k *taken) bytes() uint64 { return max(k.receipted, k.confirmed) }

func (t *Tab) toPhones() *toPhones {
	if t.phones == nil {
		t.phones = &toPhones{}
	}
	return t.phones
}

// ToPhones returns what the phone has sent to other phones, and how much of that is billed. A nil Tab has none.
func (t *Tab) ToPhones() (sent, billed uint64) {
	if t == nil || t.phones == nil {
		return 0, 0
	}
	return t.phones.sent.bytes(), t.phones.billed
}

// Unreceipted returns the bytes that the phone has sent to other phones, and that none has said it took.
func (t *Tab) Unreceipted() uint64 {
	sent, billed := t.ToPhones()
	return sent - billed
}

// OpenToPhones returns how much of that may have been taken without the phone's knowing. The rest is lost, or was not paid from its balance.
func (t *Tab) OpenToPhones(missed Missed) uint64 {
	if t == nil || t.phones == nil {
		return 0
	}
	return min(t.Unreceipted(), t.unconfirmed.sum(session.ToPhones, missed)+t.phones.sent.bytes()-t.phones.sentAtFigure)
}

// ReceiptsFull reports whether the latest account has as many receipts as it ever may.
func (t *Tab) ReceiptsFull() bool {
	k := t.latest().taken
	return k != nil && len(k.receipts) >= mostReceipts
}

// mergeTaken takes a receipt, unless it is new and there is no room, or the sender's sum of them.
func (s *Tabs) mergeTaken(t *Tab, a *account, n session.Count, by Source, charge Charger) bool {
	if a.taken == nil {
		a.taken = &taken{}
	}
	k, before := a.taken, a.taken.bytes()
	switch r := k.receipts.find(n.Receiver); {
	case n.Kind == session.TakenByPhones:
		raise(&k.confirmed, n.Bytes)
	case r != nil:
		k.receipted += raise(&r.bytes, n.Bytes)
	case uint64(len(k.receipts)) < min(leastReceipts+t.toPhones().sent.bytes()/bytesPerReceipt, mostReceipts):
		k.receipted += raise(&k.receipts.add(n.Receiver).bytes, n.Bytes)
	default:
		return false
	}
	a.overCap += k.bytes() - before
	if !s.level.Has(level.V4) {
		by.Ownership = t.Ownership
	}
	s.billCovered(t, a, by, charge)
	return true
}

// mergeSent takes a count of what the phone has sent to other phones.
func (s *Tabs) mergeSent(t *Tab, n session.Count, by Source, charge Charger) {
	n.Credit = 0
	if n.Kind == session.SentToPhones && s.level.Has(level.V4) {
		n.Bytes = t.toPhones().sumOfBranches(n)
	}
	t.witness(&t.toPhones().sent, n, by)
	s.billReceipts(t, by, charge)
}

// billReceipts bills as much of the receipts as the sender's count covers.
func (s *Tabs) billReceipts(t *Tab, by Source, charge Charger) {
	for i := range t.accounts {
		s.billCovered(t, &t.accounts[i], by, charge)
	}
}

func (s *Tabs) billCovered(t *Tab, a *account, by Source, charge Charger) {
	covered := min(a.overCap, t.Unreceipted())
	a.overCap -= covered
	t.toPhones().billed += covered
	s.bill(t, a, by, covered, 0, charge)
}

func (k *taken) code(c *wire.Codec) {
	k.receipts.code(c)
	wire.Int(c, &k.receipted)
	wire.Int(c, &k.confirmed)
}
