package crowd

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// Bug 513.
func TestAFrameThatHasLostItsMarkIsDeliveredOnceAndNotHeard(t *testing.T) {
	now := mono.Time(time.Hour)
	ip := newStationery().write(&packet{note: note{seq: 1, due: now}, voice: true, size: voiceBytes})
	session.Packet(ip).Unmark()
	var arrived packet
	if !arrived.read(ip) {
		t.Fatal("it is taken for corrupt")
	}
	c := &Crowd{streams: make([]stream, 1)}
	first, second := c.countCopy(now, &arrived), c.countCopy(now, &arrived)
	if got := c.streams[0].counts; !first || second || got != (history.FrameCounts{Late: 1, Duplicated: 1}) {
		t.Errorf("its two copies are first: %v and %v, and are counted as %+v", first, second, got)
	}
}
