package rig

import (
	"context"
	"errors"
	"os"
	"syscall"
)

// An edge leaves a process that holds its sockets for its next. That is no child of the runner's, and must not outlive it.
// So the runner locks a file, which the kernel unlocks however it ends, and names it in its processes' environment.

const lifelineVariable = "BATON_LAB_LIFELINE"

// HoldLifeline locks a new file until that is closed, and returns the setting for the environment.
func HoldLifeline(path string) (held *os.File, setting string, err error) {
	held, err = os.Create(path)
	if err != nil {
		return nil, "", err
	}
	if err := syscall.Flock(int(held.Fd()), syscall.LOCK_EX); err != nil {
		return nil, "", errors.Join(err, held.Close())
	}
	return held, lifelineVariable + "=" + path, nil
}

// WhileRunLasts returns a context that also ends with the lab's run, if this process is in one.
func WhileRunLasts(parent context.Context) context.Context {
	path := os.Getenv(lifelineVariable)
	if path == "" {
		return parent
	}
	ctx, end := context.WithCancelCause(parent)
	go func() {
		f, err := os.Open(path)
		if err == nil {
			err = errors.Join(syscall.Flock(int(f.Fd()), syscall.LOCK_SH), f.Close())
		}
		end(err)
	}()
	return ctx
}
