package eventstore

import (
	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/model/session"
)

// window is the usage of one event.UsageWindow. The log's time decides when it ends, so all replicas make the same sums.
// A log may begin at a snapshot in the middle of it. So a node that stops, or takes a snapshot, hands it on to its next life,
// and from level 6 the snapshot carries it to any replica that starts from there: see snapshot.go.
//
// Invariant: unless it is partial, its sums have each of its records before the position end exactly once.
type window struct {
	number uint32
	sums   [allBuckets]map[tenure]*sum
	count  int

	end         uint64 // in the ledger
	entryUnixMs int64  // of the last log entry that it has seen
	partial     bool   // the replica then claims none of the rest of its time
	written     bool   // the last life wrote its sums, and none has changed since
}

func (w *window) hasNews() bool { return w.count > 0 && !w.written }

func (w *window) clone() *window {
	c := *w
	for bucket, sums := range &w.sums {
		c.sums[bucket] = make(map[tenure]*sum, len(sums))
		for t, s := range sums {
			c.sums[bucket][t] = new(*s)
		}
	}
	return &c
}

type tenure struct {
	imsi  uint64 // its Key
	epoch session.Epoch
}

type sum struct {
	unixMs int64
	core   session.CoreID
	event.Usage
}

func (w *window) used(t tenure, s *sum) event.Event {
	return event.Event{Kind: event.Used, UnixMs: s.unixMs, IMSI: session.IMSIOfKey(t.imsi), Core: s.core, Epoch: t.epoch, Serial: w.number, Usage: s.Usage}
}

func (w *window) encode(bucket uint16, into runs) {
	if !w.hasNews() {
		return
	}
	for t, s := range w.sums[bucket] {
		e := w.used(t, s)
		into.add(bucket, &e)
	}
}

// sumOf returns a tenure's sum, and begins it as first if there is none.
func (w *window) sumOf(imsi session.IMSI, epoch session.Epoch, first sum) *sum {
	sums, t := &w.sums[bucketOf(imsi)], tenure{imsi.Key(), epoch}
	if *sums == nil {
		*sums = map[tenure]*sum{}
	}
	s := (*sums)[t]
	if s == nil {
		s = new(first)
		(*sums)[t] = s
		w.count++
	}
	return s
}

// export returns all of the window but its sums.
func (w *window) export() event.OpenWindow {
	return event.OpenWindow{Number: w.number, End: w.end, EntryUnixMs: w.entryUnixMs, Partial: w.partial}
}

func (w *window) appendUsed(used []event.Event, bucket uint16) []event.Event {
	for t, s := range w.sums[bucket] {
		used = append(used, w.used(t, s))
	}
	return used
}

func windowOf(open *event.OpenWindow) *window {
	w := &window{number: open.Number, end: open.End, entryUnixMs: open.EntryUnixMs, partial: open.Partial}
	for i := range open.Used {
		e := &open.Used[i]
		w.sumOf(e.IMSI, e.Epoch, sum{e.UnixMs, e.Core, e.Usage})
	}
	return w
}

// Code implements wire.Coder.
func (w *window) Code(c *wire.Codec) {
	open := w.export()
	for bucket := range uint16(buckets) {
		open.Used = w.appendUsed(open.Used, bucket)
	}
	if open.Code(c); c.Reading() {
		*w = *windowOf(&open)
		w.written = true
	}
}

// BeginEntry implements event.Recorder.
func (b *buffer) BeginEntry(unixMs int64, ledgerEnd uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.resumed {
		b.postpone(func() { b.beginEntry(unixMs, ledgerEnd) })
		return
	}
	b.beginEntry(unixMs, ledgerEnd)
}

func (b *buffer) beginEntry(unixMs int64, ledgerEnd uint64) {
	b.position = ledgerEnd
	summed := b.window.end
	if ledgerEnd < summed && unixMs <= b.window.entryUnixMs { // the log is being replayed
		return
	}
	if number := uint32(unixMs / windowMs); number != b.window.number || ledgerEnd < summed { // a ledger that has lost its end fills those positions again
		b.endWindow(number)
	}
	if ledgerEnd != summed {
		b.window.partial, b.broken = true, true
	}
	b.window.end, b.window.entryUnixMs = ledgerEnd, unixMs
}

func (b *buffer) endWindow(next uint32) {
	switch {
	case !b.window.hasNews():
	case b.hasRoom():
		b.waiting.windows = append(b.waiting.windows, b.window)
		b.grew(min(b.window.count*sumBytes, maxWaitingBytes/2)) // one window alone sheds nothing
	default:
		b.whole = until(b.whole, int64(b.window.number)*windowMs)
	}
	b.window = &window{number: next}
	b.waiting.endsWindow = true
}

// Billed implements event.Recorder.
func (b *buffer) Billed(served session.ShardID, u session.Usage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.resumed {
		kept := u
		b.postpone(func() { b.billed(served, &kept) })
		return
	}
	b.billed(served, &u)
}

func (b *buffer) billed(served session.ShardID, u *session.Usage) {
	b.position++
	if b.position <= b.window.end {
		return
	}
	b.window.end, b.window.written = b.position, false
	if u.Kind != session.UsageTextRelayed { // it is in no subscriber's history
		b.window.sumOf(u.IMSI, u.Epoch, sum{unixMs: max(u.SavedUnixMs, 0), core: served.Core()}).Add(u)
	}
}

// postpone keeps a call until the disk has opened. Once one has been shed so are all later ones, and the next entry shows what is missing.
func (b *buffer) postpone(call func()) {
	if b.hasRoom() {
		b.postponed = append(b.postponed, call)
		b.grew(sumBytes)
	}
}

// resume takes up the spans and the open window of the last life.
func (b *buffer) resume(whole []event.Span, open *window) {
	b.mu.Lock()
	defer b.mu.Unlock()
	hasShed := b.broken
	b.whole, b.window, b.broken = whole, open, true
	b.waiting.bytes -= len(b.postponed) * sumBytes
	for _, call := range b.postponed {
		call()
	}
	b.postponed, b.resumed, b.broken = nil, true, b.broken || hasShed
}
