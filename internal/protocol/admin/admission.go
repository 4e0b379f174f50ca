package admin

// Admission is a serving shard's calls against its budget.
type Admission struct {
	Calls    int `json:"calls"`
	Budget   int `json:"budget,omitempty"` // zero if it knows of no limit
	Expected int `json:"expected"`         // the most calls that the moves of the next five minutes will leave it with
}
