package tunnel

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPhoneThatCarriesEverythingKeepsItsOwnDatagramsOutOfItsTunnel(t *testing.T) {
	const cores = "10.88.0.1"
	n := newNetwork(t)
	if err := os.RemoveAll(filepath.Join(n.dir, "federation")); err != nil {
		t.Fatal(err)
	}
	n.core.run("sh", "-c", "ip link add name uplink up type veth peer name wifi netns "+n.handset.name+" && ip address add 10.1.0.1/24 dev uplink && ip address add "+cores+"/32 dev lo")
	const joinWiFi = "ip link set wifi up && ip route add default via 10.1.0.1"
	n.handset.run("sh", "-c", "ip address add 10.1.0.2/24 dev wifi && "+joinWiFi+" && ip route add "+cores+" via 10.1.0.1")
	n.operate("init", "--ground", "1", "--planes", "1", "--no-orbit", "--host", cores)
	n.up()
	n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd).says("is up", 1)
	n.phone = n.handset.start(n.baton, "phone", "sims.csv", "--at", "plane-1", "--route", "0.0.0.0/1,128.0.0.0/1")
	n.phone.says("attached at", 1)
	routes := func() string { return n.handset.run("ip", "route") }

	n.handset.run("ip", "link", "set", "wifi", "down")
	if n.pings(farEnd) {
		t.Fatal("the far end answers with the link down")
	}
	n.handset.run("sh", "-c", joinWiFi)
	eventually(t, func() bool { return n.pings(farEnd) }, routes)

	n.handset.run("ip", "route", "add", cores, "via", "10.1.0.1") // the machine's own goes in beside the phone's, and replaces it
	eventually(t, func() bool { return strings.Count(routes(), cores) == 1 }, routes)
	n.handset.run("ip", "route", "delete", cores)
	eventually(t, func() bool { return n.pings(farEnd) }, routes)
	n.phone.interrupt()
	if sent := numbers(t, `sent (\d+) bytes`, n.phone.output())[0]; sent > 1<<20 {
		t.Errorf("its datagrams went round in a circle: it sent %d bytes", sent)
	}
	if strings.Contains(routes(), cores) {
		t.Errorf("it has left a route behind: %s", routes())
	}
}
