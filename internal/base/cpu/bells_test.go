package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Each round rings some of the bells and waits for their answers, so a lost Ring stops it.
func TestJustTheBellsThatAreRungWake(t *testing.T) {
	const rounds, sleepers = 3000, 5
	var (
		b     Bells
		woken [1 + sleepers]int
		left  atomic.Int32
		all   sync.WaitGroup
	)
	for bell := 1; bell <= sleepers; bell++ {
		all.Go(func() {
			for round := range rounds / sleepers * (sleepers + 1 - bell) {
				b.Linger(bell, time.Duration(round%3)*10*time.Microsecond)
				b.Wait(bell)
				if woken[bell]++; left.Add(-1) == 0 {
					b.Ring(0, 1)
				}
			}
		})
	}
	var want [1 + sleepers]int
	for round := range rounds {
		count := 1 + round%sleepers
		left.Store(int32(count))
		b.Ring(1, count)
		if round%500 == 0 {
			runtime.GC()
		}
		b.Wait(0)
		for bell := range count {
			want[1+bell]++
		}
		if woken != want {
			t.Fatalf("after round %d they have woken %v times, not %v", round, woken, want)
		}
	}
	all.Wait()
}
