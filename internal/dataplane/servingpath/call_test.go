package servingpath

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// outcome is all that a replica has shown of one call.
type outcome struct {
	steps   []string
	reading session.Reading
	settled int // steps after which it was
}

// playCall plays a call among losses, copies, replays, reports and changes. general keeps it from staying settled.
func playCall(seed uint64, general bool) (o outcome) {
	random, r := rand.New(rand.NewPCG(seed, 1)), newRig(int(seed%2))
	h := r.hold(0, session.Serving)
	r.wait(ticketFor)
	var number frame.Number
	down := func(n frame.Number) {
		f := frame.Frame{Kind: frame.Downlink, Origin: frame.Origin{ID: 1}, Packet: pathtest.Packet(pathtest.FarEnd, h.Address, frame.Voice, n)}
		f.Packet.Receiver = frame.PhoneIncarnation(h.ID, h.Epoch)
		if n%2 == 0 {
			f.Origin.Ack = frame.Ack{By: frame.GatewayIncarnation(pathtest.Gateway.Node(0), frame.Life(1+n/200)), Taken: uint64(n) * 88}
		}
		r.Downlink(anchor, &f)
	}
	rare := []func(){
		func() { number += 3 },
		func() { down(max(number, 3) - 2) },
		func() { r.play(h.last) },
		func() { h.send(pathtest.FarEnd, frame.Data) },
		func() { h.Profile.Version, h.Profile.Barred = h.Profile.Version+1, random.IntN(3) == 0; r.Hold(h.Held) },
		func() { h.replicas = h.replicas.With(1, 1+random.IntN(2)) },
		func() { r.SetLease(anchor, r.now().Add(time.Duration(random.IntN(8000))*time.Millisecond)) },
		func() { r.links.Level = [...]triage.Level{0, triage.SecondLegs}[random.IntN(2)] },
	}
	for step := range 1500 {
		r.wait(10 * time.Millisecond)
		var sent []pathtest.Sent
		switch choice := random.IntN(40); {
		case step%40 == 0 && step%600 < 450:
			h.signal(&radio.Report{Acknowledged: uint32(step)})
		case choice == 0:
			rare[random.IntN(len(rare))]()
		case choice%2 == 0:
			number++
			down(number)
		default:
			sent = h.send(pathtest.FarEnd, frame.Voice)
		}
		if general {
			r.bearers.Get(h.ID)
		} else if r.runs(r.calls.Get(h.ID)) {
			o.settled++
		}
		signals, packets := h.heard()
		o.steps = append(o.steps, fmt.Sprint(sent, r.mesh.Take(), len(signals), packets))
	}
	b := r.bearers.Get(h.ID)
	o.steps = append(o.steps, fmt.Sprint(b.counter, b.heardAt, b.traffic.voiceAt, b.traffic.anchorAt, b.traffic.inbound, *r.counts))
	o.reading = b.traffic.meter.Reading(b.Held, 0)
	return o
}

func TestASettledCallIsCarriedExactlyAsAnyOther(t *testing.T) {
	settled := 0
	for seed := range uint64(40) {
		short, general := playCall(seed, false), playCall(seed, true)
		for i := range short.steps {
			if short.steps[i] != general.steps[i] {
				t.Fatalf("seed %d, step %d: the short way gives\n%s\nand the general way\n%s", seed, i, short.steps[i], general.steps[i])
			}
		}
		if !reflect.DeepEqual(short.reading, general.reading) {
			t.Errorf("seed %d: the readings are %+v and %+v", seed, short.reading, general.reading)
		}
		settled += short.settled
	}
	if settled < 40*1500/3 {
		t.Errorf("the calls were settled for only %d steps", settled)
	}
}

func TestACallFitsThreeCacheLines(t *testing.T) {
	if size := unsafe.Sizeof(call{}); size > 3*64 {
		t.Errorf("it has %d bytes", size)
	}
}
