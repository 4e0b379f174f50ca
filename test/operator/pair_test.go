package operator

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
	"baton/internal/verify/nr"
)

var members = [2]string{"edge-1.0.0", "edge-1.0.1"}

// roleOf asks a member itself. It returns nothing if that does not run.
func (s *site) roleOf(member string) string {
	t := s.topology()
	id, err := t.NodeNamed(member)
	must(s.t, err)
	answer, err := http.Get("http://" + deploy.ProbeAddress(t.Node(id)) + "/role")
	if err != nil {
		return ""
	}
	role, err := io.ReadAll(answer.Body)
	must(s.t, errors.Join(err, answer.Body.Close()))
	return strings.TrimSpace(string(role))
}

// paired waits until the first edge has a mirror, and returns its members.
func (s *site) paired() (active, mirror string) {
	s.t.Helper()
	eventually(s.t, func() error {
		for i := range members {
			if active, mirror = members[i], members[1-i]; s.roleOf(active) == "active" && s.roleOf(mirror) == "mirror" {
				return nil
			}
		}
		return fmt.Errorf("its members are %q and %q", s.roleOf(members[0]), s.roleOf(members[1]))
	})
	return active, mirror
}

// upAgain starts members that have been killed.
func (s *site) upAgain(killed ...string) {
	s.t.Helper()
	eventually(s.t, func() error {
		for _, member := range killed {
			if s.roleOf(member) != "" {
				return errors.New(member + " has yet to die")
			}
		}
		return nil
	})
	s.ok(append([]string{"up"}, killed...)...)
}

// takeovers counts those of both members' processes so far.
func (s *site) takeovers() (n int) {
	for _, member := range members {
		n += strings.Count(read(s.t, filepath.Join(s.dir, "run", member+".log")), `"took_over":true`)
	}
	return n
}

func TestAPairKeepsItsCallsWhateverBefallsAMember(t *testing.T) {
	t.Parallel()
	s := startWithEdgesOf(newSite(t), 3, 1, "--mirror")
	a := s.air()
	g := a.tower(1)
	c := a.calls(4, g)
	c.talk()
	s.shows(`edge-1.0.\d +active\n(?s:.*)edge-1.0.\d +mirror\n|edge-1.0.0 +mirror\nedge-1.0.1 +active\n`)
	if status := s.ok("status"); strings.Contains(status, "RELEASE") {
		t.Errorf("all run one release:\n%s", status)
	}

	active, mirror := s.paired()
	s.signal(active, syscall.SIGKILL)
	s.forgetMemory(active)
	c.talk()
	s.shows(`edge-1 has no mirror.*does not hear ` + active)
	s.upAgain(active)

	for _, paused := range []string{mirror, active} {
		s.paired()
		s.signal(paused, syscall.SIGSTOP)
		s.shows(paused + ` +silent`)
		c.talk()
		s.signal(paused, syscall.SIGCONT)
	}

	s.paired()
	s.ok("restart", "edge-1", "plane-1") // every witness forgets the pairing
	c.talk()

	s.paired()
	s.signal(active, syscall.SIGKILL)
	s.signal(mirror, syscall.SIGKILL)
	s.upAgain(active, mirror)
	c.talk()

	var ended error
	if a.loop.Do(func() { ended = g.ended }); ended != nil {
		t.Errorf("the association has ended: %v", ended)
	}
	c.checkSessionsKept()
	s.paired()
	s.ok("down", "edge-1") // in mid-call, so the last member must hand in the counts of both
	if c.unbilledFrames = s.takeovers(); c.unbilledFrames < 2 {
		t.Errorf("there were %d takeovers", c.unbilledFrames)
	}
	c.awaitExactBills()
	a.await("the gNB hears that its edge has stopped", func() bool { return errors.Is(g.ended, io.EOF) })
}

// Fault 2401.
func TestAPairIsRestartedInFrontOfAnotherCore(t *testing.T) {
	t.Parallel()
	s := startWithEdgesOf(newSite(t), 1, 1, "--mirror")
	active, _ := s.paired()
	edge := s.topology().Edges()[0].Core() - 1
	s.ok("apply", s.wish(func(f *federation.File) { f.Cores[edge].Edge.Core = "plane-2" }))
	eventually(t, func() error {
		if role := s.roleOf(active); role != "alone" {
			return fmt.Errorf("it is %s, though its witnesses have gone", role)
		}
		return nil
	})
	s.ok("restart", "edge-1")
	s.paired()
	s.shows(`edge-1.0.0 +plane-2 +up`)
}

