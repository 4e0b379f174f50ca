package smsc

import (
	"strings"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// Bug 873.
func TestANewSMSLikeAnEarlierOneIsDelivered(t *testing.T) {
	h, alarm, again := newHomes(t), text.Part{Body: "a", Digest: 5}, text.Part{Body: "a", Digest: 5, Again: true}
	h.hand(1, 1, again) // its first try was lost on the air
	h.epoch++
	h.hand(2, 1, alarm)
	h.b.requireMailbox(bob, "a", "a")
	h.unixMs += (LongestWait + time.Second).Milliseconds()
	h.a.minutes += 12 // as an idle home counts them
	h.hand(2, 2, again)
	h.b.requireMailbox(bob, "a", "a", "a")
}

// Bug 873.
func TestARepeatIsKnownBehindAnotherSMSAndAcrossAnUpgrade(t *testing.T) {
	h := newHomes(t)
	h.level = level.At(level.V4)
	h.hand(1, 1, text.Part{Body: "a", Digest: 5})
	h.level = level.At(level.V5)
	h.hand(1, 2, text.Part{Body: "b", Digest: 6})
	h.hand(1, 3, text.Part{Body: "a", Digest: 5, Again: true})
	h.hand(1, 4, text.Part{Body: "b", Digest: 6, Again: true})
	h.b.requireMailbox(bob, "a", "b")
}

// Meanwhile its SIM has been in another UE, and its subscriber has been deleted and created again.
func TestTheLastSMSOfARunIsKnownBehindAnyNumberOfOthers(t *testing.T) {
	h := newHomes(t)
	h.hand(1, 1, text.Part{Body: "a", Digest: 5})
	for n := range uint32(100) {
		h.hand(2, n+1, text.Part{To: ann, Digest: 100 + n})
	}
	h.a.Removed(imsi(ann), h.session)
	h.session++
	h.hand(3, 1, text.Part{Body: "a", Digest: 5, Again: true})
	h.b.requireMailbox(bob, "a")
}

// Bug 951. A cut-off core has a copy of the first text.
func TestARunIsRememberedWhileACoreMayHaveItsParts(t *testing.T) {
	h := newHomes(t)
	h.a.session = h.session
	h.hand(1, 1, text.Part{Body: "a"})
	h.session++
	for run := range uint64(100) {
		h.hand(2+run, 1, text.Part{To: ann})
	}
	h.hand(1, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
	if runs := h.a.account(text.Subscriber(imsi(ann))).runs; len(runs) != keptRuns {
		t.Errorf("it keeps %d runs, whose sessions every core is done with", len(runs))
	}
}

// handAgainBehindManyRuns has a cut-off core pass on its copy of a text, long after Ann's next core has.
func (h *homes) handAgainBehindManyRuns() {
	h.a.session, h.epoch = h.session, 2
	h.hand(1, 1, text.Part{Body: "a"})
	for run := range uint64(maxRuns) {
		h.epoch++
		h.hand(2+run, 1, text.Part{To: shopNumber})
	}
	h.epoch = 1
	h.hand(1, 1, text.Part{Body: "a"})
}

// Bug 951.
func TestATextOfAForgottenRunIsNotDeliveredAgain(t *testing.T) {
	h := newShop(t)
	h.handAgainBehindManyRuns()
	h.b.requireMailbox(bob, "a")
	if len(h.a.billed) != maxRuns+1 {
		t.Errorf("%d texts are billed", len(h.a.billed))
	}
}

// Bug 951.
func TestATextOfAForgottenRunIsNotReportedAsFailed(t *testing.T) {
	h := newShop(t)
	h.handAgainBehindManyRuns()
	h.a.requireMailbox(ann, "a unconfirmed")
}

func (c *centre) takeAll(owner string) {
	letters := c.waitingFor(text.Subscriber(imsi(owner)))
	c.Apply(&text.Confirm{Took: text.Took{Number: letters[len(letters)-1].Number}, Proof: text.Proof{IMSI: imsi(owner)}})
}

// Bug 919.
func TestNoReportGoesToTheNextHolderOfAnIMSI(t *testing.T) {
	for _, sameHome := range []bool{true, false} {
		h, report := newHomes(t), text.Terms{WantsReport: true}
		h.epoch = 1
		h.hand(1, 1, text.Part{Body: "old", Terms: report})
		h.b.requireMailbox(bob, "old")
		h.a.Removed(imsi(ann), h.session)
		h.a.Succeeded(imsi(ann), h.epoch)
		home := h.a
		if !sameHome {
			home = h.b
			move(ann, h.a, h.b)
		}
		h.session, h.epoch = 2, 2
		h.hand(2, 1, text.Part{Body: "new", Terms: report})
		h.b.requireMailbox(bob, "old", "new")
		h.b.takeAll(bob)
		home.requireMailbox(ann, "new delivered")
	}
}

// Bug 780. The next holder is created in a realm with a lower prefix, and is rehomed while a cut-off core has a part of the last one's.
func TestNoPartOfADeletedSenderGoesOutAfterARehoming(t *testing.T) {
	h := newHomes(t)
	h.session, h.epoch = 9, 1
	h.a.Removed(imsi(ann), h.session)
	h.b.Succeeded(imsi(ann), h.epoch)
	move(ann, h.b, h.a)
	h.hand(7, 1, text.Part{Body: "old"})
	h.session, h.epoch = 1, 2
	h.hand(8, 1, text.Part{Body: "new"})
	h.b.requireMailbox(bob, "new")
}

// restoreStage copies one page of a backup, as the API would. The first home has the senders.
func (h *homes) restoreStage(from *centre, stage admin.TextStage) {
	var page admin.LoadTexts
	if err := wire.Decode(wire.Append(nil, new(from.Save(admin.SaveTexts{Stage: stage}).Page)), &page); err != nil {
		h.Fatal(err)
	}
	names := admin.LoadTexts{ID: 10 + uint64(stage)}
	for _, kept := range page.Kept {
		names.Passed = append(names.Passed, kept.Texts...)
	}
	page.ID, h.a.closed, h.b.closed = uint64(stage), true, true
	if h.a.load(&names) != nil || h.centre(from.self).load(&page) != nil {
		h.Fatal("a page is refused")
	}
	h.a.closed, h.b.closed = false, false
}

// Bug 876.
func TestATextThatABackupHasReadInTwoStagesIsRestoredOnce(t *testing.T) {
	for _, l := range []level.Level{level.V4, level.V5} {
		old, restored := newHomes(t), newHomes(t)
		old.level = level.At(l)
		old.hand(1, 1, text.Part{Body: "a"})
		restored.restoreStage(old.a, admin.InTransit)
		old.b.requireMailbox(bob, "a")
		restored.restoreStage(old.b, admin.InMailboxes)
		restored.b.requireMailbox(bob, "a")
	}
}

// Bug 876.
func TestPartsThatMadeATextDuringABackupAreNotRestoredBesideIt(t *testing.T) {
	old, restored := newHomes(t), newHomes(t)
	old.hand(1, 1, text.Part{Count: 2, Body: "a"})
	old.hand(1, 3, text.Part{Body: "c"})
	restored.restoreStage(old.a, admin.WithSenders)
	old.hand(1, 2, text.Part{Count: 2, Index: 1, Body: "b"})
	restored.restoreStage(old.a, admin.InTransit)
	restored.run(LongestWait + time.Minute)
	restored.b.requireMailbox(bob, "ab", "c")
	restored.a.requireMailbox(ann)
}

// Bug 742.
func TestARestoreOntoASlowerClockRepeatsNoLetter(t *testing.T) {
	const hourMs = 3_600_000
	old, restored := newHomes(t), newHomes(t)
	old.hand(1, 1, text.Part{Body: "a"})
	old.b.requireMailbox(bob, "a")
	old.b.BeginEntry(hourMs)
	restored.restoreStage(old.b, admin.InMailboxes)
	old.hand(1, 2, text.Part{Body: "b"})
	old.b.requireMailbox(bob, "a", "b")
	highest := old.b.waitingFor(text.Subscriber(imsi(bob)))[1].Number
	restored.b.Apply(&text.Confirm{Took: text.Took{Number: highest}, Proof: text.Proof{IMSI: imsi(bob)}})
	restored.b.requireMailbox(bob)
}

// Bug 1010. The lost entries had Ann's second part, and a letter that Bob has kept.
func TestAnAcceptedLossHoldsUpNoTextAndRepeatsNone(t *testing.T) {
	h := newHomes(t)
	h.hand(1, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
	lost := h.b.serial + 1
	for _, c := range []*centre{h.a, h.b} {
		c.BeginEntry(1000)
		c.AcceptLoss()
	}
	h.b.Apply(&text.Confirm{Took: text.Took{Number: lost}, Proof: text.Proof{IMSI: imsi(bob)}})
	h.hand(1, 3, text.Part{Body: "c"})
	h.hand(1, 5, text.Part{Body: "waits"})
	h.b.requireMailbox(bob, "c")
}

// Bug 977. The log's time stands at zero, so both homes count from one serial, as after a restore.
func TestAnotherHomesNumberAcknowledgesNoLetterOfANewSubscriber(t *testing.T) {
	h := newHomes(t)
	h.b.Succeeded(imsi(bob), 1)
	h.hand(1, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
	h.b.Apply(&text.Confirm{Took: text.Took{Number: h.b.serial}, Proof: text.Proof{IMSI: imsi(bob)}})
	h.b.requireMailbox(bob, "a")
}

// Bug 949.
func TestSegmentsDoNotPassTheLimitOnATextsLength(t *testing.T) {
	h := newOldShop(t)
	for i := range uint8(text.MaxSegments) {
		h.send(text.Part{Count: text.MaxSegments, Index: i, Body: strings.Repeat("ж", 150)})
	}
	h.b.requireMailbox(bob)
	h.requireInbox("16 malformed")
}

// Bug 1208.
func TestAHomeOfTwoRealmsFindsASubscriberOnlyInItsOwn(t *testing.T) {
	h := newHomes(t)
	for realm, want := range map[session.CoreID]int{1: 1, 2: 0} {
		if found := h.a.Find(admin.FindParties{Parties: []text.Party{text.Subscriber(imsi(ann))}, Realm: realm}); len(found.Parties) != want {
			t.Errorf("in realm %d it finds %v", realm, found.Parties)
		}
	}
}

// The limit of bug 1474: a text from a backup is reported once more, under its own label, and never as failed.
func TestARestoreRepeatsAReportOnceAndNeverAsAFailure(t *testing.T) {
	for again, phoneAnswers := range map[string]bool{"a delivered": true, "a unconfirmed": false} {
		old, restored := newHomes(t), newHomes(t)
		old.hand(1, 1, text.Part{Body: "a", Terms: text.Terms{WantsReport: true, Validity: time.Minute}})
		old.b.requireMailbox(bob, "a")
		had := old.b.waitingFor(text.Subscriber(imsi(bob)))[0].Number
		restored.restoreStage(old.b, admin.InMailboxes)
		old.b.takeAll(bob)
		old.a.requireMailbox(ann, "a delivered")
		if phoneAnswers {
			restored.b.Apply(&text.Confirm{Took: text.Took{Number: had}, Proof: text.Proof{IMSI: imsi(bob)}})
		}
		restored.run(5 * time.Minute)
		restored.b.requireMailbox(bob)
		restored.a.requireMailbox(ann, again)
	}
}

// Bug 1474. The lost federation may have delivered the backup's letter, and had the rest of its long text.
func TestARestoredTextIsNotReportedAsFailed(t *testing.T) {
	old, restored, brief := newHomes(t), newHomes(t), text.Terms{Validity: time.Minute}
	old.hand(1, 1, text.Part{Body: "a", Terms: brief})
	old.hand(1, 2, text.Part{Body: "b", Count: 2})
	old.b.requireMailbox(bob, "a")
	restored.restoreStage(old.a, admin.WithSenders)
	restored.restoreStage(old.b, admin.InMailboxes)
	restored.hand(1, 3, text.Part{Body: "c", Terms: brief})
	restored.run(LongestWait + 10*time.Minute)
	restored.a.requireMailbox(ann, "a unconfirmed", "c expired", "b unconfirmed")
}
