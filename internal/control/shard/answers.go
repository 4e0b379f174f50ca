package shard

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

// How many operations a shard remembers by name, and how many of those with a key. Only tests change them.
var (
	maxOperations      = 1 << 16
	maxKeyedOperations = 1 << 19
)

const (
	// An answer of up to smallAnswerBytes is kept as long as its name, so that bulk
	// changes cannot crowd it out. Larger ones share maxLargeAnswerBytes.
	smallAnswerBytes    = 128
	maxLargeAnswerBytes = 2 << 20
)

// answers remembers the latest operations, and what they answered. admin.Once says why.
type answers struct {
	forgotten uint64            // how many operations came before those in order
	order     []uint64          // the operations' names, oldest first
	byName    map[uint64][]byte // a member of admin.Answers, or empty once a large one is dropped

	large      []uint64 // the names whose large answers are kept, oldest first
	largeBytes int
}

func (a *answers) count() uint64 { return a.forgotten + uint64(len(a.order)) }

// isNew reports whether an operation, first sent after that many others, has certainly not been carried out.
func (a *answers) isNew(name, after uint64) bool {
	_, remembered := a.byName[name]
	return !remembered && after >= a.forgotten
}

func (a *answers) add(name uint64, answer []byte) {
	if len(a.order) == maxOperations {
		a.forgetOldest()
	}
	a.keep(name, answer)
}

func (a *answers) keep(name uint64, answer []byte) {
	if a.byName == nil {
		a.byName = map[uint64][]byte{}
	}
	a.order, a.byName[name] = append(a.order, name), answer
	if len(answer) > smallAnswerBytes {
		a.large, a.largeBytes = append(a.large, name), a.largeBytes+len(answer)
	}
	for a.largeBytes > maxLargeAnswerBytes {
		a.dropOldestLarge()
	}
}

func (a *answers) forgetOldest() {
	if len(a.large) > 0 && a.large[0] == a.order[0] {
		a.dropOldestLarge()
	}
	delete(a.byName, a.order[0])
	a.order, a.forgotten = a.order[1:], a.forgotten+1
}

func (a *answers) dropOldestLarge() {
	a.largeBytes -= len(a.byName[a.large[0]])
	a.byName[a.large[0]], a.large = nil, a.large[1:]
}

func (a *answers) code(c *wire.Codec) {
	wire.Int(c, &a.forgotten)
	order := a.order
	wire.List(c, &order, func(name *uint64, c *wire.Codec) {
		wire.Int(c, name)
		answer := a.byName[*name]
		c.Bytes(&answer)
		if c.Reading() {
			a.keep(*name, slices.Clone(answer))
		}
	})
}

// keyedAnswers remembers the operations whose client gave a key, and when each was carried out.
type keyedAnswers struct {
	answers
	// clock adds up the times that leaders have measured between operations. So it is the same on
	// every replica, owes nothing to a wall clock, and may be slow but is never fast.
	clock       time.Duration
	at          []time.Duration // beside order
	forgottenAt time.Duration
}

// reaches reports whether every operation is remembered that came after a time.
func (k *keyedAnswers) reaches(since time.Duration) bool {
	return k.forgotten == 0 || since > k.forgottenAt
}

func (k *keyedAnswers) has(name uint64) bool {
	_, remembered := k.byName[name]
	return remembered
}

func (k *keyedAnswers) add(name uint64, answer []byte) {
	if len(k.order) == maxKeyedOperations {
		k.forgetOldest()
		k.forgottenAt, k.at = k.at[0], k.at[1:]
	}
	k.keep(name, answer)
	k.at = append(k.at, k.clock)
}

func (k *keyedAnswers) code(c *wire.Codec) {
	k.answers.code(c)
	wire.Int(c, &k.clock)
	wire.Int(c, &k.forgottenAt)
	wire.Ints(c, &k.at)
	if len(k.at) != len(k.order) {
		c.Fail()
	}
}

// pastCounts is this replica's count of operations, once a second for the last maxPastCounts. It is not replicated.
type pastCounts []pastCount

type pastCount struct {
	at    mono.Time
	count uint64
}

const maxPastCounts = 300

func (p *pastCounts) note(now mono.Time, count uint64) {
	n := len(*p)
	if n == 0 || now.Sub((*p)[n-1].at) >= time.Second {
		*p = append((*p)[max(0, n+1-maxPastCounts):], pastCount{now, count})
	}
}

// at returns a count that the shard had reached by then.
func (p pastCounts) at(then mono.Time) uint64 {
	for _, past := range slices.Backward(p) {
		if past.at <= then {
			return past.count
		}
	}
	return 0
}
