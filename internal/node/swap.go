package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"baton/internal/base/fanout"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// Every second a node tells its leader which release it runs, and each tells the other which tokens are in force.
// Below level 4 there is no gossip, so those calls also carry the federation file, and a ground leader makes them to every shard.

// askAgainAfter is how long another shard's word holds. The leader that gave it may have died before its followers had the file.
const askAgainAfter = 10 * time.Second

// swapPatience lets an overloaded leader answer, since the API refuses even a bar while none has.
const swapPatience = 4 * time.Second

// otherLeadersAsked bounds the links that a ground node opens in one round, while its own shard has no leader.
const otherLeadersAsked = 4

// said is which revision a shard's leader had, and when.
type said struct {
	revision uint64
	at       time.Time
}

// swap answers a peer, on the control loop. Only a sibling or a ground node can ask.
func (n *Node) swap(theirs admin.SwapFile) admin.SignedFile {
	n.tokens.hear(theirs.Tokens)
	n.takeSwapped(admin.SignedFile(theirs))
	return n.word(theirs.Revision)
}

// word returns what to tell a peer that has some revision of the signed file.
func (n *Node) word(theirs uint64) admin.SignedFile {
	state := n.files.State()
	file := state.Documents.Latest(signed.File)
	own := admin.SignedFile{Revision: file.Revision, Release: level.This(), Tokens: n.tokens.word()}
	if file.Revision > theirs && !state.Topology.AtLevel(level.V4) {
		own.YAML, own.Signature = file.Text(), file.Signature
	}
	return own
}

func (n *Node) takeSwapped(theirs admin.SignedFile) {
	if len(theirs.YAML) > 0 && n.files.State().Documents.Lacks(signed.Version{Kind: signed.File, Revision: theirs.Revision}) {
		n.files.Fetched(signed.New(signed.File, theirs.Revision, theirs.YAML, theirs.Signature))
	}
}

// swapWithLeaders runs until ctx ends.
func (n *Node) swapWithLeaders(ctx context.Context) {
	tick := time.NewTicker(federation.RereadEvery)
	defer tick.Stop()
	for heard := (map[session.ShardID]said{}); ctx.Err() == nil; {
		shards := n.shardsToSwapWith(heard)
		revisions, refusals := fanout.Try(shards, func(shard session.ShardID) (uint64, error) { return n.swapWith(ctx, shard) })
		for i, shard := range shards {
			heard[shard] = said{revisions[i], time.Now()}
		}
		n.Warn(admin.FileNotPassed, errors.Join(refusals...))
		n.tokens.noteSettled()
		select {
		case <-ctx.Done():
		case <-tick.C:
		}
	}
}

func (n *Node) shardsToSwapWith(heard map[session.ShardID]said) (shards []session.ShardID) {
	shards = []session.ShardID{n.self.Shard()}
	t, revision := n.Topology(), n.files.State().Documents.Latest(signed.File).Revision
	if !t.Is(n.self.Core(), federation.Ground) {
		return shards
	}
	if len(heard) > 0 && !n.tokens.currentWithin(swapPatience) { // any ground leader can say which tokens are in force
		for _, i := range rand.Perm(len(t.GroundShards))[:min(len(t.GroundShards), otherLeadersAsked)] {
			shards = append(shards, t.GroundShards[i])
		}
		return shards
	}
	if t.AtLevel(level.V4) || revision == 0 || n.Status().Leader != n.self.Replica() {
		return shards
	}
	for _, id := range t.Nodes() {
		word := heard[id.Shard()]
		has := word.revision >= revision && time.Since(word.at) < askAgainAfter
		if id.Replica() == 0 && id.Shard() != n.self.Shard() && !t.Stateless(id) && !has {
			shards = append(shards, id.Shard())
		}
	}
	return shards
}

// swapWith returns the revision that a shard's leader had, or zero if it did not answer. It fails if the leader needs a file that cannot be sent.
func (n *Node) swapWith(ctx context.Context, shard session.ShardID) (uint64, error) {
	asking, cancel := context.WithTimeout(ctx, swapPatience)
	defer cancel()
	asked := time.Now()
	theirs, silence := admin.Do(asking, n, shard, admin.SwapFile(n.word(^uint64(0))))
	if silence == nil {
		if shard == n.self.Shard() {
			n.tokens.hear(theirs.Tokens)
		}
		n.tokens.hearLeader(asked, theirs.Tokens)
		n.takeSwapped(theirs)
		return theirs.Revision, n.passOn(asking, shard, theirs.Revision)
	}
	return 0, nil
}

func (n *Node) passOn(ctx context.Context, shard session.ShardID, theirs uint64) error {
	own := n.word(theirs)
	if len(own.YAML) == 0 {
		return nil
	}
	_, err := admin.Do(ctx, n, shard, admin.SwapFile(own))
	if errors.As(err, new(admin.Refusal)) {
		return fmt.Errorf("it cannot pass revision %d on to %s (%w); copy the file there, or run `baton upgrade finalise`", own.Revision, n.Topology().ShardName(shard), err)
	}
	return nil // the next round shows whether it has arrived
}

// InheritFile has a node below level 4 adopt the federation file of its shard's leader, if that is later than its own. At level 4 its log brings that.
//
// It is for a node with an empty disk, whose machine's file may be from before a revocation, and which takes all its state from
// that shard anyway. Any other needs the authority's signature, or a stolen leader could keep its own revocation from its shard.
func (n *Node) InheritFile(ctx context.Context) error {
	if n.Topology().AtLevel(level.V4) {
		return nil
	}
	file, err := admin.Do(ctx, n, n.self.Shard(), admin.GetFile{After: n.Topology().Revision})
	if errors.Is(err, admin.ErrUnavailable) || err == nil && len(file.YAML) == 0 {
		return nil // the node is stopping, or has the latest
	}
	var t *federation.Topology
	if err == nil {
		t, err = federation.Parse(federation.FileName, file.YAML)
	}
	if err == nil {
		err = n.files.TakeFile(ctx, t)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, federation.ErrBehind) && !errors.Is(err, federation.ErrEdited) {
		return fmt.Errorf("its disk is empty, and it could not take its shard's federation file: %w", err)
	}
	return nil
}
