package phone

import (
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/protocol/frame"
)

func TestAKernelsRefusalsCountTowardWhatAStrangerMayCost(t *testing.T) {
	own, stranger := pathtest.Address(0), pathtest.Address(1)
	refusal := pathtest.UDP(own, stranger, 0, 0, 576, false)
	refusal[9], refusal[20] = 1, 3 // ICMP, destination unreachable
	b, p := &Beam{}, &phone{flows: &flows{}}
	origin, packet := &frame.Origin{ID: frame.MaxGatewayOrigin}, &frame.Packet{Source: stranger, Size: 1228}
	var paid uint64
	for b.welcomes(p, origin, packet) {
		b.sentTo(p, refusal, 0)
		paid += uint64(packet.Size) + uint64(len(refusal))
	}
	if most := p.profile.Service.MostUnanswered(); paid < most*9/10 || paid > most+uint64(len(refusal)) {
		t.Errorf("it has paid for %d bytes, and its plan allows %d", paid, most)
	}
}
