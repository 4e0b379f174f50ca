//go:build !flaws

package lab_test

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/proctest"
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

func TestAPauseOfTheCrowdFromOutsideIsReportedApartAndStillDropsItsCalls(t *testing.T) {
	t.Parallel()
	r := start(t, "silences.yaml")
	r.await("the clock starts")
	crowd := r.children("--index")[0]
	time.Sleep(2 * time.Second) // the clock starts within one
	proctest.Signal(t, crowd, syscall.SIGSTOP)
	time.Sleep(600 * time.Millisecond)
	if err := syscall.Kill(crowd, syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	report := r.report(0)
	named := func(e explain.Episode) bool {
		return e.Verdict == explain.OwnHost && e.Kind == "stall" && e.LongestMs > 400
	}
	if !slices.ContainsFunc(report.Silences.Episodes, named) || report.Calls.Dropped != report.Calls.Count {
		t.Errorf("the calls are %+v, and the silences %+v", report.Calls, report.Silences)
	}
}

func TestGatewaysRunOnHostsOfTheirOwnAndTheirRecordersAreGathered(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "nodes", "gateways", "gateways")
	var all []*labRun
	for i := range 4 {
		all = append(all, start(t, "silences.yaml", "--variant", "killed-gateway", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i)))
	}
	for _, r := range all {
		requireNamed(t, r.report(0), "explained|down|gateway|NODE")
	}
	all[3].await("1 gateways and 0 crowds")
	checkAgain(t, all[0])
}

func TestHostsWithPhonesPassBillsWhileTheirGatewaysAreElsewhere(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "phones", "nodes", "gateways")
	var all []*labRun
	for i := range 4 {
		all = append(all, start(t, "silences.yaml", "--set", "sizing.crowd_phones=30", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i)))
	}
	for _, r := range all {
		if usage := r.report(0).Usage; usage.Billed == 0 || usage.Lost > 0 {
			t.Errorf("the usage is %+v", usage)
		}
	}
	all[1].await("0 gateways and 1 crowds")
}
