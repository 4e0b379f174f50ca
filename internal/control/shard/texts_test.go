package shard

import (
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// tellCounter counts what a shard has its phones told.
type tellCounter struct {
	Edge
	told int
}

func (c *tellCounter) Tell(session.ID, wire.Coder) { c.told++ }

// Bug 1425.
func TestACorePassesOnNoDeliveryThatHasWaitedOutAPause(t *testing.T) {
	home := small.Homes[0].Node(0)
	for waited, want := range map[time.Duration]int{100 * time.Millisecond: 1, 2 * time.Second: 0} {
		l := newLone(t, home)
		phones := &tellCounter{Edge: l.cfg.Edge}
		l.cfg.Edge = phones
		l.ReceiveSince(l.now.Add(-waited), home, messages.Append([]byte{formatShard}, &text.Envelope{Body: &text.Deliver{}}))
		if phones.told != want {
			t.Errorf("after %v it passes on %d", waited, phones.told)
		}
	}
}
