package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

const usualTextingSeeds = 60

var textBranches = []string{
	"a text is delivered", "a text is refused for now",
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
	stage(t, "goes out though its sender is deleted as soon as it is saved", 3, usual(), func(s scene) { // bug 1275
		a, b := s.correspondents()
		b.handset.switchOff()
		t := s.savedText(a, b)
		s.change(a, admin.Change{Action: admin.Delete})
		s.switchOn(b).attach()
		s.delivered(t, 20*second)
	})
	for _, cut := range []time.Duration{5 * second, 35 * second} { // within the plane's lease, and past it
		stage(t, fmt.Sprint("waits in the outbox through a cut of ", cut), 3, usual(), func(s scene) {
			a, b := s.correspondents()
			heal := s.isolate(planeA)
			first, next := s.text(a, b), s.text(a, b)
			s.run(cut)
			s.require(!first.saved && s.marks["a text is refused for now"] > 0, "a cut-off plane does not refuse it")
			heal()
			s.delivered(next, 20*second)
			s.delivered(first, 0)
			s.demandTexts()
		})
	}
	stage(t, "that a cut-off plane has refused does not go out without its phone", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		heal := s.isolate(planeA)
		s.run(2 * second)
		t := s.text(a, b)
		s.run(second)
		a.handset.switchOff()
		heal()
		s.run(20 * second)
		s.require(!t.saved && len(t.takers) == 0, "it is saved or delivered")
	})
	stage(t, "of a killed phone goes out ahead of its next, under another plane", 3, usual(), func(s scene) { // bugs 1272 and 1470
		a, b := s.correspondents()
		s.isolate(planeA)
		first := s.text(a, b)
		s.run(second)
		memory := a.handset.beam.TextMemory(0)
		stored := memory.Checkpoint()
		stored.BeginRun(2)
		a.handset.switchOff()
		s.setCover(a, cover{planeB, never})
		s.switchOn(a).beam.Recall(0, stored)
		a.handset.attach()
		s.servedBy(a, planeB, time.Minute)
		later := s.text(a, b)
		s.delivered(later, 2*second)
		s.require(first.number != 0 && first.number < later.number, "they are out of order")
	})
}

// Bug 1274. The plane is cut off for good at each stage of a text's way, and the phone is switched off.
func TestASavedTextOutlivesItsPhoneAndItsCore(t *testing.T) {
	saved := map[bool]bool{}
	for cutAfter := time.Duration(0); cutAfter <= 200*ms; cutAfter += 20 * ms {
		playSeed(t, 0, usual(), func(s scene) {
			a, b := s.correspondents()
			sent := s.text(a, b)
			s.run(cutAfter)
			s.isolate(planeA)
			s.run(second)
			a.handset.switchOff()
			if saved[sent.saved] = true; sent.saved {
				s.delivered(sent, 2*second)
			}
		})
	}
	if len(saved) < 2 {
		t.Errorf("the cuts fall on one side of the acknowledgement: %v", saved)
	}
}

// Bug 1274. The plane has yet to notice its cut, and stays away.
func TestATextGoesOutByThePhonesNextCore(t *testing.T) {
	for _, stay := range []time.Duration{0, 5 * second} {
		stage(t, fmt.Sprint("its phone stays for ", stay), 3, usual(), func(s scene) {
			a, b := s.correspondents()
			heal := s.isolate(planeA)
			first := s.text(a, b)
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

// Bug 1423. The receiver is switched off during the cut, so nobody could be asked again.
func TestAnAcknowledgementInACutOutlivesEveryReplica(t *testing.T) {
	stage(t, "power cut", 3, usual(), func(s scene) {
		a, b := s.correspondents()
		sent := s.sendText(conversation{b.handset, a, s.numberOf(a)}, "ahoy", text.Terms{WantsReport: true, Validity: time.Minute})
		var heal func()
		s.every(ms, func() bool {
			if len(sent.takers) > 0 {
				heal = s.isolate(planeA)
			}
			return heal == nil
		})
		s.run(2 * second)
		s.require(heal != nil && sent.outcome == 0, "the cut has missed the acknowledgement")
		a.handset.switchOff()
		for _, n := range s.nodesOfCore(planeA) {
			n.kill(diskPowerCut)
			n.start()
		}
		s.run(5 * second)
		heal()
		s.within(10*second, "it is reported as delivered", func() bool { return sent.outcome == text.Delivered })
	})
}

func TestTextingSeedsThroughAnUpgrade(t *testing.T) {
	run := func(seed uint64, trace io.Writer) Result {
		c := &chaos{world: newWorld(seed, trace).withTexts()}
		c.firstLevel = level.Previous
		c.after(c.between(2*second, 12*second), c.finalise)
		return c.result()
	}
	playSeeds(t, run, usualTextingSeeds/2, []string{"finalised", "a text is delivered"}, nil)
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

// Bug 4193.
func TestATextWhoseAnswerIsInACutOffCoreIsNotReportedAsExpired(t *testing.T) {
	for name, c := range map[string]struct {
		cut  bool
		want text.Outcome
	}{"its core is cut off": {true, text.Unconfirmed}, "its phone is off": {false, text.Expired}} {
		stage(t, name, 2, longLease(), func(s scene) {
			a, _ := s.correspondents()
			s.openApplication()
			if c.cut {
				s.cut(s.nodesOfCore(planeA), slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.id.Core() == planeA }))
			} else {
				a.handset.switchOff()
			}
			code := s.sendText(conversation{nil, a, s.numberOf(a)}, "1234", text.Terms{Validity: 3 * second})
			s.within(20*second, "a report", func() bool { return code.outcome != 0 })
			s.require(code.outcome == c.want && len(code.takers) > 0 == c.cut, "it is reported as %v, and has reached %v", code.outcome, code.takers)
		})
	}
}
