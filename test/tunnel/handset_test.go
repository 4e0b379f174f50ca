package tunnel

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// within runs f on a thread of the host, which ends with it. The sockets that it opens stay the host's.
func (h *host) within(f func()) <-chan struct{} {
	namespace, err := netns.GetFromName(h.name)
	must(h.t, err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if err := netns.Set(namespace); err != nil || namespace.Close() != nil {
			h.t.Errorf("entering %s: %v", h.name, err)
			return
		}
		f()
	}()
	return done
}

// air is standard gNBs and UEs beside a network's edges. They may be touched only through loop.
type air struct {
	*network
	topology *federation.Topology
	loop     *nr.Loop
	radio    *nr.Network
}

func (n *network) air(t *federation.Topology) *air {
	a := &air{network: n, topology: t, loop: nr.NewLoop()}
	a.radio = &nr.Network{
		MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey, Clock: a.loop, Rand: rand.Reader,
		Fault: func(err error) { n.t.Error(err) }, Radio: time.Millisecond, Retune: 10 * time.Millisecond,
	}
	n.t.Cleanup(func() { a.loop.Do(a.loop.Stop) })
	return a
}

func (a *air) await(what string, holds func() bool) {
	a.t.Helper()
	eventually(a.t, func() (held bool) {
		a.loop.Do(func() { held = holds() })
		return held
	}, func() string { return "waiting until " + what })
}

// tunnels is a gNB's N3.
type tunnels struct{ *net.UDPConn }

func (tunnels) N2(uint16, []byte) {} // Connect takes its place

func (l tunnels) N3(to netip.Addr, datagram []byte) {
	_, _ = l.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(to, federation.GTPPort)) // or it is lost, as on a network
}

// gnb connects the first gNB of an edge.
func (a *air) gnb(edge int) *nr.GNB {
	settings := a.topology.EdgeOf(a.topology.Edges()[edge])
	listed := settings.GNBs[0]
	var n3 *net.UDPConn
	var err error
	<-a.core.within(func() { n3, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(listed.Tunnel())) })
	must(a.t, err)
	context.AfterFunc(a.t.Context(), func() { _ = n3.Close() })
	g := a.radio.NewGNB(listed.ID, listed.Address, tunnels{n3})
	g.Forwards = true
	go func() {
		for {
			datagram := make([]byte, 2048)
			size, from, err := n3.ReadFromUDPAddrPort(datagram)
			if err != nil {
				return
			}
			a.loop.Post(func() { g.N3(from.Addr(), datagram[:size]) })
		}
	}()
	a.core.within(func() {
		g.Connect(a.t.Context(), listed.Address, sctp.Address{AddrPort: settings.N2, UDPPort: settings.SCTPOverUDP}, a.loop.Post)
	})
	a.await("the gNB is set up", func() bool { return g.Ready })
	return g
}

// handset is a standard UE, and a host whose only interface is that UE's IMS session.
type handset struct {
	*host
	ue      *nr.UE
	device  *os.File
	address string
	heard   func(packet []byte) // unless it is nil, it is told of each packet for the host
}

func (a *air) handset(on *host, ue *nr.UE, at *nr.GNB) *handset {
	request, err := unix.NewIfreq("ims")
	must(a.t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	var fd int
	<-on.within(func() {
		if fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
		}
	})
	must(a.t, err)
	device := os.NewFile(uintptr(fd), "ims")
	h := &handset{host: on, ue: ue, device: device}
	context.AfterFunc(a.t.Context(), func() { _ = device.Close() })
	go func() {
		for {
			packet := make([]byte, 2048)
			size, err := device.Read(packet)
			if err != nil {
				return
			}
			if packet[0]>>4 == 4 {
				a.loop.Post(func() { h.ue.SendOn(&h.ue.IMS, packet[:size]) })
			}
		}
	}()
	a.switchOn(h, ue, at)
	return h
}

// switchOn gives a handset a UE, in place of any that has been switched off.
func (a *air) switchOn(h *handset, ue *nr.UE, at *nr.GNB) {
	ue.WantsIMS = true
	ue.OnPacket = func(packet []byte) {
		if h.heard != nil {
			h.heard(packet)
		}
		_, _ = h.device.Write(packet) // or it is lost
	}
	a.loop.Do(func() {
		h.ue = ue
		ue.SwitchOn(at)
	})
	var mtu uint16
	a.await("the UE has an IMS session", func() bool {
		h.address, mtu = ue.IMS.Address.String(), ue.IMS.MTU
		return ue.ServingOn(&ue.IMS)
	})
	h.run("sh", "-ec", fmt.Sprintf("ip address flush dev ims; ip address add %s/32 dev ims; ip link set ims up mtu %d; ip route replace default dev ims", h.address, mtu))
}
