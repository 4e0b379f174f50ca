package deploy_test

import (
	"crypto/tls"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

// sixSites makes a federation with two machines at each of six sites.
func sixSites(t *testing.T, replicas int) (dir string, topology *federation.Topology) {
	l := deploy.DefaultLayout()
	l.Grounds, l.GroundShards, l.Replicas, l.Planes, l.Hosts = 6, 2, replicas, 0, nil
	for i := range 12 {
		l.Hosts = append(l.Hosts, netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}))
	}
	f, err := l.File()
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	topology, err = deploy.Create(dir, f)
	if err != nil {
		t.Fatal(err)
	}
	return dir, topology
}

func without(t *federation.Topology, site string, others ...string) (*federation.Topology, error) {
	var hosts []deploy.Host
	for _, other := range others {
		hosts = append(hosts, deploy.HostsAt(t, other)...)
	}
	return deploy.WithoutSite(t, site, hosts)
}

func TestSitesCanBeLostUntilThreeAreLeftAndThenReturn(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		_, first := sixSites(t, replicas)
		sites, now := strings.Fields("site-1 site-2 site-3 site-4 site-5 site-6"), first
		for i, site := range sites[:3] {
			next, err := without(now, site, sites[i+1:]...)
			if err != nil || next.Succeeds(now) != nil || len(deploy.GroundNodesAt(next, site)) > 0 {
				t.Fatalf("%d replicas, without %s: %v", replicas, site, err)
			}
			now = next
		}
		_, err := without(now, "site-4", "site-5", "site-6")
		if err == nil || !strings.Contains(err.Error(), "would hold the majority") {
			t.Errorf("%d replicas at two sites: %v", replicas, err)
		}
		for _, site := range []string{"site-3", "site-2", "site-1"} {
			now, err = deploy.WithSiteBack(now, site)
			if err != nil {
				t.Fatalf("%d replicas, with %s back: %v", replicas, site, err)
			}
		}
		for _, id := range first.Nodes() {
			if *now.Node(id) != *first.Node(id) {
				t.Errorf("%d replicas: %s has ended at %+v", replicas, first.NodeName(id), now.Node(id))
			}
		}
	}
}

func TestAMovedNodeIsCertifiedAtItsNewAddress(t *testing.T) {
	dir, first := sixSites(t, 3)
	moved := deploy.GroundNodesAt(first, "site-1")
	next, err := deploy.WithoutSite(first, "site-1", []deploy.Host{{Site: "spare", Address: netip.MustParseAddr("192.0.2.99")}})
	if err == nil {
		_, err = deploy.Enrol(dir, deploy.Change{From: first, To: next})
	}
	if err == nil {
		err = next.Save(filepath.Join(dir, federation.FileName))
	}
	if err != nil {
		t.Fatal(err)
	}
	saved, err := deploy.Load(dir)
	if err != nil || len(deploy.MovedFrom(saved, "site-1")) != len(moved) {
		t.Fatalf("the file has not kept the moves: %v", err)
	}
	for _, id := range moved {
		nodeDir := deploy.NodeDir(dir, saved.NodeName(id))
		pair, err := tls.LoadX509KeyPair(filepath.Join(nodeDir, access.CertificateFile), filepath.Join(nodeDir, access.KeyFile))
		if err == nil {
			err = pair.Leaf.VerifyHostname("192.0.2.99")
		}
		if err != nil {
			t.Errorf("%s: %v", saved.NodeName(id), err)
		}
	}
}

// Bug 1243.
func TestANodeWithNoSiteIsAtThatOfItsMachine(t *testing.T) {
	l := deploy.DefaultLayout()
	l.Grounds, l.Planes, l.Hosts = 2, 0, nil
	for i := range 3 {
		l.Hosts = append(l.Hosts, netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}))
	}
	f, err := l.File()
	if err != nil {
		t.Fatal(err)
	}
	for r, site := range []string{"east", "west", "north"} {
		f.Cores[1].Shards[0].Nodes[r].Site = site
	}
	topology, err := deploy.Create(t.TempDir(), f)
	if err != nil {
		t.Fatal(err)
	}
	sited := deploy.WithSitesByMachine(topology)
	if nodes, hosts := deploy.GroundNodesAt(sited, "north"), deploy.HostsAt(sited, "north"); len(nodes) != 2 || len(hosts) != 1 {
		t.Errorf("the site has %v, on %v", nodes, hosts)
	}
}
