package shard

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// What a gateway or a home's leader has witnessed travels as sightings, to every replica of the subscriber's home. None of this is replicated.

const (
	// Sightings gather for sightingsEvery. While a home is out of reach, maxSighted wait for it, and more are shed.
	sightingsEvery = 250 * time.Millisecond
	maxSighted     = 1 << 15
	// A replica records sightingsEach of one subscriber in a minute, and those of maxSightedSubscribers. So nobody can flush out the others' histories.
	sightingsEach         = 60
	maxSightedSubscribers = 1 << 17
	// A history learns of usage from the ledger. While that is full, it is given one gap of fullLedgerGap after another.
	fullLedgerGap = 10 * time.Second
	// A core whose nodes ask a home for no lease for outageAfter has an outage. One that lasts is recorded again in each outageAgain.
	outageAfter = time.Second
	outageAgain = event.OutageAgain
	// leaderFoundWithin is how long a core that works may take to turn to a new leader.
	leaderFoundWithin = 3 * time.Second
)

var witnessable = []event.Kind{event.Silence, event.Refused, event.Stayed, event.EdgeOutage, event.DataLost}

type sightings struct {
	waiting map[session.ShardID][]sighted // by home
	sendAt  mono.Time
	unnoted map[report]bool // see oldTroubled

	recorded map[uint64]uint8         // in this minute, by IMSI.Key
	logged   map[session.ID]uint8     // likewise, by a serving shard
	refused  map[uint64]session.Cause // likewise, by the leader
	crowded  bool                     // recorded is full
	resetAt  mono.Time
	gapUntil mono.Time // of the last fullLedgerGap
	touched  mono.Time // the end of the forwarding lease, when the history was last told of it
}

type sighted struct {
	event.Sighting
	at mono.Time
}

func (s *Shard) sight(home session.ShardID, seen event.Sighting) {
	ss := &s.sightings
	if len(ss.waiting[home]) >= maxSighted {
		s.shedSighting(home, seen.Ago)
		return
	}
	if len(ss.waiting) == 0 {
		ss.waiting, ss.sendAt = map[session.ShardID][]sighted{}, s.now.Add(sightingsEvery)
	}
	ss.waiting[home] = append(ss.waiting[home], sighted{seen, s.now})
}

// shedSighting has a full queue end with word of the time whose sightings it has had no room for.
func (s *Shard) shedSighting(home session.ShardID, ago time.Duration) {
	waiting := s.sightings.waiting[home]
	if last := waiting[len(waiting)-1]; last.Event.Kind == event.Shed {
		ago, waiting = max(ago, last.Ago+s.now.Sub(last.at)), waiting[:len(waiting)-1]
	}
	shed := event.Sighting{Ago: ago, Event: event.Event{Kind: event.Shed, LengthMs: event.Milliseconds(ago)}}
	s.sightings.waiting[home] = append(waiting, sighted{shed, s.now})
}

// recordShed records that events of a span have been left out: those of one subscriber, or of anybody if there is no IMSI.
func (s *Shard) recordShed(imsi session.IMSI, fromUnixMs, toUnixMs int64) {
	for at := fromUnixMs; at <= toUnixMs; at += event.LongestShedMs {
		s.cfg.History.Record(event.Event{Kind: event.Shed, IMSI: imsi, UnixMs: at, LengthMs: uint32(min(toUnixMs+1-at, event.LongestShedMs))})
	}
}

// sightHere has this home's replicas record what its leader has seen.
func (s *Shard) sightHere(e event.Event, ago time.Duration) {
	e.UnixMs = s.agreedUnixMs() - ago.Milliseconds()
	s.sight(s.cfg.Self.Shard(), event.Sighting{Event: e})
}

// noteRefusal records that this home has refused one of its subscribers an attach. The phone may never be served, and so never say.
func (s *Shard) noteRefusal(imsi session.IMSI, at session.CoreID, cell session.Cell, cause session.Cause) {
	if !cause.Passing() {
		s.sightRefusal(imsi, at, cell, cause)
	}
}

