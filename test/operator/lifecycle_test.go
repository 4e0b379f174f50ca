package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func (s *site) allIsWell() {
	s.t.Helper()
	eventually(s.t, func() error {
		if stdout, stderr, code := s.run("status"); code != 0 {
			return fmt.Errorf("%s%s", stdout, stderr)
		}
		return nil
	})
}

func TestMaintenanceDropsNoCall(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1")
	s.says(0, "Started 0 nodes", "up")
	s.provision(30)
	s.ok("add-plane")
	s.says(0, "Started 3 nodes", "up", "plane-2")
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()

	s.says(0, "Restarted 9 nodes", "restart")
	phones.noCallDropped("a rolling restart")

	s.signal("ground-1.0.0", syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(s.dir, "data", "ground-1.0.0")))
	s.says(2, "would stall its shard", "replace", "ground-1.0.1")
	s.says(0, "caught up", "replace", "ground-1.0.0")
	phones.noCallDropped("the replacement of a node")

	phones.cover(false, "plane-1", "plane-2")
	s.says(0, "plane-1 is drained", "drain", "plane-1", "--wait", "30s")
	phones.servedBy("plane-2")
	s.says(0, "handover: plane-2", "session", "show", s.imsi(3))
	s.says(0, "Stopped 3 nodes", "down", "plane-1")
	phones.noCallDropped("a drain into a new plane")
	s.says(1, "plane-1.0: the shard did not answer", "status")
	s.ok("up")
	s.ok("drain", "--off", "plane-1")
	s.allIsWell()
}

func TestCommandsMoveOnFromAPausedNode(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	for _, node := range []string{"ground-1.0.0", "ground-1.0.1", "ground-1.0.2"} { // one is the leader, and one is asked first
		s.signal(node, syscall.SIGSTOP)
		s.says(0, "barred", "subscriber", "bar", s.imsi(0))
		s.ok("subscriber", "unbar", s.imsi(0))
		s.signal(node, syscall.SIGCONT)
		s.allIsWell()
		if s.subscriber(s.imsi(0)).Barred {
			t.Fatalf("%s woke up and barred the subscriber again", node)
		}
	}
}

func TestAShardIsNeverMadeFromNothingTwice(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.ok("down")
	must(t, os.RemoveAll(filepath.Join(s.dir, "data")))
	s.says(2, "has run here before, so it gets no first start", "up", "--first-start", "--wait", "3s")
}

func TestPlanesStageFromTheOrbit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "3", "--replicas", "1", "--port", fmt.Sprint(freePorts(t)))
	topology := s.topology()
	sky, err := topology.Sky()
	must(t, err)
	var from, to string
	for _, m := range sky.Moves(0, time.Hour) {
		if from == "" && m.Cell == 0 {
			from, to = fmt.Sprint("plane-", m.From+1), fmt.Sprint("plane-", m.To+1)
			topology.Orbit.Start = time.Now().Add(time.Minute - m.Opens) // the window is a minute away
		}
	}
	must(t, topology.Save(filepath.Join(s.dir, "federation.yaml")))
	s.up()
	s.provision(1)
	s.street(1).attach(from)
	eventually(t, func() error {
		if session := s.subscriber(s.imsi(0)).Session; session.Target != to+".0" {
			return fmt.Errorf("the session is not staged at %s: %+v", to, session)
		}
		return nil
	})
}
