# Bug 391: a step of a wall clock undoes a confirmed bar

**How it showed.** Unbars were delayed by 9 s on their way to the home, and answered 503. The subscribers were then barred, with 200. The leader's wall clock was set back by 10 s,
or a follower whose clock was a minute slow was elected. The unbars arrived, and ran.

**Cause.** A change's deadline was a wall-clock time of the leader that had been asked for its count, and whoever led on its arrival compared that with its own wall clock.

**Fix.** The deadline is a monotonic time of one term's leader. See [the shard's time](agreed-time.md).

**Cost.** A change that meets an election takes two more round trips.

**Test.** `TestALateUnbarUndoesNoBarWhateverTheWallClocksDo`, `TestANewLeaderSaysWhetherItsPredecessorMadeAChange`, and the audit's schedule `clocks`.
