package lab_test

import (
	"math"
	"regexp"
	"strings"
	"testing"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/explain"
)

// requireNamed wants the longest silence that began with the run's last fault to be put down to "VERDICT|KIND|HOP|WHERE".
// In that pattern, NODE stands for the node that the fault struck.
func requireNamed(t *testing.T, report *check.Report, pattern string) {
	t.Helper()
	fault := report.Timeline.Marks[len(report.Timeline.Marks)-1]
	want := regexp.MustCompile("^" + strings.NewReplacer("|", `\|`, "NODE", strings.Fields(fault.Text)[1]).Replace(pattern) + "$")
	var longest explain.Episode
	for _, e := range report.Silences.Episodes {
		if math.Abs(e.AtS-fault.FromS) < 0.3 && e.LongestMs > longest.LongestMs {
			longest = e
		}
	}
	if !want.MatchString(strings.Join([]string{string(longest.Verdict), longest.Kind, longest.Hop, longest.Where}, "|")) {
		t.Errorf("%q at %.3f s should be named as %v, but the episodes are %+v", fault.Text, fault.FromS, want, report.Silences.Episodes)
	}
}

func TestTheReportNamesTheFaultBehindASilence(t *testing.T) {
	for variant, pattern := range map[string]string{
		"paused-anchor":  "explained|stall|anchor|NODE",
		"cut-feeder":     "explained|gap|(?:serving to anchor)?(?:anchor to serving)?|[a-z]+-1.0.[0-2] to [a-z]+-1.0.[0-2]",
		"killed-gateway": "explained|down|gateway|NODE",
		"stalled-crowd":  "own_host|network|[a-z]+|crowd-1.*",
	} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			requireNamed(t, start(t, "silences.yaml", "--variant", variant).report(0), pattern)
		})
	}
}
