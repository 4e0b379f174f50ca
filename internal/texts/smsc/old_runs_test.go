package smsc

import (
	"testing"
	"time"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// restart returns the run that Ann's phone begins after that part, and a first part for it.
func (h *homes) restart(run uint64, number uint32, body string) (uint64, uint32, text.Part) {
	m := text.Memory{Last: text.ID{Run: run, Number: number}}
	m.BeginRun(2)
	m.BeginRun(uint64(body[0]) << 1) // it was started twice
	h.a.session = h.session
	return m.Last.Run, 1, text.Part{Body: body, Anew: true, Earlier: h.session}
}

// Bug 1272.
func TestANewRunWaitsForThePartThatItFollows(t *testing.T) {
	h := newHomes(t)
	second, _, c := h.restart(7, 2, "c")
	h.hand(h.restart(second, 2, "e"))
	h.hand(second, 2, text.Part{Body: "d"})
	h.hand(second, 1, c)
	h.hand(second, 1, c)
	h.hand(7, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
	h.hand(7, 2, text.Part{Body: "b"})
	h.hand(h.restart(7, 1, "old copy"))
	h.b.requireMailbox(bob, "a", "b", "c", "d", "e", "old copy")
}

func TestANewRunWaitsTwoHoursForAPartWhichIsThenReported(t *testing.T) {
	h := newHomes(t)
	h.hand(h.restart(7, 1, "b"))
	h.run(LongestWait)
	h.b.requireMailbox(bob, "b")
	h.hand(7, 1, text.Part{Body: "a"})
	h.hand(7, 1, text.Part{Body: "a"})
	h.a.requireMailbox(ann, "a overtaken")
}

func TestANewRunWaitsForNoPartThatCannotCome(t *testing.T) {
	for _, because := range []func(*homes){
		func(h *homes) { h.a.session = 0 },
		func(h *homes) { h.a.AcceptLoss() },
		func(h *homes) { h.level = level.At(level.V4) },
		func(h *homes) { h.a.Removed(imsi(ann), h.session) },
	} {
		h := newHomes(t)
		run, number, part := h.restart(7, 1, "b")
		because(h)
		h.session++
		h.hand(run, number, part)
		h.b.requireMailbox(bob, "b")
	}
}

// smsOf returns a UE's SMS, whose body is its TP-MR.
func smsOf(reference string) text.Part {
	return text.Part{Body: reference, Digest: uint32(reference[0])}
}

// Bug 999.
func TestAfterAGapInItsReferencesAUEsTextWaitsForItsFormerCores(t *testing.T) {
	h := newHomes(t)
	h.hand(1, 1, smsOf("a"))
	h.planeIsSilent = true
	h.hand(3, 1, smsOf("b"))
	h.hand(5, 1, smsOf("d"))
	h.b.requireMailbox(bob, "a", "b")
	h.hand(3, 2, smsOf("c"))
	h.hand(7, 1, smsOf("z")) // those between were refused
	h.b.requireMailbox(bob, "a", "b", "c", "d")
	h.planeIsSilent = false
	h.b.requireMailbox(bob, "a", "b", "c", "d", "z")
}

// Bug 1273. Its texts b and c lie in a cut-off plane. It registers afresh, and sends d, or else begins its TP-MR again.
func TestAUEsTextThatALaterRegistrationHasGivenUpIsReported(t *testing.T) {
	for later, wait := range map[string]time.Duration{"d": LongestWait + time.Minute, "b": 0} {
		h, toAnother := newHomes(t), smsOf("c")
		h.epoch, toAnother.To = 1, ann
		h.hand(1, 1, smsOf("a"))
		h.planeIsSilent, h.epoch = true, 2
		h.hand(3, 1, smsOf(later))
		h.run(wait)
		h.b.requireMailbox(bob, "a", later)
		move(ann, h.a, h.b)
		h.epoch = 1
		h.hand(1, 2, smsOf("b"))
		h.hand(1, 3, toAnother)
		h.b.requireMailbox(bob, "a", later)
		h.b.requireMailbox(ann, "b overtaken", "c")
	}
}

// Bug 1273. Its next run is missing whole, so the one after knows nothing of the first.
func TestAPhonesTextOfTwoRestartsBeforeIsReported(t *testing.T) {
	h := newHomes(t)
	second, _, _ := h.restart(7, 1, "b")
	h.epoch = 3
	h.hand(h.restart(second, 1, "c"))
	h.run(LongestWait + time.Minute)
	h.epoch = 1
	h.hand(7, 1, text.Part{Body: "a"})
	h.a.requireMailbox(ann, "a overtaken")
}

// A cut-off core has a and b. The phone hands a to its next core too, and is then switched off.
func TestACopyFromALaterCoreOvertakesNothing(t *testing.T) {
	h := newHomes(t)
	h.epoch = 5
	h.hand(7, 1, text.Part{Body: "a"})
	h.epoch = 3
	h.hand(7, 1, text.Part{Body: "a"})
	h.hand(h.restart(7, 1, "b"))
	h.b.requireMailbox(bob, "a", "b")
}

// Bug 1147. The first home has just sent the letter to an edge.
func TestAMailboxsNextHomeLetsNoLetterExpireWhileAnEdgeMaySendIt(t *testing.T) {
	h := newHomes(t)
	h.a.session = 1
	h.run(time.Minute)
	h.hand(1, 1, text.Part{Body: "code", Terms: text.Terms{Validity: time.Second}})
	h.run(time.Second)
	h.b.waitingFor(text.Subscriber(imsi(bob)))[0].Expires = h.b.clock
	move(bob, h.b, h.a)
	h.run(text.DeliveryLease)
	if h.a.outcomes[text.Expired] > 0 {
		t.Fatal("it has expired")
	}
	h.a.requireMailbox(ann, "code expired")
}

// Bug 1207. The restore has lost Ann's second part.
func TestAfterARestoreNoTextWaitsForOneThatWasLost(t *testing.T) {
	old, restored := newHomes(t), newHomes(t)
	old.hand(1, 1, text.Part{To: nobody})
	restored.restoreStage(old.a, admin.WithSenders)
	restored.hand(1, 3, text.Part{Body: "c"})
	restored.hand(1, 5, text.Part{Body: "waits"})
	restored.b.requireMailbox(bob, "c")
}

// Bug 1207. The backup is from before Ann's first part, and her phone has yet to get the restored federation's file.
func TestAPartNamesTheOtherSessionThatSavedTheOneBefore(t *testing.T) {
	h, m := newHomes(t), text.Memory{HandedIn: 1, Parts: []text.Pending{{Part: text.Part{Body: "b"}}}}
	h.session, h.a.session = 2, 2
	m.EnterSession(2)
	h.hand(1, 2, m.Parts[0].Part)
	h.b.requireMailbox(bob, "b")
}

// Bug 1332.
func TestAUEsTextPassesNoneThatWaitsUnderItsLastRegistration(t *testing.T) {
	h := newHomes(t)
	h.planeIsSilent = true
	for _, epoch := range []session.Epoch{2, 3, 1} {
		h.epoch = epoch
		h.hand(2*uint64(epoch)+1, 1, smsOf(" abc"[epoch:epoch+1]))
	}
	h.planeIsSilent = false
	h.b.requireMailbox(bob, "a", "b", "c")
}

// Bug 1333.
func TestARunThatGivesUpItsOwnFirstPartGivesUpThoseBefore(t *testing.T) {
	h := newHomes(t)
	run, _, _ := h.restart(7, 1, "b")
	h.hand(run, 2, text.Part{Body: "c"})
	h.run(LongestWait + time.Minute)
	h.hand(7, 1, text.Part{Body: "a"})
	h.a.requireMailbox(ann, "a overtaken")
}

// Bug 1345. That is how an edge of 0.6.0 leaves a UE that it has rescued.
func TestARunFollowsNoPartThatHasNoRun(t *testing.T) {
	h := newHomes(t)
	m := text.Memory{Last: text.ID{Number: 1}}
	m.BeginRun(2)
	if err := m.Add([]text.Part{{}}, 7, 1); err != nil {
		t.Fatal(err)
	}
	h.a.session = h.session
	h.hand(m.Last.Run, m.Last.Number, text.Part{Body: "b", Anew: true, Earlier: h.session})
	h.b.requireMailbox(bob, "b")
}

// Bug 1343. The first copy was carried, and so could not say where the part before it went.
func TestAnotherCopyOfAPartEndsItsWaitForWhatCannotCome(t *testing.T) {
	h := newHomes(t)
	run, number, part := h.restart(7, 1, "b")
	h.hand(run, number, part)
	part.Earlier = 99
	h.hand(run, number, part)
	h.b.requireMailbox(bob, "b")
}

// handFromTwoPhones has Ann's SIM send a, which lies in a cut-off core, and then b from a phone that knows nothing of that.
func handFromTwoPhones(t *testing.T) []text.Text {
	h := newHomes(t)
	h.epoch = 2
	h.hand(9, 1, text.Part{Body: "b"})
	h.epoch = 1
	h.hand(7, 1, text.Part{Body: "a"})
	h.run(time.Second)
	return h.b.waitingFor(text.Subscriber(imsi(bob)))
}

// Bug 1477.
func TestAnotherPhonesTextFailsNoneOfItsSIMs(t *testing.T) {
	if letters := handFromTwoPhones(t); len(letters) != 2 {
		t.Errorf("%d texts are delivered", len(letters))
	}
}
