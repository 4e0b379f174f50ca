package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// Bugs 1442, 1546 and 1563.
func TestABillingMachineKeepsTheRevocationsThatItHearsOf(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	billing := s.outpost()
	must(t, os.Mkdir(filepath.Join(billing.dir, "nodes"), 0o700))
	s.ok("down", "plane-1")
	s.ok("credentials", "revoke", "plane-1.0.0", "--no-start")
	bills := t.TempDir()
	billing.exported(bills)
	if len(billing.topology().Credentials) == 0 {
		t.Error("its directory lacks the revocation")
	}
	s.ok("credentials", "renew", "plane-1.0.0")
	billing.exported(bills)
	if got, want := billing.topology().Credentials, s.topology().Credentials; !slices.Equal(got, want) {
		t.Errorf("after a renewal its directory has %+v, want %+v", got, want)
	}
}

// Bug 2633.
func TestAnApplicationsMachineHearsOfARevocation(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	s.ok("application", "put", "shore", "7000")
	host := s.outpost()
	host.env = s.as("shore", "texts").env
	port := freePorts(t)
	background(t, host.command("text", "smpp", "shore", "--listen", fmt.Sprint("127.0.0.1:", port), "--password-file", write(t, "secret\n")), port)
	s.ok("down", "plane-1")
	s.ok("credentials", "revoke", "plane-1.0.0", "--no-start")
	eventually(t, func() error {
		if len(host.topology().Credentials) == 0 {
			return errors.New("its directory lacks the revocation")
		}
		return nil
	})
}
