package node

import (
	"context"
	"slices"
	"time"

	"baton/internal/control/shard"
	"baton/internal/history/event"
	"baton/internal/history/eventstore"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// A node looks for gaps in its histories every backfillEvery. While it cannot fill them it tries again after backfillRetry, and ever later up to backfillSlowRetry.
const (
	backfillEvery     = time.Minute
	backfillRetry     = 50 * time.Millisecond
	backfillSlowRetry = time.Second
)

// peersHeardWithin is how soon after its start a node hears the peers that are up.
const peersHeardWithin = 3 * time.Second

// openHistory returns nil if the node keeps no subscribers' histories.
func (n *Node) openHistory(o *Options) shard.History {
	if o.HistoryBytes == 0 || !o.Topology.Is(n.self.Core(), federation.Ground) {
		return nil
	}
	n.history = eventstore.Open(eventstore.Config{
		FS: o.FS, Dir: o.FS.PathJoin(o.DataDir, eventstore.DirName), MaxBytes: o.HistoryBytes, Log: o.Log,
		Keys:   append([][32]byte{o.Credentials.StorageKey}, o.Credentials.FormerStorageKeys...),
		Failed: func(err error) { n.Warn(admin.HistoryStopped, err) },
	})
	n.disk.BeforeSnapshot(n.history.Checkpoint)
	n.backfillSince = time.Now()
	n.backfill = eventstore.NewBackfill(n.history, n.self.Replica(), o.Topology.Replicas(n.self.Shard()),
		func(ctx context.Context, replica int, q event.Copy) (any, error) {
			return n.CallNode(ctx, n.self.Shard().Node(replica), q)
		})
	return servedHistory{n.history, n}
}

// servedHistory is a node's store as a shard.History.
type servedHistory struct {
	*eventstore.Store
	node *Node
}

func (h servedHistory) Backfill() event.Backfill {
	return event.Backfill{CopiesHistories: h.node.Status().CopiesHistories}
}

func (n *Node) backfills() bool { return n.backfill != nil }

// copiesHistories reports whether a peer that may be up has histories that the node has yet to copy.
// A peer's silence says that it is down only to a node that is sound itself, and has had time to hear it.
func (n *Node) copiesHistories(st *admin.NodeStatus) bool {
	if !n.backfills() {
		return false
	}
	mayBeUp := st.ReplicasUp
	if time.Since(n.backfillSince) < peersHeardWithin || st.Unsound(n.self.Replica()) != nil {
		mayBeUp = slices.Repeat([]bool{true}, federation.MaxReplicas)
	}
	return n.backfill.Copying(mayBeUp)
}

// runBackfill copies the histories that the node lacks from its peers, until it stops.
func (n *Node) runBackfill() {
	for wait, retry := backfillRetry, backfillRetry; ; {
		select {
		case <-n.stopped:
			return
		case <-time.After(wait):
		}
		wait, retry = retry, min(retry*5/4, backfillSlowRetry)
		if n.backfills() && n.stepBackfill() {
			wait = backfillEvery
		}
	}
}

func (n *Node) stepBackfill() (done bool) {
	st := n.Status()
	if st.Node != n.self || st.Unsound(n.self.Replica()) != nil { // a stopped node's status is empty
		return false
	}
	done, err := n.backfill.Step(context.Background(), st.UnixMs, st.ReplicasUp)
	if err != nil { // a failed store and a silent peer have warnings of their own
		n.warnings.log.Debug("the copying of histories will start again", "error", err)
	}
	return done
}
