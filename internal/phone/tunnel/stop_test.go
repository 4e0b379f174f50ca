package tunnel

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/tun"
)

// Bug 358. The interface goes down after the phone has looked at it, and counted a packet.
func TestAPhoneThatStopsDeliversWhatItsDownedInterfaceHadRefused(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	place := tun.Place{Name: "baton0", Namespace: fmt.Sprintf("baton-test-%d-stop", os.Getpid())}
	if out, err := exec.Command("ip", "netns", "add", place.Namespace).CombinedOutput(); err != nil {
		t.Skipf("cannot make a network namespace, which takes root: %v: %s", err, out)
	}
	defer func() { must(exec.Command("ip", "netns", "delete", place.Namespace).Run()) }()
	d, err := tun.OpenDevice(place, 1, 1)
	if err != nil {
		t.Skipf("this machine has no TUN interfaces: %v", err)
	}
	defer func() { must(d.Close()) }()
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	must(err)
	defer func() { must(socket.Close()) }()
	h := &handset{Phone: Phone{Topology: smallTopology(t, nil), Log: log.New(io.Discard, "", 0)}, device: d, loop: tun.NewLoop(d, socket, tun.ShortGather)}
	h.loop.Filling.WaitsForInterface = true
	h.switchOn()

	up := d.Lanes[0].Takes()
	if must(d.Netlink.LinkSetDown(d.Link)); !up || d.Lanes[0].Takes() {
		t.Errorf("it takes packets: %v while it is up, and %v while it is down", up, d.Lanes[0].Takes())
	}
	ip := append([]byte{0x45}, make([]byte, 99)...)
	h.loop.Deliver(0, 0, ip)
	h.loop.Settle(mono.Now())
	h.stop(t.Context())
	link, err := d.Netlink.LinkByName(place.Name)
	if must(err); link.Attrs().Statistics.RxBytes != uint64(len(ip)) || link.Attrs().Flags&net.FlagUp != 0 {
		t.Errorf("the interface has taken %d of %d bytes, and is left %v", link.Attrs().Statistics.RxBytes, len(ip), link.Attrs().Flags)
	}
}
