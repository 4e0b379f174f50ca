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

// Bug 1448. The phone has a directory of its own, and a revision that neither the backup nor the keys' directory knows of.
func TestAPhoneHearsOfARestoreByRadio(t *testing.T) {
	n := newNetwork(t).up()
	n.operate("backup", "saved")
	n.core.run("sh", "-ec", "mkdir keys pocket; cp -a federation/secrets federation/federation.yaml keys")
	n.operate("add-plane", "plane-3")
	n.operate("bundle", "--phone", "--out", "pocket/federation.yaml")
	n.operate("down")
	n.core.run("mv", "federation", "old")
	n.operate("init", "--from-backup", "saved", "--keys-from", "keys", "--from", "old/federation.yaml", "--stopped-at", "now", "--pool", "10.64.0.0/16")
	n.operate("up")
	n.operate("restore", "saved")
	startPhone := func() {
		n.phone = n.core.start(n.baton, "phone", "sims.csv", "--dir", "pocket", "--netns", n.handset.name, "--at", "plane-1")
		n.phone.says("with address 10.64.", 1)
	}
	heard := func() string {
		text, _ := os.ReadFile(filepath.Join(n.dir, "pocket", "federation.heard.yaml")) // there is none at first
		return string(text)
	}
	startPhone()
	eventually(t, func() bool { return strings.Contains(heard(), "10.64.") }, n.phone.String)
	stop(n.phone)

	startPhone()
	n.operate("add-plane", "plane-4")
	eventually(t, func() bool { return strings.Contains(heard(), "plane-4") }, n.phone.String)
	if fetched := strings.Count(n.phone.output(), "by radio"); fetched != 1 {
		t.Errorf("after its restart the phone fetched %d files for one revision", fetched)
	}

	// Bug 1561: the restore is given up.
	n.operate("down")
	n.core.run("sh", "-ec", "mv federation given-up; mv old federation")
	n.operate("up")
	n.phone.says("with address 100.64.", 1)
	n.operate("add-plane", "plane-5")
	eventually(t, func() bool { return strings.Contains(heard(), "plane-5") && !strings.Contains(heard(), " 10.64.") }, n.phone.String)
}

// Bug 1448. With no authority to inherit, the phone is sure to attach before it has the new file.
func TestAPhoneKeepsASessionThatBeganBeforeItHeardOfTheRestore(t *testing.T) {
	n := newNetwork(t).up()
	giveFile := func() {
		n.core.run("sh", "-ec", `mkdir -p pocket; "$0" bundle --phone --out given; mv given pocket/federation.yaml`, n.baton)
	}
	giveFile()
	n.operate("backup", "saved")
	n.operate("down")
	n.core.run("sh", "-ec", "mv federation old; rm -r old/secrets/authority")
	n.core.start(n.baton, "init", "--from-backup", "saved", "--keys-from", "old", "--stopped-at", "now", "--pool", "10.64.0.0/16").says("baton bundle --phone", 1)
	n.operate("up")
	n.operate("restore", "saved")
	n.phone = n.core.start(n.baton, "phone", "sims.csv", "--dir", "pocket", "--netns", n.handset.name, "--at", "plane-1")
	n.phone.says("with address 10.64.", 1)
	giveFile()
	n.operate("add-plane", "plane-3")
	n.phone.says("it has revision", 1)
	if strings.Contains(n.phone.output(), "the session is over") {
		t.Error("the phone gave up a session of the restored federation")
	}
}
