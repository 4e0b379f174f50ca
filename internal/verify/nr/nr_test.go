package nr

import (
	"slices"
	"testing"
	"time"
)

func TestALoopKeepsTheOrderOfEqualDelays(t *testing.T) {
	const n = 2000
	l, done := NewLoop(), make(chan struct{})
	defer l.Stop()
	var ran []int
	l.Do(func() {
		for i := range n {
			l.After(time.Millisecond, func() {
				ran = append(ran, i)
				if len(ran) == n {
					close(done)
				}
			})
		}
	})
	<-done
	if !slices.IsSorted(ran) {
		t.Error("they ran out of order")
	}
}
