package operator

import (
	"errors"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// replaceShard retires a core's only shard, and appends one of so many nodes.
func (s *site) replaceShard(c *federation.Core, replicas int) {
	var shard federation.Shard
	for range replicas {
		shard.Nodes = append(shard.Nodes, s.newShard().Nodes...)
	}
	c.Shards[0].Retire = true
	c.Shards = append(c.Shards, shard)
}

// applyUntilSwitched kills `baton apply` when the ranges have two anchors, and the new one is in use.
func (s *site) applyUntilSwitched(wish string) {
	apply := s.command("apply", "--wait", "1m", wish)
	must(s.t, apply.Start())
	eventually(s.t, func() error {
		if s.topology().Reanchoring() != federation.Switched {
			return errors.New("no anchor has been switched")
		}
		return nil
	})
	must(s.t, apply.Process.Kill())
	_ = apply.Wait() // it was killed
}

func TestReplicasAndAnchorsChangeInMidCall(t *testing.T) {
	const callers = 20
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1", "--no-orbit")
	s.provision(callers)
	bills := t.TempDir()
	s.exported(bills)
	phones := s.street(callers)
	phones.attach("plane-1")
	phones.call()
	phones.submit(1)

	wish := s.wish(func(f *federation.File) {
		s.replaceShard(&f.Cores[0], 3)
		s.replaceShard(&f.Cores[1], 3)
	})
	s.says(0, "with their calls, from ground-1.0 to ground-1.1", "apply", "--check", wish)
	s.says(2, "ground-1.0 can be retired but not removed", "apply", "--remove", "ground-1.0", wish)
	s.applyUntilSwitched(wish)
	s.says(0, "ground-1.0 serves nobody now", "apply", "--wait", "1m", wish)
	phones.submit(1)
	phones.noCallDropped("a change of replicas")
	if added := s.leaders().Leaders()[session.CoreID(1).Shard(1)]; added.Anchored != callers || added.Subscribers != callers {
		t.Errorf("ground-1.1 has %+v", added)
	}
	s.awaitSubmitted(bills, 2*callers)
}

func TestAGroundCoreIsRetiredAndThenRemoved(t *testing.T) {
	t.Parallel()
	const subscribers = 8
	s := start(t, "--ground", "2", "--planes", "1", "--replicas", "1", "--no-orbit")
	s.provision(subscribers - 1)
	s.ok("subscriber", "add", s.imsi(subscribers-1), "--k", simK, "--opc", simOPc, "--home", "ground-2", "--anchor", "ground-2")
	bills := t.TempDir()
	s.exported(bills)
	phones := s.street(subscribers)
	phones.attach("plane-1")
	phones.submit(1)

	wish := s.wish(func(f *federation.File) { f.Cores[1].Retire = true })
	s.says(2, "ground-2 is on the ground, so it cannot be abandoned", "apply", "--abandon", "ground-2", wish)
	s.applyUntilSwitched(wish)
	midway := s.backUp()
	s.says(0, "until you apply this file with --remove ground-2.", "apply", "--wait", "1m", wish)
	eventually(t, func() error {
		s.exported(bills)
		if _, stderr, code := s.run("apply", "--wait", "5s", "--remove", "ground-2", wish); code != 0 {
			return errors.New(stderr)
		}
		return nil
	})
	s.says(0, "Nothing to change.", "apply", "--remove", "ground-2", wish)
	s.says(0, "Gap: ground-2.0 may lack events", "subscriber", "history", s.imsi(0)) // bug 1062
	s.allIsWell()
	s.says(2, "no core that serves phones", "drain", "ground-2")
	phones.submit(1)
	s.awaitSubmitted(bills, 2*subscribers)
	phones.stop()

	backups := map[string][]string{
		midway:     {"--pool", "10.8.0.0/16"},
		s.backUp(): {"--pool", "10.9.0.0/16"},
		s.backUp(): {"--pool", "10.10.0.0/16", "--from", s.wish(func(f *federation.File) { f.Layout = nil })}, // bug 934
	}
	s.ok("down")
	for backup, flags := range backups {
		next := newSite(t)
		next.ok(append([]string{"init", "--from-backup", backup, "--keys-from", s.dir, "--stopped-at", "now"}, flags...)...)
		next.up()
		next.says(0, "Restored 8 subscribers", "restore", backup)
		restored := next.street(subscribers)
		restored.attach("plane-1")
		restored.stop()
		next.ok("down")
	}
}

func TestAMoveOfAnchorsWaitsForEveryShardAndCanBeCalledOff(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "2", "--planes", "1", "--replicas", "1", "--no-orbit")
	s.ok("down", "plane-1")
	wish := s.wish(func(f *federation.File) { f.Cores[0].AddressesAt = []string{"ground-2"} })
	s.says(2, "without a majority", "apply", "--without-majority", wish)
	s.says(1, "plane-1.0 does not answer", "apply", "--no-start", "--wait", "10s", wish)
	before := s.wish(func(f *federation.File) { f.Cores[0].AddressesAt = nil })
	s.says(1, "Call off the move", "apply", "--no-start", "--wait", "1m", before) // the plane has yet to take the file
	if now := s.topology(); now.Reanchoring() != federation.Anchored || now.Ranges()[0].Anchor().Core() != 1 {
		t.Errorf("the layout is %+v", now.Layout)
	}
}
