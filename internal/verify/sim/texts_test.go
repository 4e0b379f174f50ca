package sim

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

const usualTextingSeeds = 60

var textBranches = []string{
	"a text is delivered", "a text is carried",
	"a text is reported: delivered", "a text is reported: expired", "a text is reported: unknown_number",
}

func TestTextingSeeds(t *testing.T) { playSeeds(t, RunTexting, usualTextingSeeds, textBranches, nil) }

func TestTextingUESeeds(t *testing.T) {
	playSeeds(t, RunTextingUEs, usualTextingSeeds/2, textBranches[:1], nil)
}

// correspondents returns two subscribers of different homes, the first under plane A.
func (s scene) correspondents() (a, b *subscriber) {
	s.withTexts()
	a, b = s.attached(planeA), s.newSubscriber(otherGround, planeB)
	s.provision(b)
	s.finishCalls()
	b.handset.attach()
	s.servedBy(b, planeB, 5*second)
	return a, b
}

func (s scene) text(from, to *subscriber) *sentText {
	return s.sendText(conversation{from.handset, to, s.numberOf(to)}, "ahoy", text.Terms{})
}

func (s scene) savedText(from, to *subscriber) *sentText {
	t := s.text(from, to)
	s.within(second, "the text is saved", func() bool { return t.saved })
	return t
}

func (s scene) delivered(t *sentText, limit time.Duration) {
	s.within(limit, t.String()+" is delivered", func() bool { return len(t.takers) > 0 })
}

func TestTexts(t *testing.T) {
	stage(t, "between homes in under a second", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		s.delivered(s.text(a, b), second)
	})
	stage(t, "waits for a receiver that is off", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		b.handset.switchOff()
		t := s.savedText(a, b)
		s.run(40 * second)
		s.switchOn(b).attach()
		s.servedBy(b, planeB, 5*second)
		s.delivered(t, second)
	})
	stage(t, "a cut-off plane keeps a text whose phone has gone", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		t := s.savedText(a, b)
		a.handset.switchOff()
		for _, n := range s.nodesOfCore(planeA) {
			n.kill(diskPowerCut)
			n.start()
		}
		s.run(5 * second)
		heal()
		s.delivered(t, 10*second)
	})
	stage(t, "and one whose sender is deleted meanwhile", 3, usual(), func(s scene) { // bug 1275
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		t := s.savedText(a, b)
		a.handset.switchOff()
		s.change(a, admin.Change{Action: admin.Delete})
		s.run(time.Minute)
		heal()
		s.delivered(t, 20*second)
	})
	stage(t, "a plane whose lease has ended carries a text", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		s.run(35 * second)
		t := s.text(a, b)
		s.within(10*second, "the text is carried", func() bool { return s.marks["a text is carried"] > 0 })
		a.handset.switchOff()
		heal()
		s.delivered(t, 20*second)
	})
	stage(t, "a text does not wait for the cut-off plane that has the one before", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		s.run(2 * second)
		first := s.savedText(a, b)
		s.move(a, 2*second, planeB)
		s.servedBy(a, planeB, 10*second)
		s.delivered(s.text(a, b), 2*second)
		s.delivered(first, 0)
		heal()
		s.demandTexts()
	})
	stage(t, "a killed phone's text waits for one that a plane has taken out of reach", 3, usual(), func(s scene) { // bug 1272
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		first := s.savedText(a, b)
		memory := a.handset.beam.TextMemory(0)
		stub := memory.Stub()
		stub.BeginRun(2)
		a.handset.switchOff()
		s.setCover(a, cover{planeB, never})
		s.switchOn(a).beam.Recall(0, stub)
		a.handset.attach()
		s.servedBy(a, planeB, time.Minute)
		later := s.savedText(a, b)
		s.run(3 * second)
		s.require(len(later.takers) == 0, "it has overtaken")
		heal()
		s.delivered(later, 20*second)
		s.require(first.number != 0 && first.number < later.number, "they are out of order")
	})
}

// Bug 1274. The core has yet to notice its cut when it saves the text, and stays away until that is delivered.
func TestATextOutlivesTheCutOffCoreThatSavedIt(t *testing.T) {
	for _, stay := range []time.Duration{0, 5 * second} {
		stage(t, fmt.Sprint("its phone stays for ", stay), 3, usual(), func(s scene) {
			a, b := s.correspondents()
			heal := s.isolate(planeA)
			first := s.savedText(a, b)
			s.run(stay)
			s.move(a, 2*second, planeB)
			s.servedBy(a, planeB, 10*second)
			s.delivered(first, 2*second)
			s.delivered(s.text(a, b), second)
			heal()
			s.demandTexts()
		})
	}
}

func TestATextOutlivesItsPhoneAndTheCutOffCoreThatSavedIt(t *testing.T) {
	var wrong error
	playSeed(t, 0, usual(), func(s scene) {
		a, b := s.correspondents()
		s.isolate(planeA)
		lost := s.savedText(a, b)
		a.handset.switchOff()
		s.run(time.Minute)
		if len(lost.takers) == 0 && lost.outcome == 0 {
			wrong = errors.New("the text is neither delivered nor reported")
		}
	})
	known.Bug(t, 1274, wrong)
}

// Bug 1543.
func TestAPhoneDropsItsCopyOnceItsCoreIsBack(t *testing.T) {
	stage(t, "after a cut of 6 s", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		s.run(3 * second)
		s.savedText(a, b)
		s.savedText(a, b)
		s.run(3 * second)
		heal()
		s.within(6*second, "the phone keeps no part", func() bool { return a.handset.beam.KeptParts(0) == 0 })
	})
}

// playTexts is a part of TestWork's script.
func (s scene) playTexts() {
	a, b := s.correspondents()
	s.openApplication()
	ask(s.world, s.topology.Homes[0], admin.GrantApplication{Application: admin.Application{Name: "abroad", Numbers: []string{"33*"}}})
	ask(s.world, s.topology.Homes[0], admin.SettleLetters{Application: application, Numbers: []uint64{1}, Outcome: text.Rejected})
	s.texting.tellsProgress = true
	s.delivered(s.text(a, b), 5*second)
	b.handset.detach()
	unread := s.sendText(conversation{nil, b, s.numberOf(b)}, "ahoy", text.Terms{Validity: second})
	s.within(15*second, "the text expires", func() bool { return unread.outcome == text.Expired })
	s.texting.outsideIsDeaf = true
	heal := s.isolate(planeB)
	s.run(2 * second)
	s.setCover(a, cover{planeB, never})
	s.run(3 * second)
	carried := s.text(a, a)
	s.within(10*second, "the text is carried", func() bool { return s.marks["a text is carried"] > 0 })
	heal()
	s.delivered(carried, 20*second)
	a.handset.detach()
}

// textWhile keeps texts and their reports going between two homes.
func (s scene) textWhile(play func()) {
	a, b := s.correspondents()
	playing := true
	s.every(100*ms, func() bool {
		s.sendText(conversation{a.handset, b, s.numberOf(b)}, "ahoy", text.Terms{WantsReport: true})
		return playing
	})
	play()
	playing = false
}

func TestTextingSeedsWhileHomesChange(t *testing.T) {
	run := func(seed uint64, trace io.Writer) Result {
		return (&chaos{world: newWorld(seed, trace).withTexts(), growing: true, rehoming: true}).result()
	}
	playSeeds(t, run, usualTextingSeeds/2, textBranches[:1], nil)
}
