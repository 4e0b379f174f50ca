package operator

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

func TestUpFoundsNothingWhileItsVolumeIsAway(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.ok("down")
	volume := t.TempDir()
	for _, name := range []string{"data", "run"} {
		must(t, os.Rename(filepath.Join(s.dir, name), filepath.Join(volume, name)))
	}
	s.says(2, "is its volume mounted?", "up")
	for _, name := range []string{"data", "run"} {
		must(t, os.Rename(filepath.Join(volume, name), filepath.Join(s.dir, name)))
	}
	s.ok("up")
	s.subscriber(s.imsi(0))
}

func TestAFirstStartMayFollowAPlainOne(t *testing.T) {
	t.Parallel()
	operator := newSite(t)
	operator.says(0, "baton up --first-start", "init", "--dir", filepath.Join(t.TempDir(), "elsewhere"), "--host", "192.0.2.1,192.0.2.2,192.0.2.3")
	operator.ok("init", "--ground", "1", "--planes", "0", "--port", fmt.Sprint(freePorts(t)))
	s := operator.copyFiles()
	t.Cleanup(func() { s.ok("down") })
	for r := range 3 { // as if each were on a machine of its own
		s.says(2, "give it `baton up --first-start ground-1.0`", "up", fmt.Sprint("ground-1.0.", r), "--wait", "1ms")
	}
	s.ok("up", "--first-start", "--wait", "40s")
}

func TestNodesAreFoundWithoutTheirPidFiles(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.ok("down", "ground-1.0.2")
	stop := s.supervise("ground-1.0.2")
	s.allAreReady()
	s.says(2, "`baton up` did not start it", "replace", "ground-1.0.2")
	must(t, os.RemoveAll(filepath.Join(s.dir, "run")))
	s.says(0, "caught up", "replace", "ground-1.0.1")
	stop()
	s.says(0, "Stopped 2 nodes", "down")
}

func (s *site) allAreReady() {
	s.t.Helper()
	api := s.client()
	for _, id := range s.topology().Nodes() {
		if s.topology().Node(id).API != "" {
			eventually(s.t, func() error { return api.Ready(s.t.Context(), id) })
		}
	}
}

func TestNoCommandIssuesKeysThatLockADisk(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	operator := s.copyFiles()
	must(t, os.RemoveAll(deploy.NodeDir(operator.dir, "")))
	operator.says(1, "Nothing was issued to 3 nodes", "enrol")
	operator.says(2, "nodes/ground-1.0.1 is not here", "credentials", "renew", "ground-1.0.1", "--no-start")
	operator.ok("add-plane")
	if deploy.Enrolled(operator.dir, "ground-1.0.1") || !deploy.Enrolled(operator.dir, "plane-1.0.0") {
		t.Error("the wrong nodes have credentials")
	}
}

func TestOfTwoDirectoriesOneGetsARevision(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	first, second := s.copyFiles(), s.copyFiles()
	longer := s.wish(func(f *federation.File) { f.Lease *= 2 })
	// The first has made its plan, and waits for a key while the second goes by.
	path := filepath.Join(first.dir, "secrets", "home.key")
	key := read(t, path)
	must(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	var overtaken sync.WaitGroup
	overtaken.Go(func() { first.says(2, "another command has published revision 1", "apply", "--no-start", longer) })
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	must(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte(key), 0o600)))
	second.says(0, "Revision 1 is in force", "apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 3 }))
	_, err = pipe.WriteString(key)
	must(t, errors.Join(err, pipe.Close()))
	overtaken.Wait()
	first.says(2, "`baton pull`", "apply", "--no-start", longer)
	first.says(0, "revision 1 of the federation file", "pull")
	first.says(2, "is a copy of revision 0", "apply", "--no-start", longer) // bug 878
	first.says(0, "Revision 2 is in force", "apply", "--no-start", first.wish(func(f *federation.File) { f.Lease *= 2 }))
}

func TestAddPlanePublishesNoUncheckedEdit(t *testing.T) {
	t.Parallel()
	operator := start(t, "--ground", "1", "--planes", "0").copyFiles()
	operator.edit(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0] = onPort(freePorts(t)) })
	operator.says(2, "has an edit that is not in force", "add-plane")
}

