package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/flaw"
	"baton/internal/base/wire"
	"baton/internal/replica"
)

const (
	// formatVersion covers the records in Pebble and the snapshots that they name.
	formatVersion = 1
	// maxGroupBytes bounds one commit, so that a long queue shows progress.
	maxGroupBytes = 1 << 20
)

// The keys. The state sorts just after the entries, so that each table that
// Pebble flushes overlaps only the newest one before it.
var (
	ownerKey = []byte("a")
	stateKey = []byte("s")
)

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

// ownerRecord follows the version byte. It is not secret, so that a refusal can name the owner.
type ownerRecord struct {
	owner string
	proof []byte // an empty record, sealed under the owner's name
}

// Code implements wire.Coder.
func (o *ownerRecord) Code(c *wire.Codec) {
	c.String(&o.owner)
	c.Bytes(&o.proof)
}

type stateRecord replica.State

// Code implements wire.Coder. Only a shard in which a replica has been moved has incarnations, but for a disk that is being refilled.
func (s *stateRecord) Code(c *wire.Codec) {
	wire.Int(c, &s.Term)
	wire.Int(c, &s.Vote)
	s.Base.Code(c)
	wire.Int(c, &s.Last)
	if s.Incarnations != (replica.Incarnations{}) || s.Refilling || c.Reading() && c.More() {
		s.Incarnations.Code(c)
	}
	if s.Refilling || c.Reading() && c.More() {
		c.Bool(&s.Refilling)
	}
}

type entryRecord replica.Entry

// Code implements wire.Coder. The index is in the key. Only an entry that changes the voters has them.
func (e *entryRecord) Code(c *wire.Codec) {
	wire.Int(c, &e.Term)
	c.Bytes(&e.Data)
	if e.Voters != 0 || len(e.Data) == 0 && c.Reading() && c.More() {
		wire.Int(c, &e.Voters)
	}
}

func (s *Store) get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if err != nil {
		return nil, err
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

// claim marks a new store as owner's, or checks that an old one is.
func (s *Store) claim(keys [][32]byte, owner string) error {
	value, err := s.get(ownerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		seal, err := NewSealer(keys[0])
		if err != nil {
			return err
		}
		record := ownerRecord{owner, seal.Seal(nil, []byte(owner), nil)}
		return s.db.Set(ownerKey, wire.Append([]byte{formatVersion}, &record), pebble.Sync)
	}
	if err != nil {
		return err
	}
	return checkOwner(value, keys, owner)
}

func checkOwner(value []byte, keys [][32]byte, owner string) error {
	if len(value) > 0 && value[0] != formatVersion {
		return fmt.Errorf("it has format version %d, and this build reads version %d", value[0], formatVersion)
	}
	var record ownerRecord
	if len(value) == 0 || wire.Decode(value[1:], &record) != nil {
		return errDamaged
	}
	if record.owner != owner {
		return fmt.Errorf("it belongs to %q, not to %q: give each node a directory of its own", record.owner, owner)
	}
	if _, err := (&Opener{keys: keys}).Open(nil, []byte(owner), record.proof); err != nil {
		return fmt.Errorf("it was sealed with another storage key, so it belongs to another federation or to earlier credentials of %q", owner)
	}
	return nil
}

func openRecord(o *Opener, key, value []byte, into wire.Coder) error {
	plain, err := o.Open(nil, key, value)
	if err != nil {
		return err
	}
	return wire.Decode(plain, into)
}

// loadState returns the zero State if none was ever written.
func (s *Store) loadState(o *Opener) (state replica.State, err error) {
	value, err := s.get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return state, nil
	}
	if err == nil {
		err = openRecord(o, stateKey, value, (*stateRecord)(&state))
	}
	return state, err
}

