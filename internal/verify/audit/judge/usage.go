package judge

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// How much of a phone's traffic one fault may cost.
const (
	unbilledByBlackout = time.Second
	unbilledByRestart  = time.Second
	// forwardingLease is how long the last replica of a shard may forward after the others have died.
	forwardingLease   = 3 * time.Second
	unbilledByGateway = 100 * time.Millisecond
	overspentByDeath  = 100 * time.Millisecond
)

// A phone pays for unansweredLimit from those that it has not sent to. After that it takes a greeting from each, free.
const unansweredLimit, greetingBytes = 1_000_000, 4096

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

// bytes holds each direction's bill to what arrived.
func (c *court) bytes(l *life) {
	var up, down int64
	for _, e := range l.of(record.Bill) {
		up, down = up+e.Up, down+e.Down
	}
	for _, end := range l.of(record.End) {
		c.direction(l, end, record.Uplink, up)
		c.direction(l, end, record.Downlink, down)
	}
}

func (c *court) direction(l *life, end *record.Event, kind record.Kind, billed int64) {
	var delivered, under int64
	runs := slices.DeleteFunc(l.of(kind, record.Untaken), func(e *record.Event) bool { return e.Kind != kind && e.Text != string(kind) })
	for _, run := range runs {
		delivered += run.Bytes
		under += c.lostWithGateway(run, unbilledByGateway) + c.lostWithPhone(l, run, runs) + c.lostWithEdge(run)
		if kind == record.Uplink && run.Partner != l.Phone { // only its receiver counts it
			under += c.lostWithPhone(c.lives[run.Partner], run, runs)
		}
		for _, f := range c.faults {
			if f.Kind == Blackout && (c.carries(f, l) || c.carries(f, c.lives[run.Partner])) {
				under += within(run, span{f.from - unbilledByBlackout, f.until})
			}
		}
	}
	under += c.lostInTakeovers(runs...)
	if kind == record.Downlink {
		under += c.greetings(l, runs)
	}
	c.hold(NotOverbilled, billed <= delivered, end, "%s: billed %d bytes, delivered %d", kind, billed, delivered)
	c.hold(NotUnderbilled, billed >= delivered-under, end, "%s: billed %d bytes, delivered %d; its faults allow %d fewer", kind, billed, delivered, under)
	c.Figures["bytes delivered"] += delivered
	c.Figures["bytes delivered and not billed"] += max(delivered-billed, 0)
	c.Figures["bytes billed and not delivered"] += max(billed-delivered, 0)
}

// greetings returns the most bytes of a phone's downlink that strangers' greetings can account for.
// The first bytes of a stranger's session are free only if the phone has by then paid its limit.
func (c *court) greetings(l *life, runs []*record.Event) (free int64) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *record.Event) bool {
		return run.Partner == l.Phone || run.Partner == l.Partner || c.hadAnswered(l, run)
	})
	type stranger struct{ phone, session int }
	taken := map[stranger]int64{}
	for _, run := range runs {
		attaches := c.lives[run.Partner].attaches
		from := stranger{run.Partner, sort.Search(len(attaches), func(i int) bool { return attaches[i].At > run.At })}
		greeting := min(run.Bytes, greetingBytes-taken[from])
		taken[from] += run.Bytes
		if greeting > 0 && bytesBegunBy(runs, run.At) > unansweredLimit {
			free += greeting
		}
	}
	return free
}

// hadAnswered reports whether a phone had sent to the sender of a run before it began, in the sessions that both still had at its end.
func (c *court) hadAnswered(l *life, run *record.Event) bool {
	var began time.Duration
	for _, e := range slices.Concat(l.attaches, c.lives[run.Partner].attaches) {
		if e.At <= run.At {
			began = max(began, e.At)
		}
	}
	return slices.ContainsFunc(l.events, func(e *record.Event) bool {
		return e.Kind == record.Uplink && e.Partner == run.Partner && e.Since > began+overtaken && e.Since < run.Since
	})
}

func bytesBegunBy(runs []*record.Event, at time.Duration) (bytes int64) {
	for _, run := range runs {
		if run.Since <= at {
			bytes += run.Bytes
		}
	}
	return bytes
}

// lostWithPhone returns the bytes of a run that are in the last second of such runs before a phone was switched off.
// That second is longer if a core that carried the phone had lost its majority, and its last node died too.
func (c *court) lostWithPhone(off *life, run *record.Event, runs []*record.Event) (bytes int64) {
	for _, restart := range off.restarts {
		if run.Since > restart.At+overtaken {
			continue
		}
		last := min(run.At, restart.At)
		for _, other := range runs {
			if other.Since <= restart.At && (off.Phone == other.Phone || off.Phone == other.Partner) {
				last = max(last, min(other.At, restart.At))
			}
		}
		s := span{last - unbilledByRestart, restart.At + overtaken}
		for _, f := range c.faults {
			if f.Kind == Blackout && f.from < last && last <= f.from+forwardingLease && c.carries(f, off) && c.diesOut(f) {
				s.from = min(s.from, f.from-unbilledByRestart)
			}
		}
		bytes += within(run, s)
	}
	return bytes
}

