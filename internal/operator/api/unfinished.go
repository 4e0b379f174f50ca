package api

import (
	"fmt"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// warnOfUnfinishedMoves adds a warning to each shard that the file in force has giving away subscribers or addresses.
// Only `baton apply` takes a move's steps, and no node can tell whether that still runs.
func warnOfUnfinishedMoves(t *federation.Topology, leaders map[session.ShardID]*admin.NodeStatus) {
	warn := func(giver session.ShardID, what string) {
		w := admin.Warning{Code: admin.MoveUnfinished, Text: fmt.Sprintf("a move of its %s is unfinished; unless `baton apply` is running, run it again", what)}
		if leader := leaders[giver]; leader != nil && !slices.Contains(leader.Warnings, w) {
			leader.Warnings = append(leader.Warnings, w)
		}
	}
	for _, r := range t.UnfinishedRehomings() {
		warn(r.From.ID(), "subscribers")
	}
	for _, m := range t.UnfinishedAnchorMoves() {
		warn(m.From, "addresses")
	}
}
