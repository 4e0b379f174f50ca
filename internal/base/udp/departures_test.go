package udp

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestDeparturesSayHowLongADatagramWasHeldAndWhenTurnsLeftSteadily(t *testing.T) {
	at := func(ms int) mono.Time { return mono.Time(time.Hour).Add(time.Duration(ms) * time.Millisecond) }
	var d Departures
	for _, turn := range [][2]int{{0, 1}, {10, 11}, {20, 70}, {30, 70}, {80, 81}} {
		d.Note(at(turn[0]), at(turn[1]))
	}
	for queuedAt, want := range map[int]time.Duration{-5: 0, 10: 1, 18: 52, 21: 49, 79: 2, 81: 0} {
		if held := d.HeldFor(at(queuedAt)); held != want*time.Millisecond {
			t.Errorf("one from %d ms was held for %v", queuedAt, held)
		}
	}
	if since, until := d.Steady(); since != at(70) || until != at(81) {
		t.Errorf("turns have left steadily from %v to %v", since.Sub(at(0)), until.Sub(at(0)))
	}
}
