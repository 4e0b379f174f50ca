package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"baton/internal/base/chunk"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

const (
	dir   = "data/node"
	owner = "tidewater/plane-1.0.2"
)

var key = [32]byte{1}

func open(t testing.TB, fs vfs.FS) (*Store, replica.Saved) {
	t.Helper()
	s, saved, err := Open(fs, dir, key, owner, nil)
	if err != nil {
		t.Fatal(err)
	}
	return s, saved
}

func sameChunk(a, b *chunk.Chunk) bool {
	both, err := chunk.Contents([]*chunk.Chunk{a, b})
	return err == nil && bytes.Equal(both[0], both[1])
}

func closeStore(t testing.TB, s *Store) {
	t.Helper()
	must(t, s.Close())
}

// await returns once the write with this ID is durable, or with the disk's failure.
func await(t testing.TB, s *Store, id uint64) error {
	t.Helper()
	for {
		select {
		case c := <-s.Done():
			if c.Err != nil || c.ID == id {
				return c.Err
			}
		case <-time.After(time.Minute):
			t.Fatalf("write %d neither completed nor failed", id)
		}
	}
}

func mustWrite(t testing.TB, s *Store, writes ...replica.Write) {
	t.Helper()
	for _, w := range writes {
		s.Write(w)
		if err := await(t, s, w.ID); err != nil {
			t.Fatal(err)
		}
	}
}

// script returns writes such as a replica makes: appends, overwrites, compactions and installs.
func script(seed uint64, n, entryBytes int) (writes []replica.Write) {
	random := rand.New(rand.NewPCG(seed, 0))
	state := replica.State{Term: 1}
	data := func(size int) []byte {
		return bytes.Repeat(fmt.Appendf(nil, "secret %d", random.Uint32()), 1+random.IntN(size)/16)
	}
	add := func(w replica.Write) {
		w.ID = uint64(len(writes) + 1)
		writes = append(writes, w)
	}
	for len(writes) < n {
		var entries []replica.Entry
		switch random.IntN(10) {
		case 0:
			state.Base = replica.Position{Index: state.Base.Index + 1 + random.Uint64N(state.Last-state.Base.Index+2), Term: state.Term}
			state.Last = max(state.Last, state.Base.Index)
			add(replica.Write{Snapshot: &replica.Snapshot{Position: state.Base, Chunks: chunk.List(data(50), nil, data(3*blockBytes))}})
		case 1:
			state.Term, state.Vote = state.Term+1, random.Uint64N(4)
			state.Refilling = state.Vote == 0
			state.Last -= random.Uint64N(state.Last - state.Base.Index + 1)
			fallthrough
		default:
			for range 1 + random.IntN(3) {
				state.Last++
				entries = append(entries, replica.Entry{Position: replica.Position{Index: state.Last, Term: state.Term}, Data: data(entryBytes)})
			}
		}
		add(replica.Write{State: state, Entries: entries})
	}
	return writes
}

// holdsPrefix reports whether saved is the result of the first least writes, or of more.
func holdsPrefix(saved replica.Saved, writes []replica.Write, least int) bool {
	var model memdisk.Disk
	for i := 0; ; i++ {
		if i >= least {
			want := model.Saved()
			if want.State == saved.State && slices.EqualFunc(want.Chunks, saved.Chunks, sameChunk) &&
				slices.EqualFunc(want.Entries, saved.Entries, func(a, b replica.Entry) bool { return reflect.DeepEqual(a, b) }) {
				return true
			}
		}
		if i == len(writes) {
			return false
		}
		model.Write(writes[i])
		model.Sync()
	}
}

// play queues log writes a few at a time, and records how many are acknowledged.
func play(t *testing.T, s *Store, writes []replica.Write, acknowledged *atomic.Int64) error {
	for i, w := range writes {
		s.Write(w)
		if w.Snapshot != nil || i%3 == 0 || i+1 == len(writes) || writes[i+1].Snapshot != nil {
			if err := await(t, s, w.ID); err != nil {
				return err
			}
			acknowledged.Store(int64(i + 1))
		}
	}
	return nil
}

