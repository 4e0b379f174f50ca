package operator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// wish writes an edited copy of the federation file, and returns its path.
func (s *site) wish(change func(*federation.File)) string {
	f, path := s.topology().Clone(), filepath.Join(s.t.TempDir(), "next.yaml")
	change(&f)
	must(s.t, f.Save(path))
	return path
}

// killedAgainAndAgain kills a command a little later each time, until it finishes by itself.
func (s *site) killedAgainAndAgain(args ...string) {
	s.t.Helper()
	for life, kills := 10*time.Millisecond, 0; life < time.Minute; life, kills = life*3/2, kills+1 {
		var out bytes.Buffer
		cmd := s.command(args...)
		cmd.Stdout, cmd.Stderr = &out, &out
		must(s.t, cmd.Start())
		timer := time.AfterFunc(life, func() { _ = cmd.Process.Kill() })
		err := cmd.Wait()
		timer.Stop()
		switch {
		case err == nil:
			s.t.Logf("baton %s finished after %d kills", args[0], kills)
			return
		case cmd.ProcessState.Exited():
			s.t.Fatalf("after %d kills, baton %s: %v\n%s", kills, strings.Join(args, " "), err, &out)
		}
	}
	s.t.Fatalf("baton %s never finished", args[0])
}

func (s *site) leaders() (status model.Status) {
	stdout, _, _ := s.run("status", "--json")
	must(s.t, json.Unmarshal([]byte(stdout), &status))
	return status
}

func onPort(port int) federation.Node {
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(port))
	return federation.Node{Address: address, API: address.String()}
}

func (s *site) addPlane(f *federation.File) {
	t, err := federation.New(*f)
	must(s.t, err)
	t, err = deploy.WithPlane(t, "", nil)
	must(s.t, err)
	*f = t.File
}

func TestApplyReplacesAPlaneUnderCalls(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(31)
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	stopPaying := s.pay(31)

	before := read(t, filepath.Join(s.dir, federation.FileName))
	grown := s.wish(s.addPlane)
	s.says(0, "Add the plane plane-2.", "apply", "--check", grown)
	if read(t, filepath.Join(s.dir, federation.FileName)) != before || deploy.Enrolled(s.dir, "plane-2.0.0") {
		t.Fatal("a check changed the directory")
	}
	s.killedAgainAndAgain("apply", grown)
	s.says(0, "Nothing to change.", "apply", grown)
	s.allIsWell()
	phones.noCallDropped("the adding of a plane")

	// The phones hear no other plane, so the first stays.
	phones.submit(5)
	s.edit(func(f *federation.File) { f.Cores[1].Retire = true })
	s.says(1, "plane-1 is still draining: 30 sessions", "apply", "--wait", "1ms")
	phones.noCallDropped("a retirement that cannot finish")

	phones.cover(false, "plane-1", "plane-2")
	s.killedAgainAndAgain("apply")
	phones.servedBy("plane-2")
	phones.noCallDropped("the retirement of a plane")
	stopPaying()
	s.allIsWell()
	eventually(t, func() error {
		listener, err := net.Listen("tcp", s.topologyOf(grown).Cores[1].Shards[0].Nodes[0].API)
		if err == nil {
			err = listener.Close()
		}
		return err
	})
	if shards := s.leaders().Shards; len(shards) != 2 || shards[0].Leader.FeedBacklog > 0 {
		t.Errorf("the shards are %+v", shards)
	}
	// A phone whose sky is out of date may still hear the plane, and even prefer it.
	phones.each(func(now mono.Time, p phone.Index, _ *handset) {
		phones.beam.Cover(now, p, []phone.Beacon{{Core: 2, Until: mono.Never}, {Core: 4, Until: now.Add(time.Minute)}})
		phones.beam.Attach(now, p)
	})
	phones.await("a new session", func(_ int, h handset) bool { return h.attaches == 2 })
	records, err := json.Marshal(s.exported(t.TempDir()))
	must(t, err)
	if n := bytes.Count(records, []byte(`"plane-1`)); n < 30*5 {
		t.Errorf("%d records name the retired plane:\n%.2000s", n, records)
	}
	s.says(2, "core 2 cannot change from the retired plane-1", "apply", grown)
	s.says(0, "Added plane-3", "add-plane")
}

