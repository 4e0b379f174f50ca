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
	at      mono.Time
	counted peer.Voice
	peer.Calls
}

// take adds what a report has that is new. Of the first, that is only what is recent: the rest was counted before this node started.
func (r callReports) take(now mono.Time, from session.NodeID, m *peer.Calls) {
	last, known := r[from]
	counted := m.Lately
	switch {
	case !known:
	case last.Life != m.Life:
		counted = last.counted.Plus(peer.Voice{}, m.Total)
	default:
		counted = last.counted.Plus(last.Total, m.Total)
	}
	r[from] = callReport{now, counted, *m}
}

func (r callReports) describe(now mono.Time, st *admin.NodeStatus) {
	for _, gateway := range slices.Sorted(maps.Keys(r)) {
		st.Calls = append(st.Calls, admin.GatewayCalls{Gateway: gateway, Age: now.Sub(r[gateway].at), Counted: r[gateway].counted, Calls: r[gateway].Calls})
	}
}
