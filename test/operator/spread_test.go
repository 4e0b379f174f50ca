package operator

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

// unpack makes the directory of a machine that has only a bundle.
func (s *site) unpack(names ...string) *site {
	machine, archive := newSite(s.t), filepath.Join(s.t.TempDir(), "bundle.tar")
	s.ok(append([]string{"bundle", "--out", archive}, names...)...)
	must(s.t, os.Mkdir(machine.dir, 0o755))
	must(s.t, exec.Command("tar", "-x", "--no-same-owner", "-f", archive, "-C", machine.dir).Run())
	s.t.Cleanup(func() { machine.ok("down") })
	return machine
}

// Bug 580. The file is too large for an operator's request, and only peers can give it to the plane.
func TestAMachineNeedsNothingAfterItsBundle(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "1", "--replicas", "1", "--port", fmt.Sprint(freePorts(t)))
	s.says(0, ": baton@ground-1.0.0 baton-gateway@gateway.0.0\n", "bundle", "ground-1.0.0", "gateway.0.0", "--out", filepath.Join(t.TempDir(), "bundle"))
	s.says(2, "no node's address", "bundle", "192.0.2.1", "--out", "-")
	machine := s.unpack("plane-1")
	if held, _ := filepath.Glob(filepath.Join(machine.dir, "*", "*")); len(held) != 1 || held[0] != deploy.NodeDir(machine.dir, "plane-1.0.0") {
		t.Errorf("the plane's machine has %v", held)
	}
	t.Cleanup(func() { s.ok("down", "ground-1") })
	s.ok("up", "ground-1")
	machine.ok("up", "plane-1", "--first-start")
	machine.ok("down")

	s.says(1, "plane-1.0.0, at", "apply", "--no-start", s.wish(func(f *federation.File) {
		for i := range uint32(20_000) {
			first := session.Address(i * 2654435761).Addr()
			f.FormerPools = append(f.FormerPools, federation.FormerPool{Pool: federation.Pool{First: first, Size: i + 1}, Until: time.Unix(int64(i)*40503, 0).UTC()})
		}
	}))
	if size := len(read(t, filepath.Join(s.dir, federation.FileName))); size <= shard.MaxRequestBytes {
		t.Fatalf("the file has only %d bytes", size)
	}
	machine.ok("up", "plane-1")
	s.awaitRevision(s.topology().Nodes()[1:2], 1)
	eventually(t, func() error { // any command there brings the machine's own file up to date
		machine.ok("up", "plane-1")
		if revision := machine.topology().Revision; revision != 1 {
			return fmt.Errorf("the machine's file has revision %d", revision)
		}
		return nil
	})
}

// Bug 380. Each operator reaches nodes that the other does not, and the one who revokes has no quorum.
func TestARevocationWithNoQuorumOutlastsAnotherOperatorsRevision(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	first, second := s.copyFiles(), s.copyFiles()
	s.ok("down", "ground-1.0.1", "ground-1.0.2", "plane-1")
	first.says(1, "Revoke the credentials of plane-1.0.2", "credentials", "revoke", "plane-1.0.2", "--no-start")
	first.says(1, "has not taken tokens.yaml", "token", "revoke", "monitor")
	s.goesBy("ground-1.0.0", "revoked: true", true)
	s.ok("down")
	s.supervise("ground-1.0.1")
	s.supervise("ground-1.0.2")
	s.awaitRevision(s.topology().Nodes()[1:3], 0)
	second.says(1, "has not taken the file", "apply", "--no-start", "--without-majority", s.wish(func(f *federation.File) { f.Lease = 7 * time.Minute }))
	second.ok("token", "create", "desk")
	second.ok("token", "create", "till")
	for _, name := range []string{"ground-1.0.0", "plane-1.0.0"} {
		s.supervise(name)
	}
	for _, name := range []string{"ground-1.0.0", "ground-1.0.1", "plane-1.0.0"} {
		s.goesBy(name, "revoked: true", true)
		s.goesBy(name, "lease: 7m", true)
		d := s.desk(name)
		d.token = strings.TrimSpace(read(t, access.SecretPath(s.dir, access.Monitor)))
		eventually(t, func() error {
			if answer := s.desk(name).send("GET", "/v1/tokens/backup", ""); !strings.Contains(answer, "till") || strings.Contains(answer, "monitor") {
				return errors.New(answer)
			}
			return nil
		})
		d.gets(401, "", "GET", "/v1/node", "")
	}
}

func TestAnEdgeGetsEachRevisionByItself(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	operator := s.copyFiles()
	operator.ok("apply", "--no-start", s.wish(func(f *federation.File) { f.Lease *= 2 }))
	operator.ok("credentials", "revoke", "gateway", "--no-start") // it would name an edge that lacked the file
	s.ok("down", "edge-1")
	operator.ok("credentials", "renew", "gateway", "--no-start")
	operator.ok("up", "edge-1")
	t.Cleanup(func() { operator.ok("down", "edge-1") })
	operator.allIsWell()
}

func TestPrometheusFindsItsTargets(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not installed")
	}
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", freePorts(t))
	must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil, `scrape_configs:
  - job_name: baton
    scrape_interval: 1s
    authorization: &token {type: Bearer, credentials_file: %s}
    http_sd_configs: [{url: "http://%s/v1/node/targets", authorization: *token, refresh_interval: 1s}]
`, access.SecretPath(s.dir, access.Monitor), s.topology().Cores[0].Shards[0].Nodes[0].API), 0o600))
	prometheus := exec.Command("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	prometheus.Dir = dir
	must(t, prometheus.Start())
	s.stopper(prometheus)
	s.ok("add-plane")
	s.ok("up")
	eventually(t, func() error {
		answer := desk{t: t, url: "http://" + address}.send("GET", "/api/v1/query?query=baton_leader", "")
		if !strings.Contains(answer, "ground-1.0.0") || !strings.Contains(answer, "plane-1.0.0") {
			return errors.New(answer)
		}
		return nil
	})
}

func TestABriefStatusHasOnlyWhatIsAmiss(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "2", "--planes", "0", "--replicas", "1")
	s.ok("down", "ground-2")
	api := s.client()
	api.Brief = true
	eventually(t, func() error {
		status, err := api.Status(t.Context())
		if err != nil {
			return err
		}
		first := status.Shards[0].Leader
		if first == nil || len(first.Counters) > 0 || len(first.Leases) != 1 || first.Leases[0].Home.Core() != 2 || len(first.Links) != 1 || first.Links[0].Up {
			return fmt.Errorf("the first home says %+v", first)
		}
		return nil
	})
}
