//go:build !flaws

package lab_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/proctest"
	"baton/internal/edge/addresses"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/machine"
	"baton/internal/verify/lab/timesheet"

	"github.com/prometheus/procfs"
)

const buildTags = ""

func TestAStormThroughEveryKindOfFaultKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	r := start(t, "faults.yaml")
	report := r.report(0)
	kinds := map[string]bool{}
	for _, mark := range report.Timeline.Marks {
		kinds[mark.Kind] = true
	}
	for _, kind := range []string{"move", "cut", "degrade", "kill", "pause", "skew", "replay", "slow_disk", "full_disk", "revoke"} {
		if !kinds[kind] {
			t.Errorf("the timeline has no %s", kind)
		}
	}
	if c := report.Cost; c.NodeProcesses != 9 || c.NodeCPUSeconds == 0 || c.NodePeakRSSBytes == 0 || c.HomeLogWrites == 0 || c.FramesPerDatagram < 1 {
		t.Errorf("the cost is %+v", c)
	}
	if left := r.children(); len(left) > 0 {
		t.Errorf("processes %v are left", left)
	}
	if _, err := os.Stat(filepath.Join(r.out, "work")); err == nil {
		t.Error("the nodes' data is left")
	}
	checkAgain(t, r)
}

func TestACutOffCoreGoesByTheLeaseOfTheLastReshape(t *testing.T) {
	t.Parallel()
	r := start(t, "reshape.yaml")
	r.report(0)
	checkAgain(t, r)
}

// checkAgain expects `baton check` to write the same report from the files alone.
func checkAgain(t *testing.T, r *labRun) {
	t.Helper()
	path := filepath.Join(r.out, "report.json")
	first, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if said, err := exec.Command(baton, "check", r.out).CombinedOutput(); err != nil {
		t.Fatalf("baton check: %v\n%s", err, said)
	}
	if second, err := os.ReadFile(path); err != nil || !bytes.Equal(first, second) {
		t.Errorf("baton check wrote another report: %v", err)
	}
}

func TestTheBaselineRunsAndAMissedBoundIsStatusOne(t *testing.T) {
	t.Parallel()
	r := start(t, "tiny.yaml", "--seed", "9", "--set", "federation.transfer=via_home", "--set", "expect.attach.count={max: 1}")
	report := r.report(1)
	if report.Seed != 9 || report.Transfer != "via_home" || report.Handovers.Completed != 40 || len(report.Failures) != 1 {
		t.Errorf("seed %d, %s, %+v, failures %q", report.Seed, report.Transfer, report.Handovers, report.Failures)
	}
}

func TestASweepPrintsARowForEachVariant(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	sweep := exec.Command(baton, "lab", "sweep", filepath.Join("testdata", "tiny.yaml"), "--out", out, "--at-once", "2", "--only", "^[ab]$",
		"--set", "variants={a: {}, b: {set: {expect.attach.count: {max: 1}}}, c: {}}")
	said, _ := sweep.CombinedOutput() // the status is checked below
	rows := strings.Split(strings.TrimSpace(string(said)), "\n")
	if sweep.ProcessState.ExitCode() != 1 || len(rows) != 4 || !strings.HasPrefix(rows[2], "| a | 40 of 40 |") || !strings.HasSuffix(rows[2], "|  |") ||
		!strings.HasSuffix(rows[3], "| attach.count |") {
		t.Errorf("the sweep ended with %v, and said:\n%s", sweep.ProcessState, said)
	}
}

func TestASliceOfASweepRunsInAnotherReleaseWithoutItsBounds(t *testing.T) {
	t.Parallel()
	said, err := exec.Command(baton, "lab", "sweep", filepath.Join("testdata", "tiny.yaml"), "--out", t.TempDir(), "--slice", "2/3", "--binary", baton,
		"--set", "variants={a: {}, b: {set: {expect.attach.count: {max: 1}}}, c: {}}").CombinedOutput()
	rows := strings.Split(strings.TrimSpace(string(said)), "\n")
	if err != nil || len(rows) != 3 || !strings.HasPrefix(rows[2], "| b | 40 of 40 |") {
		t.Errorf("the sweep ended with %v, and said:\n%s", err, said)
	}
}

