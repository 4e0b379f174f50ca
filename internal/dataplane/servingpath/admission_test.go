package servingpath

import (
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// work has the replica carry so many frames of voice in one window, and work for that share of it.
func (r *rig) work(frames int, percent time.Duration) {
	r.Worked(false)
	r.admission.frames = frames
	r.wait(loadWindow)
	r.Worked(percent >= 90)
}

func TestAFullReplicaKeepsItsCallsAndRefusesNewOnes(t *testing.T) {
	r := newRig(0)
	talking, dialling, failingOver := r.hold(0, session.Serving), r.hold(1, session.Serving), r.hold(2, session.Serving)
	r.wait(callPause)
	talking.carried()
	r.work(leastFrames, 90)
	arriving := r.hold(3, session.Serving)
	failingOver.signal(&radio.Activate{Taken: []radio.Taken{{Origin: 1, Class: frame.Voice, High: 1, Bits: 1}}})
	if !talking.carried() || !arriving.carried() || !failingOver.carried() {
		t.Error("a call that had begun is refused")
	}
	dialling.downlink(anchor, 1, false)
	carried := dialling.carried()
	signals, packets := dialling.heard()
	denied := first[*radio.Denied](signals)
	if carried || packets != nil || denied == nil || denied.Cause != session.CauseFull {
		t.Errorf("a new call is carried up: %v, and down: %v; its phone is told %v", carried, packets, signals)
	}
	if len(dialling.send(pathtest.FarEnd, frame.Data)) == 0 {
		t.Error("data is refused")
	}
	r.wait(fullFor)
	r.work(leastFrames, 40)
	if !dialling.carried() {
		t.Error("a new call is refused although there is room again")
	}
}

func TestABusyReplicaWithFewCallsTakesMore(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	r.wait(callPause)
	r.work(leastFrames-1, 100)
	if !h.carried() {
		t.Error("the call is refused")
	}
}

func TestCallsAreLetInNoFasterThanTheLoadIsMeasured(t *testing.T) {
	r := newRig(0)
	var phones []*handset
	for n := range 3000 {
		phones = append(phones, r.hold(n, session.Serving))
	}
	r.wait(callPause)
	admitted := 0
	for _, h := range phones {
		if h.carried() {
			admitted++
		}
	}
	if admitted != 2001 {
		t.Errorf("%d of 3,000 calls began in one instant", admitted)
	}
}

// Reading a flooded socket takes time from the turns, so their share alone would show room.
func TestAReplicaThatIsBehindIsFull(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	r.wait(callPause)
	r.Worked(false)
	r.Worked(true)
	r.work(leastFrames, 10)
	if h.carried() {
		t.Error("a new call is carried")
	}
}
