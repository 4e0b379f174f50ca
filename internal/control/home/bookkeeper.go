package home

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// Bookkeeper is what a home shard's leader keeps for one term, to put the passing of time in the log.
type Bookkeeper struct {
	Term uint64

	state      *State
	post       peer.Post
	beatAt     mono.Time
	rounds     rounds
	calendar   calendarWatch
	barrier    barrierWatch
	inquiries  map[session.ShardID]inquiry
	gateways   map[session.NodeID]gatewayInquiry
	flushes    map[EdgeFlushed]flushInquiry
	attesters  map[session.ShardID]*attester
	firstHops  []firstHop // oldest first
	secondHops secondHops
	upgrading  bool // it has proposed an Upgrade
}

// NewBookkeeper begins a term.
func NewBookkeeper(s *State, post peer.Post) *Bookkeeper {
	return &Bookkeeper{
		state: s, post: post, attesters: map[session.ShardID]*attester{},
		inquiries: map[session.ShardID]inquiry{}, gateways: map[session.NodeID]gatewayInquiry{}, flushes: map[EdgeFlushed]flushInquiry{},
	}
}

// Tick proposes what is due.
func (b *Bookkeeper) Tick(now mono.Time, t *federation.Topology) {
	if b.state.old && !b.upgrading {
		b.upgrading = true
		b.post.Propose(&Upgrade{}, true)
	}
	b.attestPastFirstHops(t)
	if now < b.beatAt {
		return
	}
	b.beatAt = now.Add(billing.BeatEvery)
	if b.state.Books.needsBeat() {
		b.post.Propose(&Beat{}, false)
	}
	b.askGatewaysAgain(t)
	b.askEdges(now, t)
	b.tendRound(now, t)
	b.tendBarrier(now, t)
	b.askToAttest(now, t)
	owners, _ := b.state.Holds.AwaitedOwners()
	for _, h := range b.state.Feeds.holders { // a text may wait for any
		if b.state.AtLevel(level.V5) && t.Gone(h.shard) && h.reckoned < uint64(b.state.Feeds.end(h.shard)) && !slices.Contains(owners, h.shard) {
			owners = append(owners, h.shard)
		}
	}
	for _, owner := range owners {
		if t.Gone(owner) {
			b.post.Propose(&Retired{owner}, false)
		}
	}
}
