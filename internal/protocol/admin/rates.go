package admin

import "time"

// The most that is taken to be used up in a second, on average over a time whose log has been lost.
// A restore, and a home that accepts a loss, skip that many numbers.
const (
	// By one subscriber. A phone uses about one epoch in 400 s.
	SQNsPerSecond     = 100 * 32 // 100 authentications
	EpochsPerSecond   = 20
	VersionsPerSecond = 20

	// By one home shard.
	SessionsPerSecond = 4000
	RecordsPerSecond  = 100_000
)

// A home that accepts a loss skips its numbers for the time since its last entry, and a restore's margins must lie above what it can have skipped.
const (
	// LossSlack is added to the lost time, for wall clocks that disagree.
	LossSlack = 30 * time.Minute
	// LongestLoss keeps a wall clock that is far ahead from using up the numbers.
	LongestLoss = 30 * 24 * time.Hour
)
