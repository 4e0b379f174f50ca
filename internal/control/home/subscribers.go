package home

import (
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/usage/balance"
	"baton/internal/usage/billing"
)

// Row is a subscriber's place in its shard. It never changes: a deleted
// subscriber keeps its row, so that its epochs and SQN cannot start again.
type Row uint32

// subscriber is one row of the table: a SIM's keys, its profile and its balance.
type subscriber struct {
	imsi          session.IMSI
	msisdn        session.MSISDN
	barred        bool
	prepaid       bool
	deleted       bool
	inSession     bool           // latest has not ended
	rated         bool           // latest counts under rating versions
	slowed        bool           // see denial.go
	overdrew      bool           // under its credit version: see overdraft.go
	ranOut        bool           // likewise, though some of its credit may only have been held
	firstBalance  bool           // only level 5 goes by it: see old_first_balance.go
	maybeDoubled  bool           // see copies.go
	gone          bool           // to another home. It counts as deleted.
	unlisted      bool           // another row stands for its IMSI: see State.list
	realm         session.CoreID // zero is the core of this shard
	k, opc        [16]byte
	plan          uint16
	month         session.Month // for which it last got its plan's allowance
	anchor        session.CoreID
	epoch         session.Epoch // the highest issued
	version       session.Version
	planChanges   session.Version // how many of its plan's changes version includes: see subscribers.at
	creditVersion session.Version
	rating        session.Version // see rating.go
	chargedFrom   session.Version // counts under an earlier credit version are billed, and take no credit
	grace         uint32          // see balance.Parts
	fixed         session.Address
	sqn           uint64
	monthSize     uint64        // of that allowance
	thisMonth     balance.Grant // what is left of it
	lastMonth     balance.Grant
	allowance     uint64 // the balance, and all that has been billed under its credit version
	spent         uint64 // billed
	own           uint64 // of that, to its live session
	reported      uint64 // the greatest spend of that session that an owner has reported
	earlier       uint64 // the most that its other sessions may have spent: see hold.go
	writtenOff    uint64 // by the old rules
	denied        int64  // downlink that its phone was sent and says that it did not get, less what is tolerated
	arrears       billing.Arrears
	holder        session.Holder
	ims           session.IMSRegistration // see hss.go
	latest        session.ID              // its last session, which may have ended
	edited        uint64                  // the last operation that edited it: see provisioning
}

const pageRows = 4096

// subscribers holds the subscribers by row. It grows a page at a time: copying one
// slice of millions cannot be interrupted, so a garbage collection that began
// meanwhile would stop the whole process, packets and all, until it was done.
//
// Invariants: a row is never removed or moved, and deleted and maybeDoubled count the rows that have those marks.
type subscribers struct {
	erased       bool // not replicated
	pages        []*[pageRows]subscriber
	rows         int
	deleted      int
	maybeDoubled int
	byIMSI       table.Table[uint64, Row]           // one more than the row, by IMSI.Key
	byNumber     table.Table[uint64, numberHolders] // by MSISDN.Key
	terminating  btree.Set[uint64]                  // by terminationKey
	// planChanges counts the changes of each plan since this table was made. A plan past its end has had none.
	planChanges []session.Version
}

// numberHolders is the subscribers that have one number. Only an early release let there be several.
type numberHolders struct {
	count uint32
	rows  Row // the exclusive or of theirs, which is the row itself when there is one
}

// at returns a row. Each change of a plan raises the version of all its subscribers, and a row catches up with those here.
// Nothing else reads a row, so no reader can tell when that happened, and a snapshot needs no count of changes.
func (t *subscribers) at(row Row) *subscriber {
	sub := &t.pages[row/pageRows][row%pageRows]
	if changes := t.changesOf(sub.plan); changes != sub.planChanges {
		sub.version += changes - sub.planChanges
		sub.planChanges = changes
	}
	return sub
}

// prefetch brings a row into the cache.
func (t *subscribers) prefetch(row Row) {
	memory.Prefetch(&t.pages[row/pageRows][row%pageRows], unsafe.Sizeof(subscriber{}))
}

