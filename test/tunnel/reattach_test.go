package tunnel

import (
	"strings"
	"testing"
)

func TestAPhoneKeepsTheSessionThatFollowsOneThatEnded(t *testing.T) {
	n := newNetwork(t).connect()
	n.handset.run("ip", "address", "add", "10.9.9.9/32", "dev", "baton0") // so that the kernel keeps its routes
	other := n.core.start(n.baton, "phone", "sims.csv", "--netns", newHost(t, n.dir).name, "--at", "plane-1")
	other.says("attached at plane-1", 1)
	_ = other.cmd.Process.Kill() // it is running
	other.finish()
	n.handset.start("ping", "-I", n.address, "-i", "0.1", farEnd)
	n.phone.says("attached at plane-1", 2)
	n.handset.run("ip", "address", "delete", "10.9.9.9/32", "dev", "baton0")
	n.handset.run("ping", "-c", "25", "-i", "0.1", "-w", "30", farEnd)
	if lost := strings.Count(n.phone.output(), "lost the session"); lost != 1 {
		t.Errorf("it lost %d sessions", lost)
	}
}