func TestAnInvalidScenarioIsStatusTwoWithItsLine(t *testing.T) {
	r := start(t, "misspelt.yaml")
	r.await(`misspelt.yaml:6: the report has no field "calls.droped"`)
	r.exit(2)
}

func TestNoProcessOutlivesTheRunner(t *testing.T) {
	t.Parallel()
	for signal, status := range map[syscall.Signal]int{syscall.SIGKILL: -1, syscall.SIGINT: 2} {
		r := start(t, "tiny.yaml", "--set", "run_for=1h", "--set", "events=[{at: 0s, pause: {core: plane-2}}]")
		r.await("pause plane-2")
		if n := len(r.children()); n != 4 {
			t.Fatalf("%d processes run, want 3 nodes and a crowd", n)
		}
		if err := r.cmd.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		r.exit(status)
		for giveUp := time.Now().Add(time.Minute); len(r.children()) > 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatalf("after %v, processes %v are left", signal, r.children())
			}
		}
	}
}

func TestANodeThatEndsByItselfFailsTheRun(t *testing.T) {
	t.Parallel()
	r := start(t, "tiny.yaml")
	r.await("move 40 phones")
	if err := syscall.Kill(r.children("plane-1.0.0")[0], syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if failures := strings.Join(r.report(1).Failures, "\n"); !strings.Contains(failures, "plane-1.0.0 ended by itself") {
		t.Errorf("the failures are %q", failures)
	}
}

func TestHostsShareARunAndOneIsReplacedInMidStorm(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "nodes", "nodes", "nodes", "phones")
	host := func(i int) *labRun {
		return start(t, "hosts.yaml", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i))
	}
	all := []*labRun{host(0), host(1), host(2), host(3), host(4)}
	all[2].await("move 200 phones")
	if err := all[2].cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	all[2].exit(-1)
	all[2] = host(2) // with empty disks
	for _, r := range all {
		if report := r.report(0); report.Phones != 200 || report.Cost.NodeProcesses != 9 {
			t.Errorf("the report has %d phones and %d nodes", report.Phones, report.Cost.NodeProcesses)
		}
	}
	checkAgain(t, all[0])
}

func TestStandardUEsOnSeveralHostsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "nodes", "nodes", "phones")
	var all []*labRun
	for i := range 4 {
		all = append(all, start(t, "standard.yaml", "--timesheet", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i)))
	}
	for _, r := range all {
		r.exit(0)
		if left := r.children(); len(left) > 0 {
			t.Errorf("processes %v are left", left)
		}
	}
	checkAgain(t, all[0])
	sheets, err := timesheet.Read(history.Dir(all[0].out))
	if err != nil || len(sheets) != len(all) {
		t.Fatalf("the first host has %d timesheets: %v", len(sheets), err)
	}
	table := timesheet.Table(sheets, nil)
	for _, heading := range []string{"| attach |", "| N2 handovers 1 |", "| idle moves 1 |", "handovers of calls"} {
		if !strings.Contains(table, heading) {
			t.Errorf("no %q in\n%s", heading, table)
		}
	}
}

func TestNoGNBNoticesATakeover(t *testing.T) {
	t.Parallel()
	r := start(t, "takeovers.yaml")
	r.report(0)
	if left := r.keepers(); len(left) > 0 {
		t.Errorf("processes %v are left", left)
	}
	checkAgain(t, r)
}

func TestAGNBLosesItsAssociationWithBothMembers(t *testing.T) {
	t.Parallel()
	r := start(t, "takeovers.yaml", "--set", "run_for=4s", "--set", "phones.few.count=10", "--set", "expect={nr.associations_lost: {max: 0}}",
		"--set", "events=[{at: 100ms, for: 100ms, lose_edge: {core: plane-1, member: all}}]")
	if lost := r.report(1).NR.AssociationsLost; lost != 1 {
		t.Errorf("%d associations were lost", lost)
	}
}

func TestPodsKeepEveryPromiseAndAMonitorSeesItsStall(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "phones", "nodes")
	var all []*labRun
	for i := range 3 {
		all = append(all, start(t, "pods.yaml", "--trial", "200ms", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i)))
	}
	all[2].await("move 120 phones")
	monitor := all[2].childrenOfRunner("monitor")[0]
	proctest.Signal(t, monitor, syscall.SIGSTOP)
	time.Sleep(400 * time.Millisecond)
	proctest.Signal(t, monitor, syscall.SIGCONT)
	seen := func(s check.MachineStall) bool {
		return strings.HasSuffix(s.Host, ".3") && s.Of == machine.Processor && s.UntilS-s.FromS > 0.35
	}
	if m := all[0].report(0).Machines; m.Monitored != 3 || !slices.ContainsFunc(m.Stalls, seen) {
		t.Errorf("the monitors saw %+v", m)
	}
	checkAgain(t, all[0])
}

