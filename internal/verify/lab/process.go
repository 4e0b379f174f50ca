package lab

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// process is a child that cannot outlive the runner.
type process struct {
	name   string
	log    string
	cmd    *exec.Cmd
	exited chan struct{}
	err    error // set once exited is closed
}

// command prepares `baton ARGS` for a process of the federation.
func (r *run) command(args ...string) *exec.Cmd {
	cmd := exec.Command(r.Binary, append(args, "--dir", r.federationDir(), "--lab", r.rigFile())...)
	// A packet loop, a log and an API need a thread each. Many more only make idle ones spin.
	threads := min(max(2*runtime.NumCPU()/max(len(r.nodes)+len(r.crowds), 1), 4), 8)
	if args[0] == "edge" { // its lanes take threads only while they are busy
		threads = records.Lanes + 4 // the gate and the collector have the rest
	}
	if args[0] != "crowd" { // with more than the machine has processors, a garbage collection takes the packet loop's
		threads = min(threads, max(runtime.NumCPU(), 2))
	}
	cmd.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(threads)}, append(os.Environ(), r.lifelineSetting)...)
	return cmd
}

// spawn starts cmd, with its standard error appended to logs/NAME.log.
func (r *run) spawn(id session.NodeID, name string, cmd *exec.Cmd) (*process, error) {
	p := &process{name: name, log: filepath.Join(r.Out, logsDir, name+".log"), cmd: cmd, exited: make(chan struct{})}
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	// Its own process group keeps a terminal's interrupt from it, so that the runner decides how it ends.
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the thread that forked ends, so this one must last.
		runtime.LockOSThread()
		err := r.shares[id].take()
		if err == nil {
			err = cmd.Start()
		}
		started <- errors.Join(err, log.Close())
		if err == nil {
			p.err = cmd.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	return p, nil
}

// signal can only fail for a process that has ended, which whoever waits for it reports.
func (p *process) signal(s os.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
}

// freeze stops the process, and returns once none of its threads runs.
func (p *process) freeze() error {
	p.signal(syscall.SIGSTOP)
	running := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T" && stat.State != "Z"
	}
	for ; ; time.Sleep(time.Millisecond) {
		threads, err := procfs.AllThreads(p.cmd.Process.Pid)
		if err != nil || !slices.ContainsFunc(threads, running) {
			return err
		}
	}
}

// usage is what the operating system says of a process.
type usage struct {
	cpu          time.Duration
	rss, peakRSS uint64
}

// usage reads /proc, or once the process has gone, the CPU time that its exit status gave.
func (p *process) usage() usage {
	if proc, err := procfs.NewProc(p.cmd.Process.Pid); err == nil {
		stat, statErr := proc.Stat()
		status, statusErr := proc.NewStatus()
		if statErr == nil && statusErr == nil && stat.PPID == os.Getpid() {
			return usage{time.Duration(stat.CPUTime() * float64(time.Second)), status.VmRSS, status.VmHWM}
		}
	}
	select {
	case <-p.exited:
		return usage{cpu: p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()}
	case <-time.After(time.Second):
		return usage{}
	}
}

// obituary says how the process ended, with the start of its panic or else the end of its log.
func (p *process) obituary() error {
	const shown = 12
	text, err := os.ReadFile(p.log)
	if err != nil {
		text = []byte(err.Error())
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	from := slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, "panic:") || strings.HasPrefix(l, "fatal error:") })
	if from < 0 {
		from = max(len(lines)-shown/4, 0)
	}
	return fmt.Errorf("%s ended by itself (%v); %s says:\n    %s", p.name, p.cmd.ProcessState, p.log,
		strings.Join(lines[from:min(from+shown, len(lines))], "\n    "))
}
