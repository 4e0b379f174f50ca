package serving

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// A home leases to a shard, and not to one replica. So a replica that has no lease may take what is left of a
// sibling's. It needs that when it restarts and the home cannot renew: the home is out of reach, or the shard's
// leaders die before they can log the feed that a renewal waits for.
//
// A shared lease ends no later than the sibling's, since it is counted from the request. It is no word from the
// home, so it allows no attach or handover.

// SetSiblings names the shard's other replicas.
func (ls *Leases) SetSiblings(siblings []session.NodeID) { ls.siblings = siblings }

func (l *lease) inForce(now mono.Time) bool { return now < l.end }

func (ls *Leases) askSiblings(now mono.Time, l *lease) {
	for _, sibling := range ls.siblings {
		ls.post.ToNode(sibling, &peer.ShareRequest{Home: l.home, Boot: ls.boot, AskedAt: now})
	}
}

// Share answers a sibling's request, if this replica has a lease from that home.
func (ls *Leases) Share(now mono.Time, sibling session.NodeID, r *peer.ShareRequest) {
	if l := ls.byHome[r.Home]; l != nil && l.inForce(now) {
		ls.post.ToNode(sibling, &peer.SharedLease{ShareRequest: *r, Left: l.end.Sub(now), FeedEnd: l.feedEnd})
	}
}

// TakeShared takes a sibling's answer. If this replica lacks some of the feed behind it, the next request tries again.
func (ls *Leases) TakeShared(now mono.Time, s *peer.SharedLease) {
	l := ls.byHome[s.Home]
	if l == nil || l.inForce(now) || ls.awaitsTime(l) || s.Boot != ls.boot || s.AskedAt > now || s.FeedEnd > ls.fed(s.Home) {
		return
	}
	l.end, l.feedEnd = s.AskedAt.Add(s.Left), s.FeedEnd
	ls.extended(s.Home, l.end)
}
