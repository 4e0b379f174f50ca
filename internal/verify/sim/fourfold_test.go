package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// A plane of slowPlane measures a budget of about slowRoom calls. No other host is short of time.
const slowRoom = 36

func slowPlane() layout {
	l := withDestinations(fourPlanes())
	l.weight = 250
	return l
}

// fourfold offers the last plane four times the calls that it can carry, by come. Meanwhile subscribers are barred, and others dial the emergency centre.
func fourfold(come func(s scene, count int) (phones []*subscriber, begin func() []*talk), fault func(scene)) func(scene) {
	const settledCalls, emergencies, bars = slowRoom/2 - 3, 3, 4
	return func(s scene) {
		for _, h := range append(s.hostsOf(s.nodes), s.hostsOf(nil)...) {
			h.card.slowness = 0.05
			if !slices.Contains(s.hostsOf(s.nodesOfCore(lastPlane)), h) {
				h.processor.slowness = 0.05
			}
		}
		settled, urgent, barred := s.attachedUnder(lastPlane, settledCalls), s.attachedUnder(lastPlane, emergencies), s.attachedUnder(lastPlane, bars)
		more, begin := come(s, 4*slowRoom-settledCalls)
		talks := s.dial(settled)
		s.run(2 * second)
		for s.clearCalls(settled, s.now-2*second) < settledCalls { // a burst of the shard's own may have refused a first try
			s.require(s.now < time.Minute, "the first calls do not come up")
			s.run(second)
		}
		began := s.now
		talks = append(talks, begin()...)
		var dialledAt []time.Duration
		for i, a := range barred {
			s.run(1500 * ms)
			s.change(a, admin.Change{Action: admin.Bar})
			s.after(5*second, func() {
				s.require(slices.ContainsFunc(a.handset.events, func(e phone.Event) bool { return e.Barred }), "a bar has taken over 5 s")
			})
			if i < emergencies {
				talks, dialledAt = append(talks, s.converse(urgent[i], nil, emergencyCall)), append(dialledAt, s.now)
			}
			if i == 1 {
				fault(s)
			}
		}
		s.run(6 * second)
		kept, others, heard := s.wholeCalls(settled, began), s.wholeCalls(more, s.now-2*second), 0
		for i, at := range dialledAt {
			heard += s.clearCalls(urgent[i:i+1], at)
		}
		s.require(kept == settledCalls && heard == emergencies, "%d settled calls and %d others are whole, and %d emergency calls are clear", kept, others, heard)
		for _, a := range slices.Concat(settled, urgent, more) {
			s.servedBy(a, lastPlane, 0)
		}
		s.hush(talks...)
		s.requireExactBills()
	}
}

func handedOver(s scene, count int) ([]*subscriber, func() []*talk) {
	phones := s.attachedUnder(planeA, count)
	for _, a := range phones {
		s.announce(planeA, lastPlane, a.cell, 10*second, 10*second)
	}
	s.run(8 * second)
	talks := s.dial(phones)
	return phones, func() []*talk {
		s.moveAll(phones, 10*second, lastPlane)
		return talks
	}
}

func dialled(s scene, count int) ([]*subscriber, func() []*talk) {
	phones := s.attachedUnder(lastPlane, count)
	return phones, func() []*talk {
		all := &talk{}
		for _, a := range phones {
			s.after(s.between(0, 4*second), func() {
				s.stream(all, a, nil, voiceFlow)
				s.stream(all, nil, a, voiceFlow)
			})
		}
		return []*talk{all}
	}
}

func TestAShardThatIsOfferedFourTimesItsCallsKeepsItsPromises(t *testing.T) {
	killLeader := func(s scene) {
		leader := s.leaderOf(lastPlane.Shard(0))
		s.require(leader != nil, "the shard has no leader")
		leader.kill(diskKept)
		s.after(9*second, leader.start)
	}
	stage(t, "handed over", 1, slowPlane(), fourfold(handedOver, func(scene) {}))
	stage(t, "handed over, and its leader dies", 1, slowPlane(), fourfold(handedOver, killLeader))
	stage(t, "dialled", 1, slowPlane(), fourfold(dialled, func(scene) {}))
	stage(t, "dialled, and its leader dies", 1, slowPlane(), fourfold(dialled, killLeader))
}
