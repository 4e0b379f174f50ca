package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
)

// Bug 318. The nodes' own directory never gets the file, and the two nodes that are told of it restart before the others are back.
func TestNodesThatMissARevisionLearnOfItFromTheirPeers(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	operator := s.copyFiles()
	s.ok("down", "ground-1.0.0", "plane-1")
	operator.says(1, "plane-1.0.2, at", "apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	s.ok("down")
	for _, id := range s.topology().Nodes()[:6] {
		s.supervise(s.topology().NodeName(id))
	}
	s.awaitRevision(s.topology().Nodes()[:6], 1)
}

func (s *site) awaitRevision(nodes []session.NodeID, revision uint64) {
	api := s.client()
	for _, id := range nodes {
		eventually(s.t, func() error {
			status, err := api.NodeStatus(s.t.Context(), id)
			if err == nil && status.Revision != revision {
				return fmt.Errorf("%v goes by revision %d", id, status.Revision)
			}
			return err
		})
	}
}

// Bug 361. The plane has said that it has the file, and the ground nodes run on. It takes only the death of a leader
// that had yet to pass it on. Here every node of the plane loses it, which needs no timing.
func TestAPlaneThatNoLongerHasARevisionGetsItAgain(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	operator, plane := s.copyFiles(), s.topology().Nodes()[3:6]
	operator.ok("apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	time.Sleep(3 * federation.RereadEvery) // if the ground has not asked by then, the test shows less
	s.ok("down", "plane-1")
	for _, id := range plane {
		name := s.topology().NodeName(id)
		for _, file := range []string{federation.FileName, "federation.signed"} {
			must(t, os.Remove(filepath.Join(deploy.DataDir(s.dir, name), file)))
		}
		s.supervise(name)
	}
	s.awaitRevision(plane, 1)
}

// afterOneNodeTookARevision leaves only the other two running, and returns an operator who knows nothing of it, and his wish.
func afterOneNodeTookARevision(t *testing.T) (s, second *site, wish string) {
	s = start(t, "--ground", "1", "--planes", "0")
	first, second := s.copyFiles(), s.copyFiles()
	s.ok("down", "ground-1.0.1", "ground-1.0.2")
	first.says(1, "has not taken the file", "apply", "--no-start", "--without-majority", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	s.ok("down")
	s.supervise("ground-1.0.1")
	s.supervise("ground-1.0.2")
	s.awaitRevision(s.topology().Nodes()[1:3], 0)
	return s, second, s.wish(func(f *federation.File) { f.Lease *= 3 })
}

// Bug 380.
func TestOperatorsWhoReachNoNodeInCommonWriteOneFileForARevision(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	first, second := s.copyFiles(), s.copyFiles()
	s.ok("down", "ground-1.0.0")
	second.says(1, "has not taken the file", "apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 3 }))
	s.ok("down")
	s.supervise("ground-1.0.0")
	s.awaitRevision(s.topology().Nodes()[:1], 0)
	first.says(2, "ground-1.0 does not answer", "apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	s.supervise("ground-1.0.1")
	s.supervise("ground-1.0.2")
	s.awaitRevision(s.topology().Nodes()[:3], 1)
	s.goesBy("ground-1.0.0", "lease: 3m", true)
}

// Bug 380, where the operator who lacks a majority comes first. The one node's log may keep that revision, and commit it later.
func TestARevisionThatFoundNoMajorityLeavesNoSecondFile(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	first, second := s.copyFiles(), s.copyFiles()
	s.ok("down", "ground-1.0.1", "ground-1.0.2")
	first.says(2, "ground-1.0 does not answer", "apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	s.ok("down")
	s.supervise("ground-1.0.1")
	s.supervise("ground-1.0.2")
	s.awaitRevision(s.topology().Nodes()[1:3], 0)
	wish := s.wish(func(f *federation.File) { f.Lease *= 3 })
	second.says(2, "--without-majority", "apply", "--no-start", wish) // bug 776: the log of two restarted replicas waits for the third, and nothing goes round it
	s.goesBy("ground-1.0.1", "lease: 3m", false)
	s.supervise("ground-1.0.0")
	eventually(t, func() error { // the log may first commit the other's file
		second.ok("pull")
		if out, why, status := second.run("apply", "--no-start", second.wish(func(f *federation.File) { f.Lease = 3 * time.Minute })); status != 0 {
			return errors.New(out + why)
		}
		return nil
	})
	s.allIsWell()
	for _, name := range []string{"ground-1.0.0", "ground-1.0.1", "ground-1.0.2"} {
		s.goesBy(name, "lease: 3m", true)
	}
}

// The limit of bug 380: it takes the flag, the nodes warn, and one more apply ends it.
func TestTwoFilesOfOneRevisionRaiseAWarning(t *testing.T) {
	t.Parallel()
	s, second, wish := afterOneNodeTookARevision(t)
	second.says(2, "--without-majority", "apply", "--no-start", wish)
	second.says(1, "has not taken the file", "apply", "--no-start", "--without-majority", wish)
	s.supervise("ground-1.0.0")
	s.statusShows("has another federation file as revision 1")
	second.ok("apply", "--no-start", wish)
	s.allIsWell()
	for _, name := range []string{"ground-1.0.0", "ground-1.0.1", "ground-1.0.2"} {
		s.goesBy(name, "lease: 3m", true)
	}
}
