package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// inquiry is what a leader has asked one core for reckonings. It has one request out at a time, which serves all who wait.
type inquiry struct {
	request    reckoning // any from that place in the feed on will do; zero if none is out
	askedAt    mono.Time
	reckonedAt mono.Time // when it made the latest that has been answered
}

// gatewayInquiry is what a leader has asked one gateway node for reckonings. A request is numbered by the time at which it was first made.
type gatewayInquiry struct {
	askedAt    mono.Time // zero if none is out
	reckonedAt mono.Time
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
		if q.request.number != 0 && b.state.Feeds.holderOf[shard] != nil && !b.state.Feeds.unanswered(q.request) {
			q = inquiry{reckonedAt: q.askedAt}
		}
		if q.reckonedAt == 0 || q.reckonedAt < since {
			all = false
			if q.request.number == 0 {
				q.request, q.askedAt, ask.Shards = b.state.Feeds.nextReckoning(shard), now, append(ask.Shards, shard)
			}
		}
		b.inquiries[shard] = q
	}
	if len(ask.Shards) > 0 {
		b.post.Propose(ask, false)
	}
	return all
}

// gatewayReckonedSince is reckonedSince for a gateway node.
func (b *Bookkeeper) gatewayReckonedSince(now, since mono.Time, gateway session.NodeID) bool {
	q := b.gateways[gateway]
	if q.reckonedAt != 0 && q.reckonedAt >= since {
		return true
	}
	if q.askedAt == 0 {
		b.gateways[gateway] = gatewayInquiry{now, q.reckonedAt}
		b.post.ToNode(gateway, &peer.Reckon{Number: uint64(now)})
	}
	return false
}

// askGatewaysAgain repeats the requests that are out. A node answers only a repeat that finds its counts logged.
func (b *Bookkeeper) askGatewaysAgain(t *federation.Topology) {
	for _, gateway := range t.GatewaysInService() {
		if q := b.gateways[gateway]; q.askedAt != 0 {
			b.post.ToNode(gateway, &peer.Reckon{Number: uint64(q.askedAt)})
		}
	}
}

// GatewayReckoned takes a gateway node's answer.
func (b *Bookkeeper) GatewayReckoned(from session.NodeID, m *peer.Reckoned) {
	if q := b.gateways[from]; q.askedAt != 0 && m.Number == uint64(q.askedAt) {
		b.gateways[from] = gatewayInquiry{reckonedAt: q.askedAt}
	}
}

// HasLastOf reports whether the home has had all that others held of a receipt some time ago, and asks them if it has not.
// A gateway node's is at the sender's anchor, at its sibling, or on the slate that its next process has found. A phone's may be at any core.
// A session's whole bill may wait for any core or gateway node.
func (b *Bookkeeper) HasLastOf(now mono.Time, t *federation.Topology, receipt session.Count, ago time.Duration) bool {
	since, issuer := now.Add(-max(ago, 0)), []session.ShardID{receipt.Session.Home()}
	if !b.state.Directory.Holds(receipt.Session) {
		issuer = nil
	}
	if edge, epoch, asks := receipt.AsksOfEdge(); asks {
		return b.hasFlushed(now, t, EdgeFlushed{session.Ref{ID: receipt.Session, Epoch: epoch}, edge})
	}
	if receipt.Kind == session.SpentBeyond {
		return b.hasAllOfEpoch(now, t, receipt, ago, issuer)
	}
	if receipt.Kind == session.Billed && b.state.Books.awaitsSource(receipt) {
		return false
	}
	if receipt.Kind == session.Receipt || receipt.Kind == session.Billed {
		var gateways []session.NodeID
		if receipt.Kind == session.Billed {
			gateways = t.GatewaysInService()
		}
		handedIn := b.forwardedSince(since, issuer, partiesOf(coresOf(t), gateways...))
		for _, gateway := range gateways {
			handedIn = b.gatewayReckonedSince(now, since, gateway) && handedIn
		}
		return b.reckonedSince(now, since, coresOf(t)) && handedIn
	}
	l := b.state.sessions.Get(receipt.Session)
	if l == nil {
		return true
	}
	handedIn, anchor := true, b.state.Addresses.anchorsOf(l.address)
	if gateway := frame.Incarnation(receipt.Receiver).Gateway(); slices.Contains(t.GatewaysInService(), gateway) {
		earlier := since.Add(-session.GatewayCountTakes)
		holders := []session.NodeID{gateway}
		if b.state.AtLevel(level.V6) {
			holders = append(holders, t.GatewaySiblings(gateway)...)
		}
		handedIn = b.forwardedSince(earlier, issuer, partiesOf(nil, holders...))
		for _, holder := range holders {
			handedIn = b.gatewayReckonedSince(now, earlier, holder) && handedIn
		}
	}
	forwarded := b.forwardedSince(since, issuer, partiesOf(anchor))
	return b.reckonedSince(now, since, anchor) && forwarded && handedIn
}
