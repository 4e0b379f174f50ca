package operator

import (
	"testing"

	"baton/internal/model/federation"
)

func TestCommandsSayWhatToDoNext(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	operator, moved := s.copyFiles(), onPort(freePorts(t))
	wish := s.wish(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[2] = moved })
	for range 2 {
		operator.says(1, "nodes/ground-1.0.2", "apply", "--no-start", "--wait", "1s", wish)
	}
	operator.says(0, "Next: baton up plane-1 --dir "+operator.dir, "add-plane", "--dir", operator.dir)
}
