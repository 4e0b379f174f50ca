package smsc

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/texts/text"
)

// servedHomes has Ann served under her session's present epoch.
func servedHomes(t *testing.T, isUpgrading bool) *homes {
	h := newHomes(t)
	h.a.session, h.oldCoreIsHeard = h.session, !isUpgrading
	_, _, h.epoch = h.a.LastServed(h.session)
	return h
}

// submit passes one of Ann's parts to her home, and reports whether that acknowledges it.
func (h *homes) submit(run uint64, number uint32, p text.Part) bool {
	h.a.verdicts = nil
	h.a.leader.Submit(h.plane.Node(0), &text.Submission{Handed: *h.handed(run, number, p)})
	if len(h.a.verdicts) > 0 {
		h.Fatal("it is answered before it is committed")
	}
	h.run(50 * time.Millisecond)
	return len(h.a.verdicts) == 1 && h.a.verdicts[0] == text.Saved{ID: text.ID{Run: run, Number: number}}
}

func (h *homes) requireSaved(run uint64, number uint32, p text.Part) {
	h.Helper()
	if !h.submit(run, number, p) {
		h.Fatalf("part %d of run %d is answered with %+v", number, run, h.a.verdicts)
	}
}

// A sender gives some parts up, and copies of any that it has sent come again at any time.
func TestCommittedPartsAreDeliveredAndBilledOnceInOrder(t *testing.T) {
	for seed := range uint64(50) {
		h, random := servedHomes(t, false), rand.New(rand.NewPCG(seed, 0))
		var want []string
		for n := uint32(1); n <= 20; n++ {
			if random.IntN(4) == 0 {
				continue
			}
			want = append(want, fmt.Sprint(n))
			for _, number := range []uint32{n, 1 + random.Uint32N(n)} {
				h.requireSaved(7, number, text.Part{Body: fmt.Sprint(number)})
			}
		}
		h.b.requireMailbox(bob, want...)
		if len(h.a.billed) != len(want) {
			t.Fatalf("seed %d: %d of %d texts are billed", seed, len(h.a.billed), len(want))
		}
	}
}

// Bug 1470. Ann's last plane is cut off, and her phone has been killed since, or her UE has registered afresh.
func TestNoTextWaitsForACutOffCore(t *testing.T) {
	for sender, send := range map[string]func(*homes){
		"phone": func(h *homes) { h.requireSaved(h.restart(7, 1, "b")) },
		"UE":    func(h *homes) { h.requireSaved(3, 1, smsOf("b")) },
	} {
		t.Run(sender, func(t *testing.T) {
			h := servedHomes(t, false)
			h.planeIsSilent = true
			send(h)
			h.b.requireMailbox(bob, "b")
		})
	}
}

// Bug 1477.
func TestALateCopyFromAFormerCoreIsNotTaken(t *testing.T) {
	h := servedHomes(t, false)
	h.requireSaved(9, 1, text.Part{Body: "new"})
	h.epoch--
	if h.submit(7, 1, text.Part{Body: "old"}) {
		t.Error("it is acknowledged")
	}
	h.b.requireMailbox(bob, "new")
}

// Bug 1476. The home's log orders a text and a change of its sender, whatever the core's clock says.
func TestNoClockDecidesWhetherASendersTextGoesOut(t *testing.T) {
	const homeMs = 1 << 40
	for name, change := range map[string]func(*homes){
		"deleted": func(h *homes) { h.deleteAnn(); h.a.has[imsi(ann)], h.a.session = true, h.session+1 },
		"rekeyed": func(h *homes) { h.a.Rekeyed(imsi(ann), h.session); h.a.session = 0 },
		"barred":  func(h *homes) { h.a.barred = true },
	} {
		for _, aheadMs := range []int64{-60_000, 60_000} {
			h := servedHomes(t, false)
			h.a.BeginEntry(homeMs)
			h.unixMs = homeMs + aheadMs
			h.requireSaved(7, 1, text.Part{Body: "before"})
			h.a.leader.Submit(h.plane.Node(0), &text.Submission{Handed: *h.handed(7, 2, text.Part{Body: "crossing"})})
			change(h)
			if h.submit(7, 3, text.Part{Body: "after"}) {
				t.Errorf("once she is %s, her text is acknowledged", name)
			}
			h.b.requireMailbox(bob, "before")
			if at := h.b.waitingFor(text.Subscriber(imsi(bob)))[0].UnixMs; at != homeMs {
				t.Errorf("it is dated %d ms from the home's time", at-homeMs)
			}
		}
	}
}

