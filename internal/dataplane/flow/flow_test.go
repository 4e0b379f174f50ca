package flow_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	start  = pathtest.Start
	farEnd = pathtest.FarEnd
)

var phone = pathtest.Address(0)

func TestAWindowAgreesWithASetAndFailsClosed(t *testing.T) {
	compareWithASet(t, flow.Window{})
	compareWithASet(t, flow.NewLongWindow())
}

func compareWithASet(t *testing.T, w flow.Window) {
	random, high := rand.New(rand.NewPCG(1, 2)), frame.Number(2000)
	taken := map[frame.Number]bool{high: true}
	w.Take(high)
	for range 200_000 {
		n := high + 5 - frame.Number(random.IntN(1200))
		if random.IntN(500) == 0 {
			n = high + frame.Number(random.IntN(3000))
		}
		want := taken[n] || n+w.Packets() <= high
		if w.Has(n) != want {
			t.Fatalf("with %d the highest, Has(%d) should be %v", high, n, want)
		}
		if !want {
			w.Take(n)
			taken[n], high = true, max(high, n)
		}
	}
}

func TestOneWindowTellsAnotherItsLatest(t *testing.T) {
	var from, to flow.Window
	for _, n := range []frame.Number{5, 100, 102, 130} {
		from.Take(n)
	}
	to.Take(101)
	to.Merge(from.Latest())
	for n := range frame.Number(140) {
		want := n >= 100 && n <= 102 || n == 130
		if to.Has(n) != want {
			t.Errorf("Has(%d) should be %v", n, want)
		}
	}
}

func TestAReceiverTakesOneCopyAndFencesOldEpochs(t *testing.T) {
	var in flow.Inbound
	for i, step := range []struct {
		epoch  session.Epoch
		class  frame.Class
		number frame.Number
		want   flow.Verdict
	}{
		{1, frame.Voice, 1, flow.First},
		{1, frame.Voice, 1, flow.Copy},
		{1, frame.Data, 1, flow.First},  // each class has its own numbers
		{2, frame.Voice, 1, flow.Copy},  // a repeat from the next core
		{2, frame.Voice, 3, flow.First}, // overtakes what the source has in flight
		{1, frame.Voice, 2, flow.Fenced},
		{1, frame.Data, 2, flow.Fenced},
		{2, frame.Voice, 2, flow.First}, // the fenced copy has left no trace
		{2, frame.Voice, 1 << 40, flow.First},
		{2, frame.Data, 1 << 40, flow.First},
		{2, frame.Voice, 4, flow.Copy},  // an owner can stop the flows of a session that it holds
		{3, frame.Voice, 5, flow.First}, // but not once it has lost it
		{3, frame.Data, 3, flow.First},
		{3, frame.Data, 3, flow.Copy},
	} {
		p := pathtest.Packet(phone, farEnd, step.class, step.number)
		got := in.Judge(step.epoch, &p)
		if got != step.want {
			t.Fatalf("step %d, %+v: the verdict is %d", i, step, got)
		}
		if got == flow.First {
			in.Take(start, step.epoch, &p)
		}
	}
}

func TestASessionFencesOnlyAnEarlierOne(t *testing.T) {
	in := flow.Inbound{Origin: 10, Epoch: 5}
	if !in.Fences(&frame.Origin{ID: 9, Epoch: 4}) || in.Fences(&frame.Origin{ID: 11, Epoch: 1}) {
		t.Error("a session should fence one that came before it, and no other")
	}
}

func TestMarkedTCPIsData(t *testing.T) {
	ip := pathtest.UDP(phone, farEnd, 22, 22, 88, true)
	ip[9] = 6
	var out flow.Classifier
	if out.Class(start, ip) != frame.Data {
		t.Error("it is stamped as voice")
	}
}

