package admin

import (
	"encoding/gob"
	"time"

	"baton/internal/base/mono"
)

// A caller repeats a request until it is answered, so a change can reach a shard
// again after it was made, and after a later change has undone it. A shard
// therefore numbers its operations, and remembers the latest ones by name.
//
// That memory is finite, so a change also says how many operations the shard had
// carried out before the change was first sent. If the shard remembers every
// operation since then and the change is not among them, the change is new. If it
// does not, it cannot tell: it answers InDoubt, and does nothing.

// A client may repeat a request too, much later and through another node. Operations with a key are therefore
// remembered apart, where no others can crowd them out, and each says how old its request may be.

// KeyLifetime is how old a request with a key is taken to be at most, if its client does not say.
const KeyLifetime = 10 * time.Minute

// Once is a request with what makes it safe to repeat. A bare request stands for a Once of zeros.
type Once struct {
	// Key names the request if it may come again in another call. Only the same request under the same key is a repeat.
	Key string
	// FormerKey is the Key that release 0.4.0 gave the request, whose answers a shard may still have.
	FormerKey string
	// Age is the longest ago that a request with a key can first have been sent.
	Age time.Duration
	// After is at most the shard's OperationCount when this call was first sent.
	After uint64
	// Deadline is when the request may no longer begin. A leader of another term never begins it. Zero is never.
	Deadline LeaderTime
	Request  any
}

// LeaderTime is a reading of the monotonic clock of the leader of one term. No other replica can compare it with its own.
type LeaderTime struct {
	Term uint64
	At   mono.Time
}

// CountOperations asks how many operations a shard has carried out.
type CountOperations struct{}

// OperationCount answers CountOperations, and gives the leader's time.
type OperationCount struct {
	Count  uint64
	UnixMs int64 // the shard's agreed time
	Clock  LeaderTime
}

// InDoubt answers a change that the shard may have made before, and has not made now.
type InDoubt struct {
	Late bool // it came after its deadline
	// NewLeader says that the term of its deadline is over, and that it has not been made. So it may be sent again with a new one.
	NewLeader bool
}

func (CountOperations) answer() (a OperationCount) { return a }

func init() {
	for _, v := range []any{Once{}, CountOperations{}, OperationCount{}, InDoubt{}} {
		gob.Register(v)
	}
}
