package eventstore

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/model/session"
)

const (
	// buckets divide the subscribers. A reader scans one, and each flush writes a value for each that has news.
	buckets = 512
	// Four more hold what is read without an IMSI: copies of the silences, of the events that stop a subscriber's calls and of the creations, and the events that have no IMSI.
	silencesBucket  = buckets
	stopsBucket     = buckets + 1
	outagesBucket   = buckets + 2
	creationsBucket = buckets + 3
	allBuckets      = buckets + 4

	hourMs   = int64(time.Hour / time.Millisecond)
	windowMs = int64(event.UsageWindow / time.Millisecond)

	// A flush is due once flushBytes wait. Past maxWaitingBytes the disk is not keeping up, and events are shed.
	flushBytes      = 2 << 20
	maxWaitingBytes = 32 << 20
	// sumBytes is about what a sum of usage takes in memory.
	sumBytes = 80

	// touchMs is the longest pause between two calls of InTouch that makes no gap. It outlasts an election.
	touchMs  = 2500
	maxSpans = 4096
)

// slot is the events of one bucket in one hour.
type slot struct {
	hour   uint32
	bucket uint16
}

func bucketOf(imsi session.IMSI) uint16 { return uint16(imsi.Hash() >> 40 % buckets) } // its low bits pick the shard

// runs holds encoded events: the IMSI's key, the time within the hour, and the body.
type runs map[slot][]byte

// add returns how many bytes the event takes.
func (r runs) add(bucket uint16, e *event.Event) int {
	at := slot{uint32(e.UnixMs / hourMs), bucket}
	run, within := r[at], e.UnixMs%hourMs
	c := wire.Writer(binary.BigEndian.AppendUint64(run, e.IMSI.Key()))
	wire.Int(&c, &within)
	e.CodeBody(&c)
	r[at] = c.Buffer()
	return len(c.Buffer()) - len(run)
}

// eachIn visits the events of a run that are of one subscriber, or all if its key is zero.
func eachIn(run []byte, hour uint32, only uint64, visit func(*event.Event)) error {
	var e event.Event
	for c := wire.Reader(run); c.More(); {
		var name [8]byte
		e = event.Event{}
		c.Fixed(name[:])
		wire.Int(&c, &e.UnixMs)
		e.CodeBody(&c)
		if c.Err() != nil {
			return c.Err()
		}
		if key := binary.BigEndian.Uint64(name[:]); only == 0 || key == only {
			e.IMSI, e.UnixMs = session.IMSIOfKey(key), int64(hour)*hourMs+e.UnixMs
			visit(&e)
		}
	}
	return nil
}

// batch is what one flush writes. It does not change once the flush has taken it.
type batch struct {
	runs       runs
	windows    []*window // whose sums it writes
	open       *window   // only at a checkpoint, and in the last batch of a life
	endsWindow bool
	bytes      int
}

// buffer is the half of a Store that is in memory, and its event.Recorder. Only a checkpoint holds its lock for longer than it takes to go over one bucket.
type buffer struct {
	mu               sync.Mutex
	waiting, writing batch
	window           *window
	position         uint64   // in the ledger, of the record that the log will add next
	resumed          bool     // window has what the last life left of it
	postponed        []func() // the calls that came before that
	whole            []event.Span
	broken           bool  // events have been missed since the last span
	keptFrom         int64 // this life has deleted the events before it
	copyUnixMs       int64 // see beginCopy
	checkpointDue    bool  // the next flush saves the open window
	shed             uint64
	full             chan struct{}
}

// hasRoom counts the event as shed if there is none.
func (b *buffer) hasRoom() bool {
	if b.waiting.bytes < maxWaitingBytes {
		return true
	}
	b.shed++
	b.broken = true
	return false
}

func (b *buffer) grew(bytes int) {
	b.waiting.bytes += bytes
	if b.waiting.bytes >= flushBytes {
		select {
		case b.full <- struct{}{}:
		default:
		}
	}
}

