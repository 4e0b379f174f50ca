package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// This is the home's part in a reserved slice of credit, whose source has fallen silent: see phone/slice.go.

// noteEpoch keeps what a core says of a prepaid UE's spend.
func (bk *books) noteEpoch(row Row, c *peer.Counts) {
	if !bk.subscribers.at(row).prepaid || !bk.AtLevel(level.V6) {
		return
	}
	if l := bk.sessions.Get(c.ID); l != nil && l.secrets != nil {
		bk.tab(c.ID).NoteEpoch(c.Epoch, c.Spent, c.Counts)
	}
}

// hasAllOfEpoch reports whether the core that a question's epoch has left has handed in its readings, and asks it if it has not.
func (b *Bookkeeper) hasAllOfEpoch(now mono.Time, t *federation.Topology, n session.Count, ago time.Duration, issuer []session.ShardID) bool {
	s, e := b.state, session.Epoch(n.Receiver)
	l, tab := s.sessions.Get(n.Session), s.tabs.Peek(n.Session)
	if _, isNews := l.silentSource(e); isNews && s.AtLevel(level.V6) {
		b.post.Propose(&SourceSilent{session.Ref{ID: n.Session, Epoch: e}}, false)
	}
	i := l.placeOfEpoch(session.EpochBits(e))
	if !s.AtLevel(level.V6) || tab == nil || !tab.RemembersEpoch(e) || i < 0 || i == len(l.formerShards) {
		return false
	}
	core := []session.ShardID{l.recent[i].To.Shard(int(l.formerShards[i]))}
	if !slices.Contains(coresOf(t), core[0]) { // it has been retired
		return true
	}
	left := time.Duration(s.unixMs-l.recent[i+1].UnixMs) * time.Millisecond // an earlier reckoning does not cover the epoch
	since := now.Add(-max(min(ago, left), 0))
	forwarded := b.forwardedSince(since, issuer, partiesOf(core))
	return b.reckonedSince(now, since, core) && forwarded
}

// awaitsSource reports whether a question for a session's bill names an edge that may yet add to it, and that no core can speak for.
func (bk *books) awaitsSource(n session.Count) bool {
	l, t, e := bk.sessions.Get(n.Session), bk.tabs.Peek(n.Session), session.Epoch(n.Receiver)
	return e != 0 && l != nil && t != nil && (!t.RemembersEpoch(e) || t.UnreportedBetween(e, l.epoch))
}
