package main

import (
	"crypto/fips140"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAProcessThatMayUseOnlyFIPSCiphersSaysSoAndStops(t *testing.T) {
	if fips140.Enforced() {
		os.Args = []string{"baton", "version"}
		os.Exit(run())
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "GODEBUG=fips140=only")
	said, err := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 2 || !strings.Contains(string(said), "baton: GODEBUG=fips140=only") {
		t.Errorf("it ended with %v, and said %q", err, said)
	}
}
