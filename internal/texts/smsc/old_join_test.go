package smsc

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

func newOldShop(t *testing.T) *homes {
	h := newShop(t)
	h.level = level.At(level.V5)
	return h
}

// The first text would fit no SMS of its own, and the second has come whole, but waits for its sender's pause.
func TestNoTextThatWasHalfJoinedIsLostInAnUpgrade(t *testing.T) {
	h, long := newOldShop(t), strings.Repeat("½", 150)
	h.send(text.Part{Group: 1, Count: 2, Body: long})
	h.hand(1, 1, text.Part{Group: 2, Count: 2, Digest: 1, Body: "from "})
	h.sendSegments("A1 A2 A2 B1 B2")
	h.level = level.At(level.V6)
	h.send(text.Part{Group: 1, Count: 2, Index: 1, Body: long})
	h.b.requireMailbox(bob, "A1A2", "B1B2", long+long)
	h.hand(1, 2, text.Part{Group: 2, Count: 2, Index: 1, Digest: 2, Body: "Ann"})
	h.sendSegments("C1 C2")
	h.b.requireMailbox(bob, "A1A2", "B1B2", long+long, "from Ann", "C1", "C2")
	if a := h.a.account(text.Subscriber(imsi(ann))); a.heard != nil {
		t.Errorf("the home still remembers %d segments", len(a.heard))
	}
}

// Bug 870. All the texts have three segments, and one reference. A segment's body ends in its number.
func TestARepeatedSegmentSplicesNoTexts(t *testing.T) {
	for sent, want := range map[string]string{
		"A1 A2 A2 A3 B1 B2 B3":          "A1A2A3 B1B2B3",
		"A1 A2 A3 A3 B1 B2 B3":          "A1A2A3 B1B2B3",
		"A1 A2 A3 A2 A3 B1 B2 B3":       "A1A2A3 B1B2B3",
		"A1 A2 A3 B1 B2 B3 A3 B1 B2 B3": "A1A2A3 B1B2B3 B1B2B3",
		"A1 A2 A3 A3 A1 A2 B3 C1 C2 C3": "A1A2A3 A1A2B3 C1C2C3", // bug 1117
		"A3 A2 A1 A3 B2 B1 C3 C2 C1":    "A1A2A3 B1B2A3 C1C2C3", // a sender that keeps no order
		"A1 A2 A3 B1 A3 B1 B2 B3":       "A1A2A3 B1B2B3",        // bug 1231
		"A1 A2 A1 A2 A3":                "A1A2A3",
		"A3 A2 A1 A3 A2 A1":             "A1A2A3 A1A2A3",
		"A1 A2 A3 A1 B2 A3":             "A1A2A3 A1B2A3",
		"A1 A2 A1 B2 B3 C1 C2 C3":       "A1B2B3 C1C2C3",
	} {
		t.Run(sent, func(t *testing.T) {
			h := newOldShop(t)
			for body := range strings.FieldsSeq(sent) {
				h.send(text.Part{Count: 3, Index: body[1] - '1', Body: body, Terms: text.Terms{WantsReport: true}})
			}
			h.run(pauseWait)
			h.b.requireMailbox(bob, strings.Fields(want)...)
			h.b.takeAll(bob)
			h.run(time.Second)
			box, _ := h.a.Mailbox(&admin.ReadMailbox{Application: shop, Limit: admin.MaxTexts})
			reported := 0
			for _, report := range box.Letters {
				reported += len(report.Label) / 8
			}
			if reported != len(strings.Fields(sent)) {
				t.Errorf("%d segments are reported", reported)
			}
		})
	}
}

// Bug 965. A backup, and a restore at the newest level, come between the first segments and the second.
func TestAnApplicationMayBeginManyLongTextsAtOnce(t *testing.T) {
	const texts = 10_000
	old, restored := newOldShop(t), newHomes(t)
	sendAll := func(h *homes, index uint8) {
		for group := range uint16(texts) {
			part := text.Part{To: shopNumber, Group: group, Index: index, Count: 2, Body: strings.Repeat("x", 153)}
			h.write(&admin.SendTexts{Application: shop, Parts: []admin.OutsidePart{{Part: part}}})
		}
		h.run(time.Second)
	}
	sendAll(old, 0)
	restored.a.closed = true
	for next, id := (&admin.SaveTexts{}), uint64(0); next != nil; id++ {
		saved := old.a.Save(*next)
		saved.Page.ID, next = id, saved.Next
		restored.write(&saved.Page)
		if bytes := len(wire.Append(nil, &saved.Page)); bytes > 2*pageBytes {
			t.Errorf("a page has %d bytes", bytes)
		}
	}
	restored.a.closed = false
	restored.run(time.Second)
	sendAll(restored, 1)
	inbox := restored.a.waitingFor(restored.a.applications.list[0].Party)
	if len(inbox) != texts || slices.ContainsFunc(inbox, func(t text.Text) bool { return t.IsReport() }) {
		t.Errorf("the inbox has %d letters, and the outcomes are %v", len(inbox), restored.a.outcomes)
	}
}

