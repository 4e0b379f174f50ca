package servingpath

import (
	"slices"
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestOnlyTheTicketWithItsVouchersWakesAGrant(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*radio.Pass)
		wakes  bool
	}{
		"the source's pass": {func(*radio.Pass) {}, true},
		"no ticket":         {func(p *radio.Pass) { p.Ticket = session.Ticket{} }, false},
		"another ticket":    {func(p *radio.Pass) { p.Ticket = ticketKey.Ticket(2, there) }, false},
		"another spend":     {func(p *radio.Pass) { p.Spent.Bytes++ }, false},
	} {
		r := newRig(0)
		h := r.hold(0, session.Staged)
		pass := h.pass()
		c.change(&pass)
		h.signal(&radio.Activate{Pass: pass})
		if h.carried() != c.wakes || (r.asked.activated == 1) != c.wakes {
			t.Errorf("%s: waking should be %v", name, c.wakes)
		}
	}
}

func TestTheTargetStartsFromTheSourcesSpend(t *testing.T) {
	for spent, carried := range map[uint64]bool{900: true, 1000: false} {
		r := newRig(0)
		h := r.hold(0, session.Staged)
		h.Profile.Prepaid, h.Profile.AllowanceBytes, h.Profile.CreditVersion = true, 1000, 1
		r.Hold(h.Held)
		h.Spent = session.Spend{CreditVersion: 1, Bytes: spent}
		h.signal(&radio.Activate{Pass: h.pass()})
		if got := r.bearers.Get(h.ID).spent().Bytes; got != spent || h.carried() != carried {
			t.Errorf("it starts from %d, not %d, or carrying is not %v", got, spent, carried)
		}
	}
}

func TestTheTargetSendsWhatThePhoneMissed(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Staged)
	h.downlink(anchor, 1, false)
	r.wait(keptFor)
	for n := frame.Number(2); n <= 5; n++ {
		h.downlink(anchor, n, false)
		h.downlink(there, n, false)
	}
	_, early := h.heard()
	h.signal(&radio.Activate{Pass: h.pass(), Taken: []radio.Taken{{Origin: 1, Class: frame.Voice, High: 4, Bits: 0b101}}})
	_, packets := h.heard()
	if early != nil || !slices.Equal(packets, []frame.Number{3, 5}) {
		t.Errorf("the phone got %v before its ticket and %v after", early, packets)
	}
	h.Radio++
	r.Hold(h.Held) // the log has yet to hear of the ticket
	if !h.carried() {
		t.Error("the log has put the grant back to sleep")
	}
}

func TestACallAsksToMoveOnceTheAnchorIsCopying(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.downlink(anchor, 1, false)
	h.signal(&radio.Heard{Target: there.Core()})
	claims := r.mesh.Take()
	h.downlink(anchor, 2, false)
	if len(claims) != 3 || claims[0].Target != there || r.asked.heard != 0 {
		t.Fatalf("it sent %+v, and asked for %d releases", claims, r.asked.heard)
	}
	h.downlink(anchor, 3, true)
	if r.asked.heard != 1 {
		t.Error("it has not asked for the release")
	}
}

func TestASourceLingersOnlyForAMomentAndNotOnceTheHomeMayAct(t *testing.T) {
	for name, end := range map[string]func(*rig, *handset){
		"the phone never goes": func(r *rig, h *handset) {
			for range radio.LongestLull / (lingerFor / 3) {
				if r.wait(lingerFor / 3); !h.carried() {
					t.Error("a phone that is still heard is not carried")
				}
			}
			r.mesh.Forget()
			r.wait(lingerFor / 3)
		},
		"the release is reported": func(r *rig, h *handset) { h.Reported = true; r.Hold(h.Held) },
	} {
		r := newRig(0)
		h := r.hold(0, session.Serving)
		h.downlink(anchor, 1, true)
		h.release()
		r.Hold(h.Held) // as when the spend is saved
		h.downlink(anchor, 2, true)
		signals, packets := h.heard()
		release := first[*radio.Release](signals)
		if release == nil || !release.Lull || len(packets) != 2 || r.mesh.Forget() != 0 {
			t.Fatalf("the phone got %+v and %v", release, packets)
		}
		end(r, h)
		h.downlink(anchor, 3, false)
		passedOn := shardsOf(r.mesh.Take())
		carried := h.carried()
		signals, packets = h.heard()
		if carried || packets != nil || first[*radio.Release](signals) == nil || !slices.Equal(passedOn, []session.ShardID{there}) {
			t.Errorf("when %s: carried %v, sent the phone %v and %v, passed on to %v", name, carried, signals, packets, passedOn)
		}
	}
}

func TestASourceSendsNothingAfterAPhoneThatHasGone(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.downlink(anchor, 1, true)
	h.release()
	h.heard()
	r.wait(lingerFor)
	h.downlink(anchor, 2, false)
	if _, packets := h.heard(); packets != nil || !slices.Equal(shardsOf(r.mesh.Take()), []session.ShardID{there}) {
		t.Errorf("the phone was sent %v", packets)
	}
}

func TestAFrameCannotCircleBetweenCores(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.release()
	f, passes := frame.Frame{Kind: frame.Downlink, Origin: frame.Origin{ID: 1}, Packet: pathtest.Packet(pathtest.FarEnd, h.Address, frame.Data, 1)}, 0
	for r.Downlink(anchor, &f); r.mesh.Forget() > 0 && passes < 100; r.Downlink(anchor, &f) {
		passes++
	}
	if passes != frame.MaxHops {
		t.Errorf("it was passed on %d times", passes)
	}
}

