package operator

import (
	bin "encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
	"baton/internal/verify/nr"
)

// standardCalls is UEs in calls with the far end behind a street's gateway. Its fields belong to the air's loop.
type standardCalls struct {
	*air
	street    *street
	bills     string // the directory of their exports
	ues       []*nr.UE
	addresses []netip.Addr
	talking   bool
	frames    int              // sent each way, for each UE
	heard     []map[uint32]int // by UE, the copies of each downlink frame
	// unbilledFrames is how many of its downlink frames each UE may get free: one for each takeover by a mirror.
	unbilledFrames int
}

func (a *air) calls(n int, at *tower) *standardCalls {
	a.site.provision(n)
	return a.callsOf(n, a.ue, at)
}

func (a *air) callsOf(n int, newUE func(i int) *nr.UE, at *tower) *standardCalls {
	c := &standardCalls{air: a, street: a.site.street(n), bills: a.site.t.TempDir()}
	for i := range n {
		u, heard := newUE(i), map[uint32]int{}
		u.OnPacket = func(packet []byte) { heard[bin.BigEndian.Uint32(packet[28:])]++ }
		c.ues, c.heard = append(c.ues, u), append(c.heard, heard)
		a.loop.Do(func() { u.SwitchOn(at.GNB) })
	}
	c.awaitAll("every UE has a session", (*nr.UE).Serving)
	a.loop.Do(func() {
		for _, u := range c.ues {
			c.addresses = append(c.addresses, u.Address)
		}
	})
	c.street.each(func(_ mono.Time, p phone.Index, h *handset) { h.Address = session.AddressOf(c.addresses[p]) })
	return c
}

func (c *standardCalls) awaitAll(what string, holds func(*nr.UE) bool) {
	c.site.t.Helper()
	c.await(what, func() bool { return !slices.ContainsFunc(c.ues, func(u *nr.UE) bool { return !holds(u) }) })
}

func (c *standardCalls) speak() {
	if !c.talking {
		return
	}
	c.street.each(func(now mono.Time, p phone.Index, h *handset) {
		c.ues[p].Send(voice(h.Address, farEnd, uplinkBytes))
		down := voice(farEnd, h.Address, downlinkBytes)
		bin.BigEndian.PutUint32(down[28:], uint32(c.frames))
		c.street.gateway.SendPacket(now, down)
	})
	c.frames++
	c.loop.After(frameEvery, c.speak)
}

// talk waits until new frames have got through both ways, for every UE.
func (c *standardCalls) talk() {
	c.site.t.Helper()
	const frames = 5
	var up []int64
	var down []int
	c.loop.Do(func() {
		for i, heard := range c.heard {
			up, down = append(up, c.street.handset(i).up), append(down, len(heard))
		}
		if !c.talking {
			c.talking = true
			c.speak()
		}
	})
	c.await("frames arrive both ways", func() bool {
		for i, heard := range c.heard {
			if c.street.handset(i).up < up[i]+frames*uplinkBytes || len(heard) < down[i]+frames {
				return false
			}
		}
		return true
	})
}

func (c *standardCalls) checkSessionsKept() {
	c.loop.Do(func() {
		for i, u := range c.ues {
			if u.Address != c.addresses[i] || u.Registrations != 1 || u.Sessions != 1 {
				c.site.t.Errorf("%v began on %v, and has %v after %d registrations and %d sessions", u, c.addresses[i], u.Address, u.Registrations, u.Sessions)
			}
		}
	})
}

