// Package eventstore keeps one replica's copy of its home's histories, in a Pebble database of its own.
//
// A key for each event would cost a storm more than its handovers do. So events gather in memory by bucket of
// subscribers, and each flush writes a bucket's as one sealed value, under (hour, bucket, flush). A reader scans one bucket, an
// hour is deleted with one range, compactions touch only the present hour, and no key shows an IMSI.
//
// The store may fail, hang or be deleted, and the node goes on. Its answers say of which times it has everything, and a Backfill copies the rest from its peers.
package eventstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/replica/store"
)

const (
	// DirName is its folder in a node's data directory.
	DirName    = "history"
	flushEvery = time.Minute
	// closePatience is how long a node that stops waits for the last flush.
	closePatience = 2 * time.Second
	// checkpointPatience is how long a snapshot of the log waits for a flush.
	checkpointPatience = 5 * time.Second
	format             = 1
)

// These sort after every slot. windowKey has the open window of usage, from a clean stop or a checkpoint until that window ends.
var (
	stateKey  = []byte{0xff}
	windowKey = []byte{0xff, 1}
)

// Config places a Store.
type Config struct {
	FS       vfs.FS
	Dir      string
	Keys     [][32]byte // the node's storage key, and then its former ones
	MaxBytes uint64
	Log      *slog.Logger
	// Failed is told why the store has stopped.
	Failed func(error)
}

// Store is an event.Recorder that can be read. Any goroutine may use it.
type Store struct {
	buffer
	cfg     Config
	flushes uint64 // only run touches it

	reading sync.RWMutex // held against closing db
	db      *pebble.DB   // nil unless it is open

	opened, closing, closed, failed chan struct{}
	syncs                           chan chan struct{} // each is closed after a flush
	failOnce                        sync.Once
}

// Open returns at once, and opens the disk in the background.
func Open(cfg Config) *Store {
	s := &Store{cfg: cfg, opened: make(chan struct{}), closing: make(chan struct{}), closed: make(chan struct{}), failed: make(chan struct{})}
	s.waiting.runs, s.window, s.full = runs{}, &window{}, make(chan struct{}, 1)
	s.syncs = make(chan chan struct{})
	go func() {
		defer close(s.closed)
		s.fail(s.run())
	}()
	return s
}

func (s *Store) fail(err error) {
	if err == nil {
		return
	}
	s.failOnce.Do(func() {
		close(s.failed)
		s.cfg.Failed(fmt.Errorf("it keeps no subscribers' histories until it is restarted; if that does not help, delete %s: %w", s.cfg.Dir, err))
	})
}

// Close writes what waits, unless the disk has failed or hangs.
func (s *Store) Close() {
	close(s.closing)
	select {
	case <-s.closed:
	case <-s.failed:
	case <-time.After(closePatience):
	}
}

// Checkpoint returns once the store no longer needs the entries that have been applied, unless its disk has failed or hangs.
// After a kill, only the log's replay brings back what came since.
func (s *Store) Checkpoint() {
	s.mu.Lock()
	s.checkpointDue = true
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), checkpointPatience)
	defer cancel()
	if err := s.sync(ctx); errors.Is(err, context.DeadlineExceeded) {
		s.cfg.Log.Warn("the histories' disk is too slow, so a kill may now leave a gap in them")
	}
}

// Shed returns how many events the disk has been too slow for.
func (s *Store) Shed() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shed
}

func (s *Store) run() (err error) {
	options := store.PebbleOptions(s.cfg.FS, s.cfg.Log, s.fail)
	options.L0CompactionThreshold = 2 // a reader seeks in every layer, for every hour
	db, err := pebble.Open(s.cfg.Dir, options)
	if err != nil {
		return err
	}
	defer func() {
		s.setDB(nil)
		err = errors.Join(err, db.Close())
	}()
	sealer, err := store.NewSealer(s.cfg.Keys[0])
	if err != nil {
		return err
	}
	if err := s.loadState(db); err != nil {
		return err
	}
	s.setDB(db)
	close(s.opened)
	tick := time.NewTicker(flushEvery)
	defer tick.Stop()
	for {
		flushed := make(chan struct{})
		select {
		case flushed = <-s.syncs:
		case <-s.closing:
			return s.flush(sealer, true)
		case <-tick.C:
		case <-s.full:
		}
		if err := s.flush(sealer, false); err != nil {
			return err
		}
		close(flushed)
	}
}

// sync returns once the disk has all that waited for a flush.
func (s *Store) sync(ctx context.Context) error {
	flushed := make(chan struct{})
	select {
	case s.syncs <- flushed:
	case <-s.failed:
	case <-s.closing:
	case <-ctx.Done():
	}
	return s.await(ctx, flushed)
}

// await fails if the store stops before a channel is closed.
func (s *Store) await(ctx context.Context, happened <-chan struct{}) error {
	select {
	case <-happened:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.failed:
	case <-s.closing:
	}
	return errStopped
}

// view lends an iterator over the disk.
func (s *Store) view(read func(*pebble.Iterator) error) error {
	s.reading.RLock()
	defer s.reading.RUnlock()
	if s.db == nil {
		return errStopped
	}
	disk, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	return errors.Join(read(disk), disk.Close())
}

