package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// A serving shard logs what its phones and its packet paths report for a history, and streams that to the subscriber's home.

// uptime is since when this replica has run with a forwarding lease, and with no stall that could drop a call. It is not replicated.
type uptime struct{ from, seenAt mono.Time }

// runningSince must be called in each turn. A follower takes one for every heartbeat.
func (s *Shard) runningSince() mono.Time {
	u := &s.uptime
	if s.now.Sub(u.seenAt) > session.DropsAfter || s.now >= s.forwardUntil {
		u.from = s.now
	}
	u.seenAt = s.now
	return u.from
}

// Troubled takes a report from this node's packet path. To a phone a fade and a dead core are alike, so this replica adds whether it ran.
func (s *Shard) Troubled(id session.ID, m *radio.Trouble) {
	if s.level() < level.V6 {
		s.oldTroubled(id, m)
		return
	}
	if !s.sightings.mayLog(id) {
		return
	}
	unixMs := s.agreedUnixMs()
	if clock, known := s.leases.Clock(s.machine.serving.HomeOf(id)); known {
		unixMs = clock.At(s.now)
	}
	report := peer.Witnessed{Session: id, UnixMs: unixMs - int64(event.Milliseconds(m.Ago)), Stay: radio.Stay{Trouble: *m}}
	report.Ago = 0
	report.Symptom = s.explain(m)
	s.Signal(&serving.Witness{Witnessed: report, Carrier: uint8(s.cfg.Self.Replica())})
}

// explain returns the symptom of a report, with what this replica knows of a core's silence.
func (s *Shard) explain(m *radio.Trouble) session.Symptom {
	isOwn := m.Core == s.cfg.Self.Core()
	ran := isOwn && s.now.Sub(s.runningSince()) >= m.Ago
	switch native, proxied := m.Symptom == session.SymptomCoreSilent, m.Symptom == session.SymptomEdgeUnanswered; {
	case native && ran:
		return session.SymptomFaded
	case proxied && ran:
		return session.SymptomEdgeDown
	case native && isOwn, proxied:
		return session.SymptomUnexplained
	}
	return m.Symptom
}

// mayLog allows a session a few more reports in a minute than its home records, so that its history names the gap.
func (ss *sightings) mayLog(id session.ID) bool {
	if ss.logged == nil {
		ss.logged = map[session.ID]uint8{}
	}
	if ss.logged[id] >= sightingsEach*3/2 {
		return false
	}
	ss.logged[id]++
	return true
}

// eventOf returns what a report adds to a history, but for its subscriber and its time.
func eventOf(m *radio.Trouble) event.Event {
	e := event.Event{Kind: event.Silence, Core: m.Core, Cell: m.Cell, LengthMs: event.Milliseconds(m.Length), Lasting: m.Lasting}
	switch {
	case m.Epoch != 0:
		return event.Event{Kind: event.Stayed, Core: m.Core, Cell: event.NoCell, Epoch: m.Epoch}
	case m.Symptom == session.SymptomNone:
		return event.Event{Kind: event.Refused, Core: m.Core, Cell: m.Cell, Cause: m.Cause}
	case m.Symptom == session.SymptomUnserved:
		e.Kind = event.EdgeOutage
	case m.Symptom.OfData():
		e.Kind, e.Symptom = event.DataLost, m.Symptom
	default:
		e.Other, e.Symptom = m.Target, m.Symptom
	}
	return e
}

// takeWitnessed applies an entry of a serving shard's stream, which was logged here at unixMs.
func (s *Shard) takeWitnessed(m *peer.Witnessed, unixMs int64) {
	if s.cfg.History == nil {
		return
	}
	e, nowUnixMs := eventOf(&m.Trouble), s.agreedUnixMs()
	e.UnixMs, e.Serial = m.UnixMs, uint32(m.UnixMs)|1
	if home := s.machine.home.Directory.Elsewhere(m.Session); home != 0 && s.lead != nil {
		s.sight(home, event.Sighting{Session: m.Session, Ago: time.Duration(nowUnixMs-m.UnixMs) * time.Millisecond, Event: e})
	}
	switch {
	case !s.machine.home.Books.Identify(m.Session, &e):
	case nowUnixMs-unixMs > time.Minute.Milliseconds(): // a replay packs many minutes into one
		s.cfg.History.Record(e)
	default:
		s.recordSighted(&e)
	}
}
