package check

import (
	"testing"

	"baton/internal/verify/lab/history"
)

func TestAHostThatHasCollapsedHidesNoOthersSilence(t *testing.T) {
	summary := func(silentMs float64) *Summary {
		tale := newTale(t)
		tale.run.Hosts = 2
		caller := tale.phone()
		caller.call()
		caller.heard(5000, silentMs)
		s, err := Summarize(history.Dir(tale.write()))
		must(t, err)
		return s
	}
	collapsed, sound := summary(2000), summary(150)
	for len(collapsed.Silences) < mostSilences {
		collapsed.Silences = append(collapsed.Silences, collapsed.Silences[0])
	}
	collapsed.SilenceCount = mostSilences
	report, err := Merge([]*Summary{collapsed, sound})
	must(t, err)
	var short uint64
	for _, e := range report.Silences.Episodes {
		short += e.Count - e.Dropped
	}
	if short != 1 || report.Silences.Unexamined != mostSilences/2 {
		t.Errorf("%d short silences were examined, and %d were not examined", short, report.Silences.Unexamined)
	}
}
