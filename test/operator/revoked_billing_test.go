package operator

import "testing"

// Bug 1442.
func TestABillingMachineKeepsTheRevocationsThatItHearsOf(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	billing := s.outpost()
	s.ok("down", "plane-1")
	s.ok("credentials", "revoke", "plane-1.0.0", "--no-start")
	billing.exported(t.TempDir())
	if len(billing.topology().Credentials) == 0 {
		t.Error("its directory lacks the revocation")
	}
}