func TestARevocationStopsNoShardUnasked(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.kill("ground-1.0.0")
	s.statusShows("ground-1.0.0 is down, and has been voted out")
	s.says(2, "would lose its majority and stop, since ground-1.0.0 is not ready", "credentials", "revoke", "ground-1.0.1", "--no-start")
	s.says(1, "Revoke the credentials of ground-1.0.1", "credentials", "revoke", "ground-1.0.1", "--no-start", "--even-if-it-stops")
}

// Bug 342.
func TestARevocationCountsSiblingsThatHaveNoAPI(t *testing.T) {
	t.Parallel()
	s, layout := newSite(t), newSite(t)
	layout.ok("init", "--ground", "1", "--planes", "0", "--port", fmt.Sprint(freePorts(t)))
	s.ok("init", "--from", layout.wish(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[2].API = "" }))
	s.up()
	s.allIsWell()
	s.kill("ground-1.0.2")
	s.statusShows("ground-1.0.2 is down, and has been voted out")
	s.says(2, "would lose its majority and stop, since ground-1.0.2", "credentials", "revoke", "ground-1.0.0", "--no-start")
}

func TestARevocationNamesThoseThatItCouldNotTell(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "1", "--port", fmt.Sprint(freePorts(t)))
	s.edit(func(f *federation.File) { f.Cores[1].Shards[0].Nodes[2].API = "" })
	s.up()
	s.provision(1)
	s.street(1)
	s.statusShows("gateway.0.0 up")
	operator := s.copyFiles() // the gateway and the nodes do not read its file
	operator.says(2, "gateway.0.0 is running", "credentials", "renew", "gateway", "--no-start")
	operator.says(1, "plane-1.0.2, at "+s.topology().Cores[1].Shards[0].Nodes[2].Reached()+", has no `api`", "credentials", "revoke", "plane-1.0.0", "--no-start")
	must(t, operator.topology().Save(filepath.Join(s.dir, federation.FileName)))
	eventually(t, func() error {
		if stdout, stderr, code := s.run("credentials", "revoke", "plane-1.0.0"); code != 0 {
			return errors.New(stdout + stderr)
		}
		return nil
	})
}

func TestARevocationNamesAGatewayThatLacksTheFile(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.street(1)
	s.statusShows("gateway.0.0 up")
	s.copyFiles().says(1, "gateway.0.0, at 127.0.0.1", "credentials", "revoke", "ground-1.0.2", "--no-start")
}

// The file is as a run leaves it that is killed after its first step. Then a sibling restarts, and waits for the moved node.
func TestApplyStartsTheNodeThatItsStalledShardWaitsFor(t *testing.T) {
	t.Parallel()
	s, port := start(t, "--ground", "1", "--planes", "1"), freePorts(t)
	move := func(nodes int) func(*federation.File) {
		return func(f *federation.File) {
			f.Revision = 1
			for r := range nodes {
				f.Cores[1].Shards[0].Nodes[r] = onPort(port + r)
			}
		}
	}
	s.kill("plane-1.0.0", "plane-1.0.1") // too close together for either to be voted out
	s.edit(move(1))
	s.says(2, "not ready", "up", "plane-1.0.1", "--wait", "1ms")
	s.says(0, "is in force", "apply", s.wish(move(2)), "--wait", "40s")
	s.allIsWell()
}

func TestANodeWhoseNameFailsDoesNotStartDeaf(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "0", "--replicas", "1", "--port", fmt.Sprint(freePorts(t)))
	s.edit(func(f *federation.File) {
		for _, c := range f.Cores {
			c.Shards[0].Nodes[0].Host = "baton.onion" // no name server is asked for it (RFC 7686)
		}
	})
	s.env = []string{"GODEBUG=netdns=go"}
	for _, args := range [][]string{{"node", "--name", "ground-1.0.0", "--first-start"}, {"gateway"}} {
		cmd := s.command(args...)
		deaf := time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() })
		out, _ := cmd.CombinedOutput()
		if deaf.Stop(); string(out) != "baton: its own name, baton.onion, does not resolve\n" {
			t.Errorf("baton %s said: %s", args[0], out)
		}
	}
}