// awaitExactBills ends the calls. A bill must be what the gateway passed on, and what the UE received, each frame once.
func (c *standardCalls) awaitExactBills() {
	c.loop.Do(func() { c.talking = false })
	eventually(c.site.t, func() (err error) {
		up, down := map[string]int64{}, map[string]int64{}
		for _, r := range c.site.exported(c.bills) {
			up[r.SubscriberIdentifier] += r.DataVolumeUplink
			down[r.SubscriberIdentifier] += r.DataVolumeDownlink
		}
		c.loop.Do(func() {
			for i, u := range c.ues {
				who, passed, received := "imsi-"+u.IMSI.String(), c.street.handset(i).up, int64(0)
				for frame, copies := range c.heard[i] {
					received += downlinkBytes
					if copies > 1 {
						err = fmt.Errorf("%s got frame %d twice", who, frame)
					}
				}
				if up[who] != passed || down[who] > received || down[who] < received-int64(c.unbilledFrames)*downlinkBytes {
					err = fmt.Errorf("%s is billed %d up and %d down, and %d and %d arrived; of %d frames it lacks %v", who, up[who], down[who], passed, received, c.frames, c.missed(i))
				}
			}
		})
		return err
	})
}

// missed lists the downlink frames that a UE lacks, up to the last that it has.
func (c *standardCalls) missed(ue int) (frames []uint32) {
	for frame, left := uint32(0), len(c.heard[ue]); left > 0; frame++ {
		if c.heard[ue][frame] == 0 {
			frames = append(frames, frame)
		} else {
			left--
		}
	}
	return frames
}

// shows waits until `baton status` has a line that matches.
func (s *site) shows(pattern string) {
	s.t.Helper()
	eventually(s.t, func() error {
		if out, _, _ := s.run("status"); !regexp.MustCompile(pattern).MatchString(out) {
			return fmt.Errorf("status lacks %q:\n%s", pattern, out)
		}
		return nil
	})
}

func (s *site) edgeMetrics(edge int) string {
	t := s.topology()
	serving := t.Edges()[edge]
	if s.roleOf(t.NodeName(serving)) == "mirror" {
		serving = t.Partner(serving)
	}
	answer, err := http.Get("http://" + deploy.ProbeAddress(t.Node(serving)) + "/metrics")
	must(s.t, err)
	text, err := io.ReadAll(answer.Body)
	must(s.t, errors.Join(err, answer.Body.Close()))
	return regexp.MustCompile(`\{.*\}`).ReplaceAllString(string(text), "")
}

