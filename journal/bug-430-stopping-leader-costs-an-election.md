# Bug 430: a leader that is told to stop costs its shard an election

**Found by** a model, in the second run of the test of a rolling upgrade.

**How it showed.** A phone moved between two planes every 2 s, with an overlap of 1 s and no announcement. Three times, `baton upgrade` stopped a plane's leader in a move. The phone was not handed over, and resumed after 410 to 800 ms. Its call lost 400 ms in a row.

**Cause.** A stopping node handed over its packets and saved its counts, but not its leadership. Its followers waited out 600 ms of silence, and a shard with no leader prepares no handover.

**Fix.** After saving its counts, a leader logs what waits, has Raft transfer the leadership to the prompt follower with the longest log, and waits up to 500 ms for a successor. It is the transfer that a stalled disk already used.
Leaders of cd0bc24 still cost an election: see [levels.md](levels.md).

**Test.** `TestRestartsDropNoCallInShortMovesThatNobodyForesaw`, `TestALeaderThatResignsHasASuccessorWithinAFewRoundTrips`.
