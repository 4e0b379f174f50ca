package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"baton/internal/base/chunk"
	"baton/internal/replica"
)

const pageBytes = 200 << 10

func page(number int) []byte { return bytes.Repeat(fmt.Appendf(nil, "page%06d", number), pageBytes/10) }

func shelvePages(s *Store, count int) (pages []*chunk.Chunk) {
	for i := range count {
		pages = append(pages, chunk.Of(page(i)))
		s.Shelve(pages[i])
	}
	return pages
}

func checkPages(t *testing.T, pages []*chunk.Chunk) {
	t.Helper()
	for i, c := range pages {
		if data, err := c.Bytes(); err != nil || !bytes.Equal(data, page(i)) {
			t.Fatalf("page %d has changed: %v", i, err)
		}
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// awaitShelved returns the shelf's files once there are so many.
func awaitShelved(t *testing.T, path string, count int) []string {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		runtime.GC()
		files, err := filepath.Glob(filepath.Join(path, shelfPrefix+"*"))
		if must(t, err); len(files) == count {
			return files
		}
		if time.Now().After(giveUp) {
			t.Fatalf("the shelf has %d files, want %d", len(files), count)
		}
	}
}

// Bug 219.
func TestABacklogOfPagesTakesNoMoreMemoryAsItGrowsOrAfterARestart(t *testing.T) {
	const count = 4 * ResidentChunks
	path, before := t.TempDir(), liveBytes()
	checkMemory := func(when string) {
		if grown := liveBytes() - before; grown > 2*ResidentChunks*pageBytes {
			t.Errorf("%s, %d MB of pages take %d MB", when, count*pageBytes>>20, grown>>20)
		}
	}
	s, _, err := Open(vfs.Default, path, key, owner, nil)
	must(t, err)
	pages := shelvePages(s, count)
	awaitShelved(t, path, count-ResidentChunks)
	checkMemory("at first")
	state := replica.State{Term: 1, Base: replica.Position{Index: 1, Term: 1}, Last: 1}
	mustWrite(t, s, replica.Write{ID: 1, Snapshot: &replica.Snapshot{Position: state.Base, Chunks: pages}})
	mustWrite(t, s, replica.Write{ID: 2, State: state})
	closeStore(t, s)

	s, saved, err := Open(vfs.Default, path, key, owner, nil)
	must(t, err)
	defer closeStore(t, s)
	checkMemory("after a restart")
	checkPages(t, saved.Chunks)
	kept := slices.Clone(saved.Chunks[:3])
	clear(saved.Chunks)
	awaitShelved(t, path, len(kept))
	checkPages(t, kept)
}

func TestAShelvedPageIsSealedAndItsDamageIsNamed(t *testing.T) {
	path := t.TempDir()
	s, _, err := Open(vfs.Default, path, key, owner, nil)
	must(t, err)
	defer closeStore(t, s)
	pages := shelvePages(s, ResidentChunks+2)
	first := awaitShelved(t, path, 2)[0]
	sealed, err := os.ReadFile(first)
	if must(t, err); bytes.Contains(sealed, page(0)[:20]) {
		t.Error("its records are in the clear")
	}
	sealed[len(sealed)/2]++
	must(t, os.WriteFile(first, sealed, 0o600))
	if _, err := pages[0].Bytes(); !errors.Is(err, errDamaged) || !strings.Contains(err.Error(), first) {
		t.Errorf("reading it gives %v", err)
	}
	runtime.KeepAlive(pages)
}

func TestAPageThatCannotBeShelvedStaysInMemory(t *testing.T) {
	refused := make(chan struct{}, 2)
	s, _ := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.Contains(op.Path, shelfPrefix) {
			return nil
		}
		refused <- struct{}{}
		return errorfs.ErrInjected
	})))
	pages := shelvePages(s, ResidentChunks+2)
	<-refused
	<-refused
	checkPages(t, pages)
	closeStore(t, s)
}
