package lab_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"baton/internal/verify/lab/check"
)

// baton is the executable under test, built with this test's tags.
var baton string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "baton-lab-test-")
	if err == nil {
		baton = filepath.Join(dir, "baton")
		build := exec.Command("go", "build", "-tags", buildTags, "-o", baton, "baton/cmd/baton")
		build.Stderr = os.Stderr
		if err = build.Run(); err == nil {
			m.Run()
		}
	}
	if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// labRun is one `baton lab run`.
type labRun struct {
	t      *testing.T
	cmd    *exec.Cmd
	out    string
	ended  chan struct{}
	mu     sync.Mutex
	output bytes.Buffer
}

// start runs a scenario of testdata. Arguments of the form BATON_X=y go into its environment.
func start(t *testing.T, name string, args ...string) *labRun {
	t.Helper()
	r := &labRun{t: t, out: t.TempDir(), ended: make(chan struct{})}
	r.cmd = exec.Command(baton, "lab", "run", filepath.Join("testdata", name), "--out", r.out)
	r.cmd.Env = os.Environ()
	for _, arg := range args {
		if strings.HasPrefix(arg, "BATON_") {
			r.cmd.Env = append(r.cmd.Env, arg)
		} else {
			r.cmd.Args = append(r.cmd.Args, arg)
		}
	}
	lines, err := r.cmd.StdoutPipe()
	if r.cmd.Stderr = r.cmd.Stdout; err != nil {
		t.Fatal(err)
	}
	if err := r.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		for scanner := bufio.NewScanner(lines); scanner.Scan(); {
			r.mu.Lock()
			r.output.WriteString(scanner.Text() + "\n")
			r.mu.Unlock()
		}
		_ = r.cmd.Wait() // exit reads the status
		close(r.ended)
	}()
	t.Cleanup(func() {
		_ = r.cmd.Process.Kill() // it has usually ended
		if <-r.ended; t.Failed() {
			t.Logf("%s said:\n%s", r.cmd, r.said())
		}
	})
	return r
}

func (r *labRun) said() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.output.String()
}

func (r *labRun) exit(want int) {
	r.t.Helper()
	if <-r.ended; r.cmd.ProcessState.ExitCode() != want {
		r.t.Fatalf("the run ended with %v, want exit status %d", r.cmd.ProcessState, want)
	}
}

// report waits for the run to exit with that status.
func (r *labRun) report(status int) *check.Report {
	r.t.Helper()
	r.exit(status)
	report, err := check.ReadReport(r.out)
	if err != nil {
		r.t.Fatal(err)
	}
	return report
}