// Unanswered implements home.Phones. A refusal that has just been noted says more.
func (p phones) Unanswered(by *home.Caller) {
	if p.sightings.refused[by.IMSI.Key()] == session.CauseNone {
		p.sightRefusal(by.IMSI, by.Relay.Node.Core(), event.NoCell, session.CauseChallengeExpired)
	}
}

func (s *Shard) sightRefusal(imsi session.IMSI, at session.CoreID, cell session.Cell, cause session.Cause) {
	ss := &s.sightings
	if imsi.Key() == 0 || ss.refused[imsi.Key()] == cause || len(ss.refused) >= maxSightedSubscribers {
		return
	}
	if ss.refused == nil {
		ss.refused = map[uint64]session.Cause{}
	}
	ss.refused[imsi.Key()] = cause
	s.sightHere(event.Event{Kind: event.Refused, IMSI: imsi, Core: at, Cell: cell, Cause: cause}, 0)
}

// tendHistory sends the sightings that are due, and returns when to call it again.
func (s *Shard) tendHistory() mono.Time {
	ss := &s.sightings
	s.runningSince()
	if until := s.status.ForwardUntil; s.cfg.History != nil && until > ss.touched {
		ss.touched = until
		s.cfg.History.InTouch(s.agreedUnixMs())
	}
	if s.cfg.History != nil && s.now >= ss.gapUntil && s.machine.ledger.Full() {
		ss.gapUntil = s.now.Add(fullLedgerGap)
		s.recordShed(session.IMSI{}, s.agreedUnixMs()-time.Second.Milliseconds(), s.agreedUnixMs()+fullLedgerGap.Milliseconds()) // they overlap
	}
	if s.now >= ss.resetAt {
		ss.recorded, ss.logged, ss.refused, ss.crowded, ss.resetAt = nil, nil, nil, false, s.now.Add(time.Minute)
		if len(ss.waiting) == 0 {
			ss.unnoted = nil
		}
	}
	if len(ss.waiting) == 0 {
		return mono.Never
	}
	if s.now >= ss.sendAt {
		ss.sendAt = s.now.Add(sightingsEvery)
		for _, home := range slices.Sorted(maps.Keys(ss.waiting)) {
			if home == s.cfg.Self.Shard() || s.leases.Recent(s.now, home) {
				s.sendSightings(home)
			}
		}
	}
	return ss.sendAt
}

// sendSightings sends one message's worth, so that a core which has been cut off does not crowd its feeder as it returns.
func (s *Shard) sendSightings(home session.ShardID) {
	waiting, m := s.sightings.waiting, &event.Sightings{}
	for _, w := range waiting[home][:min(len(waiting[home]), event.MaxSightings)] {
		w.Ago += s.now.Sub(w.at)
		m.List = append(m.List, w.Sighting)
	}
	waiting[home] = waiting[home][len(m.List):]
	if len(waiting[home]) == 0 {
		delete(waiting, home)
	}
	message := m.Message()
	for replica := range s.cfg.Topology.Replicas(home) {
		s.post.envelopes = append(s.post.envelopes, envelope{destination: destination{node: home.Node(replica), bulk: true}, data: slices.Clone(message), lasting: true})
	}
}

// takeSightings records them at a replica of their home. Another shard speaks only of what a core or a gateway can witness, in sessions that it can name.
func (s *Shard) takeSightings(from session.NodeID, encoded []byte) {
	var m event.Sightings
	if t := s.cfg.Topology; wire.Decode(encoded, &m) != nil || !s.ground || t.Node(from) == nil || t.Is(from.Core(), federation.Edge) {
		s.malformed++
		return
	}
	if s.cfg.History == nil {
		return
	}
	unixMs := s.agreedUnixMs()
	for i := range m.List {
		seen, e := &m.List[i], &m.List[i].Event
		if e.Kind == event.Shed {
			s.takeShed(unixMs-int64(event.Milliseconds(seen.Ago)), e.LengthMs)
			continue
		}
		if seen.Session == 0 && from.Shard() == s.cfg.Self.Shard() {
			s.cfg.History.Record(*e)
			continue
		}
		if home := s.machine.home.Directory.Elsewhere(seen.Session); home != 0 && s.lead != nil {
			s.sight(home, *seen)
		}
		e.UnixMs = unixMs - int64(event.Milliseconds(seen.Ago))
		if !slices.Contains(witnessable, e.Kind) || !s.machine.home.Books.Identify(seen.Session, e) {
			continue
		}
		s.recordSighted(e)
	}
}

