package deploy

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"baton/internal/model/session"
)

// Recycle stops a process that a supervisor such as systemd runs, and waits until that has started one from m.Executable.
func (m *Machine) Recycle(ctx context.Context, id session.NodeID, old *Running) (next *Running, err error) {
	name := m.Topology.NodeName(id)
	signal := syscall.SIGTERM
	if m.isEdge(id) {
		m.awaitMirror(ctx, id)
		signal = EdgeRestartSignal
	}
	if err := syscall.Kill(old.PID, signal); err != nil {
		return nil, fmt.Errorf("stopping %s: %w", name, err)
	}
	err = m.Poll(ctx, func() (why error) {
		next, why = m.Find(id)
		switch {
		case why != nil:
			return why
		case next == nil:
			return fmt.Errorf("%s has stopped, and no supervisor has started it again; start it with %s", name, m.Executable)
		case next.PID == old.PID:
			return fmt.Errorf("%s has been told to stop, and still runs", name)
		}
		return nil
	})
	if err == nil && !next.Runs(m.Executable) {
		err = fmt.Errorf("the supervisor of %s has started another binary than %s; install that where the supervisor finds it", name, m.Executable)
	}
	return next, err
}

// Poll repeats a check until it passes, or returns its last complaint when patience ends.
func (m *Machine) Poll(ctx context.Context, check func() error) error {
	for giveUp := time.Now().Add(m.Patience); ; {
		why := check()
		if why == nil {
			return nil
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("after %v, %w", m.Patience, why)
		}
		if err := pause(ctx, 4*pollEvery); err != nil {
			return err
		}
	}
}
