package judge

import (
	"math"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// meterEvery is how long a core may keep a count of bytes unsaved.
const meterEvery = 10 * time.Second

type book struct {
	entries   []record.Event
	committed uint64
}

type ledgers map[session.ShardID]*book

// ledger follows one event of the billing consumer, and reports whether it is a new entry.
func (c *court) ledger(all ledgers, e *record.Event) (fresh bool) {
	if all[e.Home] == nil {
		all[e.Home] = &book{}
	}
	b, entry := all[e.Home], *e
	entry.At = 0
	switch end := uint64(len(b.entries)); {
	case e.Kind == record.Commit:
		b.committed = e.Position
	case e.Kind == record.Cursor:
		c.hold(LedgerStands, e.Position == b.committed, e, "the cursor of %v is at %d, and was put at %d", e.Home, e.Position, b.committed)
	case e.Position < end:
		c.hold(LedgerStands, b.entries[e.Position] == entry, e, "entry %d of %v has changed", e.Position, e.Home)
	default:
		c.hold(LedgerStands, e.Position == end, e, "entry %d of %v follows %d others", e.Position, e.Home, end)
		b.entries = append(b.entries, entry)
		return true
	}
	return false
}

func (c *court) records(l *life) {
	units, billed := map[session.RecordID]uint32{}, map[session.RecordID]int{}
	for _, e := range l.of(record.Submit, record.Bill) {
		if e.Kind == record.Submit {
			units[e.Record] = e.Units
		} else if e.Record != 0 {
			billed[e.Record]++
			c.hold(RecordsOnce, billed[e.Record] == 1 && units[e.Record] == e.Units, e,
				"record %d is on bill %d with %d units, and was submitted with %d", e.Record, billed[e.Record], e.Units, units[e.Record])
		}
	}
	for _, e := range l.of(record.Saved) {
		c.hold(RecordsOnce, billed[e.Record] > 0, e, "record %d was acknowledged by %v, and never billed", e.Record, e.Node)
	}
}

// bytes holds each direction's bill between what arrived and what was sent.
func (c *court) bytes(l *life) {
	var billed, owed, delivered [2]int64
	for _, e := range l.events {
		switch direction := slices.Index([]record.Kind{record.Uplink, record.Downlink}, e.Kind); {
		case e.Kind == record.Bill:
			billed[0], billed[1] = billed[0]+e.Up, billed[1]+e.Down
		case direction >= 0:
			if delivered[direction] += e.Bytes; !c.forgivable(l, e) {
				owed[direction] += e.Bytes
			}
		}
	}
	for _, e := range l.of(record.Sent) {
		for direction, sent := range [2]int64{e.Up, e.Down} {
			name := [2]string{"uplink", "downlink"}[direction]
			c.hold(NotOverbilled, billed[direction] <= sent, e, "%s: billed %d bytes, sent %d", name, billed[direction], sent)
			c.hold(NotUnderbilled, billed[direction] >= owed[direction], e, "%s: billed %d bytes, delivered %d", name, billed[direction], owed[direction])
			c.Figures["bytes delivered"] += delivered[direction]
			c.Figures["bytes delivered and not billed"] += max(delivered[direction]-billed[direction], 0)
		}
	}
}

// forgivable reports whether a node that counted these packets may have crashed before it saved them,
// or whether they may be a handover's copies, which are not billed, of packets that a fault destroyed.
func (c *court) forgivable(l *life, run *record.Event) bool {
	lately := span{run.Since - mending, run.At}
	return slices.ContainsFunc(c.faults, func(f Fault) bool {
		if run.At < f.from-meterEvery-noteError || run.Since > f.until+noteError {
			return false
		}
		covered := c.covered(l, f.Core, lately)
		onPath := covered || slices.Contains(c.Grounds, f.Core) || c.covered(c.lives[l.Partner], f.Core, lately)
		return f.Kind == Crash && covered || run.At >= f.from-noteError && onPath && c.mayBeCopies(l, run)
	})
}

// mayBeCopies reports whether a handover may have copied these packets. A phone that moves repeats
// its uplink, and is sent copies of voice. Data from the far end is never copied.
func (c *court) mayBeCopies(l *life, run *record.Event) bool {
	moved := func(l *life) bool {
		return slices.ContainsFunc(l.events, func(e *record.Event) bool {
			return e.Kind == record.Arrived && run.At >= e.At-overtaken && run.Since <= e.At+overtaken
		})
	}
	if run.Kind == record.Uplink {
		return moved(l)
	}
	return run.Voice && moved(l) || l.Partner != l.Phone && moved(c.lives[l.Partner])
}

// failedOver reports whether the phone's meter was lost or left behind between two of a core's messages.
func (c *court) failedOver(last, next *record.Event) bool {
	return next.Resumed || next.Kind == record.Attached || next.Epoch == last.Epoch && next.Node != last.Node ||
		slices.ContainsFunc(c.faults, func(f Fault) bool {
			return f.Kind == Crash && f.Core == last.Node.Core() && last.At <= f.until && f.until < next.At
		})
}

// unsaved bounds what the next carrier may not know of: a packet and the last
// second's traffic, or anything while some core was out of reach.
func (c *court) unsaved(l *life, last, next *record.Event) int64 {
	if slices.ContainsFunc(c.faults, func(f Fault) bool {
		return (f.Kind == Cut || f.Kind == Down) && f.from-noteError <= next.At && last.At <= f.until+noteError
	}) {
		return math.MaxInt64
	}
	bytes := int64(session.MTU)
	for _, run := range l.of(record.Uplink, record.Downlink) {
		if run.At >= last.At-time.Second && run.Since < next.At {
			bytes += run.Bytes
		}
	}
	return bytes
}

// credit checks a prepaid phone's balance against its bills, and its traffic against what it paid.
func (c *court) credit(l *life) {
	if l.Bytes == 0 {
		return
	}
	paid, billed, carried, forgotten := l.Bytes, int64(0), int64(0), int64(0)
	var carrier *record.Event
	for _, e := range l.events {
		switch e.Kind {
		case record.Change:
			paid += e.Bytes
		case record.Bill:
			billed += e.Up + e.Down
		case record.Uplink:
			carried += e.Bytes
		case record.Attached, record.Arrived, record.Downlink, record.Saved:
			if carried += e.Bytes; carrier != nil && c.failedOver(carrier, e) {
				forgotten += min(c.unsaved(l, carrier, e), paid/4)
			}
			carrier = e
		case record.View:
			c.hold(BalanceAddsUp, e.Balance == paid-billed, e, "its balance is %d, after %d paid and %d billed", e.Balance, paid, billed)
			c.hold(CreditBinds, carried-paid <= forgotten+session.MTU, e, "it paid for %d bytes and got %d; failovers explain %d", paid, carried, forgotten)
			c.most("largest overspend, bytes", carried-paid)
		}
	}
}
