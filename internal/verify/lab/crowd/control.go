// Package crowd is the lab's load: one process that plays some of a scenario's
// phones and their far ends, so that both ends of a call are on one clock, and
// records what they see. The runner drives it with JSON lines.
package crowd

import (
	"time"

	"baton/internal/base/mono"
)

// Verb says what a Command asks for.
type Verb string

// The verbs, in the order in which a runner uses them.
const (
	// Attach attaches the phones that start attached, as fast as the cores allow.
	Attach Verb = "attach"
	// Dial starts the calls, the data and the usage records.
	Dial Verb = "dial"
	// Start says that the scenario's clock reads zero At. The crowd then plays
	// its coverage, attaches and detaches, and stops its traffic after run_for.
	// Its phones go on listening, and repeating their unsaved records.
	Start Verb = "start"
	// Finish completes the record and ends the process.
	Finish Verb = "finish"
)

// Command is one line of a crowd's standard input. If the input ends before Finish, the crowd fails.
type Command struct {
	Do Verb      `json:"do"`
	At mono.Time `json:"at,omitempty"`
}

// Progress is one line of a crowd's standard output. The first says that it is
// ready for commands. Others follow every 100 ms, and every 2 ms while Storms change.
type Progress struct {
	ToAttach int `json:"to_attach"` // phones that start attached
	Attached int `json:"attached"`  // phones that have a session now, silent ones included
	Calls    int `json:"calls"`     // dialled and not hung up
	CallsUp  int `json:"calls_up"`  // of those, heard in both directions

	Handovers   int    `json:"handovers"`    // completed so far
	Moving      int    `json:"moving"`       // phones between two cores now, and standard UEs that have yet to answer a probe
	Submitted   uint64 `json:"submitted"`    // usage records
	Saved       uint64 `json:"saved"`        // of those, acknowledged
	Unsaved     int    `json:"unsaved"`      // records that phones with a session are still repeating, and texts that are still to come
	FramesSent  uint64 `json:"frames_sent"`  // voice, both directions
	FramesHeard uint64 `json:"frames_heard"` // of those
	// DeliveredBytes is all that arrived at either end, without copies, as the cores should meter it.
	DeliveredBytes uint64 `json:"delivered_bytes"`
	Refusal        string `json:"refusal,omitempty"` // the last that a phone was given

	GatewayCPU time.Duration `json:"gateway_cpu_ns"` // the processor time of the gateway's loop

	Dialled bool `json:"dialled"` // Dial has been done, so Calls is meaningful
	Stopped bool `json:"stopped"` // run_for is over

	Storms []Storm `json:"storms,omitempty"` // those that changed since the last line
}

// Storm is this crowd's part in one of scenario.Plan.Storms.
type Storm struct {
	Index int `json:"index"`
	Due   int `json:"due"`  // live phones that were on the old core when the window opened
	Left  int `json:"left"` // of those, the ones that have stopped using it
}
