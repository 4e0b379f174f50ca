package serving

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// A bar must not wait for the serving shard's log. That can stand still while a replica forwards: for 20 s if it is one of
// the last two voters, and for seconds in a shard that is short of processor time.
//
// A lease's renewal says how long the home's feed is. A replica that has not applied that much a while later asks the home for
// the profiles in the rest, and gives them to its packet path *early*. The home has committed them, and the feed will bring the same.
// So it does with recalls, by which new keys end a session. Nothing is logged or acknowledged for them, and the replicated state never sees them.

// feedOverdue is longer than an election, and leaves most of the five seconds that a bar may take.
const feedOverdue = time.Second

// earlyUpdate is the newest that any home has given of a session. The log may not know yet that its subscriber has changed homes.
type earlyUpdate struct {
	peer.Update
	from *lease
}

func (l *lease) isOverdue(now mono.Time) bool {
	return len(l.pending) > 0 && now.Sub(l.pending[0].at) >= feedOverdue
}

// Offered follows a batch of a home's feed. While the log stands still, only that shows that a home has taken over sessions which are here.
func (ls *Leases) Offered(now mono.Time, home session.ShardID) {
	if ls.byHome[home] != nil {
		return
	}
	standsBy := ls.standByAt != 0 && len(ls.list) > 0
	if standsBy || slices.ContainsFunc(ls.list, func(l *lease) bool { return l.isOverdue(now) }) {
		ls.Want(home)
	}
}

// askProfiles asks for the profiles in the part of a feed that is overdue, unless it has them.
func (ls *Leases) askProfiles(now mono.Time, l *lease) {
	if !l.isOverdue(now) {
		return
	}
	if from := ls.unread(l); from < l.pending[len(l.pending)-1].FeedEnd {
		ls.post.ToLeader(l.home, &peer.AskProfiles{From: from})
	}
}

// StandBy takes the place of Tick while the replica has no forwarding lease. It asks for no renewals then, and so does not know how
// long the feeds are. Yet it may begin to forward, under an old lease or a sibling's, before its shard has logged what it has missed.
func (ls *Leases) StandBy(now mono.Time) {
	ls.standByAt = cmp.Or(ls.standByAt, now.Add(feedOverdue))
	if now < ls.standByAt {
		return
	}
	ls.standByAt = now.Add(renewEvery)
	for _, l := range ls.list {
		ls.post.ToLeader(l.home, &peer.AskProfiles{From: ls.unread(l)})
	}
}

// unread returns the position in a feed before which this replica has every profile, from its log or early.
func (ls *Leases) unread(l *lease) stream.Position { return max(ls.fed(l.home), l.readTo) }

// TakeProfiles takes a home's answer, and gives the packet path the sessions that it changes.
func (ls *Leases) TakeProfiles(home session.ShardID, p *peer.Profiles, s *State) {
	l := ls.byHome[home]
	if l == nil || p.From > ls.unread(l) || p.End <= ls.unread(l) {
		return
	}
	if l.readTo = p.End; ls.early == nil {
		ls.early = map[session.ID]earlyUpdate{}
	}
	for _, u := range p.Updates {
		if u.Profile.Version <= ls.early[u.ID].Profile.Version {
			continue
		}
		ls.early[u.ID] = earlyUpdate{u, l}
		if e := s.sessions.Get(u.ID); e != nil && e.takesUpdates() {
			s.edge.Hold(e.Held)
		}
	}
	for i := range p.Recalls {
		s.edge.Tell(p.Recalls[i].ID, &p.Recalls[i])
	}
	if p.More {
		ls.post.ToLeader(home, &peer.AskProfiles{From: p.End})
	}
}

// Amend returns a session as the packet path is to hold it: with the profile that came early, if that is newer.
func (ls *Leases) Amend(h *Held) *Held {
	if len(ls.early) == 0 {
		return h
	}
	u := ls.early[h.ID].Update
	if !lacks(h, &u) {
		return h
	}
	amended := withUpdate(h, &u)
	if h.Spare != nil {
		amended.Spare = withUpdate(h.Spare, &u)
	}
	return amended
}

// ForgetProfiles drops the early profiles that the log has overtaken. A session that was released first never gets its own, and keeps it until it is dropped.
func (ls *Leases) ForgetProfiles(s *State) {
	maps.DeleteFunc(ls.early, func(id session.ID, u earlyUpdate) bool {
		if ls.fed(u.from.home) < u.from.readTo && ls.byHome[u.from.home] != nil {
			return false
		}
		e := s.sessions.Get(id)
		return e == nil || !lacks(e.Held, &u.Update)
	})
	if len(ls.early) == 0 {
		ls.early = nil
	}
}

func lacks(h *Held, u *peer.Update) bool {
	return h.Profile.Version < u.Profile.Version || h.Spare != nil && h.Spare.Profile.Version < u.Profile.Version
}

// withUpdate returns a copy of a grant, with an Update's profile unless its own is newer.
func withUpdate(h *Held, u *peer.Update) *Held {
	h = h.Clone()
	if h.Profile.Version < u.Profile.Version {
		h.Profile, h.Spent = u.Profile, h.Spent.Max(u.Spent)
	}
	return h
}
