package edge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/model/federation"
)

// filter is what a gNB or its firewall does to a request on N3.
type filter = func() (delay time.Duration, passes bool)

// bucket passes one request for each interval, and saves up to depth.
func bucket(interval time.Duration, depth int) func(*rig) filter {
	return func(r *rig) filter {
		var fullAt mono.Time
		return func() (time.Duration, bool) {
			if fullAt.Sub(r.Now()) > time.Duration(depth-1)*interval {
				return 0, false
			}
			fullAt = max(fullAt, r.Now()).Add(interval)
			return 0, true
		}
	}
}

// quota passes the first requests of each period.
func quota(period time.Duration, most int) func(*rig) filter {
	return func(r *rig) filter {
		passed := map[mono.Time]int{}
		return func() (time.Duration, bool) {
			this := r.Now() / mono.Time(period)
			passed[this]++
			return 0, passed[this] <= most
		}
	}
}

// limitsPerSecond leave a gNB its rounds, and limitsPerMinute do not.
var (
	limitsPerSecond = map[string]func(*rig) filter{
		"a bucket of 1, 1 a second":    bucket(second, 1),
		"a bucket of 5, 10 a second":   bucket(100*ms, 5),
		"a bucket of 1, 40 a second":   bucket(25*ms, 1),
		"a bucket of 200, 10 a second": bucket(100*ms, 200),
		"a bucket of 5, 100 a second":  bucket(10*ms, 5),
		"1 in each second":             quota(second, 1),
		"10 in each second":            quota(second, 10),
		"45 in each second":            quota(second, 45),
		"1,000 in each second":         quota(second, 1000),
	}
	limitsPerMinute = map[string]func(*rig) filter{
		"a bucket of 1, 1 a minute":  bucket(time.Minute, 1),
		"a bucket of 5, 30 a minute": bucket(2*second, 5),
		"20 in each minute":          quota(time.Minute, 20),
		"100 in each minute":         quota(time.Minute, 100),
		"129 in each 5 s":            quota(5*second, 129),
		"2,900 in each minute":       quota(time.Minute, 2900),
	}
)

// servedBehind returns a UE of a new gNB, whose requests pass a filter.
func (r *rig) servedBehind(f filter) *phone {
	r.a1.filter = f
	r.replace(r.a1)
	return r.served(r.a1)
}

// Bug 2073.
func TestAGNBThatLimitsItsEchoResponsesIsServedAndBilledFor(t *testing.T) {
	for _, limits := range []map[string]func(*rig) filter{limitsPerSecond, limitsPerMinute} {
		for name, limit := range limits {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, federation.Access{}, nil)
				p := r.servedBehind(limit(r))
				lost := r.a.count(edge.PathsLost)
				r.trickle(p, 12*second)
				for pause := range 12 {
					r.wait(time.Duration(pause) * 130 * ms)
					r.trickle(p, 30*ms)
				}
				r.require(r.a.count(edge.PathsLost) == lost, "its path has been down")
				r.restart(0)
				r.trickle(p, 8*second)
				r.wait(second)
				r.requireExactBills()
			})
		}
	}
}

// Bugs 2073 and 4104. Until the edge has slowed down, it hears just what it would through a full queue.
func TestALimitThatIsSetDuringADownloadLeavesOnlyItsTrialUnbilled(t *testing.T) {
	for name, limit := range limitsPerSecond {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, federation.Access{}, nil)
			p := r.served(r.a1)
			r.trickle(p, second)
			r.a1.filter = limit(r)
			r.trickle(p, 12*second)
			r.wait(second)
			r.require(r.a.count(edge.PathsLost) <= 1, "its path has been down %d times", r.a.count(edge.PathsLost))
			billed := r.finalBills()[p.IMSI]
			unbilled := len(p.down.heard) - int(billed[1]/88)
			r.require(billed[0] == p.up.bytes && unbilled >= 0 && unbilled <= packetsIn(5500*ms), "it is billed %v, and %d packets that it heard are not", billed, unbilled)
		})
	}
}

// Bug 2073, and a limit. Until a quota has run out in a trial, the edge has heard just what it would have in cuts.
func TestAQuotaThatIsSetLaterIsTakenForOnlyAFewCuts(t *testing.T) {
	const kept = 256 << 10 / 88 // packets wait for a path that is down
	for _, c := range []struct {
		period     time.Duration
		most, cuts int
	}{{time.Minute, 100, 2}, {10 * second, 250, 2}, {2 * time.Minute, 3400, 4}} {
		t.Run(fmt.Sprint(c.most, " in ", c.period), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, federation.Access{}, nil)
			p := r.served(r.a1)
			r.a1.filter = quota(c.period, c.most)(r)
			for range c.cuts + 1 {
				r.sendUp(p, false) // or the far end is a stranger
				r.trickle(p, c.period)
			}
			r.wait(second)
			r.require(r.a.Status().GNBs[0].Mute && r.a.count(edge.PathsLost) <= uint64(c.cuts), "its path has been down %d times", r.a.count(edge.PathsLost))
			unbilled := len(p.down.heard) - int(r.finalBills()[p.IMSI][1]/88)
			r.require(unbilled >= 0 && unbilled <= c.cuts*(packetsIn(3700*ms)+kept), "%d packets are heard, and not billed", unbilled)
		})
	}
}

