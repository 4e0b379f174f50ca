package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (s *Store) openPebble(log *slog.Logger, readOnly bool) (*pebble.DB, error) {
	options := PebbleOptions(s.fs, log, s.fail)
	options.ReadOnly, options.Cleaner = readOnly, noRecyclingOf(pebble.DeleteCleaner{}.Clean)
	return pebble.Open(s.logDir(), options)
}

// purgeLog has Pebble rewrite the files that still hold the deleted entries up to an index. Those may have erased keys.
func (s *Store) purgeLog(upTo uint64) error {
	return s.db.Compact(context.Background(), entryKey(0), entryKey(upTo+1), false)
}

// noRecycling deletes obsolete files. Pebble keeps no old write-ahead log for a cleaner that archives.
// It does not export the type T.
type noRecycling[T any] struct{ pebble.ArchiveCleaner }

func noRecyclingOf[T any](func(vfs.FS, T, string) error) noRecycling[T] { return noRecycling[T]{} }

// Clean implements pebble.Cleaner.
func (noRecycling[T]) Clean(fs vfs.FS, _ T, path string) error { return fs.Remove(path) }

// PebbleOptions suits a database of sealed values that is seldom read. At its first failure to write it calls fail, and halts.
func PebbleOptions(fs vfs.FS, log *slog.Logger, fail func(error)) *pebble.Options {
	s := halter(fail)
	options := &pebble.Options{
		FS:                          haltingFS{fs, s},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   1 << 20, // the log is read only at start-up
		MemTableSize:                2 << 20,
		MemTableStopWritesThreshold: 8,
		L0CompactionThreshold:       12, // so that most entries are deleted before they are rewritten
		L0StopWritesThreshold:       1000,
		MaxOpenFiles:                100,
		MaxManifestFileSize:         1 << 20,
		Logger:                      pebbleLogger{s, log},
		EventListener:               &pebble.EventListener{BackgroundError: s.haltOn},
	}
	options.Experimental.FileCacheShards = 1
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

func (s *Store) logDir() string { return s.fs.PathJoin(s.dir, "log") }

// halter is told of a database's failure.
type halter func(error)

// haltOn reports an error as that, and then never returns.
//
// Pebble must not see a failed write. It answers one by retrying without end,
// by a Fatalf that may not return, or by a panic that unlocks an unlocked mutex
// and so cannot be recovered. Halted, it leaves the disk as a crash would.
func (fail halter) haltOn(err error) {
	if err != nil {
		fail(err)
		select {}
	}
}

// haltingFS halts the caller at the first failure to create, write or sync a file.
type haltingFS struct {
	vfs.FS
	store halter
}

func (fs haltingFS) wrap(file vfs.File, err error) (vfs.File, error) {
	fs.store.haltOn(err)
	return haltingFile{file, fs.store}, nil
}

// Create implements vfs.FS. Pebble syncs its directory only after it has
// created both a manifest and the marker that names it, and cannot open if a
// power cut keeps just the marker. So a manifest's name is synced here.
func (fs haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		err = syncDir(fs.FS, fs.PathDir(name))
	}
	return fs.wrap(file, err)
}

// ReuseForWrite implements vfs.FS.
func (fs haltingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrap(fs.FS.ReuseForWrite(old, name, category))
}

// OpenDir implements vfs.FS.
func (fs haltingFS) OpenDir(name string) (vfs.File, error) { return fs.wrap(fs.FS.OpenDir(name)) }

type haltingFile struct {
	vfs.File
	store halter
}

func (f haltingFile) check(err error) error {
	f.store.haltOn(err)
	return nil
}

// Write implements vfs.File.
func (f haltingFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.check(err)
}

// SyncTo implements vfs.File.
func (f haltingFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.check(err)
}

// Sync implements vfs.File.
func (f haltingFile) Sync() error { return f.check(f.File.Sync()) }

// SyncData implements vfs.File.
func (f haltingFile) SyncData() error { return f.check(f.File.SyncData()) }

// Close implements vfs.File.
func (f haltingFile) Close() error { return f.check(f.File.Close()) }

func syncDir(fs vfs.FS, name string) error {
	dir, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// pebbleLogger passes on Pebble's errors, and drops its chatter.
type pebbleLogger struct {
	store halter
	log   *slog.Logger
}

// Infof implements pebble.Logger.
func (pebbleLogger) Infof(string, ...any) {}

// Errorf implements pebble.Logger.
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("storage error", "error", fmt.Sprintf(format, args...))
}

// Fatalf implements pebble.Logger.
func (l pebbleLogger) Fatalf(format string, args ...any) { l.store.haltOn(fmt.Errorf(format, args...)) }
