package edge_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"baton/internal/model/federation"
)

// Bug 481. The test UE reports any NAS message that it cannot open.
func TestAnEdgeThatRestartsUsesNoCopyOfAUEThatWasRescuedMeanwhile(t *testing.T) {
	var stories []story
	for _, dead := range []time.Duration{0, 500 * ms, 1030 * ms, 2 * second, 5 * second} {
		for _, away := range []time.Duration{0, 200 * ms, 3 * second, 12 * second} {
			stories = append(stories, story{fmt.Sprintf("dead for %v, and the UE is back %v later", dead, away), func(r *rig) {
				p := r.sleepers(1, 7)[0]
				r.announce(r.a, r.b, 7, time.Minute, 5*second)
				r.wait(2 * second)
				r.a.kill()
				p.Camp(r.b1.GNB)
				r.sendUp(p, false)
				r.wait(dead)
				r.a.start()
				r.a1.connect()
				r.a2.connect()
				r.Await(5*second, "the UE is served", p.Serving)
				r.wait(away)
				r.sleep(p)
				p.Camp(r.a1.GNB)
				r.sendUp(p, false)
				r.Await(5*second, "the UE is served by its old edge", p.Serving)
				r.wait(20 * second)
				r.ping(p)
				r.requireUnbroken(p)
			}})
		}
	}
	play(t, stories, federation.Access{}, nil)
}

// Bug 481. The home's answer comes before the rescuer's next word. A page would make the UE speak, for a message under a used count.
func TestAnEdgeThatLearnsFromTheHomeThatItsUEHasGoneDoesNotPageIt(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.sleepers(1, 7)[0]
	r.announce(r.a, r.b, 7, time.Minute, 5*second)
	r.wait(2 * second)
	r.a.kill()
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(5 * second)
	r.a.start()
	r.a1.connect()
	r.wait(2 * second)
	r.require(r.a1.Heard["Paging"] == 0 && r.a.Holds() == "", "it has paged %d times, and holds %q", r.a1.Heard["Paging"], r.a.Holds())
}

func TestARestoredUEThatNobodyHasRescuedIsServedAtOnce(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.sleepers(1, 7)[0]
	r.announce(r.a, r.b, 7, time.Minute, 5*second)
	r.wait(2 * second)
	r.cutOff(r.b.id)
	r.restart(0)
	r.sendUp(p, false)
	r.Await(300*ms, "the UE is served", p.Serving)
	r.requireUnbroken(p)
}

// Bug 482. The target of an idle move commits with no UE, and is cut off before anybody hears of that. The source takes the UE back.
func TestALateCommitOfAnIdleMoveTakesNoUEFromItsCall(t *testing.T) {
	var wrong error
	for wait := 10; wait < 20; wait++ {
		r := newRig(t, federation.Access{}, nil)
		r.network.Fault = func(err error) { wrong = errors.Join(wrong, err) }
		p := r.served(r.a1)
		r.sleep(p)
		r.a.MoveIdle(r.Now(), r.b.id)
		r.a.wake()
		r.wait(time.Duration(wait) * ms)
		r.cutOff(r.b.id)
		r.wait(12 * second)
		r.sendUp(p, false)
		r.wait(2 * second)
		if !p.Serving() { // the target's core has heard, and the session is there
			continue
		}
		r.call(p)
		r.wait(second)
		r.Drop = nil
		r.wait(20 * second)
		if gap := r.longestGap(p.down); gap > 300*ms {
			wrong = errors.Join(wrong, fmt.Errorf("with the cut at %d ms, the call is silent for %v", wait, gap))
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

// Bug 483. The rescuer repeats its word ever more slowly, so the old edge hears it some seconds after its links are back.
func TestAnEdgeThatWasCutOffUsesNoCopyOfAUEThatWasRescuedMeanwhile(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.sleepers(1, 7)[0]
	r.announce(r.a, r.b, 7, 2*time.Minute, 5*second)
	r.wait(2 * second)
	r.cutOff(r.a.id)
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(30 * second)
	r.require(p.Serving(), "the UE is not rescued")
	r.sleep(p)
	r.Drop = nil
	r.wait(second)
	p.Camp(r.a1.GNB)
	r.sendUp(p, false)
	r.Await(5*second, "the UE is served by its old edge", p.Serving)
	r.ping(p)
	r.requireUnbroken(p)
}

// Bug 1281. The edge learns from the home that its copy is old, and still has that when the UE comes back.
func TestARestartKeepsAUEBesideAnEndedCopyOfIt(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.sleepers(1, 7)[0]
	r.announce(r.a, r.b, 7, time.Minute, 5*second)
	r.wait(2 * second)
	r.ping(p)
	r.a.kill()
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(5 * second)
	a, b := r.Topology.Node(r.a.id).Address, r.Topology.Node(r.b.id).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == b && to == a }
	r.a.start()
	r.a1.connect()
	r.Await(5*second, "the old copy has ended", func() bool { return r.a.Status().Registered == 0 })
	r.Drop = nil
	r.handOver(p, r.a1)
	r.restart(0)
	r.wait(second)
	r.ping(p)
	r.requireUnbroken(p)
}
