package tunnel

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const patience = time.Minute

// eventually waits for something that must come to pass.
func eventually(t testing.TB, done func() bool, otherwise func() string) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(otherwise())
		}
	}
}

// numbers returns the groups of the pattern's last match in text. They may have commas between thousands.
func numbers(t testing.TB, pattern, text string) []int64 {
	t.Helper()
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1)
	if matches == nil {
		t.Fatalf("%q is not in:\n%s", pattern, text)
	}
	var found []int64
	for _, group := range matches[len(matches)-1][1:] {
		n, err := strconv.ParseInt(strings.ReplaceAll(group, ",", ""), 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, n)
	}
	return found
}

// host is a network namespace of the test's own, with no way out.
type host struct {
	t         testing.TB
	name, dir string
}

var hosts atomic.Int32

func newHost(t testing.TB, dir string) *host {
	h := &host{t, fmt.Sprintf("baton-test-%d-%d", os.Getpid(), hosts.Add(1)), dir}
	if out, err := exec.Command("ip", "netns", "add", h.name).CombinedOutput(); err != nil {
		t.Skipf("cannot make a network namespace, which takes root: %v: %s", err, out)
	}
	t.Cleanup(func() {
		if out, err := exec.Command("ip", "netns", "delete", h.name).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	})
	h.run("ip", "link", "set", "lo", "up", "mtu", "1500")
	return h
}

// run returns the output of a command that must succeed.
func (h *host) run(args ...string) string {
	h.t.Helper()
	return h.start(args...).wait()
}

// counter returns the packets and bytes of a named nftables counter in the table "test".
func (h *host) counter(name string) (packets, bytes int64) {
	h.t.Helper()
	n := numbers(h.t, `packets (\d+) bytes (\d+)`, h.run("nft", "list", "counter", "ip", "test", name))
	return n[0], n[1]
}

func (h *host) listens(protocol, port string) {
	h.t.Helper()
	eventually(h.t, func() bool { return h.run("ss", "-Hln", "--"+protocol, "sport", port) != "" },
		func() string { return "nothing listens on " + protocol + " port " + port })
}

// process is a running command. It is killed when the test ends.
type process struct {
	t     testing.TB
	cmd   *exec.Cmd
	stdin io.Writer
	ended chan struct{}
	err   error

	mu  sync.Mutex
	out strings.Builder
}

func (h *host) start(args ...string) *process {
	h.t.Helper()
	p := &process{t: h.t, cmd: exec.Command("ip", append([]string{"netns", "exec", h.name}, args...)...), ended: make(chan struct{})}
	p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = h.dir, p, p
	var err error
	if p.stdin, err = p.cmd.StdinPipe(); err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		h.t.Fatal(err)
	}
	go func() {
		p.err = p.cmd.Wait()
		close(p.ended)
	}()
	h.t.Cleanup(func() {
		_ = p.cmd.Process.Kill() // fails if it has ended
		<-p.ended
	})
	return p
}

func (p *process) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.out.Write(b)
}

func (p *process) output() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.out.String()
}

func (p *process) String() string { return fmt.Sprintf("%v printed:\n%s", p.cmd.Args[4:], p.output()) }

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// finish waits for the process to end, and returns whether it succeeded.
func (p *process) finish() bool {
	p.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(patience):
		p.t.Fatalf("still running: %v", p)
	}
	return p.err == nil
}

// wait returns the output of a process that must succeed.
func (p *process) wait() string {
	p.t.Helper()
	if !p.finish() {
		p.t.Fatalf("%v: %v", p.err, p)
	}
	return p.output()
}

// interrupt is wait after a Ctrl-C.
func (p *process) interrupt() string {
	p.t.Helper()
	if err := p.cmd.Process.Signal(syscall.SIGINT); err != nil {
		p.t.Fatalf("%v: %v", err, p)
	}
	return p.wait()
}

// says waits until the process has printed some text n times.
func (p *process) says(text string, n int) {
	p.t.Helper()
	said := func() bool { return strings.Count(p.output(), text) >= n }
	eventually(p.t, func() bool { return said() || !p.running() }, func() string { return fmt.Sprintf("waiting for %q: %v", text, p) })
	if !said() {
		p.t.Fatalf("ended without %q: %v", text, p)
	}
}
