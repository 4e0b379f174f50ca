package host

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/mono"
)

const (
	// namesFile, in the data directory, is the edge's list of its UEs' 5G-TMSIs. It is overwritten in place: a torn list costs some
	// UEs their page, and a damaged entry pages nobody.
	namesFile = "tmsis"
	// A change is written within namesEvery, and outlasts a power cut from about syncNamesEvery after that.
	namesEvery     = 20 * time.Millisecond
	syncNamesEvery = time.Second
	mostNamesBytes = 16 << 20
)

// nameStore writes that file on goroutines of its own, so that no disk holds the loop up.
type nameStore struct {
	lists, spare chan []byte // one buffer goes to and fro
	writeAt      mono.Time
	done         chan struct{}
}

// openNameStore also returns the last process's list.
func openNameStore(dir string, log *slog.Logger) (*nameStore, []byte, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, namesFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	last, err := io.ReadAll(io.LimitReader(file, mostNamesBytes))
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	s := &nameStore{lists: make(chan []byte, 1), spare: make(chan []byte, 1), done: make(chan struct{})}
	s.spare <- nil
	var once sync.Once
	go s.write(file, func(err error) {
		if err != nil {
			once.Do(func() { warnOfNames(log, err) })
		}
	})
	return s, last, nil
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

// keepNames ends a turn.
func (l *loop) keepNames(now mono.Time) {
	switch s := l.names; {
	case s == nil || !l.edge.NamesChanged():
	case now < s.writeAt || len(s.spare) == 0:
		l.dueAt = min(l.dueAt, now.Add(namesEvery))
	default:
		s.lists <- l.edge.AppendNames((<-s.spare)[:0])
		s.writeAt = now.Add(namesEvery)
	}
}