func (s *site) topologyOf(path string) *federation.Topology {
	t, err := federation.Load(path)
	must(s.t, err)
	return t
}

func TestApplyMovesAWholeShardUnderCalls(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(31)
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	stopPaying := s.pay(31)
	port := freePorts(t)
	moved := s.wish(func(f *federation.File) {
		for r := range 3 {
			f.Cores[0].Shards[0].Nodes[r] = onPort(port + r)
			f.Cores[0].Shards[0].Nodes[r].Site = federation.NumberedSite(r + 1)
			f.Cores[1].Shards[0].Nodes[r] = onPort(port + 3 + r)
		}
	})
	// While the gateway is on a machine that has not been given the file, the first step is the last.
	watch := func(dir string) {
		phones.mu.Lock()
		defer phones.mu.Unlock()
		phones.watcher.Path = filepath.Join(dir, federation.FileName)
	}
	watch(s.copyFiles().dir)
	s.says(1, "gateway does not have revision 1", "apply", "--wait", "5s", moved)
	watch(s.dir)
	s.killedAgainAndAgain("apply", moved)
	s.allIsWell()
	phones.noCallDropped("the move of every node")
	stopPaying()
	want := onPort(port + 5)
	want.Incarnation = 1
	if got := s.topology().Cores[1].Shards[0].Nodes[2]; got != want {
		t.Errorf("plane-1.0.2 is %+v", got)
	}
	s.says(2, "would not survive that of site-1", "apply", s.wish(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[1].Site = "site-1" }))
}

func TestApplyRefusesAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	s.ok("down", "plane-1", "ground-1.0.2")
	s.reports("ground-1.0.2 is down")
	before := read(t, filepath.Join(s.dir, federation.FileName))
	for refusal, change := range map[string]func(*federation.File){
		"the pool of ground-1 cannot change": func(f *federation.File) { f.Cores[0].Pool.Size-- },
		"gateway cannot be removed":          func(f *federation.File) { f.Cores = f.Cores[:2] },
		"that is not to be retired":          func(f *federation.File) { f.Cores[0].Retire = true },
		"--abandon plane-1":                  func(f *federation.File) { f.Cores[1].Retire = true },
		"must be drained first":              func(f *federation.File) { f.Cores[1].Kind, f.Cores[1].Shards = federation.Retired, nil },
		"cannot spare ground-1.0.0":          func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0] = onPort(freePorts(t)) },
	} {
		s.says(2, refusal, "apply", "--no-start", s.wish(change))
	}
	if after := read(t, filepath.Join(s.dir, federation.FileName)); after != before {
		t.Fatalf("the federation file has become:\n%s", after)
	}
	s.says(0, "usage that it holds is lost", "apply", "--abandon", "plane-1", s.wish(func(f *federation.File) { f.Cores[1].Retire = true }))
	s.allIsWell()
}

// The operator's machine has no node, so the nodes' own copy of the file never changes.
func TestApplyReachesNodesOnOtherMachines(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	operator := s.copyFiles()
	operator.edit(func(f *federation.File) {
		f.Cores = append(f.Cores, federation.Core{
			ID: 4, Name: "peering", Kind: federation.Gateway, Routes: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")},
			Shards: []federation.Shard{{Nodes: []federation.Node{{Address: onPort(freePorts(t)).Address}}}},
		})
	})
	operator.says(0, "Add the gateway peering.\nRevision 1 is in force", "apply", "--no-start")
	if !deploy.Enrolled(operator.dir, "peering.0.0") {
		t.Error("the gateway has no credentials")
	}
	s.says(0, "All is well", "status")
	s.says(2, "it has revision 0, and 1 is in force", "apply")

	api, err := client.Open(operator.dir)
	must(t, err)
	defer api.Close()
	node, unsigned := s.topology().Nodes()[3], operator.topology().File
	unsigned.Revision++
	text, err := yamlfile.Encode(unsigned)
	must(t, err)
	if err := api.OfferFile(t.Context(), node, model.SignedFile{YAML: string(text), Signature: []byte{1}}); err == nil || !strings.Contains(err.Error(), "not signed") {
		t.Errorf("an unsigned file got %v", err)
	}

	s.ok("down", "plane-1.0.0")
	s.supervise("plane-1.0.0")
	eventually(t, func() error {
		status, err := api.NodeStatus(t.Context(), node)
		if err == nil && status.Revision != 1 {
			return fmt.Errorf("it restarted with revision %d", status.Revision)
		}
		return err
	})
	s.ok("pull")
	s.says(0, "Nothing to change.", "apply", "--check")
}

