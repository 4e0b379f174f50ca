package lab

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/scenario"
)

func planOf(t *testing.T, name string, overrides ...string) *scenario.Plan {
	t.Helper()
	p, err := scenario.Load(filepath.Join("..", "..", "..", "scenarios", name), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestReplicasAreOnDifferentHostsAndCrowdsOnTheirOwn(t *testing.T) {
	hosts, err := ParseHosts([]string{"a=phones", "b=nodes", "c=nodes", "d=nodes", "e=nodes", "f=phones"})
	if err != nil {
		t.Fatal(err)
	}
	r := &run{Options: Options{Hosts: hosts, Plan: planOf(t, "tidewater.yaml")}}
	topology := &federation.Topology{File: describe(r.Plan)}
	taken := map[session.NodeID]bool{}
	for id, host := range r.place(topology) {
		if topology.Is(id.Core(), federation.Gateway) != hosts[host].Phones || taken[id.Shard().Node(host)] {
			t.Fatalf("%s is on host %d", topology.NodeName(id), host)
		}
		taken[id.Shard().Node(host)] = true
	}
}

func TestLeadersAreSpreadOverTheHosts(t *testing.T) {
	plan := planOf(t, "tidewater.yaml")
	topology := &federation.Topology{File: describe(plan)}
	for n := 3; n <= 24; n++ {
		r := &run{Options: Options{Hosts: slices.Repeat([]Host{{Nodes: true, Phones: true}}, n), Plan: plan}}
		leaders, taken := make([]int, n), map[[2]int]bool{}
		for id, host := range r.place(topology) {
			if place := [2]int{int(id.Shard()), host}; taken[place] {
				t.Fatalf("%d hosts: %s shares one with a sibling", n, topology.NodeName(id))
			} else if taken[place] = true; id.Replica() == 0 && !topology.Is(id.Core(), federation.Gateway) {
				leaders[host]++
			}
		}
		if slices.Max(leaders)-slices.Min(leaders) > 1 {
			t.Errorf("%d hosts have these numbers of first replicas: %v", n, leaders)
		}
	}
}

func TestASitesHostsRunItsNodesAndNoOthers(t *testing.T) {
	hosts, err := ParseHosts([]string{"a=phones", "b=site-1", "c=nodes", "d=site-1", "e=site-2"})
	if err != nil || checkSites(hosts, 6) != nil || checkSites(hosts, 1) == nil {
		t.Fatalf("%v, %v, %v", err, checkSites(hosts, 6), checkSites(hosts, 1))
	}
	r := &run{Options: Options{Hosts: hosts, Plan: planOf(t, "tidewater-peak.yaml")}}
	topology := &federation.Topology{File: describe(r.Plan)}
	counts := make([]int, len(hosts))
	for id, host := range r.place(topology) {
		counts[host]++
		if site := topology.Node(id).Site; site != hosts[host].Site && (site == "site-1" || site == "site-2" || hosts[host].Site != "") {
			t.Fatalf("%s of %q is on host %d", topology.NodeName(id), site, host)
		}
	}
	if want := []int{80, 6, 168, 6, 12}; !slices.Equal(counts, want) {
		t.Errorf("the hosts have %v processes, want %v", counts, want)
	}
}

func TestEachPodOfThePeakHasAMachineThatItsN3NeverLeaves(t *testing.T) {
	const pods, nodes = 60, 192
	hosts := slices.Concat(slices.Repeat([]Host{{Phones: true}}, pods), slices.Repeat([]Host{{Nodes: true}}, nodes))
	r := &run{Options: Options{Hosts: hosts, Plan: planOf(t, "standard-peak.yaml")}}
	topology := &federation.Topology{File: describe(r.Plan)}
	placed, edges, phones := r.place(topology), make([]int, len(hosts)), make([]int, len(hosts))
	for _, e := range r.Plan.Edges {
		edges[placed[e.Node()]]++
		for _, crowd := range e.Crowds {
			if r.placeCrowd(crowd) != placed[e.Node()] {
				t.Fatalf("crowd %d is on host %d, and %s on host %d", crowd, r.placeCrowd(crowd), e.Name, placed[e.Node()])
			}
		}
	}
	for i, c := range r.Plan.Crowds {
		phones[r.placeCrowd(i)] += c.Phones
	}
	for host := range pods {
		if edges[host] != 2 || phones[host] < 16_666 || phones[host] > 16_668 {
			t.Errorf("host %d has %d edges and %d UEs", host, edges[host], phones[host])
		}
	}
	taken := map[int]bool{}
	for id, host := range placed {
		if !topology.Stateless(id) {
			taken[host] = true
		}
	}
	if len(taken) != nodes {
		t.Errorf("the nodes are on %d hosts, want %d", len(taken), nodes)
	}
}

func TestBadHostListsAreRefused(t *testing.T) {
	for _, list := range []string{"a=nodes,b=nodes", "a=phones", "a,b=routers", "a,,b"} {
		if _, err := ParseHosts(strings.Split(list, ",")); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}

func TestMovesAreAnnouncedTheirNoticeAhead(t *testing.T) {
	r := &run{Options: Options{Plan: planOf(t, "directions.yaml", "events.1.move.notice=2s")}}
	groups := r.announcements()
	if len(groups) != 2 || len(groups[0]) != 13 || len(groups[1]) != 1 || learnsAt(groups[1][0]) != 4*time.Second {
		t.Errorf("got %v", groups)
	}
}

func TestTheOutputDirectoryIsLockedAndOthersFilesAreSpared(t *testing.T) {
	r := &run{Options: Options{Out: t.TempDir()}}
	release, err := r.claimOut(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := r.claimOut(t.Context()); err == nil || !strings.Contains(err.Error(), "another run is using") {
		t.Errorf("a second run got %v", err)
	}
	if err := release(); err != nil {
		t.Fatal(err)
	}
	r.Out = t.TempDir()
	if err := os.Mkdir(filepath.Join(r.Out, logsDir), 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := r.claimOut(t.Context()); err == nil || !strings.Contains(err.Error(), "no lab run made it") {
		t.Errorf("a directory with somebody's logs got %v", err)
	}
}
