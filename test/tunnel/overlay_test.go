package tunnel

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"baton/internal/base/udp"
	"baton/internal/model/session"
)

func TestAnOverlayThatSilentlyDropsLongDatagramsCarriesEverything(t *testing.T) {
	n := newNetwork(t)
	n.core.run("ip", "link", "set", "lo", "gso_max_segs", "1") // so that the rule sees each datagram, and not a run of them
	n.core.run("nft", `table ip overlay { chain path { type filter hook prerouting priority -450; ip protocol udp ip length > 1450 drop; }; }`)
	n.connect()

	many := "imsi,k,opc\n"
	for i := range 500 {
		many += fmt.Sprintf("%s%03d,%s,%[3]s\n", imsi[:len(imsi)-4]+"9", i, strings.Repeat("5a", 16))
	}
	n.write("many.csv", many)
	n.operate("subscriber", "import", "many.csv")

	fullSize := func() {
		n.handset.run("ping", "-M", "do", "-s", fmt.Sprint(session.MTU-icmpOverhead), "-l", "20", "-c", "40", "-i", "0.01", "-w", "5", farEnd)
	}
	fullSize()
	n.cutFeeder("plane-1") // through a relay, a datagram is longer
	fullSize()
}

// Fragments that a router makes of a run can share their identifiers with the next run's.
// The path takes 1,300 bytes, since some kernels believe no report of one below 1,280.
func TestASenderLearnsOfANarrowPathAndDoesItsOwnFragmenting(t *testing.T) {
	n := newNetwork(t)
	near, router, far := n.handset, n.core, n.internet
	for i, end := range []*host{near, far} {
		link, mtu := fmt.Sprint("link", i), fmt.Sprint(1500-200*i)
		router.run("ip", "link", "add", link, "mtu", mtu, "type", "veth", "peer", "name", "way", "mtu", mtu, "netns", end.name)
		router.run("sh", "-c", fmt.Sprintf("ip address add 10.7.%d.1/24 dev %s; ip link set %[2]s up; echo 1 > /proc/sys/net/ipv4/ip_forward", i, link))
		end.run("sh", "-c", fmt.Sprintf("ip address add 10.7.%d.2/24 dev way; ip link set way gso_max_segs 1 up; ip route add default via 10.7.%[1]d.1", i))
	}
	near.run("ping", "-c", "1", "-w", "20", "10.7.1.2")
	router.run("nft", `table ip test { counter long {}; chain in { type filter hook prerouting priority -450; ip length > 1300 counter name long; }; }`)
	var sender *udp.Conn
	near.inside(func() (err error) { sender, err = udp.Listen(netip.MustParseAddrPort("10.7.0.2:9")); return err })
	defer func() { _ = sender.Close() }()
	receiver := far.udp(9, false)
	const runs, each = 20, 4
	for run := range runs {
		for i := 1; i <= each; i++ {
			sender.Send(netip.MustParseAddrPort("10.7.1.2:9"), append([]byte{0, 0, 0, byte(run*each + i)}, make([]byte, 1400)...))
		}
		sender.Flush()
		if arrived := receiveNumbered(receiver, (run+1)*each); len(arrived) < each-1 {
			t.Fatalf("of run %d, only %v arrive", run, arrived)
		}
	}
	if long, _ := router.counter("long"); long > runs {
		t.Errorf("the router was left to fragment %d datagrams of %d", long, runs*each)
	}
}
