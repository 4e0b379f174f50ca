package deploy

import (
	"os"
	"strings"
	"testing"
	"time"
)

// Scripts find a node's process by the start of its command line, as with pgrep -f.
func TestANodesCommandLineBeginsWithItsDirectoryAndName(t *testing.T) {
	p := process{dir: t.TempDir(), name: "ground-1.0.0"}
	if err := p.start("echo", "--first-start"); err != nil {
		t.Fatal(err)
	}
	var said []byte
	for end := time.Now().Add(30 * time.Second); len(said) == 0 && time.Now().Before(end); time.Sleep(pollEvery) {
		said, _ = os.ReadFile(p.logPath())
	}
	if want := "node --dir " + p.dir + " --name ground-1.0.0 "; !strings.HasPrefix(string(said), want) {
		t.Errorf("it was run as %q, which does not begin with %q", said, want)
	}
}
