// Package proctest sends signals for tests that run real processes.
package proctest

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// Signal sends a signal. For SIGSTOP it also waits until the process has stopped: the kernel
// tells one thread, and the others run on until that one has had a processor.
func Signal(t testing.TB, pid int, signal syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(pid, signal); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); signal == syscall.SIGSTOP; time.Sleep(100 * time.Microsecond) {
		threads, err := procfs.AllThreads(pid)
		switch {
		case err != nil:
			t.Fatal(err)
		case !slices.ContainsFunc(threads, runs):
			return
		case time.Now().After(deadline):
			t.Fatalf("process %d does not stop", pid)
		}
	}
}

func runs(thread procfs.Proc) bool {
	stat, err := thread.Stat()
	return err != nil || stat.State != "T"
}
