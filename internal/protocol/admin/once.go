package admin

import (
	"encoding/gob"
	"time"
)

// A caller repeats a request until it is answered, so a change can reach a shard
// again after it was made, and after a later change has undone it. A shard
// therefore numbers its operations, and remembers the latest ones by name.
//
// That memory is finite, so a change also says how many operations the shard had
// carried out before the change was first sent. If the shard remembers every
// operation since then and the change is not among them, the change is new. If it
// does not, it cannot tell: it answers InDoubt, and does nothing.

// Once is a request with what makes it safe to repeat. A bare request stands for a Once of zeros.
type Once struct {
	// Key names the request if it may come again in another call. Only the same request under the same key is a repeat.
	Key string
	// After is at most the shard's OperationCount when the request was first sent.
	After   uint64
	Request any
}

// CountOperations asks how many operations a shard had carried out that long ago. The answer may be too low, but never too high.
type CountOperations struct{ Ago time.Duration }

// OperationCount answers CountOperations.
type OperationCount struct{ Count uint64 }

// InDoubt answers a change that the shard may have made before, and has not made now.
type InDoubt struct{}

func (CountOperations) answer() (a OperationCount) { return a }

func init() {
	for _, v := range []any{Once{}, CountOperations{}, OperationCount{}, InDoubt{}} {
		gob.Register(v)
	}
}
