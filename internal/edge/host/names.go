package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/mono"
	"baton/internal/edge/records"
	"baton/internal/model/level"
)

const (
	// namesFile, in the data directory, is the edge's list of its UEs' 5G-TMSIs. It is overwritten in place: a torn list costs some
	// UEs their page, and a damaged entry pages nobody.
	namesFile = "tmsis"
	// A change is written within namesEvery, and outlasts a power cut from about syncNamesEvery after that.
	namesEvery     = 20 * time.Millisecond
	syncNamesEvery = time.Second
	mostNamesBytes = 16 << 20
	// Either member of a pair may be the one to begin afresh, so the mirror is sent the parts of the list that have changed.
	mirrorNamesEvery = 250 * time.Millisecond
	namesPartBytes   = 4 << 10
)

// nameStore writes that file on goroutines of its own, so that no disk holds the loop up.
type nameStore struct {
	lists, spare chan []byte // one buffer goes to and fro
	latest       []byte      // the last process's list, or that buffer
	writeAt      mono.Time
	done         chan struct{}
}

func openNameStore(dir string, log *slog.Logger) (*nameStore, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, namesFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	last, err := io.ReadAll(io.LimitReader(file, mostNamesBytes))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &nameStore{lists: make(chan []byte, 1), spare: make(chan []byte, 1), latest: last, done: make(chan struct{})}
	s.spare <- nil
	var once sync.Once
	go s.write(file, func(err error) {
		if err != nil {
			once.Do(func() { warnOfNames(log, err) })
		}
	})
	return s, nil
}

func warnOfNames(log *slog.Logger, err error) {
	log.Warn("if its machine restarts, it cannot page the UEs that it had", "why", err)
}

func (s *nameStore) write(file *os.File, check func(error)) {
	defer close(s.done)
	unsynced := make(chan struct{}, 1)
	defer close(unsynced)
	go func() {
		check(durable.Sync(filepath.Dir(file.Name())))
		for range unsynced {
			check(file.Sync())
			time.Sleep(syncNamesEvery)
		}
		check(file.Close())
	}()
	for list := range s.lists {
		_, err := file.WriteAt(list, 0)
		check(errors.Join(err, file.Truncate(int64(len(list)))))
		s.spare <- list
		if len(unsynced) == 0 {
			unsynced <- struct{}{}
		}
	}
}

// close waits a moment for the last list to be written.
func (s *nameStore) close() {
	close(s.lists)
	select {
	case <-s.done:
	case <-time.After(namesEvery):
	}
}

// recall returns a copy of the latest list. It takes a nil store.
func (s *nameStore) recall() []byte {
	if s == nil {
		return nil
	}
	return slices.Clone(s.latest)
}

func (s *nameStore) isBusy() bool { return len(s.spare) == 0 }

// keep writes a list, unless the store isBusy.
func (s *nameStore) keep(appendList func([]byte) []byte) {
	s.latest = appendList((<-s.spare)[:0])
	s.lists <- s.latest
}

// keepNames ends a turn.
func (l *loop) keepNames(now mono.Time) {
	switch s := l.names; {
	case s == nil || !l.edge.NamesChanged():
	case now < s.writeAt || s.isBusy():
		l.dueAt = min(l.dueAt, now.Add(namesEvery))
	default:
		s.keep(l.edge.AppendNames)
		s.writeAt, l.namesMirrored = now.Add(namesEvery), false
	}
	switch {
	case l.namesMirrored || l.names == nil || l.gate == nil || !l.topology.AtLevel(level.V7):
	case now < l.mirrorNamesAt:
		l.dueAt = min(l.dueAt, l.mirrorNamesAt)
	default:
		putNames(l.records, l.names.latest)
		l.namesMirrored, l.mirrorNamesAt, l.dueAt = true, now.Add(mirrorNamesEvery), now
	}
}

// putNames puts a list's parts from id 1 on. Id 0 has its checksum, since a mirror that is being copied to has only some.
func putNames(store *records.Store, list []byte) {
	id := uint64(1)
	for part := range slices.Chunk(list, namesPartBytes) {
		if !bytes.Equal(store.Get(records.Names, id), part) {
			store.Put(records.Names, id, part)
		}
		id++
	}
	for ; store.Get(records.Names, id) != nil; id++ {
		store.Delete(records.Names, id)
	}
	store.Put(records.Names, 0, checksumOf(list))
}

func checksumOf(list []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(list))
}

// follow writes the list in a mirror's records, if that is new and whole. It takes a nil store.
func (s *nameStore) follow(store *records.Store) {
	checksum := store.Get(records.Names, 0)
	if s == nil || checksum == nil || s.isBusy() || bytes.Equal(checksum, checksumOf(s.latest)) {
		return
	}
	var list []byte
	for id := uint64(1); store.Get(records.Names, id) != nil; id++ {
		list = append(list, store.Get(records.Names, id)...)
	}
	if bytes.Equal(checksum, checksumOf(list)) {
		s.keep(func([]byte) []byte { return list })
	}
}
