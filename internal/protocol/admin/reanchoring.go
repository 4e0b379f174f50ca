package admin

import "baton/internal/model/session"

// Reanchoring is a node's part in the present step of moving addresses between anchors.
type Reanchoring struct {
	Busy      bool            `json:"busy,omitempty" doc:"The home has routes left to open at a new anchor, or to close at an old one"`
	Unvisited int             `json:"unvisited,omitempty" doc:"Rows that it has yet to look at"`
	Awaits    session.ShardID `json:"awaits,omitempty" doc:"An anchor whose answer it needs"`

	Unreached       session.ShardID  `json:"unreached,omitempty" doc:"A new anchor that the node does not reach"`
	UnheardGateways []session.NodeID `json:"unheard_gateways,omitempty" doc:"The gateway nodes that it does not reach, if it is a new anchor"`
}
