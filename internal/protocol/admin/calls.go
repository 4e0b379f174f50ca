package admin

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// CallsFreshFor is how long a gateway's report, which comes each second, stands for the present.
const CallsFreshFor = 5 * time.Second

// GatewayCalls is the last that a ground node has heard from one gateway node.
type GatewayCalls struct {
	Gateway session.NodeID `json:"gateway"`
	Age     time.Duration  `json:"age_ns"`
	Counted peer.Voice     `json:"counted" doc:"Since this ground node started, over all the gateway's restarts"`
	peer.Calls
}
