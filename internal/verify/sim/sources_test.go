package sim

import (
	"testing"

	"baton/internal/phone"
)

// sendFromManySessions has a phone take a packet from each of many sessions of another.
func (s scene) sendFromManySessions(a, sender *subscriber) {
	for range 70 {
		sender.handset.attach()
		s.servedBy(sender, planeA, 5*second)
		s.run(100 * ms)
		s.send(sender, a, dataFlow)
		s.run(200 * ms)
	}
}

func TestAPhoneWithManySendersKeepsItsEpochAndHearsNewOnes(t *testing.T) {
	stage(t, "idle", 1, usual(), func(s scene) {
		a, sender := s.attached(planeA), s.provisioned(planeA)
		s.sendFromManySessions(a, sender)
		s.requireEachPacketOnce()
		s.require(a.handset.count(phone.Left) == 0, "it has given up its core, which it could not get back during a cut")
	})
	stage(t, "in a call", 1, usual(), func(s scene) {
		a, sender := s.attached(planeA), s.provisioned(planeA)
		s.converse(a, nil, voiceFlow)
		s.sendFromManySessions(a, sender)
		s.gateways[0].kill()
		s.gateways[0].start()
		s.run(2 * second)
		since := s.now
		s.run(second)
		s.require(s.heardBytes(nil, a, since) > 0, "the call is deaf")
	})
}
