package host

import (
	"time"

	"baton/internal/base/mono"
)

// A call's silence ends with its first frame, which is among the oldest of a successor's backlog. So a full successor carries about one
// frame of each call up, then one down, and only then sheds the rest. Its turns are short meanwhile, so that one is sent while the next is made.
// Uplink goes first, since a call between two of the edge's UEs needs that and then a round trip to its anchor.

// firstFramesFor bounds each direction, since some calls have no frame in it.
const firstFramesFor = 40 * time.Millisecond

// direction is that of some packets.
type direction uint8

const (
	bothWays direction = iota
	uplink
	downlink
)

// firstFrames is how far a successor has got with those. The zero value owes none.
type firstFrames struct {
	owed  direction // the next turn reads only that socket
	calls uint64
	since mono.Time
}

// note follows a turn's packets. It takes how many the edge has carried in the direction that is owed, and whether more wait there.
func (f *firstFrames) note(now mono.Time, carried uint64, moreWait bool) {
	if moreWait && carried < f.calls && now.Sub(f.since) < firstFramesFor {
		return
	}
	if f.since = now; f.owed == uplink {
		f.owed = downlink
	} else {
		f.owed = bothWays
	}
}

func (l *loop) noteFirstFrames(now mono.Time) {
	switch f := &l.pressure.first; f.owed {
	case uplink:
		carried, _ := l.edge.Carried()
		f.note(now, carried, l.n3Waits())
	case downlink:
		_, carried := l.edge.Carried()
		f.note(now, carried, len(l.fromCore.unread) > 0 || l.fromCore.wasFull)
	case bothWays:
	}
}
