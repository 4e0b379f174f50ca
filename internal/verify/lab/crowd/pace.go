package crowd

import (
	"time"

	"baton/internal/base/mono"
)

// A turn costs a crowd as much as a hundred frames, mostly for one datagram to each node that it talks to.
// A slower pace costs less, but adds to every delay that the crowd measures. So only a busy crowd has one.
const (
	quickPace, busyPace = time.Millisecond, 2 * time.Millisecond
	// wakeSlack is how late a turn may begin on an idle machine.
	wakeSlack   = 500 * time.Microsecond
	busyStreams = 2000
	// This many phones' data and records are about as much work as one stream of voice.
	phonesPerStream = 25
)

// paceFor returns the time between the turns of a crowd. Nodes that are told to turn slowly are short of processors, and so is it.
func paceFor(streams, phones int, nodesTurn time.Duration) time.Duration {
	pace := quickPace
	if streams+phones/phonesPerStream >= busyStreams {
		pace = busyPace
	}
	return max(pace, nodesTurn-quickPace/2)
}

// beat is when a crowd's turns fall. It is steady, so each frame of a stream waits as long
// as the one before, and the pace adds no jitter to sending. Each crowd has its own offset.
type beat struct{ pace, offset time.Duration }

func (b beat) after(now mono.Time) mono.Time {
	return now.Add(b.pace - (time.Duration(now)+b.offset)%b.pace)
}
