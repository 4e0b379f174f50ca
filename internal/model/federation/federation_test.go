package federation_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

func sample() federation.File {
	f := federationtest.File(101,
		federationtest.Core{Kind: federation.Ground, Shards: 3, Replicas: 3},
		federationtest.Core{Kind: federation.Ground, Shards: 2, Replicas: 1},
		federationtest.Core{Kind: federation.Plane, Shards: 2, Replicas: 3})
	f.Cores[1].Weight = 4
	return f
}

func topologyOf(t *testing.T, f federation.File) *federation.Topology {
	t.Helper()
	top, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return top
}

func TestEveryAddressHasOneAllocatorAndOneAnchor(t *testing.T) {
	top, allocator := topologyOf(t, sample()), map[session.Address]session.ShardID{}
	for _, home := range top.GroundShards {
		for i, b := range top.Blocks(home) {
			for a := b.First; b.Contains(a); a++ {
				if allocator[a] != 0 || top.AnchorOf(a) != top.GroundShards[i] {
					t.Fatalf("%v: allocated by %v and %v, anchored at %v", a, allocator[a], home, top.AnchorOf(a))
				}
				allocator[a] = home
			}
		}
	}
	if len(allocator) != 2*101 {
		t.Errorf("%d addresses have an allocator", len(allocator))
	}
}

func TestLongestRouteWins(t *testing.T) {
	f := sample()
	near := federationtest.File(1, make([]federationtest.Core, 4)...).Cores[4]
	near.Routes = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	f.Cores = append(f.Cores, near)
	for address, want := range map[string]session.CoreID{"192.0.2.7": 5, "192.0.3.7": 4} {
		if got := topologyOf(t, f).GatewayNodes(session.AddressOf(netip.MustParseAddr(address)))[0]; got.Core() != want {
			t.Errorf("%s goes to %v", address, got)
		}
	}
}

func TestBadFilesAreRefusedWithTheCause(t *testing.T) {
	for want, spoil := range map[string]func(*federation.File){
		"format 9 is unknown":                func(f *federation.File) { f.Format = 9 },
		"keep leading zeros":                 func(f *federation.File) { f.MNC = "1" },
		"below the least":                    func(f *federation.File) { f.Lease /= 2 },
		"add new cores last":                 func(f *federation.File) { f.Cores = f.Cores[1:] },
		"two cores are named":                func(f *federation.File) { f.Cores[1].Name = f.Cores[0].Name },
		"overlaps":                           func(f *federation.File) { f.Cores[0].Pool.Size = 1 << 17 },
		"needs a pool":                       func(f *federation.File) { f.Cores[0].Pool.Size = 0 },
		"two nodes have":                     func(f *federation.File) { f.Cores[2].Shards[1] = f.Cores[2].Shards[0] },
		"a shard has 0 nodes":                func(f *federation.File) { f.Cores[2].Shards[1].Nodes = nil },
		"at least one ground":                func(f *federation.File) { f.Cores = nil },
		"64 hex digits":                      func(f *federation.File) { f.HomePublicKey = "00" },
		"not ground, plane, gateway or edge": func(f *federation.File) { f.Cores[2].Kind = "moon" },
	} {
		f := sample()
		spoil(&f)
		if _, err := federation.New(f); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestABadNodeIsRefusedWithTheCause(t *testing.T) {
	file, path := sample(), filepath.Join(t.TempDir(), federation.FileName)
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for want, spoilt := range map[string]string{`node address "host/`: " address: host/", `unknown field "adress"`: " adress: "} {
		if err := os.WriteFile(path, []byte(strings.Replace(string(text), " address: ", spoilt, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := federation.Load(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func FuzzLoad(f *testing.F) {
	file, path := sample(), filepath.Join(f.TempDir(), federation.FileName)
	if err := file.Save(path); err != nil {
		f.Fatal(err)
	}
	if top, err := federation.Load(path); err != nil || !reflect.DeepEqual(top.File, file) {
		f.Fatalf("a saved file came back as %+v, %v", top, err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		top, err := federation.Load(path)
		if err != nil {
			return
		}
		for _, id := range top.Nodes() {
			if back, err := top.NodeNamed(top.NodeName(id)); back != id || top.Node(id) == nil {
				t.Fatalf("%v came back from its name as %v, %v", id, back, err)
			}
		}
	})
}

func TestAFileWithNoFormatIsNotTakenForAnUnknownOne(t *testing.T) {
	for text, want := range map[string]string{"": "wish.yaml:1: the file is empty", "# to do\n---\n": "is empty", "lease: 60s": "not a whole federation file"} {
		if _, err := federation.Parse("wish.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