// Bug 4041. The members are restarted in the order that is chosen while they are still paired.
func TestAPairsMirrorMayBeRestartedFirstInFrontOfAnotherCore(t *testing.T) {
	t.Parallel()
	s := startWithEdgesOf(newSite(t), 1, 1, "--mirror")
	active, mirror := s.paired()
	edge := s.topology().Edges()[0].Core() - 1
	s.ok("apply", s.wish(func(f *federation.File) { f.Cores[edge].Edge.Core = "plane-2" }))
	s.ok("restart", mirror)
	s.ok("restart", active)
	s.paired()
	s.shows(`edge-1.0.0 +plane-2 +up`)
}

// Bug 4135.
func TestDownSaysThatASupervisorStillRunsAnEdge(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.initWithEdges(1, 1)
	t.Cleanup(func() { s.ok("down") })
	edge := s.topology().Node(s.topology().Edges()[0])
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(edge.Bound())) // as the supervisor's process has
	must(t, err)
	s.says(1, "edge-1.0.0 still runs, under a supervisor", "down")
	must(t, socket.Close())
}

func TestAnEdgeIsGivenAMirrorAndLosesIt(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	edge := s.topology().Edges()[0].Core() - 1
	withMirror := s.wish(func(f *federation.File) {
		last := f.Cores[len(f.Cores)-1].Shards[0].Nodes[0].Address
		nodes := &f.Cores[edge].Shards[0].Nodes
		*nodes = append(*nodes, federation.Node{Address: netip.AddrPortFrom(last.Addr(), last.Port()+1)})
	})
	a := s.air()
	g := a.tower(1)
	c := a.calls(2, g)
	c.talk()
	s.says(2, "edge-1.0.0 is running", "apply", withMirror)
	s.ok("down", "edge-1")
	c.awaitExactBills()
	s.says(0, "Give edge-1 a second node", "apply", withMirror)
	s.ok("up", "edge-1")
	a.connect(g)
	c.talk()

	s.paired()
	s.ok("down", members[0])
	c.talk()
	s.ok("up", members[0])
	retired := s.wish(func(f *federation.File) { f.Cores[edge].Shards[0].Nodes[1].Retire = true })
	s.says(2, "edge-1.0.1 is running", "apply", retired)
	s.paired()
	s.ok("down", members[1])
	s.says(0, "Retire the second node of edge-1", "apply", retired)
	c.talk()
	s.ok("restart", "edge-1")
	c.talk()
	c.checkSessionsKept()
	s.ok("credentials", "revoke", members[1])
	s.shows(`edge-1.0.0 +plane-1 +silent`)
}

// Bug 4032. The second member has served, and the first is the one to begin afresh.
func TestAPairThatHasLostItsMemoryPagesItsIdleUEs(t *testing.T) {
	t.Parallel()
	s := startWithEdgesOf(newSite(t), 1, 1, "--mirror")
	s.paired()
	s.ok("down", members[0])
	a := s.air()
	g := a.tower(1)
	c := a.calls(2, g)
	c.awaitAll("every UE is idle", func(u *nr.UE) bool {
		if u.Connected() {
			g.Release(u)
		}
		return !u.Connected()
	})
	s.ok("up", members[0])
	eventually(t, func() error {
		lists, _ := filepath.Glob(filepath.Join(s.dir, "*", "edge-1.0.?", "tmsis")) // the pattern is well formed
		if len(lists) != 2 || read(t, lists[0]) != read(t, lists[1]) {
			return fmt.Errorf("the members' lists differ: %v", lists)
		}
		return nil
	})
	all := append([]string{"edge-2.0.0", "edge-2.0.1"}, members[:]...) // or the UEs would be rescued from their keeper's copies
	for _, member := range all {
		s.signal(member, syscall.SIGKILL)
		s.forgetMemory(member)
	}
	s.upAgain(all...)
	a.await("the association has ended", func() bool { return g.ended != nil })
	a.connect(g)
	c.awaitAll("every UE is paged, and registers again", func(u *nr.UE) bool { return u.Registrations > 1 })
}

// Bug 4017. A limit on the size of files does to an edge what a full /dev/shm does.
func TestAnEdgeThatHasOutgrownItsSharedMemorySavesItsCountsAsItRestarts(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	must(t, unix.Prlimit(s.pidOf(members[0]), unix.RLIMIT_FSIZE, new(unix.Rlimit), nil))
	a := s.air()
	g := a.tower(1)
	c := a.calls(8, g)
	c.talk()
	s.shows("/dev/shm is full")
	s.ok("restart", "edge-1")
	c.awaitExactBills()
	a.await("the association is shut down in order", func() bool { return errors.Is(g.ended, io.EOF) })
}
