package event

import "encoding/gob"

// Copy asks a replica of the same shard for the next Piece of its events of the hours that some spans touch. It came with level 5.
type Copy struct {
	Spans []Span
	From  Cursor // zero at first
}

// Cursor is a place in a replica's store: a key, and how many events of its value to pass over.
type Cursor struct {
	Key  []byte
	Skip int
}

// Piece answers a Copy.
type Piece struct {
	Runs []Run
	Next Cursor // its Key is empty after the last piece
	// Whole lists the times of which the replica had every event before it read the piece.
	Whole []Span
}

// Run is some events of one hour and one bucket, in the store's encoding.
type Run struct {
	Hour   uint32
	Bucket uint16
	Events []byte
}

// AskBackfill asks one replica for its Backfill. It came with level 5.
type AskBackfill struct{}

// Backfill says whether a replica is still copying histories from its peers.
type Backfill struct {
	CopiesHistories bool `json:"copies_histories"`
}

func init() {
	gob.RegisterName("event.AskBackfill", AskBackfill{})
	gob.RegisterName("event.Backfill", Backfill{})
	gob.RegisterName("event.Copy", Copy{})
	gob.RegisterName("event.Piece", Piece{})
}
