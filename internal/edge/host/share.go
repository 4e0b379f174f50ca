package host

import (
	"time"

	"baton/internal/base/mono"
)

// Packets come first, so a loop that they all but fill would leave a setting satellite's UEs behind. Such a loop gives up its calls'
// second legs to its own core, which are a quarter of their cost, for as long as signalling waits.
const (
	shareOver          = 200 * time.Millisecond
	mostPacketsPercent = 75
)

// share measures how much of the loop's time packets take while signalling waits.
type share struct {
	since   mono.Time
	packets time.Duration
}

// crowdsOut takes a turn whose packets lasted from began to ended, and reports whether they have taken too much for shareOver.
func (s *share) crowdsOut(began, ended mono.Time, signallingWaits bool) bool {
	if signallingWaits {
		s.packets += min(ended.Sub(began), shareOver/4) // one pause of the process is no overload
	}
	over := ended.Sub(s.since)
	if over < shareOver {
		return false
	}
	tooMuch := s.packets > over/100*mostPacketsPercent
	*s = share{since: ended}
	return tooMuch
}
