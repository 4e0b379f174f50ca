package home

import (
	"baton/internal/base/quota"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/billing"
)

// env is what every part of a home may read: which shard this is, which rules its log has reached, and where its output goes.
//
// Invariant: nothing in it that bears on replicated state differs between replicas that have applied the same entries.
type env struct {
	self         session.ShardID
	founding     *federation.Topology // only what is the same in every revision may be consulted
	key          [32]byte             // the homes' private key
	epochSecrets session.EpochSecrets

	layout federation.HomeLayout // as the log has it
	prefix session.ShardID       // of the sessions that this home begins
	level  level.Logged
	closed bool // it waits for the end of a restore: see restore.go
	old    bool // it is applying the log of an earlier release: see upgrade.go
	// booksOpen is false until the log has a command that the first release did not have. Older entries must not
	// touch the books, because a replica that has those entries in its snapshot would then differ.
	booksOpen bool
	upgraded  bool // see Upgrade

	minute       uint64 // as the log counts them: see elapsed.go
	unixMs       int64  // of the log entry that is being applied
	agreedUnixMs int64  // likewise, but it falls when clocks are set back: see shard/time.go
	loggedUnixMs int64  // the agreed time of the last that has been

	ledger    *billing.Ledger
	history   event.Recorder // not replicated, and may be nil
	mailboxes Mailboxes
}

// SetLedger gives the ledger that the shard keeps beside its home.
func (en *env) SetLedger(ledger *billing.Ledger) { en.ledger = ledger }

// BeginEntry gives the times of the log entry that is about to be applied.
func (en *env) BeginEntry(unixMs, agreedUnixMs int64) {
	en.unixMs, en.agreedUnixMs = unixMs, agreedUnixMs
}

// AtLevel reports whether the log has reached a level.
func (en *env) AtLevel(l level.Level) bool { return en.level.Has(l) }

// quota returns a command's quota. Below level.V4 a command does all that it calls for.
func (en *env) quota() quota.Left {
	if !en.AtLevel(level.V4) {
		return quota.Unlimited()
	}
	return quota.Whole()
}

// openBooks precedes the first use of the books by a command.
func (en *env) openBooks() { en.booksOpen = true }

// takeNextPrefix has this home number its sessions above all that any home has begun, since it may now get their addresses and subscribers.
func (en *env) takeNextPrefix() { en.prefix = en.layout.NextPrefix }

// endRestore has the home take attaches and changes.
func (en *env) endRestore() { en.closed = false }
