//go:build known

package known_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/base/known"
)

// playCase runs a script of cases/, whose first comment has the trigger and the right value. It exits 1 if the bug shows.
// It needs root, and Debian's iproute2, nftables, python3-yaml and python3-cryptography.
func playCase(t *testing.T, script string) error {
	t.Helper()
	baton := filepath.Join(t.TempDir(), "baton")
	if said, err := exec.Command("go", "build", "-o", baton, "baton/cmd/baton").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	said, err := exec.Command("python3", "-B", filepath.Join("cases", script+".py"), baton).CombinedOutput()
	if err == nil {
		return nil
	}
	if exit, ran := errors.AsType[*exec.ExitError](err); !ran || exit.ExitCode() != 1 || strings.Contains(string(said), "Traceback") {
		t.Fatalf("the case could not be set up: %v\n%s", err, said)
	}
	return errors.New(string(said))
}

func TestKnownStrangersTakeNoVoiceFromAnAnsweredCall(t *testing.T) {
	known.Bug(t, 267, playCase(t, "267-strangers-take-an-answered-calls-voice"))
}

func TestKnownAPrepaidCallIsBackAtOnceAfterAFade(t *testing.T) {
	known.Bug(t, 268, playCase(t, "268-prepaid-call-late-after-a-fade"))
}
