package operator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/operator/backup"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
	"baton/internal/usage/charging"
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

// acceptLoss empties the disks of two replicas of ground-1, and has it go on from the log of the third, which must be down.
func (s *site) acceptLoss() {
	lost := []string{"ground-1.0.0", "ground-1.0.1"}
	s.kill(lost...)
	for _, node := range lost {
		must(s.t, os.RemoveAll(deploy.DataDir(s.dir, node)))
	}
	s.run("up", "--wait", "1s", "ground-1.0.2") // it waits for the others
	s.run("up", "--wait", "1s", "--accept-loss", lost[0])
	s.run("up", "--wait", "1s", lost[1])
}

func TestAHomeThatLacksWhatAPlaneActedOnSaysSoAndCanBeRestored(t *testing.T) {
	t.Parallel()
	old := start(t, "--ground", "1", "--planes", "1")
	old.provision(2)
	old.allIsWell()
	old.kill("ground-1.0.2")
	phones := old.phonesOnly(1)
	phones.attach("plane-1")
	old.acceptLoss()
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

// Bug 304. Only the gateway and billing know of the session that is lost.
func TestAHomeThatAcceptsALossIssuesNoNumberAgain(t *testing.T) {
	t.Parallel()
	s, files := start(t, "--ground", "1", "--planes", "0"), t.TempDir()
	s.provision(2)
	s.allIsWell()
	s.kill("ground-1.0.2")
	phones := s.street(2)
	phones.cover(false, "ground-1")
	call := func(i int, talks int) {
		phones.each(func(now mono.Time, p phone.Index, _ *handset) {
			if int(p) == i {
				phones.beam.Attach(now, p)
			}
		})
		phones.setCalling(true)
		phones.await("voice", func(p int, h handset) bool { return p != i || h.up >= int64(talks)*uplinkBytes })
		phones.setCalling(false)
		phones.each(func(now mono.Time, p phone.Index, h *handset) {
			if int(p) == i {
				phones.beam.Detach(now, p)
				h.Address = 0
			}
		})
	}
	billed := func(i int, records func() []charging.Record) (all []charging.Record) {
		eventually(t, func() error {
			var up int64
			all = slices.DeleteFunc(records(), func(r charging.Record) bool { return r.SubscriberIdentifier != "imsi-"+s.imsi(i) })
			for _, r := range all {
				up += r.DataVolumeUplink
			}
			// Frames that were under way at the detach arrive, and are not counted here.
			if arrived := phones.handset(i).up; up < arrived || up > arrived+25*uplinkBytes {
				return fmt.Errorf("subscriber %d is billed %d bytes for %d", i, up, arrived)
			}
			return nil
		})
		return all
	}
	call(0, 100)
	lost := billed(0, func() []charging.Record { return s.exported(files) })
	before := s.subscriber(s.imsi(0))

	s.acceptLoss()
	s.allIsWell()
	call(1, 10)
	s.says(2, "which the home has lost", "billing", "export", files)
	s.ok("billing", "export", files, "--format", "jsonl", "--take-over")
	for _, r := range billed(1, func() []charging.Record { return s.exported(files) }) {
		if r.ChargingSessionIdentifier == lost[0].ChargingSessionIdentifier || r.RecordID == lost[0].RecordID {
			t.Errorf("%+v has a number of %+v", r, lost[0])
		}
	}
	if after := s.subscriber(s.imsi(0)); after.Epoch < before.Epoch || after.SQN < before.SQN {
		t.Errorf("subscriber 0 has gone back from %+v to %+v", before, after)
	}
}

func TestLoadMissesNoRecordThatAHomeMakesAfterALoss(t *testing.T) {
	t.Parallel()
	load := []string{"billing", "load", postgres(t)}
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	s.allIsWell()
	s.kill("ground-1.0.2")
	s.billed("ground-1", 2, 2)
	s.says(0, "Delivered 2", load...)
	s.acceptLoss()
	s.allIsWell()
	s.billed("ground-1", 3, 3)
	s.says(2, "has its records 0 to 1, which the home has lost", load...)
	s.says(0, "Delivered 3", append(load, "--take-over")...)
	s.says(0, "Delivered 0", load...)
	s.awaitUnexported(0)
}

// Bug 269. The home has lost one subscriber's session, and bars another, whose session it knows of.
func TestABarHoldsThoughTheHomeHasLostWhatThePlaneActedOn(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(2)
	s.allIsWell()
	phones := s.street(1)
	phones.attach("plane-1")
	phones.call()
	s.allIsWell()
	s.kill("ground-1.0.2")
	s.newStreet([]int{1}, false).attach("plane-1")
	s.acceptLoss()
	eventually(t, func() error {
		if said, _, _ := s.run("status"); !strings.Contains(said, "plane-1.0 acted on") {
			return errors.New(said)
		}
		return nil
	})
	phones.talk()
	s.ok("subscriber", "bar", s.imsi(0))
	barred := time.Now()
	phones.await("the bar", func(_ int, h handset) bool { return h.upQuiet > 25 && h.downQuiet > 25 })
	if took := time.Since(barred); took > 5*time.Second {
		t.Errorf("the call went on for %v", took)
	}
}

// Bug 357.
func TestABackupSaysWhetherALossCouldGoBackBeforeIt(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	saysSo := func(want bool) {
		eventually(t, func() error {
			contents, err := backup.Write(t.Context(), s.client(), t.TempDir())
			if err == nil && contents.OlderDisks != want {
				err = fmt.Errorf("the backup says %v", contents.OlderDisks)
			}
			return err
		})
	}
	saysSo(false)
	s.kill("ground-1.0.2")
	saysSo(true)
}
