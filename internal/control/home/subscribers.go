package home

import (
	"slices"
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/model/session"
)

const pageRows = 4096

// subscribers holds the subscribers by row. It grows a page at a time: copying one
// slice of millions cannot be interrupted, so a garbage collection that began
// meanwhile would stop the whole process, packets and all, until it was done.
type subscribers struct {
	pages    []*[pageRows]subscriber
	rows     int
	byIMSI   table.Table[uint64, Row]           // one more than the row, by IMSI.Key
	byNumber table.Table[uint64, numberHolders] // by MSISDN.Key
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
