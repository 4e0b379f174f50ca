package tunnel

import (
	"strings"
	"testing"
)

// The gateway and the phone have directories of their own, which get nothing after their bundles.
func TestAGatewayAndAPhoneGetEachRevisionByThemselves(t *testing.T) {
	n := newNetwork(t, "tar").up()
	n.core.run("sh", "-ec", `mkdir door pocket; "$0" bundle gateway --out - | tar -x -C door; "$0" bundle --phone --out pocket/federation.yaml`, n.baton)
	startGateway := func() {
		n.gateway = n.core.start(n.baton, "gateway", "--dir", "door", "--netns", n.internet.name, "--address", farEnd)
		n.gateway.says("is up", 1)
	}
	startPhone := func(at string) {
		n.phone = n.core.start(n.baton, "phone", "sims.csv", "--dir", "pocket", "--netns", n.handset.name, "--at", at, "--steer")
		n.phone.says("attached at "+at, 1)
	}
	startGateway()
	startPhone("plane-1")

	n.operate("add-plane", "plane-3")
	n.operate("up")
	n.gateway.says("it goes by revision 1", 1)
	n.phone.says("it has revision 1", 1)
	n.move("plane-3")
	eventually(t, func() bool { return n.pings(farEnd) }, n.phone.String)
	if heard := n.core.run("cat", "pocket/federation.heard.yaml"); strings.Contains(heard, "api:") {
		t.Errorf("the phone has more than the public part:\n%s", heard)
	}

	n.core.run("sh", "-c", `sed '0,/^\( *\)pool:/s//\1more_pools: [{first: 10.45.0.0, size: 256}]\n&/' federation/federation.yaml > next.yaml`)
	n.operate("apply", "next.yaml")
	routes := func() string { return n.internet.run("ip", "route") }
	eventually(t, func() bool { return strings.Contains(routes(), "10.45.0.0/24") }, routes)

	n.gateway.says("it goes by revision 3", 1) // which opens the pool
	stop(n.phone)
	stop(n.gateway)
	startGateway()
	startPhone("plane-3")
	eventually(t, func() bool { return n.pings(farEnd) }, n.phone.String)
	if strings.Contains(n.gateway.output(), "it goes by revision") {
		t.Errorf("the gateway had not kept the revision: %v", n.gateway)
	}
}
