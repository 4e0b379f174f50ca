package phone

import (
	"testing"
	"time"

	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/frame"
)

func TestWhatIsOpenAtAReceiverThatIsOnlySilentComesBackWhenItAnswers(t *testing.T) {
	f := newFarSide(3000)
	f.beam.bySession.Put(f.phone.id, f.phone)
	for f.send(1000) {
	}
	if f.wait(time.Hour); f.question != 0 || f.send(1000) {
		t.Fatal("it takes silence for proof that the receiver has gone")
	}
	f.take(f.packets[0])
	f.hear(f.takeClose(f.closes[len(f.closes)-1]))
	if got := [...]bool{f.send(1000), f.send(1000), f.send(1000)}; got != [...]bool{true, true, false} {
		t.Errorf("it may send %v", got)
	}
}

func TestACallToAPhoneThatNeverAnswersTiesUpLittleCredit(t *testing.T) {
	f := newFarSide(1 << 20)
	f.flow.To = frame.PhoneIncarnation(f.phone.id+1, 1)
	for range 3000 {
		f.send(200)
		f.wait(20 * time.Millisecond)
	}
	if f.phone.wallet.open > 2*stalledBytes {
		t.Errorf("%d bytes are open after a minute", f.phone.wallet.open)
	}
}

// Bug 4282.
func TestTheWaitForANewGatewayNodesAckIsNoSilence(t *testing.T) {
	const turnsAfter, acknowledgedAfter = 160 * time.Millisecond, 400 * time.Millisecond
	r, told := newReporter(), time.Duration(0)
	r.notes = func(note *frame.Packet) {
		if m, ok := note.Body().(*frame.Interrupted); ok {
			told = m.Silence
		}
	}
	old, next := frame.GatewayIncarnation(federationtest.Plane, 1), frame.GatewayIncarnation(federationtest.Plane, 2)
	u := &r.phone.flows.unacknowledged
	u.sent(r.now, old, true)
	for after := turnsAfter; after < acknowledgedAfter; after += 20 * time.Millisecond {
		u.sent(r.now.Add(after), next, false)
	}
	r.beam.at(r.now.Add(acknowledgedAfter), 0).heardGateway(next, 9)
	if r.beam.Flush(r.now.Add(acknowledgedAfter)); told != turnsAfter {
		t.Errorf("it tells of a silence of %v, and no node was sent its frames for %v", told, turnsAfter)
	}
}