func TestStandardPhonesChangeCoreInACallAndAreBilledExactly(t *testing.T) {
	t.Parallel()
	const ues, handovers = 8, 5
	s := startWithEdges(newSite(t))
	a := s.air()
	towers := []*tower{a.tower(1), a.tower(2)}
	a.loop.Do(func() { towers[0].Forwards, towers[1].Forwards = true, true })
	c := a.calls(ues, towers[0])
	c.talk()
	s.shows(`edge-1.0.0 +plane-1 +up +1/1 +8 +8 +8 +\d+%\n`)
	a.await("the voice flow is marked on N3, and not all else", func() bool { return towers[0].marks[46] > 0 && towers[0].marks[0] > 0 })

	for n := 1; n <= handovers; n++ {
		from, to := towers[(n+1)%2], towers[n%2]
		c.awaitAll("every UE has moved", func(u *nr.UE) bool {
			if u.Handovers < n && u.Cell() == from.GNB {
				from.HandOver(u, to.GNB, nr.Completes) // it does nothing while one is under way
			}
			return u.Handovers == n && u.Serving()
		})
		c.talk()
	}
	s.shows(`plane-1.0 +1/1 +0 +0 .*\nplane-2.0 +1/1 +0 +8 (?s:.*)edge-1.0.0 +plane-1 +up +1/1 +0 +0 +0 +\d+%\nedge-2.0.0 +plane-2 +up +1/1 +8 +8 +8 +\d+%\n`)
	for _, line := range []string{"baton_edge_handovers_in_total 24", "baton_edge_ues_registered 8", "baton_edge_gnb_up 1", "baton_edge_ready 1"} {
		if !strings.Contains(s.edgeMetrics(1), "\n"+line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
	c.checkSessionsKept()
	s.ok("down", "edge-1", "edge-2") // in mid-call, so an edge must hand in its last counts as it stops
	if log := read(t, filepath.Join(s.dir, "run", "edge-2.0.0.log")); strings.Contains(log, "not saved") {
		t.Error(log)
	}
	c.awaitExactBills()
	a.await("the gNBs hear that their edges have stopped", func() bool {
		return errors.Is(towers[0].ended, io.EOF) && errors.Is(towers[1].ended, io.EOF)
	})
}

func TestAnEdgeThatIsStoppedOrKilledKeepsItsSessions(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	a := s.air()
	g := a.tower(1)
	c := a.calls(4, g)
	c.talk()
	s.ok("restart", "edge-1")
	c.talk()

	// A kill may leave one turn's packets unbilled, so it comes in a pause.
	c.awaitExactBills()
	s.signal("edge-1.0.0", syscall.SIGKILL)
	eventually(t, func() error {
		if out, _, _ := s.run("up", "edge-1"); !strings.Contains(out, "Started 1 ") {
			return errors.New("the edge has yet to die: " + out)
		}
		return nil
	})
	c.talk()
	s.requireUnseen(a, g)
	c.checkSessionsKept()
	c.awaitExactBills()
}

// requireUnseen demands that the first edge's gNB still has its association, and that no UE has had to connect again.
func (s *site) requireUnseen(a *air, g *tower) {
	s.t.Helper()
	s.shows(`edge-1.0.0 +plane-1 +up +1/1 +4 +4 +4 +\d+%\n`)
	var ended error
	a.loop.Do(func() { ended = g.ended })
	if ended != nil || !strings.Contains(s.edgeMetrics(0), "\nbaton_edge_service_requests_total 0\n") {
		s.t.Errorf("a UE has had to connect again, or the association has ended: %v", ended)
	}
}

func TestAnEdgeIsAddedRestartedAndRevoked(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	first := *s.topology().EdgeOf(s.topology().Edges()[0])
	s.says(0, first.N2.Addr().String(), "edge", "settings")
	s.shows(`edge-2.0.0 waits for gNB 2`)

	stranger := first.GNBs[0].Address.Next().Next()
	if _, err := dialEdge(&first, stranger); !errors.Is(err, sctp.ErrAborted) {
		t.Fatalf("a gNB that is not listed got %v", err)
	}
	s.shows("edge-1.0.0: it refused SCTP from " + stranger.String())

	third, own := first, first.N2.Addr().Next().Next()
	third.N2, third.N3 = netip.AddrPortFrom(own, federation.NGAPPort), netip.AddrPortFrom(own, federation.GTPPort)
	third.Core, third.GNBs = "ground-1", []federation.GNB{{ID: 3, Address: stranger}}
	s.says(0, "Add the edge edge-3", "apply", s.wish(func(f *federation.File) {
		last := f.Cores[len(f.Cores)-1].Shards[0].Nodes[0].Address
		f.Cores = append(f.Cores, federation.Core{
			ID: session.CoreID(len(f.Cores) + 1), Name: "edge-3", Kind: federation.Edge, Edge: &third,
			Shards: []federation.Shard{{Nodes: []federation.Node{{Address: netip.AddrPortFrom(last.Addr(), last.Port()+1)}}}},
		})
	}))
	s.says(1, "`baton up edge-3.0.0` starts it", "status")
	s.ok("up", "edge-3")
	a := s.air()
	ground := a.tower(3)
	c := a.calls(1, ground)
	c.talk()

	s.says(0, "edge-1.0.0 is back", "restart", "edge-1")
	s.says(2, "edge-1.0.0 is running", "credentials", "renew", "edge-1") // bug 511
	s.ok("credentials", "revoke", "edge-1")
	s.shows(`edge-1.0.0 +plane-1 +silent`)
	s.says(2, "edge-1.0.0 is revoked", "edge", "edge-1")
	s.ok("credentials", "renew", "edge-1")
	s.ok("up", "edge-1")
	a.tower(1)
	c.talk()
}
