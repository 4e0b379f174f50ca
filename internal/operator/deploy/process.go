package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"baton/internal/replica/store"
)

const (
	pollEvery = 25 * time.Millisecond
	stopGrace = 15 * time.Second // between SIGTERM and SIGKILL

	pidFileFlag = "--pid-file-fd"
)

// process is a node that runs detached from whoever started it. The node
// inherits a lock on its pid file, so the file names a live process exactly
// while it is locked, and a reused pid is never signalled.
type process struct{ dir, name string }

func runDir(dir string) string { return filepath.Join(dir, "run") }

func (p process) pidPath() string { return filepath.Join(runDir(p.dir), p.name+".pid") }

func (p process) logPath() string { return filepath.Join(runDir(p.dir), p.name+".log") }

// pid returns the node's process id, or zero if it does not run.
func (p process) pid() (pid int, err error) {
	file, err := os.Open(p.pidPath())
	if errors.Is(err, fs.ErrNotExist) {
		return p.pidByDisk()
	} else if err != nil {
		return 0, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		_, err = fmt.Fscan(file, &pid)
		if err != nil {
			err = fmt.Errorf("another command is starting %s", p.name)
		}
	}
	return pid, errors.Join(err, file.Close())
}

// pidByDisk finds a node whose pid file has been deleted, by the lock that it holds on its log.
// It passes over one that a supervisor has started.
func (p process) pidByDisk() (pid int, err error) {
	file, err := os.Open(store.LockPath(DataDir(p.dir, p.name)))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	holder := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := errors.Join(syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &holder), file.Close()); err != nil || holder.Type == syscall.F_UNLCK {
		return 0, err
	}
	args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", holder.Pid)) // it may just have ended
	if !bytes.Contains(args, []byte(pidFileFlag)) {
		return 0, nil
	}
	return int(holder.Pid), nil
}

func (p process) start(executable string, flags ...string) error {
	if !p.hasTrace() {
		if err := writeMark(p.newcomerPath()); err != nil {
			return err
		}
	}
	return p.spawn(executable, append([]string{"node", "--name", p.name}, flags...)...)
}

// spawn runs a command of the binary as the process.
func (p process) spawn(executable string, command ...string) (err error) {
	if err := os.MkdirAll(runDir(p.dir), 0o755); err != nil {
		return err
	}
	pidFile, err := os.OpenFile(p.pidPath(), os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pidFile.Close()) }()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("%s is already running: %w", p.name, err)
	}
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	cmd := exec.Command(executable, command[0], "--dir", p.dir)
	cmd.Args = append(cmd.Args, command[1:]...)
	cmd.Args = append(cmd.Args, pidFileFlag, "3")
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{pidFile}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	return errors.Join(WritePid(int(pidFile.Fd()), cmd.Process.Pid), cmd.Process.Release())
}

// WritePid fills an open pid file. A node does so too, in case the command that starts it is killed first.
func WritePid(fd, pid int) error {
	_, err := syscall.Pwrite(fd, []byte(strconv.Itoa(pid)+"\n"), 0)
	return err
}

// stop ends the node, and reports whether it was running.
func (p process) stop(ctx context.Context) (was bool, err error) {
	return p.stopBy(ctx, syscall.SIGTERM, pollEvery)
}

func (p process) stopBy(ctx context.Context, signal syscall.Signal, lookEvery time.Duration) (was bool, err error) {
	for again := time.Now(); ; {
		pid, err := p.pid()
		if err != nil || pid == 0 {
			return was, err
		}
		was = true
		if !time.Now().Before(again) {
			if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
				return was, fmt.Errorf("stopping %s: %w", p.name, err)
			}
			signal, again = syscall.SIGKILL, time.Now().Add(stopGrace)
		}
		if err := pause(ctx, lookEvery); err != nil {
			return was, err
		}
	}
}

// exited says that the node has ended by itself, and quotes its last words.
func (p process) exited() error {
	text, err := os.ReadFile(p.logPath())
	if err != nil {
		return fmt.Errorf("%s has exited: %w", p.name, err)
	}
	text = bytes.TrimSpace(text)
	return fmt.Errorf("%s has exited; the last line of %s is: %s", p.name, p.logPath(), text[bytes.LastIndexByte(text, '\n')+1:])
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
