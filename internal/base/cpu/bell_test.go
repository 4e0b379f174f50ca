package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Two goroutines wake each other in turn, so one lost Ring stops both. Collections must get past their sleep.
func TestNoRingIsLost(t *testing.T) {
	const turns, patience = 4000, time.Minute
	var (
		bells [2]Bell
		turn  atomic.Int64
		both  sync.WaitGroup
	)
	giveUp := time.Now().Add(patience)
	for side := range int64(len(bells)) {
		both.Go(func() {
			for own := side; own < turns; own += 2 {
				for turn.Load() < own && time.Now().Before(giveUp) {
					bells[side].Wait(patience)
				}
				if own%500 == 0 {
					runtime.GC()
				}
				turn.Add(1)
				bells[1-side].Ring()
			}
		})
	}
	both.Wait()
	if !time.Now().Before(giveUp) {
		t.Error("a Wait lasted until its timeout")
	}
}

func TestAWaitLastsUntilItsTimeout(t *testing.T) {
	var b Bell
	b.Ring()
	waits := 0
	for until := time.Now().Add(30 * time.Millisecond); time.Now().Before(until); waits++ {
		b.Wait(time.Until(until))
	}
	if waits > 10 {
		t.Errorf("it took %d waits", waits)
	}
}
