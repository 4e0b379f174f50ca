//go:build known

package known_test

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/base/known"
)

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
	r := play(t, "overload-ends.yaml", nil)
	known.BugByChance(t, 89, only(t, r, strings.Join(append(onlyLate(r), ofCalls, ofWaits), "|")))
}

// The scenario demands that its shard keeps 7,000 calls of 16,000. It must keep as many of 28,000.
func TestKnownAShardKeepsItsCallsHoweverManyMoreCome(t *testing.T) {
	needProcessors(t, 32)
	known.BugByChance(t, 95, only(t, play(t, "overload.yaml", []string{"GOMAXPROCS=1"},
		"--set", "phones.gulf.count=7000",
		"--set", "expect.calls.dropped={max: 21000}"), ofCalls))
}

// The whole peak takes 272 machines. This quarter of it is made for 68, so one machine can drop calls for want of processors alone.
func TestKnownThePeakDropsNoCall(t *testing.T) {
	needProcessors(t, 32)
	known.BugByChance(t, 204, only(t, play(t, "quarter-faults.yaml", nil), ofCalls+"|"+ofWaits))
}

func TestKnownAThinTargetAndADisasterMeetTheirBounds(t *testing.T) {
	needProcessors(t, 32)
	known.BugByChance(t, 95, errors.Join(only(t, play(t, "thin-target.yaml", nil), ofCalls), only(t, play(t, "disaster.yaml", nil), ofCalls)))
}
