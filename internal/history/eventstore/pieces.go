package eventstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"baton/internal/history/event"
	"baton/internal/replica/store"
)

// pieceBytes keeps a piece short enough to arrive before its request is repeated.
const pieceBytes = 256 << 10

// Copy gives a peer a piece of the store. It may wait for the disk.
func (s *Store) Copy(q *event.Copy) (event.Piece, error) {
	if err := s.await(context.Background(), s.opened); err != nil {
		return event.Piece{}, err
	}
	piece, found := event.Piece{Whole: s.spans()}, runs{}
	if len(q.From.Key) == 0 { // the cursor walks only the disk
		s.queueOpenSums()
		if err := s.sync(context.Background()); err != nil {
			return piece, err
		}
	}
	err := s.view(func(disk *pebble.Iterator) (err error) {
		piece.Next, err = s.gatherPiece(disk, q, found)
		return err
	})
	for at, run := range found {
		piece.Runs = append(piece.Runs, event.Run{Hour: at.hour, Bucket: at.bucket, Events: run})
	}
	return piece, err
}

func (s *Store) gatherPiece(disk *pebble.Iterator, q *event.Copy, into runs) (next event.Cursor, err error) {
	opener, size := store.NewOpener(s.cfg.Keys), 0
	var plain []byte
	disk.SetBounds(hourKey(0), stateKey)
	for disk.SeekGE(q.From.Key); disk.Valid() && next.Key == nil; {
		key := disk.Key()
		at := slot{binary.BigEndian.Uint32(key), binary.BigEndian.Uint16(key[4:])}
		if !slices.ContainsFunc(q.Spans, at.touches) {
			disk.SeekGE(hourKey(at.hour + 1))
			continue
		}
		resumed, seen := bytes.Equal(key, q.From.Key), 0
		plain, err = opener.Open(plain[:0], key, disk.Value())
		err = cmp.Or(err, eachIn(plain, at.hour, 0, func(e *event.Event) {
			switch {
			case resumed && seen < q.From.Skip:
			case size < pieceBytes:
				size += into.add(at.bucket, e)
			case next.Key == nil:
				next = event.Cursor{Key: slices.Clone(key), Skip: seen}
			}
			seen++
		}))
		if err != nil {
			return next, err
		}
		disk.Next()
	}
	return next, disk.Error()
}

func (at slot) touches(s event.Span) bool {
	return s.From/hourMs <= int64(at.hour) && int64(at.hour) <= s.Until/hourMs
}

// absorb adds those events of a peer's piece that the store lacks. It waits for the disk, so that it leaves room for the log's events.
func (s *Store) absorb(ctx context.Context, piece *event.Piece) error {
	news := runs{}
	for _, run := range piece.Runs {
		if err := s.sift(run, news); err != nil {
			return err
		}
	}
	if s.queueCopied(news) < flushBytes {
		return nil
	}
	return s.sync(ctx)
}

// sift adds to news, in their order, the events of a run that the store lacks.
func (s *Store) sift(run event.Run, news runs) error {
	at, lacked := slot{run.Hour, run.Bucket}, map[event.Event]bool{}
	if err := eachIn(run.Events, at.hour, 0, func(e *event.Event) { lacked[*e] = true }); err != nil {
		return err
	}
	r := reader{opener: store.NewOpener(s.cfg.Keys), unwritten: map[uint16]runs{at.bucket: s.unwritten(at.bucket)}}
	err := s.view(func(disk *pebble.Iterator) error {
		r.disk = disk
		return r.scan(at, 0, func(e *event.Event) { delete(lacked, *e) })
	})
	return cmp.Or(err, eachIn(run.Events, at.hour, 0, func(e *event.Event) {
		if lacked[*e] {
			news.add(at.bucket, e)
		}
	}))
}

// queueOpenSums has the next flush write the open window's usage so far. A reader takes the greatest sum of a window.
func (b *buffer) queueOpenSums() {
	for bucket := range uint16(buckets) {
		b.mu.Lock()
		b.window.encode(bucket, b.waiting.runs)
		b.mu.Unlock()
	}
}

// queueCopied returns how many bytes then wait for a flush.
func (b *buffer) queueCopied(copied runs) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	for at, run := range copied {
		b.waiting.runs[at] = append(b.waiting.runs[at], run...)
		b.grew(len(run))
	}
	return b.waiting.bytes
}

// beginCopy notes the shard's time, which a store with no span of this life does not know, and needs for keeping to its size.
func (b *buffer) beginCopy(unixMs int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.copyUnixMs = unixMs
}

// claim adds spans all of whose events have been absorbed, less what has been deleted for lack of room.
func (b *buffer) claim(spans []event.Span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range spans {
		s.From = max(s.From, b.keptFrom)
		b.whole = append(b.whole, event.Gaps(s, b.whole)...)
	}
	slices.SortStableFunc(b.whole, func(x, y event.Span) int { return cmp.Compare(x.From, y.From) })
	b.whole = b.whole[max(0, len(b.whole)-maxSpans):]
}
