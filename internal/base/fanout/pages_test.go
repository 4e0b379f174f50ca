package fanout

import (
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPagesComeOnceInOrderAndEvenOnesTogether(t *testing.T) {
	even := []uint64{0, 10, 20, 30, 40, 50, 60, 70, 80}
	for name, c := range map[string]struct {
		starts     []uint64
		delay      time.Duration
		roundTrips time.Duration
	}{
		"even":   {even, 30 * time.Millisecond, 4},
		"slow":   {even, time.Second, 9},
		"uneven": {[]uint64{0, 10, 20, 30, 37, 40, 50}, 30 * time.Millisecond, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			var taken []uint64
			began := time.Now()
			err := Pages(0, math.MaxUint32, func(position uint64) (int, error) {
				time.Sleep(c.delay)
				if page := slices.Index(c.starts, position); page >= 0 {
					return page, nil
				}
				return 0, errors.New("no page begins there")
			}, func(page int) (uint64, error) {
				taken = append(taken, c.starts[page])
				return c.starts[(page+1)%len(c.starts)], nil
			})
			if took := time.Since(began); err != nil || !slices.Equal(taken, c.starts) || took != c.roundTrips*c.delay {
				t.Errorf("%s: took the pages at %v in %v: %v", name, taken, took, err)
			}
		})
	}
}
