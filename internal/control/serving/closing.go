package serving

import (
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/protocol/radio"
)

// A shard that is being retired hands its sessions to the other shards of its core. Those are ordinary handovers, but for who starts them.

// closingGrants is how many grants a closed shard asks for in one step of its sweep: 2,000 a second, which is less than a storm.
const closingGrants = 100

// Drain applies an admin.Drain. Only the end of a drain takes back that it is the last. Below level 6 every drain may be.
func (s *State) Drain(on, last bool) {
	s.Draining, s.lastDrain = on, on && (s.lastDrain || last || !s.level.Has(level.V6))
}

// Refuses reports whether the shard takes no more sessions.
func (s *State) Refuses() bool { return s.Draining || s.Closed }

// Shelters reports whether a shard that Refuses still resumes a phone that has lost its core. Its beacons go on sending
// phones to any other. One whose core is about to be removed does so only until it is empty, since it may go from then on.
func (s *State) Shelters(now mono.Time, t *federation.Topology, census *Census) bool {
	census.refresh(now, s)
	isGoing := s.lastDrain && t.Core(s.self.Core()).Retire
	return !s.Closed && (!isGoing || census.serving > 0)
}

// handToSibling takes one step with a session of a closed shard. It pages the phone too, so that one which has gone is parked.
func (l *Leader) handToSibling(now mono.Time, t *federation.Topology, e *entry) {
	self := l.state.self.Shard()
	sibling := t.ServingShard(self.Core(), e.ID)
	switch {
	case e.Grant.Target.Core() == self.Core():
		l.askPhone(t, e, radio.WantOtherShard)
		l.page(now, t, e)
	case e.asked || within(phoneChoice, now, l.notes(e).heardAt): // it is on its way to another core
	case sibling != self && l.sweep.staged < closingGrants:
		l.sweep.staged++
		l.post.Propose(&Ask{Ref: e.Ref(), Target: sibling}, false)
	}
}

// replaceGrant asks for another shard in place of a grant's target that is being retired, and reports whether it has.
func (l *Leader) replaceGrant(t *federation.Topology, e *entry) bool {
	if e.asked || t.TakesSessions(e.Grant.Target) || l.sweep.staged >= closingGrants {
		return false
	}
	other := t.ServingShard(e.Grant.Target.Core(), e.ID)
	if other == 0 || other == l.state.self.Shard() {
		return false
	}
	l.sweep.staged++
	l.post.Propose(&Ask{Ref: e.Ref(), Target: other}, false)
	return true
}
