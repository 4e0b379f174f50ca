package tunnel

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"baton/internal/model/federation"
)

// dropsUnbilled waits until the gateway with that port refuses what the phone sends to an address.
func (n *network) dropsUnbilled(port uint16, address string) {
	n.t.Helper()
	dropped := func() int64 {
		return numbers(n.t, `baton_dropped_no_route_total\S* (\d+)`, n.core.get(port, "/metrics"))[0]
	}
	sender, before := n.handset.udp(0, false), dropped()
	eventually(n.t, func() bool {
		sendNumbered(n.t, sender, address, 9, 0, 100)
		return dropped() > before
	}, func() string { return "it takes packets for " + address })
}

func TestAGatewayIsGivenNoRouteThatItCannotReach(t *testing.T) {
	n := newNetwork(t)
	n.routeTo("192.0.2.0/24", filepath.Join("federation", federation.FileName))
	n.up()
	edge := newHost(t, n.dir)
	edge.run("sh", "-c", "ip link add data up type veth peer name other-end && ip link set other-end up && ip address add 198.51.100.1/24 dev data")
	edge.run("sh", "-c", "echo 0 > /proc/sys/net/ipv4/ip_forward")
	n.core.start(n.baton, "gateway", "--netns", edge.name, "--address", farEnd).says("is up", 1)
	status := func() string { p := n.core.start(n.baton, "status"); p.finish(); return p.output() }
	eventually(t, func() bool { return regexp.MustCompile(`gateway\.0\.0 .*\bup\b`).MatchString(status()) }, status)

	n.routeTo("198.51.100.0/24", "wish.yaml")
	apply := n.core.start(n.baton, "apply", "wish.yaml")
	if apply.finish() || !strings.Contains(apply.output(), "gateway.0.0 has no way to 198.51.100.0/24") {
		t.Fatalf("without forwarding: %v", apply)
	}
	edge.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
	n.operate("apply", "wish.yaml")
}

func TestAGatewayWithAnOldFileBillsNothingThatItCannotRoute(t *testing.T) {
	n := newNetwork(t)
	n.routeTo(farEnd+"/32", filepath.Join("federation", federation.FileName))
	ports := n.addGatewayNode("127.0.0.1")
	if err := os.CopyFS(filepath.Join(n.dir, "edge"), os.DirFS(filepath.Join(n.dir, "federation"))); err != nil {
		t.Fatal(err)
	}
	n.routeTo("0.0.0.0/0", filepath.Join("federation", federation.FileName))
	n.up()
	n.core.start(n.baton, "gateway", "--dir", "edge", "--netns", n.internet.name, "--address", farEnd).says("is up", 1)
	n.attach("1s").dropsUnbilled(ports[0], "203.0.113.9")
}

func TestAGatewayTakesNothingForARouteThatDiscards(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	gateway, edge := n.edge(0)
	edge.run("sh", "-c", "ip route add blackhole 192.0.0.0/16 && ip route add 192.0.2.0/24 via 198.51.100.2")
	n.attach("1s").dropsUnbilled(ports[0], "192.0.3.9")
	if !n.pings(farEnd) || strings.Contains(gateway.output(), "not ready") {
		t.Errorf("one blackhole has closed more than its own addresses: %v", gateway)
	}

	edge.run("sh", "-c", "ip route add default via 198.51.100.2 table 100 && ip rule add iif baton-gw table 100")
	for i, guard := range []string{"blackhole", "prohibit"} {
		edge.run("ip", "route", "replace", guard, "default", "metric", "100", "table", "100")
		edge.run("ip", "route", "delete", "default", "via", "198.51.100.2", "table", "100")
		gateway.says("it is not ready", 1+i)
		edge.run("ip", "route", "add", "default", "via", "198.51.100.2", "table", "100")
		gateway.says("it is ready again", 1+i)
		if !n.pings(farEnd) {
			t.Errorf("a %s route that is not in use has closed the way: %v", guard, gateway)
		}
	}
}

