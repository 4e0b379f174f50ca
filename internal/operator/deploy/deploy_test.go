package deploy

import (
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
)

func create(t *testing.T, l Layout) (string, *federation.Topology) {
	t.Helper()
	f, err := l.File()
	must(t, err)
	dir := t.TempDir()
	topology, err := Create(dir, f)
	must(t, err)
	return dir, topology
}

func spread() Layout {
	l := DefaultLayout()
	l.Hosts = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")}
	return l
}

func TestSecretsAreForTheirOwnersOnly(t *testing.T) {
	dir, topology := create(t, spread())
	keys, err := LoadHomeKeys(dir)
	must(t, err)
	storageKeys := map[[32]byte]bool{}
	for _, id := range topology.Nodes() {
		c, err := Credentials(dir, topology.NodeName(id))
		must(t, err)
		want := HomeKeys{}
		if topology.Is(id.Core(), federation.Ground) {
			want = keys
		}
		if c.Node != id || (HomeKeys{Home: c.HomeKey, Backup: c.BackupKey}) != want || storageKeys[c.StorageKey] {
			t.Errorf("%s has the wrong identity or keys", topology.NodeName(id))
		}
		storageKeys[c.StorageKey] = true
	}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		must(t, err)
		info, err := entry.Info()
		if ext := filepath.Ext(path); err == nil && (ext == ".key" || ext == ".token") && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestReplicasAreOnDifferentHostsAndUseTLS(t *testing.T) {
	dir, topology := create(t, spread())
	grown, err := WithPlane(topology, "", nil)
	must(t, err)
	if enrolled, err := Enrol(dir, Change{From: topology, To: grown}); err != nil || len(enrolled.Written) != 3 || grown.NodeName(enrolled.Written[0]) != "plane-4.0.0" {
		t.Errorf("enrolled %v, %v", enrolled, err)
	}
	for _, c := range grown.Cores {
		hosts := map[netip.Addr]bool{}
		for r, n := range c.Shards[0].Nodes {
			hosts[n.Address.Addr()] = true
			_, err := os.Stat(filepath.Join(NodeDir(dir, grown.NodeName(c.ID.Shard(0).Node(r))), access.CertificateFile))
			if (err == nil) != (c.Kind != federation.Gateway) {
				t.Errorf("the certificate of %s: %v", c.Name, err)
			}
		}
		if len(hosts) != len(c.Shards[0].Nodes) {
			t.Errorf("%s has two replicas on one host", c.Name)
		}
	}
}

func TestABadLayoutLeavesNothingBehind(t *testing.T) {
	for want, spoil := range map[string]func(*Layout){
		"at least one ground": func(l *Layout) { l.Grounds = 0 },
		"1 to 7 replicas":     func(l *Layout) { l.Replicas = -1 },
		"pass 65535":          func(l *Layout) { l.FirstPort = 65530 },
		"from /8 to /30":      func(l *Layout) { l.Pool = netip.MustParsePrefix("10.0.0.0/32") },
		"cannot be routed":    func(l *Layout) { l.Pool = netip.MustParsePrefix("224.0.0.0/24") }, // bug 625
		"3 digits":            func(l *Layout) { l.MCC = "1" },
	} {
		l, dir := DefaultLayout(), filepath.Join(t.TempDir(), "new")
		spoil(&l)
		f, err := l.File()
		if err == nil {
			_, err = Create(dir, f)
		}
		if err == nil || !strings.Contains(err.Error(), want) || exists(dir) {
			t.Errorf("got %v, want %q and no directory", err, want)
		}
	}
}

func TestNamesSelectWholeParts(t *testing.T) {
	l := DefaultLayout()
	l.Planes = 11
	_, topology := create(t, l)
	m := Machine{Topology: topology}
	for names, want := range map[string]int{"": 39, "plane-1": 3, "plane-1.0 ground-2.0.1": 4, "gateway": 0, "plane": 0} {
		if nodes, err := m.Select(strings.Fields(names)); len(nodes) != want || (err != nil) != (want == 0) {
			t.Errorf("%q selected %d nodes, %v; want %d", names, len(nodes), err, want)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
