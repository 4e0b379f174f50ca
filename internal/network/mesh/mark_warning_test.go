package mesh

import (
	"testing"
	"time"

	"baton/internal/base/udp"
)

func TestTheWarningOfADroppedMarkLastsAsLongAsTheFaultThoughNobodyTalks(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 3)
	a, b, talking := n.node(n.planes[0], 0), n.node(n.grounds[0], 0), true
	drop := func(marks ...udp.Mark) { n.degrade(n.planes, n.grounds, func(k *simLink) { k.dropsMarks = marks }) }
	drop(udp.MarkVoice)
	a.warm(n.grounds[0])
	n.every(100*ms, func() { a.send(b, Urgent, []byte("lease")) })
	n.every(20*ms, func() {
		if talking {
			clear(a.Frame(n.now, b.id, 0, 80))
			a.wakeAt(n.now)
		}
	})
	n.run(8 * time.Second)
	talking = false
	for range 30 {
		n.run(time.Second)
		if said, _ := a.DroppedMark(n.now); said != "EF" {
			t.Fatalf("it says that %q is dropped", said)
		}
	}
	drop()
	n.run(8 * time.Second)
	if said, _ := a.DroppedMark(n.now); said != "" {
		t.Errorf("afterwards it says that %q is dropped", said)
	}
}
