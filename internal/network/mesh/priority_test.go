package mesh

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// fallBehind has frames flow both ways, and one node's ordinary queue grow to that length.
func fallBehind(n *network, a, b *node, queue time.Duration) {
	b.hasPriority = true
	n.every(2*ms, func() {
		a.frame(b.id, make([]byte, 100))
		b.frame(a.id, make([]byte, 100))
	})
	n.run(time.Second)
	for b.behind < queue {
		b.behind += ms
		n.run(2 * ms)
	}
}

// The longest queue outlasts the age at which a report proves nothing.
func TestMessagesPassTheFramesThatWaitForAPeer(t *testing.T) {
	t.Parallel()
	for _, queue := range []time.Duration{200 * ms, 900 * ms, maxRoundTrip + time.Second} {
		for lane := range lanes {
			t.Run(fmt.Sprint(queue, ", lane ", lane), func(t *testing.T) {
				n, a, b := pair(t, 1)
				fallBehind(n, a, b, queue)
				var sentAt []mono.Time
				var longest time.Duration
				got := 0
				b.onMessage = func(session.NodeID, []byte) {
					longest, got = max(longest, n.now.Sub(sentAt[got])), got+1
				}
				for range 100 {
					sentAt = append(sentAt, n.now)
					a.send(b, lane, make([]byte, 3000))
					n.run(50 * ms)
				}
				n.run(100 * ms)
				if got != len(sentAt) || longest > 2*n.feeder {
					t.Errorf("%d of %d messages came, after up to %v", got, len(sentAt), longest)
				}
			})
		}
	}
}

// Bug 3140.
func TestANodeThatStartsBehindHasItsKeysWithinARoundTrip(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)

	b.hasPriority, b.behind = true, 200*ms
	got := false
	a.onMessage = func(session.NodeID, []byte) { got = true }
	b.send(a, Urgent, []byte{1})
	if n.run(4 * n.feeder); !got {
		t.Error("its message has not come")
	}
}

func TestFramesThatMessagesHaveOvertakenAreNotReportedLost(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	n.every(7*ms, func() { a.send(b, Urgent, []byte{1}) })
	fallBehind(n, a, b, 500*ms)
	n.run(2 * time.Second)
	direct := a.peer(b.id).table.direct()
	if direct.loss.missedAt != 0 {
		t.Errorf("%.0f of %.0f datagrams seem lost", direct.loss.lost, direct.loss.all)
	}
	if age := n.now.Sub(a.Confirmations(b.id).Latest); age < b.behind {
		t.Errorf("the messages hide its queue: it has confirmed what left %v ago", age)
	}
}
