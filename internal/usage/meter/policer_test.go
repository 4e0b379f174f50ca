package meter

import (
	"encoding/binary"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// fragments returns a UDP datagram in so many full packets.
func fragments(port uint16, n int) (parts []session.Packet) {
	const moreFragments, unitsEach = 0x2000, (session.MTU - 20) / 8
	for i := range n {
		part, word := pathtest.UDP(1, 2, port, port, session.MTU, false), uint16(i*unitsEach)
		if i < n-1 {
			word |= moreFragments
		}
		binary.BigEndian.PutUint16(part[6:], word)
		parts = append(parts, part)
	}
	return parts
}

// judges returns the three places where a plan is enforced on data. Each says how many of some packets pass at a time.
func judges(service session.Service) map[string]func(time.Duration, []session.Packet) int {
	var (
		pace    Pace
		replica policy
		profile = session.Profile{Service: service}
	)
	count := func(passes func(mono.Time, session.Packet) bool) func(time.Duration, []session.Packet) int {
		return func(at time.Duration, packets []session.Packet) (n int) {
			for _, ip := range packets {
				if passes(mono.Time(1).Add(at), ip) {
					n++
				}
			}
			return n
		}
	}
	atReplica := func(dir direction) func(mono.Time, session.Packet) bool {
		return func(now mono.Time, ip session.Packet) bool {
			return replica.admits(now, &profile, dir, new(frame.Pack(nil, 1, frame.Data, 1, ip)))
		}
	}
	return map[string]func(time.Duration, []session.Packet) int{
		"the phone": count(func(now mono.Time, ip session.Packet) bool { return pace.Allows(now, &service, frame.Data, ip) }),
		"uplink":    count(atReplica(up)),
		"downlink":  count(atReplica(down)),
	}
}

// Bug 398.
func TestASlowPlanPassesOrDropsWholeDatagramsAtItsRate(t *testing.T) {
	const bitsPerS, seconds = 32_000, 100
	for _, parts := range []int{2, 7, 50} {
		for name, passes := range judges(session.Service{Data: true, RateBitsPerS: bitsPerS}) {
			bytes := 0
			for at := time.Duration(0); at < seconds*time.Second; at += 100 * time.Millisecond {
				n := passes(at, fragments(4500, parts))
				if n != 0 && n != parts {
					t.Fatalf("%s: %d of %d fragments pass", name, n, parts)
				}
				bytes += n * session.MTU
			}
			if allowed := bitsPerS / 8 * seconds; bytes < allowed || bytes > allowed+(parts+1)*session.MTU {
				t.Errorf("%s: %d bytes pass in datagrams of %d fragments, where the rate allows %d", name, bytes, parts, allowed)
			}
		}
	}
}

func TestEndlessFragmentsGainOneDatagram(t *testing.T) {
	for name, passes := range judges(session.Service{Data: true, RateBitsPerS: 32_000}) {
		if n := passes(0, fragments(4500, 2)) + passes(0, fragments(4500, 500)[1:]); n > 53 {
			t.Errorf("%s: %d packets pass at once", name, n)
		}
	}
}

// Bug 418.
func TestAPlanOfVoiceAloneCarriesCallSignallingAndNoOtherData(t *testing.T) {
	for name, passes := range judges(session.Service{Voice: true}) {
		for i, port := range []uint16{5060, 443, 5061, 4500, 53} {
			want := 2 * (1 - i%2)
			if n := passes(time.Duration(i)*time.Second, fragments(port, 2)); n != want {
				t.Errorf("%s: %d packets pass on port %d, want %d", name, n, port, want)
			}
		}
		flood := 0
		for at := 10 * time.Second; at < 20*time.Second; at += time.Millisecond {
			flood += passes(at, fragments(5060, 1)) * session.MTU
		}
		if flood > 10*signallingBitsPerS/8+2*session.MTU {
			t.Errorf("%s: %d bytes of signalling pass in 10 s", name, flood)
		}
	}
	for name, passes := range judges(session.Service{}) {
		if passes(0, fragments(5060, 2)) > 0 {
			t.Errorf("%s: signalling passes under a plan with no voice", name)
		}
	}
}
