package smsc

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

func TestATextWaitsTwoHoursForTheOneBeforeWhichIsThenReported(t *testing.T) {
	h := newHomes(t)
	h.hand(7, 3, text.Part{Body: "c"})
	h.hand(7, 1, text.Part{Body: "a"})
	h.hand(7, 3, text.Part{Body: "c"})
	h.run(LongestWait - 5*time.Second)
	h.b.requireMailbox(bob, "a")
	h.run(5 * time.Second)
	h.hand(7, 2, text.Part{Body: "b"})
	h.hand(7, 2, text.Part{Body: "b"})
	h.b.requireMailbox(bob, "a", "c")
	h.a.requireMailbox(ann, "b overtaken")
	if len(h.a.billed) != 2 {
		t.Errorf("%v are billed", h.a.billed)
	}
}

func TestOnlyAHomeThatCannotHaveHadEarlierPartsDoesNotWaitForThem(t *testing.T) {
	h := newHomes(t)
	h.hand(7, 40, text.Part{Body: "a", Anew: true})
	h.hand(7, 42, text.Part{Body: "c", Anew: true})
	h.b.requireMailbox(bob, "a")
}

func TestAUEsRepeatIsDroppedWhicheverCopyComesFirst(t *testing.T) {
	original, repeat := text.Part{Body: "a", Digest: 5}, text.Part{Body: "a", Digest: 5, Again: true}
	for _, order := range [][]text.Part{{original, repeat}, {repeat, original}} {
		h := newHomes(t)
		h.hand(1, 1, order[0])
		h.hand(2, 1, order[1])
		h.b.requireMailbox(bob, "a")
		h.hand(3, 1, original) // after a restart it says the same again, under the same TP-MR
		h.b.requireMailbox(bob, "a", "a")
	}
}

// Bug 1890.
func TestAPromptRepeatIsDroppedWhateverTheClocksSay(t *testing.T) {
	for minutes, want := range map[uint64][]string{0: {"a"}, promptMinutes: {"a"}, promptMinutes + 1: {"a", "a"}} {
		for _, moves := range []bool{false, true} {
			h := newHomes(t)
			h.a.minutes = 100
			h.hand(1, 1, text.Part{Body: "a", Digest: 5})
			h.b.requireMailbox(bob, "a")
			if moves { // to a home that has counted fewer
				given := h.a.Give(imsi(ann))
				h.a.minutes = 7
				h.a.Take(imsi(ann), given)
			}
			h.a.minutes, h.unixMs = h.a.minutes+minutes, h.unixMs+(24*time.Hour).Milliseconds()
			h.hand(2, 1, text.Part{Body: "a", Digest: 5, Again: true})
			h.b.requireMailbox(bob, want...)
		}
	}
}

func TestPartsAreJoinedInAnyOrderOrReported(t *testing.T) {
	h := newHomes(t)
	h.hand(1, 1, text.Part{Group: 1, Count: 2, Body: "half"})
	h.hand(1, 2, text.Part{Group: 2, Count: 2, Index: 1, Wide: true, Body: "\xdf\x0a"})
	h.hand(1, 3, text.Part{Group: 2, Count: 2, Wide: true, Body: "\x00a\xd8\x3c"})
	h.run(LongestWait)
	h.b.requireMailbox(bob, "a🌊")
	h.a.requireMailbox(ann, "half incomplete")
}

func TestNobodyHasANumberOnlyOnceEveryHomeHasSaidSo(t *testing.T) {
	h := newHomes(t)
	h.b.away = true
	h.hand(1, 1, text.Part{To: nobody, Body: "a"})
	h.hand(1, 2, text.Part{To: nobody, Body: "b", Terms: text.Terms{Validity: 10 * time.Second}})
	h.hand(1, 3, text.Part{To: ann, Body: "c"})
	h.run(time.Minute)
	h.a.requireMailbox(ann, "c", "b expired")
	h.b.away = false
	h.a.requireMailbox(ann, "c", "b expired", "a unknown_number")
}

