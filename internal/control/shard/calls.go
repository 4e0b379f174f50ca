package shard

import (
	"maps"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// callReports holds each gateway node's last report on its calls. It is not replicated.
type callReports map[session.NodeID]callReport

type callReport struct {
	at mono.Time
	peer.Calls
}

func (r callReports) describe(now mono.Time, st *admin.NodeStatus) {
	for _, gateway := range slices.Sorted(maps.Keys(r)) {
		st.Calls = append(st.Calls, admin.GatewayCalls{Gateway: gateway, Age: now.Sub(r[gateway].at), Calls: r[gateway].Calls})
	}
}