// Bug 1115.
func TestARestoreKeepsSegmentsFromLevel4(t *testing.T) {
	old, restored := newOldShop(t), newHomes(t)
	restored.level = level.At(level.V5)
	old.level = level.At(level.V4)
	old.send(text.Part{Group: 1, Count: 2, Body: "a"})
	old.send(text.Part{Group: 2, Count: 2, Body: "c"})
	old.level = level.At(level.V5)
	restored.restoreStage(old.a, admin.WithSenders)
	old.send(text.Part{Group: 1, Count: 2, Index: 1, Body: "b"})
	restored.restoreStage(old.a, admin.InTransit)
	restored.send(text.Part{Group: 2, Count: 2, Index: 1, Body: "d"})
	restored.b.requireMailbox(bob, "ab", "cd")
}

// Bug 1011.
func TestOnlyTheSegmentsThatAskAreReportedAsDelivered(t *testing.T) {
	h := newOldShop(t)
	h.send(text.Part{Count: 2, Body: "a", Terms: text.Terms{WantsReport: true}})
	h.send(text.Part{Count: 2, Index: 1, Body: "b"})
	h.b.requireMailbox(bob, "ab")
	h.b.takeAll(bob)
	h.requireInbox("1 delivered")
}

// Bug 1270.
func TestAnEndingThatLevel4LeftOverSplicesNoTexts(t *testing.T) {
	h := newOldShop(t)
	h.level = level.At(level.V4)
	h.sendSegments("A1 A2 A2")
	h.level = level.At(level.V5)
	h.sendSegments("B1 B2 C1 C2")
	h.run(pauseWait)
	h.b.requireMailbox(bob, "A1A2", "B1B2", "C1C2")
}

func TestATextOutOfOrderIsJoinedAcrossAnUpgrade(t *testing.T) {
	for _, followed := range []bool{false, true} {
		h, want := newOldShop(t), []string{"A1A2"}
		h.level = level.At(level.V4)
		h.send(text.Part{Group: 1, Count: 2, Body: "older"})
		h.sendSegments("A2")
		h.level = level.At(level.V5)
		h.sendSegments("A1")
		if followed {
			h.send(text.Part{Count: 1, Body: "next"})
			want = append(want, "next")
		}
		h.run(pauseWait)
		h.b.requireMailbox(bob, want...)
	}
}

// Bug 1271. The home's other texts are left out, but for their weight.
func TestAHomeKeepsRoomForTheEndingsOfTextsThatItHasLetBegin(t *testing.T) {
	h := newOldShop(t)
	h.a.bytes = maxReservedBytes - 1<<20
	isSaved := func(n int, index uint8) bool {
		part := text.Part{To: text.Address(fmt.Sprint(n)), Index: index, Count: 3, Body: strings.Repeat("€", 153)}
		saved, err := h.a.sendTexts(&admin.SendTexts{Application: shop, Parts: []admin.OutsidePart{{Part: part}}})
		return err == nil && saved.Refusal == 0
	}
	begun := 0
	for isSaved(begun, 0) {
		begun++
	}
	for n := range max(begun, 1) {
		if !isSaved(n, 1) || !isSaved(n, 2) {
			t.Fatalf("text %d of %d cannot be finished", n, begun)
		}
	}
}

// Bug 1547. A1 came after the backup.
func TestAnEndingWhoseBeginningARestoreHasLostSplicesNoTexts(t *testing.T) {
	old, restored := newOldShop(t), newHomes(t)
	restored.level = level.At(level.V5)
	restored.restoreStage(old.a, admin.WithSenders)
	restored.sendSegments("A2 B1 B2 C1 C2")
	restored.run(pauseWait)
	restored.b.requireMailbox(bob, "B1B2", "C1C2")
}