func TestACutBehindALimitIsNotBilled(t *testing.T) {
	for name, limit := range limitsPerSecond {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, federation.Access{}, nil)
			p := r.servedBehind(limit(r))
			r.trickle(p, 9*second)
			r.a1.dead = true
			r.trickle(p, 1600*ms)
			r.a1.dead = false
			r.trickle(p, 9*second)
			r.wait(second)
			excess := int(r.finalBills()[p.IMSI][1]/88) - len(p.down.heard)
			r.require(excess <= 0 && excess >= -packetsIn(second, second), "%d packets are heard, and %+d more are billed", len(p.down.heard), excess)
		})
	}
}

// Bug 800.
func TestAGNBThatEnforcesTheStandardsRateIsAskedAtThatRate(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	asked, limit := 0, bucket(time.Minute, 1)(r)
	p := r.servedBehind(func() (time.Duration, bool) { asked++; return limit() })
	for at := range 250 {
		if at == 120 {
			asked = 0
		}
		r.trickle(p, 20*ms)
		r.wait(980 * ms)
	}
	r.require(asked <= 2 && r.a.Status().GNBs[0].Mute, "it is asked %d times in 130 s, or not shown as mute", asked)
	r.requireExactBills()
}

// Bug 2133.
func TestAGNBThatReordersItsEchoResponsesIsBilledForAllButACut(t *testing.T) {
	for _, most := range []time.Duration{50 * ms, 200 * ms} {
		t.Run(fmt.Sprint(most), func(t *testing.T) {
			r, random := newRig(t, federation.Access{}, nil), rand.New(rand.NewPCG(1, 2))
			p := r.served(r.a1)
			r.a1.filter = func() (time.Duration, bool) { return time.Duration(random.Int64N(int64(most))), true }
			r.download(p, 5*second)
			r.a1.dead = true
			r.download(p, 300*ms)
			r.wait(100 * ms)
			r.a1.dead = false
			r.wait(second)
			r.download(p, 2*second)
			r.require(r.a.count(edge.WriteOffs) == 1, "%d write-offs", r.a.count(edge.WriteOffs))
			r.requireExactBills()
		})
	}
}

// Bug 2425. The later answers are still waiting for the lost one when the gNB dies.
func TestWhatAGNBHasAnsweredForIsBilledThoughItDiesJustAfterALostRequest(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.trickle(p, second)
	r.a1.mute = true
	r.trickle(p, 20*ms)
	r.a1.mute = false
	r.trickle(p, 140*ms)
	r.wait(30 * ms)
	r.a1.dead = true
	r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
	p.Camp(r.b1.GNB)
	r.sendUp(p, false)
	r.wait(15 * second)
	unbilled := len(p.down.heard) - int(r.finalBills()[p.IMSI][1]/88)
	r.require(unbilled >= 0 && unbilled <= packetsIn(40*ms), "%d packets are heard, and not billed", unbilled)
}

// Neither is taken for a limit, wherever its losses fall in a trial.
func TestAnN3ThatFlapsOrLosesDatagramsIsNotBilled(t *testing.T) {
	for name, isCut := range map[string]func(at time.Duration, random *rand.Rand) bool{
		"it is whole for a tenth of each second": func(at time.Duration, _ *rand.Rand) bool { return at%second >= 100*ms },
		"it is cut at random":                    func(at time.Duration, _ *rand.Rand) bool { return rand.NewPCG(uint64(at/(60*ms)), 3).Uint64()%3 == 0 },
		"it loses half":                          func(_ time.Duration, random *rand.Rand) bool { return random.IntN(2) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, random := newRig(t, federation.Access{}, nil), rand.New(rand.NewPCG(1, 2))
			p := r.served(r.a1)
			for at := time.Duration(0); at < 20*second; at += ms {
				r.a1.dead = isCut(at, random)
				if at%(10*ms) == 0 {
					r.sendDown(p, p.Address, false)
				}
				r.wait(ms)
			}
			r.a1.dead = false
			r.wait(5 * second)
			billed := int(r.finalBills()[p.IMSI][1] / 88)
			r.require(billed <= len(p.down.heard), "%d packets are heard, and %d billed", len(p.down.heard), billed)
		})
	}
}

// Bugs 800 and 2073. A filter that goes by the clock, and not by how much it is asked, lets the same requests through as a cut does.
// So no edge can bill the one and not the other.
func TestAFilterThatGoesByTheClockLooksJustLikeACut(t *testing.T) {
	answered := func(set func(c *cell, closed bool)) (at []mono.Time, billed uint64) {
		r := newRig(t, federation.Access{}, nil)
		p := r.served(r.a1)
		r.a1.number = func(n uint16) uint16 { at = append(at, r.Now()); return n }
		for range 5 {
			r.trickle(p, 100*ms)
			set(r.a1, true)
			r.trickle(p, 900*ms)
			set(r.a1, false)
		}
		return at, r.finalBills()[p.IMSI][1]
	}
	filtered, billedFiltered := answered(func(c *cell, closed bool) { c.mute = closed })
	cut, billedCut := answered(func(c *cell, closed bool) { c.dead = closed })
	if len(cut) == 0 || !slices.Equal(filtered, cut) || billedFiltered != billedCut {
		t.Errorf("%d answers and %d bytes billed behind the filter, and %d and %d behind the cut", len(filtered), billedFiltered, len(cut), billedCut)
	}
}
