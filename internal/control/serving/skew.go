package serving

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A shard whose clock differs from a home's dates that home's usage by the home's. spec/skews.pml is the model.

// SetSkew records how far a home's agreed time is ahead of this shard's. With Agrees, the shard's own dates serve again.
type SetSkew struct {
	Home    session.ShardID
	AheadMs int64
	Agrees  bool
}

// Code implements wire.Coder.
func (m *SetSkew) Code(c *wire.Codec) {
	wire.Int(c, &m.Home)
	wire.Int(c, &m.AheadMs)
	c.Bool(&m.Agrees)
}

// skews has an entry for each home whose clock differs.
type skews struct {
	aheadMs      map[session.ShardID]int64
	agreedUnixMs int64 // of the log entry in hand
}

// BeginEntry gives the agreed time of the log entry that is about to be applied.
func (s *State) BeginEntry(agreedUnixMs int64) { s.skews.agreedUnixMs = agreedUnixMs }

// Skew returns what SetSkew has recorded of a home, if its clock differs.
func (s *State) Skew(home session.ShardID) (aheadMs int64, differs bool) {
	aheadMs, differs = s.skews.aheadMs[home]
	return aheadMs, differs
}

// DateFor returns the date of the log entry in hand by a home's clock, given that by this shard's.
func (s *State) DateFor(home session.ShardID, unixMs int64) int64 {
	if aheadMs, differs := s.Skew(home); differs {
		return s.skews.agreedUnixMs + aheadMs
	}
	return unixMs
}

func (k *skews) set(m *SetSkew) {
	if m.Agrees {
		delete(k.aheadMs, m.Home)
		return
	}
	if k.aheadMs == nil {
		k.aheadMs = map[session.ShardID]int64{}
	}
	k.aheadMs[m.Home] = m.AheadMs
}

func (k *skews) code(c *wire.Codec) {
	wire.Map(c, &k.aheadMs, func(aheadMs *int64, c *wire.Codec) { wire.Int(c, aheadMs) })
}