func TestNoWallClockEndsAWait(t *testing.T) {
	h := newHomes(t)
	h.hand(1, 1, text.Part{Body: "a", Terms: text.Terms{Validity: time.Minute}})
	h.b.BeginEntry(1 << 42)
	h.run(55 * time.Second)
	h.b.requireMailbox(bob, "a")
	h.run(10 * time.Second)
	h.a.requireMailbox(ann, "a expired")
}

func TestAFullMailboxAndADeletedReceiverAreReported(t *testing.T) {
	h := newHomes(t)
	for n := range uint32(MaxLetters + 1) {
		h.hand(1, n+1, text.Part{})
	}
	h.a.requireMailbox(ann, " mailbox_full")
	clear(h.b.has)
	h.b.Removed(imsi(bob), 0)
	h.b.has[imsi(bob)] = true
	h.b.requireMailbox(bob)
	h.a.requireMailbox(ann, append([]string{" mailbox_full"}, slices.Repeat([]string{" receiver_gone"}, MaxLetters)...)...)
}

func TestLettersAreNumberedAnewForAPhoneWhoseHighestIsFromAnotherMailbox(t *testing.T) {
	h, owner := newHomes(t), text.Subscriber(imsi(bob))
	took := func(highest uint64) {
		h.b.Apply(&text.Confirm{Took: text.Took{Number: highest}, Proof: text.Proof{IMSI: imsi(bob)}})
	}
	h.hand(1, 1, text.Part{Body: "a"})
	h.run(time.Second)
	took(1 << 50)
	h.hand(1, 2, text.Part{Body: "b", Terms: text.Terms{Validity: 5 * time.Second}})
	h.b.requireMailbox(bob, "a", "b")
	first, second := h.b.waitingFor(owner)[0].Number, h.b.waitingFor(owner)[1].Number
	h.run(10 * time.Second)
	took(second) // which has expired meanwhile
	h.hand(1, 3, text.Part{Body: "c"})
	h.b.requireMailbox(bob, "c")
	if third := h.b.waitingFor(owner)[0].Number; first <= 1<<50 || second <= first || third <= second || h.b.serial > 1<<50 {
		t.Errorf("the letters have numbers %d, %d and %d, and the home is at %d", first, second, third, h.b.serial)
	}
}

func move(who string, from, to *centre) {
	i := imsi(who)
	from.has[i], to.has[i], from.gave[i], to.gave[i] = false, true, to.self, 0
	to.Take(i, from.Give(i))
}

func TestMailboxesAndRunsMoveWithTheirSubscribers(t *testing.T) {
	h := newHomes(t)
	h.b.BeginEntry(1 << 40)
	h.hand(1, 1, text.Part{Body: "a", Terms: text.Terms{WantsReport: true}})
	h.oldCoreIsHeard = true
	if h.a.Settled(imsi(ann)) {
		t.Error("a sender may move while its text is in transit")
	}
	h.oldCoreIsHeard = false
	h.b.requireMailbox(bob, "a")
	move(bob, h.b, h.a)
	h.hand(1, 3, text.Part{Body: "c"})
	move(ann, h.a, h.b)
	h.hand(1, 1, text.Part{Body: "a"})
	h.hand(1, 2, text.Part{Body: "b"})
	h.a.requireMailbox(bob, "a", "b", "c")
	h.a.take(text.Subscriber(imsi(bob)), h.a.waitingFor(text.Subscriber(imsi(bob)))[0].Number)
	h.b.requireMailbox(ann, "a delivered")
	h.a.requireMailbox(bob, "b", "c")
}

func TestAPlaneHandsInOnlyItsOwnPhonesParts(t *testing.T) {
	h := newHomes(t)
	part := text.Part{ID: text.ID{Run: 1, Number: 1}, To: ann, Count: 1, Body: "forged"}
	h.a.Accept(h.plane, &text.Consignment{To: ann, Texts: []text.Text{{Expires: time.Hour}}})
	h.a.Accept(h.plane, &text.Handed{Part: part, Proof: text.Proof{IMSI: imsi(ann), Served: h.b.self}})
	h.a.Accept(h.plane, &text.Stowed{Sealed: *text.Seal(1, session.Key{2}, &part)})
	part.Body = "sealed"
	h.a.Accept(h.plane, &text.Stowed{Sealed: *text.Seal(1, session.Key{1}, &part)})
	h.a.requireMailbox(ann, "sealed")
}