func (t *subscribers) changesOf(plan uint16) session.Version {
	if int(plan) >= len(t.planChanges) {
		return 0
	}
	return t.planChanges[plan]
}

// planChanged raises the version of every subscriber on a plan.
func (t *subscribers) planChanged(plan int) {
	if plan >= len(t.planChanges) {
		t.planChanges = slices.Grow(t.planChanges, plan+1-len(t.planChanges))[:plan+1]
	}
	t.planChanges[plan]++
}

// setPlan puts a subscriber on a plan, whose earlier changes leave its version alone.
func (t *subscribers) setPlan(sub *subscriber, plan uint16) {
	sub.plan, sub.planChanges = plan, t.changesOf(plan)
}

// add appends an empty row.
func (t *subscribers) add() Row {
	if t.rows%pageRows == 0 {
		t.pages = append(t.pages, new([pageRows]subscriber))
	}
	t.pages[t.rows/pageRows][t.rows%pageRows].planChanges = t.changesOf(0)
	t.rows++
	return Row(t.rows - 1)
}

// name gives a row its IMSI.
func (t *subscribers) name(row Row, imsi session.IMSI) {
	t.at(row).imsi = imsi
	t.byIMSI.Put(imsi.Key(), row+1)
}

// rowOf returns the row of an IMSI that has ever been provisioned.
func (t *subscribers) rowOf(imsi session.IMSI) (row Row, known bool) {
	row = t.byIMSI.Get(imsi.Key())
	return row - 1, row != 0
}

// holdersOf returns how many subscribers have a number.
func (t *subscribers) holdersOf(n session.MSISDN) uint32 { return t.byNumber.Get(n.Key()).count }

// renumbered notes that a subscriber has one number in place of another. Either may be empty.
func (t *subscribers) renumbered(row Row, from, to session.MSISDN) {
	if from == to {
		return
	}
	switch h := t.byNumber.Get(from.Key()); {
	case h.count > 1:
		t.byNumber.Put(from.Key(), numberHolders{h.count - 1, h.rows ^ row})
	case h.count == 1:
		t.byNumber.Delete(from.Key())
	}
	if to.Key() != 0 {
		h := t.byNumber.Get(to.Key())
		t.byNumber.Put(to.Key(), numberHolders{h.count + 1, h.rows ^ row})
	}
}

// find returns a subscriber who exists and has not been deleted, or nil.
func (t *subscribers) find(imsi session.IMSI) (Row, *subscriber) {
	row, ok := t.rowOf(imsi)
	if !ok || t.at(row).deleted {
		return 0, nil
	}
	return row, t.at(row)
}

// setDeleted marks a row as deleted, or as living.
func (t *subscribers) setDeleted(sub *subscriber, deleted bool) {
	if sub.deleted {
		t.deleted--
	}
	sub.deleted = deleted
	if deleted {
		t.deleted++
	}
}

// Erased reports whether some keys have been, since it was last called.
func (s *State) Erased() bool { return s.subscribers.takeErasure() }

// Offered takes keys that are in the log for erased, unless their subscriber has them.
func (s *State) Offered(in *admin.Subscriber) {
	keys := aka.Keys{K: in.K, OPc: in.OPc}
	if _, sub := s.subscribers.find(in.IMSI); keys != (aka.Keys{}) && (sub == nil || sub.keys() != keys) {
		s.subscribers.noteErasure()
	}
}

func (t *subscribers) noteErasure() { t.erased = true }

func (t *subscribers) takeErasure() (erased bool) {
	erased, t.erased = t.erased, false
	return erased
}

// index follows the reading of a row from a snapshot.
func (t *subscribers) index(row Row) {
	sub := t.at(row)
	if !sub.unlisted {
		t.name(row, sub.imsi)
	}
	t.renumbered(row, session.MSISDN{}, sub.msisdn)
	t.setIMS(row, sub.ims)
	if sub.maybeDoubled {
		t.maybeDoubled++
	}
}
