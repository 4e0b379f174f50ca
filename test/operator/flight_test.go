package operator

import "testing"

func TestAFlightRecorderOutlivesItsNodeAndIsReadFromAnyMachine(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	elsewhere := s.copyFiles()
	s.kill("ground-1.0.2")
	s.says(0, "started", "flight", "ground-1.0.2")
	elsewhere.says(0, "Left out: ground-1.0.2", "flight", "ground-1")
	s.ok("up")
	elsewhere.says(0, "did not run for", "flight", "ground-1.0.2")
	s.says(2, "no core or node", "flight", "ground-9")
}