func (s *Store) setDB(db *pebble.DB) {
	s.reading.Lock()
	defer s.reading.Unlock()
	s.db = db
}

// state is written with each flush.
type state struct {
	flushes uint64
	whole   []event.Span
}

func (st *state) Code(c *wire.Codec) {
	written := uint8(format)
	wire.Int(c, &written)
	if written != format {
		c.Fail()
	}
	wire.Int(c, &st.flushes)
	wire.List(c, &st.whole, func(s *event.Span, c *wire.Codec) {
		wire.Int(c, &s.From)
		wire.Int(c, &s.Until)
	})
}

func (s *Store) loadState(db *pebble.DB) error {
	st, open := state{}, &window{}
	errState := load(db, stateKey, func(value []byte) error { return wire.Decode(value, &st) })
	errWindow := load(db, windowKey, func(sealed []byte) error {
		plain, err := store.NewOpener(s.cfg.Keys).Open(nil, windowKey, sealed)
		return cmp.Or(err, wire.Decode(plain, open))
	})
	s.flushes = st.flushes
	s.resume(st.whole, open)
	return errors.Join(errState, errWindow)
}

// load decodes a key's value, if it has one.
func load(db *pebble.DB, key []byte, decode func([]byte) error) error {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(decode(value), closer.Close())
}

func hourKey(hour uint32) []byte { return binary.BigEndian.AppendUint32(make([]byte, 0, 14), hour) }

func (at slot) key(flush uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(hourKey(at.hour), at.bucket), flush)
}

// flush writes a batch and the spans in one commit, so the disk never claims a time whose events it lacks.
func (s *Store) flush(sealer *store.Sealer, closing bool) (err error) {
	taken, whole := s.take(closing)
	commit := s.db.NewBatch()
	defer func() { err = errors.Join(err, commit.Close()) }()
	usage := runs{}
	for _, w := range taken.windows {
		for bucket := range uint16(buckets) {
			w.encode(bucket, usage)
		}
	}
	var sealed []byte
	for _, part := range []runs{taken.runs, usage} {
		s.flushes++
		for at, run := range part {
			key := at.key(s.flushes)
			sealed = sealer.Seal(sealed[:0], key, run)
			if err := commit.Set(key, sealed, nil); err != nil {
				return err
			}
		}
	}
	if err := commit.Set(stateKey, wire.Append(nil, &state{s.flushes, whole}), nil); err != nil {
		return err
	}
	if err := saveWindow(commit, sealer, &taken); err != nil {
		return err
	}
	if err := commit.Commit(pebble.Sync); err != nil {
		return err
	}
	s.written()
	return s.trim(whole)
}

func saveWindow(commit *pebble.Batch, sealer *store.Sealer, b *batch) error {
	switch {
	case b.open != nil:
		return commit.Set(windowKey, sealer.Seal(nil, windowKey, wire.Append(nil, b.open)), nil)
	case b.endsWindow:
		return commit.Delete(windowKey, nil)
	}
	return nil
}

// trim deletes the hours that are older than event.Kept, and then the oldest for which there is no room. saved is the spans on the disk.
func (s *Store) trim(saved []event.Span) error {
	nowMs := s.latest()
	if nowMs == 0 {
		return nil
	}
	disk, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
	if err != nil {
		return err
	}
	used := s.db.Metrics().DiskSpaceUsage()
	room := min(s.cfg.MaxBytes, (disk.AvailBytes+used)/2) // the log shares this disk, and must never find it full
	keepFrom := uint32(max(nowMs-event.Kept.Milliseconds(), 0) / hourMs)
	if used > room {
		keepFrom, err = s.firstThatFits(room, keepFrom, uint32(nowMs/hourMs))
	}
	if err != nil {
		return err
	}
	return s.deleteBefore(keepFrom, saved)
}

// firstThatFits returns the earliest hour from which on the events take no more than room. It is past the last if none does.
func (s *Store) firstThatFits(room uint64, hour, last uint32) (uint32, error) {
	if err := s.db.Flush(); err != nil { // an estimate counts only files
		return 0, err
	}
	for ; hour <= last; hour++ {
		if used, err := s.db.EstimateDiskUsage(hourKey(hour), stateKey); err != nil || used <= room {
			return hour, err
		}
	}
	return hour, nil
}

func (s *Store) deleteBefore(hour uint32, saved []event.Span) error {
	older, err := s.db.NewIter(&pebble.IterOptions{UpperBound: hourKey(hour)})
	if err != nil {
		return err
	}
	found := older.First()
	if err := older.Close(); err != nil || !found {
		return err
	}
	s.forgetBefore(int64(hour) * hourMs)
	savedUntil := int64(math.MinInt64)
	if len(saved) > 0 {
		savedUntil = saved[len(saved)-1].Until
	}
	if err := s.db.Set(stateKey, wire.Append(nil, &state{s.flushes, until(s.spans(), savedUntil)}), pebble.NoSync); err != nil {
		return err
	}
	if err := s.db.DeleteRange(hourKey(0), hourKey(hour), pebble.NoSync); err != nil {
		return err
	}
	return s.db.Flush() // only then does Pebble drop the files
}