// Record implements event.Recorder.
func (b *buffer) Record(e event.Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case e.UnixMs < 0 || !b.hasRoom():
		return
	case e.Kind == event.Outage || e.Kind == event.Shed && e.IMSI.Key() == 0:
		b.grew(b.waiting.runs.add(outagesBucket, &e))
		return
	case e.Kind == event.Created:
		b.grew(b.waiting.runs.add(creationsBucket, &e))
	case e.Kind == event.Silence:
		b.grew(b.waiting.runs.add(silencesBucket, &e))
	case e.Kind == event.CreditOut || e.Kind == event.Shed || e.Detached || e.Bars():
		b.grew(b.waiting.runs.add(stopsBucket, &e))
	}
	b.grew(b.waiting.runs.add(bucketOf(e.IMSI), &e))
}

// InTouch implements event.Recorder.
func (b *buffer) InTouch(unixMs int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.resumed {
		b.postpone(func() { b.inTouch(unixMs) })
		return
	}
	b.inTouch(unixMs)
}

func (b *buffer) inTouch(unixMs int64) {
	last := len(b.whole) - 1
	switch {
	case b.waiting.bytes >= maxWaitingBytes:
	case b.window.partial && unixMs/windowMs <= int64(b.window.number):
	case last < 0 || b.broken || unixMs > b.whole[last].Until+touchMs:
		b.whole = append(b.whole[max(0, last+2-maxSpans):], event.Span{From: unixMs, Until: unixMs})
		b.broken = false
	case unixMs < b.whole[last].Until-touchMs: // the clocks have been set back
		b.whole = append(until(b.whole, unixMs), event.Span{From: unixMs, Until: unixMs})
	default:
		b.whole[last].Until = max(b.whole[last].Until, unixMs)
	}
}

// until returns a copy of some spans, cut off at a time.
func until(spans []event.Span, unixMs int64) (cut []event.Span) {
	for _, s := range spans {
		if s.From < unixMs {
			cut = append(cut, event.Span{From: s.From, Until: min(s.Until, unixMs)})
		}
	}
	return cut
}

// take begins a flush. It returns the batch, and the spans that the disk will then have whole. Those stop short of usage that is still being summed.
func (b *buffer) take(closing bool) (batch, []event.Span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if closing {
		b.waiting.open = b.window
		b.endWindow(b.window.number)
	} else if b.checkpointDue {
		b.waiting.open = b.window.clone()
		b.waiting.windows = append(b.waiting.windows, b.waiting.open)
	}
	b.checkpointDue = false
	b.writing, b.waiting = b.waiting, batch{runs: runs{}}
	if b.window.hasNews() {
		return b.writing, until(b.whole, int64(b.window.number)*windowMs)
	}
	return b.writing, slices.Clone(b.whole)
}

func (b *buffer) written() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writing = batch{}
}

// unwritten returns what a bucket has that may not be on the disk.
func (b *buffer) unwritten(bucket uint16) runs {
	b.mu.Lock()
	defer b.mu.Unlock()
	found := runs{}
	for _, from := range []*batch{&b.writing, &b.waiting} {
		for at, run := range from.runs {
			if at.bucket == bucket {
				found[at] = append(found[at], run...)
			}
		}
		for _, w := range from.windows {
			w.encode(bucket, found)
		}
	}
	b.window.encode(bucket, found)
	return found
}

// spans returns the times of which the store has everything.
func (b *buffer) spans() []event.Span {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.whole)
}

// latest returns the shard's time as the store last heard it, or zero.
func (b *buffer) latest() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.whole) == 0 {
		return b.copyUnixMs
	}
	return max(b.copyUnixMs, b.whole[len(b.whole)-1].Until)
}

// lapsed reports whether the store has missed anything since its last span.
func (b *buffer) lapsed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.broken
}

// forgetBefore follows the deletion of all earlier events.
func (b *buffer) forgetBefore(unixMs int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.keptFrom = max(b.keptFrom, unixMs)
	b.whole = slices.DeleteFunc(b.whole, func(s event.Span) bool { return s.Until < unixMs })
	if len(b.whole) > 0 {
		b.whole[0].From = max(b.whole[0].From, unixMs)
	}
}