func TestDownlinkIsKeptWhileThePhoneIsAway(t *testing.T) {
	h := newRig(0).hold(0, session.Serving)
	h.signal(&radio.Away{For: 100 * time.Millisecond})
	h.downlink(anchor, 1, false)
	_, away := h.heard()
	h.signal(&radio.Activate{})
	_, back := h.heard()
	if away != nil || len(back) != 1 {
		t.Errorf("it got %v while away, and %v on its return", away, back)
	}
}

func TestAPacketLeavesTheCoreUnlessItsReceiverIsServedHere(t *testing.T) {
	for phase, want := range map[session.Phase][]session.ShardID{
		session.Serving:     {here},
		session.Staged:      {there, anchor},
		session.Released:    {there, anchor},
		session.Surrendered: {pathtest.Sibling, anchor},
	} {
		r := newRig(0)
		sender, receiver := r.hold(0, session.Serving), r.hold(1, phase)
		if phase == session.Released {
			receiver.release()
		}
		got := shardsOf(sender.send(receiver.Address, frame.Voice))
		if !slices.Equal(got, want) {
			t.Errorf("for a receiver that is %v, it goes to %v, want %v", phase, got, want)
		}
	}
}

func TestAnotherShardIsTrustedOnlyWhileItSaysThatItServesTheReceiver(t *testing.T) {
	r := newRig(0)
	h, receiver := r.hold(0, session.Serving), pathtest.Address(1)
	expect := func(when string, want ...session.ShardID) {
		t.Helper()
		got := shardsOf(h.send(receiver, frame.Voice))
		if !slices.Equal(got, want) {
			t.Errorf("%s it goes to %v, want %v", when, got, want)
		}
	}
	found := &frame.Frame{Origin: frame.Origin{ID: uint64(h.ID)}, Address: receiver, Phase: session.Serving}
	expect("at first", pathtest.Sibling, anchor)
	r.Found(there, found)
	r.wait(seekFor)
	expect("with no answer from this core", anchor)
	r.Found(pathtest.Sibling, found)
	expect("once found", pathtest.Sibling)
	r.wait(servedFor)
	expect("when that shard falls silent", pathtest.Sibling, anchor)
}

func TestTheLegsOfAnOnBoardCallShareNoReplica(t *testing.T) {
	for _, legs := range []session.Replicas{session.NewReplicas(0, 1), session.NewReplicas(1, 2), session.NewReplicas(2, 0), session.NewReplicas(1, 0)} {
		var to [session.Legs]int
		for replica := range to {
			r := newRig(replica)
			sender, receiver := r.hold(0, session.Serving), r.hold(1, session.Serving)
			r.Claim(&frame.Frame{Origin: frame.Origin{ID: uint64(receiver.ID), Epoch: receiver.Epoch}, Replicas: legs})
			to[replica] = sender.send(receiver.Address, frame.Voice)[0].To.Replica()
		}
		if to[0] == to[1] || to[0] == 1 || to[1] == 0 || !legs.Has(to[0]) || !legs.Has(to[1]) {
			t.Errorf("replicas 0 and 1 send to %v for a receiver on %d and %d", to, legs.Of(0), legs.Of(1))
		}
	}
}

// The phone may have its ticket from the other leg before this replica has applied the release.
func TestOnceThePhoneHasAskedToMoveTheTargetGetsAllThatTheAnchorHasNotCopied(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.Grant = session.Grant{Target: there, Epoch: 3}
	r.Hold(h.Held)
	h.downlink(anchor, 1, false)
	before := r.mesh.Forget()
	h.signal(&radio.Heard{Target: there.Core()})
	r.mesh.Forget()
	h.downlink(anchor, 2, false)
	h.downlink(anchor, 3, true)
	r.wait(leavingFor)
	h.downlink(anchor, 4, false)
	sent := r.mesh.Take()
	if before != 0 || len(sent) != 1 || sent[0].To.Shard() != there || sent[0].Packet.Number != 2 {
		t.Errorf("it passed on %d before the request, and then %+v", before, sent)
	}
}

func TestTheQuickerLegDoesNotFenceTheSlower(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Staged)
	h.signal(&radio.Activate{Pass: h.pass(), Taken: []radio.Taken{{Origin: 1, Class: frame.Voice, High: 4, Bits: 1}}})
	sent := r.mesh.Take()
	if len(sent) != 2 || sent[0].To != anchor.Node(0) || sent[1].To != anchor.Node(2) {
		t.Errorf("it sent %+v", sent)
	}
}

func TestAReplicaThatMissedTheTicketAsksForItAndLogsItAtOnce(t *testing.T) {
	r := newRig(1)
	h := r.hold(0, session.Staged)
	h.carried()
	h.carried()
	signals, _ := h.heard()
	h.signal(&radio.Activate{Pass: h.pass()})
	if len(signals) != 1 || first[*radio.Dormant](signals) == nil || r.asked.activated != 1 {
		t.Errorf("it answered %v, and then asked for %d activations to be logged", signals, r.asked.activated)
	}
}

func TestAReplicaThatHasHeardThePhoneTellsItOfASurrenderThoughItIsOnNeitherLeg(t *testing.T) {
	h := newRig(2).hold(0, session.Serving)
	h.signal(&radio.Activate{})
	h.heard()
	h.Phase = session.Surrendered
	h.r.Hold(h.Held)
	signals, _ := h.heard()
	if first[*radio.Surrendered](signals) == nil {
		t.Errorf("it said %v", signals)
	}
}
