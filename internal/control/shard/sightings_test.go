package shard

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/calendar"
	"baton/internal/history/event"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

type recorded struct {
	History
	events []event.Event
}

func (r *recorded) Record(e event.Event) { r.events = append(r.events, e) }

func newWitness() (*Shard, *recorded) {
	history, now := &recorded{}, mono.Time(time.Hour)
	return &Shard{cfg: Config{Topology: federationtest.Small(), History: history}, machine: &machine{level: level.V5}, now: now, calendar: calendar.New(now, 6000, 1)}, history
}

// Bug 1061.
func TestAFullQueueOfSightingsSaysWhatTimeItLacks(t *testing.T) {
	s, _ := newWitness()
	home := s.cfg.Topology.Homes[0]
	for range maxSighted + 3 {
		s.now = s.now.Add(time.Second)
		s.sight(home, event.Sighting{Session: 1, Ago: time.Second, Event: event.Event{Kind: event.Silence}})
	}
	beyond := s.sightings.waiting[home][maxSighted:]
	if len(beyond) != 1 || beyond[0].Sighting != (event.Sighting{Ago: 3 * time.Second, Event: event.Event{Kind: event.Shed, LengthMs: 3000}}) {
		t.Errorf("the queue ends with %+v", beyond)
	}
}

// Bug 1061.
func TestASubscriberWithTooManySightingsGetsAGap(t *testing.T) {
	s, history := newWitness()
	s.sightings.recorded, s.sightings.resetAt = map[uint64]uint8{}, s.now.Add(20*time.Second)
	silence := event.Event{Kind: event.Silence, IMSI: session.IMSI([]byte("001010000000001")), UnixMs: s.agreedUnixMs()}
	for range 1000 {
		s.recordSighted(&silence)
	}
	beyond := history.events[sightingsEach:]
	if len(beyond) != 1 || beyond[0] != (event.Event{Kind: event.Shed, IMSI: silence.IMSI, UnixMs: silence.UnixMs, LengthMs: 20_001}) {
		t.Errorf("it has %+v", beyond)
	}
}

func TestOneSessionsReportsCannotFillTheLog(t *testing.T) {
	a := newAbsence(t)
	counts := stream.Key{Peer: a.home.id.Shard(), Lane: stream.Counts}
	logged := func(id session.ID, reports int) int {
		before := a.away.machine.streams.To(counts).Len()
		for number := range reports {
			a.away.Troubled(id, &radio.Trouble{Number: uint8(number), Cause: session.CauseBarred})
		}
		a.run(time.Second)
		return a.away.machine.streams.To(counts).Len() - before
	}
	if flood, other := logged(a.left.ID, 200), logged(a.left.ID+1, 1); flood <= sightingsEach || flood > 2*sightingsEach || other != 1 {
		t.Errorf("%d of 200 reports are logged, and then %d of another session's one", flood, other)
	}
}