func TestAnSMSThatWasRefusedInDoubtIsDeliveredOnce(t *testing.T) {
	h, repeat := servedHomes(t, false), smsOf("a")
	repeat.Again = true
	h.requireSaved(7, 1, smsOf("a"))
	h.requireSaved(7, 2, repeat)
	h.b.requireMailbox(bob, "a")
}

func TestACoreSubmitsOnlyItsOwnPhonesParts(t *testing.T) {
	h := servedHomes(t, false)
	h.a.leader.Submit(h.b.self.Node(0), &text.Submission{Handed: *h.handed(7, 1, text.Part{Body: "forged"})})
	h.b.requireMailbox(bob)
}

func TestAfterAnUpgradeATextWaitsOnlyUntilTheOldCoresAreHeard(t *testing.T) {
	h := servedHomes(t, true)
	h.requireSaved(7, 2, text.Part{Body: "b"})
	h.requireSaved(7, 4, text.Part{Body: "d"}) // its edge has given the third up
	h.b.requireMailbox(bob)
	if h.a.Settled(imsi(ann)) {
		t.Error("she may move to a home that would not wait")
	}
	h.hand(7, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a", "b")
	h.oldCoreIsHeard = true
	h.b.requireMailbox(bob, "a", "b", "d")
}

// Bug 2636.
func TestAnOldCoresCopyOfATextThatHasGoneOutIsNotReported(t *testing.T) {
	h := servedHomes(t, false)
	h.requireSaved(7, 1, text.Part{Body: "a"})
	h.hand(7, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
	h.a.requireMailbox(ann)
}

func TestAPassedTextOfAnOldCoreThatWasNotAskedIsReported(t *testing.T) {
	h := servedHomes(t, false)
	h.requireSaved(7, 2, text.Part{Body: "b"})
	h.hand(7, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "b")
	h.a.requireMailbox(ann, "a unconfirmed")
}

// Bugs 1543, 1544 and 1560. Ann's outbox has a long text and a short one from an earlier session. That was at this home, or else at
// another or before a restore, which her phone need not know.
func TestATextThatAnotherHomeMayHaveSentIsReportedAndNotSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		isKnown          bool
		inDoubt          int
		letters, reports []string
	}{
		"at the same home":          {true, 2, []string{"ab", "c"}, nil},
		"at another":                {false, 2, []string{"c"}, []string{"b unconfirmed"}},
		"only its first part there": {false, 1, []string{"ab", "c"}, nil},
		"only ever refused there":   {false, 0, []string{"ab", "c"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h, m := servedHomes(t, false), text.Memory{HandedIn: 5}
			if c.isKnown {
				h.a.ended = m.HandedIn
			}
			for i, p := range []text.Part{{Count: 2, Body: "a"}, {Count: 2, Index: 1, Body: "b"}, {Count: 1, Body: "c"}} {
				m.Parts = append(m.Parts, text.Pending{Part: p, InDoubt: i < c.inDoubt})
			}
			for n := uint32(1); len(m.Parts) > 0; n, m.Parts = n+1, m.Parts[1:] {
				m.EnterSession(h.session)
				h.requireSaved(7, n, m.Parts[0].Part)
				h.requireSaved(7, n, m.Parts[0].Part)
			}
			h.b.requireMailbox(bob, c.letters...)
			h.a.requireMailbox(ann, c.reports...)
		})
	}
}
