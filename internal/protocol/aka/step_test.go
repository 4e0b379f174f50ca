package aka

import "testing"

func TestSIMLimitsTheStepOfItsSQN(t *testing.T) {
	const highest = 64
	for step, want := range map[uint64]Outcome{1 << 28: Accepted, 1<<28 + 1: SyncFailure} {
		v := NewVector(Keys{}, highest+step, [16]byte{1}, network)
		r := Respond(Keys{}, highest, v.RAND, v.AUTN, network)
		sqn, genuine := Resync(Keys{}, v.RAND, r.AUTS)
		if r.Outcome != want || want == SyncFailure && (!genuine || sqn != highest || r.SQN != highest) {
			t.Errorf("a step of %d: %+v", step, r)
		}
	}
}
