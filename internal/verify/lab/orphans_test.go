//go:build !flaws

package lab_test

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestNoProcessOutlivesASweepOfAnotherRelease(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	sweep := exec.Command(baton, "lab", "sweep", filepath.Join("testdata", "tiny.yaml"), "--out", out, "--binary", baton,
		"--set", "run_for=1h", "--set", "variants={a: {}}")
	if err := sweep.Start(); err != nil {
		t.Fatal(err)
	}
	run := &labRun{t: t, out: filepath.Join(out, "a")}
	comesTo := func(count int) bool {
		for giveUp := time.Now().Add(time.Minute); len(run.children()) != count; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(giveUp) {
				return false
			}
		}
		return true
	}
	if !comesTo(4) {
		t.Errorf("processes %v run, want 3 nodes and a crowd", run.children())
	}
	_ = sweep.Process.Kill() // the processes that are left are checked below
	_ = sweep.Wait()
	if !comesTo(0) {
		t.Errorf("processes %v are left", run.children())
		for _, pid := range run.children() {
			_ = syscall.Kill(pid, syscall.SIGKILL) // the test has failed already
		}
	}
}
