package sim

import (
	"testing"

	"baton/internal/model/session"
)

// A hold has the phone's last report, and the downlink that the report did not acknowledge. These have a packet fall between the two.

var fullPacket = flow{bytes: session.MTU}

// overtake sends a packet that will arrive 100 ms after it returns, behind two others and their report.
func (s scene) overtake(a *subscriber) {
	mend := s.afflict([]*link{&a.handset.down}, trouble{delay: 300 * ms})
	s.send(nil, a, fullPacket)
	s.run(100 * ms)
	mend()
	a.handset.down.last = 0
	s.send(nil, a, fullPacket)
	s.send(nil, a, fullPacket)
	s.run(100 * ms)
}

// dieAfter has a prepaid phone take so many packets, lose its memory, and spend the rest of its balance.
func (s scene) dieAfter(packets uint64, download func(scene, *subscriber)) {
	const balance = 100_000
	a := s.attached(planeA)
	s.prepay(a, balance)
	s.run(second)
	download(s, a)
	if a.down.taken != packets*session.MTU {
		s.fail("script", "it has taken %d bytes", a.down.taken)
	}
	s.restartPhone(a)
	s.within(15*second, "it is served again", func() bool { return a.handset.served })
	s.run(3 * second)
	s.requireCredit(a, balance-a.used())
}

func TestAPacketThatAReportHasAcknowledgedIsNotSpentTwice(t *testing.T) {
	overtaken := func(s scene) {
		s.dieAfter(3, func(s scene, a *subscriber) {
			s.overtake(a)
			s.run(300 * ms)
		})
	}
	stage(t, "it is overtaken on the radio", 3, usual(), overtaken)
	stage(t, "it waits until the phone is heard", 3, usual(), func(s scene) {
		s.dieAfter(2, func(s scene, a *subscriber) {
			heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.send(nil, a, fullPacket)
			s.run(200 * ms)
			s.interrupt(s.onPath(s.topology.ServingShard(planeA, a.handset.session), a), "killed", 10*second)
			s.run(2 * second)
			heal()
			s.send(nil, a, fullPacket)
			s.run(200 * ms)
		})
	})
}

func TestAnOvertakenPacketIsNotSpentTwiceThoughItsReportIsLost(t *testing.T) {
	stage(t, "bug 362", 3, usual(), func(s scene) {
		s.dieAfter(3, func(s scene, a *subscriber) {
			s.overtake(a)
			heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.run(300 * ms)
			heal()
		})
	})
}

func TestAPrepaidPhoneLosesNothingOnARadioThatOnlyReorders(t *testing.T) {
	stage(t, "one datagram in 20 is 40 ms late", 2, usual(), func(s scene) {
		a, download := s.attached(planeA), &talk{}
		s.prepay(a, 10_000_000)
		s.run(second)
		a.handset.down.straggle = 40 * ms
		s.stream(download, nil, a, dataFlow)
		s.run(3 * second)
		s.hush(download)
		s.requireEachPacketOnce()
	})
}
