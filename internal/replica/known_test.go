package replica_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
)

func TestTheThirdStandsInWithinFiveSeconds(t *testing.T) {
	w, leader, _ := paired(t, 2, (*node).cutOff)
	leader.kill()
	w.isolate(2, false)
	var wrong error
	if took := w.within(t, time.Minute, "go on with the third", w.committing()); took > 5*time.Second {
		wrong = fmt.Errorf("two of three ran, and committed nothing for %v", took)
	}
	known.Bug(t, 192, wrong)
}
