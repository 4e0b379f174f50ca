package admin

import (
	"encoding/gob"

	"baton/internal/model/session"
)

// FindCallers asks a ground shard which edges have some UEs, from level 6.
type FindCallers struct{ Of []CallerName }

// CallerName names a UE by its session, or else by an address that the shard anchors.
type CallerName struct {
	Session session.ID
	Address session.Address
}

// CallersFound answers FindCallers.
type CallersFound struct{ Of []CallerFound }

// CallerFound has no Session if the UE has none, or is no edge's.
type CallerFound struct {
	Session  session.ID
	Referral session.ShardID // to ask about that session, unless it is zero
	// At has its owner first, and then the cores that it may be moving to. It is empty while the session is parked.
	At []EdgeOfCore
}

// EdgeOfCore is an edge that has been given an epoch of a session, and the shard that serves that epoch.
type EdgeOfCore struct {
	Shard session.ShardID
	Edge  session.NodeID
}

func (FindCallers) answer() (a CallersFound) { return a }

func init() {
	gob.Register(FindCallers{})
	gob.Register(CallersFound{})
}
