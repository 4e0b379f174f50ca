package deploy_test

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

func TestEachReplicaOfAGroundShardGetsASiteAndEachHostIsAtOne(t *testing.T) {
	for _, size := range []struct{ grounds, hosts int }{{3, 1}, {3, 3}, {4, 3}, {3, 7}, {6, 18}} {
		l := deploy.DefaultLayout()
		l.Grounds, l.GroundShards, l.Hosts = size.grounds, 2, nil
		for i := range size.hosts {
			l.Hosts = append(l.Hosts, netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}))
		}
		f, err := l.File()
		if err != nil {
			t.Fatal(err)
		}
		siteOf := map[netip.Addr]string{}
		for _, c := range f.Cores[:size.grounds] {
			for _, shard := range c.Shards {
				sites := map[string]bool{}
				for _, n := range shard.Nodes {
					other, known := siteOf[n.Address.Addr()]
					if known && other != n.Site && size.hosts > 1 {
						t.Errorf("%+v: %v is at %s and at %s", size, n.Address.Addr(), other, n.Site)
					}
					siteOf[n.Address.Addr()], sites[n.Site] = n.Site, true
				}
				if len(sites) != federation.MinSites {
					t.Errorf("%+v: a shard of %s is at %v", size, c.Name, sites)
				}
			}
		}
		if len(siteOf) != size.hosts {
			t.Errorf("%+v: the ground cores use %d hosts", size, len(siteOf))
		}
	}
}
