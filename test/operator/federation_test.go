// Package operator tests the built binary as an operator uses it: `baton init`,
// `baton up`, and then the commands and the API against real node processes.
package operator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/proctest"
	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

var binary string

// builtBinary is the variable in which a test that runs itself again passes that on.
const builtBinary = "BATON_TEST_BINARY"

func TestMain(m *testing.M) {
	// A test is up to 15 processes. Go's default, one test for each processor, starves them into faults that no test asked for.
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/4, 2))); err != nil {
		panic(err)
	}
	if binary = os.Getenv(builtBinary); binary != "" {
		os.Exit(m.Run())
	}
	dir, err := os.MkdirTemp("", "baton-operator")
	if err != nil {
		panic(err)
	}
	binary = filepath.Join(dir, "baton")
	if out, err := exec.Command("go", "build", "-o", binary, "baton/cmd/baton").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	code := m.Run()
	if err := os.RemoveAll(dir); err != nil {
		panic(err)
	}
	os.Exit(code)
}

// site is a federation's directory, and the commands that are run on it.
type site struct {
	t       testing.TB
	dir     string
	env     []string
	program string // that runs the commands, if that is not binary
}

func newSite(t testing.TB) *site { return &site{t: t, dir: filepath.Join(t.TempDir(), "federation")} }

// start makes and starts a federation with these flags of `baton init`.
func start(t testing.TB, flags ...string) *site {
	s := newSite(t)
	s.ok(append([]string{"init", "--port", strconv.Itoa(freePorts(t))}, flags...)...)
	s.up()
	return s
}

func (s *site) up() {
	s.t.Cleanup(func() {
		s.ok("down")
		logs, _ := filepath.Glob(filepath.Join(s.dir, "run", "*.log"))
		for _, path := range logs {
			if text := read(s.t, path); s.t.Failed() {
				s.t.Logf("the end of %s:\n%s", filepath.Base(path), text[max(len(text)-800, 0):])
			}
		}
	})
	s.ok("up", "--wait", "40s")
}

var runsTaken atomic.Int64

// freePorts returns the first of a run of ports below those that the kernel hands out.
func freePorts(t testing.TB) int {
	const run = 24
	for range 100 {
		first, err := 20000+run*((os.Getpid()*37+int(runsTaken.Add(1)))%400), error(nil)
		for port := first; port < first+run && err == nil; port++ {
			var tcp, udp io.Closer
			if tcp, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				must(t, tcp.Close())
				if udp, err = net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port)); err == nil {
					must(t, udp.Close())
				}
			}
		}
		if err == nil {
			return first
		}
	}
	t.Fatal("no ports are free")
	return 0
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.Command(cmp.Or(s.program, binary), args...)
	cmd.Env = append(append(os.Environ(), "BATON_DIR="+s.dir, "BATON_TOKEN="), s.env...)
	return cmd
}

func (s *site) run(args ...string) (stdout, stderr string, code int) {
	s.t.Helper()
	var out, errOut bytes.Buffer
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &errOut
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		s.t.Fatal(err)
	}
	return out.String(), errOut.String(), cmd.ProcessState.ExitCode()
}

// ok runs a command that must succeed, and returns what it printed.
func (s *site) ok(args ...string) string {
	s.t.Helper()
	stdout, stderr, code := s.run(args...)
	if code != 0 {
		s.t.Fatalf("baton %s exited %d:\n%s%s", strings.Join(args, " "), code, stdout, stderr)
	}
	return stdout
}

// says runs a command that must exit with that code and print that text.
func (s *site) says(code int, text string, args ...string) {
	s.t.Helper()
	if stdout, stderr, got := s.run(args...); got != code || !strings.Contains(stdout+stderr, text) {
		s.t.Fatalf("baton %s exited %d, want %d and %q:\n%s%s", strings.Join(args, " "), got, code, text, stdout, stderr)
	}
}

func (s *site) subscriber(imsi string) (view model.SubscriberView) {
	s.t.Helper()
	must(s.t, json.Unmarshal([]byte(s.ok("subscriber", "show", imsi, "--json")), &view))
	return view
}

func (s *site) topology() *federation.Topology {
	t, err := deploy.Load(s.dir)
	must(s.t, err)
	return t
}

// signal sends a signal to a node that this site started.
func (s *site) pidOf(node string) int {
	pid, err := strconv.Atoi(strings.TrimSpace(read(s.t, filepath.Join(s.dir, "run", node+".pid"))))
	must(s.t, err)
	return pid
}

func (s *site) signal(node string, signal syscall.Signal) {
	proctest.Signal(s.t, s.pidOf(node), signal)
}

func (s *site) imsi(i int) string { return imsiOf(s.topology(), i) }

func imsiOf(t *federation.Topology, i int) string {
	return fmt.Sprintf("%s%s%0*d", t.MCC, t.MNC, 12-len(t.MNC), i)
}

// The keys of every test SIM.
const (
	simK   = "465b5ce8b199b49faa5f0a2ee238a6bc"
	simOP  = "cdc202d5123e20f62b6d676ac72cb318"
	simOPc = "cd63cb71954a9f4e48a5994e37a02baf"
)

// provision imports subscribers 0 to n-1, and returns their file.
func (s *site) provision(n int) string {
	s.t.Helper()
	path := s.simFile(n)
	s.ok("subscriber", "import", path)
	return path
}

func (s *site) simFile(n int) string {
	t := s.topology()
	text := []byte("IMSI;Ki;OP;MSISDN\r\n")
	for i := range n {
		text = fmt.Appendf(text, "%s;%s;%s;+4477009%05d\r\n", imsiOf(t, i), simK, simOP, i)
	}
	return write(s.t, string(text))
}

func write(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "sims.csv")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func read(t testing.TB, path string) string {
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

// eventually waits until check returns nil.
func eventually(t testing.TB, check func() error) {
	t.Helper()
	for giveUp := time.Now().Add(40 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(giveUp) {
			t.Fatal(err)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
