package operator

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/shm"
	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

// startWithEdges starts a federation in which each of two planes has an edge, with one gNB. Its N2 is in UDP, which needs no root.
func startWithEdges(s *site) *site { return startWithEdgesOf(s, 1, 1) }

// startWithEdgesOf gives each shard that many replicas, and the first edge that many gNBs.
func startWithEdgesOf(s *site, replicas, gnbs int, flags ...string) *site {
	s.initWithEdges(replicas, gnbs, flags...)
	s.up()
	return s
}

func (s *site) initWithEdges(replicas, gnbs int, flags ...string) {
	port := freePorts(s.t)
	own := func(last int) string { return fmt.Sprintf("127.%d.%d.%d", port>>8, port&255, last) } // GTP-U's port is fixed
	s.ok(append([]string{"init", "--port", strconv.Itoa(port), "--ground", "1", "--planes", "2", "--replicas", strconv.Itoa(replicas), "--no-orbit",
		"--edge", own(1) + "," + own(2), "--gnb", own(11) + "," + own(12)}, flags...)...)
	t := s.topology()
	for _, id := range t.Edges() {
		t.EdgeOf(id).SCTPOverUDP = 9899
	}
	for first := t.EdgeOf(t.Edges()[0]); len(first.GNBs) < gnbs; {
		id := 20 + len(first.GNBs)
		first.GNBs = append(first.GNBs, federation.GNB{ID: uint32(id), Address: netip.MustParseAddr(own(id))})
	}
	must(s.t, t.Save(filepath.Join(s.dir, federation.FileName)))
	s.t.Cleanup(func() { s.removeMemory("*") }) // of edges that were stopped with UEs
}

// forgetMemory takes away the shared memory of an edge's node, as the death of its machine would.
func (s *site) forgetMemory(node string) {
	id, err := s.topology().NodeNamed(node)
	must(s.t, err)
	if s.removeMemory(fmt.Sprintf("%v.*", id)) == 0 {
		s.t.Fatalf("%s has no shared memory", node)
	}
}

func (s *site) removeMemory(names string) (files int) {
	credentials, err := deploy.Credentials(s.dir, "gateway.0.0")
	must(s.t, err)
	pattern, err := shm.Path(filepath.Join(s.dir, federation.FileName), credentials.Authority.RawSubjectPublicKeyInfo, names)
	must(s.t, err)
	left, _ := filepath.Glob(pattern)
	for _, path := range left {
		must(s.t, os.Remove(path))
	}
	return len(left)
}

// air is standard gNBs and UEs on real sockets. They may be touched only through loop.
type air struct {
	site    *site
	loop    *nr.Loop
	network *nr.Network
}

func (s *site) air() *air {
	t, a := s.topology(), &air{site: s, loop: nr.NewLoop()}
	a.network = &nr.Network{
		MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey, Clock: a.loop, Rand: rand.Reader,
		Fault: func(err error) { s.t.Error(err) }, Radio: time.Millisecond, Retune: 10 * time.Millisecond,
	}
	s.t.Cleanup(func() { a.loop.Do(a.loop.Stop) })
	return a
}

// await waits until a condition, which runs on the loop, holds.
func (a *air) await(what string, holds func() bool) {
	a.site.t.Helper()
	eventually(a.site.t, func() (err error) {
		a.loop.Do(func() {
			if !holds() {
				err = fmt.Errorf("waiting until %s", what)
			}
		})
		return err
	})
}

func (a *air) ue(subscriber int) *nr.UE {
	t := a.site.topology()
	sim, err := model.NamedSIM{IMSI: imsiOf(t, subscriber), SIM: model.SIM{K: simK, OPc: simOPc}}.Parse(t)
	must(a.site.t, err)
	return a.network.NewUE(sim.IMSI, aka.Keys{K: sim.K, OPc: sim.OPc})
}

// tower is a gNB and its sockets.
type tower struct {
	*nr.GNB
	n2    sctp.Association
	n3    *net.UDPConn
	marks [64]int // how many datagrams it has had with each DSCP
	ended error   // why its association has
}

func dialEdge(settings *federation.EdgeConfig, from netip.Addr) (sctp.Association, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	return sctp.Dial(ctx, from, sctp.Address{AddrPort: settings.N2, UDPPort: settings.SCTPOverUDP})
}

// tower connects the listed gNB with that id, and waits for its NG Setup.
func (a *air) tower(id uint32) *tower {
	t, g := a.site.topology(), &tower{}
	settings := t.EdgeOf(t.EdgeOfGNB(id))
	listed := settings.GNBs[0]
	var err error
	g.n3, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(listed.Tunnel()))
	must(a.site.t, err)
	a.site.t.Cleanup(func() { _ = g.n3.Close() })
	raw, err := g.n3.SyscallConn()
	must(a.site.t, err)
	must(a.site.t, raw.Control(func(fd uintptr) { must(a.site.t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_RECVTOS, 1)) }))
	g.GNB = a.network.NewGNB(id, listed.Address, towerLink{g})
	go func() {
		for {
			datagram := make([]byte, 2048)
			control := make([]byte, unix.CmsgSpace(1))
			n, _, _, from, err := g.n3.ReadMsgUDPAddrPort(datagram, control)
			if err != nil {
				return
			}
			a.loop.Post(func() {
				g.marks[control[unix.CmsgLen(0)]>>2]++
				g.N3(from.Addr(), datagram[:n])
			})
		}
	}()
	a.connect(g)
	return g
}

// connect gives a gNB a new association, and waits for its NG Setup.
func (a *air) connect(g *tower) {
	t := a.site.topology()
	settings := t.EdgeOf(t.EdgeOfGNB(g.ID))
	n2, err := dialEdge(settings, settings.GNBs[0].Address)
	must(a.site.t, err)
	a.site.t.Cleanup(n2.Abort)
	a.loop.Do(func() {
		g.n2, g.ended, g.Ready = n2, nil, false
		g.SetUp()
	})
	go func() {
		m, err := n2.Read()
		for ; err == nil; m, err = n2.Read() {
			data := m.Data
			a.loop.Post(func() { g.N2(data) })
		}
		a.loop.Post(func() { g.ended = err })
	}()
	a.await("the gNB is set up", func() bool { return g.Ready })
}

// towerLink is a tower as an nr.Link. What cannot be sent is lost, as on a network.
type towerLink struct{ *tower }

func (l towerLink) N2(stream uint16, message []byte) {
	_ = l.n2.Write(sctp.Message{Stream: stream, PPID: 60, Data: message})
}

func (l towerLink) N3(to netip.Addr, datagram []byte) {
	_, _ = l.n3.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(to, federation.GTPPort))
}
