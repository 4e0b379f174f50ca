package phone

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// farSide is a gateway's end of a phone's flow, and all that has been sent either way, any of which may arrive at any time.
type farSide struct {
	*reporter
	flow    flow.Flow
	in      flow.Inbound
	taken   uint64
	packets []frame.Packet
	closes  []frame.Close
	answers []frame.Answer
}

func newFarSide(allowance uint64) *farSide {
	f := &farSide{reporter: newReporter(), flow: flow.Flow{To: frame.GatewayIncarnation(5<<16, 1)}}
	f.notes = func(note *frame.Packet) {
		if m, ok := note.Body().(*frame.Close); ok {
			f.closes = append(f.closes, *m)
		}
	}
	f.status(1, allowance, 0)
	return f
}

func (f *farSide) send(bytes int) bool {
	paid := f.phone.wallet.pay(f.phone, &f.flow, frame.Voice, bytes)
	if paid {
		f.flow.Last[frame.Voice]++
		f.packets = append(f.packets, frame.Packet{Class: frame.Voice, Number: f.flow.Last[frame.Voice], Size: bytes})
	}
	return paid
}

func (f *farSide) answer(closed uint64) frame.Answer {
	f.answers = append(f.answers, frame.Answer{Ack: frame.Ack{By: f.flow.To, Credit: 1, Taken: f.taken}, Closed: closed})
	return f.answers[len(f.answers)-1]
}

func (f *farSide) take(p frame.Packet) {
	if f.in.Judge(1, &p) == flow.First {
		f.in.Take(f.now, 1, &p)
		f.taken += uint64(p.Size)
		f.answer(0)
	}
}

func (f *farSide) takeClose(m frame.Close) frame.Answer {
	f.in.Close(1, &m)
	return f.answer(m.Sent)
}

func (f *farSide) hear(m frame.Answer) { f.phone.acknowledged(0, m.Ack, m.Closed) }

func TestABalanceBuysItsBytesAndNoMoreWhateverIsLostOrLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const allowance, small = 6000, 100
		f, received := newFarSide(allowance), uint64(0)
		anyOf := func(n int, do func(int)) {
			if n > 0 {
				do(rapid.IntRange(0, n-1).Draw(t, "which"))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) { f.send(small * rapid.IntRange(1, 13).Draw(t, "size")) },
			"downlink": func(*rapid.T) {
				if f.phone.wallet.affords(f.phone, small) {
					f.phone.countDownlink(frame.Data, 1, small, nil)
					received += small
				}
			},
			"wait":   func(*rapid.T) { f.wait(700 * time.Millisecond) },
			"packet": func(*rapid.T) { anyOf(len(f.packets), func(i int) { f.take(f.packets[i]) }) },
			"close":  func(*rapid.T) { anyOf(len(f.closes), func(i int) { f.takeClose(f.closes[i]) }) },
			"answer": func(*rapid.T) { anyOf(len(f.answers), func(i int) { f.hear(f.answers[i]) }) },
			"the home's figure": func(*rapid.T) {
				f.status(1, allowance, f.taken+received)
			},
		})
		for round := 0; !f.phone.wallet.credit.Dry(&f.phone.wallet.profile); round++ {
			for f.send(small) {
				f.take(f.packets[len(f.packets)-1])
			}
			sent := len(f.closes)
			if f.wait(time.Second); len(f.closes) > sent {
				f.hear(f.takeClose(f.closes[len(f.closes)-1]))
			}
			if round > 10 {
				t.Fatalf("%d bytes stay open", f.phone.wallet.open)
			}
		}
		for _, p := range f.packets {
			f.take(p)
		}
		if used := f.taken + received; used > allowance || used <= allowance-session.MTU || used != f.phone.wallet.credit.Spent.Bytes {
			t.Errorf("%d bytes are delivered, and %d spent", used, f.phone.wallet.credit.Spent.Bytes)
		}
	})
}

