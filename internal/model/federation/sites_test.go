package federation_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// threeGrounds has three ground cores and a plane, of three nodes each, and a gateway.
func threeGrounds() federation.File {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}
	return federationtest.File(256, ground, ground, ground, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
}

func TestSitesSurviveTheFile(t *testing.T) {
	for sites, want := range map[int]string{
		0: "ground-1 ground-1 ground-1 ground-2 ground-2 ground-2 ground-3 ground-3 ground-3 plane-4 plane-4 plane-4 ",
		2: "site-1 site-1 site-1 site-2 site-2 site-2 site-1 site-1 site-1 plane-4 plane-4 plane-4 ",
		3: "site-1 site-2 site-3 site-2 site-3 site-1 site-3 site-1 site-2 plane-4 plane-4 plane-4 ",
	} {
		f, path := threeGrounds(), filepath.Join(t.TempDir(), federation.FileName)
		if sites > 0 {
			f.Spread(sites)
		}
		if err := f.Save(path); err != nil {
			t.Fatal(err)
		}
		topology, err := federation.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		var names []string
		for _, n := range topology.Nodes() {
			name := topology.SiteName(topology.Site(n))
			names = append(names, name)
			if !slices.Contains(topology.NodesAt(topology.SiteNamed(name)), n) {
				t.Errorf("%d sites: %q does not list %v", sites, name, n)
			}
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%d sites:\n got %s\nwant %s", sites, got, want)
		}
		if got := topology.SiteName(topology.CoreSite(session.CoreID(2))); got != names[3] {
			t.Errorf("%d sites: the second core's own site is %q", sites, got)
		}
	}
}

func TestBadSitesAreRefused(t *testing.T) {
	for _, c := range []struct {
		core       int
		site, want string
	}{{3, "site-1", "have no site"}, {0, "Site 1", "lower-case"}, {0, "plane-4", "name of a plane"}} {
		f := threeGrounds()
		f.Cores[c.core].Shards[0].Nodes[1].Site = c.site
		_, err := federation.New(f)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("site %q on core %d: %v", c.site, c.core+1, err)
		}
	}
}

func TestOneLegOfACallIsAtAGroundEdgesSite(t *testing.T) {
	f := threeGrounds()
	f.Spread(3)
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	const all, allButFirst = 0b111, 0b110
	ground, plane, legs := session.CoreID(2).Shard(0), session.CoreID(4).Shard(0), session.NewReplicas
	for _, c := range []struct {
		shard       session.ShardID
		up          session.ReplicaSet
		usual, want session.Replicas
	}{
		{ground, all, legs(0, 1), legs(0, 1)},
		{ground, all, legs(2, 0), legs(2, 0)},
		{ground, all, legs(1, 2), legs(1, 0)},
		{ground, allButFirst, legs(1, 2), legs(1, 2)},
		{plane, all, legs(1, 2), legs(1, 2)},
	} {
		if got := topology.LegsNearEdge(c.shard, c.usual, c.up); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
