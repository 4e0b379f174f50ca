package main

import (
	"fmt"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
)

// mostLines is the longest list that `baton status` prints whole, unless it is given --all.
const mostLines = 100

// keepExceptions takes what is in order out of the lists that are too long to read, and adds a note of each.
func keepExceptions(t *federation.Topology, status model.Status, troubles, notes []string) (model.Status, []string, []string) {
	if all := len(status.Shards); all > mostLines {
		var serving, subscribers int
		for _, leader := range status.Leaders() {
			serving += leader.Serving
			subscribers += leader.Subscribers
		}
		status.Shards = slices.DeleteFunc(slices.Clone(status.Shards), func(s model.ShardStatus) bool {
			return len(troublesOf(t, s)) == 0 && !s.Leader.Draining
		})
		notes = append(notes, fmt.Sprintf("the %d shards serve %s sessions and have %s subscribers; --all also lists the %d whose nodes are sound",
			all, count(serving), count(subscribers), all-len(status.Shards)))
	}
	if all := len(status.Gateways); all > mostLines {
		status.Gateways = slices.DeleteFunc(slices.Clone(status.Gateways), func(g model.GatewayStatus) bool { return g.State == model.GatewayUp })
		notes = append(notes, fmt.Sprintf("--all also lists the %d gateway nodes that are up", all-len(status.Gateways)))
	}
	if all := len(status.Edges); all > mostLines {
		status.Edges = slices.DeleteFunc(slices.Clone(status.Edges), func(e model.EdgeStatus) bool {
			return e.Report != nil && len(e.Troubles) == 0
		})
		notes = append(notes, fmt.Sprintf("--all also lists the %d edges that are up", all-len(status.Edges)))
	}
	if all := len(troubles); all > mostLines {
		troubles = troubles[:mostLines]
		notes = append(notes, fmt.Sprintf("--all lists %d more troubles", all-mostLines))
	}
	return status, troubles, notes
}