func TestRestartBringsInACertificateThatHasJustBeenReplaced(t *testing.T) {
	t.Parallel()
	s := startUnderTLS(t)
	s.endCertificate("ground-1.0.2", time.Now().Add(-time.Hour))
	s.reports("certificate has expired")
	s.endCertificate("ground-1.0.2", time.Now().AddDate(1, 0, 0))
	s.says(0, "Restarted 1 nodes", "restart", "ground-1.0.2")
}

func TestAnEmptyNodeLearnsOfARevocationFromItsShard(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	stale := s.copyFiles()
	s.ok("credentials", "revoke", "ground-1.0.2")
	s.ok("down", "plane-1.0.0")
	stale.supervise("plane-1.0.0")
	id, err := s.topology().NodeNamed("plane-1.0.0")
	must(t, err)
	api := s.client()
	eventually(t, func() error {
		text, err := api.NodeFile(t.Context(), id)
		if err == nil && !strings.Contains(text, "revoked: true") {
			return errors.New("it still trusts the revoked node")
		}
		return err
	})
}

func TestANodeStopsWhenApplyChangesWhereItListens(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	operator := s.copyFiles() // it cannot stop the process
	operator.says(1, "ground-1.0.2 does not answer", "apply", "--no-start", "--wait", "3s", s.wish(func(f *federation.File) {
		f.Cores[0].Shards[0].Nodes[2].Listen = netip.MustParseAddr("127.0.0.1")
	}))
}

func TestAStoppedGatewayCanBeRenewed(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	phones := s.street(1)
	s.statusShows("gateway.0.0 up")
	phones.stop()
	s.reports("no_gateway")
	s.says(0, "Renew the credentials of gateway.0.0", "credentials", "renew", "gateway")
}

func TestUpFoundsNoShardThatASupervisorHasRun(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "0", "--replicas", "1", "--port", fmt.Sprint(freePorts(t)))
	t.Cleanup(func() { s.ok("down") })
	stop := s.copyFiles().supervise("ground-1.0.0", "--first-start") // as from /etc/baton
	s.allAreReady()
	s.provision(1)
	stop()
	s.says(2, "no node of ground-1.0 has a disk", "up")
}

func TestReplaceLeavesARevokedNodesDiskAlone(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.ok("credentials", "revoke", "ground-1.0.2")
	s.says(2, "is revoked, so it could not start", "replace", "ground-1.0.2")
	if aside, err := filepath.Glob(deploy.DataDir(s.dir, "ground-1.0.2?*")); err != nil || len(aside) > 0 {
		t.Errorf("its disk is in %v: %v", aside, err)
	}
}

// Bug 376.
func TestReplaceStartsANodeAgainWhoseDiskItCannotSetAside(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	for first, i := time.Now().Unix(), int64(0); i < 600; i++ { // every name that it could choose is taken
		must(t, os.WriteFile(deploy.DataDir(s.dir, fmt.Sprint("ground-1.0.2.replaced-", first+i)), nil, 0o600))
	}
	s.says(2, "rename", "replace", "ground-1.0.2")
	s.allAreReady()
}

// A node that is slow to answer may still be serving, together with the one that is to be revoked.
func TestARevocationTakesNoSilenceForAShardThatHasStopped(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "2", "--planes", "0")
	s.kill("ground-1.0.0")
	s.signal("ground-1.0.2", syscall.SIGSTOP)
	defer s.signal("ground-1.0.2", syscall.SIGCONT)
	s.says(2, "would lose its majority and stop", "credentials", "revoke", "ground-1.0.1", "--no-start", "--wait", "1s")
}

// Bugs 511 and 981.
func TestNoEdgeThatMayBeRunningIsShutOut(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	s.shows(`edge-1.0.0 waits for gNB 1`)
	retired := s.wish(func(f *federation.File) {
		f.Cores[s.topology().Edges()[0].Core()-1].Shards[0].Nodes[0].Retire = true
	})
	s.says(2, "edge-1.0.0 is running", "apply", retired)
	s.ok("down", "plane-1")
	s.says(2, "edge-1.0.0 may be running", "apply", retired) // bug 1252
	s.says(2, "edge-1.0.0 may be running", "credentials", "renew", "edge-1", "--no-start")
}
