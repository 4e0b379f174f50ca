package servingpath

import (
	"slices"
	"testing"
	"time"

	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// loneHost is the admission.Host of a replica that has no siblings to count with, and links with room.
type loneHost struct{ *Path }

func (loneHost) Gone(session.NodeID) bool                         { return false }
func (loneHost) Replicas(session.ShardID) int                     { return 1 }
func (loneHost) Full(session.NodeID) bool                         { return false }
func (loneHost) Passes(session.NodeID) (up, down session.Passage) { return up, down }
func (loneHost) Tell(session.NodeID, *admission.Report)           {}

// newRigForOneCall has a budget of one call.
func newRigForOneCall(replica int) *rig {
	r := newRig(replica)
	r.SetBook(admission.NewBook(r.links.Self, loneHost{r.Path}, nil))
	r.pass(time.Second)
	return r
}

// pass lets time pass for the book too.
func (r *rig) pass(d time.Duration) {
	r.wait(d)
	r.book.Tick(r.now(), admission.Supply{Capacity: federation.Capacity{Calls: 1}, Shards: 1, Replicas: 1})
}

// speaks sends a marked packet, and reports whether that goes on to the anchor.
func (h *handset) speaks() bool {
	return slices.ContainsFunc(h.send(pathtest.FarEnd, frame.Voice), func(s pathtest.Sent) bool { return s.Kind == frame.Uplink })
}

// fill has another phone dial, and reports whether that has taken the place.
func (r *rig) fill() bool {
	h, self := r.hold(9, session.Serving), r.links.Self.Replica()
	h.replicas = session.NewReplicas(self, (self+1)%3)
	defer r.pass(admission.TickEvery)
	return h.speaks()
}

// Bug 926. The replica that refused the call has restarted, so no word comes that it has admitted the next.
func TestARefusalLapses(t *testing.T) {
	for age, carried := range map[time.Duration]bool{2 * time.Second: false, admission.RefusalLasts: true} {
		r := newRigForOneCall(2)
		h := r.hold(0, session.Serving)
		r.Frame(here.Node(0), &frame.Frame{Kind: frame.Place, Address: h.Address, Admission: frame.Refused})
		r.pass(age)
		r.fill()
		h.replicas = session.NewReplicas(2, 1)
		if h.speaks() != carried {
			t.Errorf("%v after a refusal, a call that changes replicas is carried: %v", age, !carried)
		}
	}
}

// Bug 927.
func TestOnlyWhatThePlanCarriesAsVoiceNeedsAPlace(t *testing.T) {
	for name, c := range map[string]struct {
		profile session.Profile
		carried bool
	}{
		"no voice":          {session.Profile{Service: session.Service{Data: true}}, true},
		"only listed voice": {session.Profile{Service: session.Service{Data: true, Voice: true, ListedVoice: true}}, true},
		"barred":            {session.Profile{Service: session.Service{Data: true, Voice: true}, Barred: true}, false},
		"no credit":         {session.Profile{Service: session.Service{Data: true, Voice: true}, Prepaid: true}, false},
	} {
		r := newRigForOneCall(0)
		h := r.hold(0, session.Serving)
		h.Profile, h.Profile.Version = c.profile, 2
		r.Hold(h.Held)
		for range 4 {
			h.speaks()
			r.pass(time.Second / 2)
		}
		if !r.fill() {
			t.Errorf("%s: its marked packets have taken a call's place", name)
		}
		if h.speaks() != c.carried {
			t.Errorf("%s: at a full shard, its marked packets are carried: %v", name, !c.carried)
		}
	}
}

// Bug 929. Its packets say that the call is established, wherever that was.
func TestOnlyACallThatPausedAtThisShardIsSureOfItsPlace(t *testing.T) {
	for _, spokeHere := range []bool{false, true} {
		r := newRigForOneCall(0)
		h := r.hold(0, session.Staged)
		h.signal(&radio.Activate{Pass: h.pass()})
		if spokeHere {
			h.speaks()
		}
		r.pass(3 * time.Second)
		if !r.fill() || h.speaks() != spokeHere {
			t.Errorf("a call that has spoken here (%v) is misjudged", spokeHere)
		}
	}
}

// fallBehind has the book prove a budget of ten calls, of which it has more, and then meet a queue.
func (r *rig) fallBehind(waited time.Duration, callers []*handset) {
	supply := admission.Supply{Shards: 1, Replicas: 1, PacketsPerS: 1112, Level: triage.SecondLegs}
	for i := range 100 {
		if i == 99 {
			supply.Queue, supply.Waited = waited, waited
		}
		for _, h := range callers {
			h.speaks()
		}
		r.wait(2 * admission.TickEvery)
		r.book.Tick(r.now(), supply)
	}
}

// Bug 95. One sibling has restarted, and so takes the settled call for new.
func TestOnlyTheCallsThatCameWithAShortageYieldToItsQueue(t *testing.T) {
	for waited, carried := range map[time.Duration]bool{80 * time.Millisecond: true, 120 * time.Millisecond: false} {
		r := newRigForOneCall(0)
		var callers []*handset
		for n := range 11 {
			h := r.hold(n, session.Serving)
			h.replicas = session.NewReplicas(0, 1)
			callers = append(callers, h)
		}
		settled, late := callers[0], callers[1]
		settled.speaks()
		r.Frame(here.Node(1), &frame.Frame{Kind: frame.Place, Address: settled.Address, Admission: frame.Aged, Age: frame.AgeOf(time.Minute)})
		for _, h := range callers {
			r.Frame(here.Node(2), &frame.Frame{Kind: frame.Place, Address: h.Address, Admission: frame.Aged})
		}
		r.fallBehind(waited, callers)
		for h, want := range map[*handset]bool{settled: true, late: carried} {
			h.heard()
			h.downlink(anchor, 1, false)
			_, packets := h.heard()
			if up, down := h.speaks(), len(packets) > 0; up != want || down != want {
				t.Errorf("behind a queue of %v, a call (settled: %v) has uplink: %v, and downlink: %v", waited, h == settled, up, down)
			}
		}
	}
}

// Bug 95. Its new replica may have restarted since ages were last told.
func TestInAShortageACallThatChangesReplicasTakesItsAgeAlong(t *testing.T) {
	r := newRigForOneCall(0)
	var callers []*handset
	for n := range 11 {
		h := r.hold(n, session.Serving)
		h.replicas = session.NewReplicas(0, 1)
		callers = append(callers, h)
	}
	settled := callers[0]
	settled.speaks()
	r.Frame(here.Node(1), &frame.Frame{Kind: frame.Place, Address: settled.Address, Admission: frame.Aged, Age: frame.AgeOf(time.Minute)})
	r.fallBehind(80*time.Millisecond, callers)
	settled.replicas = session.NewReplicas(2, 0)
	told := slices.ContainsFunc(settled.send(pathtest.FarEnd, frame.Voice), func(s pathtest.Sent) bool {
		return s.To == here.Node(2) && s.Admission == frame.Aged && s.Age.Duration() >= time.Minute/2
	})
	if !told {
		t.Error("its new replica is not told")
	}
}
