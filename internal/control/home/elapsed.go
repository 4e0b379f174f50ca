package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
)

// A home's long waits are counted in its log, and not on its leader's clock. So an election puts them off by one step at most.

const elapsedStep = 5 * time.Second

// longestSilence is how long a home with nothing to time may log nothing. SkipSessions goes by its last entry, and a restore's margin must cover that.
const longestSilence = 10 * time.Minute

// Elapsed records that a leader has seen at least elapsedStep pass.
type Elapsed struct{}

// Code implements wire.Coder.
func (*Elapsed) Code(*wire.Codec) {}

// Elapsed applies the command.
func (s *State) Elapsed() {
	for _, h := range s.Feeds.holders {
		if h.isLatelyAway() {
			h.away += elapsedStep
		}
	}
	s.elapsed += elapsedStep
	if s.elapsed >= time.Minute {
		s.elapsed = 0
		s.Minute()
	}
}

// Minutes returns how many the log has counted.
func (s *State) Minutes() uint64 { return s.minute }

// isLongAway reports whether a core has lost its sessions. Its first step may have begun before its lease ended.
func (h *holder) isLongAway() bool { return h.away > reclaimAfter }

func (h *holder) isLatelyAway() bool { return h.expired && !h.isLongAway() }

func (l *Leader) logElapsed(now mono.Time) {
	st, since := l.state, now.Sub(l.elapsedAt)
	switch {
	case since < elapsedStep:
		return
	case st.sessions.parked+len(st.Holds.list) > 0 || slices.ContainsFunc(st.Feeds.holders, (*holder).isLatelyAway):
		l.post.Propose(&Elapsed{}, false)
	case since < time.Minute || len(st.sessions.parkings)+st.tabs.Len() == 0 && (since < longestSilence || !st.AtLevel(level.V4)):
		return
	default: // tabs are kept for days, so an idle home need not write as often
		l.post.Propose(&Minute{}, false)
	}
	l.elapsedAt = now
}
