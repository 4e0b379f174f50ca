package host

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

func TestATurnTakesOneFrameOfEachCallFromTheBacklogOfAStall(t *testing.T) {
	const ms = time.Millisecond
	for backlog, want := range map[time.Duration]time.Duration{12 * ms: 12 * ms, 22 * ms: 22 * ms, 60 * ms: 21 * ms, 500 * ms: 300 * ms} {
		began := mono.Time(time.Hour)
		v, taken := visit{began: began}, time.Duration(0)
		for now, more := began, true; more && taken < backlog; taken += ms { // each millisecond's datagrams take a tenth of one
			until := v.until(new(pressure), now, []udp.Datagram{{Waited: backlog - taken + now.Sub(began)}})
			now = now.Add(ms / 10)
			more = now < until
		}
		if taken < want || taken > want+ms {
			t.Errorf("of %v it takes %v", backlog, taken)
		}
	}
}
