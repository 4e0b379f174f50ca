# Bug 1365: a node that had just been cut off gave a stale list of drops as whole

**Found by** a model that tried to break the fix of [1250](bug-1250-a-history-just-after-a-cut.md).

**How it showed.** A follower was cut off, and a call dropped. Asked at once, the follower listed no drop and no gap.

**Cause.** That fix covered only one subscriber's history.

**Fix.** The list first asks each home's leader, and doubts the replicas of one that is silent.

**Cost.** One more request to each home, and its wait where one is down.

**Test.** `TestAHistoryIsNotWholeWhileItsHomeDoesNotAnswer`.
