package level

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Release names a build. Its zero value means that the build is not known.
type Release struct {
	Version string `json:"version,omitempty"` // the Git tag or commit
	Level   Level  `json:"level,omitempty"`   // the newest that it speaks
}

// This returns the release of the running program.
var This = sync.OnceValue(func() Release {
	build, _ := debug.ReadBuildInfo() // a module's program always has it
	return Release{build.Main.Version, Newest}
})

// String is for operators.
func (r Release) String() string {
	switch {
	case r.Level == 0:
		return "a release that is not known"
	case r.Version == "":
		return fmt.Sprintf("a release of level %d", r.Level)
	}
	return fmt.Sprintf("%.70q, of level %d", r.Version, r.Level)
}
