package shard

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// batchWeight keeps a batch within a log entry. A reading weighs readingWeight, and one more for each count.
	batchWeight   = 12_000
	readingWeight = 2
	// maxMergedCounts is more than an honest phone has. Further counts make a reading of their own.
	maxMergedCounts = 256

	readingsRetry = 600 * time.Millisecond
	blockedRetry  = time.Second
	// With no forwarding lease the repeats slow down, to one turn in mostSkipped.
	mostSkipped = 32
)

// readings is this replica's readings on their way into the log, a batch at a time.
type readings struct {
	waiting  readingQueue
	inFlight *serving.Readings
	number   uint64
	retryAt  mono.Time
	unseen   uint // turns to repeat it that have come while this replica had no forwarding lease

	drafts  []session.Reading // of this turn
	standby standby

	blocked   readingQueue // counts whose home's outbox is full
	unblockAt mono.Time
}

// readingQueue merges the readings of each session and epoch, so it does not grow while nothing can be saved.
type readingQueue struct {
	order  []*session.Reading
	latest map[session.Ref]*session.Reading
}

func (q *readingQueue) push(r session.Reading) {
	into := q.latest[r.Ref]
	if into == nil || len(into.Counts) >= maxMergedCounts {
		if q.latest == nil {
			q.latest = map[session.Ref]*session.Reading{}
		}
		q.order, q.latest[r.Ref] = append(q.order, &r), &r
		return
	}
	into.Spent, into.Report = into.Spent.Max(r.Spent), cmp.Or(r.Report, into.Report)
	for _, n := range r.Counts {
		into.Counts = session.MergeCount(into.Counts, n)
	}
}

func (q *readingQueue) pop() session.Reading {
	r := q.order[0]
	q.order[0], q.order = nil, q.order[1:]
	if q.latest[r.Ref] == r {
		delete(q.latest, r.Ref)
	}
	return *r
}

func (q *readingQueue) empty() bool { return len(q.order) == 0 }

// SaveReading takes a reading from this node's packet path, and keeps it until it is in the log.
// The phone is then told that its report has been counted. It keeps r.Counts, and may change them.
func (s *Shard) SaveReading(r session.Reading) {
	r.Counts = s.withKnownHomes(r.Counts)
	switch {
	case r.Standby:
		s.readings.standby.offer(s.now, r)
	case r.Draft:
		s.readings.drafts = append(s.readings.drafts, r)
	default:
		s.readings.waiting.push(r)
	}
}

// withKnownHomes drops the counts that name no home of the federation.
func (s *Shard) withKnownHomes(counts []session.Count) []session.Count {
	return slices.DeleteFunc(counts, func(n session.Count) bool { return !s.cfg.Topology.IsHome(s.cfg.Topology.Issuer(n.Session)) })
}

// ReadingsSaved reports whether every reading that SaveReading was given is in the log.
func (s *Shard) ReadingsSaved() bool {
	r := &s.readings
	return r.inFlight == nil && r.waiting.empty() && r.blocked.empty()
}

func (s *Shard) signalDrafts(all []session.Reading, standby bool) {
	for drafts := range slices.Chunk(all, batchWeight/(readingWeight+radio.MaxCounts)) {
		s.Signal(&serving.Drafts{Readings: drafts, Standby: standby})
	}
}

func (s *Shard) saveReadings() {
	r := &s.readings
	s.signalDrafts(r.drafts, false)
	s.signalDrafts(r.standby.due(s.now), true)
	r.drafts = nil
	if !r.blocked.empty() && s.now >= r.unblockAt {
		r.unblockAt = s.now.Add(blockedRetry)
		for !r.blocked.empty() {
			r.waiting.push(r.blocked.pop())
		}
	}
	if r.inFlight == nil && !r.waiting.empty() {
		s.batchReadings()
	}
	if r.inFlight == nil || s.now < r.retryAt {
		return
	}
	// A replica that is far behind cannot see its batch applied, and each repeat adds to the log that it must catch up with.
	r.retryAt = s.now.Add(readingsRetry)
	if s.now < s.status.ForwardUntil {
		r.unseen = 0
	} else if r.unseen++; bits.OnesCount(r.unseen) != 1 && r.unseen%mostSkipped != 0 {
		return
	}
	s.Signal(r.inFlight)
}

func (s *Shard) batchReadings() {
	r := &s.readings
	var batch []session.Reading
	for weight := 0; weight < batchWeight && !r.waiting.empty(); {
		reading, worthSaving := s.withoutBlocked(r.waiting.pop())
		if worthSaving {
			batch = append(batch, reading)
			weight += readingWeight + len(reading.Counts)
		}
	}
	if len(batch) > 0 {
		r.number++
		r.inFlight, r.retryAt = &serving.Readings{Boot: s.boot, Number: r.number, Readings: batch}, s.now
	}
}

// withoutBlocked sets aside what a reading has for homes whose outboxes are full, and with it the phone's
// acknowledgement. It returns the rest, which other homes need not wait for, and whether there is any.
func (s *Shard) withoutBlocked(r session.Reading) (session.Reading, bool) {
	full := s.machine.serving.CountsFull
	isBlocked := func(n session.Count) bool { return full(s.machine.serving.HomeOf(n.Session)) }
	ownFull := full(s.machine.serving.HomeOf(r.ID))
	if !ownFull && !slices.ContainsFunc(r.Counts, isBlocked) {
		return r, true
	}
	blocked := r
	blocked.Counts = slices.DeleteFunc(slices.Clone(r.Counts), func(n session.Count) bool { return !isBlocked(n) })
	r.Counts, r.Report = slices.DeleteFunc(r.Counts, isBlocked), 0
	if ownFull {
		r.Spent = session.Spend{}
	} else {
		blocked.Spent = session.Spend{}
	}
	s.readings.blocked.push(blocked)
	return r, len(r.Counts) > 0 || r.Spent != session.Spend{}
}

// readingsApplied acknowledges the phones' reports, if the batch is this replica's.
func (s *Shard) readingsApplied(c *serving.Readings) {
	r := &s.readings
	r.standby.saved(c.Readings)
	if r.inFlight == nil || c.Boot != s.boot || c.Number != r.inFlight.Number {
		return
	}
	r.inFlight, r.unseen = nil, 0
	for i := range c.Readings {
		if c.Readings[i].Report != 0 {
			s.cfg.Edge.Tell(c.Readings[i].ID, &radio.Counted{Report: c.Readings[i].Report})
		}
	}
}
