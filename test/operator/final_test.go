package operator

import (
	"bufio"
	"io"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 355.
func TestAFinalBackupWaitsForTheUsageThatASilentPlaneHolds(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	s.provision(1)
	phones := s.street(1)
	phones.attach("plane-1")
	s.kill("ground-1.0.0")
	phones.submit(3)
	phones.stop()
	s.kill("plane-1.0.0")
	s.ok("up", "ground-1.0.0")
	s.says(0, "plane-1.0 does not answer, and any usage that it holds is not in the backup", "backup", filepath.Join(t.TempDir(), "daily"))

	var printed strings.Builder
	final := s.command("backup", "--final", filepath.Join(t.TempDir(), "final"))
	final.Stdout = &printed
	story, err := final.StderrPipe()
	must(t, err)
	must(t, final.Start())
	first, _ := bufio.NewReader(story).ReadString('\n')
	s.ok("up", "plane-1.0.0")
	rest, err := io.ReadAll(story)
	must(t, err)
	if err := final.Wait(); err != nil || !strings.Contains(first, "plane-1.0 does not answer") || !strings.Contains(printed.String(), " 3 charging records") {
		t.Errorf("it ended with %v:\n%s%s%s", err, first, rest, &printed)
	}
}
