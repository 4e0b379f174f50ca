package backup

import (
	"testing"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/network/gossip"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/signed"
)

// Bug 1448.
func TestTheFirstAuthoritySignsForPhonesAfterEveryRestoreAndForNothingElse(t *testing.T) {
	l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
	dir := l.create(l.file("100.64.0.0/16"))
	ofPhone := l.load(dir)
	for _, pool := range []string{"10.64.0.0/16", "10.65.0.0/16"} {
		b := l.backUp(dir)
		var err error
		dir, err = l.restore(b, dir, pool, 0)
		must(t, err)
		next := l.load(dir)
		if next.Revision <= b.Topology.Revision || !b.ReachesPhones(next) {
			t.Fatalf("revision %d does not reach the phones of revision %d", next.Revision, b.Topology.Revision)
		}
		authority, err := deploy.PhoneAuthority(dir)
		must(t, err)
		node, err := deploy.Credentials(dir, next.NodeName(next.Nodes()[0]))
		must(t, err)
		offer := func(kind signed.Kind, f federation.File) (signed.Document, error) {
			text, err := yamlfile.Encode(f)
			must(t, err)
			d, err := signed.Sign(authority.SignFile, kind, f.Revision, text)
			must(t, err)
			_, err = gossip.NewState(next).With(d, node.VerifyFile)
			return d, err
		}
		public, err := offer(signed.PublicFile, next.Public())
		must(t, err)
		_, err = gossip.OpenPublic(public, ofPhone)
		must(t, err)
		if _, err := offer(signed.File, next.File); err == nil {
			t.Error("a node takes a federation file from a forerunner's authority")
		}
	}
}

func TestASuccessorDoesNotReachThePhonesOfAShardThatHasMovedWhole(t *testing.T) {
	l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
	b := l.backUp(l.create(l.file("100.64.0.0/16")))
	f := b.Topology.Clone()
	here, there := f.Cores[0].Shards[0].Nodes, f.Cores[1].Shards[0].Nodes
	for r := range here {
		here[r].Address, there[r].Address = there[r].Address, here[r].Address
		next, err := federation.New(f)
		must(t, err)
		if got := b.ReachesPhones(next); got != (r+1 < len(here)) {
			t.Errorf("with %d of %d nodes moved: %t", r+1, len(here), got)
		}
	}
}

// Bug 1525. Before level 4 a phone's file had no key, so `baton init` must say that phones need the new one.
func TestPhonesHearOfARestoreIfTheyHaveAKeyToCheckItBy(t *testing.T) {
	for stated, reached := range map[level.Level]bool{0: false, level.V4: true} {
		l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
		f := l.file("100.64.0.0/16")
		f.Level, f.Restore.Backup = stated, "an earlier one" // a new federation that states none gets the newest
		first := l.create(f)
		b := l.backUp(first)
		if stated == 0 {
			b.Topology.AuthorityKey = ""
		}
		second, err := l.restore(b, first, "10.64.0.0/16", 0)
		must(t, err)
		next := l.load(second)
		if got := b.ReachesPhones(next) && next.Revision > b.Topology.Revision; got != reached {
			t.Errorf("with level %d in the file, phones can follow: %t", stated, got)
		}
	}
}
