package sim

import (
	"testing"

	"baton/internal/protocol/admin"
)

// A replica saves one phone's counts only once in 200 ms, so they must not change after the first report.
func TestAnEdgeThatStopsHasItsCallsCountsSavedInOneRound(t *testing.T) {
	stage(t, "and its machine goes", 3, withWholeEdges(), func(s scene) {
		caller, prepaid, a, b, browser := s.registered(planeA), s.registered(planeA), s.registered(planeA), s.registered(planeA), s.registered(planeA)
		s.edit(prepaid, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
		talks := []*talk{s.converse(caller, nil, voiceFlow), s.converse(prepaid, nil, voiceFlow), s.converse(a, b, voiceFlow), s.converse(browser, nil, dataFlow)}
		s.run(s.between(second, 3*second))
		e := caller.holder

		e.proxy.Stop(e.now(), false)
		s.run(200 * ms)
		s.require(e.proxy.Stop(e.now(), false) && s.heardBytes(nil, caller, s.now-100*ms) > 0, "the others' counts are not saved, or the call has stopped with them")
		e.proxy.Stop(e.now(), true)
		s.within(150*ms, "all counts are saved", e.proxy.Saved)

		e.killProcess()
		e.slate = nil
		s.hush(talks...)
		for _, sub := range s.subscribers {
			sub.mayLoseSession = true
		}
		e.start()
		s.requireExactBills()
	})
}

// Bug 1823.
func TestAnEdgeThatStopsSilencesNoCallForAUEThatHasJustLeft(t *testing.T) {
	stage(t, "in a download", 3, withWholeEdges(), func(s scene) {
		caller, leaver := s.registered(planeA), s.registered(planeA)
		s.converse(caller, nil, voiceFlow)
		s.converse(leaver, nil, dataFlow)
		s.run(s.between(second, 3*second))
		e := caller.holder
		s.move(leaver, 2*second, planeB)
		s.servedBy(leaver, planeB, 2*second)
		s.run(50 * ms)
		s.require(!e.proxy.SavedOf(true), "the UE has left no counts behind")

		e.proxy.Stop(e.now(), true)
		s.within(150*ms, "the call's counts are saved", func() bool { return e.proxy.SavedOf(false) })
		s.require(e.proxy.Stop(e.now(), true), "it waits for the UE that has left")
		s.within(3*second, "that has handed in its counts", e.proxy.Saved)
	})
}
