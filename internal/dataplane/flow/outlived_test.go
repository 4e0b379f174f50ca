package flow

import (
	"errors"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
)

func TestAnEarlierSessionStaysFencedWhileTheLaterOneIsQuiet(t *testing.T) {
	const takenAt = mono.Time(time.Hour)
	later, earlier := Inbound{Origin: 10, Epoch: 5, TakenAt: takenAt}, &frame.Origin{ID: 9, Epoch: 4}
	var wrong error
	if !later.Fences(takenAt.Add(6*time.Second), earlier) {
		wrong = errors.New("a packet of the earlier session is taken 6 s after the later one's last")
	}
	known.Bug(t, 217, wrong)
}
