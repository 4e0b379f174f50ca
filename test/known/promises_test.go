package known_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"baton/internal/base/known"
)

// starvedLagMs is how late the lab's own phones are on a machine that has too little time for the run.
const starvedLagMs = 20

// Each has 25 UEs for each processor, calls that pause, and edges with several lanes. A deadline that a starved machine misses is that bug's.
func TestTheStandardScenariosBreakNoPromise(t *testing.T) {
	count := min(25*runtime.NumCPU(), 600)
	for scenario, groups := range map[string]map[string]int{
		"standard-storm.yaml":   {"gulf": count},
		"edge-deaths.yaml":      {"gulf": count},
		"standard-staging.yaml": {"gulf": count, "low": count / 5},
	} {
		t.Run(scenario, func(t *testing.T) {
			if runtime.NumCPU() >= 12 {
				t.Parallel()
			}
			args := []string{"--set", "expect={sessions.reattached: {max: 0}, addresses.duplicated: {max: 0}, usage.undelivered_bytes: {max: 0}}"}
			for name, phones := range groups {
				args = append(args, "--set", fmt.Sprintf("phones.%s.count=%d", name, phones), "--set", fmt.Sprintf("phones.%s.talk=48%%", name))
			}
			r := play(t, scenario, nil, args...)
			var excused []string
			if r.GeneratorLagMs.P99 > starvedLagMs {
				excused = onlyLate(r)
			}
			late := only(t, r, strings.Join(excused, "|"))
			if p := &r.Promises; r.NR.Handovers == 0 || min(p.SingleOwner.Checked, p.AtomicHandover.Checked, p.UsageExactlyOnce.Checked) < uint64(count) {
				t.Errorf("too little was judged: %d N2 handovers, and %+v", r.NR.Handovers, p)
			}
			known.BugByChance(t, 89, late)
		})
	}
}
