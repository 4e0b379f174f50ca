package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes damage in its newest file for a write that a crash cut short, and drops all that follows. So the commits
// are numbered, and the *tally*, a file of its own, has the number of the last that was reported as durable. It needs no
// sync: whatever a power cut leaves of it is no higher than the truth.

// commitsKey has the number of the last commit. Stores of earlier releases have neither this nor a tally.
var commitsKey = []byte("t")

const tallyBytes = 8 + crc32.Size

func (s *Store) tallyPath() string { return s.fs.PathJoin(s.logDir(), "TALLY") }

func encodeTally(commits uint64) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, tallyBytes), commits)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// decodeTally returns zero for one that is cut short or damaged.
func decodeTally(b []byte) uint64 {
	if len(b) != tallyBytes || binary.BigEndian.Uint32(b[8:]) != crc32.ChecksumIEEE(b[:8]) {
		return 0
	}
	return binary.BigEndian.Uint64(b)
}

func (s *Store) readTally() (uint64, error) {
	file, err := s.fs.Open(s.tallyPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	b, err := io.ReadAll(io.LimitReader(file, tallyBytes))
	return decodeTally(b), errors.Join(err, file.Close())
}

// loadCommits returns the number of the last commit in the log, and fails if that is below the tally.
func (s *Store) loadCommits(tally uint64) (uint64, error) {
	value, err := s.get(commitsKey)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return 0, err
	}
	commits := decodeTally(value)
	if commits < tally {
		return 0, damaged(fmt.Errorf("the log is damaged: it has lost the last %d of its %d writes", tally-commits, tally))
	}
	return commits, nil
}
