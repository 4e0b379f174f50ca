# Bug 771: a kept count was refused after its anchor had parted

**Found by** [reading](review-of-rehoming-and-texts.md), and then shown: 700 bytes went unbilled.

**Cause.** An anchor hands a dead gateway's counts to the session's issuer, which forwards them. The session's home believed only the address's present anchors, and nothing makes a move of anchors wait for that forwarding.

**Fix.** Once subscribers have changed homes, a home believes any ground shard's kept counts. A plane's are still refused. Having `baton apply` wait for every feed between homes was the alternative. It would be one more barrier, to guard against shards that are trusted with the homes' key anyway.

**Test.** `TestAKeptCountIsBilledThoughItsAnchorHasPartedSince`.