func TestPowerCutAtEveryOperation(t *testing.T) {
	// Pebble takes up to half a second to search a torn block for a flipped bit, so the crashed disks are opened in parallel.
	processors := make(chan struct{}, runtime.GOMAXPROCS(0))
	// The big entries make Pebble flush and compact.
	for seed, entryBytes := range []int{100, 100, 100, 300 << 10} {
		var (
			mu           sync.Mutex
			crashes      int
			checks       sync.WaitGroup
			acknowledged atomic.Int64
		)
		writes := script(uint64(seed), 60, entryBytes)
		mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(uint64(seed), 1))
		s, _ := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
				return nil
			}
			crashes++
			crash, least := crashes, int(acknowledged.Load())
			crashed := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			processors <- struct{}{}
			checks.Go(func() {
				defer func() { <-processors }()
				s, saved, err := Open(crashed, dir, key, owner, nil)
				if err != nil || s.Close() != nil || !holdsPrefix(saved, writes, least) {
					t.Errorf("seed %d, crash %d: after %d acknowledged writes the store has %+v: %v", seed, crash, least, saved.State, err)
				}
			})
			return nil
		})))
		must(t, play(t, s, writes, &acknowledged))
		closeStore(t, s)
		checks.Wait()
		if crashes < 20 {
			t.Errorf("only %d crashes", crashes)
		}
	}
}

func TestFailedOperationIsNeverAcknowledged(t *testing.T) {
	writes, failures := script(1, 30, 30<<10), 0
	for failFrom := int64(1); ; failFrom++ {
		var operations, acknowledged atomic.Int64
		mem := vfs.NewCrashableMem()
		s, _, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && operations.Add(1) >= failFrom {
				return errorfs.ErrInjected
			}
			return nil
		})), dir, key, owner, nil)
		if err == nil {
			if err = play(t, s, writes, &acknowledged); err == nil {
				break
			}
			if s.Close() == nil {
				t.Errorf("operation %d: Close hides the failure", failFrom)
			}
		}
		if failures++; !strings.Contains(err.Error(), "storage in "+dir) || !strings.Contains(err.Error(), "injected") {
			t.Errorf("operation %d: unclear error %q", failFrom, err)
		}
		s, saved := open(t, mem.CrashClone(vfs.CrashCloneCfg{}))
		if !holdsPrefix(saved, writes, int(acknowledged.Load())) {
			t.Fatalf("operation %d: an acknowledged write is gone", failFrom)
		}
		closeStore(t, s)
	}
	if failures < 50 {
		t.Errorf("only %d operations failed", failures)
	}
}

func TestSnapshotDoesNotDelayTheLog(t *testing.T) {
	release := make(chan struct{})
	s, _ := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, snapshotPrefix) {
			<-release
		}
		return nil
	})))
	s.Write(replica.Write{ID: 1, Snapshot: &replica.Snapshot{Position: replica.Position{Index: 1, Term: 1}}})
	mustWrite(t, s, replica.Write{ID: 2, State: replica.State{Term: 1}})
	close(release)
	if err := await(t, s, 1); err != nil {
		t.Error(err)
	}
	closeStore(t, s)
}

func TestSlowDriverReadsTheLatestCompletion(t *testing.T) {
	s, _ := open(t, vfs.NewMem())
	for id := range uint64(200) {
		s.Write(replica.Write{ID: id + 1, State: replica.State{Term: id + 1}})
		time.Sleep(100 * time.Microsecond)
	}
	if n := len(s.Done()); n > 1 {
		t.Errorf("%d completions are unread", n)
	}
	must(t, await(t, s, 200))
	closeStore(t, s)
}

// filled returns a closed store with a snapshot and some entries.
func filled(t *testing.T) (vfs.FS, replica.State) {
	fs, writes := vfs.NewMem(), script(2, 40, 100)
	s, _ := open(t, fs)
	mustWrite(t, s, writes...)
	closeStore(t, s)
	state := writes[len(writes)-1].State
	if state.Base.Index == 0 || state.Last == state.Base.Index {
		t.Fatalf("the script ends at %+v", state)
	}
	return fs, state
}

