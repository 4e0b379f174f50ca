package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/phone"
)

// The phone's patience runs from its own packet and from the replica's last, so each way that the two can interleave is played.
func TestADownloadLosesLittleToADeadRadioWhateverItsPhase(t *testing.T) {
	for offset := time.Duration(0); offset < dataFlow.every; offset += 2 * ms {
		stage(t, fmt.Sprint(offset), 1, withRelay(), func(s scene) {
			a, download := s.attached(planeA), &talk{}
			s.every(dataFlow.every, func() bool {
				s.send(nil, a, dataFlow)
				s.after(offset, func() { s.send(a, nil, dataFlow) })
				return !download.over
			})
			s.run(second)
			s.onPath(planeA.Shard(0), a).losePhones(1)
			s.run(second)
			s.hush(download)
			var lost time.Duration
			for _, p := range s.packets {
				lost += time.Duration(1-p.copies) * dataFlow.every
			}
			s.require(lost <= 100*ms, "%v is lost", lost)
		})
	}
}

func TestACallTurnsBackFromACoreThatLosesItsAnchorAsItSetsOut(t *testing.T) {
	stage(t, "in a stall of its own core", 4, withRetune(20*ms), func(s scene) {
		calls, talks := s.crowd(1, 0, 25*ms)
		s.stageGrant(calls[0], planeB)
		s.coverByBoth(calls...)
		s.run(second)
		s.isolate(planeB)
		s.run(55 * ms)
		s.stallCore(s.nodesOfCore(planeA), 130*ms)
		s.requireNoDrop(calls, talks)
		s.require(calls[0].handset.count(phone.Left) > 0, "it never set out")
	})
}

// stallAfterCut stalls a call's core so long after the other is cut off that no beacon shows it yet.
func (s scene) stallAfterCut(after, radio, longestSilence time.Duration) {
	calls, talks := s.crowd(1, 0, radio)
	s.stageGrant(calls[0], planeB)
	s.coverByBoth(calls...)
	s.run(second)
	s.isolate(planeB)
	s.run(after)
	s.stallCore(s.nodesOfCore(planeA), 130*ms)
	s.run(second)
	s.hush(talks...)
	s.requireNoSilence(calls[0], nil, longestSilence)
}

// It would be silent for over 600 ms if it waited there for the anchor.
func TestACallComesStraightBackFromACoreThatTurnsOutToBeCutOff(t *testing.T) {
	stage(t, "by a quick radio", 3, withRetune(20*ms), func(s scene) { s.stallAfterCut(100*ms, radioDelay, 350*ms) })
	stage(t, "before that knows", 3, withRetune(20*ms), func(s scene) { s.stallAfterCut(0, radioDelay, 350*ms) })
}

func TestACallSurvivesAStallJustAfterTheOtherCoreIsCutOff(t *testing.T) {
	for _, radio := range []time.Duration{radioDelay, 25 * ms} {
		stage(t, fmt.Sprint(radio), 3, withRetune(20*ms), func(s scene) { s.stallAfterCut(100*ms, radio, dropLimit) })
	}
}

func TestACallSurvivesAStallJustAsTheOtherCoreIsCutOff(t *testing.T) {
	showBug(t, 245, "test", withRetune(20*ms), func(s scene) { s.stallAfterCut(0, 25*ms, dropLimit) })
}
