package tunnel

import (
	"fmt"
	"strings"
	"testing"
)

func TestAGatewayNodeThatIsCutOffWithdrawsItsRoutes(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	cut := func() {
		n.core.run("nft", fmt.Sprintf(`table ip test { chain in { type filter hook input priority 0; udp sport %[1]d drop; udp dport %[1]d drop; }; }`, ports[0]))
	}
	heal := func() { n.core.run("nft", "delete", "table", "ip", "test") }
	cut()
	gateway := n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--reach", farEnd+"/32")
	requireRoutes := func(want bool, readiness string) {
		t.Helper()
		eventually(t, func() bool {
			return strings.Contains(n.internet.run("ip", "route"), "baton-gw") == want && strings.Contains(n.core.get(ports[0], "/readyz"), readiness)
		}, func() string { return fmt.Sprintf("want routes: %v, and %q: %v", want, readiness, gateway) })
	}
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")

	gateway.says("another release", 1)
	requireRoutes(false, "503")
	if strings.Contains(gateway.output(), "is up") {
		t.Errorf("nobody has heard it, and %v", gateway)
	}
	heal()
	gateway.says("is up", 1)
	requireRoutes(true, "200 OK")
	cut()
	requireRoutes(false, "no ground node answers")
	heal()
	requireRoutes(true, "200 OK")
}

func TestAGatewayThatComesBackBillsNothingThatAReversePathCheckDrops(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter")
	n.internet.run("nft", `table ip test { counter written {}; counter passed {};
		chain before { type filter hook prerouting priority 0; udp dport 9 counter name written; };
		chain after { type filter hook input priority 0; udp dport 9 counter name passed drop; }; }`)
	gateway := n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd)
	gateway.says("is up", 1)
	n.attach("1s")
	sender := n.handset.udp(0, false)
	sendUntil := func(text string, times int) {
		eventually(t, func() bool {
			sendNumbered(t, sender, farEnd, 9, 0, 100)
			return strings.Count(gateway.output(), text) >= times
		}, gateway.String)
	}
	eventually(t, func() bool { return n.pings(farEnd) }, gateway.String)
	for range 4 {
		cuts := strings.Count(gateway.output(), "it carries nothing")
		n.core.run("nft", fmt.Sprintf(`table ip test { chain in { type filter hook input priority 0; udp sport %d drop; }; }`, ports[0]))
		sendUntil("it carries nothing", cuts+1)
		returns := strings.Count(gateway.output(), "it hears every")
		n.core.run("nft", "delete", "table", "ip", "test")
		sendUntil("it hears every", returns+1)
		eventually(t, func() bool { return n.pings(farEnd) }, gateway.String)
	}
	stop(n.phone)
	written, _ := n.internet.counter("written")
	if passed, _ := n.internet.counter("passed"); written == 0 || passed < written {
		t.Errorf("the interface took %d packets, which are billed, and the kernel let %d through", written, passed)
	}
}
