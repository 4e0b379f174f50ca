package serving

import (
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// A session's home is the shard that feeds it to this one. That is its issuer until the subscriber changes homes: see home/rehoming.go.

// homes finds the home of a session that this shard does not hold.
type homes struct {
	issuers federation.Issuers
	// A session's last readings follow its Drop, and must reach its home ahead of the answer to a reckoning. So a home
	// that is not the issuer is remembered for one or two spans of droppedAges.
	dropped, droppedBefore map[session.ID]session.ShardID
	age                    uint8
}

// droppedAges outlasts a draft.
const droppedAges = oldWhileServed + 3

// SetIssuers applies a version of the layout.
func (s *State) SetIssuers(issuers federation.Issuers) { s.homes.issuers = issuers }

// HasRehomed reports whether any subscriber of the federation has changed homes, or is about to.
func (s *State) HasRehomed() bool { return len(s.homes.issuers) > 0 }

// HomeOf returns the shard to tell about a session: its home if that is known here, and otherwise its issuer.
func (s *State) HomeOf(id session.ID) session.ShardID {
	hs := &s.homes
	if !s.HasRehomed() {
		return id.Home()
	}
	if e := s.sessions.Get(id); e != nil {
		return e.home
	}
	for _, home := range [...]session.ShardID{hs.dropped[id], hs.droppedBefore[id]} {
		if home != 0 && !hs.issuers.Emptied(home) {
			return home
		}
	}
	return hs.issuers.Of(id)
}

// homeOfCount returns the shard to tell of a count in a reading. A subscriber's earlier sessions have moved with it.
func (s *State) homeOfCount(r *session.Reading, n session.Count) session.ShardID {
	if n.Kind == session.Receipt || !s.HasRehomed() {
		return s.HomeOf(n.Session)
	}
	return s.HomeOf(r.ID)
}

func (hs *homes) noteDropped(e *entry) {
	if e.home == hs.issuers.Of(e.ID) {
		return
	}
	if hs.dropped == nil {
		hs.dropped = map[session.ID]session.ShardID{}
	}
	hs.dropped[e.ID] = e.home
}

func (hs *homes) remembersAny() bool { return len(hs.dropped)+len(hs.droppedBefore) > 0 }

// ageDropped follows each AgeDrafts.
func (hs *homes) ageDropped() {
	if !hs.remembersAny() {
		return
	}
	hs.age++
	if hs.age == droppedAges {
		hs.dropped, hs.droppedBefore, hs.age = nil, hs.dropped, 0
	}
}

// left takes the giver's word, unless the taker's has overtaken it.
func (s *State) left(giver session.ShardID, f *peer.Left) {
	if e := s.sessions.Get(f.ID); e != nil && e.home == giver {
		s.setLessor(e, f.Taker)
	}
}

func (s *State) adopted(taker session.ShardID, f *peer.Adopted) {
	s.reportTo(f.Giver, &peer.EndMarker{ID: f.ID}, stream.Options{Urgent: true})
	if e := s.sessions.Get(f.ID); e != nil {
		e.home = taker
		s.setLessor(e, taker)
	}
}

func (s *State) setLessor(e *entry, home session.ShardID) {
	if e.Lessor() == home {
		return
	}
	h := e.change()
	h.Home = home
	if h.Spare != nil {
		h.Spare = h.Spare.Clone()
		h.Spare.Home = home
	}
	s.edge.Hold(h)
}

func (e *entry) codeHome(c *wire.Codec) {
	home, lessor := e.ID.Home(), e.Lessor()
	if !c.Reading() {
		home = e.home
	}
	if c.Since(4) {
		wire.Int(c, &home)
		wire.Int(c, &lessor)
	}
	if !c.Reading() {
		return
	}
	e.home, e.Home = home, lessor
	if e.Spare != nil {
		e.Spare.Home = lessor
	}
}

func (hs *homes) code(c *wire.Codec) {
	hs.issuers.Code(c)
	codeDropped(c, &hs.dropped)
	codeDropped(c, &hs.droppedBefore)
	wire.Int(c, &hs.age)
}

func codeDropped(c *wire.Codec, homes *map[session.ID]session.ShardID) {
	wire.Map(c, homes, func(home *session.ShardID, c *wire.Codec) { wire.Int(c, home) })
}
