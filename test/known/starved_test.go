//go:build known

package known_test

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"baton/internal/base/known"
	"baton/internal/verify/lab/check"
)

func TestKnownAStarvedShardKeepsItsCallsAndPromises(t *testing.T) {
	known.BugByChance(t, 95, only(t, playStarved(t, "starved-shard.yaml", "plane-2.", 4), ofCalls))
}

func TestKnownAStarvedEdgeKeepsItsCallsAndPromises(t *testing.T) {
	known.BugByChance(t, 792, only(t, playStarved(t, "starved-edge.yaml", "edge-plane-3.", 5), ofCalls))
}

// playStarved runs a scenario, and returns its report. Once its clock has started, the processes whose names
// begin so share one processor with that many busy loops. The other processes have the other processors.
func playStarved(t *testing.T, scenario, names string, rivals int) *check.Report {
	t.Helper()
	needProcessors(t, 5)
	baton, out := build(t), t.TempDir()
	processor := strconv.Itoa(setAsideAProcessor(t))
	run := exec.CommandContext(t.Context(), baton, "lab", "run", filepath.Join("testdata", scenario), "--out", out)
	said, err := run.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	run.Stderr = run.Stdout
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	starved := 0
	for lines := bufio.NewScanner(said); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), "the clock starts at") {
			starved = starve(t, run.Process.Pid, names, processor, rivals)
		}
	}
	ended := run.Wait()
	report, err := check.ReadReport(out)
	if err != nil || starved == 0 {
		t.Fatalf("the run ended (%v) with %d processes starved: %v", ended, starved, err)
	}
	return report
}

// setAsideAProcessor keeps the processes that the test starts off one processor, and returns it. The thread ends with the test.
func setAsideAProcessor(t *testing.T) (processor int) {
	t.Helper()
	runtime.LockOSThread()
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for !allowed.IsSet(processor) {
		processor++
	}
	allowed.Clear(processor)
	if err := unix.SchedSetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	return processor
}

// starve moves some of the lab's processes to a processor, starts their rivals there, and returns how many it has moved.
func starve(t *testing.T, lab int, names, processor string, rivals int) (moved int) {
	t.Helper()
	all, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil || stat.PPID != lab {
			continue
		}
		args, err := p.CmdLine()
		if err != nil || !slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, names) }) {
			continue
		}
		if said, err := exec.Command("taskset", "-apc", processor, strconv.Itoa(p.PID)).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, said)
		}
		moved++
	}
	for range rivals {
		rival := exec.CommandContext(t.Context(), "taskset", "-c", processor, "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := rival.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = rival.Wait() }) // it has been killed
	}
	return moved
}
