package operator

import (
	"errors"
	"os"
	"strings"
	"testing"

	"baton/internal/operator/deploy"
)

func TestAShardWithMostDisksEmptyWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.allIsWell()
	lost := []string{"ground-1.0.1", "ground-1.0.2"}
	s.kill(lost...)
	for _, node := range lost {
		must(t, os.RemoveAll(deploy.DataDir(s.dir, node)))
	}
	eventually(t, func() error {
		_, said, _ := s.run(append([]string{"up", "--wait", "1s"}, lost...)...)
		if !strings.Contains(said, "most of the shard's disks are empty") {
			return errors.New(said)
		}
		return nil
	})
	s.ok("down", lost[0])
	s.ok("up", "--accept-loss", lost[0])
	s.allIsWell()
	s.subscriber(imsiOf(s.topology(), 0))
}
