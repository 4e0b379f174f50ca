package sim

import (
	"testing"

	"baton/internal/model/session"
)

// A hold has the phone's last report, and the downlink that the report did not acknowledge. These have a packet fall between the two.
func TestAPacketThatAReportHasAcknowledgedIsNotSpentTwice(t *testing.T) {
	const balance = 100_000
	packet := flow{bytes: session.MTU}
	for name, download := range map[string]func(s scene, a *subscriber){
		"it is overtaken on the radio": func(s scene, a *subscriber) {
			mend := s.afflict([]*link{&a.handset.down}, trouble{delay: 300 * ms})
			s.send(nil, a, packet)
			s.run(100 * ms)
			mend()
			a.handset.down.last = 0
			s.send(nil, a, packet)
			s.send(nil, a, packet)
			s.run(400 * ms)
		},
		"it waits until the phone is heard": func(s scene, a *subscriber) {
			heal := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
			s.send(nil, a, packet)
			s.run(200 * ms)
			s.interrupt(s.onPath(s.topology.ServingShard(planeA, a.handset.session), a), "killed", 10*second)
			s.run(2 * second)
			heal()
			s.send(nil, a, packet)
			s.run(200 * ms)
		},
	} {
		stage(t, name, 3, usual(), func(s scene) {
			a := s.attached(planeA)
			s.prepay(a, balance)
			s.run(second)
			download(s, a)
			s.require(a.down.taken >= 2*session.MTU, "it has taken %d bytes", a.down.taken)
			s.restartPhone(a)
			s.servedBy(a, planeA, 15*second)
			s.run(3 * second)
			s.requireCredit(a, balance-a.used())
		})
	}
}
