package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/chunk"
)

// The shelf takes chunks out of memory, each to a sealed file that lasts as long as anything refers to the chunk.
// The files are only this process's copies: the log and the snapshots have the same bytes. So none is synced, and a start deletes them.
const (
	shelfPrefix = "shelved-"
	// ResidentChunks stay in memory, the latest to have been given. A ledger whose consumers keep up drops its pages before they are so old.
	ResidentChunks = 128
	// maxShelvedBytes leaves out the chunk that has the tables, which is read once and dropped.
	maxShelvedBytes = 1 << 20
)

type shelf struct {
	mu     sync.Mutex
	given  []weak.Pointer[chunk.Chunk] // and still in memory, oldest first
	unused []string                    // files whose chunks have gone
	ready  chan struct{}

	// These belong to the goroutine that writes.
	key    [32]byte
	seal   *Sealer
	log    *slog.Logger
	files  uint64
	failed bool
}

// Shelve implements replica.Disk.
func (s *Store) Shelve(c *chunk.Chunk) {
	if c.Len() <= maxShelvedBytes {
		s.shelf.change(func() { s.shelf.given = append(s.shelf.given, weak.Make(c)) })
	}
}

func (f *shelf) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
	select {
	case f.ready <- struct{}{}:
	default:
	}
}

// take returns the files to remove, and the oldest chunk if too many are in memory. That is nil if it has gone meanwhile.
func (f *shelf) take() (unused []string, oldest *chunk.Chunk, due bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	unused, f.unused = f.unused, nil
	if len(f.given) > ResidentChunks {
		oldest, f.given, due = f.given[0].Value(), f.given[1:], true
	}
	return unused, oldest, due
}

func (s *Store) runShelf() error {
	for {
		select {
		case <-s.closing:
			return nil
		case <-s.shelf.ready:
			s.tidyShelf()
		}
	}
}

// tidyShelf does all that is due. A chunk that cannot be written stays in memory, which loses nothing.
func (s *Store) tidyShelf() {
	for due := true; due; {
		var unused []string
		var oldest *chunk.Chunk
		var err error
		unused, oldest, due = s.shelf.take()
		for _, name := range unused {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.dir, name)))
		}
		if oldest != nil {
			err = errors.Join(err, s.moveOut(oldest))
		}
		if err != nil && !s.shelf.failed {
			s.shelf.failed = true
			s.shelf.log.Warn("records that wait for billing stay in memory while the disk fails", "error", err)
		}
	}
}

func (s *Store) moveOut(c *chunk.Chunk) error {
	data, err := c.Bytes()
	if err != nil {
		return err
	}
	s.shelf.files++
	name := shelfPrefix + strconv.FormatUint(s.shelf.files, 10)
	path := s.fs.PathJoin(s.dir, name)
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(s.shelf.seal.Seal(nil, []byte(name), data))
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, s.fs.Remove(path))
	}
	c.Move(func() ([]byte, error) {
		data, err := s.readShelved(name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w; a restart makes it again", path, err)
		}
		return data, nil
	})
	runtime.AddCleanup(c, func(f *shelf) { f.change(func() { f.unused = append(f.unused, name) }) }, &s.shelf)
	return nil
}

func (s *Store) readShelved(name string) ([]byte, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, name))
	if err != nil {
		return nil, err
	}
	sealed, err := io.ReadAll(file)
	err = errors.Join(err, file.Close())
	if err != nil {
		return nil, err
	}
	return (&Opener{keys: [][32]byte{s.shelf.key}}).Open(nil, []byte(name), sealed)
}

// clearShelf removes what an earlier process has left, from among the directory's names.
func (s *Store) clearShelf(names []string) error {
	for _, name := range names {
		if strings.HasPrefix(name, shelfPrefix) {
			if err := s.fs.Remove(s.fs.PathJoin(s.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
