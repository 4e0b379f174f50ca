package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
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
	{"bug 4057: marked packets that the core takes for data hold no call's place", func(r *rig) {
		for i, plan := range []session.Service{{Data: true}, {Data: true, Voice: true, ListedVoice: true}} {
			p := r.served(r.a1)
			r.setPlan(p, fmt.Sprint("plan", i), plan)
			r.wait(second)
			defer r.call(p)()
		}
		r.wait(second)
		r.a.SetBudget(r.Now(), 2)
		phones, hangUp := r.callers(2)
		frames := r.framesInASecond(phones)
		r.require(slices.Min(frames) >= 98 && r.a.Calls() == 2, "the calls carry %v frames of 100, and the edge counts %d", frames, r.a.Calls())
		hangUp()
	}},
	{"bug 4044: calls keep their ages through a takeover, with a voice flow or without", func(r *rig) {
		for _, noFlow := range []bool{false, true} {
			r.a.callTakes, r.a1.Full = 1, noFlow
			var phones []*phone
			for range 8 {
				phones = append(phones, r.served(r.a1))
			}
			slices.SortFunc(phones, func(p, q *phone) int { return q.Address.Compare(p.Address) }) // a tie would spare the others
			var hangUps []func()
			for _, p := range phones {
				hangUps = append(hangUps, r.call(p))
				r.wait(105 * ms)
			}
			r.wait(second)
			r.a.takeOver(50 * ms)
			r.wait(3 * second)
			r.a.callTakes = 15
			r.fallBehind(3200 * ms)
			frames := r.framesInASecond(phones)
			r.require(slices.Min(frames[:4]) >= 98 && slices.Max(frames[6:]) <= 10, "from the oldest, the calls carry %v frames of 100", frames)
			for _, hangUp := range hangUps {
				hangUp()
			}
			r.wait(25 * second)
		}
	}},
	{"an edge that stays short of time keeps its oldest calls whole, and takes the others back when it can", func(r *rig) {
		r.a.callTakes = 1
		phones, hangUp := r.callers(8)
		r.a.callTakes = 15
		r.fallBehind(3200 * ms)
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
	{"an edge that loses a frame in six for the length of a storm ends no call", func(r *rig) { // bug 1511
		r.a.callTakes = 1
		_, hangUp := r.callers(8)
		r.a.callTakes = 15
		for range 50 {
			r.fallBehind(60 * ms)
			r.wait(60 * ms)
		}
		r.require(r.a.count(edge.CallsRefused) == 0, "%d calls have been ended", r.a.count(edge.CallsRefused))
		hangUp()
	}},
	{"a call whose every frame is too late is not silent", func(r *rig) { // bug 2573
		r.a.callTakes = 1
		phones, hangUp := r.callers(2)
		r.wait(2 * second)
		r.a.behindBy = 5 * patience
		frames := r.framesInASecond(phones)
		r.require(slices.Min(frames) >= 16 && slices.Max(frames) <= 24, "the calls carry %v frames of 100", frames)
		r.a.behindBy = 0
		hangUp()
	}},
	{"a successor that begins behind takes the calls that it has restored for old ones", func(r *rig) { // bug 2573
		r.a.callTakes = 1
		phones, hangUp := r.callers(2)
		r.a.takeOver(50 * ms)
		r.a.behindBy = patience * 3 / 2
		r.wait(100 * ms)
		frames := r.framesInASecond(phones)
		r.require(slices.Min(frames) >= 98, "the calls carry %v frames of 100", frames)
		r.a.behindBy = 0
		hangUp()
	}},
	{"an edge that a surge puts behind loses no frame of the calls that it had, and stops the others' downlink at once", func(r *rig) {
		r.a.callTakes = 1
		settled, hangUp := r.callers(3)
		r.wait(2 * second)
		surge, hangUpSurge := r.callers(2)
		r.a.callTakes, r.a.behindBy = 40, patience*3/2
		r.Await(2*second, "calls are refused", func() bool { return r.a.count(edge.CallsRefused) > 0 })
		r.wait(100 * ms)
		r.a.behindBy = 0
		heard := len(surge[1].down.heard)
		r.wait(200 * ms)
		r.require(len(surge[1].down.heard) == heard, "a refused call has had %d more frames", len(surge[1].down.heard)-heard)
		r.a.behindBy = patience * 3 / 2
		r.wait(3 * second)
		r.a.behindBy = 0
		hangUp()
		hangUpSurge()
		for _, p := range settled {
			r.requireWhole(p, 60*ms)
		}
	}},
	{"an edge that refused calls keep far behind carries the few that it had, and ends none of them", func(r *rig) { // bug 792
		r.a.callTakes = 1
		settled, hangUp := r.callers(3)
		r.wait(2 * second)
		_, hangUpSurge := r.callers(12)
		r.a.callTakes, r.a.behindBy = 40, patience*3/2
		r.wait(2 * second)
		r.a.behindBy = 3 * patience
		r.wait(3 * second)
		r.a.behindBy = 0
		hangUp()
		hangUpSurge()
		for _, p := range settled {
			r.requireWhole(p, 60*ms)
		}
	}},
	{"an edge that is too far behind to read any packet stops the downlink of a call that it has never heard", func(r *rig) { // bug 2574
		r.a.callTakes = 1
		_, hangUp := r.callers(4)
		late := r.served(r.a1)
		r.a.callTakes, r.a.behindBy = 55, 2*edge.UselessAfter
		r.Await(1500*ms, "calls are refused", func() bool { return r.a.count(edge.CallsRefused) > 0 })
		hangUpLate := r.call(late)
		r.wait(200 * ms)
		r.a.behindBy = 0
		r.require(r.a.count(edge.CallsRefused) >= 3, "%d calls have been refused", r.a.count(edge.CallsRefused))
		frames := r.framesInASecond([]*phone{late})[0]
		r.require(frames == 0, "the refused call has had %d frames in a second", frames)
		hangUp()
		hangUpLate()
	}},
	{"a full edge is sent no downlink of a call that it keeps refusing", func(r *rig) { // bug 792
		_, hangUp := r.callers(1)
		late, hangUpLate := r.callers(1)
		r.a.callTakes = 55
		r.fallBehind(3200 * ms)
		r.wait(second)
		for range 10 {
			frames := r.framesInASecond(late)[0]
			r.require(frames == 0, "the refused call has had %d frames in a second", frames)
		}
		r.a.callTakes = 1
		r.wait(3 * second)
		frames := r.framesInASecond(late)[0]
		r.require(frames >= 98, "with time to spare, it carries %d frames of 100", frames)
		hangUp()
		hangUpLate()
	}},
	{"what has been kept for a UE is not delivered after its bar", func(r *rig) {
		p := r.served(r.a1)
		r.ping(p)
		r.a1.wakesAt, r.a1.hearsAt = r.Now().Add(2*second), r.Now().Add(3*second)
		r.sendDown(p, p.Address, false) // which waits at the gNB
		r.wait(second)
		heard := len(p.down.heard) + 1
		r.sendDown(p, p.Address, false)
		r.wait(200 * ms)
		r.change(p, admin.Change{Action: admin.Bar})
		r.Await(5*second, "the UE is told of its bar", func() bool { return !p.Registered() })
		r.require(len(p.down.heard) == heard, "it has had %d packets, and not %d", len(p.down.heard), heard)
	}},
	{"half a second far behind ends none of the calls that have just come", func(r *rig) { // bug 1315
		r.a.callTakes = 1
		r.wait(3 * second)
		_, hangUp := r.callers(2)
		r.a.callTakes = 40
		for range 5 { // one frame in five gets through
			r.a.behindBy = 3 * patience
			r.wait(80 * ms)
			r.a.behindBy = 0
			r.wait(20 * ms)
		}
		r.a.callTakes = 1
		r.wait(second)
		hangUp()
		r.require(r.a.count(edge.CallsRefused) == 0, "%d calls were refused", r.a.count(edge.CallsRefused))
	}},
	{"two seconds behind end no call, if the calls are all new or all old", func(r *rig) { // bug 1511
		r.wait(3 * second)
		_, hangUp := r.callers(4)
		r.a.callTakes = 25
		for _, age := range []string{"new", "old"} {
			r.fallBehind(2 * second)
			r.wait(5 * second)
			r.require(r.a.shed > 0 && r.a.count(edge.CallsRefused) == 0, "it has shed %d, and refused %d %s calls", r.a.shed, r.a.count(edge.CallsRefused), age)
		}
		hangUp()
	}},
	{"beside older calls, new ones outlast half a second behind, but not a whole one", func(r *rig) {
		r.a.callTakes = 25
		_, hangUp := r.callers(2)
		r.wait(10 * second)
		_, hangUpNew := r.callers(2)
		r.fallBehind(500 * ms)
		r.require(r.a.shed > 0 && r.a.count(edge.CallsRefused) == 0, "it has shed %d, and refused %d calls", r.a.shed, r.a.count(edge.CallsRefused))
		r.fallBehind(500 * ms)
		r.require(r.a.count(edge.CallsRefused) > 0, "it has refused no call")
		hangUp()
		hangUpNew()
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
