# Bug 393: changes of a plan hold bars up

**How it showed.** With no fault, two changes of a plan that 390,000 sessions had held bars up for 7 to 9 s.

**Cause.** Each change put an update for every session in the feed at once. A feed is in order, and has 16,384 entries in flight.

**Fix.** Chores feed the updates as the feed takes them, and changes in a row share one. See [bounded work](bounded-work.md).

**Cost.** A list for each core of the sessions that it is owed, while a change is under way.

**Test.** `TestChangesOfAPlanInARowShareOneUpdate`, `TestBulkWorkWaitsForAFeedOnlyWhileThatMoves`, and `TestWork` in the simulation.
