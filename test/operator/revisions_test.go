package operator

import (
	"fmt"
	"testing"

	"baton/internal/model/federation"
)

// Bug 318. The nodes' own directory never gets the file, and the two nodes that are told of it restart before the others are back.
func TestNodesThatMissARevisionLearnOfItFromTheirPeers(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	operator, api := s.copyFiles(), s.client()
	s.ok("down", "ground-1.0.0", "plane-1")
	operator.says(1, "plane-1.0.2, at", "apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	s.ok("down")
	for _, id := range s.topology().Nodes()[:6] {
		s.supervise(s.topology().NodeName(id))
	}
	for _, id := range s.topology().Nodes()[:6] {
		eventually(t, func() error {
			status, err := api.NodeStatus(t.Context(), id)
			if err == nil && status.Revision != 1 {
				return fmt.Errorf("%v goes by revision %d", id, status.Revision)
			}
			return err
		})
	}
}
