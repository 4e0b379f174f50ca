package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Every second a node tells its leader which release it runs, and each tells the other which tokens are in force.

// swapPatience lets an overloaded leader answer, since the API refuses even a bar while none has.
const swapPatience = 4 * time.Second

// otherLeadersAsked bounds the links that a ground node opens in one round, while its own shard has no leader.
const otherLeadersAsked = 4

// swap answers a peer, on the control loop. Only a sibling or a ground node can ask.
func (n *Node) swap(theirs admin.SwapFile) admin.SignedFile {
	n.tokens.hear(theirs.Tokens)
	return n.word()
}

func (n *Node) word() admin.SignedFile {
	return admin.SignedFile{Release: level.This(), Tokens: n.tokens.word()}
}

// swapWithLeaders runs until ctx ends.
func (n *Node) swapWithLeaders(ctx context.Context) {
	tick := time.NewTicker(federation.RereadEvery)
	defer tick.Stop()
	for first := true; ctx.Err() == nil; first = false {
		var swaps sync.WaitGroup
		for _, shard := range n.shardsToSwapWith(first) {
			swaps.Go(func() { n.swapWith(ctx, shard) })
		}
		swaps.Wait()
		n.tokens.noteSettled()
		select {
		case <-ctx.Done():
		case <-tick.C:
		}
	}
}

func (n *Node) shardsToSwapWith(first bool) []session.ShardID {
	t, shards := n.Topology(), []session.ShardID{n.self.Shard()}
	if t.Is(n.self.Core(), federation.Ground) && !first && !n.tokens.currentWithin(swapPatience) { // any ground leader can say which tokens are in force
		for _, i := range rand.Perm(len(t.GroundShards))[:min(len(t.GroundShards), otherLeadersAsked)] {
			shards = append(shards, t.GroundShards[i])
		}
	}
	return shards
}

func (n *Node) swapWith(ctx context.Context, shard session.ShardID) {
	asking, cancel := context.WithTimeout(ctx, swapPatience)
	defer cancel()
	asked := time.Now()
	theirs, silence := admin.Do(asking, n, shard, admin.SwapFile(n.word()))
	if silence != nil {
		return
	}
	if shard == n.self.Shard() {
		n.tokens.hear(theirs.Tokens)
	}
	n.tokens.hearLeader(asked, theirs.Tokens)
}
