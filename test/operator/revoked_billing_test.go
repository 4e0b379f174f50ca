package operator

import (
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
