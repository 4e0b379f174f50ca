package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/replica"
)

// A snapshot file is a series of sealed blocks, each after its length in four
// bytes. The first lists the sizes of the chunks, and the rest hold the chunks.
// A block is sealed under the snapshot's position and its own number, so none
// can be moved or dropped unnoticed.
const (
	snapshotPrefix = "snapshot-"
	// partialName is the file being written. Index 0 is never a snapshot's.
	partialName = snapshotPrefix + "0"
	blockBytes  = 256 << 10
	// syncBytes bounds the unsynced part of a snapshot, which a sync of the log may have to wait for.
	syncBytes = 4 << 20
)

func (s *Store) snapshotPath(index uint64) string {
	return s.fs.PathJoin(s.dir, snapshotPrefix+strconv.FormatUint(index, 10))
}

func blockName(at replica.Position, number uint64) []byte {
	return binary.AppendUvarint(wire.Append([]byte(snapshotPrefix), &at), number)
}

type chunkSizes []uint32

// Code implements wire.Coder.
func (s *chunkSizes) Code(c *wire.Codec) { wire.Ints(c, (*[]uint32)(s)) }

// runSnapshots writes snapshots. A write without one comes from the log's
// goroutine, and says that those before its base are no longer needed.
func (s *Store) runSnapshots(key [32]byte, base uint64) error {
	seal, err := NewSealer(key)
	if err == nil && base > 0 { // the last life may have ended before it could
		err = s.purgeLog(base)
	}
	if err != nil {
		return err
	}
	return s.serve(&s.snapshots, func(writes []replica.Write) error {
		for _, w := range writes {
			if w.Snapshot == nil {
				err = s.removeSnapshots(func(index uint64) bool { return index < w.State.Base.Index })
				err = errors.Join(err, s.purgeLog(w.State.Base.Index))
			} else if err = s.saveSnapshot(seal, w.Snapshot); err == nil {
				s.report(Completion{ID: w.ID})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) saveSnapshot(seal *Sealer, snapshot *replica.Snapshot) error {
	if before := s.beforeSnapshot.Load(); before != nil {
		(*before)()
	}
	partial := s.fs.PathJoin(s.dir, partialName)
	file, err := s.fs.Create(partial, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writeSnapshot(file, seal, snapshot), file.Close()); err != nil {
		return err
	}
	if err := s.fs.Rename(partial, s.snapshotPath(snapshot.Index)); err != nil {
		return err
	}
	return syncDir(s.fs, s.dir)
}

// blockWriter seals what it is given, in blocks of at most blockBytes.
type blockWriter struct {
	file     vfs.File
	seal     *Sealer
	at       replica.Position
	number   uint64
	unsynced int
	block    []byte
}

// Write implements io.Writer.
func (w *blockWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, blockBytes) {
		if err := w.writeBlock(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *blockWriter) writeBlock(plain []byte) error {
	w.block = binary.BigEndian.AppendUint32(w.block[:0], uint32(len(plain)+sealOverhead))
	w.block = w.seal.Seal(w.block, blockName(w.at, w.number), plain)
	w.number++
	if _, err := w.file.Write(w.block); err != nil {
		return err
	}
	w.unsynced += len(plain)
	if w.unsynced < syncBytes {
		return nil
	}
	w.unsynced = 0
	return w.file.SyncData()
}

func writeSnapshot(file vfs.File, seal *Sealer, snapshot *replica.Snapshot) error {
	sizes := make(chunkSizes, len(snapshot.Chunks))
	for i, c := range snapshot.Chunks {
		sizes[i] = uint32(c.Len())
		if int(sizes[i]) != c.Len() {
			return fmt.Errorf("a chunk of the snapshot has %d bytes, and the limit is 4 GiB", c.Len())
		}
	}
	blocks := &blockWriter{file: file, seal: seal, at: snapshot.Position}
	if err := blocks.writeBlock(wire.Append(nil, &sizes)); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(blocks, blockBytes)
	for _, c := range snapshot.Chunks {
		data, err := c.Bytes()
		if err != nil {
			return err
		}
		if _, err := buffered.Write(data); err != nil {
			return err
		}
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return file.Sync()
}

func (s *Store) loadSnapshot(o *Opener, at replica.Position) ([]*chunk.Chunk, error) {
	file, err := s.fs.Open(s.snapshotPath(at.Index))
	if err != nil {
		return nil, err
	}
	chunks, err := s.readSnapshot(file, o, at)
	if err != nil {
		err = fmt.Errorf("snapshot %d: %w", at.Index, err)
	}
	return chunks, errors.Join(err, file.Close())
}

// blockReader yields the content of one block after another.
type blockReader struct {
	file   io.Reader
	opener *Opener
	at     replica.Position
	number uint64
	sealed bytes.Buffer
	plain  []byte
	unread []byte
}

func (r *blockReader) readBlock() (err error) {
	var size uint32
	if err := binary.Read(r.file, binary.BigEndian, &size); err != nil {
		return err
	}
	r.sealed.Reset()
	if _, err := io.CopyN(&r.sealed, r.file, int64(size)); err != nil {
		return err
	}
	r.plain, err = r.opener.Open(r.plain[:0], blockName(r.at, r.number), r.sealed.Bytes())
	r.number++
	return err
}

// Read implements io.Reader.
func (r *blockReader) Read(into []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readBlock(); err != nil {
			return 0, err
		}
		r.unread = r.plain
	}
	n := copy(into, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// readSnapshot shelves the chunks as it goes, so it never has them all in memory.
func (s *Store) readSnapshot(file io.Reader, o *Opener, at replica.Position) ([]*chunk.Chunk, error) {
	blocks := &blockReader{file: file, opener: o, at: at}
	if err := blocks.readBlock(); err != nil {
		return nil, err
	}
	var sizes chunkSizes
	if err := wire.Decode(blocks.plain, &sizes); err != nil {
		return nil, err
	}
	chunks := make([]*chunk.Chunk, len(sizes))
	for i, size := range sizes {
		data := make([]byte, size)
		if _, err := io.ReadFull(blocks, data); err != nil {
			return nil, err
		}
		chunks[i] = chunk.Of(data)
		s.Shelve(chunks[i])
		s.tidyShelf()
	}
	return chunks, nil
}

func (s *Store) removeSnapshots(obsolete func(index uint64) bool) error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, snapshotPrefix)
		if index, err := strconv.ParseUint(digits, 10, 64); ok && err == nil && obsolete(index) {
			if err := s.fs.Remove(s.fs.PathJoin(s.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
