package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

// statusShows waits until `baton status` prints every text, and returns all that it printed then.
func (s *site) statusShows(texts ...string) (printed string) {
	s.t.Helper()
	eventually(s.t, func() error {
		stdout, stderr, _ := s.run("status")
		for _, text := range texts {
			if !strings.Contains(strings.Join(strings.Fields(stdout), " "), text) {
				return fmt.Errorf("status lacks %q:\n%s%s", text, stdout, stderr)
			}
		}
		printed = stdout
		return nil
	})
	return printed
}

// kill ends nodes at once, and returns when their disks are free.
func (s *site) kill(nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		s.signal(node, syscall.SIGKILL)
	}
	s.ok(append([]string{"down"}, nodes...)...)
}

func (s *site) nodesAt(name string) (nodes []string) {
	t := s.topology()
	for _, id := range deploy.GroundNodesAt(t, name) {
		nodes = append(nodes, t.NodeName(id))
	}
	return nodes
}

// pay tops up one subscriber of each home by a byte, again and again. The function
// that it returns ends that, and checks that each top-up succeeded and counted once.
func (s *site) pay(subscribers int) (stop func()) {
	payers := map[string]string{}
	for i := subscribers - 1; len(payers) < len(s.topology().Grounds); i-- {
		payers[s.subscriber(s.imsi(i)).Home] = s.imsi(i)
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	var group errgroup.Group
	for _, payer := range payers {
		s.ok("subscriber", "set-balance", payer, "0")
		group.Go(func() error {
			var paid int64
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				paid++
				out, err := s.command("subscriber", "top-up", payer, "1", "--key", fmt.Sprint(payer, "-", paid)).CombinedOutput()
				if err != nil {
					return fmt.Errorf("top-up %d of %s: %w: %s", paid, payer, err, out)
				}
			}
			out, err := s.command("subscriber", "show", payer, "--json").Output()
			var view model.SubscriberView
			if err == nil {
				err = json.Unmarshal(out, &view)
			}
			if err == nil && view.BalanceBytes != paid {
				return fmt.Errorf("%d top-ups of one byte made a balance of %d", paid, view.BalanceBytes)
			}
			return err
		})
	}
	return func() {
		cancel()
		must(s.t, group.Wait())
	}
}

func TestRestartBesideADeadNodeDropsNoCall(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(31)
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	stopPaying := s.pay(31)
	s.kill("ground-1.0.0", "plane-1.0.0")
	s.statusShows("ground-1.0.0 is down, and has been voted out", "plane-1.0.0 is down, and has been voted out")

	old := t.TempDir()
	for _, disk := range []string{"kept", "old", "empty"} {
		for _, replica := range []string{"1", "2"} { // each is the leader in some round
			nodes := []string{"ground-1.0." + replica, "plane-1.0." + replica}
			s.kill(nodes...)
			for _, node := range nodes {
				data := deploy.DataDir(s.dir, node)
				if disk == "kept" {
					must(t, os.CopyFS(filepath.Join(old, node), os.DirFS(data)))
					continue
				}
				must(t, os.RemoveAll(data))
				if disk == "old" {
					must(t, os.CopyFS(data, os.DirFS(filepath.Join(old, node))))
				}
			}
			time.Sleep(500 * time.Millisecond)
			s.ok(append([]string{"up", "--wait", "30s"}, nodes...)...)
			phones.noCallDropped(fmt.Sprintf("a restart of replica %s with its %s disk", replica, disk))
		}
	}
	s.says(0, "Restarted 2 nodes", "restart", "ground-1.0.1", "ground-1.0.2")
	phones.noCallDropped("a rolling restart of the last two")
	s.ok("up")
	s.allIsWell()
	stopPaying()
}

func TestReplacingTheDeadNodeCuresAStall(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.kill("ground-1.0.0", "ground-1.0.1") // too close together for either to be voted out
	s.says(2, "could not recover without ground-1.0.1", "replace", "ground-1.0.0")
	kept := filepath.Join(s.dir, "kept")
	must(t, os.Rename(deploy.DataDir(s.dir, "ground-1.0.1"), kept))
	s.says(2, "not ready", "up", "ground-1.0.1", "--wait", "2s")
	s.says(2, "a majority of the shard's disks would be empty", "replace", "ground-1.0.0")

	s.kill("ground-1.0.1")
	must(t, os.RemoveAll(deploy.DataDir(s.dir, "ground-1.0.1")))
	must(t, os.Rename(kept, deploy.DataDir(s.dir, "ground-1.0.1")))
	s.says(2, "not ready", "up", "ground-1.0.1", "--wait", "2s")
	s.says(2, "start it as it is", "replace", "ground-1.0.0")
	must(t, os.RemoveAll(deploy.DataDir(s.dir, "ground-1.0.0")))
	s.says(0, "caught up", "replace", "ground-1.0.0")
	s.says(0, "barred", "subscriber", "bar", s.imsi(0))
	s.allIsWell()
}

func TestALostSiteReturnsByItself(t *testing.T) {
	s := start(t, "--ground", "3", "--planes", "1")
	s.provision(60)
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	stopPaying := s.pay(60)
	s.statusShows("site-1 3/3 1 ground-1,ground-2,ground-3 gateway.0.0", "site-2 3/3 1", "site-3 3/3 1")
	s.says(2, "site-1 is not lost", "repair", "site-1")
	s.says(2, "no ground node is at a site named", "repair", "site-9")

	lost := s.nodesAt("site-1")
	s.kill(lost...)
	s.statusShows("site-1 is lost", "site-1 0/3 0")
	s.says(2, "would hold the majority", "repair", "site-1")
	s.says(2, "is not another site and the IPv4 address", "repair", "site-1", "--to", "127.0.0.1")
	s.ok("backup", filepath.Join(t.TempDir(), "backup"))
	phones.noCallDropped("the loss of a site")

	must(t, os.RemoveAll(deploy.DataDir(s.dir, lost[0])))
	s.ok("up")
	s.statusShows("All is well", "site-1 3/3 1", "site-2 3/3 1", "site-3 3/3 1")
	phones.noCallDropped("its return")
	stopPaying()
}

