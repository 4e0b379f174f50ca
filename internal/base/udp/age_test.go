package udp

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

// Bug 394. The process is paused for 8 s. The clock is set at 3 s, and perhaps again at 5 s. A datagram comes each second.
func TestNoStepOfTheWallClockMakesADatagramYounger(t *testing.T) {
	const start, lead, pause = mono.Time(time.Hour), 1_000_000 * time.Second, 8 * time.Second
	for _, steps := range [][2]time.Duration{{}, {-time.Minute}, {-2 * time.Second}, {2 * time.Second}, {time.Hour}, {time.Hour, -time.Hour}, {-time.Hour, -time.Hour}} {
		wall := func(since time.Duration) int64 {
			at := start.Add(since + lead)
			for i, step := range steps {
				if since >= time.Duration(3+2*i)*time.Second {
					at = at.Add(step)
				}
			}
			return int64(at)
		}
		var a ages
		a.read(start, wall(0))
		a.emptyBy = start
		a.read(start.Add(pause), wall(pause))
		for came := time.Second; came < pause; came += time.Second {
			got, want := a.waited(wall(came)), pause-came
			if exact := steps[1] == 0 && steps[0].Abs() != 2*time.Second; got < want || got > pause || exact && got != want {
				t.Errorf("with steps of %v, a datagram that has waited %v is said to have waited %v", steps, want, got)
			}
		}
		a.emptyBy = start.Add(pause)
		a.read(start.Add(2*pause), wall(2*pause))
		if got := a.waited(wall(2*pause - time.Second)); got != time.Second {
			t.Errorf("long after steps of %v, a second's wait is %v", steps, got)
		}
	}
}

func TestADatagramHasWaitedThoughTheWallClockIsSetBack(t *testing.T) {
	const pause = 50 * time.Millisecond
	a, b := loopback(t), loopback(t)
	defer func() { wallClock = time.Now }()
	for _, step := range []time.Duration{0, 0, -time.Minute} {
		a.Send(b.LocalAddr(), []byte("one"))
		a.Flush()
		time.Sleep(pause)
		wallClock = func() time.Time { return time.Now().Add(step) }
		if got := b.Read(0, mono.Never)[0].Waited; step != 0 && got < pause/2 {
			t.Errorf("it has waited %v", got)
		}
	}
}