func TestAGatewayWithManyRoutesNoticesADeadLinkAndStops(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	gateway, edge := n.edge(0)
	edge.run("sh", "-c", "ip link add data up type veth peer name other-end && ip link set other-end up && ip address add 203.0.113.1/24 dev data")
	var batch []byte
	for i := range 60_000 {
		batch = fmt.Appendf(batch, "route add 20.%d.%d.0/24 via %s\n", i>>8, i&255, []string{"198.51.100.2", "203.0.113.2"}[i%2])
	}
	n.write("routes", string(batch))
	edge.run("ip", "-batch", filepath.Join(n.dir, "routes"))
	n.attach("1s")

	edge.run("ip", "link", "set", "other-end", "down")
	n.dropsUnbilled(ports[0], "20.100.1.9")
	if strings.Contains(gateway.output(), "not ready") {
		t.Errorf("one dead link has taken the node out: %v", gateway)
	}
	n.internet.run("ip", "link", "set", "edge0", "down")
	gateway.says("it is not ready", 1)
	gateway.interrupt()
}

func TestAGatewayStaysReadyWhileOtherAddressesChange(t *testing.T) {
	n := newNetwork(t)
	n.addGatewayNode("127.0.0.1")
	n.up()
	gateway, edge := n.edge(0)
	edge.run("ip", "link", "add", "busy", "type", "veth", "peer", "name", "other-end")
	var batch []byte
	for i := range 2000 {
		batch = fmt.Appendf(batch, "address add 20.0.%d.%d/32 dev busy\n", i>>8, i&255)
	}
	n.write("addresses", string(batch)+strings.Repeat("address add 20.1.0.1/32 dev busy\naddress delete 20.1.0.1/32 dev busy\n", 10_000))
	edge.run("ip", "-batch", filepath.Join(n.dir, "addresses"))
	if strings.Contains(gateway.output(), "not ready") {
		t.Error(gateway)
	}
}

func TestAGatewayJudgesWhatARuleSinglesOutApart(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	gateway, edge := n.edge(0)
	edge.run("sh", "-c", "ip route add default via 198.51.100.2 table 100 && ip rule add to 192.0.2.0/24 table 100 && ip route add blackhole 192.0.0.0/16")
	edge.run("ip", "rule", "add", "iif", "baton-gw", "to", "1.0.0.0/24", "prohibit")
	n.attach("1s").dropsUnbilled(ports[0], "1.0.0.9")
	if !n.pings(farEnd) || strings.Contains(gateway.output(), "not ready") {
		t.Errorf("a closed prefix has closed more: %v", gateway)
	}
}

// Bugs 338, 381 and 402. The kernel's answers to probes are not billed either.
func TestAGatewayBillsWhatArrivesBesideATranslationWithNoState(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	n.internet.run("nft", "table ip test { counter in {}; chain in { type filter hook prerouting priority 0; ip saddr 100.64.0.0/10 counter name in drop; }; }")
	gateway, edge := n.edge(0)
	edge.run("sh", "-c", "ip route add blackhole 10.0.0.0/8 && ip route add unreachable 203.0.113.0/24")
	edge.run("nft", "table ip test { chain in { type filter hook prerouting priority raw; ip daddr 10.5.0.1 ip daddr set "+farEnd+"; }; }")
	n.attach("1s").dropsUnbilled(ports[0], "203.0.113.9")
	sender := n.handset.udp(0, false)
	var billed, down, arrived int64
	eventually(t, func() bool {
		for _, to := range []string{"10.5.0.1", "10.5.0.2", "198.51.100.1"} {
			sendNumbered(t, sender, to, 9, 0, 100)
		}
		_, arrived = n.internet.counter("in")
		return arrived > 1000
	}, gateway.String)
	gateway.says("are closed, unless a route or --reach names them", 1)
	stop(n.phone)
	eventually(t, func() bool {
		billed, down = n.bill()
		_, arrived = n.internet.counter("in")
		return billed == arrived && down == 0
	}, func() string {
		return fmt.Sprintf("%d bytes arrived, and %d up and %d down are billed", arrived, billed, down)
	})
}
