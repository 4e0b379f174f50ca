package model

// CoveragePlan is the moves of a core that have not closed, in order of closing.
type CoveragePlan struct {
	Moves []PlannedMove `json:"moves"`
}

// PlannedMove is a move that a core has been told of.
type PlannedMove struct {
	Move
	Partial bool `json:"partial,omitempty" doc:"Some of the core's shards lack it; announce or withdraw it again"`
}
