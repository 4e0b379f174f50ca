package billing

import (
	"maps"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// The files old_*.go apply the log of an earlier release as that release did, with its tables that forgot.

const (
	oldMaxAccounts     = 64
	oldBytesPerReceipt = 256
	oldMaxSpans        = 256
)

// oldTab is the part of a Tab that only the old rules have.
type oldTab struct {
	arrears  Arrears
	gateways oldGatewayCounts
	receipts []oldReceipt // the least recently raised first
}

type oldReceipt struct {
	credit session.Version
	row
}

// FollowOldRules prepares an empty Ledger for a log or a snapshot of an earlier release.
func (l *Ledger) FollowOldRules() { l.seen.old = true }

// TakeUpPresentRules ends that.
func (l *Ledger) TakeUpPresentRules() { l.seen.old = false }

// FollowOldRules prepares empty Tabs for a log or a snapshot of an earlier release.
func (s *Tabs) FollowOldRules() { s.old = true }

// TakeUpPresentRules moves each tab's counts into its accounts.
func (s *Tabs) TakeUpPresentRules(minute uint64) {
	for _, t := range s.list {
		for i := range t.accounts {
			t.accounts[i].minute, t.accounts[i].billed = minute, 0 // no old snapshot has that figure
		}
		for _, r := range t.old.receipts {
			if a := t.account(r.credit); a != nil {
				if a.taken == nil {
					a.taken = &taken{}
				}
				a.taken.receipts, a.taken.receipted = append(a.taken.receipts, r.row), a.taken.receipted+r.bytes
			}
		}
		s.upgradeGateways(t)
		t.old = nil
	}
	s.old = false
}

func (t *Tab) oldOpenAccount(credit session.Version, since session.Epoch) {
	if len(t.accounts) == oldMaxAccounts {
		t.accounts = slices.Delete(t.accounts, 0, 1)
	}
	t.accounts = append(t.accounts, account{credit: credit, since: since})
}

func (s *Tabs) oldMerge(t *Tab, n session.Count, by Source, charge Charger) bool {
	switch a := t.account(n.Credit); {
	case n.Bytes > MaxCount:
		return false
	case n.Kind == session.SentToPhones || n.Kind == session.CarriedToPhones:
		s.mergeSent(t, n, by, charge)
	case n.Kind == session.Receipt && a != nil:
		t.oldReceipt(a, n)
		s.billReceipts(t, Source{Ownership: t.Ownership}, charge)
	case n.Kind == session.GatewayReceipt && a != nil && by.Epoch >= a.since:
		return s.oldClaimGateway(t, a, n, by, charge)
	case (n.Kind == session.Received || n.Kind == session.Acknowledged) && a != nil && by.Epoch >= a.since:
		s.bill(t, a, by, 0, t.witness(&a.downlink, n, by), charge)
	default:
		return false
	}
	return true
}

// oldReceipt merges a receiver's count. When there are too many receivers, the stalest is forgotten.
func (t *Tab) oldReceipt(a *account, n session.Count) {
	o, room := t.old, min(leastReceipts+t.toPhones().sent.bytes()/oldBytesPerReceipt, mostReceipts)
	known := uint64(0)
	i := slices.IndexFunc(o.receipts, func(r oldReceipt) bool { return r.receiver == n.Receiver && r.credit == n.Credit })
	if i >= 0 {
		known = o.receipts[i].bytes
	}
	switch {
	case n.Bytes <= known:
		return
	case i >= 0:
		o.receipts = slices.Delete(o.receipts, i, i+1)
	case uint64(len(o.receipts)) >= room:
		o.receipts = slices.Delete(o.receipts, 0, 1)
	}
	o.receipts = append(o.receipts, oldReceipt{n.Credit, row{n.Receiver, n.Bytes}})
	a.overCap = min(a.overCap+n.Bytes-known, MaxCount)
}

// AddUplink bills bytes that an old log says a gateway has delivered. It reports false if the tab has no such account.
func (s *Tabs) AddUplink(t *Tab, credit session.Version, bytes uint64, charge Charger) bool {
	a := t.account(credit)
	if a == nil || bytes > MaxCount {
		return false
	}
	s.bill(t, a, Source{Ownership: t.Ownership}, bytes, 0, charge)
	return true
}

// oldRaise takes no more from former owners than notableArrears.
func (t *Tab) oldRaise(count *uint64, reading uint64, by Source) uint64 {
	rise := reading - min(reading, *count)
	if !by.Owner {
		rise = min(rise, uint64(notableArrears-t.old.arrears))
	}
	t.old.arrears.Note(rise, by.Owner)
	*count += rise
	return rise
}

// OldUnreceived returns the downlink that replicas have sent under the latest credit version, and that the phone has not said it took.
func (t *Tab) OldUnreceived() uint64 {
	if t == nil {
		return 0
	}
	a := &t.accounts[len(t.accounts)-1]
	return a.sentDown - min(a.sentDown, a.downlink.bytes())
}

// OldArrears returns the arrears that the old rules keep for each session.
func (t *Tab) OldArrears() *Arrears { return &t.old.arrears }

// OldAdmitRecord reports whether the old rules bill a record.
func (a *Arrears) OldAdmitRecord(u *session.Usage, byOwner bool) bool {
	weight := max(u.UplinkBytes+u.DownlinkBytes, RecordWeight)
	if u.UplinkBytes > MaxCount || u.DownlinkBytes > MaxCount || !byOwner && weight > uint64(notableArrears-*a) {
		return false
	}
	a.Note(weight, byOwner)
	return true
}

func (t *Tab) codeOld(c *wire.Codec) {
	if c.Reading() {
		t.old = &oldTab{}
	}
	wire.Int(c, &t.old.arrears)
	wire.List(c, &t.accounts, (*account).code)
	t.shares.code(c)
	if c.Since(2) {
		t.old.gateways.code(c)
		t.codeLate(c)
	}
	t.codePhones(c)
	if t.phones != nil {
		wire.List(c, &t.old.receipts, func(r *oldReceipt, c *wire.Codec) {
			wire.Int(c, &r.credit)
			wire.Int(c, &r.receiver)
			wire.Int(c, &r.bytes)
		})
	}
}

func (s *Tabs) codeMarks(c *wire.Codec) {
	sessions := slices.Sorted(maps.Keys(s.marks))
	wire.List(c, &sessions, func(id *session.ID, c *wire.Codec) {
		wire.Int(c, id)
		marks := s.marks[*id]
		marks.code(c)
		if c.Reading() {
			s.keepMarks(*id, marks)
		}
	})
}