func TestWhatIsOpenAtAReceiverThatHasGoneComesBackLessTheHomesCount(t *testing.T) {
	for name, c := range map[string]struct {
		next frame.Incarnation
		wait time.Duration
	}{"a restart": {1, 0}} {
		f := newFarSide(3000)
		f.beam.bySession.Put(f.phone.id, f.phone)
		for f.send(1000) {
		}
		f.phone.replaced(0, &frame.Use{Ask: frame.Ask{Instead: f.flow.To}, To: f.flow.To + c.next})
		f.wait(c.wait + session.GatewayCountTakes - time.Second)
		early := f.question
		f.wait(3 * time.Second)
		if early != 0 || f.question == 0 {
			t.Fatalf("after %s it asks question %d, and then %d", name, early, f.question)
		}
		key := f.phone.root.ReportKey()
		answer := radio.CountIs{LateCounted: radio.LateCounted{Session: f.phone.id, Number: f.question, Tag: key.CountIs(f.question, 1000)}}
		f.beam.homeAnswered(f.phone.node, &answer)
		forged := f.send(1000)
		answer.Bytes = 1000
		f.beam.homeAnswered(f.phone.node, &answer)
		if got := [...]bool{forged, f.send(1000), f.send(1000), f.send(1000)}; got != [...]bool{false, true, true, false} {
			t.Errorf("after %s it may send %v", name, got)
		}
	}
}

func TestDataStopsOnAFlowThatIsNotAnsweredAndGoesOnWhenItIs(t *testing.T) {
	f := newFarSide(1 << 30)
	data := func() bool { return f.phone.wallet.pay(f.phone, &f.flow, frame.Data, stalledBytes) }
	data()
	f.wait((stalledAfter + 1) * closeEvery)
	if data() || !f.send(100) {
		t.Fatal("it sends data, or no voice")
	}
	f.hear(f.takeClose(f.closes[0]))
	if !data() {
		t.Error("it stays stalled")
	}
}

func TestARefundIsReportedThoughAllCountsAreSavedMeanwhile(t *testing.T) {
	f := newFarSide(6000)
	f.send(100)
	f.send(200)
	f.take(f.packets[0])
	f.hear(f.answer(0))
	f.wait(time.Second)
	before := f.last()
	f.hear(f.answer(300))
	f.phone.counted(before.Number)
	if f.wait(time.Second); before.Open.Bytes != 200 || f.last().Open.Bytes != 0 {
		t.Errorf("it has reported %d bytes open, and then %d", before.Open.Bytes, f.last().Open.Bytes)
	}
}

func TestWhatAReceiverDeniesAndThenAdmitsIsSpentAfterAll(t *testing.T) {
	f := newFarSide(6000)
	f.flow.To = frame.PhoneIncarnation(2, 1)
	f.send(1000)
	f.hear(f.answer(1000))
	f.send(500)
	f.taken = 1200
	f.hear(f.answer(1000))
	if spent := f.phone.wallet.credit.Spent.Bytes; spent+f.phone.wallet.open < 1200 || spent > 1200 {
		t.Errorf("it will be billed 1200 bytes, and has %d spent and %d open", spent, f.phone.wallet.open)
	}
}

// Seed 15759 with random timers. One half of a liar has taken the last packet, and will tell the home. The other has missed more than that.
func TestAnAnswerThatGoesBackOnAnEarlierOneGivesNoCreditBack(t *testing.T) {
	f := newFarSide(6000)
	f.flow.To = frame.PhoneIncarnation(2, 1)
	f.send(1000)
	f.taken = 1000
	f.hear(f.answer(1000))
	f.send(500)
	f.taken = 200
	if f.hear(f.answer(1500)); f.phone.wallet.open != 500 {
		t.Errorf("%d of the last 500 bytes are open", f.phone.wallet.open)
	}
	f.taken = 1100
	if f.hear(f.answer(1500)); f.phone.wallet.open != 0 || f.phone.wallet.credit.Spent.Bytes != 1100 {
		t.Errorf("after an answer that may be true it has %d spent and %d open", f.phone.wallet.credit.Spent.Bytes, f.phone.wallet.open)
	}
}
