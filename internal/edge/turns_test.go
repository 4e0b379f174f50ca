package edge_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/verify/nr"
)

// converse has two UEs send each other a voice frame every 20 ms, until they hang up.
func (r *rig) converse(p, q *phone) (hangUp func()) {
	over := false
	var frame func()
	frame = func() {
		if over {
			return
		}
		for _, ends := range [][2]*phone{{p, q}, {q, p}} {
			from, to := ends[0], ends[1]
			from.Send(r.packet(to, from.Address, to.Address, to.down.sent, true))
			to.down.sent++
		}
		r.After(20*ms, frame)
	}
	frame()
	return func() { over = true }
}

// timeBetweenHandovers has a gNB ask for those of the two ends of a call, and returns how far apart the UEs arrive.
func timeBetweenHandovers(t *testing.T, planned bool, askedApart time.Duration) time.Duration {
	r := newRig(t, federation.Access{}, nil)
	p, q := r.served(r.a1), r.served(r.a1)
	hangUp := r.converse(p, q)
	if planned {
		r.announce(r.a, r.b, 0, 2*second, 20*second)
	}
	r.wait(2 * second)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.After(askedApart, func() { r.a1.HandOver(q.UE, r.b1.GNB, nr.Completes) })
	r.Await(4*second, "one end moves", func() bool { return p.Handovers == 1 })
	first := r.Now()
	r.Await(4*second, "the other end moves", func() bool { return q.Handovers == 1 })
	apart := r.Now().Sub(first)
	hangUp()
	r.wait(second)
	r.require(len(p.down.heard) == p.down.sent && len(q.down.heard) == q.down.sent, "they heard %d and %d of %d frames", len(p.down.heard), len(q.down.heard), p.down.sent)
	r.requireNoLeak()
	return apart
}

func TestTheEndsOfACallMoveTogetherOrWellApart(t *testing.T) {
	if apart := timeBetweenHandovers(t, true, 2*second); apart > 2*ms {
		t.Errorf("by the plan, they moved %v apart", apart)
	}
	if apart := timeBetweenHandovers(t, true, 5*second); apart < second {
		t.Errorf("one waited 5 s for the other, less %v", apart)
	}
	if apart := timeBetweenHandovers(t, false, 30*ms); apart < 200*ms {
		t.Errorf("with no plan, they moved %v apart", apart)
	}
}

func TestACallIsHandedToTheGroundWhileTheFeederIsCut(t *testing.T) {
	for cutAfter := time.Duration(0); cutAfter < 40*ms; cutAfter += 2 * ms {
		t.Run(fmt.Sprint(cutAfter), func(t *testing.T) {
			r := newRigWith(t, federation.Access{}, nil, federationtest.Ground.Core())
			plane := []netip.AddrPort{r.Topology.Node(federationtest.Plane).Address, r.Topology.Node(r.a.id).Address}
			ground := []netip.AddrPort{r.Topology.Node(federationtest.Ground).Address, r.Topology.Node(r.b.id).Address}
			p := r.served(r.a1)
			hangUp := r.call(p)
			r.announce(r.a, r.b, 0, 2*second, 10*second)
			r.wait(2 * second)
			r.After(cutAfter, func() {
				r.Drop = func(from, to netip.AddrPort) bool {
					return slices.Contains(plane, from) && slices.Contains(ground, to) || slices.Contains(plane, to) && slices.Contains(ground, from)
				}
			})
			r.handOver(p, r.b1)
			hangUp()
			r.requireWhole(p, hear)
		})
	}
}

// Bug 1802. The gNB asks for one end of a call, whose command then waits 3 s for the other.
func TestAWaitingCallIsNotSentToACoreThatHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		withItsEdge bool
		from, to    time.Duration // of the cut, after the gNB has asked
		handovers   int
	}{
		"the core dies":                 {false, 600 * ms, time.Minute, 0},
		"it is cut off with its edge":   {true, 600 * ms, time.Minute, 0},
		"just 1.5 s before the command": {false, 1500 * ms, time.Minute, 0},
		"with its edge, 0.25 s before":  {true, 2800 * ms, time.Minute, 0}, // bug 1822
		"the core only stalls":          {false, 2 * second, 3100 * ms, 1},
		"its edge stalls with it":       {true, 2500 * ms, 3100 * ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			p, q := r.served(r.a1), r.served(r.a1)
			hangUp := r.converse(p, q)
			r.announce(r.a, r.b, 0, 2*second, 40*second)
			r.wait(3 * second)
			cut := []netip.AddrPort{r.Topology.Node(federationtest.Other).Address}
			if c.withItsEdge {
				cut = append(cut, r.Topology.Node(r.b.id).Address)
			}
			r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
			r.After(c.from, func() {
				r.Drop = func(from, to netip.AddrPort) bool { return slices.Contains(cut, from) != slices.Contains(cut, to) }
			})
			r.After(c.to, func() { r.Drop = nil })
			r.wait(6 * second)
			r.require(p.Handovers == c.handovers && p.Serving(), "the UE has been handed over %d times, and is %v", p.Handovers, p)
			gap := max(r.longestGap(p.down), r.longestGap(q.down))
			r.require(gap < 300*ms, "the call is silent for %v", gap)
			hangUp()
		})
	}
}

// The two directions' frames are at every distance from each other, and the gNB asks at every point between them.
// A call may lose one frame's turn, and the tenth of a millisecond by which its new way can be longer.
func TestACommandGoesAtTheBestMomentBetweenTwoFrames(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.forwardData()
	var worst time.Duration
	for apart := time.Duration(0); apart < 20*ms; apart += ms {
		p, over := r.served(r.a1), false
		var frame func()
		frame = func() {
			if !over {
				r.sendUp(p, true)
				r.After(apart, func() { r.sendDown(p, p.Address, true) })
				r.After(20*ms, frame)
			}
		}
		frame()
		r.wait(200*ms + 7*apart)
		r.handOver(p, r.b1)
		worst, over = max(worst, r.longestGap(p.up), r.longestGap(p.down)), true
	}
	r.require(worst <= 40*ms+ms/10, "a call is silent for %v", worst)
}
