package tunnel

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"baton/internal/model/federation"
)

func TestRoutesComeBackWithTheirInterface(t *testing.T) {
	n := newNetwork(t).connect()
	for name, end := range map[string]struct {
		*host
		*process
	}{"baton0": {n.handset, n.phone}, "baton-gw": {n.internet, n.gateway}} {
		end.run("ip", "link", "set", name, "down")
		end.says("carries nothing: it is down", 1)
		end.run("ip", "link", "set", name, "up")
		end.says("has them again", 1)
		end.run("ip", "address", "flush", "dev", name)
		end.says("has them again", 2)
	}
	n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
}

// Each node but the gateway listens on a private address and is reached at a public one. The gateway is known by name.
func TestNodesWorkBehindOneToOneNATAndByName(t *testing.T) {
	n := newNetwork(t)
	path := filepath.Join(n.dir, "federation", federation.FileName)
	topology, err := federation.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	n.core.run("ip", "address", "add", "10.7.0.1/32", "dev", "lo")
	n.core.run("ip", "route", "add", "203.0.113.1/32", "dev", "lo", "src", "10.7.0.1")
	n.core.run("nft", `table ip nat { chain out { type nat hook output priority -100; ip daddr 203.0.113.1 dnat to 10.7.0.1; }; }`)
	for _, id := range topology.Nodes() {
		node := topology.Node(id)
		if topology.Is(id.Core(), federation.Gateway) {
			node.Host = "localhost"
			continue
		}
		node.Address = netip.AddrPortFrom(netip.MustParseAddr("203.0.113.1"), node.Address.Port())
		node.Listen, node.API = netip.MustParseAddr("10.7.0.1"), fmt.Sprint(node.Address)
	}
	if err := topology.Save(path); err != nil {
		t.Fatal(err)
	}
	n.operate("enrol")
	n.connect().move("plane-2")
	n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
}

func TestAnIdlePhoneIsReachedAfterItsMachineChangesAddress(t *testing.T) {
	n := newNetwork(t).connect()
	port := numbers(t, `0\.0\.0\.0:(\d+) .*pid=`+fmt.Sprint(n.phone.cmd.Process.Pid)+`,`, n.core.run("ss", "-Hlnup"))[0]
	n.core.run("nft", fmt.Sprintf(`table ip test { chain old { type filter hook input priority 0; ip daddr 127.0.0.1 udp dport %d drop; }; }`, port))
	n.core.run("ip", "address", "add", "10.7.0.2/32", "dev", "lo")
	n.core.run("ip", "route", "replace", "local", "127.0.0.1", "dev", "lo", "table", "local", "src", "10.7.0.2")
	n.phone.says("now reaches the core from 10.7.0.2", 1)
	n.internet.run("ping", "-c", "1", "-w", "8", n.address) // sooner than a keep-alive
}
