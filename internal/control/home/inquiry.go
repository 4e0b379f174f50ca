package home

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// inquiry is what a leader has asked one core for reckonings. It has one request out at a time, which serves all who wait.
type inquiry struct {
	request    reckoning // any from that place in the feed on will do; zero if none is out
	askedAt    mono.Time
	reckonedAt mono.Time // when it made the latest that has been answered
}

// coresOf returns every shard that may serve a phone.
func coresOf(t *federation.Topology) (shards []session.ShardID) {
	for _, node := range t.Nodes() {
		if node.Replica() == 0 && (t.Is(node.Core(), federation.Ground) || t.Is(node.Core(), federation.Plane)) {
			shards = append(shards, node.Shard())
		}
	}
	return shards
}

// reckonedSince reports whether each of some shards has answered a request that was made at a time, or later. It asks those that have not.
func (b *Bookkeeper) reckonedSince(now, since mono.Time, shards []session.ShardID) bool {
	all, ask := true, &ReckonCores{}
	for _, shard := range shards {
		q := b.inquiries[shard]
		if q.request.number != 0 && b.state.holderOf[shard] != nil && !b.state.unanswered(q.request) {
			q = inquiry{reckonedAt: q.askedAt}
		}
		if q.reckonedAt == 0 || q.reckonedAt < since {
			if all = false; q.request.number == 0 {
				q.request, q.askedAt, ask.Shards = b.state.nextReckoning(shard), now, append(ask.Shards, shard)
			}
		}
		b.inquiries[shard] = q
	}
	if len(ask.Shards) > 0 {
		b.post.Propose(ask, false)
	}
	return all
}

// HasLastOf reports whether the home has had all that the cores' logs held of a receipt some time ago, and asks them if it has not.
// A gateway node's can only be at the sender's anchor. A phone's may be at any core.
func (b *Bookkeeper) HasLastOf(now mono.Time, t *federation.Topology, receipt session.Count, ago time.Duration) bool {
	since := now.Add(-max(ago, 0))
	if receipt.Kind == session.Receipt {
		return b.reckonedSince(now, since, coresOf(t))
	}
	l := b.state.sessions.Get(receipt.Session)
	return l == nil || b.reckonedSince(now, since, []session.ShardID{t.AnchorOf(l.address)})
}
