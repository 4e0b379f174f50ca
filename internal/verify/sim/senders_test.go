package sim

import "testing"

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
