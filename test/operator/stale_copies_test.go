package operator

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

// Bug 878.
func TestAStaleCopyUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	early := s.wish(func(f *federation.File) { f.Unmarked = true })
	applied := s.wish(func(f *federation.File) { f.Lease = 2 * time.Minute })
	s.ok("credentials", "renew", "gateway") // it takes a revision, and changes nothing that a copy could undo
	s.ok("apply", applied)
	corrected := s.topologyOf(applied).Clone()
	corrected.Lease = 3 * time.Minute
	must(t, corrected.Save(applied))
	s.says(0, "from 2m0s to 3m0s", "apply", applied)
	s.says(0, "Nothing to change.", "apply", write(t, read(t, applied)))

	s.ok("apply", s.wish(func(f *federation.File) {
		f.Destinations.Free = []netip.Prefix{netip.MustParsePrefix("192.0.2.1/32")}
		f.Cores[1].Shards[0].Nodes[0].Address = onPort(freePorts(t)).Address
	}))
	before := s.topology().Digest()
	for _, stale := range []string{applied, early} {
		s.says(2, "Change the free destinations", "apply", stale)
		s.says(2, "Move gateway.0.0", "apply", "--check", stale)
		s.says(2, "is a copy of revision 0", "apply", "--at-once", stale)
	}
	s.says(0, "Nothing to change.", "apply")
	if s.topology().Digest() != before {
		t.Error("the federation file has changed")
	}
}

// Bug 879.
func TestANodeGoesByNoDamagedCopyOfTheFile(t *testing.T) {
	t.Parallel()
	const name = "ground-1.0.0"
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1", "--lease", "11s")
	s.ok("apply", s.wish(func(f *federation.File) { f.Lease = 10 * time.Second }))
	s.ok("down")
	path := federation.RememberedPath(deploy.DataDir(s.dir, name))
	damage := func(text string) {
		must(t, os.WriteFile(path, []byte(strings.Replace(text, "lease: 10s", "lease: 90s", 1)), 0o600))
	}
	damage(read(t, filepath.Join(s.dir, federation.FileName))) // the earlier release's copy has no checksum
	stop := s.supervise(name)
	s.goesBy(name, "lease: 10s", true)
	s.allIsWell()
	stop()

	damage(read(t, path))
	s.says(2, "copy of the federation file is damaged", "up", "--wait", "40s")
}

// Bug 920.
func TestARevocationWithNoRevisionReachesEveryDirectory(t *testing.T) {
	t.Parallel()
	const stolen = "plane-1.0.0"
	s := start(t, "--ground", "2", "--planes", "1", "--replicas", "1")
	first, second := s.copyFiles(), s.copyFiles()
	s.ok("down", "ground-1", stolen)
	first.says(1, "Revoke the credentials of "+stolen, "credentials", "revoke", stolen, "--no-start")
	second.says(2, "are revoked", "bundle", stolen, "--out", "-")
	if !strings.Contains(second.ok("bundle", "ground-2", "--out", "-"), "revoked: true") {
		t.Error("a bundle lacks the revocation")
	}
	second.says(0, "revision 0 of the federation file", "pull")

	s.env = []string{"BATON_TOKEN=none"}
	must(t, os.RemoveAll(filepath.Join(s.dir, access.SecretsDir))) // which leaves a machine's directory
	s.ok("down")
	for who, directory := range map[string]*site{"the second operator": second, "the machine": s} {
		if len(directory.topology().Credentials) == 0 {
			t.Errorf("%s lacks the revocation", who)
		}
	}
}

// Bug 988.
func TestADirectoryThatIsBehindLeavesOutNoNewNode(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	behind := s.copyFiles()
	s.ok("apply", "--wait", "1m", s.wish(func(f *federation.File) { f.Cores[1].Shards = append(f.Cores[1].Shards, s.newShard()) }))
	const subscribers = 16
	s.provision(subscribers)
	phones := s.street(subscribers)
	phones.attach("plane-1")
	behind.says(1, "16 sessions", "drain", "plane-1", "--wait", "1ms")
	phones.stop()
	s.ok("down", "plane-1.1")
	behind.says(1, "plane-1.1.0, at", "token", "revoke", "monitor")
}
