package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

func servedUnderTwoCores(start mono.Time) (*Beam, *phone) {
	var w witness
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	p := b.at(start, b.Add(SIM{}, 1))
	p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}, {federationtest.Other.Core(), mono.Never}}
	p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, start
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	p.servedBy = p.node.Shard()
	return b, p
}

// A whole footprint asks at once, so a live core's offer may be slow. To go back to the dead core would cost a call more.
func TestACallWaitsForAnOfferFromACoreThatIsAnsweringOthers(t *testing.T) {
	const start = mono.Time(time.Hour)
	b, p := servedUnderTwoCores(start)
	b.stopwatchOf(federationtest.Other.Core()).latest = 8 * time.Millisecond
	p.active().voiceAt = start
	b.abandon(p)
	for now := start; now.Sub(start) < callHomePatience; now = now.Add(time.Millisecond) {
		p.flows.voiceAt, b.hearingAt[p.node] = now, now
		if b.Flush(now); p.node.Core() != federationtest.Other.Core() {
			t.Fatalf("it went back after %v", now.Sub(start))
		}
	}
}

// An overloaded core answers some phones and not others. If those left, they would overload its neighbour too.
func TestAPhoneStaysWithACoreThatIsAnsweringOthers(t *testing.T) {
	const start, step, diesAfter = mono.Time(time.Hour), 20 * time.Millisecond, 3 * time.Second
	for name, c := range map[string]struct {
		inCall bool
		within time.Duration
	}{"in a call": {true, 200 * time.Millisecond}, "sending data": {false, time.Second}} {
		b, p := servedUnderTwoCores(start)

		now := start
		for ; p.state == served && now.Sub(start) < time.Minute; now = now.Add(step) {
			if now.Sub(start) <= diesAfter {
				b.onAir[p.node], b.hearingAt[p.node] = now, now
			}
			b.advance(now)
			if c.inCall {
				p.active().voiceAt = now
			}
			b.expect(p, dataPatience)
			b.step(p)
			b.Flush(now)
		}
		if waited := now.Sub(start) - diesAfter; p.state != searching || waited < 0 || waited > c.within {
			t.Errorf("%s, it is in state %d, %v after its core stopped answering others", name, p.state, waited)
		}
	}
}

func TestAFewSlowPingsDoNotSlowAnEscapeButASlowerRadioDoes(t *testing.T) {
	const start, quick, slow = mono.Time(time.Hour), 8 * time.Millisecond, 60 * time.Millisecond
	b, p := servedUnderTwoCores(start)
	pingFor := func(span, roundTrip time.Duration) {
		for until := b.now.Add(span); b.now < until; b.advance(b.now.Add(timeOften)) {
			b.timeRadio(p)
			b.advance(b.now.Add(roundTrip))
			b.timed(p.node.Core(), &radio.Ping{Nonce: b.stopwatchOf(p.node.Core()).nonce})
		}
	}
	pingFor(timeOften, slow)
	pingFor(timeOften, quick)
	pingFor(timeEvery/2, slow)
	if b.roundTrip(p) != quick {
		t.Errorf("it reckons with %v", b.roundTrip(p))
	}
	if pingFor(2*timeEvery, slow); b.roundTrip(p) != slow {
		t.Errorf("it still reckons with %v", b.roundTrip(p))
	}
}
