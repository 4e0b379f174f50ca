package tunnel

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARunningPhoneFollowsANewPlaneAndARestore(t *testing.T) {
	n := newNetwork(t).up().attach("1s")
	n.operate("add-plane", "plane-3")
	n.operate("up")
	eventually(t, func() bool { n.steer("plane-3"); return strings.Contains(n.phone.output(), " plane-3.0 after") }, n.phone.String)

	n.operate("backup", "saved")
	n.operate("down")
	if err := os.Rename(filepath.Join(n.dir, "federation"), filepath.Join(n.dir, "old")); err != nil {
		t.Fatal(err)
	}
	n.operate("init", "--from-backup", "saved", "--keys-from", "old", "--stopped-at", "now", "--pool", "10.64.0.0/16")
	n.operate("up")
	n.operate("restore", "saved")
	n.phone.says("with address 10.64.", 1)
	routes := func() string { return n.handset.run("ip", "route") }
	n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd).says("is up", 1)
	eventually(t, func() bool { return n.pings(farEnd) }, func() string { return fmt.Sprint(routes(), n.phone) })
	n.phone.says("restored from a backup", 1)
}
