//go:build known

// Package known_test plays the open bugs that take a whole machine, one at a time. The README lists them.
package known_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/base/known"
	"baton/internal/verify/lab/check"
)

// play runs a shipped scenario with more of the environment and of the arguments, and returns why it did not pass.
func play(t *testing.T, scenario string, env []string, args ...string) error {
	t.Helper()
	baton, out := filepath.Join(t.TempDir(), "baton"), t.TempDir()
	if said, err := exec.Command("go", "build", "-o", baton, "baton/cmd/baton").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	run := exec.Command(baton, append([]string{"lab", "run", filepath.Join("..", "..", "scenarios", scenario), "--out", out}, args...)...)
	run.Env = append(os.Environ(), env...)
	said, ended := run.CombinedOutput()
	report, err := check.ReadReport(out)
	if err != nil && strings.Contains(string(said), "the core has no room for another call") {
		t.Skip("not played: this machine does not carry the scenario's calls even before its clock starts")
	}
	if err != nil {
		t.Fatalf("the run made no report (%v): %v\n%s", ended, err, said)
	}
	if report.Passed {
		return nil
	}
	return errors.New(strings.Join(report.Failures, "; "))
}

func needProcessors(t *testing.T, processors int) {
	t.Helper()
	if runtime.NumCPU() < processors {
		t.Skipf("not played: it needs %d processors", processors)
	}
}

// keepTo confines the processes that the test starts to so many processors. The thread ends with the test.
func keepTo(t *testing.T, processors int) {
	t.Helper()
	runtime.LockOSThread()
	var allowed, kept unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for i := 0; kept.Count() < min(processors, allowed.Count()); i++ {
		if allowed.IsSet(i) {
			kept.Set(i)
		}
	}
	if err := unix.SchedSetaffinity(0, &kept); err != nil {
		t.Fatal(err)
	}
}

// A plane's node gets about an eighth of a processor, and its shard elects again and again.
func TestKnownAStarvedFederationBreaksNoPromise(t *testing.T) {
	keepTo(t, 8)
	known.BugByChance(t, 89, play(t, "overload-ends.yaml", nil))
}

// The scenario demands that its shard keeps 7,000 calls of 16,000. It must keep as many of 28,000.
func TestKnownAShardKeepsItsCallsHoweverManyMoreCome(t *testing.T) {
	needProcessors(t, 32)
	known.BugByChance(t, 95, play(t, "overload.yaml", []string{"GOMAXPROCS=1"},
		"--set", "phones.gulf.count=7000",
		"--set", "expect.calls.dropped={max: 21000}"))
}

// The whole peak takes 272 machines. This quarter of it is made for 68, so one machine can drop calls for want of processors alone.
func TestKnownThePeakDropsNoCall(t *testing.T) {
	needProcessors(t, 32)
	known.BugByChance(t, 204, play(t, "quarter-faults.yaml", nil))
}

func TestKnownAThinTargetAndADisasterMeetTheirBounds(t *testing.T) {
	needProcessors(t, 32)
	known.BugByChance(t, 95, errors.Join(play(t, "thin-target.yaml", nil), play(t, "disaster.yaml", nil)))
}
