// Package store is a replica's disk: the log in Pebble, and each snapshot in a
// file beside it, all sealed under the node's storage key.
//
// One goroutine commits log writes, as many together as are waiting, and
// another writes snapshots, so that a snapshot never delays the log.
// A third keeps the shelf.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/replica"
)

// Completion reports that the write with this ID is durable or, if Err is set,
// that the disk has failed. Then no later write completes, and the process must exit.
type Completion struct {
	ID  uint64
	Err error
}

// Store is a replica.Disk. Its queues are bounded by the replica that feeds it.
type Store struct {
	announce, beforeSnapshot atomic.Pointer[func()]

	fs  vfs.FS
	dir string
	db  *pebble.DB

	logs, snapshots queue
	shelf           shelf
	workers         sync.WaitGroup
	done            chan Completion
	closing         chan struct{}
	failOnce        sync.Once
	failed          chan struct{}
	failure         error // set before failed is closed
}

// queue hands writes to one goroutine.
type queue struct {
	mu     sync.Mutex
	writes []replica.Write
	ready  chan struct{}
}

func (q *queue) add(w replica.Write) {
	q.mu.Lock()
	q.writes = append(q.writes, w)
	q.mu.Unlock()
	q.signal()
}

func (q *queue) signal() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// take removes the first writes, up to about limit bytes of entries.
func (q *queue) take(limit int) []replica.Write {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for ; n < len(q.writes) && limit > 0; n++ {
		for _, e := range q.writes[n].Entries {
			limit -= len(e.Data)
		}
	}
	taken := q.writes[:n:n]
	q.writes = q.writes[n:]
	if len(q.writes) == 0 {
		q.writes = nil
	} else {
		q.signal()
	}
	return taken
}

// Open opens or creates the store in dir, and returns what it holds. owner names
// the federation and the node; a store that was made for another is refused.
// log may be nil. What was sealed under a former key still opens, and nothing more is sealed under one.
func Open(fs vfs.FS, dir string, key [32]byte, owner string, log *slog.Logger, formerKeys ...[32]byte) (*Store, replica.Saved, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	s := &Store{
		fs: fs, dir: dir, done: make(chan Completion, 64), closing: make(chan struct{}), failed: make(chan struct{}),
		logs: queue{ready: make(chan struct{}, 1)}, snapshots: queue{ready: make(chan struct{}, 1)},
	}
	seal, err := NewSealer(key)
	if err != nil {
		return nil, replica.Saved{}, err
	}
	s.shelf.key, s.shelf.seal, s.shelf.log, s.shelf.ready = key, seal, log, make(chan struct{}, 1)
	var saved replica.Saved
	s.spawn(func() (err error) {
		saved, err = s.open(append([][32]byte{key}, formerKeys...), owner, log)
		return err
	})
	if err := s.wait(); err != nil {
		return nil, replica.Saved{}, err
	}
	s.spawn(func() error { return s.runLog(key, saved.State) })
	s.spawn(func() error { return s.runSnapshots(key, saved.State.Base.Index) })
	s.spawn(s.runShelf)
	return s, saved, nil
}

func (s *Store) open(keys [][32]byte, owner string, log *slog.Logger) (saved replica.Saved, err error) {
	err = s.inspect(keys, owner, log)
	if err != nil {
		return saved, err
	}
	s.db, err = s.openPebble(log, false)
	if err != nil {
		return saved, err
	}
	err = s.claim(keys, owner)
	if err == nil {
		saved, err = s.load(&Opener{keys: keys})
	}
	if err != nil {
		return saved, errors.Join(err, s.db.Close())
	}
	return saved, nil
}

// Write implements replica.Disk.
func (s *Store) Write(w replica.Write) {
	if w.Snapshot != nil {
		s.snapshots.add(w)
	} else {
		s.logs.add(w)
	}
}

// Done yields completions for the driver to pass to Replica.Written. A log
// write may go unreported when a later one is.
func (s *Store) Done() <-chan Completion { return s.done }

// Announce has f called whenever Done has one more completion.
func (s *Store) Announce(f func()) { s.announce.Store(&f) }

// BeforeSnapshot has each snapshot wait for f, which can save whatever else depends on the entries that it replaces.
func (s *Store) BeforeSnapshot(f func()) { s.beforeSnapshot.Store(&f) }

// Close drops the writes that have not begun, and returns the disk's failure if
// there was one. After a failure Pebble is halted, and its files stay open
// until the process exits.
func (s *Store) Close() error {
	close(s.closing)
	if err := s.wait(); err != nil {
		return err
	}
	s.spawn(s.db.Close)
	return s.wait()
}

// spawn runs work in a goroutine, and turns its error into the store's failure.
func (s *Store) spawn(work func() error) {
	s.workers.Go(func() {
		if err := work(); err != nil {
			s.fail(err)
		}
	})
}

// wait returns when the workers have ended, or at a failure, which may strand them inside Pebble.
func (s *Store) wait() error {
	idle := make(chan struct{})
	go func() {
		s.workers.Wait()
		close(idle)
	}()
	select {
	case <-idle:
	case <-s.failed:
	}
	return s.err()
}

func (s *Store) err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

func (s *Store) fail(cause error) {
	s.failOnce.Do(func() {
		s.failure = fmt.Errorf("storage in %s: %w", s.dir, cause)
		close(s.failed)
		go s.report(Completion{Err: s.failure})
	})
}

func (s *Store) report(c Completion) {
	select {
	case s.done <- c:
		if announce := s.announce.Load(); announce != nil {
			(*announce)()
		}
	case <-s.closing:
	}
}

// serve passes groups of writes from q to write until the store closes or fails.
func (s *Store) serve(q *queue, write func([]replica.Write) error) error {
	for {
		select {
		case <-s.closing:
			return nil
		case <-q.ready:
		}
		if err := s.err(); err != nil {
			return err
		}
		if err := write(q.take(maxGroupBytes)); err != nil {
			return err
		}
	}
}
