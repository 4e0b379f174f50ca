//go:build known

package operator

import (
	"errors"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

func TestKnownOperatorsWhoReachNoNodeInCommonWriteOneFileForARevision(t *testing.T) {
	s, second, wish := afterOneNodeTookARevision(t)
	second.run("apply", "--no-start", wish)
	var files []*federation.Topology
	for _, name := range []string{"ground-1.0.0", "ground-1.0.1"} {
		file, err := federation.Remembered(deploy.DataDir(s.dir, name))
		must(t, err)
		files = append(files, file)
	}
	var wrong error
	if files[0].Revision == files[1].Revision && files[0].Lease != files[1].Lease {
		wrong = errors.New("two nodes have different files of one revision")
	}
	known.Bug(t, 380, wrong)
}