// diesWith reports whether the phone was switched off in the second before a fault, or after it and before any core had served it again.
func (l *life) diesWith(f Fault) bool {
	for _, e := range l.of(record.Restart, record.Downlink) {
		if e.Kind == record.Restart && e.At >= f.from-unbilledByBlackout || e.Kind == record.Downlink && e.Since > f.until+noteError {
			return e.Kind == record.Restart
		}
	}
	return false
}

// diesOut reports whether another node of a core died soon after its majority.
func (c *court) diesOut(majority Fault) bool {
	return slices.ContainsFunc(c.faults, func(f Fault) bool {
		return f.Kind == Crash && f.Core == majority.Core && f.from > majority.from && f.from <= majority.from+mending
	})
}

// lastWork dates a gateway node's death back to the last packet that it took from anybody. One that is cut off takes none.
func lastWork(death *record.Event, events []*record.Event) *record.Event {
	dated := *death
	dated.Since = 0
	for _, run := range events {
		if run.Kind == record.Uplink && run.Node == death.Node && run.Since <= death.Since {
			dated.Since = max(dated.Since, min(run.At, death.Since))
		}
	}
	return &dated
}

// lostWithGateway returns the bytes of a run that a gateway node took within some time of its death.
func (c *court) lostWithGateway(run *record.Event, last time.Duration) (bytes int64) {
	for _, death := range c.gatewayDeaths {
		if run.Kind == record.Uplink && run.Node == death.Node {
			bytes += within(run, span{death.Since - last, death.Since + time.Millisecond})
		}
	}
	return bytes
}

// within returns the bytes of a run that arrived during s. Voice comes evenly. Data is taken to, and then counted in whole packets.
func within(run *record.Event, s span) int64 {
	shared := min(run.At, s.until) - max(run.Since, s.from)
	if shared < 0 {
		return 0
	}
	bytes := run.Bytes * int64(shared+frameEvery) / int64(run.At-run.Since+frameEvery)
	if run.Voice {
		return bytes
	}
	return min(bytes+session.MTU, run.Bytes)
}

// credit checks a prepaid phone's balance against its bills, and that its traffic was never ahead of what it had paid.
func (c *court) credit(l *life) {
	if l.Bytes == 0 {
		return
	}
	topUps := l.topUps()
	paid, billed, carried, forgiven := l.Bytes, int64(0), int64(0), int64(0)
	worst, ahead := l.Event, int64(0)
	for _, e := range l.events {
		for ; len(topUps) > 0 && topUps[0].Since <= e.At; topUps = topUps[1:] {
			paid += topUps[0].Bytes
		}
		switch e.Kind {
		case record.Bill:
			billed += e.Up + e.Down
		case record.Uplink, record.Downlink, record.Untaken:
			carried += e.Bytes
			forgiven += c.lostWithGateway(e, overspentByDeath) + c.lostWithEdge(e) + c.lostInTakeovers(e)
			for _, f := range c.faults {
				switch {
				case f.Kind != Crash && f.Kind != Blackout || !c.carries(f, l):
				case f.Kind == Blackout && l.diesWith(f): // nobody knows of these bytes, so no later balance has them
					forgiven += within(e, span{f.from - unbilledByBlackout, f.until})
				default:
					forgiven += within(e, span{f.from - overspentByDeath, f.from})
				}
			}
			c.most("largest overspend, bytes", carried-paid)
			if carried-paid-forgiven > ahead {
				worst, ahead = e, carried-paid-forgiven
			}
		case record.View:
			c.hold(BalanceAddsUp, e.Balance == paid-billed, e, "its balance is %d, after %d paid and %d billed", e.Balance, paid, billed)
			c.hold(CreditBinds, ahead == 0, worst, "it had got %d bytes more than it had paid for and its faults allow", ahead)
		}
	}
}

// topUps returns those that were made, in the order in which they were asked for. One that ended with a 503 may or may not have
// been made, so it counts if the last balance has it whole.
func (l *life) topUps() []*record.Event {
	unexplained := -l.Bytes
	for _, e := range l.events {
		switch e.Kind {
		case record.Change:
			unexplained -= e.Bytes
		case record.Bill:
			unexplained += e.Up + e.Down
		case record.View:
			unexplained += e.Balance
		}
	}
	made, _ := addingUpTo(unexplained, l.of(record.Failed))
	made = append(made, l.of(record.Change)...)
	slices.SortStableFunc(made, func(a, b *record.Event) int { return cmp.Compare(a.Since, b.Since) })
	return made
}

// addingUpTo returns some of the top-ups that come to exactly so many bytes, if any do.
func addingUpTo(bytes int64, topUps []*record.Event) (some []*record.Event, found bool) {
	if bytes <= 0 || len(topUps) == 0 {
		return nil, bytes == 0
	}
	if some, found = addingUpTo(bytes-topUps[0].Bytes, topUps[1:]); found {
		return append(some, topUps[0]), true
	}
	return addingUpTo(bytes, topUps[1:])
}
