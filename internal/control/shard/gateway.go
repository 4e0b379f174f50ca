package shard

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// gatewayMaySay reports whether a message is one that a gateway has for a home.
func gatewayMaySay(message wire.Coder) bool {
	switch message.(type) {
	case *peer.Delivered, *peer.Polled, *peer.Calls, *peer.GoesBy:
		return true
	}
	return false
}

// acknowledgeDelivered tells a gateway that its batch is in the log, and reports whether it is. Any replica can.
func (s *Shard) acknowledgeDelivered(gateway session.NodeID, d *peer.Delivered) bool {
	logged := d.Number < s.machine.home.Batches(gateway, d.Boot)
	if logged {
		s.post.ToNode(gateway, &peer.Logged{Boot: d.Boot, Number: d.Number})
	}
	return logged
}

func (s *Shard) applyDelivered(d *home.Delivered) {
	s.machine.home.Deliver(d)
	if s.lead != nil {
		s.acknowledgeDelivered(d.Gateway, &d.Delivered)
	}
}

// gatewayFiles holds each gateway node's last word of its federation file. It is not replicated.
type gatewayFiles map[session.NodeID]gatewayFile

type gatewayFile struct {
	at       mono.Time
	revision uint64
}

// gatewayFileAge is how old that word may be, from a gateway that still runs.
const gatewayFileAge = 3 * time.Second

func (files gatewayFiles) describe(now mono.Time, st *admin.NodeStatus) {
	for _, gateway := range slices.Sorted(maps.Keys(files)) {
		if now.Sub(files[gateway].at) <= gatewayFileAge {
			st.GatewayFiles = append(st.GatewayFiles, admin.GatewayFile{Gateway: gateway, Revision: files[gateway].revision})
		}
	}
}
