package shard

import (
	"fmt"

	"baton/internal/base/wire"
	"baton/internal/model/level"
)

// Every log entry and snapshot starts with its format, which also says whose rules it follows.
//
// Replicas replay a log from snapshots of different ages, and other shards have taken what its entries put in the
// streams. So an entry of an earlier format must do just what it did. While a machine applies those it follows the
// old rules, and its snapshots are what the earlier release would have written, byte for byte. The first entry of
// format 3 or later converts the state, at the same index on every replica.
//
// From format 3 on, the format is the shard's level: see level.go.
//
// A field that an earlier format lacks is coded under wire.Codec.Since. A stream's entries carry no format, and
// may wait in an outbox across an upgrade, so the coding of a kind never changes: add a kind instead.

// oldSnapshotFormat is the last before levels. The log entries of its time are of format 1.
const oldSnapshotFormat = 2

// rules says which rules a machine follows.
type rules uint8

const (
	noRulesYet rules = iota // it has applied nothing
	oldRules
	presentRules
)

// readFormat reads the format of a log entry or a snapshot, and has the machine follow the old rules or the present ones.
// It returns the level that the format belongs to.
func (m *machine) readFormat(c *wire.Codec, what string) (level.Level, error) {
	var format level.Level
	wire.Int(c, &format)
	c.SetFormat(uint8(format))
	switch {
	case format == 0 || format > level.Newest:
		return 0, fmt.Errorf("%s format %d is unknown; this build reads up to format %d", what, format, level.Newest)
	case format >= level.V3:
		m.takeUpPresentRules()
	case m.rules == presentRules:
		return 0, fmt.Errorf("a %s of format %d follows one of format %d", what, format, m.level)
	case m.rules == noRulesYet:
		m.followOldRules()
	}
	return max(format, level.V3), nil
}

func (m *machine) followOldRules() {
	m.rules = oldRules
	m.streams.FollowOldRules()
	m.serving.FollowOldRules()
	if m.home != nil {
		m.home.FollowOldRules()
		m.ledger.FollowOldRules()
	}
}

func (m *machine) takeUpPresentRules() {
	if m.rules == oldRules {
		m.streams.TakeUpPresentRules()
		m.serving.TakeUpPresentRules()
		if m.home != nil {
			m.home.TakeUpPresentRules()
			m.ledger.TakeUpPresentRules()
		}
	}
	m.rules = presentRules
}

func (m *machine) snapshotFormat() uint8 {
	if m.rules == oldRules {
		return oldSnapshotFormat
	}
	return uint8(m.level)
}
