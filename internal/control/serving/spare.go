package serving

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// This file is a core's part when a phone leaves by renunciation: it offers the grants that it holds, and keeps a way back for a
// call that is about to move. A spare grant lies beside any earlier epoch that the core holds, which goes on until the phone chooses.

// A spare is kept for at least leastSpareLife. A way back is kept while this core still covers the phone, up to mostSpareLife.
const (
	leastSpareLife = 5 * time.Second
	mostSpareLife  = 5 * time.Minute
)

// Prepare is a call's word that it will soon move to a target. Under the epoch of a spare, it is an edge's word that it still awaits that one's UE.
type Prepare struct {
	session.Ref
	radio.Prepare
}

// Code implements wire.Coder.
func (m *Prepare) Code(c *wire.Codec) {
	m.Ref.Code(c)
	m.Prepare.Code(c)
}

// AskBack requests a spare grant to this shard, later than the grant that it has asked for.
type AskBack struct{ session.Ref }

// GiveBack asks the home to withdraw the spare grant of this epoch.
type GiveBack struct{ session.Ref }

// Renounced logs that a phone has woken a grant by itself. The replica has unlocked the ticket.
type Renounced struct{ Activate }

// stage takes a dormant grant from the feed.
func (s *State) stage(home session.ShardID, f *peer.LockedStage) {
	h := &Held{Phase: Staged, Home: home, Context: f.Context, Ticket: f.Lock, Digest: f.Digest, Source: f.Source}
	e := s.sessions.Get(h.ID)
	if e != nil && e.Epoch == h.Epoch { // a spare has become the grant, or the reverse. A replica may have woken it.
		if e.Phase == Staged {
			e.change().Source = h.Source
			s.edge.Hold(e.Held)
		}
		return
	}
	if e == nil || !h.IsSpare() {
		s.add(h)
		return
	}
	e.change().Spare = h
	if len(s.notes) > 0 {
		s.notesOf(e).spareSeen = false
	}
	s.edge.Hold(e.Held)
}

// drop ends one epoch, and leaves whichever other the core holds.
func (s *State) drop(r session.Ref) {
	switch e := s.sessions.Get(r.ID); {
	case e == nil:
	case e.Epoch == r.Epoch && e.Spare == nil:
		s.remove(e)
	case e.Epoch == r.Epoch:
		s.takeUpSpare(e)
		s.edge.Hold(e.Held)
	case e.Spare != nil && e.Spare.Epoch == r.Epoch:
		e.change().Spare = nil
		s.edge.Hold(e.Held)
	}
}

func (s *State) takeUpSpare(e *entry) {
	*e = entry{Held: e.Spare, home: e.home, place: e.place}
	if len(s.notes) > 0 {
		*s.notesOf(e) = notes{spareUntil: s.notesOf(e).spareUntil}
	}
}

// update takes a profile. After a release the source quotes no newer one: the target may not have it yet.
// takesUpdates is false for a session that has been given up, and has no spare.
func (e *entry) takesUpdates() bool { return e.Phase <= Serving || e.Spare != nil }

func (s *State) update(e *entry, f *peer.Update) {
	if !e.takesUpdates() {
		return
	}
	h := e.change()
	if h.Phase <= Serving {
		h.Profile, h.Spent = f.Profile, h.Spent.Max(f.Spent)
	}
	if h.Spare != nil {
		h.Spare = h.Spare.Clone()
		h.Spare.Profile, h.Spare.Spent = f.Profile, h.Spare.Spent.Max(f.Spent)
	}
	s.edge.Hold(h)
}

func (s *State) renounced(c *Renounced) {
	e := s.sessions.Get(c.ID)
	if e != nil && e.Spare != nil && e.Spare.Epoch == c.Epoch && session.Same(c.Ticket.Digest(), e.Spare.Digest) {
		s.takeUpSpare(e)
	}
	if s.activate(&c.Activate) {
		s.reportSpend(e)
		s.report(e, &peer.Renounced{Confirm: c.confirmation()}, stream.Options{Urgent: true})
	}
}

// spare returns the session's spare grant, or nil.
func (e *entry) spare() *Held {
	if e.Spare == nil && e.IsSpare() {
		return e.Held
	}
	return e.Spare
}

// Offer returns the grant that answers a resumption, or nil if there is none here. The caller must have recent word from the home.
// It offers nothing that a surrender is about to close: the proof of one closes every grant, and its report the planned one.
func (s *State) Offer(m *radio.Resume) *radio.Offer {
	e := s.sessions.Get(m.Held.ID)
	if e == nil || m.Proof != (session.Tag{}) {
		return nil
	}
	grant := cmp.Or(e.Spare, e.Held)
	if !grant.Locked() || grant.Epoch <= m.Held.Epoch || m.Leaving && !grant.IsSpare() {
		return nil
	}
	version := grant.Profile.Version
	return &radio.Offer{Grant: grant.Ref(), Version: version, Tag: grant.Key.OfferTag(m.Tag, s.self.Shard(), version)}
}

// Prepare asks for the grant that a call will need, and for a way back. No release waits for the way back.
func (l *Leader) Prepare(now mono.Time, t *federation.Topology, m *Prepare) {
	if e := l.state.sessions.Get(m.ID); e != nil && e.spare() != nil && e.spare().Epoch == m.Epoch {
		l.notes(e).spareUntil = max(l.notes(e).spareUntil, now.Add(leastSpareLife))
		return
	}
	e, target := l.state.in(Serving, m.Ref), t.TargetShard(m.Target, m.Shard, m.ID)
	if e == nil || target == 0 || target == l.state.self.Shard() || l.state.Refuses() || !l.leases.Recent(now, e.home) {
		return
	}
	l.notes(e).heardAt, l.notes(e).spareUntil = now, max(l.notes(e).spareUntil, now.Add(min(m.CoveredFor, mostSpareLife)))
	if l.notes(e).prepared || e.Grant.Target == target && e.HasWayBack() {
		return
	}
	l.notes(e).prepared = true
	if e.Grant.Target != target {
		l.post.Propose(&Ask{Ref: m.Ref, Target: target, Urgent: true}, true)
	}
	l.post.Propose(&AskBack{m.Ref}, true)
}

// tendSpare gives back a spare that has not been woken in its time.
func (l *Leader) tendSpare(now mono.Time, e *entry) {
	n, spare := l.notes(e), e.spare()
	n.prepared = false
	switch {
	case spare == nil:
	case !n.spareSeen:
		n.spareSeen, n.spareUntil = true, max(n.spareUntil, now.Add(leastSpareLife))
	case now >= n.spareUntil && l.leases.Recent(now, e.home):
		n.spareSeen = false
		l.post.Propose(&GiveBack{spare.Ref()}, false)
	}
}
