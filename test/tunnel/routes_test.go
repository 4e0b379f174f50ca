package tunnel

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
)

// routeTo saves the federation's file under a name, with one route for its gateway.
func (n *network) routeTo(prefix, name string) {
	t, err := federation.Load(filepath.Join(n.dir, "federation", federation.FileName))
	if err != nil {
		n.t.Fatal(err)
	}
	file := t.Clone()
	file.Cores[len(file.Cores)-1].Routes = []netip.Prefix{netip.MustParsePrefix(prefix)}
	if t, err = federation.New(file); err == nil {
		err = t.Save(filepath.Join(n.dir, name))
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

func TestARunningPhoneAndGatewayFollowAChangeOfRoutes(t *testing.T) {
	const newEnd = "198.51.100.1"
	n := newNetwork(t)
	n.routeTo("192.0.2.0/24", filepath.Join("federation", federation.FileName))
	n.up()
	for _, a := range []string{farEnd, newEnd} {
		n.internet.run("ip", "address", "add", a+"/32", "dev", "lo")
	}
	n.core.start(n.baton, "gateway", "--netns", n.internet.name).says("is up", 1)
	n.attach("1s").handset.run("ping", "-c", "1", "-w", "20", farEnd)

	n.routeTo("198.51.100.0/24", "wish.yaml")
	n.operate("apply", "wish.yaml")
	routes := func() string { return n.handset.run("ip", "route") }
	eventually(t, func() bool {
		return strings.Contains(routes(), "198.51.100.0/24") && !strings.Contains(routes(), "192.0.2.")
	}, routes)
	n.handset.run("ping", "-c", "1", "-w", "20", newEnd)
	n.internet.run("ip", "address", "delete", newEnd+"/32", "dev", "lo")
	status := func() string { p := n.core.start(n.baton, "status"); p.finish(); return p.output() }
	eventually(t, func() bool { return strings.Contains(status(), "does not answer or is not ready") }, status)
}

func TestAPhoneLeavesItsMachinesRouteAloneWhateverItsMetric(t *testing.T) {
	n := newNetwork(t).up()
	n.handset.run("ip", "route", "add", "203.0.113.0/24", "dev", "lo", "metric", "100")
	n.core.start(n.baton, "phone", "sims.csv", "--netns", n.handset.name, "--at", "plane-1", "--route", "203.0.113.0/24").says("routing 203.0.113.0/24 to baton0: this machine has that route", 1)

	// Bug 410.
	n.handset.run("sh", "-c", "ip link add wan up type veth peer name other-end && ip address add 100.90.3.7/10 dev wan && ip route add default via 100.64.0.1")
	for _, routes := range [][]string{nil, {"--route", "192.0.2.0/24"}} {
		n.core.start(append([]string{n.baton, "phone", "sims.csv", "--netns", n.handset.name, "--at", "plane-1"}, routes...)...).says("lies within 100.64.0.0/10", 1)
	}
	n.core.start(n.baton, "gateway", "--netns", n.handset.name).says("would swallow the way to this machine's router 100.64.0.1", 1)
}

func TestAPhonePaysOnlyForWhatItsInterfaceTakes(t *testing.T) {
	n := newNetwork(t).connect()
	n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
	n.handset.run("ip", "link", "set", "baton0", "down")
	sender := n.internet.udp(0, false)
	for number := range 100 {
		sendNumbered(t, sender, n.address, 9, number, 1000)
	}
	n.phone.says("carries nothing", 1)
	n.handset.run("ip", "link", "set", "baton0", "up")
	n.phone.says("has them again", 1)
	n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
	_, received := stop(n.phone)
	var down int64
	compared := func() string { return fmt.Sprintf("the interface took %d bytes, and %d are billed", received, down) }
	if eventually(t, func() bool { _, down = n.bill(); return down >= received }, compared); down != received {
		t.Error(compared())
	}
}

func TestAGatewayIsNotReadyWhileTheKernelPrefersADeadLink(t *testing.T) {
	n := newNetwork(t)
	n.up()
	gateway, edge := n.edge(0)
	edge.run("ip", "link", "add", "spare", "up", "type", "veth", "peer", "name", "other-end")
	edge.run("ip", "link", "set", "other-end", "up")
	edge.run("ip", "route", "add", "default", "dev", "spare", "metric", "200")
	n.internet.run("ip", "link", "set", "edge0", "down")
	gateway.says("it is not ready", 1)
	edge.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/uplink/ignore_routes_with_linkdown")
	gateway.says("it is ready again", 1)
}
