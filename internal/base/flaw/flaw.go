// Package flaw breaks one safeguard at a time, to show that the checkers notice.
// Without the build tag "flaws", On is constant false and the broken branches
// are not compiled in. With it, the environment variable BATON_FLAW picks one.
package flaw

// Flaw names a safeguard that can be switched off.
type Flaw string

// The safeguards.
const (
	Fencing       Flaw = "fencing"       // a released source goes on serving, and receivers accept old epochs
	Deduplication Flaw = "deduplication" // the ledger keeps repeats
	Fsync         Flaw = "fsync"         // writes are acknowledged unsynced
	LeaseExpiry   Flaw = "lease_expiry"  // a core serves past its lease
	Recovery      Flaw = "recovery"      // a restarted node trusts its disk
	ProfileFeed   Flaw = "profile_feed"  // profile changes miss staged targets
	Revocation    Flaw = "revocation"    // profile changes reach nobody
	TextRepeats   Flaw = "text_repeats"  // a home passes on a text that it has had before

	EdgeBooks    Flaw = "edge_books"    // a restarted edge goes on from its checkpoints alone
	EdgeNonces   Flaw = "edge_nonces"   // and skips no record's number
	EdgeCopies   Flaw = "edge_copies"   // an edge seals NAS for a UE that it has lent or rescued
	EdgeBlind    Flaw = "edge_blind"    // a target with no last state takes packets that its source may have taken
	EdgeBranches Flaw = "edge_branches" // and adds to its source's count
)
