package federation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"baton/internal/model/session"
)

// A generation tells one federation's ledgers from another's. It is the Unix time of `baton init`,
// and then six random digits, since a script may make two in one second. Earlier releases wrote the time alone.
const (
	generationsPerSecond = 1_000_000
	leastWithDigits      = 1e12
)

// NewGeneration returns the generation of a federation that is made now.
func NewGeneration(now time.Time) int64 {
	return now.Unix()*generationsPerSecond + rand.Int64N(generationsPerSecond)
}

// Made returns when the federation was made, to the second.
func (f *File) Made() time.Time {
	if f.Generation < leastWithDigits {
		return time.Unix(f.Generation, 0)
	}
	return time.Unix(f.Generation/generationsPerSecond, 0)
}

// LedgerName names a home shard's ledger. A restored federation's ledgers
// count from zero again, so the name has the federation's generation in it.
func (t *Topology) LedgerName(home session.ShardID) string {
	return fmt.Sprintf("%s_%d", t.ShardName(home), t.Generation)
}

// IsLaterThan reports whether t is a later revision of the same federation's file.
func (t *Topology) IsLaterThan(other *Topology) bool {
	return t.Generation == other.Generation && t.Revision > other.Revision
}
