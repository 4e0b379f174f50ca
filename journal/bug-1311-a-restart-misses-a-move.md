# Bug 1311: a planned restart can turn an unforeseen move into a resumption

**Found by** the model that made the loosened checks strict again.

**How it shows.** A phone changes core every 600 ms, unannounced, while `baton restart` runs. Before 0.6.0, one run in four had two resumptions, of 9 and 15 ms. No frame was lost. The test then stopped demanding that there be none.

**Cause.** For 3.1 s after a shard loses a node, its requests for grants may wait for that node's lease. [levels.md](levels.md) has the runs.

**Not fixed, and nothing was tried.** A node that stops could give its lease back. That is not enough by itself: a new leader assumes a whole lease for every replica, and a new life one for its last. Both rules guard the single owner, and would have to learn of the return. That needs a change to the models of the leases, for a gain of 15 ms.

**Test.** `TestRestartsDropNoCallInShortMovesThatNobodyForesaw` reports a resumption as this bug. A dropped call or an election still fails it.
