package deploy

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"

	"baton/internal/model/level"
	"baton/internal/model/session"
)

var statedLevel = regexp.MustCompile(` level (\d+)\n$`)

// LevelOf asks a binary for the newest level that it speaks.
func LevelOf(ctx context.Context, executable string) (level.Level, error) {
	if _, err := VersionOf(executable); err != nil {
		return 0, err
	}
	out, err := exec.CommandContext(ctx, executable, "version").Output()
	if err != nil {
		return 0, fmt.Errorf("%s does not run here: %w", executable, err)
	}
	stated := statedLevel.FindSubmatch(out)
	if stated == nil {
		return 0, fmt.Errorf("%s states no level, so it is too old to run beside this release", executable)
	}
	n, err := strconv.ParseUint(string(stated[1]), 10, 8)
	return level.Level(n), err
}

// ReplacesEdge reports whether m.Executable cannot go on from an edge's running process. No edge below level 6 shares its records.
func (m *Machine) ReplacesEdge(ctx context.Context, id session.NodeID) (bool, error) {
	running, err := m.Find(id)
	if err != nil || running == nil || running.Runs(m.Executable) {
		return false, err
	}
	next, err := LevelOf(ctx, m.Executable)
	if err != nil {
		return false, err
	}
	last, err := LevelOf(ctx, fmt.Sprintf("/proc/%d/exe", running.PID))
	return min(last, next) < level.V6, err
}

// signalForEdge returns the one that ends an edge's process ahead of m.Executable. One that is replaced must hand in its last counts.
func (m *Machine) signalForEdge(ctx context.Context, id session.NodeID) (syscall.Signal, error) {
	replaced, err := m.ReplacesEdge(ctx, id)
	if replaced {
		return EdgeStopSignal, err
	}
	return EdgeRestartSignal, err
}
