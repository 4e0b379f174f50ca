package model

import (
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// GatewayState is what the anchors know of a gateway node.
type GatewayState string

// The states of a gateway node.
const (
	GatewayUp        GatewayState = "up"         // every anchor that knows of it hears it
	GatewayPartly    GatewayState = "partly up"  // only some do
	GatewayDown      GatewayState = "down"       // none does
	GatewayNotJoined GatewayState = "not joined" // none has heard it since it started itself
)

// GatewayStatus is a gateway node, as the ground shards' leaders hear it.
type GatewayStatus struct {
	Name    string       `json:"name"`
	Site    string       `json:"site,omitempty"`
	State   GatewayState `json:"state" doc:"up, partly up, down or not joined"`
	Talking uint32       `json:"talking" doc:"Phones whose voice it took in the last second"`
}

func gatewayStatus(t *federation.Topology, id session.NodeID, shards []ShardStatus) GatewayStatus {
	g := GatewayStatus{Name: t.NodeName(id), Site: t.SiteName(t.Site(id)), State: GatewayNotJoined}
	var heard, missed bool
	for _, shard := range shards {
		if shard.Leader == nil {
			continue
		}
		for _, node := range shard.Leader.Gateways {
			if node.Gateway == id {
				heard, missed = heard || node.Up, missed || node.Joined && !node.Up
			}
		}
		for _, calls := range shard.Leader.Calls {
			if calls.Gateway == id && calls.Age < admin.CallsFreshFor {
				g.Talking = calls.Talking
			}
		}
	}
	switch {
	case heard && missed:
		g.State = GatewayPartly
	case heard:
		g.State = GatewayUp
	case missed:
		g.State, g.Talking = GatewayDown, 0
	}
	return g
}