// files returns the content of every file under path.
func files(t *testing.T, fs vfs.FS, path string) map[string][]byte {
	all := map[string][]byte{}
	if info, err := fs.Stat(path); err != nil {
		return all // Pebble has just deleted it
	} else if info.IsDir() {
		names, err := fs.List(path)
		must(t, err)
		for _, name := range names {
			maps.Copy(all, files(t, fs, fs.PathJoin(path, name)))
		}
		return all
	}
	file, err := fs.Open(path)
	must(t, err)
	all[path], err = io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	return all
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNothingIsStoredInTheClear(t *testing.T) {
	fs, _ := filled(t)
	all := files(t, fs, dir)
	for name, content := range all {
		if bytes.Contains(content, []byte("secret")) {
			t.Errorf("%s holds plain text", name)
		}
	}
	if len(all) < 3 {
		t.Errorf("searched only %d files", len(all))
	}
}

func TestDiskLevelsOff(t *testing.T) {
	fs := vfs.NewMem()
	s, _ := open(t, fs)
	var state replica.State
	for id := uint64(1); state.Last < 2000; id += 2 {
		state.Last++
		if state.Last%100 == 0 {
			state.Base.Index = state.Last - 1
			mustWrite(t, s, replica.Write{ID: id, Snapshot: &replica.Snapshot{Position: state.Base, Chunks: chunk.List(make([]byte, 4<<20))}})
		}
		entry := replica.Entry{Position: replica.Position{Index: state.Last}, Data: make([]byte, 100<<10)}
		mustWrite(t, s, replica.Write{ID: id + 1, State: state, Entries: []replica.Entry{entry}})
	}
	closeStore(t, s)
	size := 0
	for _, content := range files(t, fs, dir) {
		size += len(content)
	}
	if size > 90<<20 {
		t.Errorf("%d MiB remain of 275 MiB written", size>>20)
	}
	t.Logf("%d MiB remain", size>>20)
}

func TestOpenRefuses(t *testing.T) {
	edit := func(t *testing.T, fs vfs.FS, change func(db *pebble.DB) error) {
		s, _ := open(t, fs)
		must(t, change(s.db))
		closeStore(t, s)
	}
	snapshot := func(t *testing.T, fs vfs.FS, state replica.State, change func([]byte) []byte) {
		path := (&Store{fs: fs, dir: dir}).snapshotPath(state.Base.Index)
		content := change(files(t, fs, path)[path])
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(content)
		must(t, errors.Join(err, file.Close()))
	}
	for want, c := range map[string]struct {
		key    [32]byte
		owner  string
		damage func(*testing.T, vfs.FS, replica.State)
	}{
		`belongs to "` + owner + `", not to "other"`: {key, "other", nil},
		"another storage key":                        {[32]byte{2}, owner, nil},
		"format version 2": {key, owner, func(t *testing.T, fs vfs.FS, _ replica.State) {
			edit(t, fs, func(db *pebble.DB) error { return db.Set(ownerKey, []byte{2}, pebble.Sync) })
		}},
		"is missing": {key, owner, func(t *testing.T, fs vfs.FS, state replica.State) {
			edit(t, fs, func(db *pebble.DB) error { return db.Delete(entryKey(state.Last), pebble.Sync) })
		}},
		"damaged; if": {key, owner, func(t *testing.T, fs vfs.FS, state replica.State) {
			snapshot(t, fs, state, func(b []byte) []byte { b[len(b)/2]++; return b })
		}},
		"EOF": {key, owner, func(t *testing.T, fs vfs.FS, state replica.State) {
			snapshot(t, fs, state, func(b []byte) []byte { return b[:len(b)-1] })
		}},
	} {
		fs, state := filled(t)
		if c.damage != nil {
			c.damage(t, fs, state)
		}
		if _, _, err := Open(fs, dir, c.key, c.owner, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOneProcessAtATime(t *testing.T) {
	fs, _ := filled(t)
	s, _ := open(t, fs)
	if _, _, err := Open(fs, dir, key, owner, nil); err == nil {
		t.Error("opened a store twice")
	}
	closeStore(t, s)
}

// FuzzRecords feeds the decoders both raw bytes and bytes that are properly sealed.
func FuzzRecords(f *testing.F) {
	f.Add([]byte{formatVersion, 1, 'x', 0})
	f.Add([]byte{1, 2, 3, 4, 5})
	seal, err := NewSealer(key)
	must(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		o := &Opener{keys: [][32]byte{key}}
		_, snapshotErr := new(Store).readSnapshot(bytes.NewReader(data), o, replica.Position{})
		if snapshotErr == nil || checkOwner(data, [][32]byte{key}, owner) == nil || openRecord(o, stateKey, data, new(stateRecord)) == nil {
			t.Error("accepted a record that was never sealed")
		}
		var e entryRecord
		if openRecord(o, stateKey, seal.Seal(nil, stateKey, data), &e) == nil && !bytes.HasSuffix(data, e.Data) {
			t.Error("an entry is not part of its record")
		}
		if openRecord(o, ownerKey, seal.Seal(nil, stateKey, data), new(stateRecord)) == nil {
			t.Error("accepted a record under another key")
		}
	})
}
