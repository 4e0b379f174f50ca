package smsc

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// deleteAnn deletes her while some core has yet to report on her session.
func (h *homes) deleteAnn() {
	h.a.session = h.session
	h.a.Removing(imsi(ann), h.session)
	h.a.has[imsi(ann)] = false
	h.a.Removed(imsi(ann), h.session)
}

func (h *homes) stow(number uint32, body string) {
	part := text.Part{ID: text.ID{Run: 7, Number: number}, To: bob, Count: 1, Body: body}
	h.a.Accept(h.b.self, &text.Stowed{Sealed: *text.Seal(h.session, session.Key{1}, &part)})
}

// Bug 1275. A core has saved the second part before the deletion, and the third waits for it at the home.
func TestASavedTextOutlivesItsSender(t *testing.T) {
	h := newHomes(t)
	h.hand(7, 1, text.Part{Count: 2, Body: "a"})
	h.hand(7, 3, text.Part{Body: "c"})
	h.deleteAnn()
	h.run(time.Minute)
	h.hand(7, 2, text.Part{Count: 2, Index: 1, Body: "b"})
	h.b.requireMailbox(bob, "ab", "c")
	if from := h.b.waitingFor(text.Subscriber(imsi(bob)))[0].From; from != ann || len(h.a.billed) != 2 {
		t.Errorf("it is from %q, and %v are billed", from, h.a.billed)
	}
}

// Bugs 773 and 1275.
func TestADeletedSendersTextHasNothingOfTheNextWithItsIMSI(t *testing.T) {
	h, report := newHomes(t), text.Terms{WantsReport: true}
	h.epoch = 1
	h.hand(7, 1, text.Part{Count: 2, Body: "old ", Terms: report})
	h.deleteAnn()
	h.a.has[imsi(ann)], h.a.suffix = true, "9"
	h.a.Succeeded(imsi(ann), h.epoch)
	h.session, h.epoch = 2, 2
	h.hand(9, 1, text.Part{Count: 2, Index: 1, Body: "one"})
	h.hand(9, 2, text.Part{Count: 2, Body: "new "})
	h.session, h.epoch = 1, 1
	h.hand(7, 2, text.Part{Count: 2, Index: 1, Body: "text"})
	h.b.requireMailbox(bob, "new one", "old text")
	letters := h.b.waitingFor(text.Subscriber(imsi(bob)))
	if letters[0].From != ann+"9" || letters[1].From != ann || h.a.billed[1].Session != 1 {
		t.Errorf("%+v are delivered, and %+v billed", letters, h.a.billed)
	}
	h.b.takeAll(bob)
	h.a.requireMailbox(ann)
}

func TestADeletedSendersNumberIsKeptOnlyForTextsThatACoreMayHaveSaved(t *testing.T) {
	h := newHomes(t)
	h.deleteAnn()
	h.a.has[imsi(ann)] = true
	h.stow(1, "sealed after the deletion")
	h.a.session = 0
	h.run(time.Second)
	h.hand(7, 2, text.Part{Body: "forged"})
	h.b.requireMailbox(bob)
	if kept := h.a.account(text.Subscriber(imsi(ann))).formers; len(kept) > 0 {
		t.Errorf("it keeps %+v", kept)
	}
}

// Bug 1421.
func TestAReplacedSIMSealsNoMoreTexts(t *testing.T) {
	h := newHomes(t)
	h.a.Rekeyed(imsi(ann), h.session)
	h.stow(1, "from the old SIM")
	h.run(time.Second)
	h.session++
	h.stow(1, "from the new")
	h.b.requireMailbox(bob, "from the new")
}

// Bug 1564. The keys are replaced three times during one cut.
func TestNoTextGoesOutThatACoreSavedAfterItsSIMWasReplaced(t *testing.T) {
	const replacedMs = 1 << 40
	h := newHomes(t)
	h.a.BeginEntry(replacedMs)
	h.a.Rekeyed(imsi(ann), h.session)
	h.a.BeginEntry(replacedMs + 9000)
	h.a.Rekeyed(imsi(ann), h.session)
	h.a.Rekeyed(imsi(ann), h.session+1)
	h.unixMs = replacedMs - 1
	h.hand(7, 1, text.Part{Body: "before"})
	h.unixMs = replacedMs + 5000
	h.hand(7, 2, text.Part{Body: "after"})
	h.session, h.unixMs = h.session+2, replacedMs+10_000
	h.hand(7, 3, text.Part{Body: "new SIM"})
	h.b.requireMailbox(bob, "before", "new SIM")
	h.a.requireMailbox(ann, "after barred")
	if len(h.a.billed) != 2 {
		t.Errorf("%v are billed", h.a.billed)
	}
}

// deliveredAround returns how many texts Bob gets of one that a cut-off core dates so long after Ann's deletion.
func deliveredAround(t *testing.T, afterMs int64) int {
	const deletedMs = 1 << 40
	h := newHomes(t)
	h.a.BeginEntry(deletedMs)
	h.deleteAnn()
	h.unixMs = deletedMs + afterMs
	h.hand(7, 1, text.Part{Body: "a"})
	h.run(time.Second)
	return len(h.b.waitingFor(text.Subscriber(imsi(bob))))
}

// Bug 1545. Her number may be another's by then.
func TestNoTextGoesOutThatWasSavedAfterItsSendersDeletion(t *testing.T) {
	if before, after := deliveredAround(t, -1), deliveredAround(t, 1); before != 1 || after != 0 {
		t.Errorf("%d from before are delivered, and %d from after", before, after)
	}
}
