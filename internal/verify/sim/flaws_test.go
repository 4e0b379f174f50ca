//go:build flaws

package sim

import (
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"baton/internal/base/flaw"
)

// brokenBy lists, for each safeguard, the checks of which one must fail without it.
var brokenBy = map[flaw.Flaw][]string{
	flaw.Fencing:       {"stale_rejected", "single_owner"},
	flaw.Deduplication: {"usage_exactly_once"},
	flaw.Fsync:         {"usage_exactly_once", "single_owner"},
	flaw.LeaseExpiry:   {"cut_off"},
	flaw.Recovery:      {"usage_exactly_once", "single_owner"},
	flaw.ProfileFeed:   {"profile_order"},
	flaw.Revocation:    {"revocation"},
	flaw.TextRepeats:   {textPromise},

	flaw.EdgeBooks:    {"usage_exactly_once"},
	flaw.EdgeNonces:   {"single_owner"},
	flaw.EdgeCopies:   {"single_owner"},
	flaw.EdgeBlind:    {"each_once"},
	flaw.EdgeBranches: {"usage_exactly_once"},
}

// worldFor returns the kind of seed that reaches a safeguard.
func worldFor(f flaw.Flaw) func(uint64, io.Writer) Result {
	if strings.HasPrefix(string(f), "edge_") {
		return RunWholeEdges
	}
	if f == flaw.TextRepeats {
		return RunTexting
	}
	return Run
}

// TestFlawsAreCaught runs itself once for each flaw, since a process has only one.
func TestFlawsAreCaught(t *testing.T) {
	for f, promises := range brokenBy {
		if flaw.On(f) {
			requireCaught(t, worldFor(f), promises)
			return
		}
	}
	for f := range brokenBy {
		t.Run(string(f), func(t *testing.T) {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestFlawsAreCaught$", "-test.v")
			child.Env = append(os.Environ(), "BATON_FLAW="+string(f))
			out, err := child.CombinedOutput()
			if t.Logf("%s", out); err != nil {
				t.Error(err)
			}
		})
	}
}

func requireCaught(t *testing.T, run func(uint64, io.Writer) Result, promises []string) {
	caught, failures := false, map[string]int{}
	sweep(run, 1, 3*usualSeeds, func(seed uint64, r Result) bool {
		if v := r.Violation; v != nil && !caught {
			failures[v.Promise]++
			if caught = slices.Contains(promises, v.Promise); caught {
				t.Logf("seed %d: %v; failures until then: %v", seed, v, failures)
			}
		}
		return !caught
	})
	if !caught {
		t.Errorf("no seed broke %v; failures: %v", promises, failures)
	}
}
