package tunnel

import (
	"strings"
	"testing"
)

func TestAGatewaySendsNothingToANarrowerRouteOrANextHopWithNoCarrier(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	gateway, edge := n.edge(0)
	edge.run("ip", "link", "add", "data", "up", "type", "veth", "peer", "name", "other-end")
	edge.run("ip", "address", "add", "203.0.113.1/24", "dev", "data")
	n.attach("1s")

	sender := n.handset.udp(0, false)
	eventually(t, func() bool {
		sendNumbered(t, sender, "203.0.113.9", 9, 0, 100)
		return numbers(t, `baton_dropped_no_route_total\S* (\d+)`, n.core.get(ports[0], "/metrics"))[0] > 0
	}, func() string { return "it takes packets for a link with no carrier" })
	if !n.pings(farEnd) || strings.Contains(gateway.output(), "not ready") {
		t.Errorf("one dead link has taken the node out: %v", gateway)
	}

	edge.run("ip", "route", "replace", "default", "nexthop", "via", "198.51.100.2", "nexthop", "via", "203.0.113.2")
	gateway.says("it is not ready", 1)
	edge.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/data/ignore_routes_with_linkdown")
	gateway.says("it is ready again", 1)
}

func TestAPhoneThatHasRefusedARouteAttachesAgain(t *testing.T) {
	n := newNetwork(t)
	n.routeTo("192.0.2.0/24", "federation/federation.yaml")
	n.up().attach("1s")
	n.handset.run("ip", "route", "add", "198.51.100.0/24", "dev", "lo", "metric", "100")
	n.routeTo("198.51.100.0/24", "wish.yaml")
	n.operate("apply", "wish.yaml")
	n.phone.says("it keeps its routes", 1)

	twin := n.core.start(n.baton, "phone", "sims.csv", "--netns", n.internet.name, "--at", "plane-1")
	twin.says("attached at", 1)
	twin.interrupt()
	n.phone.says("attached at", 2)
	routes := func() string { return n.handset.run("ip", "route") + n.phone.String() }
	eventually(t, func() bool { return strings.Contains(routes(), "192.0.2.0/24 dev baton0") }, routes)
}

func TestAGatewayThatCannotForwardIsNotReady(t *testing.T) {
	n := newNetwork(t)
	n.addGatewayNode("127.0.0.1")
	n.up()
	gateway, edge := n.edge(0)

	edge.run("sh", "-c", "echo 0 > /proc/sys/net/ipv4/ip_forward")
	gateway.says("it is not ready", 1)
	edge.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
	gateway.says("it is ready again", 1)

	edge.run("ip", "route", "add", "default", "via", "198.51.100.2", "table", "10")
	edge.run("ip", "rule", "add", "from", "198.51.100.1", "table", "10")
	edge.run("ip", "route", "delete", "default")
	gateway.says("it is not ready", 2)
	edge.run("nft", "table ip test { chain in { type filter hook prerouting priority mangle; meta mark set 7; }; }")
	for i, selector := range []string{"iif baton-gw", "fwmark 7", "from 100.64.0.128/25"} {
		edge.run("sh", "-c", "ip rule add "+selector+" table 10")
		gateway.says("it is ready again", 2+i)
		edge.run("sh", "-c", "ip rule delete "+selector+" table 10")
		gateway.says("it is not ready", 3+i)
	}

	edge.run("sh", "-c", "ip route add unreachable default && ip rule add fwmark 7 table 10")
	gateway.says("it is ready again", 5)
	edge.run("sh", "-c", "ip rule delete fwmark 7 table 10")
	gateway.says("it is not ready", 6)
	edge.run("sh", "-c", "ip route add unreachable 1.0.0.0/24 && ip route replace default via 198.51.100.2")
	gateway.says("it is ready again", 6)
}

func TestAGatewayWithOnlyAnAddressTakesNothingForAnother(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	edge := newHost(t, n.dir)
	n.core.start(n.baton, "gateway", "gateway.0.0", "--netns", edge.name, "--address", farEnd).says("is up", 1)
	n.attach("1s")

	sender := n.handset.udp(0, false)
	eventually(t, func() bool {
		sendNumbered(t, sender, "203.0.113.9", 9, 0, 100)
		return numbers(t, `baton_dropped_no_route_total\S* (\d+)`, n.core.get(ports[0], "/metrics"))[0] > 0
	}, func() string { return "it takes packets that it cannot route" })
	if !n.pings(farEnd) {
		t.Error("its own address does not answer")
	}
}

// Bug 363.
func TestAGatewayIsNotReadyBehindTwoDeadHalvesOfADefaultRoute(t *testing.T) {
	n := newNetwork(t)
	n.up()
	gateway, edge := n.edge(0)
	edge.run("sh", "-c", "ip link add data up type veth peer name other-end && ip link set other-end up && ip route add 0.0.0.0/1 dev data && ip route add 128.0.0.0/1 dev data")
	edge.run("ip", "link", "set", "other-end", "down")
	gateway.says("it is not ready", 1)
	edge.run("ip", "link", "set", "other-end", "up")
	gateway.says("it is ready again", 1)
}
