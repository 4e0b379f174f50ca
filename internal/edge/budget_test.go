package edge_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
)

func TestBudget(t *testing.T) { play(t, budgetStories, federation.Access{}, nil) }

// callers begins calls one after another.
func (r *rig) callers(n int) (phones []*phone, hangUp func()) {
	var hangUps []func()
	for range n {
		p := r.served(r.a1)
		phones, hangUps = append(phones, p), append(hangUps, r.call(p))
	}
	r.wait(second)
	return phones, func() {
		for _, each := range hangUps {
			each()
		}
	}
}

// framesInASecond returns how many get through for each phone, in both directions together.
func (r *rig) framesInASecond(phones []*phone) []int {
	frames := make([]int, len(phones))
	for i, p := range phones {
		frames[i] -= len(p.up.heard) + len(p.down.heard)
	}
	r.wait(second)
	for i, p := range phones {
		frames[i] += len(p.up.heard) + len(p.down.heard)
	}
	return frames
}

// fallBehind has edge a drop every third packet for a time.
func (r *rig) fallBehind(d time.Duration) {
	for until := r.Now().Add(d); r.Now() < until; r.wait(40 * ms) {
		r.a.stale = true
		r.wait(20 * ms)
		r.a.stale = false
	}
}

var budgetStories = []story{
	{"an edge that stays short of time keeps its oldest calls whole, and takes the others back when it can", func(r *rig) {
		phones, hangUp := r.callers(8)
		r.a.callTakes = 15
		r.fallBehind(second)
		late, hangUpLate := r.callers(1)
		phones = append(phones, late...)
		frames := r.framesInASecond(phones)
		r.require(slices.Min(frames[:4]) >= 98 && slices.Max(frames[4:]) <= 10, "the calls carry %v frames of 100", frames)
		r.a.callTakes = 1
		r.wait(6 * second)
		frames = r.framesInASecond(phones)
		r.require(slices.Min(frames) >= 98, "with time to spare, the calls carry %v frames of 100", frames)
		hangUp()
		hangUpLate()
		r.wait(second)
		r.requireExactBills()
	}},
	{"a stall of half a second ends no call", func(r *rig) {
		_, hangUp := r.callers(4)
		r.a.callTakes = 25
		r.fallBehind(500 * ms)
		r.wait(second)
		hangUp()
		r.require(r.a.shed > 0 && r.a.count(edge.CallsRefused) == 0, "it has shed %d, and refused %d calls", r.a.shed, r.a.count(edge.CallsRefused))
	}},
}

func TestAnEdgeThatIsShortOfTimeCarriesEveryEmergencyCall(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	phones, hangUp := r.callers(2)
	r.a.SetBudget(r.Now(), 1)
	late, hangUpLate := r.callers(1)
	r.fallBehind(2 * second)
	hangUp()
	hangUpLate()
	for _, p := range append(phones, late...) {
		r.requireWhole(p, 30*ms)
	}
}
