package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// Nothing acknowledges a packet on N3, so some bills cannot be exact. These tests hold each to the bound in docs/reference/limits.md.

// packetsIn returns how many packets of a trickle can fall within some spans.
func packetsIn(spans ...time.Duration) (packets int) {
	for _, span := range spans {
		packets += int(span/(10*ms)) + 1
	}
	return packets
}

// misbilled plays a fault at several moments of a download, and demands that the packets billed, less those heard, stay in a range.
func misbilled(t *testing.T, least, most int, fault func(r *rig, p *phone)) {
	t.Helper()
	for after := second; after < 1500*ms; after += 70 * ms {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			p := r.served(r.a1)
			r.trickle(p, after)
			fault(r, p)
			r.wait(12 * second)
			excess := int(r.finalBills()[p.IMSI][1]/88) - len(p.down.heard)
			r.require(len(p.down.heard) >= 99 && excess >= least && excess <= most, "%d packets are heard, and %+d more are billed", len(p.down.heard), excess)
		})
	}
}

// Bugs 892 and 3144. The next process cannot know whether the first request in the cut had left.
func TestACutThatEndsWhileTheEdgeIsAwayIsBilledForARoundOrTwo(t *testing.T) {
	cutAndRestart := func(lasts time.Duration) func(r *rig, p *phone) {
		return func(r *rig, p *phone) {
			r.a1.dead = true
			r.trickle(p, lasts)
			r.a.kill()
			r.wait(10 * ms)
			r.a1.dead = false
			r.a.resume()
		}
	}
	t.Run("as it begins", func(t *testing.T) { misbilled(t, -packetsIn(20*ms), packetsIn(40*ms), cutAndRestart(60*ms)) })
	t.Run("before its path is down", func(t *testing.T) { misbilled(t, -packetsIn(20*ms), 0, cutAndRestart(100*ms)) })
	t.Run("after", func(t *testing.T) { misbilled(t, -packetsIn(20*ms), 0, cutAndRestart(710*ms)) })
}

// Bugs 892 and 2051.
func TestACutJustBeforeAHandoverIsNotBilledThoughAnEdgeEnds(t *testing.T) {
	for name, end := range map[string]func(r *rig){
		"the source dies": func(r *rig) { r.a.kill() },
		"the target restarts": func(r *rig) {
			r.wait(20 * ms)
			r.b.takeOver(0)
		},
	} {
		cutAndMove := func(lasts time.Duration) func(r *rig, p *phone) {
			return func(r *rig, p *phone) {
				r.a1.dead = true
				r.trickle(p, lasts)
				r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
				r.Await(300*ms, "the UE arrives", func() bool { return p.Handovers == 1 })
				end(r)
			}
		}
		t.Run(name, func(t *testing.T) { misbilled(t, -packetsIn(20*ms), 0, cutAndMove(400*ms)) })
		t.Run(name+" after its path is down", func(t *testing.T) { misbilled(t, -packetsIn(20*ms), 0, cutAndMove(710*ms)) })
	}
}

// Bug 1161. A fade is played by the UE's taking no packet.
func TestAUEPaysForWhatItsGNBTookAndNoMore(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.download(p, second)
	p.OnPacket = nil
	r.download(p, second)
	r.wait(second)
	r.require(len(p.down.heard) <= 100 && p.down.bytes == 200*88, "the UE has heard %d packets, of %d bytes", len(p.down.heard), p.down.bytes)
	r.requireExactBills()
}

// Bug 1161.
func TestOnlyACutThatFallsBetweenTwoRequestsIsBilled(t *testing.T) {
	cut := func(lasts time.Duration) func(r *rig, p *phone) {
		return func(r *rig, p *phone) {
			r.a1.dead = true
			r.trickle(p, lasts)
			r.a1.dead = false
			r.trickle(p, 200*ms)
		}
	}
	t.Run("10 ms", func(t *testing.T) { misbilled(t, -packetsIn(20*ms, 20*ms), 1, cut(10*ms)) })
	t.Run("30 ms", func(t *testing.T) { misbilled(t, -packetsIn(20*ms, 20*ms), 0, cut(30*ms)) })
}

// Bug 1480.
func TestDownlinkThatAUEHeardGoesUnbilledOnlyWithinItsLimits(t *testing.T) {
	for name, c := range map[string]struct {
		unbilled int
		fault    func(r *rig, p *phone)
	}{
		"nothing fails":           {0, func(*rig, *phone) {}},
		"its edge's machine dies": {packetsIn(600 * ms), func(r *rig, _ *phone) { r.killWithItsMachine(func() { r.wait(second) }) }},
		"its gNB dies":            {packetsIn(20 * ms), func(r *rig, _ *phone) { r.a1.dead = true }},
		"its gNB is not heard": {packetsIn(700 * ms), func(r *rig, p *phone) {
			r.a1.mute = true
			r.trickle(p, second)
		}},
		"an Echo Request is lost": {packetsIn(20*ms, 20*ms), func(r *rig, p *phone) {
			r.a1.mute = true
			r.trickle(p, 20*ms)
			r.a1.mute = false
			r.trickle(p, second)
		}},
	} {
		t.Run(name, func(t *testing.T) { misbilled(t, -c.unbilled, 0, c.fault) })
	}
}
