package admin

import (
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// These requests are of a home's register of addresses, and came with level 4. Package assignment codes the records.

// FindAssignments asks for all the records of an address.
type FindAssignments struct{ Address session.Address }

// FindEmergencies asks for the latest uses of the emergency service in a span, by one subscriber unless IMSI is empty.
type FindEmergencies struct {
	FromUnixMs, UntilUnixMs int64
	IMSI                    session.IMSI
	Limit                   int
}

// ReadAssignments asks for the records from a page of a lane on, for a backup.
type ReadAssignments struct {
	Lane int    `json:"lane"`
	Page uint64 `json:"page"`
}

// AssignmentPage answers all three.
type AssignmentPage struct {
	Records []byte           `json:"records"`
	Next    *ReadAssignments `json:"next,omitempty"`
}

// LoadAssignments gives a closed shard records from a backup. A record that comes twice does no harm.
type LoadAssignments struct {
	Records []byte `json:"records,omitempty"`
}

func (FindAssignments) answer() (a AssignmentPage) { return a }
func (FindEmergencies) answer() (a AssignmentPage) { return a }
func (ReadAssignments) answer() (a AssignmentPage) { return a }
func (LoadAssignments) answer() (a Done)           { return a }

func init() {
	for _, v := range []any{FindAssignments{}, ReadAssignments{}, AssignmentPage{}, LoadAssignments{}, FindEmergencies{}} {
		gob.Register(v)
	}
}

// Code implements wire.Coder.
func (r *LoadAssignments) Code(c *wire.Codec) { c.Bytes(&r.Records) }
