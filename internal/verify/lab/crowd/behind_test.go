package crowd

import (
	"strings"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/verify/lab/history"
)

func TestACrowdThatIsBehindKeepsSendingAndIsReported(t *testing.T) {
	s := newStage(t, strings.ReplaceAll(storm, "11s", "3s"))
	s.begin()
	before := s.crowd.progress.FramesSent
	for waited := toyTurn; waited <= 200*time.Millisecond; waited += toyTurn {
		s.now = s.now.Add(toyTurn)
		s.crowd.turn([]udp.Datagram{{Data: []byte{udp.ProtocolRadio}, Waited: waited}})
		s.crowd.gateway.turn(s.now, nil)
	}
	if sent := s.crowd.progress.FramesSent - before; sent != 44*10 {
		t.Errorf("44 streams sent %d frames in 200 ms", sent)
	}
	if slow := s.crowd.phoneClock.slowBy; slow != 200*time.Millisecond-s.crowd.beat.pace-behindBy {
		t.Errorf("the phones' clock is %v slow", slow)
	}
	r := s.end()
	var printed strings.Builder
	must(t, r.Print(&printed))
	if !r.Lab.WasTheLimit || r.Lab.UnreadMs.Max != 200 || r.GeneratorLagMs.Max > 1 || !strings.Contains(printed.String(), "THE LAB WAS THE LIMIT") {
		t.Errorf("%+v in\n%s", r.Lab, &printed)
	}
}

func TestACrowdThatKeepsUpIsNotTheLimit(t *testing.T) {
	s := newStage(t, strings.ReplaceAll(storm, "11s", "3s"))
	s.begin()
	s.crowd.turn([]udp.Datagram{{Data: []byte{udp.ProtocolRadio}, Waited: 50 * time.Millisecond}})
	if r := s.end(); r.Lab.WasTheLimit || r.Lab.UnreadMs.Count != 1 {
		t.Errorf("%+v", r.Lab)
	}
}

func TestFramesTooLateToBeHeardAreLostWithoutBeingSent(t *testing.T) {
	s := newStage(t, strings.ReplaceAll(storm, "11s", "3s"))
	s.begin()
	s.runFor(time.Second)
	s.now = s.now.Add(time.Second)
	r := s.end()
	tooLate := uint64(44 * (time.Second - history.HeardWithin) / history.FrameSpacing)
	if unsent := r.Frames.Lost - r.Frames.Late; unsent < tooLate || unsent > tooLate+44 || !r.Lab.WasTheLimit || r.Calls.Dropped != r.Calls.Count {
		t.Errorf("%+v, %+v, %+v", r.Frames, r.Lab, r.Calls)
	}
}
