package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/protocol/peer"
)

const (
	meterBatch = 4096
	meterRetry = 600 * time.Millisecond
)

// meters is this replica's byte counts on their way into the log, a batch at a time.
type meters struct {
	waiting  []peer.Bill
	inFlight *serving.Meters
	next     uint64
	retryAt  mono.Time
}

// Meter takes a count of bytes from this node's packet path.
func (s *Shard) Meter(b peer.Bill) { s.meters.waiting = append(s.meters.waiting, b) }

// MetersSaved reports whether every count that Meter was given is in the log.
func (s *Shard) MetersSaved() bool {
	return s.meters.inFlight == nil && len(s.meters.waiting) == 0 && s.ReadingsSaved()
}

func (s *Shard) saveMeters() {
	m := &s.meters
	if m.inFlight != nil && s.machine.serving.MetersSaved(s.boot) > m.inFlight.Number {
		m.inFlight = nil
	}
	if n := min(len(m.waiting), meterBatch); m.inFlight == nil && n > 0 {
		m.inFlight = &serving.Meters{Boot: s.boot, Number: m.next, Bills: m.waiting[:n:n]}
		m.waiting, m.next, m.retryAt = m.waiting[n:], m.next+1, s.now
	}
	if m.inFlight != nil && s.now >= m.retryAt {
		m.retryAt = s.now.Add(meterRetry)
		s.Signal(m.inFlight)
	}
}
