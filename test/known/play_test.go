// Package known_test plays the shipped scenarios. With the tag `known` it also plays the open bugs that take a whole machine, one at a time.
package known_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton/internal/verify/lab/check"
)

// These match the bounds that a slow machine can miss.
const (
	ofCalls = `(calls\.(dropped|clear|longest_silence_ms|silence_ms\.\w+)|voice_(gap|delay)_ms\.\w+|frames\.(lost|late|delayed)|data\.lost)`
	ofWaits = `(handovers\.(completed|stranded|resumed)|nr\.(pages|handovers)|(storm_s|interruption_ms|attach_ms)\.\w+|sessions\.longest_outage_ms)`
)

func build(t *testing.T) (baton string) {
	t.Helper()
	baton = filepath.Join(t.TempDir(), "baton")
	if said, err := exec.Command("go", "build", "-o", baton, "baton/cmd/baton").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	return baton
}

// play runs a shipped scenario with more of the environment and of the arguments.
func play(t *testing.T, scenario string, env []string, args ...string) *check.Report {
	t.Helper()
	out := t.TempDir()
	run := exec.Command(build(t), append([]string{"lab", "run", filepath.Join("..", "..", "scenarios", scenario), "--out", out}, args...)...)
	run.Env = append(os.Environ(), env...)
	said, ended := run.CombinedOutput()
	report, err := check.ReadReport(out)
	if err != nil && strings.Contains(string(said), "the core has no room for another call") {
		t.Skip("not played: this machine does not carry the scenario's calls even before its clock starts")
	}
	if err != nil {
		t.Fatalf("the run made no report (%v): %v\n%s", ended, err, said)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the run said:\n%s", said)
		}
	})
	return report
}

// divide sorts a report's failures into those of the bounds and promises that a pattern names, and all others.
// Each failure begins with the name of its bound or promise, if it has one.
func divide(r *check.Report, names string) (named, others []string) {
	isNamed := regexp.MustCompile(`^(groups\.\w+\.)?(` + names + `) `).MatchString
	others = slices.DeleteFunc(slices.Clone(r.Failures), isNamed)
	named = slices.DeleteFunc(slices.Clone(r.Failures), func(failure string) bool { return !isNamed(failure) })
	return named, others
}

func TestNoBugsSymptomHidesAWrongAnswer(t *testing.T) {
	r := &check.Report{Failures: []string{
		"groups.gulf.calls.dropped is 3, above the expected 0", "handovers.stranded is 1, above the expected 0",
		"usage_exactly_once was violated in 1 of 9 cases", "single_owner was violated in 1 of 9 cases", "2 packets were delivered twice",
		"frames.duplicated is 2, above the expected 0", "sessions.reattached is 1, above the expected 0", "plane-1.0.0 ended by itself",
	}}
	if named, others := divide(r, ofCalls+"|"+ofWaits); !slices.Equal(named, r.Failures[:2]) || !slices.Equal(others, r.Failures[2:]) {
		t.Errorf("%q pass for symptoms, and %q do not", named, others)
	}
}

// only returns the failures that are a bug's symptoms, by the names of their bounds and promises. Any other fails the test.
func only(t *testing.T, r *check.Report, symptoms string) error {
	t.Helper()
	shown, others := divide(r, symptoms)
	if len(others) > 0 {
		t.Fatalf("this is not the known bug: %s", strings.Join(others, "; "))
	}
	if len(shown) == 0 {
		return nil
	}
	return errors.New(strings.Join(shown, "; "))
}

// onlyLate names the promises whose violations are all deadlines that were missed.
func onlyLate(r *check.Report) (names []string) {
	for _, p := range r.Promises.All() {
		if p.Late > 0 && p.Late == p.Violations {
			names = append(names, p.Name)
		}
	}
	return names
}
