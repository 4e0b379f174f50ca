package tunnel_test

import (
	"fmt"
	"testing"
)

// Bug 338.
func TestAGatewayPassesAndBillsOnlyWhatItsFirewallTranslatesOutOfABlackhole(t *testing.T) {
	const translated, onePort, toADeadLink, size = "10.5.0.1", "10.5.0.2", "10.5.0.3", 1000
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	n.internet.run("nft", "table ip test { chain in { type filter hook prerouting priority 0; ip saddr 100.64.0.0/10 counter; }; }")
	gateway, edge := n.edge(0)
	edge.run("ip", "route", "delete", "default")
	gateway.says("it is not ready", 1)
	edge.run("sh", "-c", "ip link add data up type veth peer name other-end && ip address add 203.0.113.1/24 dev data && ip route add blackhole 10.0.0.0/8")
	edge.run("nft", fmt.Sprintf("table ip test { chain in { type nat hook prerouting priority dstnat; ip daddr %[1]s dnat to %[4]s; "+
		"ip daddr %[2]s udp dport 53 dnat to %[4]s; ip daddr %[3]s dnat to 203.0.113.9; }; }", translated, onePort, toADeadLink, farEnd))
	edge.run("ip", "route", "add", "default", "via", "198.51.100.2")
	gateway.says("it is ready again", 1) // so it has read the other routes too
	n.attach("1s").dropsUnbilled(ports[0], "10.9.9.9")

	arrived := func() int64 {
		return numbers(t, `bytes (\d+)`, n.internet.run("nft", "list", "table", "ip", "test"))[0]
	}
	sender := n.handset.udp(0, false)
	eventually(t, func() bool {
		sendNumbered(t, sender, onePort, 9, 0, size)
		sendNumbered(t, sender, toADeadLink, 9, 0, size)
		sendNumbered(t, sender, onePort, 53, 0, size)
		return arrived() > 3*size
	}, func() string { return "nothing arrives for the translated port" })
	if !n.handset.start("ping", "-c", "30", "-i", "0.1", "-w", "20", translated).finish() {
		t.Error("pings to the translated address go unanswered")
	}
	stop(n.phone)
	var up int64
	eventually(t, func() bool { up, _ = n.bill(); return up == arrived() }, func() string { return fmt.Sprintf("%d bytes arrived, and %d are billed", arrived(), up) })
}