func TestEachHostStartsTheNextRunAsSoonAsItsLastHasEnded(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "phones", "nodes", "nodes")
	host := func(i int) *labRun {
		return start(t, "tiny.yaml", "--set", "sizing.crowd_phones=20", "--set", "phones.few.data=50%", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i))
	}
	last := []*labRun{host(0), host(1), host(2), host(3)}
	// The first host waits for a straggler, with its board open, while two others come back for more.
	last[3].await("draining usage")
	proctest.Signal(t, last[3].cmd.Process.Pid, syscall.SIGSTOP)
	var next []*labRun
	for _, i := range []int{1, 2, 0} {
		last[i].exit(0)
		next = append(next, host(i))
	}
	if err := last[3].cmd.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	last[3].await("it has begun another run")
	last[3].exit(2)
	for _, r := range append(next, host(3)) {
		if report := r.report(0); report.Usage.MeteredBytes != report.Usage.DeliveredBytes || report.Usage.Billed == 0 {
			t.Errorf("usage is %+v", report.Usage)
		}
	}
}

var sharedRuns atomic.Int32

// manyHosts returns --hosts and --port for hosts with these roles. The first host listens
// on all addresses, so each run has ports of its own, below those of runs on one machine.
func manyHosts(roles ...string) (hosts, port string) {
	run := (os.Getpid()*7 + int(sharedRuns.Add(1))) % 150
	for i, role := range roles {
		roles[i] = fmt.Sprintf("127.%d.0.%d=%s", 1+run, 1+i, role)
	}
	return strings.Join(roles, ","), strconv.Itoa(10000 + 40*run)
}

// await waits until the run has printed some text.
func (r *labRun) await(text string) {
	r.t.Helper()
	for over := false; !strings.Contains(r.said(), text); {
		if over {
			r.t.Fatalf("the run ended without saying %q", text)
		}
		select {
		case <-r.ended:
			over = true
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// children returns the live nodes and crowds of the run whose command lines have all the words.
func (r *labRun) children(words ...string) []int {
	return r.processesWith(append(words, filepath.Join(r.out, "work", "rig.json")))
}

// keepers returns the processes that hold the sockets of the run's edges, once they have had a second to end.
func (r *labRun) keepers() (pids []int) {
	for range 100 {
		pids = slices.DeleteFunc(r.processesWith([]string{addresses.KeeperCommand}), func(pid int) bool {
			p, _ := procfs.NewProc(pid)
			environment, _ := p.Environ() // empty for one that has just ended
			return !strings.Contains(strings.Join(environment, " "), r.out)
		})
		if len(pids) == 0 {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return pids
}

// childrenOfRunner is children for any process that the runner has started.
func (r *labRun) childrenOfRunner(words ...string) []int {
	return slices.DeleteFunc(r.processesWith(words), func(pid int) bool {
		p, _ := procfs.NewProc(pid)
		stat, err := p.Stat()
		return err != nil || stat.PPID != r.cmd.Process.Pid
	})
}

func (r *labRun) processesWith(words []string) (pids []int) {
	all, err := procfs.AllProcs()
	if err != nil {
		r.t.Fatal(err)
	}
	for _, p := range all {
		args, _ := p.CmdLine() // empty for one that has just ended
		lacks := func(word string) bool { return !slices.Contains(args, word) }
		if !slices.ContainsFunc(words, lacks) {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func TestAFederationGrowsUnderItsPhones(t *testing.T) {
	t.Parallel()
	r := start(t, "growth.yaml")
	r.report(0)
	checkAgain(t, r)
}

// Bug 4095.
func TestAUEThatIsBarredBesideAnEmergencyServiceHasItsAnswer(t *testing.T) {
	t.Parallel()
	if report := start(t, "barred.yaml").report(0); report.Attach.Unfinished == 0 {
		t.Error("no barred UE has tried to register")
	}
}
