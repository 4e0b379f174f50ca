# Bug 407: changing unused plans stalls every home

**How it showed.** Changing 256 plans that nobody had, at a home of 2 million, silenced a moving call for 7 s, and leaders changed.

**Cause.** Each change walked every subscriber inside the log's apply, to raise the versions of those on the plan.

**Fix.** A row catches up with its plan's count of changes when it is next read. Chores find the sessions. See [bounded work](bounded-work.md).

**Cost.** 8 bytes of memory for each subscriber, and a comparison at each reading of a row.

**Test.** `TestWork` in the simulation, and `TestOnlyTheChangesOfItsOwnPlanRaiseASubscribersVersion`.
