package edge

import (
	"time"

	"baton/internal/base/mono"
)

// paceBurst is how far paced work may catch up at once.
const paceBurst = longTurn

// pace spaces out work that can wait.
type pace struct{ nextAt mono.Time }

func (p *pace) allows(now mono.Time) bool { return p.nextAt <= now }

// take follows one piece of work, of which there may be one in every so long.
func (p *pace) take(now mono.Time, every time.Duration) {
	p.nextAt = max(p.nextAt, now.Add(-paceBurst)).Add(every)
}

// Behind says that the host has left input for its next turn. Until then the edge admits one registration at most, and it holds back SMS.
// For a while it also staggers handovers.
func (e *Edge) Behind(now mono.Time) {
	e.entrance.nextAt = max(e.entrance.nextAt, now)
	e.smsf.deliveries.holdBack(now)
	e.stagger.until = now.Add(behindLasts)
}

// Waited returns for how long the oldest timer or message from another edge has. It leaves out UEs that wake, which can wait.
func (e *Edge) Waited(now mono.Time) time.Duration {
	longest := max(now.Sub(min(e.timers.next(), now)), e.proxy.Waited(now))
	for _, l := range e.ledLanes() {
		longest = max(longest, l.Waited(now))
	}
	return longest
}
