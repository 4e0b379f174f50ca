package tunnel

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

// overbilled stops the phone, unless it is ending by itself, and returns by how much its downlink's bill exceeds what its interface took.
func (n *network) overbilled(signal syscall.Signal) int64 {
	n.t.Helper()
	if signal != 0 {
		n.phone.signal(signal)
	}
	n.phone.finish()
	if said := n.phone.output(); !strings.Contains(said, "detached") || strings.Contains(said, "not saved") {
		n.t.Fatalf("it has not saved its counts and detached: %v", n.phone)
	}
	received := numbers(n.t, `and received (\d+)`, n.phone.output())[0]
	var down int64
	eventually(n.t, func() bool { _, down = n.bill(); return down >= received },
		func() string { return fmt.Sprintf("the interface took %d bytes, and %d are billed", received, down) })
	return down - received
}

// Bug 358. The phone is paused, so that the packets are waiting when it next looks.
func TestAPhoneThatEndsWithoutItsInterfacePaysOnlyForWhatThatTook(t *testing.T) {
	for name, c := range map[string]struct {
		command []string
		stop    syscall.Signal
	}{
		"down":    {[]string{"ip", "link", "set", "baton0", "down"}, syscall.SIGTERM},
		"deleted": {[]string{"ip", "link", "delete", "baton0"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t).connect()
			n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
			n.phone.signal(syscall.SIGSTOP)
			sender := n.internet.udp(0, false)
			for number := range 20 {
				sendNumbered(t, sender, n.address, 9, number, 1000)
			}
			n.handset.run(c.command...)
			if n.phone.signal(syscall.SIGCONT); c.stop != 0 {
				n.phone.says("carries nothing", 1)
			}
			if over := n.overbilled(c.stop); over != 0 || n.phone.finish() != (c.stop != 0) {
				t.Errorf("%d bytes too many are billed, and it ends with %v", over, n.phone.err)
			}
		})
	}
}

// Bug 358.
func TestAPhoneWhoseInterfaceIsDeletedInAFloodPaysOnlyForWhatThatTook(t *testing.T) {
	n := newNetwork(t, "iperf3").connect()
	n.iperf("5201", "--reverse", "--time", "60", "--interval", "0.2").says("Kbits/sec", 1)
	n.handset.run("ip", "link", "delete", "baton0")
	if over := n.overbilled(0); over != 0 {
		t.Errorf("%d bytes too many are billed", over)
	}
}

// Bug 358.
func TestAGatewayWhoseInterfaceIsDeletedSavesItsCountsBeforeItFails(t *testing.T) {
	n := newNetwork(t).connect()
	n.handset.start("ping", "-i", "0.002", farEnd).says("bytes from", 20)
	n.internet.run("ip", "link", "delete", "baton-gw")
	if n.gateway.finish() || strings.Contains(n.gateway.output(), "not saved") || !strings.Contains(n.gateway.output(), "reading the interface") {
		t.Error(n.gateway)
	}
}
