// Package previous gives tests the program of the last release, which this one must run beside.
package previous

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Commit is the last release.
const Commit = "804c3ead79ce8ad36d7b1323f85fc3c1d872175f"

// Binary builds that release from the repository's history. $BATON_PREVIOUS names a binary to use instead.
// With neither, as in a shallow clone, the test is skipped.
func Binary(t testing.TB) string {
	t.Helper()
	if given := os.Getenv("BATON_PREVIOUS"); given != "" {
		return given
	}
	if exec.Command("git", "cat-file", "-e", Commit).Run() != nil {
		t.Skipf("the history lacks commit %.7s: run `git fetch --unshallow`, or put that release's binary in $BATON_PREVIOUS", Commit)
	}
	run := func(args ...string) string {
		out, err := exec.Command(args[0], args[1:]...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	dir := t.TempDir()
	archive, binary := filepath.Join(dir, "source.tar"), filepath.Join(dir, "baton")
	run("git", "-C", run("git", "rev-parse", "--show-toplevel"), "archive", "--output", archive, Commit, "go.mod", "go.sum", "cmd", "internal")
	run("tar", "-C", dir, "-xf", archive)
	run("go", "-C", dir, "build", "-buildvcs=false", "-o", binary, "./cmd/baton")
	return binary
}
