package node

import (
	"baton/internal/control/shard"
	"baton/internal/history/eventstore"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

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
	return n.history
}
