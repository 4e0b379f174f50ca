package serving

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A phone that takes time to retune would double its call's gap by trying the target's radio first. So it asks to move
// untried, and the source releases it on a proof from other phones: a scout's answered ping, or a call's arrival
// at the target. A scout is a phone that is not in a call. If there is none, one call goes first, and its move is the trial.
//
// All this only delays a release that READY allows. It decides no owner, and a new leader may forget it.
const (
	// proofLife is how long a proof lets phones go untried. It outlasts the 250 ms between two requests, so no phone that is held misses it.
	proofLife = 300 * time.Millisecond
	// Each READY with untried phones asks this many sessions to scout, from a search of at most scoutSearch.
	scoutsAsked = 8
	scoutSearch = 256
	// volunteerWait is how long a scout may take to say that it is leaving, and scoutWait how long its silence counts against the radio.
	volunteerWait = 150 * time.Millisecond
	scoutWait     = 5 * time.Second
	// pioneerWait is how long the call that goes first may take to arrive. It doubles with each that does not, up to maxDoublings times.
	pioneerWait  = 750 * time.Millisecond
	maxDoublings = 3
)

// scouting is what a source knows of one target shard's radio.
type scouting struct {
	provedAt  mono.Time
	wantedAt  mono.Time // when the present wait for a proof began
	heldAt    mono.Time // when a phone was last held back
	scoutedAt mono.Time // when a scout last left
	pioneerAt mono.Time // when a phone was last let go with no proof
	doublings uint8
}

// scouts is a leader's part in scouting.
type scouts struct {
	targets   map[session.ShardID]*scouting
	next      int       // in State.list
	arrivedAt mono.Time // as a target: when a call last said that it had arrived and been answered
}

func (s *scouts) of(target session.ShardID) *scouting {
	if s.targets == nil {
		s.targets = map[session.ShardID]*scouting{}
	}
	if s.targets[target] == nil {
		s.targets[target] = &scouting{}
	}
	return s.targets[target]
}

func within(span time.Duration, now, at mono.Time) bool { return at != 0 && now.Sub(at) < span }

// note takes what a phone says of the target's radio.
func (s *scouting) note(now mono.Time, trial radio.Trial) {
	switch trial {
	case radio.Answered:
		s.provedAt = now
	case radio.Trying:
		s.scoutedAt = now
	}
}

// admits reports whether an untried phone may go.
func (s *scouting) admits(now mono.Time) bool {
	if within(proofLife, now, s.provedAt) {
		return true
	}
	if s.wantedAt <= s.provedAt || !within(scoutWait, now, s.heldAt) {
		s.wantedAt, s.doublings = now, 0
	}
	s.heldAt = now
	awaited := func(span time.Duration, at mono.Time) bool { return at > s.provedAt && within(span, now, at) }
	if awaited(volunteerWait, s.wantedAt) || awaited(scoutWait, s.scoutedAt) || awaited(pioneerWait<<s.doublings, s.pioneerAt) {
		return false
	}
	if s.pioneerAt > s.wantedAt {
		s.doublings = min(s.doublings+1, maxDoublings)
	}
	s.pioneerAt = now
	return true
}

// sinceArrival is a target's proof of its own radio, or zero if it has none.
func (s *scouts) sinceArrival(now mono.Time) time.Duration {
	if s.arrivedAt == 0 {
		return 0
	}
	return max(now.Sub(s.arrivedAt), 1)
}

// keepProofFresh takes the proof in a READY, and asks for scouts unless arrivals are proof enough.
func (l *Leader) keepProofFresh(now mono.Time, t *federation.Topology, r *readiness, sinceArrival time.Duration) {
	if sinceArrival > 0 {
		s := l.scouts.of(r.target)
		s.provedAt = max(s.provedAt, now.Add(-sinceArrival))
	}
	if !r.untried || sinceArrival > 0 && sinceArrival < proofLife/2 {
		return
	}
	list, asked := l.state.list, 0
	for i := 0; i < min(len(list), scoutSearch) && asked < scoutsAsked; i++ {
		l.scouts.next = (l.scouts.next + 1) % len(list)
		e := list[l.scouts.next]
		mayGoThere := e.Grant.Target == r.target || e.Grant.Target == 0 && t.ServingShard(r.target.Core(), e.ID) == r.target
		if e.Phase == Serving && mayGoThere && !within(readyLifetime, now, l.notes(e).heardAt) {
			l.askPhone(t, e, radio.WantScout)
			asked++
		}
	}
}

// heldForProof reports whether a session must wait for a proof of its target's radio, and if so tells the phone.
func (l *Leader) heldForProof(now mono.Time, e *entry) bool {
	if !l.notes(e).untried || l.scouts.of(e.Grant.Target).admits(now) {
		return false
	}
	l.notes(e).refusal = session.CauseTargetNotReady
	l.post.ToNode(l.state.self.Shard().Node(int(l.notes(e).carrier)), &Tell{ID: e.ID, Want: radio.WantScout})
	return true
}
