package home

import (
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/texts/text"
	"baton/internal/usage/billing"
)

// This file is what an SMS centre asks of its home while cores may hold texts that they have saved below level 6.

// ReckonAtLevel6 raises every shard that the home has dealt with to that level, and then asks it for all that it has.
func (s *State) ReckonAtLevel6() (asked []text.Reckoning) {
	for _, h := range s.Feeds.holders {
		s.Feeds.feed(h.shard, &peer.Level6{}, false)
		asked = append(asked, text.Reckoning{Shard: h.shard, Number: s.Feeds.reckon(h.shard, true).number})
	}
	return asked
}

// ReckonFormerOwners asks the other shards that have had a proof's session, from that epoch on, for all that they have of it.
func (s *State) ReckonFormerOwners(p *text.Proof, from session.Epoch) []text.Reckoning {
	l := s.sessions.Get(p.ID)
	if l == nil {
		return nil
	}
	return s.Feeds.reckonOwners(l, func(o billing.Ownership) bool { return from <= o.Epoch && o.Epoch < p.Epoch && o.Shard != p.Served })
}

// reckonOwners asks each of a session's recent owners that is wanted, once.
func (fs *feeds) reckonOwners(l *liveSession, wanted func(billing.Ownership) bool) (asked []text.Reckoning) {
	owners := []billing.Ownership{l.ownership()}
	for i, shard := range l.formerShards {
		owners = append(owners, billing.Ownership{Shard: l.recent[i].To.Shard(int(shard)), Epoch: l.recent[i].Epoch})
	}
	for _, o := range owners {
		isAsked := slices.ContainsFunc(asked, func(r text.Reckoning) bool { return r.Shard == o.Shard })
		if fs.holderOf[o.Shard] != nil && !isAsked && wanted(o) {
			asked = append(asked, text.Reckoning{Shard: o.Shard, Number: fs.reckon(o.Shard, true).number})
		}
	}
	return asked
}

// noteStrandedTexts precedes the end of a session, or its phone's renouncing its owner. A session remembers only its last few owners.
func (bk *books) noteStrandedTexts(l *liveSession, renounced session.ShardID) {
	sub := bk.subscribers.at(l.row)
	if !bk.AtLevel(level.V5) || !bk.mailboxes.AwaitsOldCores() || l.secrets == nil || l.terminated || sub.msisdn == (session.MSISDN{}) {
		return
	}
	asked := bk.feeds.reckonOwners(l, func(o billing.Ownership) bool { return o.Shard == renounced || bk.feeds.holderOf[o.Shard].expired })
	if len(asked) > 0 {
		bk.mailboxes.MayBeStranded(sub.imsi, asked)
	}
}

// HasReckoned reports whether a core has answered.
func (s *State) HasReckoned(r text.Reckoning) bool {
	h := s.Feeds.holderOf[r.Shard]
	return h == nil || h.hasReckoned(r.Number)
}

// SealerOf returns the subscriber and the report key of a session, while that is the subscriber's last.
func (s *State) SealerOf(id session.ID) (imsi session.IMSI, key session.Key, known bool) {
	late, l := s.Books.LateKey(id), s.sessions.Get(id)
	var sub *subscriber
	switch {
	case late == nil || l != nil && l.terminated:
		return imsi, key, false
	case l != nil:
		sub = s.subscribers.at(l.row)
	default:
		sub = s.subscribers.at(Row(s.tabs.Peek(id).Row))
	}
	if sub.deleted && s.AtLevel(level.V5) { // another row may stand for its IMSI now
		return imsi, key, false
	}
	return sub.imsi, late.Key, sub.latest == id
}
