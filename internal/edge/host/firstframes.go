package host

import (
	"time"

	"baton/internal/base/mono"
)

// A call's silence ends with its first frame, which is among the oldest of a successor's backlog. So until about one frame of each call
// has gone each way, turns are short, and one is sent while the next is made. The rest of the backlog is shed after that.
// Uplink goes first, since a call between two of the edge's UEs needs that and then a round trip to its anchor.
const uplinkFirstFor, firstFramesFor = 25 * time.Millisecond, 100 * time.Millisecond

// firstFrames is how far a successor has got with those. The zero value owes none.
type firstFrames struct {
	calls       uint64
	began       mono.Time
	uplinkFirst bool // the next turn reads only N3
	owed        bool
}

func beginFirstFrames(now mono.Time, calls int) firstFrames {
	return firstFrames{calls: uint64(calls), began: now, uplinkFirst: true, owed: true}
}

// note follows a turn's packets, with how many the edge has carried in all, and whether more wait on N3.
func (f *firstFrames) note(now mono.Time, uplink, downlink uint64, n3Waits bool) {
	took := now.Sub(f.began)
	f.uplinkFirst = f.uplinkFirst && n3Waits && uplink < f.calls && took < uplinkFirstFor
	f.owed = f.owed && min(uplink, downlink) < f.calls && took < firstFramesFor
}
