package page_test

import "testing"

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
