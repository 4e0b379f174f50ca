package fanout

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitsDoNotAddUpAndAnswersKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits, began := []time.Duration{3 * time.Second, time.Second, 2 * time.Second}, time.Now()
		answers, failures := Try(waits, func(wait time.Duration) (time.Duration, error) {
			time.Sleep(wait)
			if wait == time.Second {
				return wait, io.EOF
			}
			return wait, nil
		})
		if !slices.Equal(answers, waits) || !slices.Equal(failures, []error{nil, io.EOF, nil}) || time.Since(began) != waits[0] {
			t.Errorf("%v and %v, after %v", answers, failures, time.Since(began))
		}
	})
}