// Bug 953.
func TestATextThatACutOffCoreCarriedIsBilledWithItsSessionsAddress(t *testing.T) {
	for byOwner, epoch := range map[bool]session.Epoch{true: 3, false: 0} {
		h := newHomes(t)
		carrier := h.b.self
		if byOwner {
			carrier = h.plane
		}
		part := text.Part{ID: text.ID{Run: 1, Number: 1}, To: ann, Count: 1, Body: "sealed"}
		h.a.Accept(carrier, &text.Stowed{Sealed: *text.Seal(1, session.Key{1}, &part)})
		if len(h.a.billed) != 1 || h.a.billed[0].Address != 100 || h.a.billed[0].Epoch != epoch {
			t.Errorf("%+v are billed", h.a.billed)
		}
	}
}

func TestABackupOfManyPagesIsLoadedOnceHoweverOftenItIsSent(t *testing.T) {
	const texts = 10_000
	old, restored := newHomes(t), newHomes(t)
	if _, err := old.a.Write(&admin.GrantApplication{Application: admin.Application{Name: "shore", Numbers: []string{"7000"}}}); err != nil {
		t.Fatal(err)
	}
	for n := range uint32(texts) {
		old.hand(1, n+1, text.Part{To: []text.Address{"7000", nobody}[n%2], Body: fmt.Sprint(n)})
	}
	restored.a.closed = true
	var pages uint64
	for stage := range admin.TextStages {
		for next := (&admin.SaveTexts{Stage: stage}); next != nil; pages++ {
			saved := old.a.Save(*next)
			saved.Page.ID, next = pages, saved.Next
			for range 2 {
				if err := restored.a.load(&saved.Page); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	restored.run(time.Second)
	restored.hand(1, texts, text.Part{To: ann})
	box, err := restored.a.Mailbox(&admin.ReadMailbox{Application: "shore", Limit: 2})
	if err != nil || pages < 5 || restored.a.letters != texts || box.Waiting != texts/2 || box.Letters[1].Body != "2" {
		t.Errorf("%d pages hold %d texts, and the inbox %+v: %v", pages, restored.a.letters, box, err)
	}
	restored.a.closed = false
	if restored.a.load(&admin.LoadTexts{ID: pages}) == nil {
		t.Error("a home that is in use is loaded")
	}
}

// loadMailboxes gives a closed centre the first page of another's.
func (c *centre) loadMailboxes(id uint64, from *centre) {
	page := from.Save(admin.SaveTexts{Stage: admin.InMailboxes}).Page
	page.ID, c.closed = id, true
	if err := c.load(&page); err != nil {
		c.h.Fatal(err)
	}
	c.closed = false
}

// Bug 740.
func TestAMailboxThatABackupHasReadAtTwoHomesIsLoadedOnce(t *testing.T) {
	old, restored := newHomes(t), newHomes(t)
	old.hand(1, 1, text.Part{Body: "a"})
	old.b.requireMailbox(bob, "a")
	restored.b.loadMailboxes(1, old.b)
	move(bob, old.b, old.a)
	old.hand(1, 2, text.Part{Body: "b"})
	restored.b.loadMailboxes(2, old.a)
	restored.b.requireMailbox(bob, "a", "b")
}

// Bug 742. The backup is made long after the home has numbered its last letter.
func TestARestoreRepeatsNoLetterToAPhoneThatHasHadALaterOne(t *testing.T) {
	const hourMs = 3_600_000
	old, restored := newHomes(t), newHomes(t)
	old.b.BeginEntry(hourMs)
	old.hand(1, 1, text.Part{Body: "a"})
	old.b.requireMailbox(bob, "a")
	restored.b.BeginEntry(3 * hourMs)
	restored.b.loadMailboxes(1, old.b)
	old.b.BeginEntry(2 * hourMs)
	old.hand(1, 2, text.Part{Body: "b"})
	old.b.requireMailbox(bob, "a", "b")
	highest := old.b.waitingFor(text.Subscriber(imsi(bob)))[1].Number
	restored.b.Apply(&text.Confirm{Took: text.Took{Number: highest}, Proof: text.Proof{IMSI: imsi(bob)}})
	restored.b.requireMailbox(bob)
}
