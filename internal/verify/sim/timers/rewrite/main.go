// Command rewrite builds the simulation's test binary with timers that a seed can change:
//
//	go run ./internal/verify/sim/timers/rewrite bin/timers.test
//
// It finds the durations by their type, so it covers new ones.
package main

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"log"
	"os"
	"slices"
	"strings"

	"baton/internal/verify/sim/overlay"
)

const internal = "baton/internal/"

// packetPath lists the folders whose timers are changed. The leases' timers are in none of them.
var packetPath = []string{"dataplane", "gateway", "network/mesh", "node/driver", "phone", "protocol/frame", "protocol/radio", "usage/billing", "usage/meter"}

func onPacketPath(importPath string) bool {
	return slices.ContainsFunc(packetPath, func(folder string) bool { return strings.HasPrefix(importPath+"/", internal+folder+"/") })
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: rewrite TEST_BINARY")
	}
	if err := overlay.Build(os.Args[1], packetPath, wrap); err != nil {
		log.Fatal(err)
	}
}

// wrap puts a call round each use of a timer.
func wrap(file *ast.File, info *types.Info, positions *token.FileSet) (inserts []overlay.Insert) {
	for _, u := range findTimers(file, info, positions) {
		variable := "_timer_" + u.place
		inserts = append(inserts,
			overlay.Insert{At: u.Pos(), Text: fmt.Sprintf("_timers.Scale(%s, ", variable)},
			overlay.Insert{At: u.End(), Text: ")"},
			overlay.Insert{At: file.FileEnd, Text: fmt.Sprintf("var %s = _timers.Named(%q)\n", variable, u.timer)})
	}
	if len(inserts) > 0 {
		inserts = append(inserts, overlay.Insert{At: file.Name.End(), Text: fmt.Sprintf("; import _timers %q", overlay.Simulation+"/timers")})
	}
	return inserts
}