// leasesAre waits until the homes have logged that length, and every leader's leases have it.
func (s *site) leasesAre(length time.Duration) {
	s.t.Helper()
	eventually(s.t, func() error {
		for _, shard := range s.leaders().Shards {
			wrong := func(l admin.Lease) bool { return l.Left > length || l.Left < length-2*time.Second }
			if shard.Leader == nil || slices.ContainsFunc(shard.Leader.Leases, wrong) ||
				shard.Kind == "ground" && shard.Leader.LongestLease != length || shard.Kind == "plane" && len(shard.Leader.Leases) == 0 {
				return fmt.Errorf("%s is %+v", shard.Name, shard.Leader)
			}
		}
		return nil
	})
}

func TestApplyChangesTheLeaseUnderCalls(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1", "--lease", "5s")
	s.provision(30)
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	s.edit(func(f *federation.File) { f.Lease = 12 * time.Second })
	s.reports("the lease cannot change from 5s to 12s by hand")
	s.leasesAre(5 * time.Second)
	s.says(0, "Lengthen the lease from 5s to 12s.", "apply", "--check")
	s.killedAgainAndAgain("apply")
	s.leasesAre(12 * time.Second)

	s.killedAgainAndAgain("apply", s.wish(func(f *federation.File) { f.Lease = 6 * time.Second }))
	s.kill(s.topology().NodeName(s.leaders().Shards[0].Leader.Node))
	s.leasesAre(6 * time.Second)
	phones.noCallDropped("two changes of the lease, and the death of the home's leader")
}

// hears says whether a shard's leader hears one of its nodes.
func (s *site) hears(name string) bool {
	id, err := s.topology().NodeNamed(name)
	must(s.t, err)
	status := s.leaders()
	leader := status.Leaders()[id.Shard()]
	return leader != nil && leader.Hears(id)
}

func TestARevokedNodeIsShutOutUnderCalls(t *testing.T) {
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(31)
	// The node runs from a directory of its own, where it will never learn of its revocation.
	s.ok("down", "ground-1.0.0")
	kept := s.copyFiles()
	stopKept := kept.supervise("ground-1.0.0")
	s.allIsWell()
	phones := s.street(30)
	phones.attach("plane-1")
	phones.call()
	stopPaying := s.pay(31)
	before := s.wish(func(*federation.File) {})

	s.says(2, "would lose its majority", "credentials", "revoke", "ground-1")
	s.says(2, "is no core, shard or node", "credentials", "revoke", "ground-9")
	s.says(0, "Revoke the credentials of ground-1.0.0.", "credentials", "revoke", "ground-1.0.0")
	s.reports("ground-1.0.0 is down, and has been voted out")
	s.says(0, "Nothing to change.", "apply", before)
	s.says(0, "Started 0 nodes", "up")
	phones.noCallDropped("a revocation")

	// Its name gets new credentials, and still the old ones do not get in, though they have the address.
	stopKept()
	s.says(1, "ground-1.0.0 does not answer", "credentials", "renew", "ground-1.0.0", "--no-start", "--wait", "1ms")
	stopKept = kept.supervise("ground-1.0.0")
	time.Sleep(2 * time.Second)
	if s.hears("ground-1.0.0") {
		t.Error("the old credentials have joined the shard")
	}
	stopKept()
	s.ok("apply")
	s.allIsWell()

	s.killedAgainAndAgain("credentials", "renew", "ground-1", "plane-1")
	s.allIsWell()
	phones.noCallDropped("the renewal of every node")
	stopPaying()
}

func TestAWholePlaneCanBeRevokedAndRenewed(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	s.ok("credentials", "revoke", "plane-1")
	s.reports("plane-1.0.2 is revoked")
	s.says(2, "are revoked", "up", "plane-1.0.0")
	s.ok("credentials", "renew", "plane-1")
	s.allIsWell()
	s.ok("credentials", "revoke", "plane-1")
	s.ok("apply", "--abandon", "plane-1", s.wish(func(f *federation.File) { f.Cores[1].Retire = true }))
	s.allIsWell()
}
