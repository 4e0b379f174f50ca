package shard

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// gatewayMaySay reports whether a message is one that a gateway has for a home.
func gatewayMaySay(message wire.Coder) bool {
	switch message.(type) {
	case *peer.Receipts, *peer.LateReceipts, *peer.SiblingReceipts, *peer.Calls, *peer.GoesBy, *peer.Reckoned:
		return true
	}
	return false
}

// receipts logs a gateway's counts.
type receipts struct{ peer.Receipts }

// lateReceipts logs those that have waited.
type lateReceipts struct{ peer.LateReceipts }

// siblingReceipts logs those that a sibling has handed in.
type siblingReceipts struct{ peer.SiblingReceipts }

// answerReceipts tells a gateway node that its batch has been applied.
func (s *Shard) answerReceipts(c *peer.Receipts) {
	if s.lead != nil && s.cfg.Topology.Node(c.Latest.Gateway()) != nil {
		s.post.ToNode(c.Latest.Gateway(), &peer.Logged{Number: c.Number})
	}
}

// gatewayFiles holds each gateway node's last word of its federation file. It is not replicated.
type gatewayFiles map[session.NodeID]gatewayFile

type gatewayFile struct {
	at mono.Time
	peer.GoesBy
}

// gatewayFileAge is how old that word may be, from a gateway that still runs.
const gatewayFileAge = 3 * time.Second

func (files gatewayFiles) describe(now mono.Time, st *admin.NodeStatus) {
	for _, gateway := range slices.Sorted(maps.Keys(files)) {
		if f := files[gateway]; now.Sub(f.at) <= gatewayFileAge {
			st.GatewayFiles = append(st.GatewayFiles, admin.GatewayFile{Gateway: gateway, Revision: f.Revision, Lacks: f.Lacks, Release: f.Release})
		}
	}
}
