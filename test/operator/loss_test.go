package operator

import (
	"errors"
	"os"
	"strings"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
)

func TestAShardWithMostDisksEmptyWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.allIsWell()
	lost := []string{"ground-1.0.1", "ground-1.0.2"}
	s.kill(lost...)
	for _, node := range lost {
		must(t, os.RemoveAll(deploy.DataDir(s.dir, node)))
	}
	eventually(t, func() error {
		_, said, _ := s.run(append([]string{"up", "--wait", "1s"}, lost...)...)
		if !strings.Contains(said, "most of the shard's disks are empty") {
			return errors.New(said)
		}
		return nil
	})
	s.ok("down", lost[0])
	s.ok("up", "--accept-loss", lost[0])
	s.allIsWell()
	s.subscriber(imsiOf(s.topology(), 0))
}

func TestAHomeThatLacksWhatAPlaneActedOnSaysSoAndCanBeRestored(t *testing.T) {
	t.Parallel()
	old := start(t, "--ground", "1", "--planes", "1")
	old.provision(2)
	old.allIsWell()
	old.kill("ground-1.0.2")
	phones := old.phonesOnly(1)
	phones.attach("plane-1")
	lost := []string{"ground-1.0.0", "ground-1.0.1"}
	old.kill(lost...)
	for _, node := range lost {
		must(t, os.RemoveAll(deploy.DataDir(old.dir, node)))
	}
	old.run("up", "--wait", "1s", "ground-1.0.2") // it waits for the others
	old.run("up", "--wait", "1s", "--accept-loss", lost[0])
	old.run("up", "--wait", "1s", lost[1])
	eventually(t, func() error {
		if said, _, code := old.run("status"); code != 1 || !strings.Contains(said, "plane-1.0 acted on") || !strings.Contains(said, "take a backup now") {
			return errors.New(said)
		}
		return nil
	})
	old.ok("subscriber", "bar", old.imsi(1))
	dir := old.backUp()
	s := old.successor(dir)
	s.ok("restore", dir)
	s.allIsWell()
	phones.each(func(_ mono.Time, _ phone.Index, h *handset) { h.attaches = 0 })
	phones.keepSending()
	phones.await("a new session", func(_ int, h handset) bool { return h.attaches > 0 })
	if !s.subscriber(s.imsi(1)).Barred {
		t.Error("the bar that came after the loss is gone")
	}
}
