package deploy

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"

	"baton/internal/model/level"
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
