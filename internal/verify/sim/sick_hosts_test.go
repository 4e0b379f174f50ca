package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/known"
)

// starve gives links the queue of a host that is short of processor time, whatever it is sent.
// Again and again their delay grows by degrees to as much as most, and drains. Nothing is lost.
func (s scene) starve(links []*link, most, rest time.Duration) {
	const step = 2 * ms
	var delay, peak, growth, restsUntil time.Duration
	s.every(step, func() bool {
		change := -min(delay, step*9/10)
		switch {
		case delay < peak:
			change = growth
		case delay > 0:
			peak = 0
		case restsUntil == 0:
			restsUntil = s.now + s.between(0, 2*rest)
		case s.now >= restsUntil:
			peak, growth, restsUntil = s.between(most/4, most), s.between(step/4, 3*step), 0
		}
		delay += change
		s.afflict(links, trouble{delay: change})
		return true
	})
}

func (s scene) linksOfHost(n *node) []*link {
	return slices.Concat(s.linksBetween([]*node{n}, s.nodes), n.radioLinks(), n.gatewayLinks())
}

// A busy host's queues look like a thin link's, which would take the second legs that a sick host makes necessary.
// The first stalls are heard while the mesh learns which host is which.
func TestCallsOutliveAHostThatKeepsStallingBesideABusyOne(t *testing.T) {
	for _, sick := range []string{"anchor", "plane"} {
		for _, busy := range []string{"anchor", "phones and gateway"} {
			stage(t, "sick "+sick+"/busy "+busy, 2, withRelay(), stallsBesideABusyHost(sick, busy))
		}
	}
}

// About one seed in 15 drops a call.
func TestNoCallDropsAtAStallingPlaneWhileItsPhonesAndGatewayAreBusy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		w := newWorld(seed, steps())
		v := w.play(func() {
			w.build(withRelay())
			stallsBesideABusyHost("plane", "phones and gateway")(scene{w})
		})
		if v != nil {
			showViolation(t, 721, "test", v)
			return
		}
	}
	known.BugByChance(t, 721, nil)
}

func stallsBesideABusyHost(sick, busy string) func(scene) {
	return func(s scene) {
		phones, talks := s.crowd(9, 0, radioDelay)
		nodes := map[string][]*node{"anchor": s.nodesOfShard(s.topology.AnchorOf(phones[0].handset.address)), "plane": s.nodesOfCore(planeA)}
		replica := s.random.IntN(3)
		links := s.linksOfHost(nodes["anchor"][(replica+1)%3])
		if busy != "anchor" {
			links = nil
			for _, n := range s.nodes {
				links = slices.Concat(links, n.radioLinks(), n.gatewayLinks())
			}
		}
		s.starve(links, 70*ms, 100*ms)
		s.run(second)
		s.starve(s.linksOfHost(nodes[sick][replica]), 350*ms, 300*ms)
		s.run(2 * second)
		since := s.now
		s.run(8 * second)
		s.hush(talks...)
		for _, a := range phones {
			silence := s.longestUplinkSilence(a, since)
			s.require(silence <= dropLimit, "an uplink is silent for %v", silence)
		}
		heard := s.silencesOver(100*ms, since)
		s.require(heard <= 2*len(phones), "%d calls have %d silences of over 100 ms", len(phones), heard)
	}
}

// silencesOver counts the silences since a moment, in both directions of all calls.
func (s scene) silencesOver(limit, since time.Duration) (count int) {
	heard := map[[2]*subscriber][]time.Duration{}
	for _, p := range s.packets {
		if ends := [2]*subscriber{p.from, p.to}; p.copies > 0 && p.heardAt > since {
			heard[ends] = append(heard[ends], p.heardAt)
		}
	}
	for _, times := range heard {
		slices.Sort(times)
		for i := 1; i < len(times); i++ {
			if times[i]-times[i-1] > limit {
				count++
			}
		}
	}
	return count
}
