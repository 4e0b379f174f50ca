package page_test

import (
	"testing"

	"baton/internal/verify/lab/check"
)

func TestTheTabAndTheChartHideNoHarm(t *testing.T) {
	r := stormReport()
	r.Calls.Dropped, r.Handovers.Resumed = r.Calls.Count, 4000
	r.Timeline.Steps[7].Resumed = 4000
	b := open(t, r)
	b.Until("document.title", "2500 of 2500 calls dropped · storm.yaml · Baton lab")
	b.Shows("#handovers", "4,000 resumed")
	b.Shows("#timeline svg", "4,000 resumptions a second at 7 s")
	b.Shows("#timeline svg", "1,000 handovers a second at 7 s")
	b.CheckClean()
}

// Bug 424.
func TestEachFaultShowsWhatItDidAlsoOnANarrowScreen(t *testing.T) {
	r := stormReport()
	r.Calls.Dropped, r.Sessions.LongestOutageMs, r.Timeline.Steps[15].WorstOutageMs = 12, 3900, 3900
	r.Timeline.Marks = []check.Mark{{Kind: "kill", Text: "kill plane-1.0.1", FromS: 7, UntilS: 8}, {Kind: "cut", Text: "cut plane-2", FromS: 15, UntilS: 19}}
	b := open(t, r)
	b.Shows("#faults tr:nth-child(2)", "240 ms–")
	b.Shows("#faults tr:nth-child(3)", "–3,900 ms")
	b.Shows("#handovers", "unserved: 3,900 ms")
	b.Resize(375, 700)
	b.Until("`<${document.documentElement.scrollWidth}>`", "<375>")
	b.Until(`[...document.querySelectorAll("h1, td:first-child")].every(e => e.clientWidth > 100)`, "true")
}
