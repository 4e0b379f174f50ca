package servingpath

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestEachLegGoesToItsOwnAnchorReplica(t *testing.T) {
	for replica := range session.Legs {
		sent := newRig(replica).hold(0, session.Serving).send(pathtest.FarEnd, frame.Voice)
		if len(sent) != 1 || sent[0].To != anchor.Node(replica) || int(sent[0].Leg) != replica || sent[0].Origin.Epoch != 2 {
			t.Errorf("replica %d sent %+v", replica, sent)
		}
	}
}

func TestNothingIsCarriedWithoutEveryRight(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *handset){
		"no forwarding lease":    func(r *rig, _ *handset) { r.SetForwardUntil(r.now()) },
		"no lease from the home": func(r *rig, _ *handset) { r.SetLease(anchor, r.now()) },
		"barred":                 func(r *rig, h *handset) { h.Profile.Barred = true; r.Hold(h.Held) },
		"no credit":              func(r *rig, h *handset) { h.Profile.Prepaid = true; r.Hold(h.Held) },
		"no service":             func(r *rig, h *handset) { h.Profile.Service = session.Service{}; r.Hold(h.Held) },
		"surrendered":            func(r *rig, h *handset) { h.Phase = session.Surrendered; r.Hold(h.Held) },
		"dropped":                func(r *rig, h *handset) { r.Drop(h.ID) },
	} {
		r := newRig(0)
		h := r.hold(0, session.Serving)
		if !h.carried() {
			t.Fatal("a sound session is not carried")
		}
		spoil(r, h)
		h.downlink(anchor, 1, false)
		_, packets := h.heard()
		if h.carried() || packets != nil {
			t.Errorf("%s: a packet is carried", name)
		}
	}
}

func TestARecordMustBeThePhonesOwnAndInTime(t *testing.T) {
	for name, spoil := range map[string]func(*handset){
		"another key":            func(h *handset) { h.Key[1]++ },
		"an earlier epoch":       func(h *handset) { h.Epoch-- },
		"a later epoch":          func(h *handset) { h.Epoch++ },
		"another source address": func(h *handset) { h.Address++ },
		"a later profile":        func(h *handset) { h.Profile.Version++ },
		"a used counter":         func(h *handset) { h.carried(); h.counter-- },
		"a long wait":            func(h *handset) { h.waited = time.Second },
	} {
		h := newRig(0).hold(0, session.Serving)
		spoil(h)
		if h.carried() {
			t.Errorf("a packet with %s is carried", name)
		}
	}
}

func TestARestartedReplicaTakesNoRecording(t *testing.T) {
	before := newRig(0).hold(0, session.Serving)
	before.signal(&radio.Live{Stream: incarnation - 1})
	live := before.last
	before.carried()
	r := newRestartedRig(0)
	h := r.hold(0, session.Serving)
	r.SetForwardUntil(r.now().Add(time.Hour))
	r.play(live)
	h.counter = before.counter
	if h.carried() {
		t.Error("a packet is carried before the phone has shown that it is live")
	}
	h.signal(&radio.Live{Stream: incarnation})
	r.play(before.last)
	if r.mesh.Forget() > 0 || !h.carried() {
		t.Error("only new records should be carried")
	}
}

func TestAPhoneThatKeepsChangingItsPortCostsFewLogWrites(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	for i := range 1000 {
		r.wait(time.Millisecond)
		h.from = netip.AddrPortFrom(antenna.Addr(), uint16(2+i%2))
		h.carried()
	}
	h.downlink(anchor, 1, false)
	_, packets := h.heard()
	if r.asked.activated < 1 || r.asked.activated > 3 || len(packets) != 1 {
		t.Errorf("%d log writes in a second, and %d packets at its latest port", r.asked.activated, len(packets))
	}
}

func TestAPhonesRequestsAreLimited(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	for range 1000 {
		h.signal(&radio.Leave{})
	}
	if r.asked.others < 50 || r.asked.others > 110 {
		t.Errorf("%d of 1,000 requests at once reached the log", r.asked.others)
	}
}

func TestTrafficAnswersAPage(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.carried()
	r.Tell(h.ID, &radio.Status{Want: radio.WantPage})
	r.wait(time.Minute)
	r.Tell(h.ID, &radio.Status{Want: radio.WantPage})
	signals, _ := h.heard()
	if r.asked.here != 1 || len(signals) != 1 {
		t.Errorf("the replica answered %d pages itself, and passed on %d", r.asked.here, len(signals))
	}
}

func TestANewChoiceOfReplicasReachesTheAnchorAndTheSiblings(t *testing.T) {
	r := newRig(2)
	h := r.hold(0, session.Serving)
	h.replicas = session.NewReplicas(2, 1)
	h.signal(&radio.Activate{})
	sent := r.mesh.Take()
	if !slices.Equal(shardsOf(sent), []session.ShardID{anchor, anchor, anchor, here, here, here}) || sent[0].Replicas != h.replicas || sent[5].Ticket != (session.Ticket{}) {
		t.Errorf("it sent %+v", sent)
	}
}

func TestOnlyAnAnchorMaySendAnyDownlink(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	r.wait(passOnFor)
	for n, from := range []session.ShardID{there, pathtest.Sibling, pathtest.Gateway, here, anchor, anchor} {
		h.downlink(from, frame.Number(min(n+1, 5)), false)
	}
	_, packets := h.heard()
	if !slices.Equal(packets, []frame.Number{5}) {
		t.Errorf("the phone got %v", packets)
	}
}

func TestACallRepeatsItsNewChoiceOfReplicasAFewTimes(t *testing.T) {
	r := newRig(2)
	h := r.hold(0, session.Serving)
	h.replicas = session.NewReplicas(2, 1)
	h.signal(&radio.Activate{})
	repeated := 0
	for range 50 {
		for _, s := range h.send(pathtest.FarEnd, frame.Voice) {
			if s.Kind == frame.Claim && s.To == anchor.Node(1) && s.Replicas == h.replicas {
				repeated++
			}
		}
	}
	if repeated != 3 {
		t.Errorf("an anchor replica that gets no uplink is told %d more times", repeated)
	}
}
