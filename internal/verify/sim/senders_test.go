package sim

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/phone"
)

func TestAPhoneWithMoreBusySendersThanAReportHoldsReportsEveryCount(t *testing.T) {
	stage(t, "44, and a new balance", 1, usual(), func(s scene) {
		a, talks, each := s.attached(planeA), &talk{}, flow{bytes: 100, every: 80 * ms}
		var senders []*subscriber
		for range 44 {
			b := s.provisioned(planeA)
			b.handset.attach()
			senders = append(senders, b)
		}
		s.run(3 * second)
		s.afflict([]*link{&a.handset.up, &a.handset.down}, trouble{delay: 60 * ms})
		for _, b := range senders {
			s.stream(talks, b, a, each)
		}
		s.run(second)
		s.prepay(a, 1e9)
		s.run(4 * second)
		a.handset.switchOff()
		s.hush(talks)
		s.demandRest()
		s.require(a.down.billed > a.down.taken*3/4, "%d bytes are billed of %d", a.down.billed, a.down.taken)
	})
}

func TestAPhoneThatCanTakeNothingForAWhileIsNotSlowedAfterwards(t *testing.T) {
	stage(t, "for 5 s under 12 Mbit/s", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		take := func(on bool) { a.handset.do(func(b *phone.Beam, _ mono.Time) { b.SetTaking(0, on) }) }
		sent := func() (packets uint64) {
			for _, n := range s.nodesOfCore(planeA) {
				packets += n.life.shard.Status().Counters["packets_downlink"]
			}
			return packets
		}
		take(false)
		s.stream(&talk{}, nil, a, flow{bytes: 1200, every: 800 * time.Microsecond})
		s.run(5 * second)
		s.require(sent() < 300, "it has been sent %d packets, which it would seem to deny", sent())
		take(true)
		s.run(second)
		s.require(a.down.taken > 1_200_000, "it gets %d bytes of 1,500,000", a.down.taken)
	})
}
