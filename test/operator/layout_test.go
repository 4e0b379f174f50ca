package operator

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
)

// edit changes the federation file, and returns what puts it back.
func (s *site) edit(change func(*federation.File)) (undo func()) {
	path, f := filepath.Join(s.dir, federation.FileName), s.topology().File
	was := read(s.t, path)
	change(&f)
	must(s.t, f.Save(path))
	return func() { must(s.t, os.WriteFile(path, []byte(was), 0o600)) }
}

// reports waits until `baton status` finds fault, in these words.
func (s *site) reports(text string) {
	s.t.Helper()
	eventually(s.t, func() error {
		if stdout, stderr, code := s.run("status"); code != 1 || !strings.Contains(stdout, text) {
			return fmt.Errorf("status exited %d, want 1 and %q:\n%s%s", code, text, stdout, stderr)
		}
		return nil
	})
}

// supervise runs a node as systemd would, with no check before it.
func (s *site) supervise(name string, flags ...string) (stop func()) {
	node := s.command(append([]string{"node", "--name", name}, flags...)...)
	must(s.t, node.Start())
	return s.stopper(node)
}

func (s *site) stopper(process *exec.Cmd) (stop func()) {
	stop = func() {
		if process.ProcessState == nil {
			must(s.t, process.Process.Signal(syscall.SIGTERM))
			must(s.t, process.Wait())
		}
	}
	s.t.Cleanup(stop)
	return stop
}

// copyFiles makes another machine's directory: the same files, and no disks.
func (s *site) copyFiles() *site {
	other := newSite(s.t)
	must(s.t, os.CopyFS(filepath.Join(other.dir, "nodes"), os.DirFS(filepath.Join(s.dir, "nodes"))))
	must(s.t, os.CopyFS(filepath.Join(other.dir, "secrets"), os.DirFS(filepath.Join(s.dir, "secrets"))))
	for _, name := range []string{federation.FileName, "tokens.yaml", "api-ca.pem"} {
		must(s.t, os.WriteFile(filepath.Join(other.dir, name), []byte(read(s.t, filepath.Join(s.dir, name))), 0o600))
	}
	return other
}

func enlargePool(f *federation.File) { f.Cores[0].Pool.Size += 256 }

func TestNoNodeAdoptsAnotherLayout(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--pool", "10.1.0.0/24")
	s.provision(1)
	operator := s.copyFiles()
	operator.edit(enlargePool)
	operator.says(2, "the pool of ground-1 cannot change from 254 addresses", "enrol")

	undo := s.edit(enlargePool)
	s.reports("and 2 more: it keeps the last good federation file: the pool of ground-1 cannot change")
	for _, command := range [][]string{{"enrol"}, {"add-plane"}, {"restart"}, {"replace", "ground-1.0.0"}} {
		s.says(2, "the pool of ground-1 cannot change", command...)
	}
	s.says(0, "Stopped 3 nodes", "down")
	s.says(2, "the pool of ground-1 cannot change", "up")

	s.supervise("ground-1.0.0")
	s.supervise("ground-1.0.1")
	stop := s.supervise("ground-1.0.2")
	s.reports("file_rejected")
	api, err := client.Open(s.dir)
	must(t, err)
	defer api.Close()
	status, err := api.Status(t.Context())
	must(t, err)
	if home := status.Shards[0].Leader; home.AddressesFree+home.AddressesHeld != 254 || home.Subscribers != 1 {
		t.Errorf("after a restart the home is %+v", home)
	}
	undo()
	s.allIsWell()

	// A node with no disk has nothing to remember with. The others shun it, and it keeps no trace of the mistake.
	stop()
	stopStranger := operator.supervise("ground-1.0.2")
	stranger := s.topology().Nodes()[2]
	eventually(t, func() error {
		status, err := api.NodeStatus(t.Context(), stranger)
		if err == nil && status.Counters["mesh_rejected_forged"] < 5 && status.Term == 0 {
			return fmt.Errorf("it has not been refused yet: %v", status.Counters)
		}
		if err == nil && status.Term > 0 {
			t.Fatal("a node with another pool has joined the shard")
		}
		return err
	})
	stopStranger()
	must(t, s.topology().Save(filepath.Join(operator.dir, federation.FileName)))
	operator.supervise("ground-1.0.2")
	s.allIsWell()
}

func TestANodeCanMoveAndABadFileStopsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.ok("down", "ground-1.0.2")
	s.edit(func(f *federation.File) {
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(freePorts(t)))
		f.Cores[0].Shards[0].Nodes[2] = federation.Node{Address: address, API: address.String(), Site: "annex"}
	})
	s.ok("apply", "--at-once", "--no-start")

	// It is on another machine now, whose files are then spoilt. Only that node can tell.
	annex := s.copyFiles()
	stop := annex.supervise("ground-1.0.2")
	api, err := client.Open(s.dir)
	must(t, err)
	defer api.Close()
	eventually(t, func() error { return api.Ready(t.Context(), s.topology().Nodes()[2]) })
	s.allIsWell()
	must(t, os.WriteFile(filepath.Join(annex.dir, "tokens.yaml"), []byte("tokens: !x y"), 0o600))
	s.reports("ground-1.0.2: it keeps the old tokens")
	annex.says(2, "tokens.yaml:1: the tag !x", "restart")
	must(t, os.WriteFile(filepath.Join(annex.dir, federation.FileName), []byte("cores: !x y"), 0o600))
	s.reports("ground-1.0.2: it keeps the last good federation file: federation.yaml:1: the tag !x")
	stop()
	s.reports("ground-1.0.2 is down")
	annex.supervise("ground-1.0.2")
	s.reports("ground-1.0.2: it keeps the last good federation file")
	s.reports("ground-1.0.2: it keeps the old tokens")
}

func TestADeadGatewayIsReported(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.says(0, "gateway has not joined", "status")
	s.provision(1)
	phones := s.street(1)
	phones.attach("ground-1")
	phones.call()
	s.allIsWell()
	phones.stop()
	s.reports("gateway does not answer or is not ready, so phones cannot reach [0.0.0.0/0] (no_gateway)")
	s.ok("down")
	s.ok("up")
	s.says(1, "no_gateway", "status")
	s.street(1)
	s.allIsWell()
}

func TestAnEditInPlaceTakesNoRunningNodeFromItsShard(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	s.kill("plane-1.0.0")
	s.statusShows("plane-1.0.0 is down, and has been voted out")
	moved := onPort(freePorts(t))
	s.edit(func(f *federation.File) { f.Cores[1].Shards[0].Nodes[1].Address = moved.Address })
	s.reports("ground-1.0.0 and 4 more: it keeps the last good federation file: it has an edit that is not in force")
	s.says(2, "cannot spare plane-1.0.1", "apply", "--no-start")
	s.says(0, "Move plane-1.0.1", "apply", "--wait", "60s")
	s.allIsWell()
}

func TestANodeThatIsMovedAtOnceMayStartAtOnce(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.kill("ground-1.0.2")
	s.statusShows("ground-1.0.2 is down, and has been voted out")
	s.edit(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[2].Incarnation++ })
	s.ok("apply", "--at-once")
	s.ok("up", "--wait", "40s")
	api := s.client()
	for _, id := range s.topology().Nodes()[:2] {
		eventually(t, func() error {
			text, err := api.NodeFile(t.Context(), id)
			if err == nil && !strings.Contains(text, "incarnation: 1") {
				return fmt.Errorf("%v has not taken the edit", id)
			}
			return err
		})
	}
	s.allIsWell()
}