func TestARepairedFederationCanLoseASecondSite(t *testing.T) {
	s := start(t, "--ground", "4", "--planes", "1")
	s.provision(70)
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	stopPaying := s.pay(70)
	before := read(t, filepath.Join(s.dir, "federation.yaml"))

	// The lost site's machines have their own copy of everything, and will come back with it:
	// one node after a restart, and the others as they were, since they were only cut off.
	lost, stranded := s.nodesAt("site-1"), newSite(t)
	s.kill(lost...)
	must(t, os.CopyFS(deploy.NodeDir(stranded.dir, ""), os.DirFS(deploy.NodeDir(s.dir, ""))))
	must(t, os.MkdirAll(deploy.DataDir(stranded.dir, ""), 0o700))
	for _, node := range lost {
		must(t, os.Rename(deploy.DataDir(s.dir, node), deploy.DataDir(stranded.dir, node)))
	}
	for _, name := range []string{"federation.yaml", "tokens.yaml", "api-ca.pem"} {
		must(t, os.WriteFile(filepath.Join(stranded.dir, name), []byte(read(t, filepath.Join(s.dir, name))), 0o600))
	}
	t.Cleanup(func() { stranded.ok("down") })
	stranded.ok(append([]string{"up"}, lost...)...)
	s.statusShows("All is well", "site-1 3/3 1")
	stranded.kill(lost[2])
	for _, node := range lost[:2] {
		stranded.signal(node, syscall.SIGSTOP)
	}
	s.statusShows("site-1 is lost")
	if stdout, stderr, code := s.run("repair", "site-1"); code != 0 || !strings.Contains(stdout, "3 nodes are ready at other sites") || strings.Count(stderr, " is ready.") != 3 {
		t.Fatalf("repair exited %d, and said:\n%s%s", code, stderr, stdout)
	}
	s.says(0, "3 nodes are ready at other sites", "repair", "site-1")
	s.allIsWell()
	phones.noCallDropped("a repair")

	for _, node := range lost[:2] {
		stranded.signal(node, syscall.SIGCONT)
	}
	stranded.says(2, "is recovering", "up", "--wait", "3s", lost[2])
	s.says(0, "All is well", "status")
	second := s.nodesAt("site-2")
	s.kill(second...)
	s.statusShows("site-2 is lost")
	s.says(2, "cannot spare", "repair", "site-1", "--return")
	phones.noCallDropped("the loss of a second site, while the first one's old nodes run")
	s.ok("up")
	s.allIsWell()

	// Old nodes stop when they learn that they have moved.
	must(t, os.WriteFile(filepath.Join(stranded.dir, "federation.yaml"), []byte(read(t, filepath.Join(s.dir, "federation.yaml"))), 0o600))
	eventually(t, func() error {
		for _, node := range lost {
			if !strings.Contains(read(t, filepath.Join(stranded.dir, "run", node+".log")), "the federation file has moved this node") {
				return fmt.Errorf("the old %s still runs", node)
			}
		}
		return nil
	})
	s.says(0, "site-1 has its 3 nodes again", "repair", "site-1", "--return")
	s.statusShows("All is well", "site-1 3/3 1")
	phones.noCallDropped("the first site's return")
	stopPaying()
	const movedTwice = "      incarnation: 2\n"
	after := read(t, filepath.Join(s.dir, "federation.yaml"))
	if strings.Count(after, "site-1\n"+movedTwice) != len(lost) || strings.ReplaceAll(after, movedTwice, "") != strings.Replace(before, "\n", "\nrevision: 2\n", 1) {
		t.Errorf("the federation file has become:\n%s", after)
	}
}

func TestStatusWarnsOfWhatOneSiteHolds(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "3", "--planes", "0")
	if out := s.statusShows("All is well"); strings.Contains(out, "Warning") {
		t.Errorf("the default layout draws a warning:\n%s", out)
	}
	f := s.topology().File
	f.Cores[1].Shards[0].Nodes[2].Site = "site-2"
	f.Cores[3].Shards[0].Nodes[1].Site = "site-1"
	must(t, f.Save(filepath.Join(s.dir, "federation.yaml")))
	s.ok("apply", "--at-once")
	s.statusShows("the loss of site-2 would leave no majority of ground-2.0;", "site-1 holds the only gateway to 0.0.0.0/0")
}

// Bug 935.
func TestAFederationWithNoSitesIsRepairedByMachine(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "2", "--planes", "0", "--host", "127.0.0.1,127.0.0.2,127.0.0.3")
	s.ok("down", "ground-1.0.2", "ground-2.0.2")
	s.reports("baton repair site-3")
	s.says(0, "2 nodes are ready at other sites", "repair", "site-3", "--to", "spare=127.0.0.4", "--wait", "40s")
	s.allIsWell()
	s.says(0, "site-3 has its 2 nodes again", "repair", "site-3", "--return", "--wait", "40s")

	s.ok("down", "ground-2.0.1", "ground-2.0.2")
	s.shows(`ground-2.0 +\? (?s:.*)\nsite-1 +2/2 `) // bug 850: the stopped shard's last node is up
}
