package backup

import (
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

// lineage makes federations that share their home keys.
type lineage struct {
	t    *testing.T
	keys deploy.HomeKeys
	now  time.Time

	poolUnused bool
}

func (l *lineage) file(pool string) federation.File {
	layout := deploy.DefaultLayout()
	layout.Pool = netip.MustParsePrefix(pool)
	f, err := layout.File()
	must(l.t, err)
	return f
}

func (l *lineage) create(f federation.File) (dir string) {
	dir = l.t.TempDir()
	_, err := deploy.CreateWithKeys(dir, f, l.keys)
	must(l.t, err)
	return dir
}

func (l *lineage) load(dir string) *federation.Topology {
	t, err := deploy.Load(dir)
	must(l.t, err)
	return t
}

func (l *lineage) backUp(dir string) Backup {
	return Backup{Manifest: Manifest{Format: format, ID: dir, Began: l.now}, Topology: l.load(dir)}
}

// restore does what `baton init --from-backup` does, a minute after the last.
func (l *lineage) restore(b Backup, keysDir, pool string, stoppedAgo time.Duration) (dir string, err error) {
	l.now = l.now.Add(time.Minute)
	must(l.t, b.Recall(keysDir, l.poolUnused))
	f := l.file(pool)
	if err := b.Successor(&f, l.keys.Home, l.now.Add(-stoppedAgo), l.now); err != nil {
		return "", err
	}
	dir, keys := l.t.TempDir(), l.keys
	must(l.t, keys.InheritPhones(keysDir))
	_, err = deploy.CreateWithKeys(dir, f, keys)
	must(l.t, err)
	return dir, NoteSuccessor(keysDir, l.load(dir))
}

func TestNoRestoreTakesAnAddressOfAnyForerunner(t *testing.T) {
	const firstPool, secondPool, thirdPool = "100.64.0.0/16", "10.64.0.0/16", "10.65.0.0/16"
	l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
	first := l.create(l.file(firstPool))
	ofFirst := l.backUp(first)
	second, err := l.restore(ofFirst, first, secondPool, 0)
	must(t, err)
	ofSecond := l.backUp(second)
	refused := func(what, why string, b Backup, keysDir, pool string, stoppedAgo time.Duration) {
		t.Helper()
		if _, err := l.restore(b, keysDir, pool, stoppedAgo); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: got %v, want %q", what, err, why)
		}
	}
	refused("again, with the keys of the second", "phones may hold", ofFirst, second, secondPool, 0)
	refused("again, with the keys of the first", "delete that file", ofFirst, first, secondPool, 0)
	refused("the second's backup, with the keys alone", "phones may hold", ofSecond, t.TempDir(), firstPool, 0)
	third, err := l.restore(ofFirst, second, thirdPool, 0)
	must(t, err)
	refused("the third's backup", "phones may hold", l.backUp(third), third, secondPool, 0)
	if was, is := l.load(second).Restore.LostSeconds, l.load(third).Restore.LostSeconds; is < was+uint64(l.load(third).Made().Sub(l.load(second).Made()).Seconds()) {
		t.Errorf("the second's margins cover %d s, and the third's %d s", was, is)
	}

	l.now = l.now.Add(time.Hour)
	refused("again, with the time of the first stop", "before that federation was made", ofFirst, second, secondPool, l.now.Sub(ofFirst.Began)+time.Minute)
	late, err := l.restore(ofFirst, second, secondPool, 50*time.Minute)
	must(t, err)
	if former := l.load(late).FormerPools; len(former) > 0 {
		t.Errorf("pools that are free are still noted: %v", former)
	}
}

func TestARestoreWithOnlyTheKeysTakesNoAddressOfAnEarlierOne(t *testing.T) {
	const firstPool, pool = "100.64.0.0/16", "10.64.0.0/16"
	l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
	first := l.create(l.file(firstPool))
	b := l.backUp(first)
	_, err := l.restore(b, first, pool, 0)
	must(t, err)
	if _, err := l.restore(b, t.TempDir(), pool, 0); err == nil || !strings.Contains(err.Error(), "--pool-never-used") {
		t.Errorf("two restores, a minute apart, with the same addresses: %v", err)
	}
	l.poolUnused = true
	_, err = l.restore(b, t.TempDir(), "10.65.0.0/16", 0)
	must(t, err)
	if _, err := l.restore(b, t.TempDir(), firstPool, 0); err == nil {
		t.Error("the operator's word outweighs the backup's own file")
	}
	l.poolUnused, l.now = false, l.now.Add(time.Hour)
	_, err = l.restore(b, t.TempDir(), pool, 32*time.Minute)
	must(t, err)
}

func TestMarginsRiseWhicheverBackupIsRestoredNext(t *testing.T) {
	l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
	first := l.create(l.file("100.64.0.0/16"))
	b, last := l.backUp(first), first
	for i, again := range []bool{true, false, true, true} {
		from := b
		if !again {
			from = l.backUp(last)
		}
		next, err := l.restore(from, first, fmt.Sprintf("10.%d.0.0/16", i), 0)
		must(t, err)
		if was, is := l.load(last).Restore.LostSeconds, l.load(next).Restore.LostSeconds; is < was+59 {
			t.Errorf("restore %d covers %d s, a minute after one that covered %d s", i, is, was)
		}
		last = next
	}
}

func TestANodeThatMovedAfterTheBackupIsLookedFor(t *testing.T) {
	l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { must(t, listener.Close()) }()
	f := l.file("100.64.0.0/16")
	f.Cores = f.Cores[:1]
	f.Orbit, f.Cores[0].Shards[0].Nodes = nil, f.Cores[0].Shards[0].Nodes[:1]
	f.Cores[0].Shards[0].Nodes[0].API = "127.0.0.1:1"
	dir := l.create(f)
	b, moved := l.backUp(dir), l.load(dir).File
	moved.Cores[0].Shards[0].Nodes[0].API = listener.Addr().String()
	must(t, moved.Save(filepath.Join(dir, federation.FileName)))
	must(t, b.Recall(dir, false))
	if err := b.CheckStopped(t.Context()); err == nil || !strings.Contains(err.Error(), "still listens at "+listener.Addr().String()) {
		t.Errorf("got %v", err)
	}
}

func TestOneDirectoryTakesOneBackup(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "night")
	var claims atomic.Int32
	var all sync.WaitGroup
	for range 16 {
		all.Go(func() {
			if claim(dir) == nil {
				claims.Add(1)
			}
		})
	}
	if all.Wait(); claims.Load() != 1 {
		t.Errorf("%d backups may write there", claims.Load())
	}
}
