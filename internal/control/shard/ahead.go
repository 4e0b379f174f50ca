package shard

import (
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// A storm's messages, commands and stream entries are all about different
// sessions. They are decoded a batch ahead of being acted on, so that the state
// of a whole batch can be prefetched, and its cache misses overlap.

// readAhead is room for a batch of each kind, since one kind holds another.
type readAhead struct {
	messages, commands, entries [table.BatchSize]wire.Coder
	bills                       [table.BatchSize]peer.Bill
}

// readSome fills room from c, as far as c goes, and returns what it filled.
func readSome(u *wire.Union, c *wire.Codec, room []wire.Coder) []wire.Coder {
	for i := range room {
		room[i] = u.Read(c)
		if room[i] == nil {
			return room[:i]
		}
	}
	return room
}

// acceptSome passes the entries that an inbox accepts to apply, decoded, a roomful at a time.
func acceptSome[T any](in *stream.Inbox, b *stream.Batch, room []T, decode func([]byte) T, apply func([]T)) {
	n := 0
	in.Accept(b, func(entry []byte) {
		room[n] = decode(entry)
		n++
		if n == len(room) {
			apply(room)
			n = 0
		}
	})
	apply(room[:n])
}

// decodeBill returns a bill for nobody if the entry is malformed.
func decodeBill(entry []byte) (b peer.Bill) {
	c := wire.Reader(entry)
	b.Code(&c)
	if c.Err() != nil {
		return peer.Bill{}
	}
	return b
}