func (ss *sightings) counting() *sightings {
	if ss.recorded == nil {
		ss.recorded = map[uint64]uint8{}
	}
	return ss
}

// recordSighted records an event if the minute has room for it. For the first that is left out, it records a gap up to the minute's end.
func (s *Shard) recordSighted(e *event.Event) {
	ss, key := s.sightings.counting(), e.IMSI.Key()
	resetUnixMs := s.agreedUnixMs() + max(ss.resetAt.Sub(s.now), 0).Milliseconds()
	switch count := ss.recorded[key]; {
	case ss.crowded || count > sightingsEach:
	case len(ss.recorded) >= maxSightedSubscribers:
		ss.crowded = true
		s.recordShed(session.IMSI{}, e.UnixMs, resetUnixMs)
	case count == sightingsEach:
		ss.recorded[key]++
		s.recordShed(e.IMSI, e.UnixMs, resetUnixMs)
	default:
		ss.recorded[key]++
		s.cfg.History.Record(*e)
	}
}

// takeShed takes a witness's word that it has shed sightings. It counts as a sighting of nobody.
func (s *Shard) takeShed(fromUnixMs int64, lengthMs uint32) {
	if ss := s.sightings.counting(); ss.recorded[0] < sightingsEach {
		ss.recorded[0]++
		s.recordShed(session.IMSI{}, fromUnixMs, min(fromUnixMs+int64(lengthMs), s.agreedUnixMs()))
	}
}

// coreWatch is when a home's leader last heard each core. It tells a core that is down from one whose radio is: to a phone they are alike.
type coreWatch []heardCore // by CoreID

type heardCore struct {
	at      mono.Time // or when this term began; zero for a core that asks for no leases
	unheard bool      // in this term
	notedAt mono.Time // when its present outage was last recorded, or zero
}

// newCoreWatch counts a core that a new leader does not hear as down since its election.
func newCoreWatch(now mono.Time, t *federation.Topology) coreWatch {
	cores := make(coreWatch, len(t.Cores)+1)
	for _, node := range t.Nodes() {
		if !t.Core(node.Core()).Kind.Stateless() {
			cores[node.Core()] = heardCore{at: now, unheard: true}
		}
	}
	return cores
}

func (l *lead) heardCore(core session.CoreID) {
	for int(core) >= len(l.cores) {
		l.cores = append(l.cores, heardCore{})
	}
	if l.cores[core].notedAt != 0 {
		l.noteOutage(core, false)
	} else if l.cores[core].unheard { // which ends any outage that the last leader left open
		l.s.sightHere(event.Event{Kind: event.Outage, Core: core, Other: core}, 0)
	}
	l.cores[core] = heardCore{at: l.s.now}
}

func (l *lead) watchCores() {
	for core, heard := range l.cores {
		due := heard.at.Add(outageAfter)
		if heard.unheard {
			due = heard.at.Add(leaderFoundWithin)
		}
		if heard.notedAt != 0 {
			due = heard.notedAt.Add(outageAgain)
		}
		if heard.at != 0 && l.s.now >= due && l.s.status.Quorum {
			l.noteOutage(session.CoreID(core), true)
		}
	}
}

// noteOutage records the part of an outage that has not been.
func (l *lead) noteOutage(core session.CoreID, lasting bool) {
	heard := &l.cores[core]
	length := l.s.now.Sub(max(heard.at, heard.notedAt))
	outage := event.Event{Kind: event.Outage, Core: core, LengthMs: event.Milliseconds(length), Lasting: lasting}
	if heard.unheard {
		outage.Other = core
	}
	heard.notedAt = l.s.now
	l.s.sightHere(outage, length)
}
