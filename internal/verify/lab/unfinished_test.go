//go:build !flaws

package lab_test

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func TestAFaultThatNeverStrikesFailsTheRun(t *testing.T) {
	t.Parallel()
	r := start(t, "tiny.yaml", "--set", "run_for=1s", "--set",
		"events=[{at: 1s, move: {from: plane-1, to: plane-2, window: 3s}}, {when: {moved: 100%}, kill: {core: plane-2}}]")
	if failures := strings.Join(r.report(1).Failures, "\n"); !strings.Contains(failures, "`kill` never struck") {
		t.Errorf("the failures are %q", failures)
	}
}

func TestACrashOutlastsItsHost(t *testing.T) {
	t.Parallel()
	hosts, port := manyHosts("phones", "nodes", "nodes", "nodes")
	host := func(i int) *labRun {
		return start(t, "tiny.yaml", "--set", "federation.replicas=3", "--set", "run_for=8s", "--hosts", hosts, "--port", port, "--host-index", strconv.Itoa(i))
	}
	all := []*labRun{host(0), host(1), host(2), host(3)}
	all[3].await("move 40 phones")
	its := slices.Concat(all[3].children("plane-2.0.0"), all[3].children("plane-2.0.1"), all[3].children("plane-2.0.2"))
	if err := syscall.Kill(its[0], syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	all[3].await("the first host has been told")
	if err := all[3].cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	all[3].exit(-1)
	all[3] = host(3)
	for _, r := range all {
		if failures := strings.Join(r.report(1).Failures, "\n"); !strings.Contains(failures, "ended by itself") {
			t.Errorf("the failures are %q", failures)
		}
	}
}
