//go:build known

package tunnel

import (
	"errors"
	"fmt"
	"testing"

	"baton/internal/base/known"
)

func TestKnownAGatewayPassesWhatItsFirewallTranslatesOutOfABlackhole(t *testing.T) {
	const translated = "10.5.0.1"
	n := newNetwork(t)
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	_, edge := n.edge(0)
	edge.run("nft", "table ip test { chain in { type nat hook prerouting priority dstnat; ip daddr "+translated+" dnat to "+farEnd+"; }; }")
	n.attach("1s")
	eventually(t, func() bool { return n.pings(translated) }, n.phone.String)

	edge.run("ip", "route", "add", "blackhole", "10.0.0.0/8")
	var wrong error
	if !n.handset.start("ping", "-c", "30", "-i", "0.1", "-w", "6", translated).finish() {
		wrong = errors.New("pings to the translated address go unanswered")
	}
	known.Bug(t, 338, wrong)
}

func TestKnownAPhoneWhoseInterfaceIsDeletedInAFloodPaysOnlyForWhatThatTook(t *testing.T) {
	n := newNetwork(t, "iperf3").connect()
	n.iperf("5201", "--reverse", "--time", "60").says("Kbits/sec", 1)
	n.handset.run("ip", "link", "delete", "baton0")
	var wrong error
	if over := n.overbilled(0); over != 0 {
		wrong = fmt.Errorf("%d bytes too many are billed", over)
	}
	known.Bug(t, 358, wrong)
}
