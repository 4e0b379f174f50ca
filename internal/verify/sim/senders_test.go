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

// The sender is away while its receiver moves, and then has so many others that it forgets the flow.
func TestWhatIsOpenInAFlowThatItsReceiverHasForgottenComesBack(t *testing.T) {
	l := usual()
	l.pool = 128
	stage(t, "64 senders", 1, l, func(s scene) {
		const balance = 100_000
		a, b, upload := s.attached(ground), s.attached(planeA), &talk{}
		var others []*subscriber
		for range 64 {
			others = append(others, s.provisioned(planeB))
			others[len(others)-1].handset.attach()
		}
		s.prepay(a, balance)
		s.stream(upload, a, b, dataFlow)
		s.run(300 * ms)
		hear := s.afflict([]*link{&b.handset.down}, trouble{cuts: 1})
		s.run(300 * ms)
		upload.over = true
		appear := a.handset.fade()
		s.run(second)
		hear()
		s.handOver(planeB, b)
		s.run(10 * second)
		for _, other := range others {
			s.send(other, b, dataFlow)
			s.run(20 * ms)
		}
		appear()
		s.run(10 * second)
		s.spendOn(a, balance, 30*second)
	})
}

func TestAPhoneThatCanTakeNothingForAWhileIsNotSlowedAfterwards(t *testing.T) {
	stage(t, "for 5 s under 12 Mbit/s", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		s.askForDownload(a)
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