func TestOthersCannotUseUpACallsAllowance(t *testing.T) {
	var out flow.Classifier
	const seconds = 20
	var voiceBytes, frames int
	for now := start; now < start.Add(seconds*time.Second); now = now.Add(20 * time.Millisecond) {
		out.Heard(pathtest.UDP(phone, farEnd, 4000, 5000, 88, true))
		for range 3 { // over 1 Mbit/s, from the same host
			flood := out.Class(now, pathtest.UDP(farEnd, phone, 5002, 4000, 1000, true))
			if flood == frame.Voice {
				voiceBytes += 1000
			}
		}
		call := out.Class(now, pathtest.UDP(farEnd, phone, 5000, 4000, 88, true))
		if call != frame.Voice {
			t.Fatalf("frame %d of the call is stamped as data", frames)
		}
		voiceBytes, frames = voiceBytes+88, frames+1
	}
	most := (seconds + 2) * flow.VoiceBitsPerS / 8
	if voiceBytes > most || voiceBytes < most/2 {
		t.Errorf("%d bytes were voice; the allowance is %d", voiceBytes, most)
	}
}

func TestSoundKeepsItsPlaceBesideMarkedVideo(t *testing.T) {
	for _, answered := range []string{"neither", "video", "both"} {
		for _, videoBytes := range []int{400, 1200} {
			var out flow.Classifier
			video := 0
			for now := start; now < start.Add(20*time.Second); now = now.Add(20 * time.Millisecond) {
				if answered != "neither" {
					out.Heard(pathtest.UDP(farEnd, phone, 5002, 4002, 1200, true))
				}
				if answered == "both" {
					out.Heard(pathtest.UDP(farEnd, phone, 5000, 4000, 200, true))
				}
				for range 2 {
					if out.Class(now, pathtest.UDP(phone, farEnd, 4002, 5002, videoBytes, true)) == frame.Voice {
						video += videoBytes
					}
				}
				if out.Class(now, pathtest.UDP(phone, farEnd, 4000, 5000, 200, true)) != frame.Voice {
					t.Fatalf("answered: %v; sound is data at %v, beside packets of %d bytes", answered, now.Sub(start), videoBytes)
				}
			}
			if left := 20 * (flow.VoiceBitsPerS/8 - 50*200); video < left*9/10 || video > left*11/10 {
				t.Errorf("%d bytes of video were voice, where the sound leaves %d", video, left)
			}
		}
	}
}

func TestAReceiverBeginsNoFlowThatItMayHaveForgotten(t *testing.T) {
	life := func(n frame.Life) frame.Incarnation { return frame.GatewayIncarnation(pathtest.Gateway.Node(0), n) }
	var lives flow.Lives
	if lives.Begins(life(12), life(11)) || lives.Begins(frame.GatewayIncarnation(pathtest.Gateway.Node(1), 10), life(11)) {
		t.Error("it begins a flow for a life that is not its own")
	}
	if lives.Forget(life(11), life(11)) || !lives.Begins(life(10), life(11)) {
		t.Error("it forgets a flow of its current life")
	}
	if !lives.Forget(life(10), life(11)) || lives.Begins(life(10), life(11)) || !lives.Begins(life(11), life(11)) {
		t.Error("forgetting should end that life, and no other")
	}
}

func TestAnOriginNeverGivesAReceiverOneNumberTwice(t *testing.T) {
	var out flow.Outbound
	peer, ip := pathtest.Topology.PeerOf(farEnd), pathtest.UDP(phone, farEnd, 1, 1, 88, false)
	if out.FlowTo(start, peer, false) != nil || !out.Hold(start, peer, ip) || out.Hold(start, peer, ip) {
		t.Fatal("it should hold its first packets, and ask once")
	}
	random, last, released := rand.New(rand.NewPCG(1, 2)), map[frame.Incarnation]frame.Number{}, 0
	var using frame.Incarnation
	for i := range 5000 {
		now, next := start.Add(time.Duration(i)), frame.GatewayIncarnation(pathtest.Gateway.Node(0), 1+frame.Life(random.IntN(100)))
		released += len(out.Told(now, peer, farEnd, &frame.Use{Ask: frame.Ask{Instead: using}, To: next}))
		out.Told(now, peer, farEnd, &frame.Use{Ask: frame.Ask{Instead: next + 1}, To: 1}) // overtaken
		var p frame.Packet
		out.FlowTo(now, peer, false).Stamp(now, &p, frame.Data, ip)
		if p.Receiver != next || p.Number <= last[next] {
			t.Fatalf("told of %x, whose last was %d, it stamps %x %d", next, last[next], p.Receiver, p.Number)
		}
		using, last[next] = next, p.Number
	}
	if released != 2 {
		t.Errorf("it released %d packets of 2", released)
	}
}
