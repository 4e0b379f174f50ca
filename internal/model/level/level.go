// Package level numbers the formats and rules that a federation goes by, so that two releases can run side by side.
//
// A level gates what is sent and written, never what is understood. A release speaks its own level and the one
// before. A federation stays at the earlier one, where the previous release can be put back, until
// `baton upgrade finalise` has found every node and gateway upgraded and has raised the level in the federation file.
// Each shard's leader then logs the level, and replicas change their rules at that entry. A level never falls.
package level

// Level is also the format of the log entries and snapshots that are written at it.
type Level uint8

// The levels that this build speaks.
const (
	V3 Level = 3 // that of a federation file which states none
	V4 Level = 4
	V5 Level = 5
	V6 Level = 6
	V7 Level = 7

	Oldest   = V3 // every shard's log starts here, and its first leader raises it
	Previous = V6 // the newest that the last release speaks
	Newest   = V7

	// OfPhones is the last level that changed what a native phone does. Its file states no higher one,
	// since a phone refuses a file whose level it does not speak.
	OfPhones = V4
)

// Logged is the level of the log entry that a state machine is applying. Its zero value is the newest level.
type Logged struct{ belowNewest Level }

// At returns a Logged at that level.
func At(l Level) Logged { return Logged{Newest - l} }

// Level returns the level.
func (g Logged) Level() Level { return Newest - g.belowNewest }

// Has reports whether the rules that came with a level are in force.
func (g Logged) Has(l Level) bool { return g.Level() >= l }