func (s *Store) load(o *Opener) (saved replica.Saved, err error) {
	saved.State, err = s.loadState(o)
	if err == nil {
		saved.Entries, err = s.loadEntries(o, saved.State)
	}
	if err == nil && saved.State.Base.Index > 0 {
		saved.Chunks, err = s.loadSnapshot(o, saved.State.Base)
	}
	if err != nil {
		return saved, damaged(err)
	}
	return saved, nil
}

func damaged(err error) error {
	return fmt.Errorf("%w; if the shard's other replicas are sound, empty the directory and start again", err)
}

func (s *Store) loadEntries(o *Opener, state replica.State) (entries []replica.Entry, err error) {
	iter, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	iter.SeekGE(entryKey(state.Base.Index + 1))
	for index := state.Base.Index + 1; index <= state.Last; index++ {
		if !iter.Valid() || !slices.Equal(iter.Key(), entryKey(index)) {
			return nil, fmt.Errorf("entry %d is missing", index)
		}
		e := replica.Entry{Position: replica.Position{Index: index}}
		if err := openRecord(o, iter.Key(), iter.Value(), (*entryRecord)(&e)); err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		entries = append(entries, e)
		iter.Next()
	}
	return entries, nil
}

// logWriter is the state of the goroutine that commits log writes.
type logWriter struct {
	*Store
	seal          *Sealer
	base          uint64
	commits       uint64
	tally         vfs.File
	reported      uint64
	plain, sealed []byte
}

func (s *Store) runLog(key [32]byte, state replica.State) error {
	seal, err := NewSealer(key)
	if err != nil {
		return err
	}
	w := logWriter{Store: s, seal: seal, base: state.Base.Index}
	w.commits, err = s.loadCommits(0)
	if err != nil {
		return err
	}
	w.tally, err = s.fs.OpenReadWrite(s.tallyPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(s.serve(&s.logs, w.commit), w.tally.Sync(), w.tally.Close())
}

func (w *logWriter) put(batch *pebble.Batch, key []byte, record wire.Coder) error {
	w.plain = wire.Append(w.plain[:0], record)
	w.sealed = w.seal.Seal(w.sealed[:0], key, w.plain)
	return batch.Set(key, w.sealed, nil)
}

// commit makes a group of writes durable with one sync. Entries past State.Last
// are left where they are: they are never read, and the log overwrites them.
func (w *logWriter) commit(group []replica.Write) error {
	if len(group) == 0 {
		return nil
	}
	batch := w.db.NewBatch()
	for _, write := range group {
		for i := range write.Entries {
			e := &write.Entries[i]
			if err := w.put(batch, entryKey(e.Index), (*entryRecord)(e)); err != nil {
				return err
			}
		}
	}
	last := &group[len(group)-1]
	base, err := last.State.Base.Index, w.put(batch, stateKey, (*stateRecord)(&last.State))
	if err == nil && base > w.base {
		err = batch.DeleteRange(entryKey(w.base+1), entryKey(base+1), nil)
	}
	w.commits++
	tally, synced := encodeTally(w.commits), !flaw.On(flaw.Fsync)
	if err == nil {
		err = batch.Set(commitsKey, tally, nil)
	}
	if err == nil {
		err = batch.Commit(&pebble.WriteOptions{Sync: synced})
	}
	err = errors.Join(err, batch.Close())
	if err != nil {
		return err
	}
	if synced {
		if _, err := w.tally.WriteAt(tally, 0); err != nil {
			return err
		}
	}
	w.supersede(last.ID)
	if base > w.base {
		w.base = base
		w.snapshots.add(replica.Write{State: last.State})
	}
	return nil
}

// supersede reports id in place of an earlier report that is still unread, so
// that a driver which reads one completion a turn never falls behind the disk.
func (w *logWriter) supersede(id uint64) {
	select {
	case unread := <-w.done:
		if unread.Err != nil || unread.ID != w.reported {
			w.report(unread)
		}
	default:
	}
	w.reported = id
	w.report(Completion{ID: id})
}
