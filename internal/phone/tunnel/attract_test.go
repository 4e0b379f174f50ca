package tunnel_test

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
	gateway := n.core.start(n.baton, "gateway", "--netns", n.internet.name)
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
