package phone

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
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

// flood returns how much a phone takes of what the nth session of a stranger sends.
func flood(b *Beam, p *phone, from session.Address, n uint64) (taken uint64) {
	origin, packet := &frame.Origin{ID: frame.MaxGatewayOrigin + n}, &frame.Packet{Source: from, Size: 1250}
	for taken < 2*p.profile.Service.MostUnanswered() && b.welcomes(p, origin, packet) {
		taken += uint64(packet.Size)
	}
	return taken
}

// Bug 377.
func TestAStrangerThatAttachesAgainGetsOnlyAGreeting(t *testing.T) {
	for _, step := range []int{0, 1} { // with a fixed address, or the next
		b, p := &Beam{}, &phone{flows: &flows{}}
		flood(b, p, pathtest.Address(1), 0)
		for n := 1; n <= 4; n++ {
			if taken := flood(b, p, pathtest.Address(1+step*n), uint64(n)); taken < 2*session.MTU || taken > 4096 {
				t.Errorf("it takes %d bytes of the stranger's next session", taken)
			}
		}
	}
}

func TestWhatAnAnsweredPhoneHadSentLeavesRoomForOthers(t *testing.T) {
	b, p, caller := &Beam{}, &phone{flows: &flows{}}, pathtest.Address(1)
	most := flood(b, p, caller, 0)
	b.sentTo(p, pathtest.UDP(pathtest.Address(0), caller, 0, 0, 100, false), frame.PhoneIncarnation(frame.MaxGatewayOrigin, 1))
	if taken := flood(b, p, pathtest.Address(2), 1); taken != most {
		t.Errorf("it takes %d bytes of the next stranger, and %d of the first", taken, most)
	}
}

func TestAStrangerCannotDrainAPhoneHoweverOftenItAttaches(t *testing.T) {
	b, p := &Beam{}, &phone{flows: &flows{}}
	var taken uint64
	for n := range uint64(1000) {
		taken += flood(b, p, pathtest.Address(1), n)
	}
	var wrong error
	if taken > 2*p.profile.Service.MostUnanswered() {
		wrong = fmt.Errorf("a thousand sessions have cost it %d bytes", taken)
	}
	known.Bug(t, 377, wrong)
}
