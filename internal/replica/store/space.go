package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
)

// inspect reads the log without writing, and holds Pebble's lock against another process. Pebble writes as it opens,
// which would delete what is left of a damaged log, and would fail on a full disk. A node that stopped on one has
// usually filled it with a snapshot, so this removes every snapshot but the one that the log starts from.
func (s *Store) inspect(keys [][32]byte, owner string, log *slog.Logger) (err error) {
	names, err := s.fs.List(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	tally, err := s.readTally()
	if err != nil {
		return err
	}
	if tally == 0 && !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, snapshotPrefix) }) {
		return nil
	}
	s.db, err = s.openPebble(log, true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.db.Close()) }()
	if _, err := s.loadCommits(tally); err != nil {
		return err
	}
	record, err := s.get(ownerKey)
	if err != nil {
		return damaged(err)
	}
	if err := checkOwner(record, keys, owner); err != nil {
		return err
	}
	state, err := s.loadState(&Opener{keys: keys})
	if err != nil {
		return damaged(err)
	}
	if err := errors.Join(s.syncLog(), s.clearShelf(names)); err != nil {
		return err
	}
	return s.removeSnapshots(func(index uint64) bool { return index == 0 || index != state.Base.Index })
}

// syncLog makes durable what a killed process wrote and did not sync. Otherwise
// a power cut could bring back a state that names a snapshot which has been removed.
func (s *Store) syncLog() error {
	names, err := s.fs.List(s.logDir())
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		file, err := s.fs.Open(s.fs.PathJoin(s.logDir(), name))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return syncDir(s.fs, s.logDir())
}
