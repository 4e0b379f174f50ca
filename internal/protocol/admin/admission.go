package admin

// MoveWillNotFit is the code of a leader's warning that the coverage plan is about to bring its shard more calls than it has room for.
const MoveWillNotFit = "move_will_not_fit"

// Admission is a serving shard's calls against its budget.
type Admission struct {
	Calls    int `json:"calls"`
	Budget   int `json:"budget,omitempty"` // zero if it knows of no limit
	Expected int `json:"expected"`         // the most calls that the moves of the next five minutes will leave it with
}
