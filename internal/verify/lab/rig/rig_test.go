package rig

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestOnlySyncedWritesSurviveAPowerLoss(t *testing.T) {
	rigFile, data := filepath.Join(t.TempDir(), "rig.json"), t.TempDir()
	path := func(name string) string { return filepath.Join(data, name) }
	must(t, os.WriteFile(path("earlier"), []byte("from the last life"), 0o600), os.WriteFile(path("spare"), []byte("stale stale"), 0o600))
	d, err := newDisk(marksDir(rigFile, "n"))
	must(t, err)
	write := func(synced, unsynced string) func(vfs.File, error) {
		return func(f vfs.File, err error) {
			must(t, err)
			if synced != "" {
				_, err = f.Write([]byte(synced))
				must(t, err, f.SyncData())
			}
			_, err = f.Write([]byte(unsynced))
			must(t, err, f.Close())
		}
	}
	write("kept", " lost")(d.Create(path("draft"), vfs.WriteCategoryUnspecified))
	write("", "lost")(d.Create(path("never"), vfs.WriteCategoryUnspecified))
	write("new", " lost")(d.ReuseForWrite(path("spare"), path("reused"), vfs.WriteCategoryUnspecified))
	must(t, d.Rename(path("draft"), path("renamed")))
	expect := func(want map[string]string) {
		for name, text := range want {
			if got, err := os.ReadFile(path(name)); err != nil || string(got) != text {
				t.Errorf("%s holds %q (%v), want %q", name, got, err, text)
			}
		}
	}
	expect(map[string]string{"renamed": "kept lost", "never": "lost"}) // as after SIGKILL
	must(t, LosePower(rigFile, "n", data))
	expect(map[string]string{"renamed": "kept", "never": "", "reused": "new", "earlier": "from the last life"})
}

func TestPebbleKeepsWhatItSyncedAndLosesTheRest(t *testing.T) {
	rigFile, data, crashed := filepath.Join(t.TempDir(), "rig.json"), t.TempDir(), t.TempDir()
	d, err := newDisk(marksDir(rigFile, "n"))
	must(t, err)
	db, err := pebble.Open(data, &pebble.Options{FS: d})
	must(t, err)
	must(t, db.Set([]byte("synced"), nil, pebble.Sync), db.Set([]byte("unsynced"), make([]byte, 1<<17), pebble.NoSync))
	// Closing syncs, so the marks are set aside first, as if the power had gone here.
	must(t, os.CopyFS(crashed, os.DirFS(d.marks)), db.Close(), ForgetWrites(rigFile, "n"), os.CopyFS(d.marks, os.DirFS(crashed)))
	must(t, LosePower(rigFile, "n", data))
	db, err = pebble.Open(data, &pebble.Options{})
	must(t, err)
	_, value, err := db.Get([]byte("synced"))
	must(t, err)
	if _, _, err := db.Get([]byte("unsynced")); !errors.Is(err, pebble.ErrNotFound) {
		t.Errorf("the unsynced key: %v", err)
	}
	must(t, value.Close(), db.Close())
}

func TestARigFollowsItsFile(t *testing.T) {
	rigFile, self := filepath.Join(t.TempDir(), "rig.json"), session.CoreID(1).Shard(0).Node(0)
	topology := &federation.Topology{File: federation.File{Cores: []federation.Core{{
		ID: 1, Name: "ground-1", Kind: federation.Ground,
		Shards: []federation.Shard{{Nodes: []federation.Node{{Address: netip.MustParseAddrPort("127.0.0.1:0")}}}},
	}}}}
	setup := Setup{WatchDisk: true}
	must(t, setup.Save(rigFile))
	r, err := Open(rigFile, topology, self)
	must(t, err)
	f, err := r.FS.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	must(t, err)

	setup.Faults = map[int]history.Fault{
		1: {Kind: history.Skew, Nodes: []session.NodeID{self}, Delay: -2 * time.Hour},
		2: {Kind: history.Skew, Nodes: []session.NodeID{self + 1}, Delay: 5 * time.Hour},
		3: {Kind: "full_disk", Nodes: []session.NodeID{self}},
		4: {Kind: "fail_disk", Nodes: []session.NodeID{self}},
	}
	must(t, setup.Save(rigFile), syscall.Kill(os.Getpid(), Reread))
	for !r.disk.failing.Load() {
		time.Sleep(time.Millisecond)
	}
	if skew := time.Until(r.WallClock()).Round(time.Hour); skew != -2*time.Hour {
		t.Errorf("the wall clock is off by %v", skew)
	}
	if _, err := f.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) || !errors.Is(f.Sync(), syscall.EIO) {
		t.Errorf("a full, failing disk answers %v and %v", err, f.Sync())
	}
	must(t, f.Close())
}

func TestAnUnknownFormatIsRefusedByName(t *testing.T) {
	rigFile := filepath.Join(t.TempDir(), "rig.json")
	must(t, os.WriteFile(rigFile, []byte(`{"Format": 7}`), 0o600))
	if _, err := load(rigFile); err == nil || !strings.Contains(err.Error(), "rig format 7 is unknown") {
		t.Errorf("got %v", err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(`{"Format": 1, "Faults": {"1": {"kind": "degrade", "phones": true}, "2": {"kind": "cut"}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		rigFile := filepath.Join(t.TempDir(), "rig.json")
		must(t, os.WriteFile(rigFile, []byte(text), 0o600))
		if s, err := load(rigFile); err == nil && len(s.rules().Faults) != len(s.Faults) {
			t.Error("the links do not have every fault")
		}
	})
}
