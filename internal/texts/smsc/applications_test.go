package smsc

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

const shop, shopNumber = "shop", "7000"

func newShop(t *testing.T) *homes {
	h := newHomes(t)
	h.write(&admin.GrantApplication{Application: admin.Application{Name: shop, Numbers: []string{shopNumber}}})
	return h
}

func (h *homes) write(change wire.Coder) {
	h.Helper()
	if _, err := h.a.Write(change); err != nil {
		h.Fatal(err)
	}
}

// send has the shop send Bob a part.
func (h *homes) send(p text.Part) {
	p.To = bob
	h.write(&admin.SendTexts{Application: shop, Parts: []admin.OutsidePart{{Part: p}}})
}

// requireInbox wants each text's body, and for each report the count of its ids and its outcome.
func (h *homes) requireInbox(want ...string) []text.Text {
	h.Helper()
	h.run(time.Second)
	box, err := h.a.Mailbox(&admin.ReadMailbox{Application: shop, Limit: admin.MaxTexts})
	var got []string
	for _, t := range box.Letters {
		got = append(got, map[bool]string{false: t.Body, true: fmt.Sprint(len(t.Label)/8, " ", t.Outcome)}[t.IsReport()])
	}
	if err != nil || !slices.Equal(got, want) {
		h.Fatalf("the inbox has %q, and not %q: %v", got, want, err)
	}
	return box.Letters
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
			h := newShop(t)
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

// Bug 965. A backup and a restore come between the first segments and the second.
func TestAnApplicationMayBeginManyLongTextsAtOnce(t *testing.T) {
	const texts = 10_000
	old, restored := newShop(t), newHomes(t)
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
	old, restored := newShop(t), newHomes(t)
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
	h := newShop(t)
	h.send(text.Part{Count: 2, Body: "a", Terms: text.Terms{WantsReport: true}})
	h.send(text.Part{Count: 2, Index: 1, Body: "b"})
	h.b.requireMailbox(bob, "ab")
	h.b.takeAll(bob)
	h.requireInbox("1 delivered")
}

// Bugs 871 and 931.
func TestAnInboxIsTakenThroughALetterThatHasLeftIt(t *testing.T) {
	h := newShop(t)
	for i, validity := range []time.Duration{0, 0, 0, 4 * time.Second} {
		h.hand(1, uint32(i+1), text.Part{To: shopNumber, Body: fmt.Sprint(i), Terms: text.Terms{WantsReport: true, Validity: validity}})
	}
	letters := h.requireInbox("0", "1", "2", "3")
	h.write(&admin.SettleLetters{Application: shop, Numbers: []uint64{letters[1].Number}, Outcome: text.Rejected})
	h.write(&admin.TakeLetters{Application: shop, Through: letters[1].Number})
	h.run(10 * time.Second)
	if _, err := h.a.Write(&admin.TakeLetters{Application: shop, Through: 1 << 60}); err == nil {
		t.Error("a number that no letter had is taken")
	}
	h.write(&admin.TakeLetters{Application: shop, Through: letters[3].Number})
	h.a.requireMailbox(ann, "1 rejected", "0 delivered", "3 expired", "2 delivered")
}

// Bug 1220.
func TestALetterIsTakenAheadOfAnEarlierOne(t *testing.T) {
	h := newShop(t)
	h.hand(1, 1, text.Part{To: shopNumber, Body: "stuck"})
	h.hand(1, 2, text.Part{To: shopNumber, Body: "code", Terms: text.Terms{WantsReport: true}})
	letters := h.requireInbox("stuck", "code")
	h.write(&admin.SettleLetters{Application: shop, Numbers: []uint64{letters[1].Number}, Outcome: text.Delivered})
	h.requireInbox("stuck")
	h.write(&admin.TakeLetters{Application: shop, Through: letters[1].Number})
	h.requireInbox()
	h.a.requireMailbox(ann, "code delivered")
}

// Bug 949.
func TestAnExpiredTextFarDownAnInboxIsNotGivenOut(t *testing.T) {
	h := newShop(t)
	for n := range uint32(expiryLooks) {
		h.hand(1, n+1, text.Part{To: shopNumber})
	}
	h.hand(1, expiryLooks+1, text.Part{To: shopNumber, Body: "code", Terms: text.Terms{WantsReport: true, Validity: time.Second}})
	h.run(10 * time.Second)
	letters := h.a.waitingFor(h.a.applications.list[0].Party)
	if box, err := h.a.Mailbox(&admin.ReadMailbox{Application: shop, After: letters[expiryLooks-1].Number, Limit: 1}); err != nil || len(box.Letters) > 0 {
		t.Errorf("the inbox gives %+v: %v", box.Letters, err)
	}
	for _, through := range []uint64{letters[0].Number, letters[expiryLooks].Number} {
		h.write(&admin.TakeLetters{Application: shop, Through: through})
	}
	h.a.requireMailbox(ann, "code expired")
}

// Bug 917.
func TestASubscriberWinsANumberThatLevel4GaveToAnApplicationToo(t *testing.T) {
	h := newHomes(t)
	h.level = level.At(level.V4)
	h.write(&admin.PutApplication{Application: admin.Application{Name: shop, Numbers: []string{shopNumber, bob}}})
	h.level = level.At(level.V5)
	h.hand(1, 1, text.Part{Body: "private"})
	h.b.requireMailbox(bob, "private")
	st := admin.NodeStatus{Counters: map[string]uint64{}}
	h.a.Describe(&st)
	if len(st.Warnings) != 1 || !strings.Contains(st.Warnings[0].Text, bob) {
		t.Errorf("the warnings are %+v", st.Warnings)
	}
	h.b.away = true // the other number needs it no longer
	h.hand(1, 2, text.Part{To: shopNumber, Body: "order"})
	h.requireInbox("order")
}

func TestATextBetweenApplicationsMakesAChargingRecord(t *testing.T) {
	h := newShop(t)
	h.write(&admin.SendTexts{Application: shop, Parts: []admin.OutsidePart{{Part: text.Part{To: shopNumber, Count: 1, Body: "a"}}}})
	h.requireInbox("a")
	if len(h.a.billed) != 1 || h.a.billed[0].Payer() != "app-shop" || h.a.billed[0].Units != 1 {
		t.Errorf("%+v are billed", h.a.billed)
	}
	if u := (session.Usage{IMSI: session.ApplicationPayer(ann), Kind: session.UsageTextRelayed}); u.IMSI == imsi(ann) || u.Payer() != "app-"+ann {
		t.Errorf("an application that is named like an IMSI is billed as %s", u.Payer())
	}
}

// sendSegments has the shop send Bob halves of texts. A segment's body ends in its number.
func (h *homes) sendSegments(bodies string) {
	for body := range strings.FieldsSeq(bodies) {
		h.send(text.Part{Count: 2, Index: body[1] - '1', Body: body})
	}
}

// Bug 1270.
func TestAnEndingThatLevel4LeftOverSplicesNoTexts(t *testing.T) {
	h := newShop(t)
	h.level = level.At(level.V4)
	h.sendSegments("A1 A2 A2")
	h.level = level.At(level.V5)
	h.sendSegments("B1 B2 C1 C2")
	h.run(pauseWait)
	h.b.requireMailbox(bob, "A1A2", "B1B2", "C1C2")
}

func TestATextOutOfOrderIsJoinedAcrossAnUpgrade(t *testing.T) {
	for _, followed := range []bool{false, true} {
		h, want := newShop(t), []string{"A1A2"}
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
	h := newShop(t)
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

// Bug 1348.
func TestARecordNamesAnApplicationThatWasDeletedWhileItsTextWaited(t *testing.T) {
	h := newShop(t)
	h.write(&admin.GrantApplication{Application: admin.Application{Name: "abroad", Numbers: []string{"33*"}}})
	h.write(&admin.SendTexts{Application: shop, Parts: []admin.OutsidePart{{Part: text.Part{To: "331", Count: 1}}}})
	h.write(&admin.PutApplication{Application: admin.Application{Name: shop}, Delete: true})
	h.run(time.Second)
	if len(h.a.billed) != 1 || h.a.billed[0].Payer() != "app-shop" {
		t.Errorf("%+v are billed", h.a.billed)
	}
}

// Bug 1547. A1 came after the backup.
func TestAnEndingWhoseBeginningARestoreHasLostSplicesNoTexts(t *testing.T) {
	old, restored := newShop(t), newHomes(t)
	restored.restoreStage(old.a, admin.WithSenders)
	restored.sendSegments("A2 B1 B2 C1 C2")
	restored.run(pauseWait)
	restored.b.requireMailbox(bob, "B1B2", "C1C2")
}

// Bug 1641.
func TestATextOutOfOrderOutlastsAPauseJustAfterARestore(t *testing.T) {
	old, restored := newShop(t), newHomes(t)
	restored.restoreStage(old.a, admin.WithSenders)
	for _, h := range []*homes{old, restored} {
		h.sendSegments("A2")
		h.run(pauseWait)
		h.sendSegments("A1")
		h.run(pauseWait)
	}
	old.b.requireMailbox(bob, "A1A2")
	var wrong error
	if got := restored.b.waitingFor(text.Subscriber(imsi(bob))); len(got) != 1 || got[0].Body != "A1A2" {
		wrong = fmt.Errorf("the mailbox has %+v", got)
	}
	known.Bug(t, 1641, wrong)
}
