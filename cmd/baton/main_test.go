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

// Bug 2634.
func TestNoErrorShowsAMisplacedKey(t *testing.T) {
	const key, imsi = "465b5ce8b199b49faa5f0a2ee238a6bc", "001010000000001"
	if args := os.Getenv("BATON_TEST_ARGS"); args != "" {
		os.Args = strings.Fields("baton subscriber add " + args)
		os.Exit(run())
	}
	for _, args := range []string{imsi + " --k" + key, imsi + " -k" + key, imsi + " --replace-keys=" + key, imsi + " --dir " + key} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "BATON_TEST_ARGS="+args)
		if said, _ := child.CombinedOutput(); !strings.Contains(string(said), "looks like a key") || strings.Contains(string(said), key[:8]) {
			t.Errorf("to %s it says %q", args, said)
		}
	}
}
