package meter

import (
	"testing"
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// offer takes a packet of 1,000 bytes from a host as a serving path does, and reports whether the phone is sent it.
func (r *replica) offer(from session.Address) bool {
	packet := frame.Pack(nil, 1, frame.Data, 1, pathtest.UDP(from, 2, 9, 9, 1000, false))
	greeting, passes := Greeting{}, true
	if r.Screens() {
		greeting, _, passes = r.Screen(r.now, &frame.Origin{ID: 1}, &packet)
	}
	if !passes || r.Downlink(r.now, &packet) != Carried {
		return false
	}
	r.counter++
	r.Greeted(greeting, &packet)
	return true
}

// Bug 377. The liar keeps sending its list again, and has its host change addresses.
func TestGreetingsAreNotHeldAgainstAPhoneAndGiveALiarLittle(t *testing.T) {
	const seconds = 6000
	r, free := newReplica(0), 0
	for n := range 10 * seconds {
		r.now = r.now.Add(100 * time.Millisecond)
		r.Guests(&radio.Guests{})
		r.Guests(&radio.Guests{Digest: 1})
		if r.offer(session.Address(10 + n)) {
			free += 1000
		}
		r.admit(0)
	}
	if free < mostDenied || free > 1000*seconds+2*GreetingBytes {
		t.Errorf("%d bytes are free in %d s", free, seconds)
	}
	if r.denied > 0 || r.sentDown(frame.Data) > 0 {
		t.Errorf("it seems to deny %d bytes here, and %d at its home", r.denied, r.sentDown(frame.Data))
	}
}

func TestAListCountsOnlyOnceItIsWhole(t *testing.T) {
	r, a, b := newReplica(0), flow.HostSender(10), flow.HostSender(11)
	page := func(s flow.Sender) {
		r.Guests(&radio.Guests{Digest: 1 + a.Hash() + b.Hash(), Senders: []uint64{uint64(s)}})
	}
	passed := func(from session.Address) (packets int) {
		for range 10 {
			if r.offer(from) {
				packets++
			}
		}
		return packets
	}
	page(a)
	page(a)
	if n := passed(11); n != 10 {
		t.Errorf("%d packets pass from the sender on the missing page", n)
	}
	page(b)
	if guest, stranger := passed(10), passed(12); guest != 10 || stranger != GreetingBytes/1000 {
		t.Errorf("%d packets pass from a guest, and %d from a stranger", guest, stranger)
	}
}
